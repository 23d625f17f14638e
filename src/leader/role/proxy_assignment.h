#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

namespace tillerkv {

struct ProxyCandidate {
  std::string_view address;
  std::string_view zone;
  bool is_eligible = false;   // It may be a proxy.
  std::uint64_t penalty = 0;  // Nodes with a lower one are preferred.
};

// Returns the index of the proxy of each of `nodes`, or no index if none is eligible. There are about `proxy_count`
// proxies, and a node's proxy is in its zone unless that zone is too small to have one.
// The choice is by rendezvous hashing, so a change of the leader or of one node moves few others.
std::vector<std::optional<std::size_t>> assign_proxies(std::span<const ProxyCandidate> nodes, std::size_t proxy_count);

}  // namespace tillerkv
