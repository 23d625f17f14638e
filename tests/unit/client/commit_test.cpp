#include "protocol/operations.h"
#include "protocol/sequences.h"
#include "tests/unit/client/client_fixture.h"

namespace tillerkv {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::Property;
using Request = proto::CommitRequest;

constexpr std::uint64_t kFirst = kSessionSequenceBase + 1;

class CommitTest : public ClientFixture {
 protected:
  std::vector<std::uint64_t> get_last_numbers() const {
    const Request& request = first.commits.back();
    return {request.sequence(), request.delivered_first(), request.delivered_last()};
  }
};

Future<int> modify_key(Transaction& transaction) {
  const auto value = co_await transaction.get("key");
  if (!value) co_return std::unexpected(value.error());
  EXPECT_TRUE(transaction.set("key", "value"));
  co_return 7;
}

TEST_F(CommitTest, RefusalIsRetryableIfNoCopyWasForwarded) {
  first.add_error(ErrorCode::no_leader, /*was_forwarded=*/false, 1000);
  EXPECT_THAT(commit_write(database, {.timeout = 2s}), HasError(ErrorCode::no_leader, true));
  EXPECT_GT(first.commits.size(), 1);
  EXPECT_THAT(first.commits, Each(Property(&Request::sequence, 1000)));
}

TEST_F(CommitTest, OnlyAnotherCommitResendsRefusedWrites) {
  const Transaction transaction = database.begin();
  ASSERT_TRUE(transaction.add("key", 1));
  first.add_error(ErrorCode::out_of_space, /*was_forwarded=*/false);
  EXPECT_THAT(wait_for(transaction.commit()), HasError(ErrorCode::out_of_space, true));
  scheduler.run_for(5s);
  ASSERT_EQ(first.commits.size(), 1);
  EXPECT_TRUE(wait_for(transaction.commit()));
  ASSERT_EQ(first.commits.size(), 2);
  EXPECT_EQ(first.commits[1].mutations(), first.commits[0].mutations());
}

TEST_F(CommitTest, RefusalIsUnknownAfterOneForwardedCopy) {
  first.add_error(ErrorCode::overloaded, /*was_forwarded=*/true);
  first.add_error(ErrorCode::out_of_space, /*was_forwarded=*/false, 1000);
  const Result<Version> result = commit_write(database, {.timeout = 2s});
  ASSERT_THAT(result, HasError(ErrorCode::unknown_outcome, false));
  EXPECT_EQ(result.error().client_id, first.commits.front().client_id());
}

TEST_F(CommitTest, CopyAfterForwardedOneIsMarkedAsRepeated) {
  first.add_error(ErrorCode::overloaded, /*was_forwarded=*/false);
  first.add_error(ErrorCode::overloaded, /*was_forwarded=*/true);
  ASSERT_TRUE(commit_write(database));
  EXPECT_THAT(first.commits, ElementsAre(Property(&Request::is_repeated, false), Property(&Request::is_repeated, false),
                                         Property(&Request::is_repeated, true)));
}

TEST_F(CommitTest, RefusalIsUnknownAfterLostConnection) {
  first.script.emplace_back();
  first.add_error(ErrorCode::no_leader, /*was_forwarded=*/false, 1000);
  scheduler.schedule_task(100ms, [&] { network.reset_connections("client:1"); });
  EXPECT_THAT(commit_write(database, {.timeout = 2s}), HasError(ErrorCode::unknown_outcome, false));
}

TEST_F(CommitTest, RefusalIsUnknownWithCallerOwnedId) {
  first.add_error(ErrorCode::out_of_space, /*was_forwarded=*/false, 2);
  EXPECT_THAT(commit_write(database), HasError(ErrorCode::out_of_space, true));
  EXPECT_THAT(commit_write(database, {.client_id = "id", .sequence = 5}), HasError(ErrorCode::unknown_outcome, false));
  EXPECT_THAT(get_last_numbers(), ElementsAre(5, 0, 0));
}

TEST_F(CommitTest, SecondCommitResendsUnknownOneAndStaysUnknownIfRefused) {
  const Transaction transaction = database.begin(1s);
  ASSERT_TRUE(transaction.add("key", 1));
  first.script.emplace_back();
  first.add_error(ErrorCode::permission_denied, /*was_forwarded=*/false);
  EXPECT_THAT(wait_for(transaction.commit()), HasError(ErrorCode::unknown_outcome, false));
  EXPECT_THAT(wait_for(transaction.commit()), HasError(ErrorCode::unknown_outcome, false));
  EXPECT_TRUE(wait_for(transaction.commit()));
  ASSERT_EQ(first.commits.size(), 3);
  EXPECT_THAT(first.commits, Each(Property(&Request::client_id, transaction.get_commit_id()->client_id)));
  EXPECT_THAT(first.commits, Each(Property(&Request::mutations, first.commits[0].mutations())));
}

TEST_F(CommitTest, GeneratedIdIsReusedUntilItsOutcomeIsUnknown) {
  ASSERT_TRUE(commit_write(database));
  first.script.emplace_back();
  ASSERT_FALSE(commit_write(database, {.timeout = 1s}));
  EXPECT_THAT(get_last_numbers(), ElementsAre(2000, 1, 1999));
  ASSERT_TRUE(commit_write(database));
  EXPECT_THAT(get_last_numbers(), ElementsAre(1000, 1, 999));
  EXPECT_EQ(first.commits[0].client_id(), first.commits[1].client_id());
  EXPECT_NE(first.commits[1].client_id(), first.commits[2].client_id());
}

TEST_F(CommitTest, SessionAcknowledgesOnlyDeliveredSequences) {
  const Session session = open_session();
  ASSERT_TRUE(commit_write(session));
  EXPECT_THAT(get_last_numbers(), ElementsAre(kFirst, 0, 0));
  first.script.emplace_back();
  const Transaction unanswered = session.begin(1s);
  ASSERT_TRUE(unanswered.clear("key"));
  Future<Version> unanswered_commit = unanswered.commit();
  ASSERT_TRUE(commit_write(session));
  ASSERT_TRUE(commit_write(session));
  EXPECT_THAT(get_last_numbers(), ElementsAre(kFirst + 3, kFirst, kFirst));
  ASSERT_FALSE(wait_for(std::move(unanswered_commit)));
  ASSERT_TRUE(commit_write(session));
  EXPECT_THAT(get_last_numbers(), ElementsAre(kFirst + 4, kFirst + 2, kFirst + 3));
  EXPECT_EQ(first.commits.back().generation(), 3);
}

TEST_F(CommitTest, WaitingCommitAbortsNoLaterCommitThatTimesOutFirst) {
  const Session session = open_session();
  const auto start_commit = [&](CommitOptions options) {
    const Transaction transaction = session.begin();
    EXPECT_TRUE(transaction.set("key", "value"));
    return transaction.commit(options);
  };
  std::uint64_t sequence = 0;
  for (const bool is_caller_owned : {true, false}) {
    first.commits.clear();
    first.add_error(ErrorCode::overloaded, /*was_forwarded=*/false, /*count=*/5);
    Future<Version> pending_commit = start_commit({.client_id = "actor", .sequence = ++sequence});
    Future<Version> waiting_commit =
        start_commit(is_caller_owned ? CommitOptions{.client_id = "actor", .sequence = ++sequence} : CommitOptions{});
    EXPECT_THAT(wait_for(start_commit({.client_id = "actor", .sequence = ++sequence, .timeout = 10ms})),
                HasError(ErrorCode::unknown_outcome, false));
    EXPECT_TRUE(wait_for(std::move(pending_commit)));
    EXPECT_TRUE(wait_for(std::move(waiting_commit)));
    EXPECT_TRUE(wait_for(start_commit({.client_id = "actor", .sequence = sequence})));
    EXPECT_THAT(first.commits, Each(Property(&Request::kind, testing::Ne(Request::GET_OUTCOME)))) << is_caller_owned;
  }
}

TEST_F(CommitTest, SessionCloseAcknowledgesEverythingButUnknownOutcome) {
  const Session session = open_session();
  ASSERT_TRUE(commit_write(session));
  first.script.emplace_back();
  ASSERT_FALSE(commit_write(session, {.timeout = 100ms}));
  ASSERT_TRUE(commit_write(session));
  first.commits.clear();

  ASSERT_TRUE(wait_for(session.close()));

  ASSERT_EQ(first.commits.size(), 2);
  EXPECT_THAT(first.commits, Each(Property(&Request::kind, Request::ACKNOWLEDGE)));
  EXPECT_EQ(first.commits[0].delivered_last(), kFirst);
  EXPECT_THAT(get_last_numbers(), ElementsAre(kFirst + 2, kFirst + 2, compute_session_end(kFirst)));
}

TEST_F(CommitTest, FencedSessionAssignsNoFurtherSequence) {
  const Session session = open_session();
  first.add_error(ErrorCode::session_fenced, /*was_forwarded=*/true);
  for (int index = 0; index < 3; ++index)
    EXPECT_THAT(commit_write(session), HasError(ErrorCode::session_fenced, false));
  EXPECT_EQ(std::ranges::count(first.commits, Request::COMMIT, &Request::kind), 1);
}

TEST_F(CommitTest, FailedOpeningIsRetryableOnlyIfNoCopyWasForwarded) {
  first.add_error(ErrorCode::out_of_space, /*was_forwarded=*/false);
  EXPECT_THAT(wait_for(database.open_session("actor", 1s)), HasError(ErrorCode::out_of_space, true));
  first.add_error(ErrorCode::overloaded, /*was_forwarded=*/true, 1000);
  EXPECT_THAT(wait_for(database.open_session("actor", 1s)), HasError(ErrorCode::unknown_outcome, false));
}

TEST_F(CommitTest, SecondCommitKeepsCallerOwnedIdAfterAnyError) {
  const Transaction transaction = database.begin();
  ASSERT_TRUE(transaction.add("key", 1));
  first.add_error(ErrorCode::permission_denied, /*was_forwarded=*/false);
  ASSERT_FALSE(wait_for(transaction.commit({.client_id = "id", .sequence = 5})));
  ASSERT_TRUE(wait_for(transaction.commit()));
  EXPECT_THAT(first.commits, Each(Property(&Request::client_id, "id")));
}

TEST_F(CommitTest, RefusedCertificateDecidesNoEarlierCommitOfSession) {
  const Session session = open_session();
  first.script.emplace_back();
  ASSERT_THAT(commit_write(session, {.client_id = "actor", .sequence = 1, .timeout = 1s}),
              HasError(ErrorCode::unknown_outcome, false));
  first.commits.clear();
  first.add_error(ErrorCode::permission_denied, /*was_forwarded=*/false);
  first.add_error(ErrorCode::aborted, /*was_forwarded=*/true);
  EXPECT_TRUE(commit_write(session, {.client_id = "actor", .sequence = 2}));
  EXPECT_THAT(first.commits,
              ElementsAre(Property(&Request::kind, Request::GET_OUTCOME),
                          Property(&Request::kind, Request::GET_OUTCOME), Property(&Request::sequence, 2)));
}

TEST_F(CommitTest, CloseOfSessionRepeatsAcknowledgementAfterRefusedCertificate) {
  const Session session = open_session();
  ASSERT_TRUE(commit_write(session));
  first.commits.clear();
  first.add_error(ErrorCode::permission_denied, /*was_forwarded=*/false);
  EXPECT_TRUE(wait_for(session.close()));
  EXPECT_THAT(first.commits, ElementsAre(Property(&Request::kind, Request::ACKNOWLEDGE),
                                         Property(&Request::kind, Request::ACKNOWLEDGE)));
}

TEST_F(CommitTest, RefusedCertificateLeavesCallerOwnedSequenceUnknown) {
  first.add_error(ErrorCode::permission_denied, /*was_forwarded=*/false);
  EXPECT_THAT(commit_write(database, {.client_id = "id", .sequence = 5}), HasError(ErrorCode::unknown_outcome, false));
}

TEST_F(CommitTest, RefusedCertificateLeavesEarlierDeletionUnknown) {
  first.add_error(ErrorCode::permission_denied, /*was_forwarded=*/false);
  EXPECT_THAT(wait_for(database.delete_client("actor")), HasError(ErrorCode::permission_denied, false));
  first.add_error(ErrorCode::no_leader, /*was_forwarded=*/true);
  first.add_error(ErrorCode::permission_denied, /*was_forwarded=*/false);
  EXPECT_THAT(wait_for(database.delete_client("actor")), HasError(ErrorCode::unknown_outcome, false));
}

TEST_F(CommitTest, RunTakesNewSequenceOnlyAfterDecidedRejection) {
  first.add_error(ErrorCode::overloaded, /*was_forwarded=*/true);
  first.add_error(ErrorCode::conflict, /*was_forwarded=*/true);
  EXPECT_EQ(wait_for(database.run(modify_key)), 7);
  EXPECT_THAT(first.commits, ElementsAre(Property(&Request::sequence, 1000), Property(&Request::sequence, 1000),
                                         Property(&Request::sequence, 2000)));
  EXPECT_EQ(first.reads.size(), 2);
  EXPECT_EQ(database.get_statistics().commit_attempt_count, 2);
  EXPECT_EQ(database.get_statistics().abort_count, 1);
}

TEST_F(CommitTest, RunRepeatsFailedFunctionAtConfirmedVersionWithoutValidation) {
  first.add_error(ErrorCode::conflict, /*was_forwarded=*/true);
  const auto throw_after_read = [](Transaction& transaction) -> Future<void> {
    static_cast<void>(co_await modify_key(transaction));
    throw std::runtime_error("not enough gold");
  };
  EXPECT_THAT(wait_for(database.run(throw_after_read)), HasError(ErrorCode::application_error, false));
  EXPECT_THAT(first.commits, ElementsAre(Property(&Request::kind, Request::VALIDATE)));
  EXPECT_EQ(first.commits[0].mutations(), "");
  EXPECT_EQ(first.reads.back().version(), first.version);
}

TEST_F(CommitTest, CloseEndsQueuedRunsAndReportsSentCommitAsUnknown) {
  first.add_error(ErrorCode::conflict, /*was_forwarded=*/true, 6);
  for (auto& reply : first.script) reply->mutable_conflict_range()->set_begin("key");
  first.script.emplace_back();
  std::vector<ErrorCode> codes;
  for (int index = 0; index < 3; ++index) {
    database.run(modify_key).then([&](const Result<int>& result) { codes.push_back(result.error().code); });
  }
  scheduler.run_for(100ms);
  EXPECT_EQ(first.commits.size(), 7);
  database.close();
  EXPECT_THAT(codes, ElementsAre(ErrorCode::unknown_outcome, ErrorCode::closed, ErrorCode::closed));
  EXPECT_THAT(commit_write(database), HasError(ErrorCode::closed, false));
}

TEST_F(CommitTest, StoppedOpeningOfLeaseIsNotRepeatedAfterConflict) {
  std::stop_source stop_source;
  const auto count_openings = [&] { return std::ranges::count(first.commits, Request::OPEN_LEASE, &Request::kind); };
  first.add_error(ErrorCode::conflict, /*was_forwarded=*/true, /*count=*/100);
  Future<OwnerLease> opening = database.open_lease("engine", {.stop_token = stop_source.get_token()});
  ASSERT_TRUE(scheduler.run_until([&] { return count_openings() == 2; }, 1s));
  stop_source.request_stop();
  EXPECT_THAT(wait_for(std::move(opening)), HasError(ErrorCode::cancelled, false));
  EXPECT_EQ(count_openings(), 2);
}

TEST_F(CommitTest, FailedGetOutcomeIsNotRetryable) {
  first.add_error(ErrorCode::no_leader, /*was_forwarded=*/false, 1000);
  EXPECT_THAT(wait_for(database.get_outcome("id", 1, 1s)), HasError(ErrorCode::no_leader, false));
}

TEST_F(CommitTest, OpeningIsUnknownWhileCopyOfItsFirstRequestMayArrive) {
  first.add_error(ErrorCode::timeout, /*was_forwarded=*/true);
  first.add_error(ErrorCode::conflict, /*was_forwarded=*/true);
  first.add_error(ErrorCode::no_leader, /*was_forwarded=*/false, 1000);
  EXPECT_THAT(wait_for(database.open_session("actor", 1s)), HasError(ErrorCode::unknown_outcome, false));
}

TEST_F(CommitTest, OpeningIsUnknownAfterServerErrorForForwardedCopy) {
  first.add_error(ErrorCode::closed, /*was_forwarded=*/true, 1000);
  EXPECT_THAT(wait_for(database.open_session("actor", 1s)), HasError(ErrorCode::unknown_outcome, false));
}

TEST_F(CommitTest, UnassignedSessionSequenceIsInvalidArgument) {
  first.add_error(ErrorCode::timeout, /*was_forwarded=*/true);
  first.add_error(ErrorCode::invalid_argument, /*was_forwarded=*/true);
  EXPECT_THAT(commit_write(database, {.client_id = "shop", .sequence = kFirst + 5}),
              HasError(ErrorCode::invalid_argument, false));
}

TEST_F(CommitTest, RefusedIdentityFailsLaterCommit) {
  for (const Session& session : {open_session(), open_cached_session()}) {
    const Transaction transaction = session.begin();
    ASSERT_TRUE(transaction.set("key", "value"));
    EXPECT_THAT(wait_for(transaction.commit({.client_id = "other", .sequence = 1})),
                HasError(ErrorCode::invalid_argument, false));
    EXPECT_THAT(wait_for(transaction.commit()), HasError(ErrorCode::invalid_argument, false));
  }
}

TEST_F(CommitTest, ScanOfOwnWritesCountsAsOneRange) {
  const Transaction transaction = database.begin();
  for (int index = 0; index < 4000; ++index) {
    const std::string key = fmt::format("row/{:01000}", index);
    ASSERT_TRUE(index % 2 == 0 ? transaction.set(key, "") : transaction.clear(key));
  }
  ASSERT_TRUE(wait_for(transaction.get_range("row/", "row0")));
  ASSERT_TRUE(wait_for(transaction.get("single")));
  ASSERT_TRUE(wait_for(transaction.get_range("x", "y")));
  ASSERT_TRUE(wait_for(transaction.commit()));
  std::vector<std::string> ranges;
  visit_read_ranges(first.commits.back().reads(),
                    [&](const ReadRange& range) { ranges.push_back(fmt::format("{},{}", range.begin, range.end)); });
  EXPECT_THAT(ranges, ElementsAre("row/,row0", "single,", "x,y"));
}

TEST_F(CommitTest, RepeatedCommitEndsAtItsOwnTimeoutAndKeepsOutcome) {
  network.get_options().latency = {.minimum = 2ms, .maximum = 2ms};
  for (const bool is_cached : {false, true}) {
    const Session session = is_cached ? open_cached_session() : open_session();
    const Transaction transaction = session.begin();
    ASSERT_TRUE(transaction.set("key", "value"));
    Future<Version> commit = transaction.commit();
    const Result<Version> result = wait_for(transaction.commit({.timeout = 1ms}));
    ASSERT_THAT(result, HasError(ErrorCode::unknown_outcome, false));
    EXPECT_EQ(result.error().sequence, kFirst);
    EXPECT_TRUE(wait_for(std::move(commit)));
    ASSERT_TRUE(wait_for(session.close()));
    EXPECT_GT(first.commits.back().delivered_first(), kFirst);
  }
}

TEST_F(CommitTest, RepeatedCommitKeepsIdThatItReportedAsUnknownAfterRefusal) {
  const auto check_transaction = [&](const Transaction& transaction) {
    first.add_error(ErrorCode::no_leader, /*was_forwarded=*/false, 1000);
    ASSERT_TRUE(transaction.set("key", "value"));
    Future<Version> commit = transaction.commit({.timeout = 2s});
    const Result<Version> unknown = wait_for(transaction.commit({.timeout = 100ms}));
    ASSERT_THAT(unknown, HasError(ErrorCode::unknown_outcome, false));
    EXPECT_FALSE(wait_for(std::move(commit)));
    first.script.clear();
    EXPECT_TRUE(wait_for(transaction.commit()));
    EXPECT_EQ(first.commits.back().client_id(), unknown.error().client_id);
    EXPECT_EQ(first.commits.back().sequence(), unknown.error().sequence);
  };
  check_transaction(database.begin());
  for (const bool is_cached : {false, true}) {
    const Session session = is_cached ? open_cached_session() : open_session();
    check_transaction(session.begin());
    ASSERT_TRUE(wait_for(session.close()));
  }
}

TEST_F(CommitTest, RepeatedCommitThatIsUnsentEndsAtItsOwnTimeout) {
  const Session session = open_cached_session();
  const Transaction earlier = session.begin_run();
  const Transaction transaction = session.begin();
  ASSERT_TRUE(transaction.set("key", "value"));
  Future<Version> commit = transaction.commit();
  Future<Version> repetition = transaction.commit({.timeout = 1ms});
  scheduler.run_for(1s);
  ASSERT_TRUE(repetition.await_ready());
  EXPECT_THAT(wait_for(std::move(repetition)), HasError(ErrorCode::timeout, true));
  earlier.abandon_run();
  EXPECT_THAT(wait_for(std::move(commit)), HasError(ErrorCode::timeout, true));
  EXPECT_THAT(wait_for(transaction.commit()), HasError(ErrorCode::timeout, true));
  EXPECT_FALSE(transaction.get_commit_id());
}

TEST_F(CommitTest, RepeatedCommitThatWaitsForReadIsUnknownOnlyWithCallerId) {
  network.get_options().latency = {.minimum = 2ms, .maximum = 2ms};
  for (const CommitOptions& options : {CommitOptions(), CommitOptions{.client_id = "shop", .sequence = 1}}) {
    const bool has_caller_id = options.sequence.has_value();
    const Transaction transaction = database.begin();
    ASSERT_TRUE(transaction.set("key", "value"));
    std::ignore = transaction.get("other");
    Future<Version> commit = transaction.commit(options);
    EXPECT_THAT(wait_for(transaction.commit({.timeout = 1ms})),
                HasError(has_caller_id ? ErrorCode::unknown_outcome : ErrorCode::timeout, !has_caller_id));
    EXPECT_EQ(wait_for(std::move(commit)).has_value(), has_caller_id);
  }
}

}  // namespace
}  // namespace tillerkv
