#pragma once

#include "leader/role/announcer.h"
#include "leader/role/health_monitor.h"
#include "leader/role/standby_selector.h"

namespace tillerkv {

// Exists while this node leads. It names the standbys, and hands the lease over when the HandoverRule says so.
class Succession {
 public:
  Succession(EventLoop& loop, const Identity& identity, const LeaderOptions& options, const LeaseView& lease,
             Candidacy& candidacy, const PeerService& peers, Announcer& announcer, HealthMonitor& health);

  // Call once in each kReportInterval.
  void handle_tick();
  void update_standbys() { update_standbys(peers_.collect_reports()); }
  void hand_over_to_first_standby();
  void describe_succession(proto::NodeStatus& status) const;

 private:
  Version compute_required_floor(Duration retention) const;
  void update_standbys(const PeerReports& reports);
  // Empty if there is none.
  std::string get_first_standby() const;
  void hand_over_lease(const std::string& successor, const PeerReports& reports);

  EventLoop& loop_;
  const LeaderOptions& options_;
  const LeaseView& lease_;
  Candidacy& candidacy_;
  const PeerService& peers_;
  Announcer& announcer_;
  HealthMonitor& health_;
  StandbySelector selector_;
  HandoverRule rule_;
};

}  // namespace tillerkv
