#include "node/node_server.h"

#include <gtest/gtest.h>

#include <list>

#include "client/client_factory.h"
#include "tests/support/memory_store.h"
#include "tests/support/simulated_host.h"

namespace tillerkv {
namespace {

// Whole nodes on the memory store. This executable links no part of the table service.
class NodeServerTest : public testing::Test {
 protected:
  struct Node {
    Node(SimulatedNetwork& network, const std::string& address, const StoreFactory& create_store)
        : host(network, address), server(host, {.cluster_id = "test", .address = address}, create_store) {}
    ~Node() { host.crash(); }

    SimulatedHost host;
    NodeServer server;
  };

  NodeServerTest() {
    const StoreFactory create_store = [this](Host& /*host*/, EventLoop& loop, const Identity& identity,
                                             StoreUse /*use*/) {
      return create_memory_store(memory, hooks, loop, identity.address);
    };
    for (const char* address : {"a:1", "b:1", "c:1"}) nodes.emplace_back(network, address, create_store);
    scheduler.run_for(1s);
  }
  ~NodeServerTest() override { database.close(); }

  template <typename T>
  Result<T> wait_for(Future<T> future) {
    if (!scheduler.run_until([&] { return future.await_ready(); }, 60s)) throw std::runtime_error("no result in 60 s");
    return future.await_resume();
  }

  // Returns a transaction that has read `key`, and sets it to `value`.
  Transaction prepare_update(std::string_view key, std::string_view value) {
    Transaction transaction = database.begin();
    EXPECT_TRUE(wait_for(transaction.get(key)));
    EXPECT_TRUE(transaction.set(key, value));
    return transaction;
  }

  SimulatedScheduler scheduler{1};
  SimulatedNetwork network{scheduler};
  MemoryDatabase memory;
  MemoryStoreHooks hooks;
  std::list<Node> nodes;
  SimulatedHost client_host{network, "client:1"};
  Database database = create_database(client_host.create_loop("client"), "a:1,b:1,c:1", {}).value();
};

TEST_F(NodeServerTest, StandbyDecidesTransactionsThatBeganUnderKilledLeader) {
  const Transaction unaffected = prepare_update("shield", "kept");
  const Transaction overwritten = prepare_update("sword", "duplicate");
  ASSERT_TRUE(wait_for(prepare_update("sword", "original").commit()));
  const std::string standby_address = memory.standbys.at(0);

  nodes.remove_if([&](const Node& node) { return node.host.get_address() == memory.holder_address; });

  EXPECT_TRUE(wait_for(unaffected.commit()));
  const Result<Version> rejection = wait_for(overwritten.commit());
  ASSERT_FALSE(rejection);
  EXPECT_EQ(rejection.error().code, ErrorCode::conflict);
  EXPECT_EQ(memory.holder_address, standby_address);
  EXPECT_EQ(wait_for(database.begin().get("sword")).value(), "original");
}

TEST_F(NodeServerTest, ShutdownHandsLeaseToFirstStandby) {
  const std::string standby_address = memory.standbys.at(0);
  for (Node& node : nodes) {
    if (node.host.get_address() == memory.holder_address) node.server.shut_down([] {});
  }
  scheduler.run_for(10ms);
  EXPECT_EQ(memory.holder_address, standby_address);
}

}  // namespace
}  // namespace tillerkv
