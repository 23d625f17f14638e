#include "leader/role/succession.h"

#include "common/logging.h"
#include "common/test_hooks.h"

namespace tillerkv {
namespace {

// A standby that lacks only this much of the oldest history is not reported.
constexpr Duration kHistoryTolerance = 1s;
// A successor's grants arrive within this multiple of its machine delay.
constexpr int kDelaysPerElection = 4;
constexpr Duration kMaxHeadStart = 1s;
// An overloaded machine stalls more often, and a successor would inherit its backlog, so a fast takeover gains little.
// The store therefore tolerates the backlog beyond the first of these durations, like a scheduling delay.
constexpr Duration kUsualBacklog = 50ms;
constexpr Duration kMaxBacklog = 1s;
// A takeover takes longer with many nodes, and so does a wrong one. The store multiplies this delay by about four.
constexpr std::size_t kUsualNodeCount = 40;
constexpr Duration kDelayPerFurtherNode = 50us;

// Null unless the node at `address` has reported recently.
const proto::PeerReport* find_report(const PeerReports& reports, const std::string& address) {
  const auto entry = reports.find(address);
  return entry != reports.end() && entry->second ? &*entry->second : nullptr;
}

void count_handover(proto::Handover::Criterion criterion) {
  constexpr std::array<std::string_view, proto::Handover::Criterion_ARRAYSIZE> kNames{"",
                                                                                      "leader_without_writable_quorum",
                                                                                      "leader_cannot_read_client_rows",
                                                                                      "leader_misses_table_server",
                                                                                      "leader_isolated",
                                                                                      "leader_fell_behind"};
  count_probe(kNames[criterion]);
}

}  // namespace

Succession::Succession(EventLoop& loop, const Identity& identity, const LeaderOptions& options, const LeaseView& lease,
                       Candidacy& candidacy, const PeerService& peers, Announcer& announcer, HealthMonitor& health)
    : loop_(loop),
      options_(options),
      lease_(lease),
      candidacy_(candidacy),
      peers_(peers),
      announcer_(announcer),
      health_(health),
      selector_(lease.list_inherited_standbys(identity.address), loop.get_time(), identity.zone),
      rule_(candidacy.get_announced_epoch()) {
  candidacy_.get_log()->set_scheduling_delay(health_.get_scheduling_delay());
}

void Succession::handle_tick() {
  if (candidacy_.is_handing_over()) return;
  const PeerReports reports = peers_.collect_reports();
  update_standbys(reports);
  LeaderHealth health = health_.measure_leader_health();
  health.required_floor = compute_required_floor(options_.conflict_retention);
  const Duration excess_backlog = std::max(health.estimate_backlog(kMaxBacklog) - kUsualBacklog, Duration::zero());
  const auto further_node_count = static_cast<int>(std::max(reports.size(), kUsualNodeCount) - kUsualNodeCount);
  candidacy_.get_log()->set_scheduling_delay(health_.get_scheduling_delay() + excess_backlog +
                                             further_node_count * kDelayPerFurtherNode);
  const auto decision = rule_.evaluate_nodes(health, reports, selector_.get_standbys());
  announcer_.set_link_test_rate(rule_.get_link_test_rate());
  if (!decision) return;
  count_handover(decision->handover.criterion());
  LOG_WARNING("{} would lead better than this node, which {}", decision->successor,
              describe_deficit(decision->handover.criterion(), health));
  health_.record_handover(decision->handover);
  hand_over_lease(decision->successor, reports);
}

// An idle leader does not raise its own floor, so the age of the versions counts too.
Version Succession::compute_required_floor(Duration retention) const {
  const Instant oldest_time = loop_.get_time() - retention + kHistoryTolerance;
  return std::max(candidacy_.get_conflict_floor(), health_.get_commit_history().find_version(oldest_time));
}

void Succession::update_standbys(const PeerReports& reports) {
  // Without a quorum, no node reports that it is eligible.
  if (!lease_.is_reachable) return;
  selector_.update_standbys(reports, compute_required_floor(options_.conflict_retention), loop_.get_time(),
                            loop_.draw_random());
  candidacy_.get_log()->set_standbys(selector_.get_standbys());
}

std::string Succession::get_first_standby() const {
  return selector_.get_standbys().empty() ? "" : selector_.get_standbys().front();
}

void Succession::hand_over_to_first_standby() {
  if (candidacy_.is_handing_over()) return;
  const PeerReports reports = peers_.collect_reports();
  update_standbys(reports);
  hand_over_lease(get_first_standby(), reports);
}

void Succession::hand_over_lease(const std::string& successor, const PeerReports& reports) {
  const proto::PeerReport* report = find_report(reports, successor);
  const Duration delay = std::chrono::microseconds(report ? report->machine_delay_us() : 0);
  const Duration head_start = std::min(kDelaysPerElection * delay, kMaxHeadStart);
  announcer_.announce_handover(successor, head_start);
  candidacy_.defer_election(head_start);
  candidacy_.hand_over_lease(successor);
}

void Succession::describe_succession(proto::NodeStatus& status) const {
  const PeerReports reports = peers_.collect_reports();
  if (reports.empty()) return;
  // A node that has just connected is not yet a standby.
  const proto::PeerReport* successor = find_report(reports, get_first_standby());
  Version floor = std::numeric_limits<Version>::max();
  Duration retention = options_.conflict_retention;
  if (successor && successor->has_conflict_floor()) {
    floor = successor->conflict_floor();
    // A standby with a shorter retention never gains the older history.
    retention = std::min<Duration>(retention, std::chrono::milliseconds(successor->conflict_retention_ms()));
  }
  const CommitHistory& history = health_.get_commit_history();
  const Instant own_start = history.find_time(candidacy_.get_conflict_floor());
  if (floor <= std::max(compute_required_floor(retention), history.find_version(own_start + kHistoryTolerance))) return;
  const Duration remaining = history.find_time(floor) + retention - loop_.get_time();
  status.set_missing_history_ms(std::max<std::int64_t>(1, to_milliseconds(remaining)));
}

}  // namespace tillerkv
