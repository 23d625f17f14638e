#include "leader/role/health_monitor.h"

#include <algorithm>
#include <set>

#include "protocol/topology.h"

namespace tillerkv {
namespace {

// One pause must not make a machine look slow.
constexpr Duration kMaxLatenessSample = 20ms;
constexpr int kLatenessSampleCount = 8;
constexpr std::size_t kProgressSampleCount = 4;
constexpr Duration kProbeTimeout = 500ms;
constexpr Duration kHandoverLifetime = 60s;
// What a machine could have sent in the CPU time of one read or write of a socket. Many small packets can saturate it.
constexpr std::uint64_t kBytesPerSocketOperation = 2000;

}  // namespace

HealthMonitor::HealthMonitor(const Host& host, EventLoop& loop, const Identity& identity, const LeaderOptions& options,
                             Store& store, const Candidacy& candidacy, const PeerService& peers)
    : host_(host),
      loop_(loop),
      identity_(identity),
      options_(options),
      store_(store),
      candidacy_(candidacy),
      peers_(peers),
      scheduling_delay_(loop) {}

void HealthMonitor::take_samples(const proto::Announcement& leader) {
  const Instant now = loop_.get_time();
  const Duration lateness = now - std::exchange(sample_time_, now) - kReportInterval;
  tick_lateness_ += (std::clamp(lateness, {}, kMaxLatenessSample) - tick_lateness_) / kLatenessSampleCount;
  if (const CommitPipeline* pipeline = candidacy_.get_pipeline()) {
    sample_progress(*pipeline);
    history_.add_sample(now, candidacy_.get_commit_point().version, log_bytes_per_second_);
  } else {
    history_.add_sample(now, store_.get_log_reader().get_commit_point().version, leader.log_bytes_per_second());
  }
  probe_key(leader.unreadable_key());
  test_link(leader);
}

void HealthMonitor::test_link(const proto::Announcement& leader) {
  if (leader.link_test_bytes_per_second() == 0 ||
      !contains_name(store_.get_lease().get_view().standbys, identity_.address))
    return;
  store_.get_lease().test_link(leader.link_test_bytes_per_second());
}

void HealthMonitor::handle_leadership_change() {
  second_start_ = {.time = loop_.get_time(), .traffic = host_.get_traffic()};
  progress_ = {second_start_};
  log_bytes_per_second_ = 0;
  link_load_ = 0;
}

double HealthMonitor::compute_link_load(const Progress& start, const Progress& end) {
  const std::uint64_t bytes = std::max(end.traffic.sent_bytes - start.traffic.sent_bytes,
                                       end.traffic.received_bytes - start.traffic.received_bytes) +
                              kBytesPerSocketOperation * (end.traffic.operation_count - start.traffic.operation_count);
  return static_cast<double>(bytes) / to_seconds(std::max(end.time - start.time, kReportInterval));
}

void HealthMonitor::sample_progress(const CommitPipeline& pipeline) {
  const Progress newest{loop_.get_time(), pipeline.get_reply_count(), pipeline.get_committed_bytes(),
                        host_.get_traffic()};
  progress_.push_back(newest);
  if (progress_.size() > kProgressSampleCount) progress_.pop_front();
  if (newest.time - second_start_.time < 1s) return;
  log_bytes_per_second_ = (newest.committed_bytes - second_start_.committed_bytes) * 1000 /
                          to_milliseconds(newest.time - second_start_.time);
  link_load_ = compute_link_load(second_start_, newest);
  second_start_ = newest;
}

void HealthMonitor::probe_key(const std::string& key) {
  if (key != readable_key_) readable_key_.clear();
  if (key.empty() || std::exchange(is_probing_, true)) return;
  RowQuery query{.known_point = store_.get_log_reader().get_commit_point(), .timeout = kProbeTimeout};
  append_string(query.keys, key);
  reader_.read_rows(std::move(query), [this, key](const Result<RowSet>& rows) {
    is_probing_ = false;
    readable_key_ = rows ? key : "";
  });
}

void HealthMonitor::record_handover(const proto::Handover& handover) {
  handover_ = handover;
  handover_time_ = loop_.get_time();
}

proto::PeerReport HealthMonitor::create_report() const {
  const StoreAccess access = store_.get_lease().measure_access();
  proto::PeerReport report;
  report.set_is_eligible(candidacy_.is_eligible());
  report.set_peer_count(peers_.get_peers().size());
  report.set_can_write(access.can_write);
  report.set_endpoint_mask(access.endpoint_mask);
  report.set_store_latency_us(access.latency / 1us);
  report.set_queued_store_latency_us(access.queued_latency / 1us);
  report.set_tested_bytes_per_second(access.tested_bytes_per_second);
  report.set_scheduling_delay_us(scheduling_delay_.get_delay() / 1us);
  report.set_machine_delay_us(tick_lateness_ / 1us);
  report.set_readable_key(readable_key_);
  report.set_conflict_retention_ms(to_milliseconds(options_.conflict_retention));
  report.set_zone(identity_.zone);
  if (handover_.epoch() != 0 && loop_.get_time() - handover_time_ < kHandoverLifetime)
    *report.mutable_handover() = handover_;
  candidacy_.describe_replay(report);
  return report;
}

LeaderHealth HealthMonitor::measure_leader_health() const {
  const Progress& oldest = progress_.front();
  const Progress& newest = progress_.back();
  const double seconds = to_seconds(std::max(newest.time - oldest.time, kReportInterval));
  LeaderHealth health{
      .report = create_report(),
      .may_other_node_write = store_.get_lease().measure_access().may_other_node_write,
      .is_completing_takeover = !candidacy_.is_epoch_start_committed(),
      .unreadable_key = candidacy_.get_pipeline()->get_unreadable_key(),
      .apply_state = candidacy_.get_log()->get_apply_state(),
      .replies_per_second = static_cast<double>(newest.reply_count - oldest.reply_count) / seconds,
      .bytes_per_second = static_cast<double>(newest.committed_bytes - oldest.committed_bytes) / seconds,
      .peak_bytes_per_second = static_cast<double>(history_.get_peak_bytes_per_second()),
      .link_load = std::max(link_load_, compute_link_load(oldest, newest))};
  for (const auto& [id, peer] : peers_.get_peers()) health.held_count += peer.report ? peer.report->held_count() : 0;
  measure_reach(health);
  return health;
}

void HealthMonitor::measure_reach(LeaderHealth& health) const {
  std::set<std::string_view> reached_addresses{identity_.address};
  for (const auto& [id, peer] : peers_.get_peers()) {
    if (peer.is_silent()) continue;
    if (peer.report && peer.report->is_leader_silent()) {
      ++health.unanswered_count;
      continue;
    }
    reached_addresses.insert(peer.address);
    health.has_requests |= peer.has_recent_request();
  }
  std::vector<std::string> addresses = store_.get_node_registry().get_node_addresses();
  health.tunnel_count = peers_.count_tunnels(addresses);
  health.reached_count =
      std::erase_if(addresses, [&](const std::string& address) { return reached_addresses.contains(address); });
  // Successive leaders must not all choose the same silent node.
  if (!addresses.empty()) std::swap(addresses.front(), addresses[loop_.draw_random() % addresses.size()]);
  health.silent_addresses = std::move(addresses);
}

}  // namespace tillerkv
