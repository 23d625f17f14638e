#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

using proto::Message;
using testing::AnyOf;

class IsolationTest : public Scenario {
 protected:
  // Returns a transaction that has read `key` and writes it.
  Transaction begin_update(const Database& database, std::string_view key) {
    Transaction transaction = database.begin({.allow_stale = true});
    require_value(wait_for(transaction.get(key)));
    require_value(transaction.set(key, "stale"));
    return transaction;
  }

  void expect_rejection(const Database& database, const Transaction& transaction) {
    EXPECT_THAT(get_result_name(wait_for(transaction.commit())), AnyOf("conflict", "transaction_too_old"));
    EXPECT_EQ(get_value(database, "item"), "new");
  }

  // Both transactions call `read` on their own prefix, then insert below the other's.
  void expect_one_insertion(const std::function<void(const Transaction&, const std::string& prefix)>& read) {
    const Transaction first = connect_client(get_follower(0)).begin({.allow_stale = true});
    const Transaction second = connect_client(get_follower(1)).begin({.allow_stale = true});
    read(first, "first/");
    read(second, "second/");
    require_value(first.set("second/item", ""));
    require_value(second.set("first/item", ""));
    Future<Version> first_commit = first.commit();
    const Result<Version> second_result = wait_for(second.commit());
    EXPECT_THAT((std::array{get_result_name(wait_for(std::move(first_commit))), get_result_name(second_result)}),
                testing::UnorderedElementsAre("success", "conflict"));
  }

  void expect_one_insertion_after_scans() {
    expect_one_insertion([this](const Transaction& transaction, const std::string& prefix) {
      EXPECT_TRUE(require_value(wait_for(transaction.get_range(prefix, prefix + "z"))).empty());
    });
  }
};

Future<bool> withdraw_item(Transaction transaction) {
  const auto item = co_await transaction.get("bank");
  if (!item) co_return std::unexpected(item.error());
  if (*item) require_value(transaction.clear("bank"));
  co_return item->has_value();
}

TEST_F(IsolationTest, NodeWithDelayedVersionsSeesAcknowledgedWithdrawal) {
  start_cluster();
  const Machine& delayed_node = get_follower(0);
  const Database delayed = connect_client(delayed_node);
  const Database current = connect_client(get_follower(1));
  for (const Duration delay : {200ms, 5000ms}) {
    require_value(wait_for(set_value(delayed, "bank", "sword")));
    const Transaction early_reader = delayed.begin({.allow_stale = true});
    require_value(wait_for(early_reader.get("bank")));
    intercept_frames(FrameAction::postpone, [&delayed_node](const SimulatedFrame& frame) {
      return frame.target_address == delayed_node.address &&
             (frame.get_type() == Message::kAnnouncement || frame.get_type() == Message::kLogNotice);
    });
    run_for(delay);

    EXPECT_TRUE(require_value(wait_for(current.run(withdraw_item))));
    EXPECT_FALSE(require_value(wait_for(delayed.run(withdraw_item))));
    EXPECT_EQ(get_value(delayed, "bank"), std::nullopt);
    EXPECT_EQ(get_result_name(wait_for(early_reader.commit())), "conflict");
    release_frames();
  }
}

TEST_F(IsolationTest, StandbyRejectsTransactionThatWasOverwrittenBeforeFailover) {
  start_cluster();
  const Database database = connect_client(get_follower());
  const Transaction transaction = begin_update(database, "item");
  const Transaction unaffected = begin_update(database, "other");
  require_value(wait_for(set_value(database, "item", "new")));
  get_cluster().kill_process(get_leader());

  expect_rejection(database, transaction);
  EXPECT_TRUE(is_success(wait_for(unaffected.commit())));
}

TEST_F(IsolationTest, RejectsTransactionWhoseConflictWasPruned) {
  ClusterOptions options = get_default_options();
  options.node.leader.conflict_retention = 1s;
  start_cluster(options);
  const Database database = connect_client(get_follower());
  const Transaction transaction = begin_update(database, "item");
  const Version version = require_value(wait_for(set_value(database, "item", "new")));
  run_for(5s);
  ASSERT_GT(get_node_status(get_leader()).counters().at("conflict_floor_version"), version);

  expect_rejection(database, transaction);
}

TEST(ConflictHistoryCheckTest, DetectsLeaderThatPrunesEarly) {
  ClusterOptions options = get_default_options();
  options.node.leader.conflict_retention = 10ms;
  Simulation simulation(/*seed=*/1, options);
  require_value(simulation.start_cluster());
  simulation.start_workload();
  simulation.get_scheduler().run_for(10s);
  EXPECT_THAT(
      is_success(simulation.finish_run({.min_conflict_history = checker::kDefaultMinConflictHistory})).message(),
      testing::HasSubstr("needless transaction_too_old"));
}

TEST_F(IsolationTest, FloorOfLeaderWithoutHistoryNeverLapses) {
  ClusterOptions options = get_default_options();
  options.node.leader.replay_tail_bytes = 1;
  options.node.leader.conflict_retention = 1h;
  start_cluster(options);
  const Database database = connect_client(get_follower());
  const Transaction early = begin_update(database, "item");
  const Transaction late = begin_update(database, "item");
  require_value(wait_for(set_value(database, "item", "new")));
  run_for(100ms);
  for (Machine& node : get_cluster().get_nodes()) get_cluster().kill_process(node);
  for (Machine& node : get_cluster().get_nodes()) get_cluster().start_process(node);

  expect_rejection(database, early);
  run_for(45s);
  expect_rejection(database, late);
}

// The cost of the check is measured by the conflict index's benchmark.
TEST_F(IsolationTest, DecidesTenSecondOldSnapshotsExactly) {
  start_cluster();
  const Database database = connect_client(get_follower());
  const Transaction overwritten = begin_update(database, "item");
  const Transaction unaffected = begin_update(database, "row/5000/absent");
  require_value(wait_for(set_value(database, "item", "new")));
  for (int index = 0; index < 10'000; ++index) {
    set_value(database, fmt::format("row/{}", index), "").then([](const auto& result) {
      EXPECT_TRUE(is_success(result));
    });
    if (index % 100 == 0) run_for(100ms);
  }

  EXPECT_EQ(get_result_name(wait_for(overwritten.commit())), "conflict");
  EXPECT_TRUE(is_success(wait_for(unaffected.commit())));
}

TEST_F(IsolationTest, ScanOfEmptyRangeConflictsWithInsertion) {
  start_cluster();
  expect_one_insertion_after_scans();
}

TEST_F(IsolationTest, ScanOfDeletedKeysConflictsWithInsertion) {
  start_cluster();
  const Database database = connect_client(get_leader());
  for (const char* key : {"first/old", "second/old"}) {
    require_value(wait_for(set_value(database, key, "")));
    const Transaction transaction = database.begin();
    require_value(transaction.clear(key));
    require_value(wait_for(transaction.commit()));
  }
  run_for(100ms);
  expect_one_insertion_after_scans();
}

TEST_F(IsolationTest, BeginOnNodeWithDelayedVersionsSeesAcknowledgedCommit) {
  start_cluster(get_default_options(), /*has_workload=*/false);
  const Machine& delayed_node = get_follower(0);
  const Database delayed = connect_client(delayed_node);
  const Session session = require_value(wait_for(delayed.open_session("actor")));
  const Database current = connect_client(get_follower(1));
  require_value(wait_for(set_value(delayed, "item", "initial")));
  run_for(100ms);
  intercept_frames(FrameAction::postpone, [&delayed_node](const SimulatedFrame& frame) {
    return frame.target_address == delayed_node.address &&
           (frame.get_type() == Message::kAnnouncement || frame.get_type() == Message::kLogNotice);
  });
  for (const Transaction& transaction : {delayed.begin(), session.begin()}) {
    const std::string value = std::to_string(get_time().count());
    for (Machine& table : get_cluster().get_tables()) table.row_faults.is_write_stalled = true;
    require_value(wait_for(set_value(current, "item", value)));
    ASSERT_NE(require_value(wait_for(delayed.begin({.allow_stale = true}).get("item"))), value);
    auto item = transaction.get("item");
    run_for(50ms);
    for (Machine& table : get_cluster().get_tables()) table.row_faults.is_write_stalled = false;
    EXPECT_EQ(require_value(wait_for(std::move(item))), value);
  }
}

TEST_F(IsolationTest, ReadOfAbsentKeyConflictsWithInsertion) {
  start_cluster();
  expect_one_insertion([this](const Transaction& transaction, const std::string& prefix) {
    EXPECT_EQ(require_value(wait_for(transaction.get(prefix + "item"))), std::nullopt);
  });
}

}  // namespace
}  // namespace tillerkv::simulation
