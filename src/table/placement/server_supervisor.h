#pragma once

#include <atomic>
#include <limits>
#include <map>
#include <memory>

#include "common/guarded.h"
#include "protocol/conversions.h"
#include "table/placement/balance_damper.h"
#include "table/placement/commit_throttle.h"
#include "table/placement/gc_planning.h"
#include "table/placement/outage_tracker.h"
#include "table/placement/server_monitor.h"
#include "table/placement/shard_age_tracker.h"

namespace tillerkv {

struct CommitProgress {
  CommitPoint point;
  std::int64_t offset = 0;  // The bytes that this lease holder has committed.
};

// What the lease thread knows of the log and of the running processes at the start of one planning interval.
struct LogSnapshot {
  struct Server {
    std::string address;
    bool is_log_current = false;
    std::optional<std::uint64_t> durable_index;
  };

  TopologyPtr topology;            // The newest.
  TopologyPtr committed_topology;  // The same pointer if that is committed. Null if none is known.
  std::uint64_t commit_index = 0;
  bool should_plan = false;  // The topology is committed, and the previous plan has been executed.
  bool has_write_error = false;
  std::uint64_t median_time_ms = 0;
  std::uint64_t trim_index = 0;
  std::uint64_t highest_base_index = 0;
  std::uint64_t log_retention_bytes = 0;  // The lowest of the log members.
  std::vector<Server> servers;            // In the order of `topology`.
  std::vector<proto::Server> present_servers;
  std::vector<std::string> node_addresses;
};

struct Plan {
  std::uint64_t topology_index = 0;  // The plan is valid only while this topology is the newest.
  std::uint64_t trim_index = 0;
  std::string filling_server;
  std::optional<proto::Topology> next_topology;
  bool lacks_reports = false;  // A working target of a move has not yet reported on this topology.
};

// What the supervisor has concluded from the servers' reports. It is renewed in each planning interval, and whenever a
// server connects, disconnects, fails or recovers.
struct ServerSummary {
  ClusterView view;
  std::optional<Error> write_error;
  bool has_unserved_shard = false;
  bool is_throttled_without_replica = false;
  bool needs_history_time = false;
};

// The state that the two threads share during one lease. Neither wakes the other to change it.
struct SupervisionState {
  Guarded<CommitProgress> commit_progress;
  // New batches wait while the committed offset is above the limit.
  std::atomic<std::int64_t> limit_offset = std::numeric_limits<std::int64_t>::max();
  Guarded<std::string> limit_reason;
  Guarded<GcState> gc_state;
  Guarded<std::shared_ptr<const ServerSummary>> summary;  // Never null.
};

// The half of TableManager that runs on the placement thread. It receives the reports of all table servers, derives the
// commit throttle from them, and starts the planners.
class ServerSupervisor {
 public:
  // They may be called on any thread, and after the supervisor's destruction.
  struct Handlers {
    // Once for each snapshot with should_plan.
    std::function<void(Plan)> execute_plan;
    std::function<void(const Plan&)> trim_log;
  };

  // The planners, whose time grows with the shards and the servers, run on `planning_loop`.
  ServerSupervisor(EventLoop& loop, EventLoop& planning_loop, Identity identity, const ManagementOptions& options,
                   ShardAgeTracker shard_ages, const CommitProgress& start, std::shared_ptr<SupervisionState> state,
                   Handlers handlers);

  void handle_snapshot(LogSnapshot snapshot);

 private:
  CommitProgress get_progress() const { return state_->commit_progress.get_value(); }
  std::int64_t get_committed_offset() const { return get_progress().offset; }
  LogSizeHistory::Sample get_commit_sample() const;
  void adopt_topology();
  void sample_progress();
  void request_flushes();
  void update_gc_state();
  void trim_flushed_records();
  void delay_outage_records();
  std::uint64_t get_retention_index() const;
  bool is_behind_trimmed_log(const proto::ShardStatus& status) const;
  void handle_server_change(const ServerMonitor& monitor);
  void update_throttle();
  ClusterView create_view() const;
  bool has_unserved_shard() const;
  bool is_throttled_without_replica() const;
  std::optional<Error> find_write_error() const;
  bool needs_history_time() const;
  void publish_summary();

  EventLoop& loop_;
  EventLoop& planning_loop_;
  Identity identity_;
  const ManagementOptions options_;
  ShardAgeTracker shard_ages_;
  std::shared_ptr<SupervisionState> state_;
  Handlers handlers_;
  LogSizeHistory history_;
  CommitThrottle throttle_;
  std::unique_ptr<Timer> throttle_timer_;
  std::unique_ptr<Timer> summary_timer_;

  BalanceDamper balance_damper_;
  LogSnapshot log_;
  TopologyPtr topology_;
  std::map<std::string, OutageTracker> outage_trackers_;  // Of topology_, by server name.
  std::map<std::string, ServerMonitor> monitors_;         // Of topology_, by server name.
  // By server name: the code of its reported error, 0 without one, and absent while it is disconnected.
  std::map<std::string, std::optional<std::uint32_t>> error_codes_;
  Instant outage_record_time_;  // Until then, no recorded outage grows, except that of a dead server.
  bool is_trimming_past_dead_server_ = false;
  bool was_full_ = false;
  Version full_disk_version_ = 0;         // The commit version when full disks last refused commits.
  std::optional<Instant> throttle_time_;  // When commits last waited for a lagging server.
};

}  // namespace tillerkv
