#include "leader/role/batch_planner.h"

#include <algorithm>

#include "common/test_hooks.h"
#include "leader/role/peer_credits.h"
#include "leader/role/proxy_assignment.h"
#include "protocol/topology.h"

namespace tillerkv {
namespace {

// A node has connected to its proxy, and probed it several times, within this long.
constexpr Duration kSelectionTimeout = 1s;
// Each replacement makes some nodes of other proxies change their path too.
constexpr Duration kMinReplacementInterval = 300ms;

std::string_view get_host_name(std::string_view address) { return address.substr(0, address.rfind(':')); }

}  // namespace

// The nodes of a proxy on the leader's machine would send their packets there after all.
std::uint64_t BatchPlanner::get_penalty(const std::string& address) const {
  const auto entry = penalties_.find(address);
  return (entry == penalties_.end() ? 0 : entry->second) +
         (get_host_name(address) == get_host_name(leader_address_) ? last_penalty_ + 1 : 0);
}

void BatchPlanner::penalize_unused_proxy(Instant now) {
  if (now < next_penalty_time_) return;
  std::map<std::string_view, int> margins;  // By proxy: its nodes that are direct, minus the others.
  for (const auto& [id, assignment] : assignments_) {
    const auto peer = peers_.get_peers().find(id);
    if (peer == peers_.get_peers().end()) continue;
    const bool is_direct = peer->second.path.kind != PeerPath::Kind::proxy;
    margins[assignment.proxy_address] += is_direct && now - assignment.time >= kSelectionTimeout ? 1 : -1;
  }
  const auto worst = std::ranges::max_element(margins, {}, [](const auto& entry) { return entry.second; });
  if (worst == margins.end() || worst->second <= 0) return;
  count_probe("proxy_replaced");
  penalties_[std::string(worst->first)] = ++last_penalty_;
  next_penalty_time_ = now + kMinReplacementInterval;
}

std::vector<proto::BatchRules> BatchPlanner::plan_batches(const std::vector<std::string>& node_addresses,
                                                          const std::vector<std::string>& standbys, Instant now) {
  std::erase_if(penalties_,
                [&](const auto& entry) { return !std::ranges::binary_search(node_addresses, entry.first); });
  penalize_unused_proxy(now);
  std::map<ChannelId, Assignment> earlier_assignments = std::exchange(assignments_, {});
  std::vector<proto::BatchRules> rules;
  std::vector<ProxyCandidate> nodes;
  std::vector<std::size_t> rule_indexes;  // Of `nodes`.
  std::size_t direct_count = 0;
  for (const auto& [id, peer] : peers_.get_peers()) {
    if (std::ranges::binary_search(node_addresses, peer.address)) {
      nodes.push_back({.address = peer.address,
                       .zone = peer.zone,
                       .is_eligible = !peer.is_silent() && !contains_name(standbys, peer.address),
                       .penalty = get_penalty(peer.address)});
      rule_indexes.push_back(rules.size());
    }
    rules.emplace_back().set_peer_id(id);
    direct_count += is_active_peer(peer) && peer.path.kind != PeerPath::Kind::proxy;
  }
  // Each new value costs an announcement to every node. Below 1 ms, pacing would save few packets.
  const auto direct_interval = std::chrono::floor<std::chrono::milliseconds>(options_.direct_batch_gap * direct_count);
  for (proto::BatchRules& peer_rules : rules) peer_rules.set_direct_interval_us(direct_interval / 1us);

  const std::size_t node_count = node_addresses.size() + 1;
  if (node_count < options_.min_proxied_node_count) return rules;
  const Duration proxied_interval = options_.proxied_batch_gap * (node_count / options_.proxy_count);
  const std::vector<std::optional<std::size_t>> proxy_indexes = assign_proxies(nodes, options_.proxy_count);
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    if (!proxy_indexes[index]) continue;
    proto::BatchRules& node_rules = rules[rule_indexes[index]];
    node_rules.set_proxy_address(std::string(nodes[*proxy_indexes[index]].address));
    node_rules.set_proxied_interval_us(proxied_interval / 1us);
    Assignment& assignment = assignments_[node_rules.peer_id()] = std::move(earlier_assignments[node_rules.peer_id()]);
    if (assignment.proxy_address != node_rules.proxy_address()) assignment = {node_rules.proxy_address(), now};
  }
  return rules;
}

}  // namespace tillerkv
