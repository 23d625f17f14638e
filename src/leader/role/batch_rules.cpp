#include "leader/role/batch_rules.h"

#include <algorithm>

#include "leader/role/peer_credits.h"
#include "leader/role/proxy_assignment.h"
#include "protocol/topology.h"

namespace tillerkv {

std::vector<proto::BatchRules> create_batch_rules(const PeerService& peers,
                                                  const std::vector<std::string>& node_addresses,
                                                  const std::vector<std::string>& standbys,
                                                  const LeaderOptions& options) {
  std::vector<proto::BatchRules> rules;
  std::vector<ProxyCandidate> nodes;
  std::vector<std::size_t> rule_indexes;  // Of `nodes`.
  std::size_t direct_count = 0;
  for (const auto& [id, peer] : peers.get_peers()) {
    if (std::ranges::binary_search(node_addresses, peer.address)) {
      nodes.push_back({peer.address, peer.zone, !peer.is_silent() && !contains_name(standbys, peer.address)});
      rule_indexes.push_back(rules.size());
    }
    rules.emplace_back().set_peer_id(id);
    direct_count += is_active_peer(peer) && peer.path.kind != PeerPath::Kind::proxy;
  }
  // Each new value costs an announcement to every node. Below 1 ms, pacing would save few packets.
  const auto direct_interval = std::chrono::floor<std::chrono::milliseconds>(options.direct_batch_gap * direct_count);
  for (proto::BatchRules& peer_rules : rules) peer_rules.set_direct_interval_us(direct_interval / 1us);

  const std::size_t node_count = node_addresses.size() + 1;
  if (node_count < options.min_proxied_node_count) return rules;
  const Duration proxied_interval = options.proxied_batch_gap * (node_count / options.proxy_count);
  const std::vector<std::optional<std::size_t>> proxy_indexes = assign_proxies(nodes, options.proxy_count);
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    if (!proxy_indexes[index]) continue;
    rules[rule_indexes[index]].set_proxy_address(std::string(nodes[*proxy_indexes[index]].address));
    rules[rule_indexes[index]].set_proxied_interval_us(proxied_interval / 1us);
  }
  return rules;
}

}  // namespace tillerkv
