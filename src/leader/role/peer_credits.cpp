#include "leader/role/peer_credits.h"

#include "leader/pipeline/credit_allocator.h"

namespace tillerkv {
namespace {

constexpr std::uint64_t kActivityLifetimeTicks = 10;

}  // namespace

bool is_active_peer(const PeerService::Peer& peer) { return peer.request_age <= kActivityLifetimeTicks; }

std::vector<proto::Announcement> grant_credits(const proto::Announcement& announcement, const PeerService& peers,
                                               std::size_t node_count, const LeaderOptions& options) {
  std::vector<std::size_t> count_demands;
  std::vector<std::size_t> byte_demands;
  node_count = std::max(node_count, peers.get_peers().size());
  std::size_t active_count = node_count;
  for (const auto& [id, peer] : peers.get_peers()) {
    count_demands.push_back(peer.demand.count());
    byte_demands.push_back(peer.demand.bytes());
    active_count -= !is_active_peer(peer);
  }
  count_demands.resize(node_count);
  byte_demands.resize(node_count);
  const std::vector<std::size_t> counts = allocate_credits(options.total_credit_count, count_demands);
  const std::vector<std::size_t> bytes = allocate_credits(options.total_credit_bytes, byte_demands);
  active_count = std::max<std::size_t>(1, active_count);
  const std::size_t batch_count =
      std::max<std::size_t>(1, (options.total_node_batch_count + active_count / 2) / active_count);
  std::vector announcements(peers.get_peers().size(), announcement);
  for (std::size_t index = 0; index < announcements.size(); ++index) {
    announcements[index].set_credit_count(counts[index]);
    announcements[index].set_credit_bytes(bytes[index]);
    announcements[index].set_batch_count(batch_count);
  }
  return announcements;
}

}  // namespace tillerkv
