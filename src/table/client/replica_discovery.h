#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "protocol/conversions.h"
#include "protocol/link.h"
#include "protocol/topology.h"
#include "table/client/node_introducer.h"

namespace tillerkv {

// A process's view of the table service: links to the log replicas, and what their notices report. It selects one
// process for each name, and passes evidence of a fork between the replicas.
class ReplicaDiscovery {
 public:
  // All are optional.
  struct Handlers {
    // A notice arrived, or a link closed.
    std::function<void()> handle_change;
    // The link to replica `name` opened, closed, or leads to another process; messages in flight were lost.
    std::function<void(const std::string& name)> handle_link_reset;
    // Any message other than a notice.
    std::function<Result<void>(const std::string& name, proto::Message&)> handle_message;
  };

  struct Replica {
    std::unique_ptr<Link> link;
    std::string name;  // Empty while the link is closed.
    Instant open_time;
    bool has_notice = false;    // False while the link is closed, or may lead to another instance.
    proto::LogNotice notice;    // Without topology; with the latest presence.
    TopologyPtr topology;       // The last that the replica sent, which is the base of its next difference.
    bool is_only_seed = false;  // No topology or election has asked for this link.
  };

  // `seed_addresses` are table servers. The other log replicas are found from the topology. While the lease is
  // held, a node closes its links to the seeds that hold no log, whose traffic would grow with nodes times servers.
  ReplicaDiscovery(EventLoop& loop, Identity identity, bool is_node, const std::vector<std::string>& seed_addresses,
                   Handlers handlers);

  // The newest topology that is known to be committed; null before the first notice that has one.
  const TopologyPtr& get_topology() const { return topology_; }
  const CommitPoint& get_commit_point() const { return commit_point_; }
  // The newest committed point that any process has reported, which the reachable log replicas may lack.
  const CommitPoint& get_known_point() const { return known_point_; }
  // Reports a committed point from another source than a notice.
  void add_known_point(const CommitPoint& point);
  // `point` is the newest that this loop's owner knows. It must outlive this object.
  void observe_point(const CommitPoint& point) { observed_point_ = &point; }
  // The index of that point or of get_commit_point, whichever is higher.
  std::uint64_t get_newest_index() const { return std::max(observed_point_->index, commit_point_.index); }
  // Compares the committed `point` with the known history, and extends that. The next report carries it.
  void merge_point(const CommitPoint& point);
  // Returns the address at which table server `name` listens now, or an empty string.
  std::string find_address(std::string_view name) const;
  // The same, or else the address in `server`.
  std::string resolve_address(const proto::Server& server) const;
  // The highest index through which a connected log replica has discarded records.
  std::uint64_t get_highest_base_index() const;
  // The same for the records that one has discarded or may discard.
  std::uint64_t get_highest_trim_index() const;
  // Of the connected log members; 0 if there is none.
  std::uint64_t get_lowest_retention_bytes() const;
  // The longest LeaseExtension of a connected log member.
  Duration get_lease_extension() const;
  // The table servers, in the topology or not, that are connected to some log replica. Sorted by name.
  std::vector<proto::Server> get_present_servers() const;
  // The connected table servers that do not count: another process has the name, or another disk is bound to it.
  std::vector<proto::Server> get_ignored_servers() const;
  const std::vector<std::string>& get_seed_addresses() const { return seed_addresses_; }
  // Those at which a table server of this cluster instance has answered.
  const std::set<std::string>& get_reached_seed_addresses() const { return reached_seed_addresses_; }
  // The same of all processes, until a committed topology has them.
  const std::set<std::string>& get_reported_seed_addresses() const { return reported_seed_addresses_; }
  // The nodes that are connected to some log replica. Sorted. Empty until this process has joined a cluster.
  std::vector<std::string> get_node_addresses() const;

  // By address.
  const std::map<std::string, Replica>& get_replicas() const { return replicas_; }
  // Returns null unless a link to `name` is open. Of several processes with that name, it prefers the bound disk.
  const Replica* find_replica(std::string_view name) const;
  // Whether `replica` still receives the log, as far as this process knows.
  bool is_log_member(const Replica& replica) const;
  // Drops `message` unless the link to `name` is open.
  void send_message(std::string_view name, const proto::Message& message) const;
  // Opens links to the log members and the learner of `topology`, which need not be committed.
  void connect_members(const proto::Topology& topology);
  // Connects to the seeds, the servers of `topology`, and every table server that a log replica reports as running.
  void connect_all_servers(const proto::Topology& topology);

  const Identity& get_identity() const { return identity_; }

 private:
  void add_replica(const std::string& address, bool is_only_seed = false);
  const proto::Presence& get_presence(const Replica& replica) const;
  void handle_tick();
  void connect_own_subscribers();
  bool is_refused_by_log_quorum() const;
  void update_seed_links();
  Result<void> handle_notice(Replica& replica, proto::LogNotice& notice);
  void adopt_notice(Replica& replica, const TopologyPtr& topology);
  void update_cluster_size() const;
  bool may_join_cluster(const Replica& replica, const proto::Topology& topology) const;
  bool may_belong_to_other_instance(const Replica& replica) const;
  void select_replicas();
  // Returns a higher rank for a process that the topology identifies more exactly.
  int rank_replica(const Replica& replica) const;
  // Returns the present server with `name`, preferably with the bound disk, or null.
  const proto::Server* find_present_server(std::string_view name) const;
  bool has_bound_disk(const proto::Server& present_server) const;
  void record_fork(const std::string& reason);
  void send_history_report() const;

  EventLoop& loop_;
  Identity identity_;
  bool is_node_;
  Handlers handlers_;
  std::map<std::string, Replica> replicas_;
  std::map<std::string, const Replica*, std::less<>> selected_replicas_;  // By name; their links are open.
  TopologyPtr topology_;
  CommitPoint commit_point_;
  CommitPoint known_point_;
  const CommitPoint* observed_point_ = &commit_point_;
  std::vector<std::string> seed_addresses_;
  std::set<std::string> reached_seed_addresses_;
  std::set<std::string> reported_seed_addresses_;
  bool was_lease_held_ = true;  // At the last update_seed_links.
  Instant report_time_;         // Of the next periodic HistoryReport.
  NodeIntroducer introducer_;
  std::unique_ptr<Timer> tick_timer_;
};

}  // namespace tillerkv
