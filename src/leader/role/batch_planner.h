#pragma once

#include <map>
#include <string>
#include <vector>

#include "leader/leader_options.h"
#include "leader/role/peer_service.h"

namespace tillerkv {

// Decides how the nodes send their batches, so that their rate at the leader and at each proxy is bounded, whatever the
// node count. It replaces a proxy that most of its nodes do not use, so the proxies settle on responsive machines.
class BatchPlanner {
 public:
  BatchPlanner(std::string leader_address, const PeerService& peers, const LeaderOptions& options)
      : leader_address_(std::move(leader_address)), peers_(peers), options_(options) {}

  // Returns the rules for each peer, in their order. `node_addresses` is ascending, and omits the leader. `standbys`
  // are too busy to be proxies.
  std::vector<proto::BatchRules> plan_batches(const std::vector<std::string>& node_addresses,
                                              const std::vector<std::string>& standbys, Instant now);
  // Call when a lease starts or ends.
  void reset_assignments() { assignments_.clear(); }

 private:
  struct Assignment {
    std::string proxy_address;
    Instant time;
  };

  std::uint64_t get_penalty(const std::string& address) const;
  void penalize_unused_proxy(Instant now);

  std::string leader_address_;
  const PeerService& peers_;
  const LeaderOptions& options_;
  std::map<ChannelId, Assignment> assignments_;
  std::map<std::string, std::uint64_t> penalties_;  // By address. The proxy that was replaced last has the highest.
  std::uint64_t last_penalty_ = 0;
  Instant next_penalty_time_ = Instant::min();
};

}  // namespace tillerkv
