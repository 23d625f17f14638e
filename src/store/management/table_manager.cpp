#include "store/management/table_manager.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "common/logging.h"
#include "store/management/commit_throttle.h"
#include "store/management/log_trimming.h"
#include "store/management/membership.h"
#include "store/management/server_monitor.h"
#include "store/management/shard_placement.h"
#include "store/management/topology_planner.h"

namespace tillerkv {
namespace {

// The number of log size samples within the permitted apply lag.
constexpr std::uint64_t kSamplesPerLagWindow = 64;

}  // namespace

class TableManager::Implementation {
 public:
  Implementation(EventLoop& loop, const LogDirectory& directory, LogControl& log, const ManagementOptions& options)
      : loop_(loop),
        directory_(directory),
        log_(log),
        options_(options),
        history_(get_commit_sample(), options.max_apply_lag_bytes / kSamplesPerLagWindow + 1,
                 std::max(options.max_retained_log_bytes, 2 * options.max_apply_lag_bytes)),
        throttle_(history_, options.max_apply_lag_bytes),
        planning_timer_(loop.create_timer([this] { run_planning(); })),
        throttle_timer_(loop.create_timer([this] { update_throttle(); })) {
    // Connecting is left to the timer, so that it does not delay the first commits of the lease.
    planning_timer_->start(std::min<Duration>(options_.planning_interval, 10ms));
  }

  const std::string& get_throttle_reason() const {
    if (get_committed_offset() > disk_limit_offset_) return disk_limit_reason_;
    return get_committed_offset() > limit_offset_ ? limit_reason_ : empty_reason_;
  }

  std::optional<Error> find_write_error() const {
    const auto is_full = [this](const std::string& name) {
      const proto::ShardStatus* status = monitors_.at(name).get_status();
      return status && decode_error(status->error()).code == ErrorCode::out_of_space;
    };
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

  bool has_pending_moves() const {
    return std::ranges::any_of(log_.get_topology()->shards(), &proto::Shard::incoming_size);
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
    } else {
      RETURN_IF_ERROR(plan_admin_request(create_view(), request, next));
    }
    append_if_changed(std::move(next));
    return {};
  }

 private:
  struct RangeHistory {
    std::string end;
    Instant creation_time;
  };

  std::int64_t get_committed_offset() const { return static_cast<std::int64_t>(log_.get_committed_bytes()); }
  LogSizeHistory::Sample get_commit_sample() const { return {log_.get_commit_point().index, get_committed_offset()}; }

  void run_planning() {
    planning_timer_->start(options_.planning_interval);
    history_.add_sample(get_commit_sample());
    adopt_topology();
    for (const proto::Server& server : topology_->servers()) {
      const std::string address = directory_.find_address(server.name());
      monitors_.at(server.name()).update_address(address.empty() ? server.address() : address);
    }
    if (!log_.can_change_topology()) return;
    ClusterView view = create_view();
    limit_disk_growth(find_filling_source(view));
    trim_log(view);
    append_if_changed(plan_topology(view));
  }

  void adopt_topology() {
    if (topology_ == log_.get_topology()) return;
    topology_ = log_.get_topology();
    std::erase_if(monitors_, [&](const auto& entry) {
      if (find_server(*topology_, entry.first)) return false;
      throttle_.remove_server(entry.first);
      return true;
    });
    for (const proto::Server& server : topology_->servers()) {
      monitors_.try_emplace(server.name(), loop_, directory_.get_identity(), server.name(), options_.connection_timeout,
                            [this](const ServerMonitor& monitor) { handle_server_change(monitor); });
    }
    std::map<std::string, RangeHistory> ranges;
    for (int index = 0; index < topology_->shards_size(); ++index) {
      const std::string& begin = topology_->shards(index).begin();
      const std::string end(get_shard_end(*topology_, index));
      const auto known = ranges_.find(begin);
      const bool is_unchanged = known != ranges_.end() && known->second.end == end;
      ranges[begin] = {end, is_unchanged ? known->second.creation_time : loop_.get_time()};
    }
    ranges_ = std::move(ranges);
    throttle_.set_topology(*topology_);
    update_throttle();
  }

  ClusterView create_view() const {
    ClusterView view{.options = options_,
                     .topology = topology_,
                     .present_servers = directory_.get_present_servers(),
                     .trim_index = trim_index_};
    for (const auto& [name, monitor] : monitors_) {
      ServerView& server = view.servers[name] = monitor.create_view();
      server.is_log_current = log_.is_replica_current(name);
      if (!server.is_healthy) continue;
      const std::int64_t applied_offset = history_.estimate_offset(monitor.get_status()->applied_point().index());
      server.is_healthy = std::cmp_less_equal(get_committed_offset() - applied_offset, options_.max_apply_lag_bytes);
    }
    for (const auto& [begin, range] : ranges_) view.shard_ages.push_back(loop_.get_time() - range.creation_time);
    for (const auto& [address, replica] : directory_.get_replicas()) {
      view.trim_index = std::max(view.trim_index, replica.notice.base_index());
    }
    return view;
  }

  void trim_log(ClusterView& view) {
    const std::uint64_t commit_index = log_.get_commit_point().index;
    const std::uint64_t retention_index = std::max(
        history_.get_retention_index(), commit_index - std::min(commit_index, options_.max_retained_log_records));
    const std::uint64_t index = std::min(plan_trim_index(view, retention_index), commit_index);
    if (index <= trim_index_) return;
    trim_index_ = index;
    view.trim_index = std::max(view.trim_index, index);
    log_.set_trim_index(index);
  }

  void limit_disk_growth(const std::string& filling_server) {
    disk_limit_offset_ = std::numeric_limits<std::int64_t>::max();
    if (filling_server.empty()) return;
    disk_limit_offset_ = get_committed_offset() + options_.filling_disk_commit_bytes;
    disk_limit_reason_ =
        fmt::format("the disk of table server {} is filling faster than its shards move away", filling_server);
  }

  void append_if_changed(proto::Topology next) {
    if (next.SerializeAsString() == topology_->SerializeAsString()) return;
    CHECK(validate_topology(next).has_value());
    log_.append_topology(std::move(next));
  }

  void handle_server_change(const ServerMonitor& monitor) {
    if (const proto::ShardStatus* status = monitor.get_status()) {
      history_.add_sample(get_commit_sample());
      throttle_.record_progress(monitor.get_name(), status->applied_point().index(), get_committed_offset());
    } else {
      throttle_.remove_server(monitor.get_name());
    }
    if (!throttle_timer_->is_pending()) throttle_timer_->start(Duration::zero());
  }

  void update_throttle() {
    const auto limit = throttle_.compute_limit();
    limit_offset_ = limit ? limit->offset : std::numeric_limits<std::int64_t>::max();
    if (!limit) return;
    const proto::ShardStatus& status = *monitors_.at(limit->server_name).get_status();
    limit_reason_ = fmt::format("table server {} is more than {} bytes behind the log", limit->server_name,
                                options_.max_apply_lag_bytes);
    if (status.error().code() != 0) {
      limit_reason_ += ": " + status.error().message();
    } else if (status.is_write_stalled()) {
      limit_reason_ += ": its row store has stalled writes";
    }
  }

  EventLoop& loop_;
  const LogDirectory& directory_;
  LogControl& log_;
  const ManagementOptions options_;
  LogSizeHistory history_;
  CommitThrottle throttle_;
  std::unique_ptr<Timer> planning_timer_;
  std::unique_ptr<Timer> throttle_timer_;

  TopologyPtr topology_;
  std::map<std::string, ServerMonitor> monitors_;  // Of topology_, by server name.
  std::map<std::string, RangeHistory> ranges_;     // Of topology_, by first key.
  std::uint64_t trim_index_ = 0;
  std::int64_t limit_offset_ = std::numeric_limits<std::int64_t>::max();
  std::string limit_reason_;
  std::int64_t disk_limit_offset_ = std::numeric_limits<std::int64_t>::max();
  std::string disk_limit_reason_;
  const std::string empty_reason_;
};

TableManager::TableManager(EventLoop& loop, const LogDirectory& directory, LogControl& log,
                           const ManagementOptions& options)
    : implementation_(std::make_unique<Implementation>(loop, directory, log, options)) {}

TableManager::~TableManager() = default;

const std::string& TableManager::get_throttle_reason() const { return implementation_->get_throttle_reason(); }

std::optional<Error> TableManager::find_write_error() const { return implementation_->find_write_error(); }

bool TableManager::has_pending_moves() const { return implementation_->has_pending_moves(); }

Result<void> TableManager::execute_admin(const proto::AdminRequest& request) {
  return implementation_->execute_admin(request);
}

}  // namespace tillerkv
