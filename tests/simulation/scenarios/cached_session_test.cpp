// The calls of a cached session: pipelining, rejections, timeouts, fencing and closing (I12 to I15).
#include "protocol/read_groups.h"
#include "tests/simulation/scenarios/cached_session_fixture.h"
#include "tillerkv/limits.h"

namespace tillerkv::simulation {
namespace {

// Appends `suffix` to the value of `key`, and yields the value that it read.
Future<std::string> append_text(Transaction transaction, std::string key, std::string suffix) {
  const auto value = co_await transaction.get(key);
  if (!value) co_return std::unexpected(value.error());
  if (!suffix.empty()) require_value(transaction.set(key, value->value_or("") + suffix));
  co_return value->value_or("");
}

Future<void> do_nothing(Transaction& /*transaction*/) { co_return {}; }

class CachedSessionTest : public CachedSessionFixture {
 protected:
  // With an empty `suffix`, the call only reads.
  Future<std::string> start_append(std::string key, std::string suffix, Timeout timeout = kDefaultTimeout) {
    return session->run(
        [this, key = std::move(key), suffix = std::move(suffix)](Transaction& transaction) {
          ++attempt_count;
          return append_text(transaction, key, suffix);
        },
        timeout);
  }

  Future<void> start_write(std::string key, std::string value) {
    return session->run([key = std::move(key), value = std::move(value)](Transaction& transaction) -> Future<void> {
      co_return transaction.set(key, value);
    });
  }

  void write_from_outside(std::string_view key, std::string_view value) {
    require_value(wait_for(set_value(*outside, key, value)));
  }

  // Applies `action` to the commits that the session's client sends.
  void intercept_commits(FrameAction action) {
    intercept_frames(action, [](const SimulatedFrame& frame) { return is_commit_of(frame, "actor"); });
  }

  // Holds the replies to the commits of the session's client, but not its other messages.
  void hold_commit_replies() {
    intercept_frames(FrameAction::postpone, [address = get_follower(0).address](const SimulatedFrame& frame) {
      return frame.get_type() == proto::Message::kCommitReply && frame.source_address == address;
    });
  }

  // Returns the number of client messages of `type` from now on, until release_frames.
  std::shared_ptr<int> count_frames(proto::Message::BodyCase type) {
    auto count = std::make_shared<int>(0);
    intercept_frames(FrameAction::deliver, [count, type](const SimulatedFrame& frame) {
      *count += frame.service == Service::client && frame.get_type() == type ? 1 : 0;
      return false;
    });
    return count;
  }

  int attempt_count = 0;
};

Future<void> append_with_conflict_range(Transaction transaction, bool adds_to_counter) {
  const auto value = co_await transaction.get("own/text", {.snapshot = true});
  if (!value) co_return std::unexpected(value.error());
  require_value(transaction.add_read_conflict_range("own/", "own0"));
  if (adds_to_counter) require_value(transaction.add("own/counter", 1));
  co_return transaction.set("own/text", value->value_or("") + "a");
}

TEST_F(CachedSessionTest, PipelinedConflictRangesDoNotConflictWithOwnWrites) {
  start_session();
  for (const bool adds_to_counter : {false, true}) {
    const auto function = [=](Transaction& transaction) {
      return append_with_conflict_range(transaction, adds_to_counter);
    };
    std::vector<Future<void>> calls;
    std::generate_n(std::back_inserter(calls), 100, [&] { return session->run(function); });
    for (Future<void>& call : calls) require_value(wait_for(std::move(call)));
    EXPECT_EQ(database->get_statistics().abort_count, 0) << adds_to_counter;
  }
  EXPECT_EQ(get_value(*outside, "own/text"), std::string(200, 'a'));

  run_for(20ms);
  hold_notifications();
  Future<void> own_write = start_write("own/other", "");
  write_from_outside("own/text", "b");
  require_value(wait_for(std::move(own_write)));
  require_value(
      wait_for(session->run([](Transaction& transaction) { return append_with_conflict_range(transaction, false); })));
  EXPECT_EQ(get_value(*outside, "own/text"), "ba");
}

Future<std::string> read_without_conflict(Transaction transaction, std::string key) {
  const auto value = co_await transaction.get(key, {.snapshot = true});
  if (!value) co_return std::unexpected(value.error());
  co_return value->value_or("");
}

TEST_F(CachedSessionTest, SnapshotReadSeesNoWriteThatIsAbortedAndDiscarded) {
  start_session();
  intercept_commits(FrameAction::postpone);
  const Result<std::string> write = wait_for(start_append("own/gold", "999", 50ms));
  ASSERT_EQ(get_result_name(write), "unknown_outcome");
  const Promise<void> resolution;
  Future<std::string> call = session->run([&](Transaction& transaction) -> Future<std::string> {
    Future<std::string> read = read_without_conflict(transaction, "own/gold");
    if (attempt_count++ == 1) std::ignore = co_await resolution.get_future();
    co_return co_await read;
  });
  ASSERT_FALSE(require_value(wait_for(outside->get_outcome("actor", write.error().sequence))).is_committed);
  require_value(wait_for(outside->acknowledge_outcomes("actor", write.error().sequence)));
  release_frames();
  run_for(100ms);
  resolution.set_result({});
  EXPECT_EQ(require_value(wait_for(std::move(call))), "");
}

TEST_F(CachedSessionTest, SnapshotReadIsNoOlderThanWhatItsClientHasSeen) {
  start_session();
  intercept_frames(FrameAction::drop, [](const SimulatedFrame& frame) {
    return frame.get_type() == proto::Message::kSubscriptionReply && frame.service == Service::client;
  });
  write_from_outside("own/mail", "sword");
  ASSERT_EQ(get_value(*database, "own/mail"), "sword");
  const auto read_mail = [](Transaction& transaction) { return read_without_conflict(transaction, "own/mail"); };
  EXPECT_EQ(require_value(wait_for(session->run(read_mail))), "sword");
  release_frames();
}

TEST_F(CachedSessionTest, CallsReadFromMemoryAndPipelineUpToTheDepth) {
  start_session({.cache_ranges = {{"own/", "own0"}}, .pipeline_depth = 4});
  const auto read_count = count_frames(proto::Message::kReadRequest);
  std::vector<Future<std::string>> calls;
  for (const char letter : std::string_view("abcdefghij")) calls.push_back(start_append("own/text", {letter}));
  EXPECT_EQ(attempt_count, 4);
  for (std::size_t index = 0; index < calls.size(); ++index) {
    EXPECT_EQ(require_value(wait_for(std::move(calls[index]))), std::string("abcdefghij", index));
  }
  EXPECT_EQ(attempt_count, 10);
  EXPECT_EQ(*read_count, 0);
  EXPECT_EQ(get_value(*outside, "own/text"), "abcdefghij");
}

TEST_F(CachedSessionTest, RejectionRerunsLaterCallsInOrder) {
  start_session();
  hold_notifications();
  write_from_outside("own/text", "outside:");
  Future<std::string> first = start_append("own/text", "a");
  Future<void> blind =
      session->run([](Transaction& transaction) -> Future<void> { co_return transaction.add("count", 1); });
  Future<std::string> third = start_append("own/text", "b");
  EXPECT_EQ(require_value(wait_for(std::move(first))), "outside:");
  require_value(wait_for(std::move(blind)));
  EXPECT_EQ(require_value(wait_for(std::move(third))), "outside:a");
  EXPECT_EQ(get_counter(*outside, "count"), 1);
  // The second attempts read from the servers, although the range is still behind.
  EXPECT_EQ(attempt_count, 4);
}

TEST_F(CachedSessionTest, ReadOfPendingWriteConflictsWithLaterWriteFromOutside) {
  start_session();
  hold_commit_replies();
  Future<std::string> first = start_append("own/text", "a");
  run_for(20ms);
  write_from_outside("own/text", "outside:");
  Future<std::string> second = start_append("own/text", "b");
  run_for(20ms);
  release_frames();
  require_value(wait_for(std::move(first)));
  EXPECT_EQ(require_value(wait_for(std::move(second))), "outside:");
}

TEST_F(CachedSessionTest, StaleRangeIsValidatedAtItsOwnVersion) {
  start_session();
  hold_notifications();
  write_from_outside("own/text", "outside:");
  require_value(wait_for(start_write("own/other", "value")));
  EXPECT_EQ(require_value(wait_for(start_append("own/text", "a"))), "outside:");
}

TEST_F(CachedSessionTest, ReadOnlyAndFailingCallsReturnOnlyCurrentResults) {
  start_session();
  hold_notifications();
  write_from_outside("own/text", "outside");
  const auto fail_if_absent = [](Transaction& transaction) -> Future<void> {
    const auto value = co_await transaction.get("own/text");
    require_value(transaction.set("own/written", "value"));
    co_return make_error(ErrorCode::application_error, "{}", value->value_or("absent"));
  };
  EXPECT_EQ(wait_for(session->run(fail_if_absent)).error().message, "outside");
  // The second attempt reads at a confirmed version, and needs no commit.
  EXPECT_EQ(database->get_statistics().commit_attempt_count, 1);
  EXPECT_EQ(require_value(wait_for(start_append("own/written", ""))), "");
}

TEST_F(CachedSessionTest, NextFunctionWaitsForDiscardedOneToReturn) {
  start_session();
  hold_notifications();
  write_from_outside("own/text", "outside:");
  Future<std::string> first = start_append("own/text", "a");
  Future<std::string> slow = session->run([this](Transaction& transaction) -> Future<std::string> {
    const int count_before = attempt_count;
    require_value(co_await database->sleep_for(100ms));
    EXPECT_EQ(attempt_count, count_before);
    co_return co_await append_text(transaction, "own/text", "b");
  });
  require_value(wait_for(std::move(first)));
  EXPECT_EQ(require_value(wait_for(std::move(slow))), "outside:a");
}

TEST_F(CachedSessionTest, TimeoutIsUnknownOnlyWithPendingMutations) {
  start_session({.cache_ranges = {{"own/", "own0"}}, .pipeline_depth = 2});
  intercept_commits(FrameAction::postpone);
  Future<std::string> writing = start_append("own/text", "a", 50ms);
  Future<std::string> reading = start_append("own/text", "", 50ms);
  Future<std::string> queued = start_append("own/text", "b", 50ms);
  const Error unknown = wait_for(std::move(writing)).error();
  EXPECT_EQ(unknown.code, ErrorCode::unknown_outcome);
  EXPECT_FALSE(unknown.is_retryable);
  EXPECT_TRUE(wait_for(std::move(reading)).error().is_retryable);
  EXPECT_TRUE(wait_for(std::move(queued)).error().is_retryable);
  release_frames();
  EXPECT_EQ(require_value(wait_for(start_append("own/text", "c"))), "a");
  require_value(wait_for(session->close()));
  EXPECT_TRUE(require_value(wait_for(outside->get_outcome("actor", unknown.sequence))).is_committed);
  EXPECT_EQ(attempt_count, 3);
}

TEST_F(CachedSessionTest, CancelledCallExposesItsSequenceAndNeverRunsAgain) {
  start_session();
  intercept_commits(FrameAction::postpone);
  const Transaction attempt = session->begin_run();
  require_value(wait_for(attempt.wait_for_turn()));
  require_value(attempt.set("own/text", "cancelled"));
  Future<std::optional<Transaction>> step = attempt.finish_attempt(/*has_function_failed=*/false);
  Future<std::string> next = start_append("own/text", "a");
  attempt.abandon_run();
  const Error unknown = wait_for(std::move(step)).error();
  EXPECT_EQ(unknown.code, ErrorCode::unknown_outcome);
  EXPECT_EQ(wait_for(attempt.wait_for_run_end()).error().sequence, unknown.sequence);
  EXPECT_FALSE(require_value(wait_for(outside->get_outcome("actor", unknown.sequence))).is_committed);
  release_frames();
  EXPECT_EQ(require_value(wait_for(std::move(next))), "");
  EXPECT_EQ(get_value(*outside, "own/text"), "a");
}

TEST_F(CachedSessionTest, StalledOrDroppedAttemptHoldsLaterCallsOnlyUntilItEnds) {
  start_session();
  const Transaction stalled = session->begin_run(50ms);
  std::optional<Transaction> dropped = session->begin_run();
  Future<std::string> next = start_append("own/text", "a");
  require_value(wait_for(stalled.wait_for_turn()));
  require_value(stalled.set("own/text", "stalled"));
  EXPECT_EQ(get_result_name(wait_for(stalled.wait_for_run_end())), "timeout");
  EXPECT_EQ(get_result_name(wait_for(stalled.get("own/other"))), "timeout");
  EXPECT_EQ(get_result_name(wait_for(stalled.finish_attempt(/*has_function_failed=*/false))), "timeout");
  EXPECT_EQ(attempt_count, 0);
  dropped.reset();
  EXPECT_EQ(require_value(wait_for(std::move(next))), "");
}

TEST_F(CachedSessionTest, DiscardedOutcomeFailsItsCallAndKeepsLaterCommits) {
  start_session();
  hold_commit_replies();
  std::optional<Transaction> first_attempt;
  Future<std::string> first = session->run([&](Transaction& transaction) {
    first_attempt = transaction;
    return append_text(transaction, "own/text", "a");
  });
  Future<std::string> second = start_append("own/text", "b");
  run_for(20ms);
  require_value(wait_for(outside->acknowledge_outcomes("actor", first_attempt->get_commit_id()->sequence)));
  get_cluster().kill_process(get_follower(0));
  EXPECT_EQ(get_result_name(wait_for(std::move(first))), "outcome_discarded");
  EXPECT_EQ(require_value(wait_for(std::move(second))), "a");
  EXPECT_EQ(require_value(wait_for(start_append("own/text", ""))), "ab");
}

TEST_F(CachedSessionTest, FenceFailsCallsWithoutPendingCommitAndResolvesTheOthers) {
  start_session({.cache_ranges = {{"own/", "own0"}}, .pipeline_depth = 1});
  EXPECT_EQ(get_result_name(wait_for(session->wait_until_fenced({.timeout = 50ms}))), "timeout");
  Future<void> fence = session->wait_until_fenced();
  hold_commit_replies();
  Future<std::string> landed = start_append("own/text", "a");
  Future<std::string> queued = start_append("own/text", "b");
  run_for(20ms);
  EXPECT_FALSE(fence.await_ready());
  require_value(wait_for(outside->open_session("actor")));
  require_value(wait_for(std::move(fence)));
  EXPECT_EQ(get_result_name(wait_for(std::move(queued))), "session_fenced");
  release_frames();
  require_value(wait_for(std::move(landed)));
  EXPECT_EQ(get_value(*outside, "own/text"), "a");
}

TEST_F(CachedSessionTest, EmptyRunFailsOnFencedSessionWithOrWithoutCache) {
  start_session();
  const Session uncached = require_value(wait_for(database->open_session("uncached")));
  for (const Session& fenced : {*session, uncached}) {
    require_value(wait_for(fenced.run(do_nothing)));
    require_value(wait_for(outside->open_session(fenced.get_client_id())));
    EXPECT_EQ(get_result_name(wait_for(fenced.run(do_nothing))), "session_fenced");
    require_value(wait_for(fenced.wait_until_fenced()));
  }
}

TEST_F(CachedSessionTest, ReopeningTakesOneRequest) {
  start_session();
  write_from_outside("key", "value");
  const auto request_count = count_frames(proto::Message::kCommitRequest);
  const Session successor = require_value(wait_for(outside->open_session("actor")));
  EXPECT_EQ(successor.get_generation(), 2);
  EXPECT_EQ(*request_count, 1);
  require_value(wait_for(session->wait_until_fenced()));
}

TEST_F(CachedSessionTest, ReopeningByTheSameClientFencesRunningAttempt) {
  start_session();
  require_value(wait_for(start_append("own/text", "a")));
  const Transaction attempt = session->begin_run();
  require_value(wait_for(attempt.wait_for_turn()));
  session = require_value(wait_for(database->open_session("actor", {.cache_ranges = {{"own/", "own0"}}})));
  require_value(wait_for(append_text(attempt, "own/text", "fenced")));
  EXPECT_EQ(get_result_name(wait_for(attempt.finish_attempt(/*has_function_failed=*/false))), "session_fenced");
  EXPECT_EQ(require_value(wait_for(start_append("own/text", "b"))), "a");
}

TEST_F(CachedSessionTest, SessionThatIsFencedWhileItLoadsOpensAtOnce) {
  start_session();
  hold_notifications();
  Future<Session> loading = database->open_session("actor", {.cache_ranges = {{"other/", "other0"}}});
  run_for(20ms);
  EXPECT_FALSE(loading.await_ready());
  require_value(wait_for(database->open_session("actor")));
  wait_until([&] { return loading.await_ready(); }, 10ms);
}

TEST_F(CachedSessionTest, ManyReopeningsDeferTheAcknowledgementsOfOldSessions) {
  constexpr int kActorCount = 500;
  start_session();
  const auto open_sessions = [&] {
    std::vector<Future<Session>> openings;
    openings.reserve(kActorCount);
    for (int index = 0; index < kActorCount; ++index) openings.push_back(database->open_session(std::to_string(index)));
    std::vector<Session> sessions;
    sessions.reserve(kActorCount);
    for (Future<Session>& opening : openings) sessions.push_back(require_value(wait_for(std::move(opening))));
    return sessions;
  };
  std::vector<Session> sessions = open_sessions();
  sessions = open_sessions();
  run_for(100ms);
  EXPECT_LT(probe_counts["session_acknowledges_outcomes"], kActorCount / 2);
  run_for(2s);
  EXPECT_EQ(probe_counts["session_acknowledges_outcomes"], kActorCount);
}

TEST_F(CachedSessionTest, CloseWaitsForEarlierCallsAndRefusesLaterOnes) {
  start_session({.cache_ranges = {{"own/", "own0"}}, .pipeline_depth = 1});
  Future<void> fence = session->wait_until_fenced();
  Future<std::string> first = start_append("own/text", "a");
  Future<std::string> second = start_append("own/text", "b");
  Future<void> closing = session->close();
  EXPECT_EQ(get_result_name(wait_for(start_append("own/text", "c"))), "closed");
  require_value(wait_for(std::move(closing)));
  EXPECT_TRUE(first.await_ready() && second.await_ready());
  EXPECT_EQ(get_result_name(wait_for(std::move(fence))), "closed");
  EXPECT_EQ(get_value(*outside, "own/text"), "ab");
  require_value(wait_for(session->close()));
}

TEST_F(CachedSessionTest, ClosingTheDatabaseEndsEveryCall) {
  start_session({.cache_ranges = {{"own/", "own0"}}, .pipeline_depth = 2});
  Future<void> pending =
      session->run([](Transaction& transaction) -> Future<void> { co_return transaction.add("own/text", 1); });
  Future<std::string> blocked = start_append("own/text", "a");
  Future<std::string> queued = start_append("own/text", "b");
  database->close();
  EXPECT_EQ(get_result_name(wait_for(std::move(pending))), "unknown_outcome");
  EXPECT_EQ(get_result_name(wait_for(std::move(blocked))), "closed");
  EXPECT_EQ(get_result_name(wait_for(std::move(queued))), "closed");
  EXPECT_EQ(get_result_name(wait_for(start_append("own/text", "c"))), "closed");
}

TEST_F(CachedSessionTest, TransactionFromBeginQueuesAsCallWithOneAttempt) {
  start_session();
  const Transaction owned = session->begin();
  require_value(owned.set("own/text", "owned"));
  EXPECT_EQ(get_result_name(wait_for(owned.commit({.client_id = "actor", .sequence = 1}))), "invalid_argument");

  hold_notifications();
  write_from_outside("own/text", "outside:");
  Future<std::string> rejected = start_append("own/text", "a");
  const Transaction discarded = session->begin();
  require_value(discarded.set("own/text", "discarded"));
  EXPECT_EQ(get_result_name(wait_for(discarded.commit())), "aborted");
  require_value(wait_for(std::move(rejected)));

  const Transaction transaction = session->begin();
  EXPECT_EQ(require_value(wait_for(append_text(transaction, "own/text", "b"))), "outside:a");
  Future<Version> commit = transaction.commit();
  EXPECT_EQ(require_value(wait_for(start_append("own/text", ""))), "outside:ab");
  require_value(wait_for(std::move(commit)));
}

TEST_F(CachedSessionTest, RepeatedCommitResolvesUnknownOutcome) {
  start_session();
  intercept_commits(FrameAction::postpone);
  const Transaction transaction = session->begin();
  require_value(transaction.add("count", 1));
  const Error unknown = wait_for(transaction.commit({.timeout = 20ms})).error();
  EXPECT_EQ(wait_for(transaction.commit({.timeout = 20ms})).error().sequence, unknown.sequence);
  Future<Version> repeated = transaction.commit({.client_id = "actor", .sequence = unknown.sequence});
  release_frames();
  EXPECT_EQ(require_value(wait_for(std::move(repeated))), require_value(wait_for(transaction.commit())));
  EXPECT_EQ(get_counter(*outside, "count"), 1);
}

TEST_F(CachedSessionTest, RepeatedCommitWithoutMutationsValidatesItsReadsAgain) {
  start_session();
  const Transaction transaction = session->begin();
  require_value(wait_for(transaction.get("own/text")));
  write_from_outside("own/text", "outside");
  intercept_commits(FrameAction::postpone);
  EXPECT_TRUE(wait_for(transaction.commit({.timeout = 20ms})).error().is_retryable);
  Future<Version> repeated = transaction.commit();
  release_frames();
  EXPECT_FALSE(wait_for(std::move(repeated)));
}

TEST_F(CachedSessionTest, RangeOlderThanConflictHistoryCostsOneRetryAndNoReload) {
  ClusterOptions options = get_default_options();
  options.node.leader.conflict_retention = 200ms;
  start_session({.cache_ranges = {{"own/", "own0"}}}, options);
  const auto advance_history = [&] {
    for (int step = 0; step < 20; ++step, run_for(50ms)) write_from_outside("other", "value");
  };
  advance_history();
  require_value(wait_for(start_append("own/text", "a")));
  EXPECT_EQ(attempt_count, 1);

  hold_notifications();
  advance_history();
  EXPECT_EQ(get_result_name(wait_for(start_append("own/text", "b", 1s))), "success");
  EXPECT_EQ(attempt_count, 3);
  release_frames();
  const auto read_count = count_frames(proto::Message::kReadRequest);
  run_for(300ms);
  EXPECT_EQ(require_value(wait_for(start_append("own/text", ""))), "ab");
  EXPECT_EQ(*read_count, 0);
}

TEST_F(CachedSessionTest, OwnAddHidesNoWriteFromOutside) {
  start_session();
  hold_notifications();
  write_from_outside("own/text", "outside:");
  Future<void> addition =
      session->run([](Transaction& transaction) -> Future<void> { co_return transaction.add("own/text", 1); });
  EXPECT_EQ(require_value(wait_for(start_append("own/text", ""))), "putside:");
  EXPECT_EQ(attempt_count, 1);
}

TEST_F(CachedSessionTest, LargeGroupsOfReadsAreCheckedInSteps) {
  ClusterOptions options = get_default_options();
  options.node.leader.conflict_step_duration = 2us;
  start_session({.cache_ranges = {{"own/", "own0"}}}, options);
  std::vector<std::string> keys(400);
  for (std::size_t index = 0; index < keys.size(); ++index) keys[index] = fmt::format("own/{}", index);
  const auto write_even_keys = [&](Transaction& transaction) -> Future<void> {
    for (std::size_t index = 0; index < keys.size(); index += 2) require_value(transaction.set(keys[index], "own"));
    co_return {};
  };
  const auto count_outside_values = [&](Transaction& transaction) -> Future<std::ptrdiff_t> {
    const auto values = co_await transaction.get_many(keys);
    if (!values) co_return std::unexpected(values.error());
    require_value(transaction.set("own/result", "value"));
    co_return std::ranges::count(*values, "outside");
  };
  // The reads of even keys name a pending commit, and those of odd keys the cached range.
  for (const std::string_view overwritten_key : {"other", "own/200", "own/201"}) {
    run_for(200ms);
    hold_notifications();
    hold_commit_replies();
    Future<void> pending = session->run(write_even_keys);
    run_for(20ms);
    write_from_outside(overwritten_key, "outside");
    const std::uint64_t check_count = probe_counts["reads_checked_in_steps"];
    Future<std::ptrdiff_t> count = session->run(count_outside_values);
    run_for(20ms);
    EXPECT_EQ(probe_counts["reads_checked_in_steps"], check_count + 1);
    release_frames();
    EXPECT_EQ(require_value(wait_for(std::move(count))), overwritten_key == "other" ? 0 : 1);
  }
  EXPECT_EQ(database->get_statistics().abort_count, 2);
}

TEST_F(CachedSessionTest, WatchIgnoresPendingWriteThatItsAttemptSaw) {
  start_session();
  Future<void> pending = start_write("own/text", "a");
  std::optional<Future<Version>> watch;
  require_value(wait_for(session->run([&](Transaction& transaction) -> Future<void> {
    watch = transaction.watch("own/text");
    co_return {};
  })));
  run_for(100ms);
  EXPECT_FALSE(watch->await_ready());
  write_from_outside("own/text", "outside");
  require_value(wait_for(std::move(*watch)));
}

TEST_F(CachedSessionTest, ContendedCallsReserveAndLandInOrder) {
  start_session();
  bool is_contended = true;
  const auto contend = [&]() -> Future<void> {
    const auto function = [](Transaction& transaction) { return append_text(transaction, "hot", "."); };
    while (is_contended) require_value(co_await outside->run(function));
    co_return {};
  };
  Future<void> writer = contend();
  std::vector<Future<std::string>> calls;
  for (const char letter : std::string_view("abcdefghij")) {
    calls.push_back(session->run([this, letter](Transaction& transaction) -> Future<std::string> {
      const Result<std::string> previous = co_await append_text(transaction, "hot", {letter});
      require_value(co_await database->sleep_for(20ms));
      co_return previous;
    }));
  }
  for (Future<std::string>& call : calls) require_value(wait_for(std::move(call)));
  is_contended = false;
  require_value(wait_for(std::move(writer)));
  std::string letters = get_value(*outside, "hot").value();
  std::erase(letters, '.');
  EXPECT_EQ(letters, "abcdefghij");
  EXPECT_GT(probe_counts["range_reserved"], 0);
}

TEST_F(CachedSessionTest, ReadsOfTooManyCommitsAreRepeatedAtTheServers) {
  start_session();
  hold_notifications();
  std::vector<Future<void>> writes;
  for (std::size_t index = 0; index <= kMaxReadGroupCount; ++index) {
    writes.push_back(start_write(fmt::format("own/{}", index), "value"));
  }
  Future<std::size_t> row_count = session->run([](Transaction& transaction) -> Future<std::size_t> {
    co_return (co_await transaction.get_range("own/", "own0")).value().size();
  });
  Future<void> later = start_write("own/later", "value");
  EXPECT_EQ(require_value(wait_for(std::move(row_count))), kMaxReadGroupCount + 1);
  EXPECT_EQ(probe_counts["cached_reads_exceed_request"], 1);
}

TEST_F(CachedSessionTest, InvalidCallFailsWithoutBreakingThePipeline) {
  start_session();
  Future<void> invalid = session->run([](Transaction& transaction) -> Future<void> {
    require_value(transaction.set("own/text", "partial"));
    EXPECT_FALSE(transaction.set("own/large", std::string(kMaxValueBytes + 1, 'x')));
    co_return {};
  });
  EXPECT_EQ(require_value(wait_for(start_append("own/text", "a"))), "");
  EXPECT_EQ(get_result_name(wait_for(std::move(invalid))), "too_large");
  EXPECT_EQ(database->get_statistics().abort_count, 0);
  EXPECT_EQ(get_result_name(wait_for(database->open_session("actor", {.cache_ranges = {{"b", "a"}}}))),
            "invalid_argument");
  EXPECT_EQ(get_result_name(wait_for(database->open_session("actor", {.pipeline_depth = 0}))), "invalid_argument");
}

TEST_F(CachedSessionTest, DeepPipelineAppliesEachCallOnceAcrossFailures) {
  start_session({.cache_ranges = {{"own/", "own0"}}, .pipeline_depth = kMaxPipelineDepth});
  Machine& own_node = get_follower(0);
  std::string expected;
  for (const bool kills_leader : {true, false}) {
    std::vector<Future<std::string>> calls;
    for (int index = 0; index < 600; ++index) {
      expected += static_cast<char>('a' + index % 26);
      calls.push_back(start_append("own/text", {expected.back()}));
    }
    wait_until([&] { return calls.front().await_ready(); });
    Machine& victim = kills_leader ? get_leader() : own_node;
    get_cluster().kill_process(victim);
    for (Future<std::string>& call : calls) require_value(wait_for(std::move(call)));
    get_cluster().start_process(victim);
    run_for(1s);
  }
  EXPECT_EQ(get_value(*outside, "own/text"), expected);
}

}  // namespace
}  // namespace tillerkv::simulation
