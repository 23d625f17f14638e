#include "table/placement/table_manager.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "common/logging.h"
#include "common/test_hooks.h"
#include "table/placement/commit_throttle.h"
#include "table/placement/log_trimming.h"
#include "table/placement/membership.h"
#include "table/placement/outage_tracker.h"
#include "table/placement/server_monitor.h"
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

struct Plan {
  std::uint64_t topology_index = 0;  // The plan is valid only while this topology is the newest.
  std::uint64_t trim_index = 0;
  std::string filling_server;
  std::optional<proto::Topology> next_topology;
};

bool is_different(const proto::Topology& left, const proto::Topology& right) {
  return left.SerializeAsString() != right.SerializeAsString();
}

Plan create_plan(ClusterView view, std::uint64_t retention_index, std::uint64_t commit_index) {
  Plan plan{.topology_index = view.topology->index(),
            .trim_index = std::min(plan_trim_index(view, retention_index), commit_index),
            .filling_server = find_filling_source(view)};
  view.trim_index = std::max(view.trim_index, plan.trim_index);
  proto::Topology next = plan_topology(view);
  if (is_different(next, *view.topology)) plan.next_topology = std::move(next);
  return plan;
}

}  // namespace

class TableManager::Implementation : public std::enable_shared_from_this<Implementation> {
 public:
  Implementation(EventLoop& loop, EventLoop& planning_loop, const ReplicaDiscovery& directory, LogControl& log,
                 const ManagementOptions& options, ShardAgeTracker shard_ages)
      : loop_(loop),
        planning_loop_(planning_loop),
        directory_(directory),
        log_(log),
        options_(options),
        shard_ages_(std::move(shard_ages)),
        history_(get_commit_sample(), options.max_apply_lag_bytes / kSamplesPerLagWindow + 1,
                 std::max(options.max_retained_log_bytes, 2 * options.max_apply_lag_bytes)),
        throttle_(history_, options.max_apply_lag_bytes),
        planning_timer_(loop.create_timer([this] { run_planning(); })),
        throttle_timer_(loop.create_timer([this] { update_throttle(); })) {
    // Connecting is deferred to the timer, so that it does not delay the first commits of the lease.
    planning_timer_->start(std::min<Duration>(options_.planning_interval, 10ms));
  }

  const std::string& get_throttle_reason() const {
    if (get_committed_offset() > disk_limit_offset_) return disk_limit_reason_;
    return get_committed_offset() > limit_offset_ ? limit_reason_ : empty_reason_;
  }

  bool has_unserved_shard() const {
    const auto can_apply_records = [this](const std::string& name) {
      const proto::ShardStatus* status = monitors_.at(name).get_status();
      return status && !status->has_error() && !status->is_write_stalled() &&
             !outage_trackers_.at(name).lacks_log_source();
    };
    return topology_ && std::ranges::any_of(topology_->shards(), [&](const proto::Shard& shard) {
             return std::ranges::none_of(shard.replicas(), can_apply_records);
           });
  }

  bool is_throttled_without_replica() const {
    if (get_committed_offset() <= limit_offset_) return false;
    const auto limit = throttle_.compute_limit();
    return limit && std::ranges::any_of(directory_.get_present_servers(), [&](const proto::Server& server) {
             const auto monitor = monitors_.find(server.name());
             return monitor != monitors_.end() && !monitor->second.get_status() &&
                    std::ranges::any_of(topology_->shards(), [&](const proto::Shard& shard) {
                      return contains_name(shard.replicas(), server.name()) &&
                             contains_name(shard.replicas(), limit->server_name);
                    });
           });
  }

  std::optional<Error> find_write_error() const {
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

  // Rows that were deleted to relieve full disks take space until their history has expired. A move
  // needs the full history on another replica to start, and on its target to end.
  bool needs_history_time() const {
    const auto has_old_history = [this](const auto& entry) {
      const proto::ShardStatus* const status = entry.second.get_status();
      return status != nullptr && status->gc_watermark() < full_disk_version_;
    };
    const auto has_recent_copy = [](const auto& entry) {
      const auto status = entry.second.create_view().status;
      return status && std::ranges::any_of(status->shards(), [](const proto::ShardReport& report) {
               return report.is_durable() && !report.has_full_history();
             });
    };
    return std::ranges::any_of(log_.get_topology()->shards(), &proto::Shard::incoming_size) ||
           std::ranges::any_of(monitors_, has_recent_copy) || std::ranges::any_of(monitors_, has_old_history);
  }

  Result<void> execute_admin(const proto::AdminRequest& request) {
    if (!log_.can_change_topology()) return make_error(ErrorCode::overloaded, "a topology change is being committed");
    adopt_topology();
    proto::Topology next = *topology_;
    if (request.has_restore()) {
      proto::RestoreState& state = *next.mutable_restore();
      state.set_backup_id(request.restore().backup_id());
      state.set_backup_version(request.restore().backup_version());
      state.set_is_complete(request.restore().step() == proto::AdminRequest::Restore::FINISH);
      if (state.is_complete()) state.set_first_version(log_.get_commit_point().version);
      state.set_session_sequence_floor(request.restore().session_sequence_floor());
    } else {
      RETURN_IF_ERROR(plan_admin_request(create_view(), request, next));
    }
    if (is_different(next, *topology_)) log_.append_topology(std::move(next));
    return {};
  }

 private:
  std::int64_t get_committed_offset() const { return static_cast<std::int64_t>(log_.get_committed_bytes()); }
  LogSizeHistory::Sample get_commit_sample() const { return {log_.get_commit_point().index, get_committed_offset()}; }

  void run_planning() {
    planning_timer_->start(options_.planning_interval);
    history_.add_sample(get_commit_sample());
    const bool is_full = find_write_error().has_value();
    if (std::exchange(was_full_, is_full) || is_full) full_disk_version_ = log_.get_commit_point().version;
    adopt_topology();
    for (const proto::Server& server : topology_->servers()) {
      monitors_.at(server.name()).update_address(server, directory_.resolve_address(server));
    }
    sample_progress();
    request_flushes();
    trim_flushed_records();
    if (!log_.can_change_topology()) return delay_outage_records();
    if (is_planning_) return;
    is_planning_ = true;
    // The view is immutable, and is released on planning_loop_ too.
    planning_loop_.post([&loop = loop_, self = weak_from_this(), view = create_view(),
                         retention_index = get_retention_index(),
                         commit_index = log_.get_commit_point().index] mutable {
      loop.post([self, plan = create_plan(std::move(view), retention_index, commit_index)] mutable {
        if (const auto manager = self.lock()) manager->execute_plan(std::move(plan));
      });
    });
  }

  void sample_progress() {
    const std::uint64_t commit_index = log_.get_commit_point().index;
    for (auto& [name, tracker] : outage_trackers_) {
      tracker.sample_rows(monitors_.at(name).get_status(), commit_index, loop_.get_time());
      tracker.sample_log(is_log_assigned(*topology_, name), log_.find_durable_index(name), commit_index,
                         loop_.get_time());
    }
  }

  // Each topology takes three syncs on the log disks, during which commits wait.
  void delay_outage_records() {
    const Instant now = loop_.get_time();
    outage_record_time_ =
        std::min(std::max(outage_record_time_, now) + kOutageRecordDelayFactor * options_.planning_interval,
                 now + options_.dead_server_timeout / 2);
  }

  // Commits, also that of the newest topology, may wait for the space that only a trim frees on the log disks.
  void trim_flushed_records() {
    const TopologyPtr& committed_topology = log_.can_change_topology() ? topology_ : previous_topology_;
    if (!committed_topology || (!log_.find_write_error() && !is_trimming_past_dead_server_)) return;
    ClusterView view = create_view();
    view.topology = committed_topology;
    // Otherwise the log would fill the disks again.
    is_trimming_past_dead_server_ = std::ranges::any_of(
        committed_topology->servers(), [&](const proto::Server& server) { return view.is_dead(server.name()); });
    trim_index_ = std::max(trim_index_, std::min(plan_full_log_trim_index(view), log_.get_commit_point().index));
    log_.set_trim_index(trim_index_);
  }

  // A server flushes by the size of its own writes, which says nothing about the log that it would need after a
  // restart.
  void request_flushes() {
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

  void execute_plan(Plan plan) {
    is_planning_ = false;
    limit_disk_growth(plan.filling_server);
    if (plan.topology_index != log_.get_topology()->index()) return count_probe("plan_outdated");
    if (plan.trim_index > trim_index_) log_.set_trim_index(trim_index_ = plan.trim_index);
    if (plan.next_topology) log_.append_topology(std::move(*plan.next_topology));
  }

  void adopt_topology() {
    if (topology_ == log_.get_topology()) return;
    previous_topology_ = std::exchange(topology_, log_.get_topology());
    std::erase_if(monitors_, [&](const auto& entry) {
      if (find_server(*topology_, entry.first)) return false;
      throttle_.remove_server(entry.first);
      outage_trackers_.erase(entry.first);
      return true;
    });
    for (const proto::Server& server : topology_->servers()) {
      monitors_.try_emplace(server.name(), loop_, directory_.get_identity(), server.name(), options_.connection_timeout,
                            [this](const ServerMonitor& monitor) { handle_server_change(monitor); });
      outage_trackers_.try_emplace(server.name(), server);
    }
    shard_ages_.set_topology(topology_, loop_.get_time());
    throttle_.set_topology(*topology_);
    update_throttle();
  }

  // A closed row store reports index 0.
  bool is_behind_trimmed_log(const proto::ShardStatus& status) const {
    return status.applied_point().index() != 0 && status.applied_point().index() < directory_.get_highest_base_index();
  }

  ClusterView create_view() const {
    ClusterView view{.options = options_,
                     .topology = topology_,
                     .present_servers = directory_.get_present_servers(),
                     .node_addresses = directory_.get_node_addresses(),
                     .trim_index = std::max(trim_index_, directory_.get_highest_base_index())};
    for (const auto& [name, monitor] : monitors_) {
      ServerView& server = view.servers[name] = monitor.create_view();
      server.is_log_current = log_.is_replica_current(name);
      outage_trackers_.at(name).describe_outages(options_, server);
      if (loop_.get_time() < outage_record_time_ && !server.is_log_dead && !view.is_dead(name)) {
        const proto::Server& recorded = *find_server(*topology_, name);
        server.recorded_outage_ms = std::min(server.recorded_outage_ms, recorded.outage_ms());
        server.recorded_log_outage_ms = std::min(server.recorded_log_outage_ms, recorded.log_outage_ms());
      }
      if (!server.is_healthy) continue;
      const std::int64_t applied_offset = history_.estimate_offset(monitor.get_status()->applied_point().index());
      server.is_healthy = std::cmp_less_equal(get_committed_offset() - applied_offset, options_.max_apply_lag_bytes);
    }
    view.shard_ages = shard_ages_.compute_ages(loop_.get_time());
    return view;
  }

  std::uint64_t get_retention_index() const {
    const std::uint64_t commit_index = log_.get_commit_point().index;
    return std::max(history_.get_retention_index(),
                    commit_index - std::min(commit_index, options_.max_retained_log_records));
  }

  void limit_disk_growth(const std::string& filling_server) {
    disk_limit_offset_ = std::numeric_limits<std::int64_t>::max();
    if (filling_server.empty()) return;
    disk_limit_offset_ = get_committed_offset() + options_.filling_disk_commit_bytes;
    disk_limit_reason_ =
        fmt::format("the disk of table server {} is filling faster than its shards move away", filling_server);
  }

  void handle_server_change(const ServerMonitor& monitor) {
    const proto::ShardStatus* status = monitor.get_status();
    // A deletion can end the refusal of commits before the next planning.
    was_full_ = was_full_ || (monitor.is_disk_full() && find_write_error());
    // A server that receives no records, or whose next one is trimmed, gains nothing from slower commits.
    if (status && !monitor.is_suspected() && !outage_trackers_.at(monitor.get_name()).lacks_log_source() &&
        !is_behind_trimmed_log(*status)) {
      history_.add_sample(get_commit_sample());
      throttle_.record_progress(monitor.get_name(), status->applied_point().index(), get_committed_offset(),
                                loop_.get_time());
    } else {
      throttle_.remove_server(monitor.get_name());
    }
    if (!throttle_timer_->is_pending()) throttle_timer_->start(kThrottleUpdateDelay);
  }

  void update_throttle() {
    const auto limit = throttle_.compute_limit();
    limit_offset_ = limit ? limit->offset : std::numeric_limits<std::int64_t>::max();
    if (!limit) return;
    ServerMonitor& monitor = monitors_.at(limit->server_name);
    if (std::cmp_less(limit->offset - get_committed_offset(), options_.max_apply_lag_bytes / 2))
      monitor.expect_status();
    const proto::ShardStatus& status = *monitor.get_status();
    limit_reason_ = fmt::format("table server {} is more than {} bytes behind the log", limit->server_name,
                                options_.max_apply_lag_bytes);
    if (status.error().code() != 0) {
      limit_reason_ += ": " + status.error().message();
    } else if (status.is_write_stalled()) {
      limit_reason_ += ": its row store has stalled writes";
    }
  }

  EventLoop& loop_;
  EventLoop& planning_loop_;
  const ReplicaDiscovery& directory_;
  LogControl& log_;
  const ManagementOptions options_;
  ShardAgeTracker shard_ages_;
  LogSizeHistory history_;
  CommitThrottle throttle_;
  std::unique_ptr<Timer> planning_timer_;
  std::unique_ptr<Timer> throttle_timer_;

  TopologyPtr topology_;
  TopologyPtr previous_topology_;
  std::map<std::string, OutageTracker> outage_trackers_;  // Of topology_, by server name.
  std::map<std::string, ServerMonitor> monitors_;         // Of topology_, by server name.
  Instant outage_record_time_;  // Until then, no recorded outage grows, except that of a dead server.
  bool is_planning_ = false;
  bool is_trimming_past_dead_server_ = false;
  std::uint64_t trim_index_ = 0;
  bool was_full_ = false;
  // The commit version when full disks last refused commits.
  Version full_disk_version_ = 0;
  std::int64_t limit_offset_ = std::numeric_limits<std::int64_t>::max();
  std::string limit_reason_;
  std::int64_t disk_limit_offset_ = std::numeric_limits<std::int64_t>::max();
  std::string disk_limit_reason_;
  const std::string empty_reason_;
};

TableManager::TableManager(EventLoop& loop, EventLoop& planning_loop, const ReplicaDiscovery& directory,
                           LogControl& log, const ManagementOptions& options, ShardAgeTracker shard_ages)
    : implementation_(
          std::make_shared<Implementation>(loop, planning_loop, directory, log, options, std::move(shard_ages))) {}

TableManager::~TableManager() = default;

const std::string& TableManager::get_throttle_reason() const { return implementation_->get_throttle_reason(); }

bool TableManager::has_unserved_shard() const { return implementation_->has_unserved_shard(); }

bool TableManager::is_throttled_without_replica() const { return implementation_->is_throttled_without_replica(); }

std::optional<Error> TableManager::find_write_error() const { return implementation_->find_write_error(); }

bool TableManager::needs_history_time() const { return implementation_->needs_history_time(); }

Result<void> TableManager::execute_admin(const proto::AdminRequest& request) {
  return implementation_->execute_admin(request);
}

}  // namespace tillerkv
