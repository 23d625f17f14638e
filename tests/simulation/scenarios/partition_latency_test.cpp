// The latency of a client's calls during partitions that leave it a working path.
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

Future<void> rewrite_row(Transaction& transaction) {
  if (const auto value = co_await transaction.get("item"); !value) co_return std::unexpected(value.error());
  co_return transaction.set("item", "value");
}

Future<void> read_stale_row(Database database) {
  const auto snapshot = co_await database.snapshot({.allow_stale = true});
  if (!snapshot) co_return std::unexpected(snapshot.error());
  const auto value = co_await snapshot->get("item");
  if (!value) co_return std::unexpected(value.error());
  EXPECT_EQ(*value, "value");
  co_return Result<void>();
}

class PartitionLatencyTest : public Scenario {
 protected:
  void start_servers(int node_count = 3, int table_count = 3) {
    ClusterOptions options = get_default_options();
    options.node_count = node_count;
    options.table_count = table_count;
    start_cluster(options, /*has_workload=*/false);
  }

  Database start_client(const Machine& node) {
    Database database = connect_client(node);
    require_value(wait_for(database.run(rewrite_row)));
    run_for(1s);
    return database;
  }

  template <typename T>
  std::int64_t measure_milliseconds(Future<T> future) {
    const Duration start_time = get_time();
    require_value(wait_for(std::move(future)));
    return to_milliseconds(get_time() - start_time);
  }

  // Repeats `start_call` for `duration`, and returns its highest latency.
  std::int64_t measure_max_milliseconds(Duration duration, const auto& start_call) {
    std::int64_t max_milliseconds = 0;
    for (const Duration end_time = get_time() + duration; get_time() < end_time; run_for(10ms)) {
      max_milliseconds = std::max(max_milliseconds, measure_milliseconds(start_call()));
    }
    return max_milliseconds;
  }

  void expect_client_leaves_partitioned_leader(const auto& start_call) {
    measure_max_milliseconds(500ms, start_call);
    const std::string address = get_leader().address;
    for (const Machine* other : get_cluster().get_machines()) {
      get_network().set_partitioned(address, other->address, true);
    }
    EXPECT_LT(measure_max_milliseconds(4s, start_call), 500);
  }
};

TEST_F(PartitionLatencyTest, TransactionLeavesPartitionedLeader) {
  start_servers();
  const Database database = start_client(get_leader());
  expect_client_leaves_partitioned_leader([&] { return database.run(rewrite_row); });
}

TEST_F(PartitionLatencyTest, StrictSnapshotLeavesPartitionedLeader) {
  start_servers();
  const Database database = start_client(get_leader());
  expect_client_leaves_partitioned_leader([&] { return database.snapshot(); });
}

TEST_F(PartitionLatencyTest, CachedSessionLeavesPartitionedLeader) {
  start_servers();
  const Database database = start_client(get_leader());
  const Session session = require_value(wait_for(database.open_session("actor", {.cache_ranges = {{"i", "j"}}})));
  expect_client_leaves_partitioned_leader([&] { return session.run(rewrite_row); });
}

TEST_F(PartitionLatencyTest, SnapshotFindsOnlyPathThroughRandomPartition) {
  start_servers(12);
  const Database database = start_client(get_follower());
  SimulatedRandom& random = get_network().get_scheduler().get_random();
  std::vector<std::string> addresses{std::string(kClientAddress)};
  for (const Machine* machine : get_cluster().get_machines()) addresses.push_back(machine->address);
  for (int round = 0; round < 30; ++round) {
    const Machine& node = get_cluster().get_nodes()[random.draw_integer(0, 11)];
    const Machine& table = get_table(static_cast<int>(random.draw_integer(0, 2)));
    const auto is_on_path = [&](const std::string& address) {
      return address == kClientAddress || address == node.address || address == table.address;
    };
    const double block_probability = 0.4 + 0.3 * (round % 3);
    for (const std::string& source : addresses) {
      for (const std::string& target : addresses) {
        if (source != target && !(is_on_path(source) && is_on_path(target)) && random.draw_bool(block_probability)) {
          get_network().set_blocked(source, target, true);
        }
      }
    }
    EXPECT_LT(measure_milliseconds(read_stale_row(database)), 500) << "round=" << round;
    get_network().heal_partitions();
    run_for(3s);
  }
}

TEST_F(PartitionLatencyTest, SnapshotReadsContinueInOneWayPartitionOfAnyServer) {
  start_servers();
  const Database database = start_client(get_follower());
  const Database writer = start_client(get_follower(1));
  const auto start_calls = [&] {
    std::ignore = set_value(writer, "item", "value");
    return read_stale_row(database);
  };
  for (const Machine* machine : get_cluster().get_machines()) {
    for (const bool is_outgoing : {true, false}) {
      for (const bool includes_client : {true, false}) {
        const auto block_link = [&](const std::string& peer) {
          get_network().set_blocked(is_outgoing ? machine->address : peer, is_outgoing ? peer : machine->address, true);
        };
        for (const Machine* other : get_cluster().get_machines()) block_link(other->address);
        if (includes_client) block_link(std::string(kClientAddress));
        EXPECT_LT(measure_max_milliseconds(2s, start_calls), 500)
            << machine->name << " is_outgoing=" << is_outgoing << " includes_client=" << includes_client;
        get_network().heal_partitions();
        run_for(5s);
      }
    }
  }
}

TEST_F(PartitionLatencyTest, SessionsCommitAndReopenAfterLossOfThreeNodes) {
  start_servers(5);
  const Database database = start_client(get_leader());
  const auto open_sessions = [&] {
    std::vector<Future<Session>> futures;
    for (int index = 0; index < 2000; ++index) {
      const std::string name = fmt::format("actor/{}/", index);
      futures.push_back(database.open_session(name, {.cache_ranges = {{name, name + "z"}}}));
    }
    std::vector<Session> sessions;
    sessions.reserve(futures.size());
    for (Future<Session>& future : futures) sessions.push_back(require_value(wait_for(std::move(future))));
    return sessions;
  };
  const std::vector<Session> sessions = open_sessions();
  for (Machine* node : {&get_leader(), &get_follower(0), &get_follower(1)}) get_cluster().kill_process(*node);
  const Duration start_time = get_time();
  EXPECT_LT(measure_milliseconds(sessions.back().run(rewrite_row)), 1000);
  require_value(wait_for(open_sessions().back().run(rewrite_row)));
  EXPECT_LT(to_milliseconds(get_time() - start_time), 2000);
}

}  // namespace
}  // namespace tillerkv::simulation
