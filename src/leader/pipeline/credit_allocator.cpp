#include "leader/pipeline/credit_allocator.h"

#include <algorithm>
#include <numeric>

namespace tillerkv {
namespace {

constexpr std::size_t kIdleShareDivisor = 4;
// A node gets more than it reported, so that it can grow until its next report takes effect.
constexpr std::size_t kDemandFactor = 2;

}  // namespace

std::vector<std::size_t> allocate_credits(std::size_t total, std::span<const std::size_t> demands) {
  if (demands.empty()) return {};
  const std::size_t equal_share = total / demands.size();
  std::vector<std::size_t> credits(demands.size(), std::max<std::size_t>(1, equal_share));
  if (kDemandFactor * std::min(std::ranges::max(demands), total) <= equal_share) return credits;

  std::vector<std::size_t> order(demands.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](std::size_t index) { return demands[index]; });
  std::size_t remaining = total;
  std::size_t remaining_node_count = demands.size();
  for (const std::size_t index : order) {
    const std::size_t needed =
        std::max(equal_share / kIdleShareDivisor, kDemandFactor * std::min(demands[index], total));
    credits[index] = std::min(needed, remaining / remaining_node_count--);
    remaining -= credits[index];
  }
  for (std::size_t& credit : credits) credit = std::max<std::size_t>(1, credit + remaining / credits.size());
  return credits;
}

}  // namespace tillerkv
