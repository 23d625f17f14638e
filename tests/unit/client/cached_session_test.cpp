// The calls of a cached session, with scripted replies.
#include "client/session/session_state.h"
#include "protocol/operations.h"
#include "tests/unit/client/client_fixture.h"

namespace tillerkv {
namespace {

Future<void> set_key(Transaction transaction, std::string value) { co_return transaction.set("key", value); }

class CachedSessionTest : public ClientFixture {
 protected:
  Future<void> run_write(const std::string& value) {
    return session.run([value](Transaction& transaction) { return set_key(transaction, value); });
  }

  // Returns the values of all commit requests, in the order of their arrival.
  std::vector<std::string> get_sent_values() const {
    std::vector<std::string> values;
    for (const proto::CommitRequest& request : first.commits) {
      visit_mutations(request.mutations(), [&](const Mutation& mutation) { values.emplace_back(mutation.operand); });
    }
    return values;
  }

  Session session = open_cached_session();
};

TEST_F(CachedSessionTest, CommitWithPendingReadStaysBehindRejectedCall) {
  first.add_error(ErrorCode::conflict, /*was_forwarded=*/true);
  Future<void> earlier = run_write("earlier");
  const Transaction transaction = session.begin();
  ASSERT_TRUE(transaction.set("key", "later"));
  std::ignore = transaction.get("other");
  EXPECT_TRUE(wait_for(transaction.commit()));
  EXPECT_TRUE(wait_for(std::move(earlier)));
  EXPECT_THAT(get_sent_values(), testing::ElementsAre("earlier", "earlier", "later"));
}

TEST_F(CachedSessionTest, ReadsOfDiscardedAttemptSucceed) {
  first.add_error(ErrorCode::conflict, /*was_forwarded=*/true);
  std::ignore = run_write("earlier");
  const Transaction attempt = session.begin_run();
  ASSERT_TRUE(wait_for(attempt.wait_for_turn()));
  EXPECT_TRUE(wait_for(attempt.get("alice")));
  EXPECT_TRUE(wait_for(attempt.get("bob")));
  ASSERT_TRUE(attempt.set("key", "discarded"));
  EXPECT_TRUE(wait_for(attempt.finish_attempt(/*has_function_failed=*/false)).value());
  scheduler.run_for(1s);
  EXPECT_THAT(get_sent_values(), testing::ElementsAre("earlier", "earlier"));
}

TEST_F(CachedSessionTest, ConflictRangeCountsIfOnlyReadIsPendingWatch) {
  const auto watch_and_write = [](Transaction& transaction) -> Future<void> {
    std::ignore = transaction.add_read_conflict_range("protected", "protectee");
    std::ignore = transaction.watch("watched");
    co_return transaction.set("key", "value");
  };
  for (const bool is_cached : {true, false}) {
    ASSERT_TRUE(wait_for(is_cached ? session.run(watch_and_write) : database.run(watch_and_write)));
    std::erase_if(first.commits, [](const proto::CommitRequest& request) { return request.mutations().empty(); });
    EXPECT_THAT(first.commits.back().reads(), testing::HasSubstr("protected")) << is_cached;
  }
}

TEST_F(CachedSessionTest, SnapshotReadsKeepTheirVersionWhileEarlierReadOnlyCallLands) {
  first.add_error(ErrorCode::no_leader, /*was_forwarded=*/true, /*count=*/3);
  Future<void> earlier = session.run([](Transaction&) -> Future<void> { co_return {}; });
  const auto read_twice = [&](Transaction& transaction) -> Future<void> {
    std::ignore = co_await transaction.get("first", {.snapshot = true});
    const Version version = transaction.get_snapshot_version();
    EXPECT_FALSE(earlier.await_ready());
    std::ignore = co_await earlier;
    std::ignore = co_await transaction.get("second", {.snapshot = true});
    EXPECT_EQ(first.reads.back().version(), version);
    co_return {};
  };
  EXPECT_TRUE(wait_for(session.run(read_twice)));
}

TEST_F(CachedSessionTest, FullDiskFailsCallsAtOnce) {
  first.add_error(ErrorCode::out_of_space, /*was_forwarded=*/false, 3);
  Future<void> earlier = run_write("earlier");
  EXPECT_THAT(wait_for(run_write("later")), HasError(ErrorCode::out_of_space, true));
  EXPECT_THAT(wait_for(std::move(earlier)), HasError(ErrorCode::out_of_space, true));
  first.commits.clear();
  EXPECT_TRUE(wait_for(run_write("last")));
  EXPECT_FALSE(first.commits.back().is_pipelined());
  scheduler.run_for(1s);
  EXPECT_THAT(get_sent_values(), testing::ElementsAre("last"));
}

TEST_F(CachedSessionTest, CommitThatFullDiskHasRefusedCanBeRepeated) {
  const Transaction transaction = session.begin();
  ASSERT_TRUE(transaction.set("key", "value"));
  first.add_error(ErrorCode::out_of_space, /*was_forwarded=*/false);
  ASSERT_THAT(wait_for(transaction.commit()), HasError(ErrorCode::out_of_space, true));
  EXPECT_TRUE(wait_for(transaction.commit()));
  EXPECT_THAT(get_sent_values(), testing::ElementsAre("value", "value"));
}

TEST_F(CachedSessionTest, FullDiskLetsReadsContinueUntilFence) {
  const auto read_key = [](Transaction& transaction) { return transaction.get("actor/key"); };
  first.rows = {{"actor/key", "value"}};
  first.add_error(ErrorCode::out_of_space, /*was_forwarded=*/false);
  EXPECT_EQ(wait_for(session.run(read_key)).value(), "value");
  EXPECT_EQ(first.commits.back().kind(), proto::CommitRequest::VALIDATE);

  const Transaction transaction = session.begin({.allow_stale = true});
  ASSERT_TRUE(wait_for(transaction.get("actor/key")));
  first.add_error(ErrorCode::out_of_space, /*was_forwarded=*/false);
  EXPECT_TRUE(wait_for(transaction.commit()));
  EXPECT_EQ(first.commits.back().kind(), proto::CommitRequest::VALIDATE);
  EXPECT_NE(first.commits.back().reads(), "");

  first.add_error(ErrorCode::out_of_space, /*was_forwarded=*/false);
  first.script.emplace_back(proto::CommitReply());  // Confirms the version of the second attempt.
  first.add_error(ErrorCode::session_fenced, /*was_forwarded=*/true);
  EXPECT_THAT(wait_for(session.run(read_key)), HasError(ErrorCode::session_fenced, false));
}

TEST_F(CachedSessionTest, ReadsContinueAfterRefusalsHaveExhaustedSequences) {
  client::SequenceTracker& sequences = client::SessionState::get_state(session)->entry->sequences;
  for (proto::CommitRequest request; sequences.assign_sequence(request);) {
    sequences.finish_sequence(request.sequence(), /*is_delivered=*/true, /*is_recorded=*/false);
  }
  first.rows = {{"actor/key", "value"}};
  const auto read_key = [](Transaction& transaction) { return transaction.get("actor/key"); };
  EXPECT_EQ(wait_for(session.run(read_key)).value_or("error"), "value");
  const Transaction transaction = session.begin({.allow_stale = true});
  ASSERT_TRUE(wait_for(transaction.get("actor/key")));
  EXPECT_TRUE(wait_for(transaction.commit()));
  EXPECT_EQ(first.commits.back().generation(), session.get_generation());
  EXPECT_NE(first.commits.back().reads(), "");
  EXPECT_THAT(wait_for(run_write("refused")), HasError(ErrorCode::unavailable, true));
}

TEST_F(CachedSessionTest, RepeatedReadOnlyCommitYieldsVersionThatValidatedItsReads) {
  const Transaction transaction = session.begin({.allow_stale = true});
  ASSERT_TRUE(wait_for(transaction.get("key")));
  ASSERT_THAT(wait_for(transaction.commit({.timeout = 1us})), HasError(ErrorCode::timeout, true));
  Future<void> write = session.run([&](Transaction& writer) -> Future<void> {
    std::ignore = co_await database.sleep_for(100ms);
    co_return writer.set("key", "new");
  });
  const Version version = wait_for(transaction.commit()).value();
  ASSERT_TRUE(wait_for(std::move(write)));
  EXPECT_LT(version, first.version);
}

TEST_F(CachedSessionTest, FullDiskDoesNotFailForwardedCommit) {
  first.add_error(ErrorCode::timeout, /*was_forwarded=*/true);
  first.add_error(ErrorCode::out_of_space, /*was_forwarded=*/false, 3);
  EXPECT_TRUE(wait_for(run_write("value")));
}

TEST_F(CachedSessionTest, ReservationOfCancelledCallIsReleased) {
  first.add_error(ErrorCode::conflict, /*was_forwarded=*/true, 3);
  first.script.back()->set_is_reserved(true);
  const Transaction attempt = session.begin_run();
  int attempt_count = 0;
  const auto function = [&](Transaction& transaction) {
    if (++attempt_count == 3) database.post([&] { attempt.abandon_run(); });
    return set_key(transaction, "value");
  };
  EXPECT_THAT(wait_for(detail::run_asynchronously<void>(attempt, function)),
              HasError(ErrorCode::unknown_outcome, false));
  scheduler.run_for(50ms);
  ASSERT_EQ(first.commits.size(), 5);
  EXPECT_EQ(first.commits[4].kind(), proto::CommitRequest::VALIDATE);
  EXPECT_EQ(first.commits[4].reservation_token(), first.commits[3].reservation_token());
}

TEST_F(CachedSessionTest, UnknownCommitIsResentAfterSessionHasClosed) {
  const Transaction transaction = session.begin(50ms);
  ASSERT_TRUE(wait_for(transaction.get("key")));
  ASSERT_TRUE(transaction.set("key", "value"));
  first.script.emplace_back();
  ASSERT_THAT(wait_for(transaction.commit()), HasError(ErrorCode::unknown_outcome, false));
  const proto::CommitRequest original = first.commits.back();
  ASSERT_TRUE(wait_for(session.close()));
  ASSERT_TRUE(wait_for(transaction.commit()));
  const proto::CommitRequest& copy = first.commits.back();
  EXPECT_EQ(std::tuple(copy.sequence(), copy.generation(), copy.snapshot_version(), copy.reads(), copy.mutations()),
            std::tuple(original.sequence(), original.generation(), original.snapshot_version(), original.reads(),
                       original.mutations()));
}

}  // namespace
}  // namespace tillerkv
