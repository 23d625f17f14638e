#include "leader/pipeline/fair_queue.h"

#include <gmock/gmock.h>

#include <random>

namespace tillerkv {
namespace {

using testing::ElementsAre;

constexpr std::uint32_t kLargeBytes = 100'000;
constexpr std::uint32_t kExpensiveWork = 10'000'000;
constexpr std::int64_t kUnlimitedBytes = std::int64_t{1} << 40;

class FairQueueTest : public testing::Test {
 protected:
  void add_commit(std::uint32_t connection_id, std::uint32_t byte_count = 400, std::uint32_t write_work = 0) {
    queue_.add_request({.request = std::make_shared<RequestView>(RequestView{.id = ++added_counts_[connection_id]}),
                        .connection_id = connection_id,
                        .byte_count = byte_count,
                        .write_work = write_work,
                        .is_commit = true},
                       /*fits_next_batch=*/true);
  }

  // Returns the connection of each request. Expects the requests of each connection in their order.
  std::vector<std::uint32_t> form_batch(std::int64_t available_bytes = kUnlimitedBytes) {
    queue_.start_batch(now_, available_bytes);
    std::vector<std::uint32_t> connection_ids;
    for (queue_.release_requests(); !output_.empty(); output_.pop_front(), queue_.release_requests()) {
      connection_ids.push_back(output_.front().connection_id);
      EXPECT_EQ(output_.front().request->id, ++decided_counts_[connection_ids.back()]);
    }
    return connection_ids;
  }

  Instant now_{10s};
  std::map<std::uint32_t, std::uint64_t> added_counts_;
  std::map<std::uint32_t, std::uint64_t> decided_counts_;
  std::deque<PendingRequest> output_;
  FairQueue queue_{output_};
};

TEST_F(FairQueueTest, SmallCommitsOvertakeLargeOnesOfAnotherConnection) {
  for (int count = 0; count < 3; ++count) add_commit(1, kLargeBytes);
  add_commit(2);
  add_commit(2);
  EXPECT_THAT(form_batch(), ElementsAre(1, 2, 2, 1, 1));
}

TEST_F(FairQueueTest, CongestionLimitsOnlyConnectionWithCompetitor) {
  for (int count = 0; count < 3; ++count) add_commit(1, kLargeBytes);
  add_commit(2);
  EXPECT_THAT(form_batch(/*available_bytes=*/0), ElementsAre(1, 2));
  EXPECT_TRUE(queue_.waits_for_log());
  now_ += FairQueue::kProtectionDuration;
  EXPECT_THAT(form_batch(/*available_bytes=*/0), ElementsAre(1, 1));
}

TEST_F(FairQueueTest, ExpensiveRequestsOfAllConnectionsShareOneBudget) {
  add_commit(1, kLargeBytes, kExpensiveWork);
  add_commit(2, kLargeBytes, kExpensiveWork);
  add_commit(3);
  EXPECT_THAT(form_batch(), ElementsAre(1, 3));
  ASSERT_EQ(queue_.get_release_time(), now_ + kExpensiveWork * 1ns * FairQueue::kExpensiveShareDivisor);
  now_ = *queue_.get_release_time();
  EXPECT_THAT(form_batch(), ElementsAre(2));
}

TEST_F(FairQueueTest, RequestsOfUnnamedConnectionsAreNotLimited) {
  add_commit(0, kLargeBytes, kExpensiveWork);
  add_commit(0, kLargeBytes, kExpensiveWork);
  add_commit(1);
  EXPECT_THAT(form_batch(/*available_bytes=*/0), ElementsAre(0, 1, 0));
}

TEST_F(FairQueueTest, RefundedRequestDelaysNoOther) {
  add_commit(1, kLargeBytes, kExpensiveWork);
  add_commit(1, kLargeBytes, kExpensiveWork);
  add_commit(2);
  EXPECT_THAT(form_batch(), ElementsAre(1, 2));
  queue_.refund_request({.write_work = kExpensiveWork});
  EXPECT_THAT(form_batch(), ElementsAre(1));
}

TEST_F(FairQueueTest, ExpensiveRequestsTakeTheirTurnsInOrderOfArrival) {
  add_commit(1, kLargeBytes, kExpensiveWork);
  add_commit(1, kLargeBytes, kExpensiveWork);
  add_commit(3);
  EXPECT_THAT(form_batch(), ElementsAre(1, 3));
  add_commit(2, kLargeBytes, kExpensiveWork);
  for (const std::uint32_t expected_id : {1, 2}) {
    now_ = queue_.get_release_time().value();
    EXPECT_THAT(form_batch(), ElementsAre(expected_id));
  }
}

TEST_F(FairQueueTest, OwnSmallCommitsDelayNoExpensiveRequest) {
  add_commit(1);
  add_commit(1, kLargeBytes, kExpensiveWork);
  add_commit(1, kLargeBytes, kExpensiveWork);
  EXPECT_THAT(form_batch(), ElementsAre(1, 1, 1));
}

TEST_F(FairQueueTest, ReleasesEveryRequestInOrderOfItsConnection) {
  std::mt19937_64 random(testing::UnitTest::GetInstance()->random_seed());
  SCOPED_TRACE(testing::Message() << "--gtest_random_seed=" << testing::UnitTest::GetInstance()->random_seed());
  for (int count = 0; count < 20'000; ++count, now_ += 1ms) {
    add_commit(random() % 8, 1U << (random() % 18), random() % 200 == 0 ? kExpensiveWork : 0);
    if (random() % 10 == 0) form_batch(static_cast<std::int64_t>(random() % 200'000) - 100'000);
  }
  for (form_batch(); queue_.get_release_time(); form_batch()) now_ = *queue_.get_release_time();
  EXPECT_EQ(decided_counts_, added_counts_);
}

}  // namespace
}  // namespace tillerkv
