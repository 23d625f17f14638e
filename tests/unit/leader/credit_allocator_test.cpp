#include "leader/pipeline/credit_allocator.h"

#include <gmock/gmock.h>

#include <limits>

namespace tillerkv {
namespace {

using testing::ElementsAre;

std::vector<std::size_t> allocate_400(const std::vector<std::size_t>& demands) {
  return allocate_credits(400, demands);
}

TEST(CreditAllocatorTest, SharesAreEqualWhileTheySuffice) {
  EXPECT_THAT(allocate_400({0, 10, 50, 0}), ElementsAre(100, 100, 100, 100));
}

TEST(CreditAllocatorTest, BackloggedNodesShareWhatOthersDoNotNeed) {
  EXPECT_THAT(allocate_400({0, 5000, 0, 0}), ElementsAre(25, 325, 25, 25));
  EXPECT_THAT(allocate_400({900, 5000, 20, 0}), ElementsAre(167, 168, 40, 25));
  EXPECT_THAT(allocate_400({900, 5000, 900, 900}), ElementsAre(100, 100, 100, 100));
}

TEST(CreditAllocatorTest, LargestDemandDoesNotOverflow) {
  EXPECT_THAT(allocate_400({0, std::numeric_limits<std::size_t>::max()}), ElementsAre(50, 350));
}

TEST(CreditAllocatorTest, EveryNodeGetsOneCredit) {
  EXPECT_THAT(allocate_credits(2, std::vector<std::size_t>{0, 9, 0}), ElementsAre(1, 2, 1));
}

}  // namespace
}  // namespace tillerkv
