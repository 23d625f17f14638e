#include "store/management/shard_placement.h"

#include <algorithm>
#include <numeric>

#include "common/logging.h"
#include "common/test_hooks.h"
#include "store/management/name_list.h"

namespace tillerkv {
namespace {

// A shard below this fraction of the mean weight is not worth a move for balance.
constexpr double kMinRelativeWeight = 0.1;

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
      : view_(view), usage_(usage), next_(next) {
    compute_weights();
    for (const proto::Server& server : next.servers()) {
      const std::string& name = server.name();
      servers_[name] = {.is_eligible = view.is_eligible(name), .is_leaving = view.is_leaving(name)};
    }
    for (int index = 0; index < next.shards_size(); ++index) {
      const proto::Shard& shard = next.shards(index);
      for (const std::string& name : shard.replicas()) {
        if (contains_name(shard.outgoing(), name)) continue;
        servers_[name].weight += weights_[index];
        servers_[name].shard_indexes.push_back(index);
      }
      for (const std::string& name : shard.incoming()) add_incoming(index, name);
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
    while (start_balancing_move()) count_probe("shard_move_for_balance");
  }

 private:
  struct Server {
    bool is_eligible = false;
    bool is_leaving = false;
    double weight = 0;
    int inbound_copy_count = 0;
    int shared_copy_count = 0;       // Copies that this server or another replica of the shard serves.
    std::vector<int> shard_indexes;  // Of its replicas that were not outgoing.
  };

  // A weight is the shard's share of the size plus its share of the load. The lower bounds of the totals keep the
  // noise of a nearly empty or idle cluster from causing moves.
  void compute_weights() {
    double total_bytes = 0;
    double total_load = 0;
    for (const ShardUsage& shard : usage_) {
      total_bytes += static_cast<double>(shard.size_bytes);
      total_load += static_cast<double>(shard.load);
    }
    total_bytes = std::max({total_bytes, static_cast<double>(view_.options.min_split_bytes), 1.0});
    total_load = std::max({total_load, static_cast<double>(view_.options.min_split_load * next_.servers_size()), 1.0});
    for (const ShardUsage& shard : usage_) {
      weights_.push_back(static_cast<double>(shard.size_bytes) / total_bytes +
                         static_cast<double>(shard.load) / total_load);
      mean_shard_weight_ += weights_.back() / static_cast<double>(usage_.size());
    }
  }

  void add_incoming(int index, const std::string& name) {
    servers_[name].weight += weights_[index];
    // A complete copy that only waits for its history to fill causes no copy traffic.
    if (view_.has_durable_copy(name, index) || view_.is_down(name)) return;
    ++servers_[name].inbound_copy_count;
    for (const std::string& replica : next_.shards(index).replicas()) ++servers_[replica].shared_copy_count;
  }

  bool can_serve_copy(int index) const {
    const int limit = view_.options.max_copies_per_server * kShardReplicaCount;
    return usage_[index].is_known && std::ranges::all_of(next_.shards(index).replicas(), [&](const std::string& name) {
             return view_.is_down(name) || servers_.at(name).shared_copy_count < limit;
           });
  }

  bool can_receive_copy(const Server& server) const {
    return server.is_eligible && server.inbound_copy_count < view_.options.max_copies_per_server;
  }

  bool is_assigned(int index, const std::string& name) const {
    return contains_name(next_.shards(index).replicas(), name) || contains_name(next_.shards(index).incoming(), name);
  }

  // `source` is empty for an additional replica.
  void start_move(int index, const std::string& source, const std::string& target) {
    proto::Shard& shard = *next_.mutable_shards(index);
    LOG_INFO("copying shard {} of {} bytes to {}{}{}", quote_key(shard.begin()), usage_[index].size_bytes, target,
             source.empty() ? "" : " to replace ", source);
    shard.add_incoming(target);
    add_incoming(index, target);
    if (source.empty()) return;
    shard.add_outgoing(source);
    servers_[source].weight -= weights_[index];
  }

  // Returns the eligible servers by ascending weight.
  std::vector<std::string> rank_servers() const {
    std::vector<std::string> names;
    for (const auto& [name, server] : servers_) {
      if (server.is_eligible) names.push_back(name);
    }
    std::ranges::sort(names, std::less<>(),
                      [&](const std::string& name) { return std::tie(servers_.at(name).weight, name); });
    return names;
  }

  void start_repair(int index, const std::string& source) {
    if (!can_serve_copy(index)) return;
    const std::pair<const std::string, Server>* target = nullptr;
    for (const auto& candidate : servers_) {
      if (!can_receive_copy(candidate.second) || is_assigned(index, candidate.first)) continue;
      if (!target || candidate.second.weight < target->second.weight) target = &candidate;
    }
    if (target) start_move(index, source, target->first);
  }

  // Returns the heaviest shard that can move without making `target` heavier than `source`, or -1. Each such move
  // lowers the sum of the squared weights, so balancing ends, and no shard moves back.
  int choose_shard(const std::string& source, const std::string& target) const {
    const double max_weight = (servers_.at(source).weight - servers_.at(target).weight) / 2;
    double best_weight = kMinRelativeWeight * mean_shard_weight_;
    int best_index = -1;
    for (const int index : servers_.at(source).shard_indexes) {
      if (weights_[index] <= best_weight || weights_[index] > max_weight) continue;
      if (contains_name(next_.shards(index).outgoing(), source) || is_assigned(index, target)) continue;
      if (!can_serve_copy(index)) continue;
      best_weight = weights_[index];
      best_index = index;
    }
    return best_index;
  }

  bool start_balancing_move() {
    const std::vector<std::string> names = rank_servers();
    double total_weight = 0;
    for (const std::string& name : names) total_weight += servers_[name].weight;
    for (auto source = names.rbegin(); source != names.rend(); ++source) {
      const double tolerance = view_.options.balance_tolerance * total_weight / static_cast<double>(names.size());
      for (const std::string& target : names) {
        if (servers_[*source].weight - servers_[target].weight <= tolerance) break;
        // Waiting for the lightest servers avoids moving a shard twice.
        if (servers_[target].weight > total_weight / static_cast<double>(names.size())) break;
        if (!can_receive_copy(servers_[target])) continue;
        if (const int index = choose_shard(*source, target); index >= 0) {
          start_move(index, *source, target);
          return true;
        }
      }
    }
    return false;
  }

  const ClusterView& view_;
  std::span<const ShardUsage> usage_;
  proto::Topology& next_;
  std::vector<double> weights_;
  double mean_shard_weight_ = 0;
  std::map<std::string, Server> servers_;
};

}  // namespace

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
  planner.start_repairs();
  planner.start_balancing();
}

}  // namespace tillerkv
