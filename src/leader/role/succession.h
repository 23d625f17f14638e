#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/time.h"
#include "node.pb.h"

namespace tillerkv {

// The leader's choice of standbys, and of when a standby would serve better than the leader does.
class Succession {
 public:
  // By address. A node that is connected but has not reported yet has no value.
  using Reports = std::map<std::string, std::optional<proto::PeerReport>>;

  Succession(std::vector<std::string> inherited_standbys, Instant start_time);

  // Keeps the standbys that are still eligible, since they have replayed the log, and fills the list from the other
  // nodes.
  void update_standbys(const Reports& reports, Instant now, std::uint64_t random_value);
  // Returns a standby whose report has been better than `own` for kSevereDuration or kModerateDuration.
  std::optional<std::string> find_better_leader(const Reports& reports, const proto::PeerReport& own, Instant now);

  const std::vector<std::string>& get_standbys() const { return standbys_; }

 private:
  std::vector<std::string> standbys_;
  Instant start_time_;
  Instant last_adequate_time_;
  Instant last_moderate_time_;  // When the leader was last adequate or only moderately slow.
};

}  // namespace tillerkv
