#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

using proto::Message;

class ExactlyOnceTest : public Scenario {
 protected:
  // Returns a transaction that has read "counter" and adds 1 to it.
  Transaction begin_increment(const Database& database) {
    Transaction transaction = database.begin();
    require_value(wait_for(transaction.get("counter")));
    require_value(transaction.add("counter", 1));
    return transaction;
  }
};

TEST_F(ExactlyOnceTest, RetryAfterLostReplyReturnsOriginalVersion) {
  start_cluster();
  Machine& leader = get_leader();
  const Database first = connect_client(get_follower(0));
  const Database second = connect_client(get_follower(1));
  const Transaction original = begin_increment(first);
  const Transaction retry = begin_increment(second);
  intercept_frames(FrameAction::drop, [&leader](const SimulatedFrame& frame) {
    return frame.source_address == leader.address && frame.get_type() == Message::kCommitReply;
  });
  EXPECT_EQ(get_result_name(wait_for(original.commit({"actor", 1, 100ms}))), "unknown_outcome");
  const Snapshot snapshot = require_value(wait_for(first.snapshot({.allow_stale = true})));
  ASSERT_TRUE(require_value(wait_for(snapshot.get("counter"))).has_value());
  get_cluster().kill_process(leader);

  const Version version = require_value(wait_for(retry.commit({"actor", 1})));

  EXPECT_LE(version, snapshot.get_version());
  EXPECT_EQ(require_value(wait_for(original.commit())), version);
  EXPECT_EQ(get_counter(second, "counter"), 1);
}

TEST_F(ExactlyOnceTest, DelayedCommitNeverLandsAfterNotCommittedAnswer) {
  start_cluster();
  const Database database = connect_client(get_follower());
  const Transaction transaction = begin_increment(database);
  intercept_frames(FrameAction::postpone, [](const SimulatedFrame& frame) {
    return frame.service == Service::peer && is_commit_of(frame, "actor");
  });
  EXPECT_EQ(get_result_name(wait_for(transaction.commit({"actor", 1, 100ms}))), "unknown_outcome");
  EXPECT_FALSE(require_value(wait_for(database.get_outcome("actor", 1))).is_committed);

  release_frames();
  run_for(1s);

  EXPECT_EQ(get_counter(database, "counter"), 0);
  EXPECT_FALSE(require_value(wait_for(database.get_outcome("actor", 1))).is_committed);
}

TEST_F(ExactlyOnceTest, RunReportsUnknownOutcomeInsteadOfRepeatingLandedCommit) {
  start_cluster();
  const Database database = connect_client(get_follower());
  intercept_frames(FrameAction::reset, [](const SimulatedFrame& frame) {
    return frame.target_address == kClientAddress && frame.get_type() == Message::kCommitReply;
  });
  int call_count = 0;
  const auto increment = [&](Transaction& transaction) -> Future<void> {
    ++call_count;
    co_return transaction.add("counter", 1);
  };

  const Result<void> result = wait_for(database.run(increment, 2s));

  release_frames();
  ASSERT_EQ(get_result_name(result), "unknown_outcome");
  EXPECT_FALSE(result.error().is_retryable);
  EXPECT_EQ(call_count, 1);
  EXPECT_TRUE(
      require_value(wait_for(database.get_outcome(result.error().client_id, result.error().sequence))).is_committed);
  EXPECT_EQ(get_counter(database, "counter"), 1);
}

TEST_F(ExactlyOnceTest, TwoCopiesInOneBatchApplyOnce) {
  start_cluster();
  const Database first = connect_client(get_leader());
  const Database second = connect_client(get_leader());
  const Transaction first_copy = begin_increment(first);
  const Transaction second_copy = begin_increment(second);
  get_leader().host->set_paused(true);
  Future<Version> first_commit = first_copy.commit({"actor", 1});
  Future<Version> second_commit = second_copy.commit({"actor", 1});
  run_for(5ms);
  get_leader().host->set_paused(false);

  EXPECT_EQ(require_value(wait_for(std::move(first_commit))), require_value(wait_for(std::move(second_commit))));
  EXPECT_EQ(get_counter(first, "counter"), 1);
}

TEST_F(ExactlyOnceTest, OutcomesOutliveTimeEvictionAndFailover) {
  ClusterOptions options = get_default_options();
  options.node.leader.max_cached_clients = 2;
  options.workload.actions_per_second = 5;
  start_cluster(options);
  const Database database = connect_client(get_follower());
  const Transaction winner = begin_increment(database);
  const Transaction loser = begin_increment(database);
  const Version version = require_value(wait_for(winner.commit({"actor", 1})));
  EXPECT_EQ(get_result_name(wait_for(loser.commit({"actor", 2}))), "conflict");

  run_for(180s);
  get_cluster().kill_process(get_leader());

  EXPECT_EQ(require_value(wait_for(begin_increment(database).commit({"actor", 1}))), version);
  EXPECT_EQ(get_result_name(wait_for(begin_increment(database).commit({"actor", 2}))), "conflict");
  EXPECT_EQ(get_counter(database, "counter"), 1);
}

}  // namespace
}  // namespace tillerkv::simulation
