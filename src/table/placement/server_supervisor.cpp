#include "table/placement/server_supervisor.h"

#include <algorithm>
#include <utility>

#include "protocol/message_intervals.h"
#include "table/placement/log_trimming.h"
#include "table/placement/shard_placement.h"
#include "table/placement/topology_planner.h"

namespace tillerkv {
namespace {

// The number of log size samples within the permitted apply lag.
constexpr std::uint64_t kSamplesPerLagWindow = 64;
// An update is linear in the number of replica sets, so one covers all the statuses of this period.
constexpr Duration kThrottleUpdateDelay = 2ms;
// A working server uses this fraction of the retained log, which leaves the rest for its flush and for a restart.
constexpr std::uint64_t kFlushesPerRetainedLog = 4;
// A longer outage is recorded only after this multiple of the time that the previous topology took to commit.
constexpr int kOutageRecordDelayFactor = 20;
// A throttle that limits the rate lets batches through now and then, and counts as one for this long.
constexpr Duration kThrottleLifetime = 1s;

bool lacks_reports_of_targets(const ClusterView& view) {
  const auto lacks_report = [&](const std::string& name) {
    const ServerView& server = view.get_server(name);
    return server.is_healthy && !server.is_stalled && server.status &&
           server.status->topology_index() != view.topology->index();
  };
  return std::ranges::any_of(view.topology->shards(), [&](const proto::Shard& shard) {
    return std::ranges::any_of(shard.incoming(), lacks_report);
  });
}

Plan create_plan(ClusterView view, std::uint64_t retention_index, std::uint64_t commit_index) {
  Plan plan{.topology_index = view.topology->index(),
            .trim_index = std::min(plan_trim_index(view, retention_index), commit_index),
            .filling_server = find_filling_source(view),
            .lacks_reports = lacks_reports_of_targets(view)};
  view.trim_index = std::max(view.trim_index, plan.trim_index);
  proto::Topology next = plan_topology(view);
  if (next.SerializeAsString() != view.topology->SerializeAsString()) plan.next_topology = std::move(next);
  return plan;
}

}  // namespace

ServerSupervisor::ServerSupervisor(EventLoop& loop, EventLoop& planning_loop, Identity identity,
                                   const ManagementOptions& options, ShardAgeTracker shard_ages,
                                   const CommitProgress& start, std::shared_ptr<SupervisionState> state,
                                   Handlers handlers)
    : loop_(loop),
      planning_loop_(planning_loop),
      identity_(std::move(identity)),
      options_(options),
      shard_ages_(std::move(shard_ages)),
      state_(std::move(state)),
      handlers_(std::move(handlers)),
      history_({start.point.index, start.offset}, options.max_apply_lag_bytes / kSamplesPerLagWindow + 1,
               std::max(options.max_retained_log_bytes, 2 * options.max_apply_lag_bytes)),
      throttle_(history_, options.max_apply_lag_bytes),
      throttle_timer_(loop.create_timer([this] { update_throttle(); })),
      summary_timer_(loop.create_timer([this] { publish_summary(); })) {}

LogSizeHistory::Sample ServerSupervisor::get_commit_sample() const {
  const CommitProgress progress = get_progress();
  return {progress.point.index, progress.offset};
}

void ServerSupervisor::handle_snapshot(LogSnapshot snapshot) {
  log_ = std::move(snapshot);
  history_.add_sample(get_commit_sample());
  const bool is_full = find_write_error().has_value();
  if (std::exchange(was_full_, is_full) || is_full) full_disk_version_ = get_progress().point.version;
  throttle_.set_log_retention(static_cast<std::int64_t>(log_.log_retention_bytes));
  throttle_.set_status_interval(compute_status_interval(identity_.context->get_size()));
  adopt_topology();
  sample_progress();
  request_flushes();
  update_gc_state();
  trim_flushed_records();
  if (log_.committed_topology != topology_) delay_outage_records();
  publish_summary();
  balance_damper_.add_sample(state_->summary.get_value()->view, loop_.get_time());
  if (!log_.should_plan) return;
  planning_loop_.post([execute_plan = handlers_.execute_plan, summary = state_->summary.get_value(),
                       retention_index = get_retention_index(), commit_index = log_.commit_index] {
    execute_plan(create_plan(summary->view, retention_index, commit_index));
  });
}

void ServerSupervisor::adopt_topology() {
  if (topology_ == log_.topology) return;
  topology_ = log_.topology;
  std::erase_if(monitors_, [&](const auto& entry) {
    if (find_server(*topology_, entry.first)) return false;
    throttle_.remove_server(entry.first);
    outage_trackers_.erase(entry.first);
    error_codes_.erase(entry.first);
    return true;
  });
  for (const proto::Server& server : topology_->servers()) {
    monitors_.try_emplace(server.name(), loop_, identity_, server.name(), options_.connection_timeout,
                          [this](const ServerMonitor& monitor) { handle_server_change(monitor); });
    outage_trackers_.try_emplace(server.name(), server);
  }
  shard_ages_.set_topology(topology_, loop_.get_time());
  throttle_.set_topology(*topology_);
  update_throttle();
}

void ServerSupervisor::sample_progress() {
  auto log = log_.servers.begin();
  for (const proto::Server& server : topology_->servers()) {
    ServerMonitor& monitor = monitors_.at(server.name());
    monitor.update_address(server, log->address);
    OutageTracker& tracker = outage_trackers_.at(server.name());
    tracker.sample_rows(monitor.get_status(), log_.commit_index, loop_.get_time());
    tracker.sample_log(is_log_assigned(*topology_, server.name()), log->durable_index, log_.commit_index,
                       loop_.get_time());
    ++log;
  }
}

// A server flushes by the size of its own writes, which says nothing about the log that it would need after a
// restart.
void ServerSupervisor::request_flushes() {
  for (auto& [name, monitor] : monitors_) {
    const proto::ShardStatus* status = monitor.get_status();
    if (!status || status->has_error() || status->applied_point().index() <= status->flushed_index()) continue;
    const std::uint64_t applied_index = status->applied_point().index();
    const std::int64_t bytes =
        history_.estimate_offset(applied_index) - history_.estimate_offset(status->flushed_index());
    if (std::cmp_greater(bytes, options_.max_retained_log_bytes / kFlushesPerRetainedLog) ||
        applied_index - status->flushed_index() > options_.max_retained_log_records / kFlushesPerRetainedLog) {
      monitor.request_flush(status->flushed_index() + 1);
    }
  }
}

void ServerSupervisor::update_gc_state() {
  ShardStatuses statuses;
  for (const auto& [name, monitor] : monitors_) {
    if (monitor.get_status()) statuses.emplace_hint(statuses.end(), name, monitor.get_status());
  }
  GcState state = plan_gc_state(*topology_, statuses, state_->gc_state.get_value().watermark);
  state.watermark = std::min(state.watermark, get_progress().point.version);
  state_->gc_state.set_value(state);
}

// Commits, also that of the newest topology, may wait for the space that only a trim frees on the log disks,
// which the rows may share.
void ServerSupervisor::trim_flushed_records() {
  const TopologyPtr& committed_topology = log_.committed_topology;
  if (!committed_topology || (!log_.has_write_error && !was_full_ && !is_trimming_past_dead_server_)) return;
  ClusterView view = create_view();
  view.topology = committed_topology;
  // Otherwise the log would fill the disks again.
  is_trimming_past_dead_server_ = std::ranges::any_of(
      committed_topology->servers(), [&](const proto::Server& server) { return view.is_dead(server.name()); });
  log_.trim_index = std::max(log_.trim_index, std::min(plan_full_log_trim_index(view), log_.commit_index));
  handlers_.trim_log({.topology_index = topology_->index(), .trim_index = log_.trim_index});
}

// Each topology takes three syncs on the log disks, during which commits wait.
void ServerSupervisor::delay_outage_records() {
  const Instant now = loop_.get_time();
  outage_record_time_ =
      std::min(std::max(outage_record_time_, now) + kOutageRecordDelayFactor * options_.planning_interval,
               now + options_.dead_server_timeout / 2);
}

std::uint64_t ServerSupervisor::get_retention_index() const {
  const std::uint64_t commit_index = log_.commit_index;
  return std::max(history_.get_retention_index(),
                  commit_index - std::min(commit_index, options_.max_retained_log_records));
}

// A closed row store reports index 0.
bool ServerSupervisor::is_behind_trimmed_log(const proto::ShardStatus& status) const {
  return status.applied_point().index() != 0 && status.applied_point().index() < log_.highest_base_index;
}

void ServerSupervisor::handle_server_change(const ServerMonitor& monitor) {
  const proto::ShardStatus* status = monitor.get_status();
  const auto error_code = status ? std::optional(status->error().code()) : std::nullopt;
  if (std::exchange(error_codes_[monitor.get_name()], error_code) != error_code && !summary_timer_->is_pending()) {
    summary_timer_->start(kThrottleUpdateDelay);
  }
  // A deletion can end the refusal of commits before the next planning.
  was_full_ = was_full_ || (monitor.is_disk_full() && find_write_error());
  // A server that receives no records, or whose next one is trimmed, gains nothing from slower commits.
  if (status && !monitor.is_suspected() && !outage_trackers_.at(monitor.get_name()).lacks_log_source() &&
      !is_behind_trimmed_log(*status)) {
    history_.add_sample(get_commit_sample());
    throttle_.record_progress(monitor.get_name(), status->applied_point().index(), get_committed_offset(),
                              loop_.get_time(),
                              status->has_space_credit() ? std::optional(status->space_credit()) : std::nullopt);
  } else {
    throttle_.remove_server(monitor.get_name(), /*is_copying=*/status && is_behind_trimmed_log(*status));
  }
  if (!throttle_timer_->is_pending()) throttle_timer_->start(kThrottleUpdateDelay);
}

void ServerSupervisor::update_throttle() {
  const auto limit = throttle_.compute_limit();
  if (get_committed_offset() > state_->limit_offset) throttle_time_ = loop_.get_time();
  if (!limit) return state_->limit_offset.store(std::numeric_limits<std::int64_t>::max());
  ServerMonitor& monitor = monitors_.at(limit->server_name);
  const proto::ShardStatus* const status = monitor.get_status();
  if (status && std::cmp_less(limit->offset - get_committed_offset(), options_.max_apply_lag_bytes / 2))
    monitor.expect_status();
  std::string reason = fmt::format("table server {} is more than {} bytes behind the log", limit->server_name,
                                   options_.max_apply_lag_bytes);
  if (!status) {
    reason += ": it is down, and the log cannot be trimmed until its shards have two working replicas";
  } else if (status->error().code() != 0) {
    reason += ": " + status->error().message();
  } else if (status->is_write_stalled()) {
    reason += ": its row store has stalled writes";
  }
  state_->limit_reason.set_value(std::move(reason));
  state_->limit_offset = limit->offset;
}

ClusterView ServerSupervisor::create_view() const {
  ClusterView view{.options = options_,
                   .topology = topology_,
                   .present_servers = log_.present_servers,
                   .node_addresses = log_.node_addresses,
                   .trim_index = std::max(log_.trim_index, log_.highest_base_index)};
  auto log = log_.servers.begin();
  for (const proto::Server& recorded : topology_->servers()) {
    const std::string& name = recorded.name();
    const ServerMonitor& monitor = monitors_.at(name);
    ServerView& server = view.servers[name] = monitor.create_view();
    server.is_log_current = (log++)->is_log_current;
    outage_trackers_.at(name).describe_outages(options_, server);
    if (loop_.get_time() < outage_record_time_ && !server.is_log_dead && !view.is_dead(name)) {
      server.recorded_outage_ms = std::min(server.recorded_outage_ms, recorded.outage_ms());
      server.recorded_log_outage_ms = std::min(server.recorded_log_outage_ms, recorded.log_outage_ms());
    }
    if (!server.is_healthy) continue;
    const std::int64_t applied_offset = history_.estimate_offset(monitor.get_status()->applied_point().index());
    server.is_healthy = get_committed_offset() - applied_offset <= throttle_.get_permitted_lag_bytes(name);
  }
  for (const auto& [name, bytes] : throttle_.compute_unapplied_bytes(get_committed_offset())) {
    if (const auto server = view.servers.find(name); server != view.servers.end())
      server->second.unapplied_log_bytes = bytes;
  }
  balance_damper_.describe_servers(loop_.get_time(), view);
  view.unix_time_ms = log_.median_time_ms;
  view.shard_ages = shard_ages_.compute_ages(loop_.get_time());
  return view;
}

bool ServerSupervisor::has_unserved_shard() const {
  const auto can_apply_records = [this](const std::string& name) {
    const proto::ShardStatus* status = monitors_.at(name).get_status();
    return status && !status->has_error() && !status->is_write_stalled() &&
           !outage_trackers_.at(name).lacks_log_source();
  };
  return topology_ && std::ranges::any_of(topology_->shards(), [&](const proto::Shard& shard) {
           return !shard.is_lost() && std::ranges::none_of(shard.replicas(), can_apply_records);
         });
}

bool ServerSupervisor::is_throttled_without_replica() const {
  if (!throttle_time_ || loop_.get_time() - *throttle_time_ > kThrottleLifetime) return false;
  const auto limit = throttle_.compute_limit();
  return limit && std::ranges::any_of(log_.present_servers, [&](const proto::Server& server) {
           const auto monitor = monitors_.find(server.name());
           return monitor != monitors_.end() && !monitor->second.get_status() &&
                  std::ranges::any_of(topology_->shards(), [&](const proto::Shard& shard) {
                    return contains_name(shard.replicas(), server.name()) &&
                           contains_name(shard.replicas(), limit->server_name);
                  });
         });
}

std::optional<Error> ServerSupervisor::find_write_error() const {
  const auto is_full = [this](const std::string& name) { return monitors_.at(name).is_disk_full(); };
  if (std::ranges::none_of(monitors_, is_full, [](const auto& entry) { return entry.first; })) return std::nullopt;
  for (const proto::Shard& shard : topology_->shards()) {
    const auto full_count = std::ranges::count_if(shard.replicas(), is_full);
    if (2 * full_count <= shard.replicas_size()) continue;
    const std::string& name = *std::ranges::find_if(shard.replicas(), is_full);
    return format_error(ErrorCode::out_of_space, "{} replicas of shard {} cannot store rows; {}: {}", full_count,
                        quote_key(shard.begin()), name, monitors_.at(name).get_status()->error().message());
  }
  return std::nullopt;
}

// Rows that were deleted to relieve full disks, or are being purged, stay until their history has expired. A move
// needs the full history on another replica to start, and on its target to end. A pin needs a record that holds it.
bool ServerSupervisor::needs_history_time() const {
  const auto has_old_history = [this](const auto& entry) {
    const proto::ShardStatus* const status = entry.second.get_status();
    return status != nullptr && (status->gc_watermark() < full_disk_version_ || status->is_purging());
  };
  const auto has_recent_copy = [](const auto& entry) {
    const auto status = entry.second.create_view().status;
    return status && std::ranges::any_of(status->shards(), [](const proto::ShardReport& report) {
             return report.is_durable() && !report.has_full_history();
           });
  };
  return state_->gc_state.get_value().pinned_version != 0 ||
         std::ranges::any_of(log_.topology->shards(), &proto::Shard::incoming_size) ||
         std::ranges::any_of(monitors_, has_recent_copy) || std::ranges::any_of(monitors_, has_old_history);
}

void ServerSupervisor::publish_summary() {
  state_->summary.set_value(std::make_shared<ServerSummary>(create_view(), find_write_error(), has_unserved_shard(),
                                                            is_throttled_without_replica(), needs_history_time()));
}

}  // namespace tillerkv
