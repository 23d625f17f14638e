#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/time.h"
#include "node.pb.h"
#include "tillerkv/error.h"

namespace tillerkv {

// The leader's choice of standbys, and of when a standby would serve better than the leader does.
// See journal/successors.md.
class Succession {
 public:
  // By address. A node that is connected but has not reported recently has no value.
  using Reports = std::map<std::string, std::optional<proto::PeerReport>>;

  Succession(std::vector<std::string> inherited_standbys, Instant start_time);

  // Prefers nodes that can carry the load, then those whose conflict floor is at most `required_floor`, then the least
  // delayed ones. A standby is replaced only by a node that is better in one of the first two.
  void update_standbys(const Reports& reports, Version required_floor, Instant now, std::uint64_t random_value);
  // Returns a standby whose report has been better than `own` for kSevereDuration or kModerateDuration.
  std::optional<std::string> find_better_leader(const Reports& reports, const proto::PeerReport& own, Instant now);

  const std::vector<std::string>& get_standbys() const { return standbys_; }

 private:
  // Lower is better.
  struct Rank {
    bool is_silent = false;
    bool is_slow = false;
    bool lacks_history = false;

    auto operator<=>(const Rank&) const = default;
  };

  void update_slow_nodes(const Reports& reports, Instant now);
  Rank rank_node(const Reports& reports, const std::string& address, Version required_floor, Instant now) const;

  std::vector<std::string> standbys_;
  Instant start_time_;
  std::set<std::string> reported_addresses_;
  Instant replacement_time_;                   // The earliest for the next replacement of a slow standby.
  std::map<std::string, Instant> slow_times_;  // By address: since when a node has been delayed or lagging.
  Instant last_adequate_time_;
  Instant last_moderate_time_;  // When the leader was last adequate or only moderately slow.
};

}  // namespace tillerkv
