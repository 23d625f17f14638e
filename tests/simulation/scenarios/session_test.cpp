#include "common/test_hooks.h"
#include "leader/outcomes/client_record.h"
#include "protocol/rows.h"
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

Future<void> increment_hot_key(Transaction& transaction) {
  const auto value = co_await transaction.get("hot");
  if (!value) co_return std::unexpected(value.error());
  co_return transaction.set("hot", value->value_or("") == "a" ? "b" : "a");
}

class SessionTest : public Scenario {
 protected:
  static Future<Version> commit_increment(const auto& source, CommitOptions options = {}) {
    const Transaction transaction = source.begin();
    require_value(transaction.add("counter", 1));
    return transaction.commit(options);
  }

  // Keeps writers that conflict on the key "hot" running until stop_contention.
  void start_contention() {
    for (int index = 0; index < 6; ++index) writers_.push_back(repeat_runs(connect_client(get_follower(index % 2))));
  }

  void stop_contention() {
    is_contended_ = false;
    for (Future<void>& writer : writers_) require_value(wait_for(std::move(writer)));
  }

  std::size_t count_overflow_rows() {
    proto::Message request;
    proto::RangeRequest& range = *request.mutable_read_request()->add_ranges();
    range.set_begin("\xff/o/");
    range.set_end("\xff/p/");
    return require_value(wait_for(send_request(get_leader(), request))).read_reply().ranges().at(0).row_count();
  }

 private:
  Future<void> repeat_runs(Database database) {
    while (is_contended_) {
      if (const Result<void> result = co_await database.run(increment_hot_key); !result) co_return result;
    }
    co_return {};
  }

  std::vector<Future<void>> writers_;
  bool is_contended_ = true;
};

TEST_F(SessionTest, HeldCommitHoldsLaterCommitsOfItsSession) {
  start_cluster(get_default_options(), /*has_workload=*/false);
  const Database database = connect_client(get_follower());
  const Session session = require_value(wait_for(database.open_session("actor")));
  start_contention();
  for (int pair = 0; pair < 100; ++pair) {
    const Transaction first = session.begin();
    const Transaction second = session.begin();
    require_value(first.set("hot", "c"));
    require_value(first.set("state", "old"));
    require_value(second.set("state", "new"));
    Future<Version> first_commit = first.commit();
    Future<Version> second_commit = second.commit();
    EXPECT_EQ(get_result_name(wait_for(std::move(first_commit))), "success");
    EXPECT_EQ(get_result_name(wait_for(std::move(second_commit))), "success");
    EXPECT_EQ(get_value(database, "state"), "new");
  }
  stop_contention();
  EXPECT_GT(probe_counts["commit_held_behind_session"], 0);
}

TEST_F(SessionTest, CommitThatWaitsForReadHoldsLaterCommitsUntilTheirTimeout) {
  start_cluster(get_default_options(), /*has_workload=*/false);
  const Database database = connect_client(get_follower());
  const Session session = require_value(wait_for(database.open_session("actor")));
  const Transaction first = session.begin();
  const Transaction second = session.begin();
  const Future<Version> watch = first.watch("mail", {.timeout = 1s});
  require_value(first.set("state", "old"));
  require_value(second.set("state", "new"));
  Future<Version> first_commit = first.commit();
  Future<Version> expiring_commit = commit_increment(session, {.timeout = 1us});
  Future<Version> second_commit = second.commit();

  EXPECT_EQ(get_result_name(wait_for(std::move(expiring_commit))), "timeout");
  EXPECT_TRUE(is_success(wait_for(std::move(first_commit))));
  EXPECT_TRUE(is_success(wait_for(std::move(second_commit))));
  EXPECT_EQ(get_value(database, "state"), "new");
  EXPECT_EQ(get_value(database, "counter"), std::nullopt);
}

TEST_F(SessionTest, OvertakenCommitNeverTakesEffect) {
  start_cluster(get_default_options(), /*has_workload=*/false);
  const Database database = connect_client(get_follower());
  const Session session = require_value(wait_for(database.open_session("actor")));
  const Transaction first = session.begin();
  require_value(first.set("state", "old"));
  intercept_frames(FrameAction::drop, [](const SimulatedFrame& frame) { return is_commit_of(frame, "actor"); });
  ASSERT_EQ(get_result_name(wait_for(first.commit({.timeout = 50ms}))), "unknown_outcome");
  release_frames();
  const Transaction second = session.begin();
  require_value(second.set("state", "new"));
  require_value(wait_for(second.commit()));

  EXPECT_EQ(get_result_name(wait_for(first.commit())), "aborted");
  EXPECT_EQ(get_value(database, "state"), "new");
}

// A commit of the session "actor" that sets one key.
struct StateCommit {
  // `sequence` 0 lets the session assign one.
  StateCommit(const Session& session, std::uint64_t sequence, std::string_view value) : transaction(session.begin()) {
    require_value(transaction.set("state", value));
    if (sequence != 0) options = {.client_id = "actor", .sequence = sequence};
  }

  Future<Version> start_commit(Timeout timeout = kDefaultTimeout) {
    options.timeout = timeout;
    return transaction.commit(options);
  }

  Transaction transaction;
  CommitOptions options;
};

TEST_F(SessionTest, CommitsKeepTheirOrderWhoeverAssignsTheirSequences) {
  start_cluster(get_default_options(), /*has_workload=*/false);
  const Database database = connect_client(get_follower());
  const Session session = require_value(wait_for(database.open_session("actor")));
  for (const auto [first_sequence, second_sequence] : {std::pair{1, 2}, {4, 3}, {5, 0}, {0, 6}}) {
    for (const bool awaits_first_commit : {true, false}) {
      const int offset = awaits_first_commit ? 0 : 10;
      SCOPED_TRACE(fmt::format("{}, {}, offset {}", first_sequence, second_sequence, offset));
      StateCommit first(session, first_sequence == 0 ? 0 : first_sequence + offset, "old");
      StateCommit second(session, second_sequence == 0 ? 0 : second_sequence + offset, "new");
      intercept_frames(FrameAction::drop, [](const SimulatedFrame& frame) { return is_commit_of(frame, "actor"); });
      Future<Version> first_commit = first.start_commit(50ms);
      run_for(awaits_first_commit ? 100ms : 20ms);
      release_frames();
      require_value(wait_for(second.start_commit()));
      ASSERT_EQ(get_result_name(wait_for(std::move(first_commit))), "unknown_outcome");
      EXPECT_EQ(get_result_name(wait_for(first.start_commit())), "aborted");
      EXPECT_EQ(get_value(database, "state"), "new");
    }
  }
}

TEST_F(SessionTest, UnknownCommitsWithCallerSequencesCanBeRepeatedInOrder) {
  start_cluster(get_default_options(), /*has_workload=*/false);
  const Database database = connect_client(get_follower());
  const Session session = require_value(wait_for(database.open_session("actor")));
  std::array commits{StateCommit(session, 1, "1"), StateCommit(session, 2, "2"), StateCommit(session, 3, "3")};
  intercept_frames(FrameAction::drop, [](const SimulatedFrame& frame) {
    return frame.service == Service::client && frame.get_type() == proto::Message::kCommitRequest;
  });
  for (StateCommit& commit : commits)
    ASSERT_EQ(get_result_name(wait_for(commit.start_commit(20ms))), "unknown_outcome");
  release_frames();
  EXPECT_TRUE(is_success(wait_for(commits[0].start_commit())));
  EXPECT_TRUE(is_success(wait_for(commits[2].start_commit())));
  EXPECT_EQ(get_result_name(wait_for(commits[1].start_commit())), "aborted");
  EXPECT_EQ(get_value(database, "state"), "3");
}

TEST_F(SessionTest, RepeatedCommitsKeepTheirOrderIfTheirTimeoutsExpireInReverse) {
  start_cluster(get_default_options(), /*has_workload=*/false);
  const Database database = connect_client(get_follower());
  const Session session = require_value(wait_for(database.open_session("actor")));
  std::array commits{StateCommit(session, 1, "1"), StateCommit(session, 2, "2"), StateCommit(session, 3, "3")};
  intercept_frames(FrameAction::drop, [](const SimulatedFrame& frame) { return is_commit_of(frame, "actor"); });
  std::array calls{commits[0].start_commit(60ms), commits[1].start_commit(40ms), commits[2].start_commit(20ms)};
  for (auto& call : calls) ASSERT_EQ(get_result_name(wait_for(std::move(call))), "unknown_outcome");
  release_frames();
  EXPECT_TRUE(is_success(wait_for(commits[0].start_commit())));
  EXPECT_TRUE(is_success(wait_for(commits[2].start_commit())));
  EXPECT_EQ(get_result_name(wait_for(commits[1].start_commit())), "aborted");
  EXPECT_EQ(get_value(database, "state"), "3");
}

TEST_F(SessionTest, FencedSessionAbortsNoSequenceThatItsSuccessorRepeats) {
  start_cluster(get_default_options(), /*has_workload=*/false);
  const std::array databases{connect_client(get_follower(0)), connect_client(get_follower(1))};
  const Session old_session = require_value(wait_for(databases[0].open_session("actor")));
  intercept_frames(FrameAction::drop, [](const SimulatedFrame& frame) { return is_commit_of(frame, "actor"); });
  ASSERT_EQ(get_result_name(wait_for(StateCommit(old_session, 1, "1").start_commit(20ms))), "unknown_outcome");
  release_frames();
  const Session session = require_value(wait_for(databases[1].open_session("actor")));
  EXPECT_EQ(get_result_name(wait_for(StateCommit(old_session, 2, "2").start_commit())), "session_fenced");
  EXPECT_TRUE(is_success(wait_for(StateCommit(session, 1, "1").start_commit())));
}

TEST_F(SessionTest, ClosedBulkOpeningFencesNoLaterSession) {
  start_cluster(get_default_options(), /*has_workload=*/false);
  const std::array databases{connect_client(get_follower(0)), connect_client(get_follower(1))};
  require_value(wait_for(databases[0].snapshot()));
  intercept_frames(FrameAction::postpone, [address = get_follower(0).address](const SimulatedFrame& frame) {
    return frame.service == Service::client && frame.get_type() == proto::Message::kCommitRequest &&
           frame.target_address == address;
  });
  const Stream<SessionResult> results = databases[0].open_sessions({{"actor"}});
  run_for(5ms);
  results.close();
  const Session session = require_value(wait_for(databases[1].open_session("actor")));
  release_frames();
  run_for(1s);
  EXPECT_TRUE(is_success(wait_for(commit_increment(session))));
}

TEST_F(SessionTest, CloseOfSessionOrLeaseWaitsForEarlierCommit) {
  start_cluster(get_default_options(), /*has_workload=*/false);
  const Database database = connect_client(get_follower());
  for (const std::uint64_t sequence : {0, 1, 2}) {
    const OwnerLease lease = require_value(wait_for(database.open_lease("engine")));
    const Session session = require_value(wait_for(database.open_session("actor", {.lease = lease})));
    StateCommit commit(session, sequence, "new");
    intercept_frames(FrameAction::drop, [](const SimulatedFrame& frame) { return is_commit_of(frame, "actor"); });
    const Future<Version> result = commit.start_commit(200ms);
    require_value(wait_for(sequence == 2 ? session.close() : lease.close()));
    EXPECT_TRUE(result.await_ready()) << sequence;
    release_frames();
  }
}

TEST_F(SessionTest, ConflictOfReadOnlyTransactionHasWinningVersion) {
  start_cluster(get_default_options(), /*has_workload=*/false);
  const Database database = connect_client(get_follower());
  start_contention();
  for (int count = 0; count < 100; ++count) {
    const Transaction transaction = database.begin();
    require_value(wait_for(transaction.get("hot")));
    const Result<Version> result = wait_for(transaction.commit());
    if (result) continue;
    EXPECT_EQ(result.error().conflict_begin, "hot");
    EXPECT_GT(result.error().version, transaction.get_snapshot_version());
    EXPECT_TRUE(is_success(wait_for(database.snapshot({.version = result.error().version}))));
  }
  stop_contention();
  EXPECT_GT(probe_counts["validation_waits_for_conflicting_write"], 0);
}

TEST_F(SessionTest, ReopeningLeavesNoRowsHoweverOldSessionEnds) {
  start_cluster(get_default_options(), /*has_workload=*/false);
  const std::array databases{connect_client(get_follower(0)), connect_client(get_follower(1))};
  for (const std::string_view ending : {"closed", "dropped", "retained"}) {
    std::vector<Session> sessions;
    for (int login = 0; login < 20; ++login) {
      const Database& database = databases.at(ending == "retained" ? 0 : login % 2);
      sessions.push_back(require_value(wait_for(database.open_session(ending))));
      if (ending == "dropped") sessions.erase(sessions.begin(), sessions.end() - 1);
      for (int count = 0; count < 2; ++count) require_value(wait_for(commit_increment(sessions.back())));
      if (ending == "closed") require_value(wait_for(sessions.back().close()));
    }
    run_for(100ms);
    EXPECT_EQ(count_overflow_rows(), 0) << ending;
  }
}

TEST_F(SessionTest, IdleSessionAcknowledgesDeliveredOutcomes) {
  start_cluster(get_default_options(), /*has_workload=*/false);
  const Database database = connect_client(get_follower());
  const Session session = require_value(wait_for(database.open_session("actor")));
  std::vector<Future<Version>> commits;
  std::generate_n(std::back_inserter(commits), 2 * kMaxInlineOutcomes, [&] { return commit_increment(session); });
  for (Future<Version>& commit : commits) require_value(wait_for(std::move(commit)));
  EXPECT_EQ(count_overflow_rows(), kMaxInlineOutcomes);
  run_for(2s);
  EXPECT_EQ(count_overflow_rows(), 0);
  EXPECT_TRUE(is_success(wait_for(commit_increment(session))));
}

TEST_F(SessionTest, UnknownOutcomesSurviveCloseAndReopening) {
  start_cluster(get_default_options(), /*has_workload=*/false);
  const Database database = connect_client(get_follower());
  const Session session = require_value(wait_for(database.open_session("actor")));
  const std::uint64_t landed_sequence = wait_for(commit_increment(session, {.timeout = 1us})).error().sequence;
  run_for(100ms);
  require_value(wait_for(commit_increment(session)));
  intercept_frames(FrameAction::drop, [](const SimulatedFrame& frame) { return is_commit_of(frame, "actor"); });
  const std::uint64_t lost_sequence = wait_for(commit_increment(session, {.timeout = 50ms})).error().sequence;
  release_frames();
  require_value(wait_for(session.close()));
  for (int login = 0; login < 10; ++login) {
    require_value(wait_for(commit_increment(require_value(wait_for(database.open_session("actor"))))));
  }
  run_for(5s);

  EXPECT_TRUE(require_value(wait_for(database.get_outcome("actor", landed_sequence))).is_committed);
  EXPECT_FALSE(require_value(wait_for(database.get_outcome("actor", lost_sequence))).is_committed);
  require_value(wait_for(database.acknowledge_outcomes("actor", lost_sequence)));
  EXPECT_EQ(count_overflow_rows(), 0);
}

TEST_F(SessionTest, FullLogDisksStillReturnStoredOutcomes) {
  start_cluster(get_default_options(), /*has_workload=*/false);
  const Database database = connect_client(get_follower());
  std::vector<Version> versions;
  for (std::uint64_t sequence = 1; sequence <= 10; ++sequence) {
    versions.push_back(require_value(wait_for(commit_increment(database, {"billing", sequence}))));
  }
  for (Machine& table : get_cluster().get_tables()) table.disk.get_faults().is_full = true;
  for (int count = 0; wait_for(set_value(database, "filler", std::string(200'000, 'x'))); ++count) ASSERT_LT(count, 40);
  ASSERT_EQ(get_result_name(wait_for(commit_increment(database))), "out_of_space");

  for (const std::uint64_t sequence : {1, 10}) {
    EXPECT_EQ(require_value(wait_for(database.get_outcome("billing", sequence))).version, versions[sequence - 1]);
    EXPECT_EQ(require_value(wait_for(commit_increment(database, {"billing", sequence}))), versions[sequence - 1]);
  }
  EXPECT_EQ(get_result_name(wait_for(database.get_outcome("billing", 11))), "out_of_space");
  EXPECT_EQ(get_result_name(wait_for(commit_increment(database, {"billing", 11}))), "unknown_outcome");
  for (Machine& table : get_cluster().get_tables()) table.disk.get_faults().is_full = false;
}

}  // namespace
}  // namespace tillerkv::simulation
