#pragma once

#include <span>
#include <vector>

#include "protocol/failure_domains.h"
#include "table/placement/cluster_view.h"
#include "table/placement/status_sizes.h"

namespace tillerkv {

// Shares of the user rows, of the system rows and of the total load. They are balanced separately, so that a server
// cannot offset a high load with little data.
struct Weight {
  double size = 0;
  double system_size = 0;
  double load = 0;
  double bytes = 0;  // Of both kinds of rows. It is no share.

  Weight operator+(Weight other) const {
    return {size + other.size, system_size + other.system_size, load + other.load, bytes + other.bytes};
  }
  Weight operator-(Weight other) const {
    return {size - other.size, system_size - other.system_size, load - other.load, bytes - other.bytes};
  }
  double get_sum() const { return size + system_size + load; }
};

// Adds moves to a topology, and tracks the servers as they will be when all moves are complete. Every limit on
// concurrent copies applies to one server or one shard, so the rate of moves grows with the cluster.
class MovePlan {
 public:
  struct Server {
    // Returns the fraction of its disk that its rows would occupy with `added_bytes` more, or 0 if that is unknown.
    double get_fill(double added_bytes = 0) const {
      return capacity_bytes == 0 ? 0 : (weight.bytes + added_bytes) / capacity_bytes;
    }

    const std::string& name;
    const ServerView& state;
    int domain = 0;
    bool is_eligible = false;
    bool is_down = false;
    bool is_draining = false;
    bool is_leaving = false;
    bool is_log_only = false;
    bool has_spare_disk = false;
    double capacity_bytes = 0;
    // Servers hold equal shares of the rows up to this fill. It rises once the disks that can take its shards fill up.
    double max_fill = 0;
    bool is_small = false;  // An equal share would exceed max_fill.
    Weight weight;
    int inbound_copy_count = 0;
    std::uint64_t inbound_bytes = 0;
    int outbound_copy_count = 0;     // Copies of the shards that are leaving this server.
    int shared_copy_count = 0;       // Copies that this server or another replica of the shard serves.
    std::vector<int> shard_indexes;  // Of its replicas that were not outgoing.
  };

  // `next` has the servers and the shard ranges of view.topology, to which `domains` and `usage` refer.
  MovePlan(const ClusterView& view, const FailureDomains& domains, std::span<const ShardUsage> usage,
           proto::Topology& next);

  const ClusterView& get_view() const { return view_; }
  const FailureDomains& get_domains() const { return domains_; }
  std::span<const ShardUsage> get_usage() const { return usage_; }
  int get_shard_count() const { return next_.shards_size(); }
  const proto::Shard& get_shard(int index) const { return next_.shards(index); }
  Weight get_weight(int index) const { return weights_[index]; }
  std::span<const Server> get_servers() const { return servers_; }
  const Server& get_server(std::string_view name) const { return servers_[domains_.get_server_index(name)]; }

  // Whether the replicas of shard `index` can serve a further copy now.
  bool can_serve_copy(int index, bool is_rebuild) const;
  // Whether the working replica `source` can start to leave shard `index` now.
  bool can_move_replica(int index, const Server& source) const;
  bool can_receive_copy(const Server& target) const {
    return target.is_eligible && target.inbound_copy_count < view_.options.max_copies_per_server;
  }
  // Whether `target` lacks shard `index`, and has space for it.
  bool can_hold_shard(const Server& target, int index) const;
  // The same while it receives its other copies.
  bool can_copy_shard(const Server& target, int index) const;
  // Whether `target` can take shard `index` without having to give up another soon.
  bool stays_within_max_fill(const Server& target, int index) const;
  // Whether shard `index` has as many failure domains after a move from `source` to `target`.
  bool keeps_domains(int index, const Server& source, const Server& target) const;

  // `source` is null for an additional replica. `reason` is logged.
  void start_move(int index, const Server* source, const Server& target, std::string_view reason);
  void replace_source(int index, const Server& old_source, const Server& new_source);
  void replace_target(int index, const Server& old_target, const Server& new_target);

 private:
  Server& get_mutable_server(std::string_view name) { return servers_[domains_.get_server_index(name)]; }
  bool is_copying(int index, const std::string& target) const;
  void set_max_fills();
  void add_incoming(int index, const std::string& target);

  const ClusterView& view_;
  const FailureDomains& domains_;
  std::span<const ShardUsage> usage_;
  proto::Topology& next_;
  StatusSizes status_sizes_;
  std::vector<Weight> weights_;
  std::vector<Server> servers_;
};

}  // namespace tillerkv
