#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "checker/history/history.h"
#include "protocol/link.h"
#include "protocol/log_record.h"
#include "tests/simulation/harness/simulated_cluster.h"

namespace tillerkv::simulation {

// The operator's machine, which no fault affects. It creates the cluster, polls every table server, sends
// administrative requests, and adds each record that a log replica reports as committed to the history.
class ClusterMonitor {
 public:
  ClusterMonitor(SimulatedNetwork& network, SimulatedCluster& cluster, checker::History& history);

  // Sends InitializeRequest to each initial log member.
  void initialize_cluster();
  bool is_initialized() const;
  // Calls `handle_reply` on the monitor's loop with the reply of `server`, or the error that closed the connection.
  void send_request(const Machine& server, proto::Message request,
                    std::function<void(Result<proto::Message>)> handle_reply, Service table_service = Service::log);
  void send_admin_request(const Machine& node, const proto::AdminRequest& request,
                          std::function<void(const Result<void>&)> handle_result);

  // Must see every frame.
  void observe_frame(const SimulatedFrame& frame);
  // The node whose append a replica accepted under the highest epoch; null before the first. It may have crashed.
  Machine* get_leader() const { return leader_; }
  std::uint64_t get_leader_epoch() const { return leader_epoch_; }
  const proto::Topology& get_topology() const { return topology_; }
  // Applies `check` to each committed topology from now on. The first error fails the run.
  void set_topology_check(std::function<Result<void>(const proto::Topology&)> check) {
    topology_check_ = std::move(check);
  }
  const Result<void>& get_topology_check_result() const { return topology_check_result_; }
  // By index. Those that were trimmed before the monitor read them are missing.
  const std::map<std::uint64_t, LogRecordPtr>& get_committed_records() const { return committed_records_; }
  std::uint64_t get_commit_index() const { return commit_index_; }

  // The last reports on the current connection; default instances if there is none.
  const proto::LogStatus& get_log_status(const Machine& table) const { return views_.at(table.name).log_status; }
  const proto::ShardStatus& get_shard_status(const Machine& table) const { return views_.at(table.name).shard_status; }
  // Discards the reports of `table`, including those in flight.
  void reconnect_table(const Machine& table);

  // True if `table` is no log member, or is verified and durably holds the log through `index`.
  bool has_log_caught_up(const Machine& table, std::uint64_t index) const;
  // True if each shard of which `table` is a replica or a move's target is durable there, through `index`.
  bool have_rows_caught_up(const Machine& table, std::uint64_t index) const;
  std::string describe_tables() const;

 private:
  struct TableView {
    std::unique_ptr<Link> log_link;
    std::unique_ptr<Link> shard_link;
    proto::LogStatus log_status;
    proto::ShardStatus shard_status;
    std::shared_ptr<const proto::Topology> followed_topology;  // After a fork, it is not that of the other tables.
    std::uint64_t followed_bytes = 0;
    bool needs_initialization = false;
  };

  void poll_table(TableView& view);
  void handle_records(const std::string& name, TableView& view, proto::FollowBatch& batch);
  void adopt_topology(const proto::Topology& topology);

  SimulatedCluster& cluster_;
  checker::History& history_;
  SimulatedHost host_;
  EventLoop& loop_;
  std::map<std::string, TableView> views_;
  std::map<std::uint64_t, std::unique_ptr<Link>> request_links_;
  std::uint64_t request_count_ = 0;
  std::unique_ptr<Timer> poll_timer_;
  proto::Topology topology_;
  std::function<Result<void>(const proto::Topology&)> topology_check_;
  Result<void> topology_check_result_;
  std::map<std::uint64_t, LogRecordPtr> committed_records_;
  std::uint64_t commit_index_ = 0;
  Machine* leader_ = nullptr;
  std::uint64_t leader_epoch_ = 0;
};

}  // namespace tillerkv::simulation
