#pragma once

#include <memory>
#include <optional>
#include <string>

#include "client.pb.h"
#include "runtime/host.h"
#include "table/client/log_control.h"
#include "table/client/replica_discovery.h"
#include "table/placement/import_archive_registry.h"
#include "table/placement/server_supervisor.h"

namespace tillerkv {

// The threads on which a lease holder manages the table servers. They outlive its leases, and are destroyed only after
// the host's loops have stopped.
struct PlacementThreads {
  explicit PlacementThreads(Host& host)
      : loop(host.create_loop("placement")), planning_loop(host.create_loop("planner")) {}

  EventLoop& loop;
  EventLoop& planning_loop;
  std::optional<ServerSupervisor> supervisor;  // Only for tasks of `loop`.
};

// Runs on the lease thread, from the commit of `epoch_start` until the lease is lost. It appends the topologies and
// sets the trim indexes that its ServerSupervisor plans, and reports when commits must wait. It receives no server's
// report, and runs once in each planning interval. All of its lasting state is the topology.
class TableManager {
 public:
  TableManager(EventLoop& loop, PlacementThreads& threads, const ReplicaDiscovery& discovery, LogControl& log,
               const ManagementOptions& options, ShardAgeTracker shard_ages = {});
  ~TableManager();

  // Call when the log's commit point has advanced.
  void handle_commit() { state_->commit_progress.set_value({log_.get_commit_point(), get_committed_offset()}); }

  // Whether new batches must wait for the shard replicas. The leader calls it for each batch.
  bool is_throttled() const {
    return get_committed_offset() > std::min(disk_limit_offset_, state_->limit_offset.load());
  }
  // Empty unless is_throttled().
  std::string get_throttle_reason() const;
  // Its write error is out_of_space while most replicas of a shard have a full disk.
  std::shared_ptr<const ServerSummary> get_summary() const { return state_->summary.get_value(); }
  // Starts the operation by appending a topology, or refuses it. Idempotent. `overloaded` means: ask again shortly.
  Result<void> execute_admin(const proto::AdminRequest& request);
  // As in Administration.
  Result<void> execute_import_step(const proto::ImportRequest& request, const PublicationSealer& seal_publication,
                                   proto::ImportReply& reply);
  Result<void> append_restore_state(proto::RestoreState state);

 private:
  std::int64_t get_committed_offset() const { return static_cast<std::int64_t>(log_.get_committed_bytes()); }
  // Returns a function that any thread may call. It posts `method` to this manager, unless that no longer exists.
  template <typename Method>
  auto bind_to_loop(Method method);
  // The servers as last summarized, with the newest topology.
  ClusterView create_view() const;
  Result<void> change_topology(const std::function<Result<void>(proto::Topology&)>& apply_change);
  Result<void> update_archives(const proto::ImportRequest& request);
  void send_snapshot();
  void trim_log(const Plan& plan);
  void execute_plan(Plan plan);

  EventLoop& loop_;
  PlacementThreads& threads_;
  const ReplicaDiscovery& discovery_;
  LogControl& log_;
  const ManagementOptions options_;
  std::shared_ptr<SupervisionState> state_ = std::make_shared<SupervisionState>();
  std::shared_ptr<TableManager*> self_ = std::make_shared<TableManager*>(this);
  std::unique_ptr<Timer> snapshot_timer_;
  TopologyPtr committed_topology_;
  ArchiveRegistry archives_{loop_.get_time()};
  bool is_planning_ = false;
  // A topology change has prevented or outdated the last plan, or its reports. Imports wait for the next, so that
  // repairs continue.
  bool is_plan_overdue_ = false;
  std::uint64_t trim_index_ = 0;
  std::string filling_server_;
  std::int64_t disk_limit_offset_ = std::numeric_limits<std::int64_t>::max();
};

}  // namespace tillerkv
