#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "leader/role/peer_reports.h"
#include "tillerkv/error.h"

namespace tillerkv {

// The leader's choice of its two standbys. Performs no I/O. See journal/successors.md.
class StandbySelector {
 public:
  // `zone` is the leader's.
  StandbySelector(std::vector<std::string> inherited_standbys, Instant start_time, std::string zone = "");

  // A node holds the conflict history if its floor is at most `required_floor`. A standby is replaced only if that
  // improves the Score. Of equal nodes, the least delayed one is chosen.
  void update_standbys(const PeerReports& reports, Version required_floor, Instant now, std::uint64_t random_value);

  const std::vector<std::string>& get_standbys() const { return standbys_; }

 private:
  // Lower is better.
  struct Rank {
    bool is_silent = false;
    bool is_slow = false;
    bool lacks_history = false;

    auto operator<=>(const Rank&) const = default;
  };

  struct Node {
    std::string_view address;
    std::string_view zone;
    Rank rank;
    std::uint64_t delay_class = 0;
    bool has_led_slowly = false;
  };
  // Of a set of standbys; lower is better. One standby that can take over comes first, and then the zones (I17).
  struct Score {
    bool are_all_slow = true;
    bool lacks_successor = true;  // No standby is fast and holds the history.
    int shared_zone_count = 0;    // Standbys in the zone of the leader or of an earlier standby.
    int slow_count = 0;
    int missing_history_count = 0;

    auto operator<=>(const Score&) const = default;
  };

  void update_slow_nodes(const PeerReports& reports, Instant now);
  Node describe_node(const PeerReports& reports, const std::string& address, Version required_floor, Instant now) const;
  Score compute_score(const std::vector<Node>& standbys) const;
  // Puts the best of `candidates`, which is not empty, at `index` of `standbys`, and returns its position.
  std::size_t insert_best_candidate(std::vector<Node>& standbys, std::size_t index,
                                    const std::vector<Node>& candidates) const;
  // Makes at most one replacement.
  void improve_standbys(std::vector<Node>& standbys, const std::vector<Node>& candidates, Instant now);

  std::vector<std::string> standbys_;
  std::string zone_;
  Instant start_time_;
  std::set<std::string> reported_addresses_;
  Instant replacement_time_;                   // The earliest for the next replacement of a slow standby.
  std::map<std::string, Instant> slow_times_;  // By address: since when a node has been delayed or lagging.
};

}  // namespace tillerkv
