#include "leader/role/proxy_assignment.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <map>
#include <ranges>

namespace tillerkv {
namespace {

class ProxyAssignmentTest : public testing::Test {
 protected:
  void create_nodes(std::size_t node_count, std::size_t zone_count) {
    for (std::size_t index = 0; index < node_count; ++index) {
      addresses_.push_back(fmt::format("10.0.0.{}:7100", index));
      zones_.push_back(fmt::format("zone-{}", index % zone_count));
    }
    for (std::size_t index = 0; index < node_count; ++index) nodes_.push_back({addresses_[index], zones_[index], true});
  }

  // By the index of the proxy.
  std::map<std::size_t, int> count_users() const {
    std::map<std::size_t, int> counts;
    for (const std::optional<std::size_t>& proxy : assign_proxies(nodes_, 12)) ++counts[proxy.value_or(nodes_.size())];
    return counts;
  }

  std::vector<std::string> addresses_;
  std::vector<std::string> zones_;
  std::vector<ProxyCandidate> nodes_;
};

TEST_F(ProxyAssignmentTest, SpreadsNodesOverProxiesOfTheirZone) {
  create_nodes(200, 3);
  const std::vector<std::optional<std::size_t>> proxies = assign_proxies(nodes_, 12);
  for (std::size_t index = 0; index < nodes_.size(); ++index) {
    EXPECT_EQ(zones_.at(proxies[index].value_or(nodes_.size())), zones_[index]);
  }
  EXPECT_THAT(count_users(),
              testing::AllOf(testing::SizeIs(12), testing::Each(testing::Pair(testing::_, testing::Le(30)))));
}

TEST_F(ProxyAssignmentTest, SmallZonesShareProxies) {
  create_nodes(200, 100);
  EXPECT_THAT(count_users(), testing::SizeIs(12));
}

TEST_F(ProxyAssignmentTest, FailureOfProxyMovesFewOtherNodes) {
  create_nodes(200, 3);
  const std::vector<std::optional<std::size_t>> before = assign_proxies(nodes_, 12);
  const std::size_t failed_index = count_users().begin()->first;
  nodes_[failed_index].is_eligible = false;
  const std::vector<std::optional<std::size_t>> after = assign_proxies(nodes_, 12);
  int moved_count = 0;
  for (std::size_t index = 0; index < nodes_.size(); ++index) moved_count += before[index] != after[index];
  EXPECT_FALSE(count_users().contains(failed_index));
  EXPECT_LT(moved_count, 50);
}

TEST_F(ProxyAssignmentTest, NodesStayDirectWithoutEligibleProxy) {
  EXPECT_THAT(assign_proxies(nodes_, 12), testing::IsEmpty());
  create_nodes(70, 1);
  for (ProxyCandidate& node : nodes_) node.is_eligible = false;
  EXPECT_THAT(assign_proxies(nodes_, 12), testing::Each(std::nullopt));
}

}  // namespace
}  // namespace tillerkv
