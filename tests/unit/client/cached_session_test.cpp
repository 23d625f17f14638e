// The calls of a cached session, with scripted replies.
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

TEST_F(CachedSessionTest, FullDiskDoesNotFailForwardedCommit) {
  first.add_error(ErrorCode::timeout, /*was_forwarded=*/true);
  first.add_error(ErrorCode::out_of_space, /*was_forwarded=*/false, 3);
  EXPECT_TRUE(wait_for(run_write("value")));
}

}  // namespace
}  // namespace tillerkv
