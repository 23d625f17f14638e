#include "table/placement/shard_boundaries.h"

#include <algorithm>
#include <limits>

#include "common/logging.h"
#include "common/test_hooks.h"
#include "protocol/cluster_version.h"
#include "protocol/import_jobs.h"
#include "table/placement/status_sizes.h"

namespace tillerkv {
namespace {

// A merged shard is this far below the split thresholds, so that it is not split again soon.
constexpr std::uint64_t kMergeDivisor = 4;
// For a merge, a peak counts up to this multiple of the size, so that an emptied shard waits for merge_delay alone.
constexpr std::uint64_t kMaxMergePeakFactor = 64;

// For the shards of system rows, instead of shards_per_server and min_split_bytes.
constexpr int kSystemShardsPerServer = 2;
constexpr std::uint64_t kSystemSplitDivisor = 4;
// The shards of a merge move to the replicas of the first one, unless another exceeds min_split_bytes divided by this.
constexpr std::uint64_t kNegligibleSizeDivisor = 16;

struct Thresholds {
  std::uint64_t get_size_bytes(const proto::Shard& shard) const {
    return is_system_shard(shard) ? std::min(system_size_bytes, size_bytes) : size_bytes;
  }

  std::uint64_t size_bytes = 0;
  std::uint64_t system_size_bytes = std::numeric_limits<std::uint64_t>::max();
  std::uint64_t load = std::numeric_limits<std::uint64_t>::max();
  // A hot spot that keeps moving, such as the tail of a queue, would otherwise be split without end.
  std::uint64_t max_shard_count_for_load = 0;
  // Merges end at this count.
  std::uint64_t min_shard_count = 0;
  bool separates_system_rows = false;
};

Thresholds compute_thresholds(const ClusterView& view, std::span<const ShardUsage> usage) {
  const ManagementOptions& options = view.options;
  const auto server_count = std::ranges::count_if(view.topology->servers(), [&](const proto::Server& server) {
    return can_receive_shards(server) && !view.is_dead(server.name());
  });
  std::uint64_t total_bytes = 0;
  std::uint64_t total_load = 0;
  std::uint64_t system_bytes = 0;
  for (int index = 0; index < std::ssize(usage); ++index) {
    total_bytes += usage[index].peak_size_bytes;
    total_load += usage[index].load;
    if (is_system_shard(view.topology->shards(index))) system_bytes += usage[index].peak_size_bytes;
  }
  const auto known_count = static_cast<std::uint64_t>(std::ranges::count_if(usage, &ShardUsage::is_known));
  const std::uint64_t estimated_bytes = total_bytes / std::max<std::uint64_t>(known_count, 1) * usage.size();
  const std::uint64_t max_bytes = std::max(options.max_shard_bytes, estimated_bytes / options.size_limit_shard_count);
  // The totals of a partial view are too low, and so would be the thresholds.
  if (server_count <= kShardReplicaCount || known_count < usage.size()) return {.size_bytes = max_bytes};
  const std::uint64_t target_count =
      std::max<std::int64_t>(server_count * options.shards_per_server / kShardReplicaCount, 1);
  const std::uint64_t size_bytes =
      std::min(std::max({total_bytes / target_count, options.min_split_bytes, std::uint64_t{1}}), max_bytes);
  const std::uint64_t system_count = server_count * kSystemShardsPerServer / kShardReplicaCount;
  return {.size_bytes = size_bytes,
          .system_size_bytes =
              std::max({system_bytes / system_count, options.min_split_bytes / kSystemSplitDivisor, std::uint64_t{1}}),
          .load = std::max(2 * total_load / target_count, options.min_split_load),
          .max_shard_count_for_load = 4 * std::max(target_count, total_bytes / size_bytes),
          .min_shard_count = 2 * (target_count + system_count),
          // A leader of an earlier release would merge them again.
          .separates_system_rows =
              get_cluster_version(*view.topology) >= kClusterVersion5 && total_bytes >= options.min_split_bytes};
}

bool is_inside_shard(const ClusterView& view, int index, std::string_view key) {
  return key > view.topology->shards(index).begin() && key < get_shard_end(*view.topology, index);
}

// A shard that is only briefly small would soon be split again.
std::uint64_t get_merge_bytes(const ShardUsage& shard) {
  return std::min(shard.peak_size_bytes, kMaxMergePeakFactor * shard.size_bytes);
}

// Whether a shard has long been so small and idle that it could merge with an equal one.
bool is_dormant(const ClusterView& view, const Thresholds& thresholds, int index, const ShardUsage& usage) {
  return view.shard_ages[index] >= view.options.merge_delay && usage.load <= thresholds.load / kMergeDivisor / 2 &&
         get_merge_bytes(usage) <= thresholds.get_size_bytes(view.topology->shards(index)) / kMergeDivisor / 2;
}

// Returns an empty key if the shard stays whole.
std::string_view choose_split_key(const ClusterView& view, const Thresholds& thresholds, int index,
                                  const ShardUsage& usage, bool allows_load_split) {
  if (thresholds.separates_system_rows && is_inside_shard(view, index, kSystemKeyBegin)) {
    count_probe("shard_split_at_system_rows");
    return kSystemKeyBegin;
  }
  if (usage.is_oversized) {
    count_probe("shard_split_by_size");
    return usage.size_split_key;
  }
  if (allows_load_split && usage.load > thresholds.load && is_inside_shard(view, index, usage.load_split_key) &&
      view.shard_ages[index] >= view.options.load_split_delay) {
    count_probe("shard_split_by_load");
    return usage.load_split_key;
  }
  return {};
}

bool can_merge_with_next(const ClusterView& view, const proto::Topology& next, std::span<const ShardUsage> usage,
                         int index) {
  if (index + 1 >= next.shards_size() || !usage[index].merge_index ||
      usage[index].merge_index != usage[index + 1].merge_index) {
    return false;
  }
  const auto is_settled = [&](int shard_index) {
    const proto::Shard& shard = next.shards(shard_index);
    return shard.incoming().empty() && shard.outgoing().empty() &&
           std::ranges::all_of(shard.replicas(), [&](auto& name) { return view.has_durable_copy(name, shard_index); });
  };
  return std::ranges::is_permutation(next.shards(index).replicas(), next.shards(index + 1).replicas()) &&
         is_settled(index) && is_settled(index + 1);
}

// Returns the end of the longest run of at most `max_count` shards from `first_index` on that can become one shard.
int find_run_end(const ClusterView& view, const Thresholds& thresholds, std::span<const ShardUsage> usage,
                 int first_index, std::int64_t max_count) {
  const proto::Topology& topology = *view.topology;
  const proto::Shard& first_shard = topology.shards(first_index);
  std::uint64_t bytes = 0;
  std::uint64_t load = 0;
  int index = first_index;
  for (; index < topology.shards_size() && index - first_index < max_count; ++index) {
    const proto::Shard& shard = topology.shards(index);
    bytes += get_merge_bytes(usage[index]);
    load += usage[index].load;
    if (bytes > thresholds.get_size_bytes(first_shard) / kMergeDivisor || load > thresholds.load / kMergeDivisor ||
        view.shard_ages[index] < view.options.merge_delay || is_shard_reserved(topology, index) ||
        shard.is_lost() != first_shard.is_lost() ||
        (thresholds.separates_system_rows && is_system_shard(shard) != is_system_shard(first_shard))) {
      break;
    }
  }
  return index;
}

}  // namespace

void mark_merge_runs(const ClusterView& view, std::span<ShardUsage> usage) {
  if (!std::ranges::all_of(usage, &ShardUsage::is_known)) return;
  const Thresholds thresholds = compute_thresholds(view, usage);
  std::int64_t excess_count = std::ssize(usage) - static_cast<std::int64_t>(thresholds.min_shard_count);
  for (int index = 0; index < std::ssize(usage) && excess_count > 0;) {
    const int end_index = find_run_end(view, thresholds, usage, index, excess_count + 1);
    if (end_index - index >= 2) {
      const std::span run = usage.subspan(index, end_index - index);
      const auto largest = std::ranges::max_element(run, {}, [&](const ShardUsage& shard) {
        return std::max(shard.size_bytes, view.options.min_split_bytes / kNegligibleSizeDivisor);
      });
      for (ShardUsage& shard : run) shard.merge_index = index + static_cast<int>(largest - run.begin());
      excess_count -= std::ssize(run) - 1;
      index = end_index;
    } else {
      ++index;
    }
  }
}

void mark_oversized_shards(const ClusterView& view, std::span<ShardUsage> usage) {
  const Thresholds thresholds = compute_thresholds(view, usage);
  for (int index = 0; index < view.topology->shards_size(); ++index) {
    usage[index].is_oversized = usage[index].size_bytes > thresholds.get_size_bytes(view.topology->shards(index)) &&
                                is_inside_shard(view, index, usage[index].size_split_key);
  }
}

void plan_shard_boundaries(const ClusterView& view, std::span<const ShardUsage> usage, proto::Topology& next) {
  const Thresholds thresholds = compute_thresholds(view, usage);
  std::uint64_t active_count = 0;
  for (int index = 0; index < next.shards_size(); ++index)
    active_count += !is_dormant(view, thresholds, index, usage[index]);
  const bool allows_load_split = active_count < thresholds.max_shard_count_for_load;
  google::protobuf::RepeatedPtrField<proto::Shard> shards;
  StatusSizes status_sizes(next);
  for (int index = 0; index < next.shards_size(); ++index) {
    const proto::Shard& shard = next.shards(index);
    *shards.Add() = shard;
    // Each staged file of an import must stay inside one shard.
    if (is_shard_reserved(next, index)) continue;
    if (const std::string_view key = choose_split_key(view, thresholds, index, usage[index], allows_load_split);
        !key.empty() && status_sizes.can_split_shard(shard)) {
      status_sizes.add_split(shard, key);
      LOG_INFO("splitting shard {} at {}: size_bytes={} load={}", quote_key(shard.begin()), quote_key(key),
               usage[index].size_bytes, usage[index].load);
      proto::Shard& upper_part = *shards.Add() = shard;
      upper_part.set_begin(std::string(key));
    } else if (can_merge_with_next(view, next, usage, index)) {
      count_probe("shard_merge");
      ++index;
      LOG_INFO("merging shard {} into shard {}", quote_key(next.shards(index).begin()), quote_key(shard.begin()));
    }
  }
  next.mutable_shards()->Swap(&shards);
}

}  // namespace tillerkv
