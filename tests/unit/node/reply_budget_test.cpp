#include "protocol/reply_budget.h"

#include <gmock/gmock.h>

#include <array>

#include "tests/support/simulated_host.h"
#include "wire.pb.h"

namespace tillerkv {
namespace {

using testing::ElementsAre;

// Its output stays queued until the test resets `queued_bytes`.
struct BlockedConnection : Connection {
  explicit BlockedConnection(std::size_t& counter) : queued_bytes(counter) {}
  void set_handler(ConnectionHandler& /*handler*/) override {}
  void send_frame(const google::protobuf::MessageLite& message) override { queued_bytes += message.ByteSizeLong(); }
  std::size_t get_queued_bytes() const override { return queued_bytes; }
  std::uint64_t get_received_bytes() const override { return 0; }
  Role get_peer_role() const override { return Role::read_only; }

  std::size_t& queued_bytes;
};

struct Client : ConnectionHandler {
  void handle_frame(std::string_view /*payload*/) override {}
  void handle_close(const Error& error) override {
    EXPECT_EQ(error.code, ErrorCode::overloaded);
    connection.reset();
  }

  std::size_t queued_bytes = 0;
  std::unique_ptr<Connection> connection;
};

class ReplyBudgetTest : public testing::Test {
 protected:
  ReplyBudgetTest() {
    const auto budget = std::make_shared<ReplyBudget>(host.create_loop("node"), 100'000);
    for (Client& client : clients) {
      client.connection = budget->wrap_connection(std::make_unique<BlockedConnection>(client.queued_bytes));
      client.connection->set_handler(client);
    }
  }

  void send_error(std::size_t index, std::size_t bytes) {
    proto::Message message;
    message.mutable_read_reply()->mutable_error()->set_message(std::string(bytes, 'e'));
    clients.at(index).connection->send_frame(message);
  }

  std::vector<std::size_t> list_closed_clients() {
    scheduler.run_for(10ms);
    std::vector<std::size_t> indexes;
    for (std::size_t index = 0; index < clients.size(); ++index) {
      if (!clients.at(index).connection) indexes.push_back(index);
    }
    return indexes;
  }

  SimulatedScheduler scheduler{1};
  SimulatedNetwork network{scheduler};
  SimulatedHost host{network, "node:1"};
  std::array<Client, 3> clients;
};

TEST_F(ReplyBudgetTest, ClosesOnlyConnectionWithMostUnsentBytes) {
  send_error(0, 30'000);
  send_error(1, 60'000);
  EXPECT_THAT(list_closed_clients(), ElementsAre());
  send_error(2, 20'000);
  send_error(1, 60'000);
  EXPECT_LT(clients[1].queued_bytes, 61'000);
  EXPECT_THAT(list_closed_clients(), ElementsAre(1));
}

TEST_F(ReplyBudgetTest, WrittenBytesAndClosedConnectionsDoNotCount) {
  send_error(0, 90'000);
  clients[0].queued_bytes = 0;
  send_error(1, 70'000);
  clients[1].connection.reset();
  send_error(2, 70'000);
  EXPECT_THAT(list_closed_clients(), ElementsAre(1));
}

TEST_F(ReplyBudgetTest, RowsDoNotCount) {
  proto::Message message;
  message.mutable_read_reply()->set_values(std::string(200'000, 'v'));
  clients[0].connection->send_frame(message);
  send_error(0, 1000);
  EXPECT_THAT(list_closed_clients(), ElementsAre());
}

}  // namespace
}  // namespace tillerkv
