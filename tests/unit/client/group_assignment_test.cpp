#include "client/host/group_assignment.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "client/host/actor_names.h"

namespace tillerkv::client {
namespace {

std::vector<std::string> make_names(int count) {
  std::vector<std::string> names;
  names.reserve(count);
  for (int index = 0; index < count; ++index) names.push_back(fmt::format("engine-{}", index));
  return names;
}

TEST(GroupAssignmentTest, NoHostExceeds120PercentOfTheMean) {
  for (const int host_count : {1, 2, 3, 40, 200}) {
    std::vector<int> counts(host_count);
    for (const std::uint32_t host : assign_groups(make_names(host_count), 16'384)) ++counts[host];
    EXPECT_LT(std::ranges::max(counts), 1.2 * 16'384 / host_count + 1);
    EXPECT_GT(std::ranges::min(counts), 0.6 * 16'384 / host_count);
  }
}

TEST(GroupAssignmentTest, LossOfOneHostMovesFewOtherGroups) {
  const std::vector<std::uint32_t> before = assign_groups(make_names(200), 16'384);
  const std::vector<std::uint32_t> after = assign_groups(make_names(199), 16'384);
  int moved_count = 0;
  for (std::size_t group = 0; group < before.size(); ++group)
    moved_count += before[group] != 199 && before[group] != after[group];
  EXPECT_LT(moved_count, 20);
}

// Hosts of different releases must agree.
TEST(GroupAssignmentTest, IsFixedAndIndependentOfTheOrderOfNames) {
  EXPECT_EQ(compute_group("actor-17"), 3835U);
  std::vector<std::string> names = make_names(4);
  const std::vector<std::uint32_t> assignment = assign_groups(names, 16'384);
  EXPECT_THAT(std::vector(assignment.begin(), assignment.begin() + 8), testing::ElementsAre(2, 0, 0, 1, 0, 0, 1, 2));
  std::ranges::reverse(names);
  std::vector<std::uint32_t> reversed = assign_groups(names, 16'384);
  for (std::uint32_t& host : reversed) host = 3 - host;
  EXPECT_EQ(reversed, assignment);
}

}  // namespace
}  // namespace tillerkv::client
