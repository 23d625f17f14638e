// The errors that a consumer outlasts.
#include "protocol/operations.h"
#include "tests/unit/client/client_fixture.h"

namespace tillerkv {
namespace {

class QueueErrorTest : public ClientFixture, public testing::WithParamInterface<ErrorCode> {
 protected:
  void add_message() {
    using namespace std::string_literals;
    first.rows["mail\0queue/t"s + std::string(20, '\0')] = "v\0\0\0\0gift"s;
  }

  QueueConsumer consumer{database, "mail", {}};
};

INSTANTIATE_TEST_SUITE_P(Codes, QueueErrorTest,
                         testing::Values(ErrorCode::out_of_space, ErrorCode::range_reserved, ErrorCode::no_leader));

TEST_P(QueueErrorTest, ClaimIsRepeatedUntilErrorEnds) {
  add_message();
  first.add_error(GetParam(), /*was_forwarded=*/false, /*count=*/1000);
  Future<std::vector<std::string>> claims = consumer.claim_messages();
  scheduler.run_for(70s);
  ASSERT_FALSE(claims.await_ready());
  first.script.clear();
  EXPECT_THAT(wait_for(std::move(claims)).value(), testing::SizeIs(1));
}

TEST_F(QueueErrorTest, DestructionOfLastCopyEndsPendingClaim) {
  std::optional<QueueConsumer> copy = QueueConsumer(database, "mail", {});
  Future<std::vector<std::string>> claims = QueueConsumer(*copy).claim_messages();
  scheduler.run_for(1s);
  ASSERT_FALSE(claims.await_ready());
  copy.reset();
  EXPECT_EQ(wait_for(std::move(claims)), std::vector<std::string>());
}

TEST_F(QueueErrorTest, RefusedCertificateUsesNoAttempt) {
  using namespace std::string_literals;
  add_message();
  const std::string claim = wait_for(consumer.claim_messages()).value().at(0);
  first.rows = {{claim, "v\0\0\0\1gift"s}};
  const Transaction attempt = database.begin_run();
  ASSERT_TRUE(wait_for(consumer.take_message(attempt, claim)).value());
  first.add_error(ErrorCode::permission_denied, /*was_forwarded=*/false);
  ASSERT_THAT(wait_for(attempt.finish_attempt(false)), HasError(ErrorCode::permission_denied, false));
  scheduler.run_for(1s);
  std::vector<std::string> stored_values;
  visit_mutations(first.commits.back().mutations(), [&](const Mutation& mutation) {
    if (mutation.type == MutationType::set) stored_values.emplace_back(mutation.operand);
  });
  EXPECT_THAT(stored_values, testing::ElementsAre("v\0\0\0\0gift"s));
}

TEST_F(QueueErrorTest, FailedFirstReadOfWatchIsRepeated) {
  Future<std::vector<std::string>> claims = consumer.claim_messages();
  // The reads of the claim and of the first row.
  ASSERT_TRUE(scheduler.run_until([&] { return first.reads.size() == 2; }, 1s));
  first.read_error = ErrorCode::unavailable;
  scheduler.run_for(70s);
  ASSERT_FALSE(claims.await_ready());
  first.read_error.reset();
  add_message();
  EXPECT_THAT(wait_for(std::move(claims)).value(), testing::SizeIs(1));
}

}  // namespace
}  // namespace tillerkv
