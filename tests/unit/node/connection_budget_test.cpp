#include "protocol/connection_budget.h"

#include <gtest/gtest.h>

#include <random>

namespace tillerkv {
namespace {

class ConnectionBudgetTest : public testing::Test {
 protected:
  static constexpr ConnectionBudget::Usage kLimit{.count = 60, .bytes = 6000};

  bool try_add_request(std::uint64_t connection_id, std::size_t bytes) {
    const auto evict_request = [&](std::uint64_t victim_id, std::uint64_t request_id) {
      EXPECT_NE(victim_id, connection_id);
      EXPECT_EQ(request_id, request_ids_[victim_id].back());
      remove_newest_request(victim_id);
    };
    if (!budget_.admit_request(connection_id, bytes, evict_request)) return false;
    budget_.add_request(connection_id, ++last_id_, bytes);
    request_ids_[connection_id].push_back(last_id_);
    return true;
  }

  void remove_newest_request(std::uint64_t connection_id) {
    budget_.remove_request(connection_id, request_ids_[connection_id].back());
    request_ids_[connection_id].pop_back();
  }

  std::size_t add_until_refused(std::uint64_t connection_id, std::size_t bytes) {
    std::size_t count = 0;
    while (try_add_request(connection_id, bytes)) ++count;
    return count;
  }

  ConnectionBudget budget_{kLimit};
  std::map<std::uint64_t, std::vector<std::uint64_t>> request_ids_;
  std::uint64_t last_id_ = 0;
};

TEST_F(ConnectionBudgetTest, EachNewConnectionGetsEqualShareOfCount) {
  for (std::uint64_t id = 1; id <= 6; ++id) EXPECT_EQ(add_until_refused(id, 1), kLimit.count / id);
}

TEST_F(ConnectionBudgetTest, SmallRequestsDisplaceLargeOnes) {
  EXPECT_EQ(add_until_refused(1, 1000), 6);
  EXPECT_EQ(add_until_refused(2, 200), 15);
  EXPECT_EQ(budget_.get_usage(1).bytes, kLimit.bytes / 2);
}

TEST_F(ConnectionBudgetTest, KeepsLimitAndNeverRefusesConnectionWithinItsShare) {
  constexpr std::size_t kConnectionCount = 6;
  constexpr std::size_t kMaxRequestBytes = 200;
  std::mt19937_64 random(1);
  for (int step = 0; step < 100'000; ++step) {
    const std::uint64_t id = random() % (1 + random() % kConnectionCount);
    const std::size_t bytes = 1 + random() % kMaxRequestBytes;
    const ConnectionBudget::Usage usage = budget_.get_usage(id);
    if (random() % 3 == 0 && usage.count > 0) {
      remove_newest_request(id);
    } else if (!try_add_request(id, bytes)) {
      ASSERT_TRUE(usage.count >= kLimit.count / kConnectionCount ||
                  usage.bytes + bytes > kLimit.bytes / kConnectionCount);
    }
    ASSERT_LE(budget_.get_total().count, kLimit.count);
    ASSERT_LT(budget_.get_total().bytes, kLimit.bytes + kMaxRequestBytes);
  }
}

}  // namespace
}  // namespace tillerkv
