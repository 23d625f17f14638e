#include "leader/role/peer_service.h"

#include "common/logging.h"
#include "common/test_hooks.h"
#include "leader/pipeline/credit_allocator.h"
#include "protocol/topology.h"

namespace tillerkv {
namespace {

constexpr Duration kIdleTimeout = 1s;
// A tunnel that works in only one direction closes sooner.
constexpr Duration kMinTunnelAge = kIdleTimeout * 3 / 2;
constexpr Duration kTickInterval = 100ms;
constexpr std::uint64_t kDemandLifetimeTicks = 3;
// A node that has sent no request for this long gets no share of the batches.
constexpr std::uint64_t kActivityLifetimeTicks = 10;
constexpr std::size_t kMinBatchCountPerNode = 2;
// A node reports in each tick, and counts as silent after this many without any message.
constexpr std::uint64_t kSilenceTicks = 3;
// One pause must not make a machine look slow.
constexpr Duration kMaxLatenessSample = 20ms;
constexpr int kLatenessSampleCount = 8;
// The leader limits the commits if its queued round trip to the store is this long, and this multiple of a standby's.
constexpr std::uint64_t kMinLimitingLatencyUs = 5000;
constexpr std::uint64_t kLimitingLatencyRatio = 2;
// A standby that lacks only this much of the oldest history is not reported.
constexpr Duration kHistoryTolerance = 1s;
// When a log disk fails or recovers, all nodes learn that within far fewer ticks.
constexpr std::uint64_t kMaxUnwritableTicks = 10;

}  // namespace

PeerService::PeerService(Host& host, EventLoop& loop, const Identity& identity, const LeaderOptions& options,
                         Store& store, Candidacy& candidacy, ReportSender send_report)
    : loop_(loop),
      address_(identity.address),
      options_(options),
      store_(store),
      candidacy_(candidacy),
      send_report_(std::move(send_report)),
      channels_(host, loop, options.io_thread_count, Service::peer, identity, kIdleTimeout, Role::server,
                {.handle_open = std::bind_front(&PeerService::handle_open, this),
                 .handle_input = std::bind_front(&PeerService::handle_input, this),
                 .handle_close = std::bind_front(&PeerService::handle_close, this)}),
      tick_time_(loop.get_time() + kTickInterval),
      tick_timer_(loop.create_timer([this] { handle_tick(); })),
      broadcast_timer_(loop.create_timer([this] { broadcast_version(); })) {
  tick_timer_->start(kTickInterval);
}

void PeerService::handle_open(ChannelId id, const proto::Hello& hello) {
  peers_[id].address = hello.address();
  peers_[id].open_time = loop_.get_time();
  update_announcement();
}

void PeerService::handle_close(ChannelId id) {
  peers_.erase(id);
  if (succession_) update_succession();
}

void PeerService::handle_input(ChannelId id, PeerCodec::Input& input) {
  Peer& peer = peers_.at(id);
  peer.input_age = 0;
  if (auto* report = std::get_if<proto::PeerReport>(&input)) {
    peer.report = std::move(*report);
    if (CommitPipeline* pipeline = candidacy_.get_pipeline()) {
      const auto step = contact_clock_.record_report(peer.address, loop_.get_time());
      if (step) pipeline->advance_contact_clock(*step);
    }
  } else if (auto* demand = std::get_if<proto::CreditDemand>(&input)) {
    peer.demand = std::move(*demand);
    peer.demand_age = 0;
  } else {
    auto& pending = std::get<PendingRequest>(input);
    pending.origin = id;
    has_new_active_peer_ |= std::exchange(peer.request_age, 0) > kActivityLifetimeTicks;
    candidacy_.submit_request(std::move(pending));
  }
}

void PeerService::send_reply(OriginId origin, PendingReply& reply) {
  const auto peer = peers_.find(origin);
  if (peer == peers_.end()) return;
  peer->second.sent_index = reply.known_point.index;
  channels_.send_output(origin, std::move(reply));
}

void PeerService::handle_leadership_change() {
  if (const auto handover = std::exchange(handover_, std::nullopt)) announce_release(*handover);
  succession_.reset();
  for (auto& [id, peer] : peers_) {
    peer.demand.Clear();
    peer.request_age = peer.input_age = 0;
    peer.report.reset();
  }
  fitness_.start_lease();
  unwritable_tick_count_ = 0;
  if (candidacy_.get_pipeline()) {
    succession_.emplace(store_.get_lease().get_view().list_inherited_standbys(address_), loop_.get_time());
    broadcast_timer_->start(options_.broadcast_interval);
  }
  update_announcement();
}

void PeerService::set_relay_announcement(proto::Announcement announcement) {
  // This node's own announcement returns here after a delay, possibly after the lease has ended.
  relay_announcement_ = announcement.leader_address() == address_ ? proto::Announcement() : std::move(announcement);
  relay_announcement_.set_is_leader(false);
  update_announcement();
}

proto::Announcement PeerService::describe_leadership() const {
  proto::Announcement announcement;
  announcement.set_epoch(candidacy_.get_announced_epoch());
  announcement.set_is_leader(true);
  announcement.set_is_backlogged(fitness_.is_backlogged());
  announcement.set_leader_address(address_);
  const FencedLog* log = candidacy_.get_log();
  if (const auto failure = log ? log->find_write_failure() : std::nullopt) {
    encode_error(failure->error, *announcement.mutable_write_error());
    announcement.set_accepts_deletions(failure->accepts_deletions);
  }
  if (const CommitPipeline* pipeline = candidacy_.get_pipeline()) {
    announcement.set_unreadable_key(pipeline->get_unreadable_key());
  }
  return announcement;
}

std::vector<proto::Announcement> PeerService::grant_credits(const proto::Announcement& announcement) const {
  std::vector<std::size_t> count_demands;
  std::vector<std::size_t> byte_demands;
  // The nodes that are not connected yet keep their shares.
  const std::size_t node_count = std::max(peers_.size(), store_.get_node_registry().get_node_addresses().size());
  std::size_t active_count = node_count;
  for (const auto& [id, peer] : peers_) {
    count_demands.push_back(peer.demand.count());
    byte_demands.push_back(peer.demand.bytes());
    active_count -= peer.request_age > kActivityLifetimeTicks;
  }
  count_demands.resize(node_count);
  byte_demands.resize(node_count);
  const std::vector<std::size_t> counts = allocate_credits(options_.total_credit_count, count_demands);
  const std::vector<std::size_t> bytes = allocate_credits(options_.total_credit_bytes, byte_demands);
  std::vector announcements(peers_.size(), announcement);
  for (std::size_t index = 0; index < announcements.size(); ++index) {
    announcements[index].set_credit_count(counts[index]);
    announcements[index].set_credit_bytes(bytes[index]);
    announcements[index].set_batch_count(
        std::max(kMinBatchCountPerNode, options_.total_node_batch_count / std::max<std::size_t>(1, active_count)));
  }
  return announcements;
}

void PeerService::update_announcement() {
  const CommitPipeline* pipeline = candidacy_.get_pipeline();
  std::vector<proto::Announcement> announcements = candidacy_.get_announced_epoch() != 0
                                                       ? grant_credits(describe_leadership())
                                                       : std::vector(peers_.size(), relay_announcement_);
  auto announcement = announcements.begin();
  for (auto& [id, peer] : peers_) {
    proto::Message message;
    *message.mutable_announcement() = std::move(*announcement++);
    std::string serialized = message.announcement().SerializeAsString();
    if (peer.sent_announcement == serialized) continue;
    peer.sent_announcement = std::move(serialized);
    if (pipeline) encode_point(candidacy_.get_commit_point(), *message.mutable_announcement()->mutable_known_point());
    channels_.send_output(id, std::move(message));
  }
}

// Replies carry the committed version too, so only the nodes that got none since the last broadcast need one.
void PeerService::broadcast_version() {
  if (!candidacy_.get_pipeline()) return;
  broadcast_timer_->start(options_.broadcast_interval);
  if (std::exchange(has_new_active_peer_, false)) update_announcement();
  const CommitPoint& point = candidacy_.get_commit_point();
  proto::Message message;
  message.mutable_announcement()->set_is_broadcast(true);
  encode_point(point, *message.mutable_announcement()->mutable_known_point());
  for (auto& [id, peer] : peers_) {
    if (peer.sent_index > broadcast_index_ || peer.sent_index >= point.index) continue;
    peer.sent_index = point.index;
    channels_.send_output(id, message);
  }
  broadcast_index_ = point.index;
}

proto::PeerReport PeerService::create_report() const {
  proto::PeerReport report;
  report.set_is_eligible(candidacy_.is_eligible());
  report.set_has_writable_quorum(store_.get_lease().measure_access().can_write);
  report.set_reached_log_member_mask(store_.get_lease().measure_access().endpoint_mask);
  report.set_peer_count(peers_.size());
  report.set_store_latency_us(store_.get_lease().measure_access().latency / 1us);
  report.set_queued_store_latency_us(store_.get_lease().measure_access().queued_latency / 1us);
  report.set_machine_delay_us(tick_lateness_ / 1us);
  report.set_readable_key(key_probe_.get_readable_key());
  report.set_conflict_retention_ms(to_milliseconds(options_.conflict_retention));
  candidacy_.describe_replay(report);
  fitness_.describe_fitness(report, loop_.get_time());
  return report;
}

void PeerService::handle_tick() {
  const Instant now = loop_.get_time();
  const Duration lateness = std::clamp(now - std::exchange(tick_time_, now + kTickInterval), {}, kMaxLatenessSample);
  tick_lateness_ += (lateness - tick_lateness_) / kLatenessSampleCount;
  tick_timer_->start(kTickInterval);
  const CommitPipeline* pipeline = candidacy_.get_pipeline();
  history_.add_sample(now,
                      (pipeline ? candidacy_.get_commit_point() : store_.get_log_reader().get_commit_point()).version);
  contact_clock_.handle_tick(store_.get_node_registry().get_node_addresses().size(),
                             !pipeline && relay_announcement_.epoch() != 0, now);
  key_probe_.probe_key(relay_announcement_.unreadable_key(), store_.get_log_reader().get_commit_point());
  // The leader reports to itself too, because its node adds the commits that it holds.
  send_report_(create_report());
  fitness_.observe_log_members(store_.get_lease().measure_access().endpoint_mask, now);
  if (!succession_) return fitness_.observe_leader(relay_announcement_, now);
  update_succession();
  check_load();
  check_reach();
  check_client_rows();
  check_writable_quorum();
  check_table_servers();
  for (auto& [id, peer] : peers_) {
    ++peer.request_age;
    ++peer.input_age;
    if (++peer.demand_age > kDemandLifetimeTicks) peer.demand.Clear();
  }
  update_announcement();
}

Succession::Reports PeerService::collect_reports() const {
  Succession::Reports reports;
  for (const auto& [id, peer] : peers_) {
    if (peer.address != address_) reports[peer.address] = peer.input_age < kSilenceTicks ? peer.report : std::nullopt;
  }
  return reports;
}

Succession::Reports::const_iterator PeerService::find_successor(const Succession::Reports& reports) const {
  const std::vector<std::string>& standbys = succession_->get_standbys();
  return standbys.empty() ? reports.end() : reports.find(standbys.front());
}

// An idle leader does not raise its own floor, so the age of the versions counts too.
Version PeerService::compute_required_floor(Duration retention) const {
  const Instant oldest_time = loop_.get_time() - retention + kHistoryTolerance;
  return std::max(candidacy_.get_conflict_floor(), history_.find_version(oldest_time));
}

void PeerService::update_succession() {
  const Succession::Reports reports = collect_reports();
  succession_->update_standbys(reports, compute_required_floor(options_.conflict_retention), loop_.get_time(),
                               loop_.draw_random());
  candidacy_.get_log()->set_standbys(succession_->get_standbys());
  auto successor = succession_->find_better_leader(reports, create_report(), loop_.get_time());
  if (successor && !fitness_.is_overloaded()) hand_over_lease(std::move(*successor));
}

void PeerService::hand_over_lease(std::string successor) {
  if (!handover_) handover_ = {candidacy_.get_announced_epoch(), successor};
  candidacy_.hand_over_lease(std::move(successor));
}

void PeerService::announce_release(const Handover& handover) {
  proto::Message message;
  message.mutable_announcement()->set_is_broadcast(true);
  message.mutable_announcement()->set_released_epoch(handover.epoch);
  for (const auto& [id, peer] : peers_) {
    if (peer.address == handover.successor) channels_.send_output(id, message);
  }
}

void PeerService::check_load() {
  const Succession::Reports reports = collect_reports();
  const auto successor = find_successor(reports);
  LeaderFitness::Load load{.version = candidacy_.get_commit_point().version};
  for (const auto& [id, peer] : peers_) load.held_count += peer.report ? peer.report->held_count() : 0;
  if (successor != reports.end() && successor->second && !candidacy_.get_log()->get_apply_state().is_throttling) {
    const std::uint64_t standby_latency_us = successor->second->queued_store_latency_us();
    load.is_leader_limiting =
        standby_latency_us != 0 &&
        std::cmp_greater_equal(store_.get_lease().measure_access().queued_latency / 1us,
                               std::max(kMinLimitingLatencyUs, kLimitingLatencyRatio * standby_latency_us));
  }
  if (!fitness_.check_load(load, reports, loop_.get_time())) return;
  count_probe("leader_fell_behind");
  LOG_WARNING("this node is too slow to lead: {} commits wait at the nodes", load.held_count);
  hand_over_lease(successor->first);
}

void PeerService::check_reach() {
  std::vector<std::string> silent_addresses = store_.get_node_registry().get_node_addresses();
  LeaderFitness::Reach reach{.node_count = silent_addresses.size()};
  // A tunnel carries no reports, and has the address of its log replica.
  reach.tunnel_count = std::ranges::count_if(peers_, [&](const auto& entry) {
    return !entry.second.report && loop_.get_time() - entry.second.open_time >= kMinTunnelAge &&
           !contains_name(silent_addresses, entry.second.address);
  });
  std::erase(silent_addresses, address_);
  for (const auto& [id, peer] : peers_) {
    if (peer.report && peer.report->is_leader_silent()) continue;
    if (peer.input_age < kSilenceTicks) std::erase(silent_addresses, peer.address);
    reach.has_requests |= peer.request_age < kSilenceTicks;
  }
  reach.reached_count = reach.node_count - silent_addresses.size();
  // A leader that cannot commit serves none of the nodes that it reaches, and a silent node may be able to commit.
  const StoreAccess access = store_.get_lease().measure_access();
  if (!access.can_write && access.may_other_node_write) reach = {.node_count = reach.node_count, .has_requests = true};
  if (silent_addresses.empty()) reach = {.reached_count = 1, .node_count = 1};
  if (!fitness_.check_reach(reach, loop_.get_time())) return;
  count_probe("leader_isolated");
  LOG_WARNING("this leader reaches only {} of {} nodes", reach.reached_count, reach.node_count);
  // A standby that is reached may be in the same minority.
  const auto standby = std::ranges::find_first_of(silent_addresses, succession_->get_standbys());
  hand_over_lease(standby != silent_addresses.end() ? *standby
                                                    : silent_addresses[loop_.draw_random() % silent_addresses.size()]);
}

// Only a node that has read the key gets the lease, so a shard that no node reaches causes no election.
void PeerService::check_client_rows() {
  const std::string& key = candidacy_.get_pipeline()->get_unreadable_key();
  if (key.empty()) return;
  const auto successor = find_capable_node([&](const auto& report) { return report.readable_key() == key; });
  if (!successor) return;
  count_probe("leader_cannot_read_client_rows");
  LOG_WARNING("this leader cannot read a client row that {} can read", *successor);
  hand_over_lease(*successor);
}

// Log replicas renew the lease without their disks.
void PeerService::check_writable_quorum() {
  const auto successor = store_.get_lease().measure_access().can_write
                             ? std::nullopt
                             : find_capable_node(&proto::PeerReport::has_writable_quorum);
  unwritable_tick_count_ = successor ? unwritable_tick_count_ + 1 : 0;
  if (unwritable_tick_count_ < kMaxUnwritableTicks) return;
  count_probe("leader_without_writable_quorum");
  LOG_WARNING("this leader reaches no quorum of log replicas that can write, but {} does", *successor);
  hand_over_lease(*successor);
}

// A log member gets its records from the leader, and may be the only source that a shard's replicas reach. The nodes do
// not know which other servers they reach, so for one of those the successor is a guess. Only an outage justifies the
// handover, because the successor may be slow.
void PeerService::check_table_servers() {
  const Version version = candidacy_.get_commit_point().version;
  const bool is_stalled =
      std::exchange(last_tick_version_, version) == version && candidacy_.get_log()->get_apply_state().is_throttling;
  const std::uint32_t unreached_mask = ~store_.get_lease().measure_access().endpoint_mask;
  auto successor = find_capable_node([&](const proto::PeerReport& report) {
    return report.has_writable_quorum() && (report.reached_log_member_mask() & unreached_mask) != 0;
  });
  if (successor && !is_stalled && !candidacy_.get_log()->get_apply_state().has_stalled_rows) successor.reset();
  if (!successor && is_stalled && candidacy_.get_log()->get_apply_state().has_unreached_server) {
    successor = find_capable_node(
        [](const auto& report) { return report.has_writable_quorum() && !report.has_blocked_shard(); });
    if (!successor) successor = find_capable_node(&proto::PeerReport::has_writable_quorum);
  }
  if (!fitness_.check_table_servers(successor.has_value(), loop_.get_time())) return;
  count_probe("leader_misses_table_server");
  LOG_WARNING("a shard is blocked, and this leader does not reach a table server that {} may reach", *successor);
  hand_over_lease(*successor);
}

std::optional<std::string> PeerService::find_capable_node(
    const std::function<bool(const proto::PeerReport&)>& is_capable) const {
  std::vector<std::string> addresses;
  for (const auto& [address, report] : collect_reports()) {
    if (report && report->is_eligible() && is_capable(*report)) addresses.push_back(address);
  }
  if (addresses.empty()) return std::nullopt;
  const auto standby = std::ranges::find_first_of(addresses, succession_->get_standbys());
  return standby != addresses.end() ? *standby : addresses.front();
}

void PeerService::describe_succession(proto::NodeStatus& status) const {
  if (!succession_) return;
  const Succession::Reports reports = collect_reports();
  if (reports.empty()) return;
  // A node that has just connected is not yet a standby.
  const auto successor = find_successor(reports);
  const bool has_floor = successor != reports.end() && successor->second && successor->second->has_conflict_floor();
  const Version floor = has_floor ? successor->second->conflict_floor() : std::numeric_limits<Version>::max();
  const Instant own_start = history_.find_time(candidacy_.get_conflict_floor());
  // A standby with a shorter retention never gains the older history.
  Duration retention = options_.conflict_retention;
  if (has_floor && successor->second->conflict_retention_ms() != 0) {
    retention = std::min<Duration>(retention, std::chrono::milliseconds(successor->second->conflict_retention_ms()));
  }
  if (floor <= std::max(compute_required_floor(retention), history_.find_version(own_start + kHistoryTolerance)))
    return;
  const Duration remaining = history_.find_time(floor) + retention - loop_.get_time();
  status.set_missing_history_ms(std::max<std::int64_t>(1, to_milliseconds(remaining)));
}

void PeerService::shut_down() {
  candidacy_.withdraw_candidacy();
  if (!succession_) return send_report_(create_report());
  update_succession();
  hand_over_lease(succession_->get_standbys().empty() ? "" : succession_->get_standbys().front());
}

}  // namespace tillerkv
