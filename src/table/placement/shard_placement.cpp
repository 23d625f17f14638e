#include "table/placement/shard_placement.h"

#include <xxhash.h>

#include <algorithm>
#include <numeric>

#include "common/logging.h"
#include "common/test_hooks.h"
#include "table/placement/name_list.h"
#include "table/placement/status_sizes.h"

namespace tillerkv {
namespace {

// A shard below this fraction of the mean weight is not worth a move for balance.
constexpr double kMinRelativeWeight = 0.1;
// Free bytes that a server needs for each byte that it copies: the rows, and their first compaction.
constexpr std::uint64_t kCopySpaceFactor = 2;
// Several times the timeout of a copy's read.
constexpr Duration kMinCopyStallTimeout = 30s;

// Shares of the total size and of the total load. They are balanced separately, so that a server cannot offset
// a high load with little data.
struct Weight {
  double size = 0;
  double load = 0;

  Weight operator+(Weight other) const { return {size + other.size, load + other.load}; }
  Weight operator-(Weight other) const { return {size - other.size, load - other.load}; }
  double get_sum() const { return size + load; }
};

double compute_dot_product(Weight left, Weight right) { return left.size * right.size + left.load * right.load; }

// Returns a deterministic pseudo-random factor in [1, 1.5). Equally loaded servers would otherwise make equal choices
// and form fixed groups of three, and a lost server would be rebuilt from only two peers.
double compute_jitter_factor(int shard_index, std::string_view source, std::string_view target) {
  const std::uint64_t seed = XXH3_64bits_withSeed(source.data(), source.size(), shard_index);
  return 1 + static_cast<double>(XXH3_64bits_withSeed(target.data(), target.size(), seed) % 1024) / 2048;
}

// Compaction and the history need free space of about half of the rows.
bool has_spare_disk(const ServerView& server) {
  return !server.status || server.status->free_disk_bytes() == 0 ||
         server.status->free_disk_bytes() > server.status->disk_bytes() / 2;
}

// Returns the outgoing replicas that are least (`min`) and most (`max`) useful to keep. Requires an outgoing replica.
auto rank_outgoing(const ClusterView& view, const proto::Shard& shard, int index) {
  return std::ranges::minmax(shard.outgoing(), std::less<>(), [&](const std::string& name) {
    return std::tuple(!view.is_down(name), !view.is_draining(name), view.has_durable_copy(name, index));
  });
}

void cancel_move(const ClusterView& view, proto::Shard& shard, int index, const std::string& target) {
  count_probe("shard_move_canceled");
  LOG_INFO("canceling the move of shard {} to {}", quote_key(shard.begin()), target);
  remove_name(*shard.mutable_incoming(), target);
  if (shard.outgoing_size() > shard.incoming_size()) {
    remove_name(*shard.mutable_outgoing(), rank_outgoing(view, shard, index).max);
  }
}

void complete_move_if_ready(const ClusterView& view, proto::Shard& shard, int index, const std::string& target) {
  const ServerView& server = view.get_server(target);
  // A server that has flushed less than the log has discarded would lose the shard in a restart.
  if (!view.has_durable_copy(target, index) || !server.is_healthy || server.status->flushed_index() < view.trim_index) {
    return;
  }
  if (shard.replicas_size() >= kShardReplicaCount && !shard.outgoing().empty()) {
    const std::string source = rank_outgoing(view, shard, index).min;
    if (!view.is_down(source) && !view.find_report(target, index)->has_full_history()) return;
    count_probe(view.is_down(source) ? "shard_replica_rebuilt" : "shard_replica_moved");
    LOG_INFO("shard {} has moved from {} to {}", quote_key(shard.begin()), source, target);
    remove_name(*shard.mutable_outgoing(), source);
    remove_name(*shard.mutable_replicas(), source);
  }
  remove_name(*shard.mutable_incoming(), target);
  shard.add_replicas(target);
}

// Starts moves, and tracks the servers as they will be when all moves are complete.
class MovePlanner {
 public:
  MovePlanner(const ClusterView& view, std::span<const ShardUsage> usage, proto::Topology& next)
      : view_(view), usage_(usage), next_(next), status_sizes_(next) {
    compute_weights();
    for (const proto::Server& server : next.servers()) {
      const std::string& name = server.name();
      servers_[name] = {.is_eligible = view.is_eligible(name),
                        .is_leaving = view.is_leaving(name),
                        .has_spare_disk = has_spare_disk(view.get_server(name))};
    }
    for (int index = 0; index < next.shards_size(); ++index) {
      const proto::Shard& shard = next.shards(index);
      for (const std::string& name : shard.replicas()) {
        if (contains_name(shard.outgoing(), name)) continue;
        servers_[name].weight = servers_[name].weight + weights_[index];
        servers_[name].shard_indexes.push_back(index);
      }
      for (const std::string& name : shard.incoming()) add_incoming(index, name);
    }
  }

  // A healthy target may reach no replica. Its successors are tried in cyclic order of their names, which reaches all.
  void replace_stalled_targets() {
    for (int index = 0; index < next_.shards_size(); ++index) {
      for (std::string& target : *next_.mutable_shards(index)->mutable_incoming()) {
        if (!is_copy_stalled(index, target)) continue;
        const std::string* successor = nullptr;
        for (const NamedServer& server : servers_) {
          if (!can_receive_copy(server.second) || is_assigned(index, server.first) || !can_hold_shard(server, index))
            continue;
          if (!successor || (*successor < target && server.first > target)) successor = &server.first;
        }
        if (!successor) continue;
        LOG_WARNING("{} copies no rows of shard {}; copying it to {} instead", target,
                    quote_key(next_.shards(index).begin()), *successor);
        target = *successor;
        status_sizes_.add_shard(target, index);
        add_incoming(index, target);
      }
    }
  }

  // Restores the replica count of each shard, not counting replicas on dead or draining servers.
  void start_repairs() {
    std::vector<int> indexes(next_.shards_size());
    std::iota(indexes.begin(), indexes.end(), 0);
    std::vector<std::ptrdiff_t> live_counts;
    for (const proto::Shard& shard : next_.shards()) {
      live_counts.push_back(std::ranges::count_if(shard.replicas(), [&](auto& name) { return !view_.is_down(name); }));
    }
    std::ranges::sort(indexes, std::less<>(), [&](int index) { return std::pair(live_counts[index], index); });
    for (const int index : indexes) {
      const proto::Shard& shard = next_.shards(index);
      if (shard.replicas_size() + shard.incoming_size() - shard.outgoing_size() < kShardReplicaCount) {
        start_repair(index, "");
      }
      for (const std::string& name : shard.replicas()) {
        if (servers_[name].is_leaving && !contains_name(shard.outgoing(), name)) start_repair(index, name);
      }
    }
  }

  void start_balancing() {
    if (!std::ranges::all_of(usage_, &ShardUsage::is_known)) return;
    while (copy_count_ < view_.options.max_copies_for_balance && start_balancing_move()) {
      count_probe("shard_move_for_balance");
    }
  }

 private:
  struct Server {
    bool is_eligible = false;
    bool is_leaving = false;
    bool has_spare_disk = false;
    Weight weight;
    int inbound_copy_count = 0;
    std::uint64_t inbound_bytes = 0;
    int shared_copy_count = 0;       // Copies that this server or another replica of the shard serves.
    std::vector<int> shard_indexes;  // Of its replicas that were not outgoing.
  };

  using NamedServer = std::pair<const std::string, Server>;

  struct Move {
    double score = 0;
    int shard_index = 0;
    const std::string* target = nullptr;
    bool is_for_size = false;
  };

  // The lower bounds of the totals keep the noise of a nearly empty or idle cluster from causing moves.
  void compute_weights() {
    double total_bytes = 0;
    double total_load = 0;
    for (const ShardUsage& shard : usage_) {
      total_bytes += static_cast<double>(shard.peak_size_bytes);
      total_load += shard.sustained_load;
    }
    total_bytes = std::max({total_bytes, static_cast<double>(view_.options.min_split_bytes), 1.0});
    total_load = std::max({total_load, static_cast<double>(view_.options.min_split_load * next_.servers_size()), 1.0});
    for (const ShardUsage& shard : usage_) {
      weights_.push_back({static_cast<double>(shard.peak_size_bytes) / total_bytes, shard.sustained_load / total_load});
      mean_shard_weight_ += weights_.back().get_sum() / static_cast<double>(usage_.size());
      mean_shard_size_ += weights_.back().size / static_cast<double>(usage_.size());
    }
  }

  // True if the sustained load understates the shard's weight, as in the first seconds of writes in key order.
  bool is_load_rising(int index) const {
    const ShardUsage& shard = usage_[index];
    return shard.load >= view_.options.min_split_load && static_cast<double>(shard.load) > 2 * shard.sustained_load;
  }

  // True if the shard must leave a draining server, and nothing makes that urgent.
  bool is_routine_drain(int index) const {
    const NameList& replicas = next_.shards(index).replicas();
    return std::ranges::any_of(replicas, [&](auto& name) { return servers_.at(name).is_leaving; }) &&
           std::ranges::all_of(replicas, [&](auto& name) { return view_.get_server(name).is_healthy; });
  }

  void add_incoming(int index, const std::string& name) {
    servers_[name].weight = servers_[name].weight + weights_[index];
    // A complete copy that only waits for its history to fill causes no copy traffic.
    if (view_.has_durable_copy(name, index) || view_.is_down(name)) return;
    ++copy_count_;
    drain_copy_count_ += is_routine_drain(index);
    ++servers_[name].inbound_copy_count;
    servers_[name].inbound_bytes += usage_[index].size_bytes;
    for (const std::string& replica : next_.shards(index).replicas()) ++servers_[replica].shared_copy_count;
  }

  bool can_serve_copy(int index, bool is_rebuild = false) const {
    // A copy may lack a snapshot that was opened while it ran. Moves therefore copy a shard in turn, which leaves
    // the snapshot on two replicas. Redundancy of the newest rows comes first, so rebuilds leave it on one.
    const auto is_copying = [&](const std::string& name) {
      return !view_.has_durable_copy(name, index) && !view_.is_down(name);
    };
    if (std::ranges::count_if(next_.shards(index).incoming(), is_copying) >=
        (is_rebuild ? kShardReplicaCount - 1 : 1)) {
      return false;
    }
    const int limit = view_.options.max_copies_per_server * kShardReplicaCount;
    return usage_[index].is_known && std::ranges::all_of(next_.shards(index).replicas(), [&](const std::string& name) {
             return view_.is_down(name) || servers_.at(name).shared_copy_count < limit;
           });
  }

  // A snapshot can open at a past version after a copy has ended. The last replica with the full history therefore
  // stays until another one has it; its own copy then includes the snapshots opened before. Redundancy comes first if
  // no other replica works.
  bool can_move_replica(int index, const std::string& source) const {
    const proto::Shard& shard = next_.shards(index);
    bool has_other_replica = false;
    for (const std::string& name : shard.replicas()) {
      if (name == source || view_.is_down(name)) continue;
      const proto::ShardReport* report = view_.find_report(name, index);
      if (report && report->has_full_history() && !contains_name(shard.outgoing(), name)) return true;
      has_other_replica = true;
    }
    return !has_other_replica;
  }

  // Without a healthy source, the partial copy may hold rows that no replica can read.
  bool is_copy_stalled(int index, const std::string& target) const {
    const proto::ShardReport* const report = view_.find_report(target, index);
    return report != nullptr && report->readable_from() == 0 &&
           view_.get_server(target).copy_stall_duration >=
               std::max(view_.options.dead_server_timeout, kMinCopyStallTimeout) &&
           std::ranges::any_of(next_.shards(index).replicas(), [&](const std::string& name) {
             return view_.get_server(name).is_healthy && view_.has_durable_copy(name, index);
           });
  }

  bool can_receive_copy(const Server& server) const {
    return server.is_eligible && server.inbound_copy_count < view_.options.max_copies_per_server;
  }

  // A copy that fills its target's disk would take all of that server's shards out of service.
  bool has_disk_space(const NamedServer& target, int index) const {
    const auto& status = view_.get_server(target.first).status;
    if (!status || status->free_disk_bytes() == 0) return true;
    return status->free_disk_bytes() > kCopySpaceFactor * (target.second.inbound_bytes + usage_[index].size_bytes);
  }

  bool can_hold_shard(const NamedServer& target, int index) const {
    return has_disk_space(target, index) && status_sizes_.can_add_shard(target.first, index);
  }

  bool is_assigned(int index, const std::string& name) const { return is_shard_assigned(next_.shards(index), name); }

  // `source` is empty for an additional replica.
  void start_move(int index, const std::string& source, const std::string& target, std::string_view reason) {
    proto::Shard& shard = *next_.mutable_shards(index);
    LOG_INFO("copying shard {} of {} bytes to {}{}{}, for {}", quote_key(shard.begin()), usage_[index].size_bytes,
             target, source.empty() ? "" : " to replace ", source, reason);
    shard.add_incoming(target);
    status_sizes_.add_shard(target, index);
    add_incoming(index, target);
    if (source.empty()) return;
    shard.add_outgoing(source);
    servers_[source].weight = servers_[source].weight - weights_[index];
  }

  void start_repair(int index, const std::string& source) {
    const bool is_rebuild = source.empty() || view_.is_down(source);
    if (!can_serve_copy(index, is_rebuild) || (!is_rebuild && !can_move_replica(index, source))) return;
    if (drain_copy_count_ >= view_.options.max_copies_for_drain && is_routine_drain(index)) return;
    const auto get_rank = [](const Server& server) {
      return std::pair(!server.has_spare_disk, server.weight.get_sum());
    };
    const NamedServer* target = nullptr;
    for (const NamedServer& candidate : servers_) {
      if (!can_receive_copy(candidate.second) || is_assigned(index, candidate.first)) continue;
      if (!can_hold_shard(candidate, index)) continue;
      if (!target || get_rank(candidate.second) < get_rank(target->second)) target = &candidate;
    }
    if (target) start_move(index, source, target->first, "redundancy");
  }

  // Improves `best` with the moves from `source` to `target`. A move must not reverse their difference in the
  // direction of the shard's weight. It then lowers the sum of the squared weights by its gain, so balancing ends.
  void find_best_move(const NamedServer& source, const NamedServer& target, Weight mean, double tolerance,
                      Move& best) const {
    const Weight difference = source.second.weight - target.second.weight;
    const bool is_overloaded = source.second.weight.load > view_.options.overload_factor * mean.load;
    if (difference.size <= tolerance && !is_overloaded) return;
    if (!can_receive_copy(target.second) || !target.second.has_spare_disk) return;
    for (const int index : source.second.shard_indexes) {
      if (is_load_rising(index)) continue;
      const Weight weight = weights_[index];
      // Otherwise a server whose size is just beyond the tolerance would move shards for the noise in its load.
      const bool is_for_size = difference.size > tolerance && weight.size >= kMinRelativeWeight * mean_shard_size_ &&
                               weight.size < difference.size;
      if (!is_for_size && !is_overloaded) continue;
      const double projection = compute_dot_product(weight, difference);
      const double gain = projection - compute_dot_product(weight, weight);
      if (gain < projection / 2 || projection <= tolerance * weight.get_sum() || usage_[index].is_oversized) continue;
      const double score = gain * compute_jitter_factor(index, source.first, target.first);
      if (score <= best.score) continue;
      // Waiting for a server below the mean avoids moving the shard twice.
      if (weight.get_sum() < kMinRelativeWeight * mean_shard_weight_ ||
          compute_dot_product(weight, target.second.weight - mean) > 0)
        continue;
      if (contains_name(next_.shards(index).outgoing(), source.first) || is_assigned(index, target.first)) continue;
      if (!can_move_replica(index, source.first)) continue;
      if (can_serve_copy(index) && can_hold_shard(target, index)) best = {score, index, &target.first, is_for_size};
    }
  }

  bool start_balancing_move() {
    // A full server cannot take a shard back, so a move from it uses up a target that a drain may need.
    const bool has_spare_server = std::ranges::count_if(servers_, [](const NamedServer& server) {
                                    return server.second.is_eligible;
                                  }) > kShardReplicaCount;
    std::vector<const NamedServer*> sources;
    Weight total;
    for (const NamedServer& server : servers_) {
      // A server that lags is no target, but it is a source: it may lag because it holds too much.
      if (server.second.is_leaving || !view_.get_server(server.first).is_connected) continue;
      if (view_.get_server(server.first).is_disk_full && !has_spare_server) continue;
      sources.push_back(&server);
      total = total + server.second.weight;
    }
    if (sources.empty()) return false;
    std::ranges::sort(sources, std::greater<>(), [](const NamedServer* server) {
      return std::pair(server->second.weight.get_sum(), std::string_view(server->first));
    });
    const auto server_count = static_cast<double>(sources.size());
    const Weight mean{total.size / server_count, total.load / server_count};
    const double tolerance = view_.options.balance_tolerance * kShardReplicaCount / server_count;
    for (const NamedServer* source : sources) {
      Move best;
      for (const NamedServer* target : sources) find_best_move(*source, *target, mean, tolerance, best);
      if (!best.target) continue;
      start_move(best.shard_index, source->first, *best.target, best.is_for_size ? "size" : "load");
      return true;
    }
    return false;
  }

  const ClusterView& view_;
  std::span<const ShardUsage> usage_;
  proto::Topology& next_;
  StatusSizes status_sizes_;
  std::vector<Weight> weights_;
  double mean_shard_weight_ = 0;
  double mean_shard_size_ = 0;
  int copy_count_ = 0;
  int drain_copy_count_ = 0;
  std::map<std::string, Server> servers_;
};

}  // namespace

void cancel_moves_from(const ClusterView& view, const std::string& source, proto::Topology& next) {
  for (int index = 0; index < next.shards_size(); ++index) {
    proto::Shard& shard = *next.mutable_shards(index);
    if (!contains_name(shard.outgoing(), source)) continue;
    remove_name(*shard.mutable_outgoing(), source);
    if (shard.incoming().empty()) continue;
    const std::string target = std::ranges::min(shard.incoming(), std::less<>(), [&](const std::string& name) {
      return std::pair(!view.is_down(name), view.has_durable_copy(name, index));
    });
    cancel_move(view, shard, index, target);
  }
}

std::string find_filling_source(const ClusterView& view) {
  std::map<std::string_view, std::uint64_t> sizes;
  std::uint64_t total_bytes = 0;
  for (const auto& [name, server] : view.servers) {
    if (!server.status) continue;
    for (const proto::ShardReport& report : server.status->shards()) sizes[name] += report.size_bytes();
    total_bytes += sizes[name];
  }
  // The disk of a server with an ordinary share fills through compaction or copies, which slower commits do not
  // relieve.
  const auto is_filling = [&](const std::string& name) {
    return view.get_server(name).is_disk_filling && sizes[name] > 2 * total_bytes / view.servers.size();
  };
  for (const proto::Shard& shard : view.topology->shards()) {
    const auto source = std::ranges::find_if(shard.outgoing(), is_filling);
    if (source == shard.outgoing().end()) continue;
    if (2 * std::ranges::count_if(shard.replicas(), is_filling) > shard.replicas_size()) return *source;
  }
  return "";
}

void plan_shard_placement(const ClusterView& view, std::span<const ShardUsage> usage, proto::Topology& next) {
  for (int index = 0; index < next.shards_size(); ++index) {
    for (const std::string& target : view.topology->shards(index).incoming()) {
      if (view.is_leaving(target)) {
        cancel_move(view, *next.mutable_shards(index), index, target);
      } else {
        complete_move_if_ready(view, *next.mutable_shards(index), index, target);
      }
    }
  }
  MovePlanner planner(view, usage, next);
  planner.replace_stalled_targets();
  planner.start_repairs();
  planner.start_balancing();
}

}  // namespace tillerkv
