// What a commit or a run reports after its database has been closed.
#include "client/client_core.h"
#include "tests/unit/client/client_fixture.h"

namespace tillerkv {
namespace {

enum class Source { database, session, cached_session };

class CommitAfterCloseTest : public ClientFixture, public testing::WithParamInterface<Source> {
 protected:
  Transaction begin_write() {
    const Transaction transaction = GetParam() == Source::database  ? database.begin()
                                    : GetParam() == Source::session ? open_session().begin()
                                                                    : open_cached_session().begin();
    EXPECT_TRUE(transaction.set("key", "value"));
    return transaction;
  }
};

INSTANTIATE_TEST_SUITE_P(Sources, CommitAfterCloseTest,
                         testing::Values(Source::database, Source::session, Source::cached_session));

TEST_P(CommitAfterCloseTest, RepeatsVersion) {
  const Transaction transaction = begin_write();
  const Version version = wait_for(transaction.commit()).value();
  database.close();
  EXPECT_EQ(wait_for(transaction.commit()).value_or(0), version);
  EXPECT_THAT(wait_for(transaction.commit({.client_id = "other", .sequence = 1})),
              HasError(ErrorCode::invalid_argument, false));
}

TEST_P(CommitAfterCloseTest, RepeatsRejection) {
  const Transaction transaction = begin_write();
  first.add_error(ErrorCode::conflict, /*was_forwarded=*/true);
  ASSERT_FALSE(wait_for(transaction.commit()));
  database.close();
  EXPECT_THAT(wait_for(transaction.commit()), HasError(ErrorCode::conflict, true));
}

TEST_P(CommitAfterCloseTest, PendingCommitIsUnknownDuringAndAfterClose) {
  const Transaction transaction = begin_write();
  first.script.resize(2);
  std::vector<Future<Version>> commits;
  // The close ends this older request first, while the commit is still pending.
  database.snapshot().then([&](const Result<Snapshot>&) { commits.push_back(transaction.commit()); });
  commits.push_back(transaction.commit());
  scheduler.run_for(10ms);
  database.close();
  commits.push_back(transaction.commit());
  ASSERT_EQ(commits.size(), 3);
  for (Future<Version>& commit : commits) {
    const Result<Version> result = wait_for(std::move(commit));
    ASSERT_THAT(result, HasError(ErrorCode::unknown_outcome, false));
    EXPECT_EQ(result.error().client_id, first.commits.back().client_id());
    EXPECT_EQ(result.error().sequence, first.commits.back().sequence());
  }
}

TEST_P(CommitAfterCloseTest, FirstCommitIsRefused) {
  const Transaction transaction = begin_write();
  database.close();
  EXPECT_THAT(wait_for(transaction.commit()), HasError(ErrorCode::closed, false));
}

TEST_P(CommitAfterCloseTest, RecordOfAbandonedOrReleasedRunIsNotCommitted) {
  const std::optional<Session> session = GetParam() == Source::database  ? std::optional<Session>()
                                         : GetParam() == Source::session ? open_session()
                                                                         : open_cached_session();
  const Transaction abandoned = session ? session->begin_run() : database.begin_run();
  std::optional<Transaction> released = session ? session->begin_run() : database.begin_run();
  const RunRecord abandoned_record;
  const RunRecord released_record;
  ASSERT_TRUE(abandoned_record.attach_run(abandoned));
  ASSERT_TRUE(released_record.attach_run(*released));
  scheduler.run_for(10ms);
  database.close();
  abandoned.abandon_run();
  released.reset();
  EXPECT_EQ(abandoned_record.get_outcome().is_committed, false);
  EXPECT_EQ(released_record.get_outcome().is_committed, false);
}

using RunAfterCloseTest = ClientFixture;

TEST_F(RunAfterCloseTest, RunEndHasResultOfCall) {
  const Session session = open_cached_session();
  first.script = {proto::CommitReply(), std::nullopt};
  const Transaction committed = session.begin_run();
  const Transaction pending = session.begin_run();
  const Transaction running = session.begin_run();
  for (const Transaction& attempt : {committed, pending}) {
    ASSERT_TRUE(wait_for(attempt.wait_for_turn()));
    ASSERT_TRUE(attempt.set("key", "value"));
    std::ignore = attempt.finish_attempt(/*has_function_failed=*/false);
  }
  scheduler.run_for(10ms);
  database.close();
  EXPECT_TRUE(wait_for(committed.wait_for_run_end()));
  const Result<void> unknown = wait_for(pending.wait_for_run_end());
  ASSERT_THAT(unknown, HasError(ErrorCode::unknown_outcome, false));
  EXPECT_EQ(unknown.error().sequence, first.commits.back().sequence());
  EXPECT_THAT(wait_for(running.wait_for_run_end()), HasError(ErrorCode::closed, false));
  EXPECT_THAT(wait_for(session.begin_run().wait_for_run_end()), HasError(ErrorCode::closed, false));
}

using CloseTest = ClientFixture;

TEST_F(CloseTest, ReadOfLeasesThatIsAboutToStartEndsWithClosed) {
  const Stream<LeaseRecord> leases = database.watch_leases();
  scheduler.run_for(100ms);
  Future<std::vector<LeaseRecord>> read = leases.read_batch();
  database.close();
  EXPECT_THAT(wait_for(std::move(read)), HasError(ErrorCode::closed, false));
}

TEST_F(CloseTest, RevocationThatMayTakeEffectIsNotRetryable) {
  first.add_error(ErrorCode::no_leader, /*was_forwarded=*/true, /*count=*/1000);
  EXPECT_THAT(wait_for(database.revoke_lease(7, 100ms)), HasError(ErrorCode::no_leader, false));
}

// Closes the sessions before the core, as the owner of a client with its own thread does.
class SessionClosingOwner : public client::ClientOwner {
 public:
  explicit SessionClosingOwner(EventLoop& loop)
      : core_(client::ClientCore::create_core(loop, loop, nullptr, {"first:1"}, {})) {}
  ~SessionClosingOwner() override { core_->close(); }

  const std::shared_ptr<client::ClientCore>& get_core() override { return core_; }
  void close(Timeout /*timeout*/) override {
    core_->get_sessions().close_all_sessions(core_->compute_deadline(1s), [this] { core_->close(); });
  }

 private:
  std::shared_ptr<client::ClientCore> core_;
};

TEST_F(CloseTest, DatabaseCloseWaitsForNumberedCommitOfSession) {
  for (const bool is_cached : {false, true}) {
    for (const bool has_reply : {true, false}) {
      const auto owner = std::make_shared<SessionClosingOwner>(loop);
      database = Database(owner);
      first.script.clear();
      const Session session = is_cached ? open_cached_session() : open_session();
      if (!has_reply) first.script.resize(100);
      const Transaction transaction = session.begin();
      ASSERT_TRUE(transaction.set("key", "value"));
      Future<Version> commit = transaction.commit();
      ASSERT_TRUE(scheduler.run_until([&] { return transaction.get_commit_id().has_value(); }, 1s));
      database.close();
      ASSERT_TRUE(scheduler.run_until([&] { return owner->get_core()->is_closed(); }, has_reply ? 100ms : 1100ms));
      const Result<Version> result = wait_for(std::move(commit));
      if (has_reply) {
        EXPECT_TRUE(result);
        EXPECT_EQ(first.commits.back().kind(), proto::CommitRequest::ACKNOWLEDGE);
      } else {
        EXPECT_THAT(result, HasError(ErrorCode::unknown_outcome, false));
      }
    }
  }
}

TEST_F(CloseTest, SessionCloseRefusesOnlyLaterCommitsWhileOneWaitsForWatch) {
  const Session session = open_session();
  const auto start_write = [](const Transaction& transaction) {
    EXPECT_TRUE(transaction.set("key", "value"));
    return transaction.commit();
  };
  const Transaction watching_transaction = session.begin();
  std::ignore = watching_transaction.watch("mail");
  Future<Version> first_commit = start_write(watching_transaction);
  Future<Version> second_commit = start_write(session.begin());
  Future<void> close_result = session.close();
  Future<Version> late_commit = start_write(session.begin());
  ASSERT_TRUE(wait_for(std::move(close_result)));
  EXPECT_EQ(database.get_statistics().commit_count, 2);
  EXPECT_TRUE(wait_for(std::move(first_commit)));
  EXPECT_TRUE(wait_for(std::move(second_commit)));
  EXPECT_THAT(wait_for(std::move(late_commit)), HasError(ErrorCode::closed, false));
}

TEST_F(CloseTest, CallbackOfQueuedCommitMayCloseDatabase) {
  const Session session = open_session();
  const Transaction earlier = session.begin();
  const Transaction later = session.begin();
  // The two commits are queued behind this one and the close, so the queue itself calls their callbacks.
  const Transaction reading_transaction = session.begin();
  std::ignore = reading_transaction.get("key");
  std::ignore = reading_transaction.commit();
  std::ignore = session.close();
  ASSERT_TRUE(earlier.set("sword", "") && later.set("shield", ""));
  std::optional<Future<Version>> repetition;
  earlier.commit().then([&](const Result<Version>&) { repetition = earlier.commit(); });
  later.commit().then([&](const Result<Version>&) { database.close(); });
  ASSERT_TRUE(scheduler.run_until([&] { return repetition.has_value(); }, 1s));
  EXPECT_THAT(wait_for(std::move(*repetition)), HasError(ErrorCode::closed, false));
}

}  // namespace
}  // namespace tillerkv
