#include "table/placement/shard_balancing.h"

#include <xxhash.h>

#include <algorithm>
#include <optional>
#include <queue>

#include "common/test_hooks.h"
#include "protocol/import_jobs.h"

namespace tillerkv {
namespace {

using Server = MovePlan::Server;

// A shard below this fraction of the mean weight is not worth a move for balance.
constexpr double kMinRelativeWeight = 0.1;
// A move is the best one to this many of the targets that can take a shard of its source.
constexpr int kSampledTargetCount = 24;
// A shard moves for its load only if the copy costs no more than this many seconds of its operations, at about 1 KiB
// each. A server that is not busy gains nothing yet, so its shard must also have a part of min_split_load.
constexpr double kBytesPerOperation = 1024;
constexpr double kMaxCopySecondsIfBusy = 900;
constexpr double kMaxCopySecondsIfNotBusy = 1;
constexpr double kMinSplitLoadFractionIfNotBusy = 0.25;
// A server gives up shards above this much more than its max_fill, to disks that then stay as far below it.
constexpr double kFillHysteresis = 0.05;

double compute_dot_product(Weight left, Weight right) { return left.size * right.size + left.load * right.load; }

// Returns a deterministic pseudo-random factor in [1, 1.5). Equally loaded servers would otherwise make equal choices
// and form fixed groups of three, and a lost server would be rebuilt from only two peers.
double compute_jitter_factor(int shard_index, std::string_view source, std::string_view target) {
  const std::uint64_t seed = XXH3_64bits_withSeed(source.data(), source.size(), shard_index);
  return 1 + static_cast<double>(XXH3_64bits_withSeed(target.data(), target.size(), seed) % 1024) / 2048;
}

class MeanWeight {
 public:
  void add_weight(Weight weight) {
    total_ = total_ + weight;
    ++count_;
    mean_ = {.size = total_.size / count_, .load = total_.load / count_};
  }
  Weight get_mean() const { return mean_; }

 private:
  Weight total_;
  Weight mean_;
  int count_ = 0;
};

// Moves either the shards of system rows or the others. In its weights, `size` refers to that kind of rows.
class Balancer {
 public:
  Balancer(MovePlan& plan, bool is_for_system_rows)
      : plan_(plan),
        is_for_system_rows_(is_for_system_rows),
        options_(plan.get_view().options),
        domain_weights_(plan.get_domains().get_names().size()),
        movable_shards_(plan.get_servers().size()),
        is_moved_(plan.get_shard_count()) {
    for (int index = 0; index < plan.get_shard_count(); ++index) {
      if (is_own_shard(index)) shard_weight_.add_weight(get_weight(index));
    }
    // A full server cannot take a shard back, so a move from it uses up a target that a drain may need.
    const bool has_spare_server = std::ranges::count_if(plan.get_servers(), &Server::is_eligible) > kShardReplicaCount;
    for (const Server& server : plan.get_servers()) {
      // A server that lags is no target, but it is a source: it may lag because it holds too much.
      if (server.is_leaving || server.is_log_only || !server.state.is_connected ||
          (server.state.is_disk_full && !has_spare_server))
        continue;
      sources_.emplace(get_weight(server).get_sum(), &server);
      if (server.has_spare_disk && plan.can_receive_copy(server)) targets_.push_back(&server);
      if (server.is_small) continue;
      server_weight_.add_weight(get_weight(server));
      domain_weights_[server.domain].add_weight(get_weight(server));
    }
    std::ranges::stable_sort(targets_, {}, &Server::domain);
    min_tolerance_ =
        options_.balance_tolerance * kShardReplicaCount / std::max(1.0, static_cast<double>(sources_.size()));
  }

  // The heaviest server goes first. One without a move is not considered again in this round.
  void start_moves() {
    while (!sources_.empty() && !targets_.empty()) {
      const Server& source = *sources_.top().second;
      sources_.pop();
      const Move move = find_best_move(source);
      if (!move.target) continue;
      if (!plan_.can_move_replica(move.shard_index, source)) {
        movable_shards_[&source - plan_.get_servers().data()].reset();
        sources_.emplace(get_weight(source).get_sum(), &source);
        continue;
      }
      is_moved_[move.shard_index] = true;
      count_probe("shard_move_for_balance");
      plan_.start_move(move.shard_index, &source, *move.target, move.is_for_size ? "size" : "load");
      sources_.emplace(get_weight(source).get_sum(), &source);
      if (!plan_.can_receive_copy(*move.target)) std::erase(targets_, move.target);
    }
  }

 private:
  struct Move {
    double score = 0;
    int shard_index = 0;
    const Server* target = nullptr;
    bool is_for_size = false;
  };

  struct MovableShard {
    int index = 0;
    DomainList other_domains;  // Of the replicas that stay.
  };

  struct Imbalance {
    Weight difference;  // Between a source and a target.
    Weight mean;        // Of the servers that they are compared with.
    double tolerance = 0;
    bool is_overloaded = false;
  };

  bool is_own_shard(int index) const { return is_system_shard(plan_.get_shard(index)) == is_for_system_rows_; }
  Weight project_weight(Weight weight) const {
    return {.size = is_for_system_rows_ ? weight.system_size : weight.size, .load = weight.load};
  }
  Weight get_weight(int index) const { return project_weight(plan_.get_weight(index)); }
  Weight get_weight(const Server& server) const { return project_weight(server.weight); }

  bool is_load_worth_copy(const ShardUsage& usage, const Server& source) const {
    const auto& status = source.state.status;
    const bool is_busy = !source.state.is_healthy || (status && status->utilization() >= options_.busy_utilization);
    const double min_load = is_busy ? 0 : kMinSplitLoadFractionIfNotBusy * static_cast<double>(options_.min_split_load);
    return usage.sustained_load >= min_load &&
           static_cast<double>(usage.size_bytes) <=
               (is_busy ? kMaxCopySecondsIfBusy : kMaxCopySecondsIfNotBusy) * kBytesPerOperation * usage.sustained_load;
  }

  // Each of three zones holds all shards, however many servers it has, so a move within a zone refers to that zone's
  // mean.
  Imbalance compute_imbalance(const Server& source, const Server& target) const {
    const bool is_within_domain = source.domain == target.domain;
    const Weight mean = (is_within_domain ? domain_weights_[source.domain] : server_weight_).get_mean();
    return {
        .difference = get_weight(source) - get_weight(target),
        .mean = mean,
        .tolerance = std::max(min_tolerance_, options_.balance_tolerance * mean.size),
        .is_overloaded = !source.state.is_load_transient && source.weight.load > options_.overload_factor * mean.load};
  }

  std::vector<MovableShard> list_movable_shards(const Server& source) const {
    std::vector<MovableShard> shards;
    for (const int index : source.shard_indexes) {
      const ShardUsage& usage = plan_.get_usage()[index];
      if (!is_own_shard(index) || usage.merge_index) continue;
      // The sustained load then understates the shard's weight, as in the first seconds of writes in key order.
      const bool is_load_rising =
          usage.load >= options_.min_split_load && static_cast<double>(usage.load) > 2 * usage.sustained_load;
      const bool is_negligible = get_weight(index).get_sum() < kMinRelativeWeight * shard_weight_.get_mean().get_sum();
      if (is_load_rising || is_negligible || usage.is_oversized || !plan_.can_move_replica(index, source)) continue;
      if (std::ranges::binary_search(source.state.new_shard_begins, plan_.get_shard(index).begin())) continue;
      if (is_shard_reserved(*plan_.get_view().topology, index)) continue;
      shards.push_back({index, plan_.get_domains().list_final_domains(plan_.get_shard(index))});
      shards.back().other_domains.remove_domain(source.domain);
    }
    return shards;
  }

  // Returns a move without a target unless it is useful. A move must not reverse the difference of its servers in the
  // direction of the shard's weight. It then lowers the sum of the squared weights by its gain, so balancing ends.
  Move evaluate_move(int index, const Server& source, const Server& target, const Imbalance& imbalance) const {
    const Weight weight = get_weight(index);
    const bool is_for_size = imbalance.difference.size > imbalance.tolerance &&
                             weight.size < imbalance.difference.size &&
                             weight.size >= kMinRelativeWeight * shard_weight_.get_mean().size;
    const bool is_for_load = imbalance.is_overloaded && is_load_worth_copy(plan_.get_usage()[index], source);
    if ((!is_for_size && !is_for_load) || !plan_.stays_within_max_fill(target, index)) return {};
    const double projection = compute_dot_product(weight, imbalance.difference);
    const double gain = projection - compute_dot_product(weight, weight);
    if (gain < projection / 2 || projection <= imbalance.tolerance * weight.get_sum()) return {};
    // Waiting for a server below the mean avoids moving the shard twice.
    if (compute_dot_product(weight, get_weight(target) - imbalance.mean) > 0) return {};
    return {gain * compute_jitter_factor(index, source.name, target.name), index, &target, is_for_size};
  }

  Move find_best_move(const Server& source) {
    Move best;
    auto& shards = movable_shards_[&source - plan_.get_servers().data()];
    // Of the shards that may move to `domain`.
    std::vector<int> shard_indexes;
    int domain = -1;
    int sample_count = 0;
    for (std::size_t count = 0; count < targets_.size() && sample_count < kSampledTargetCount; ++count) {
      if (++target_index_ >= targets_.size()) target_index_ = 0;
      const Server& target = *targets_[target_index_];
      if (target.domain == domain && shard_indexes.empty()) continue;
      const Imbalance imbalance = compute_imbalance(source, target);
      if (imbalance.difference.size <= imbalance.tolerance && !imbalance.is_overloaded) continue;
      if (get_weight(target).size > imbalance.mean.size && target.weight.load >= imbalance.mean.load) continue;
      if (!shards) shards = list_movable_shards(source);
      if (shards->empty()) break;
      if (std::exchange(domain, target.domain) != target.domain)
        select_shards(*shards, source.domain, domain, shard_indexes);
      bool has_move = false;
      for (const int index : shard_indexes) {
        const Move move = evaluate_move(index, source, target, imbalance);
        if (move.score > best.score && plan_.can_copy_shard(target, index)) best = move;
        has_move = has_move || move.target != nullptr;
      }
      if (has_move && best.target) ++sample_count;
    }
    return best;
  }

  // Sets `indexes` to those of `shards` that lose no domain in a move from `source_domain` to `target_domain`.
  void select_shards(std::span<const MovableShard> shards, int source_domain, int target_domain,
                     std::vector<int>& indexes) const {
    indexes.clear();
    for (const auto& [index, domains] : shards) {
      if (!is_moved_[index] && domains.count_servers(target_domain) <= domains.count_servers(source_domain))
        indexes.push_back(index);
    }
  }

  MovePlan& plan_;
  bool is_for_system_rows_;
  const ManagementOptions& options_;
  MeanWeight shard_weight_;
  MeanWeight server_weight_;
  std::vector<MeanWeight> domain_weights_;
  // By server. Later moves can make an entry obsolete, so it is checked again before its move starts.
  std::vector<std::optional<std::vector<MovableShard>>> movable_shards_;
  std::vector<bool> is_moved_;  // By shard, in this round.
  double min_tolerance_ = 0;
  std::priority_queue<std::pair<double, const Server*>> sources_;
  std::vector<const Server*> targets_;  // Sorted by domain.
  std::size_t target_index_ = 0;        // Each search continues after the previous one.
};

// Moves the largest possible shard of `source` to the disk that is emptiest afterwards. Returns false if there is none.
bool relieve_disk(MovePlan& plan, const Server& source) {
  std::vector<int> indexes = source.shard_indexes;
  std::ranges::stable_sort(indexes, std::greater<>(), [&](int index) { return plan.get_weight(index).bytes; });
  for (const int index : indexes) {
    const double bytes = plan.get_weight(index).bytes;
    if (bytes < kMinRelativeWeight * source.weight.bytes / static_cast<double>(indexes.size())) break;
    if (!plan.can_move_replica(index, source) || is_shard_reserved(*plan.get_view().topology, index)) continue;
    const Server* best = nullptr;
    for (const Server& target : plan.get_servers()) {
      if (target.get_fill(bytes) < (best ? best->get_fill(bytes) : source.get_fill() - kFillHysteresis) &&
          target.capacity_bytes != 0 && target.has_spare_disk && plan.can_receive_copy(target) &&
          plan.keeps_domains(index, source, target) && plan.can_copy_shard(target, index)) {
        best = &target;
      }
    }
    if (!best) continue;
    count_probe("shard_move_for_space");
    plan.start_move(index, &source, *best, "space");
    return true;
  }
  return false;
}

// Moves one replica of shard `index` to a server of the shard with which it will merge.
void colocate_shard(MovePlan& plan, int index, const proto::Shard& other_shard) {
  const proto::Shard& shard = plan.get_shard(index);
  if (!shard.incoming().empty() || !other_shard.incoming().empty()) return;
  for (const std::string& source_name : shard.replicas()) {
    const Server& source = plan.get_server(source_name);
    if (contains_name(other_shard.replicas(), source_name) || !plan.can_move_replica(index, source)) continue;
    for (const std::string& target_name : other_shard.replicas()) {
      const Server& target = plan.get_server(target_name);
      if (plan.can_receive_copy(target) && plan.can_copy_shard(target, index) &&
          plan.stays_within_max_fill(target, index) && plan.keeps_domains(index, source, target)) {
        count_probe("shard_move_for_merge");
        return plan.start_move(index, &source, target, "a merge");
      }
    }
  }
}

}  // namespace

void start_balancing(MovePlan& plan) {
  if (!std::ranges::all_of(plan.get_usage(), &ShardUsage::is_known)) return;
  for (const Server& server : plan.get_servers()) {
    if (server.is_leaving || server.state.is_disk_full) continue;
    while (server.get_fill() > server.max_fill + kFillHysteresis &&
           server.outbound_copy_count < plan.get_view().options.max_copies_per_server && relieve_disk(plan, server)) {
    }
  }
  for (const bool is_for_system_rows : {true, false}) Balancer(plan, is_for_system_rows).start_moves();
  for (int index = 0; index < plan.get_shard_count(); ++index) {
    if (const auto other_index = plan.get_usage()[index].merge_index)
      colocate_shard(plan, index, plan.get_shard(*other_index));
  }
}

}  // namespace tillerkv
