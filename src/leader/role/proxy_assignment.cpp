#include "leader/role/proxy_assignment.h"

#include <xxhash.h>

#include <algorithm>
#include <map>
#include <ranges>

namespace tillerkv {
namespace {

std::uint64_t hash_address(std::string_view address, std::uint64_t seed) {
  return XXH3_64bits_withSeed(address.data(), address.size(), seed);
}

}  // namespace

std::vector<std::optional<std::size_t>> assign_proxies(std::span<const ProxyCandidate> nodes, std::size_t proxy_count) {
  const auto count_proxies = [&](std::size_t node_count) {
    return (node_count * proxy_count + nodes.size() / 2) / nodes.size();
  };
  std::map<std::string_view, std::size_t> zone_sizes;
  for (const ProxyCandidate& node : nodes) ++zone_sizes[node.zone];
  // The nodes of small zones join those without a zone.
  std::map<std::string_view, std::vector<std::size_t>> groups;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    groups[count_proxies(zone_sizes[nodes[index].zone]) > 0 ? nodes[index].zone : ""].push_back(index);
  }

  std::vector<std::optional<std::size_t>> proxy_indexes(nodes.size());
  for (const std::vector<std::size_t>& members : std::views::values(groups)) {
    std::vector<std::pair<std::uint64_t, std::size_t>> proxies;  // The hash and the index of each.
    for (const std::size_t index : members) {
      if (nodes[index].is_eligible) proxies.emplace_back(hash_address(nodes[index].address, 0), index);
    }
    if (proxies.empty()) continue;
    std::ranges::sort(proxies, {}, [&](const auto& proxy) { return std::pair(nodes[proxy.second].penalty, proxy); });
    proxies.resize(std::clamp<std::size_t>(count_proxies(members.size()), 1, proxies.size()));
    for (const std::size_t index : members) {
      const auto compute_rank = [&](const auto& proxy) { return hash_address(nodes[index].address, proxy.first); };
      proxy_indexes[index] = std::ranges::min(proxies, {}, compute_rank).second;
    }
    for (const std::size_t index : std::views::values(proxies)) proxy_indexes[index] = index;
  }
  return proxy_indexes;
}

}  // namespace tillerkv
