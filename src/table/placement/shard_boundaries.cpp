#include "table/placement/shard_boundaries.h"

#include <algorithm>
#include <limits>

#include "common/logging.h"
#include "common/test_hooks.h"
#include "protocol/import_jobs.h"
#include "table/placement/status_sizes.h"

namespace tillerkv {
namespace {

// A merged shard is this far below the split thresholds, so that it is not split again soon.
constexpr std::uint64_t kMergeDivisor = 4;
// For a merge, a peak counts up to this multiple of the size, so that an emptied shard waits for merge_delay alone.
constexpr std::uint64_t kMaxMergePeakFactor = 64;

struct Thresholds {
  std::uint64_t size_bytes = 0;
  std::uint64_t load = std::numeric_limits<std::uint64_t>::max();
  // A hot spot that keeps moving, such as the tail of a queue, would otherwise be split without end.
  std::uint64_t max_shard_count_for_load = 0;
};

Thresholds compute_thresholds(const ClusterView& view, std::span<const ShardUsage> usage) {
  const ManagementOptions& options = view.options;
  const auto server_count = std::ranges::count_if(view.topology->servers(), [&](const proto::Server& server) {
    return can_receive_shards(server) && !view.is_dead(server.name());
  });
  std::uint64_t total_bytes = 0;
  std::uint64_t total_load = 0;
  for (const ShardUsage& shard : usage) {
    total_bytes += shard.peak_size_bytes;
    total_load += shard.load;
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
  return {.size_bytes = size_bytes,
          .load = std::max(2 * total_load / target_count, options.min_split_load),
          .max_shard_count_for_load = 4 * std::max(target_count, total_bytes / size_bytes)};
}

bool is_inside_shard(const ClusterView& view, int index, std::string_view key) {
  return key > view.topology->shards(index).begin() && key < get_shard_end(*view.topology, index);
}

// Returns an empty key if the shard stays whole.
std::string_view choose_split_key(const ClusterView& view, const Thresholds& thresholds, int index,
                                  const ShardUsage& usage) {
  if (usage.is_oversized) {
    count_probe("shard_split_by_size");
    return usage.size_split_key;
  }
  if (usage.load > thresholds.load && is_inside_shard(view, index, usage.load_split_key) &&
      view.shard_ages[index] >= view.options.load_split_delay &&
      static_cast<std::uint64_t>(view.topology->shards_size()) < thresholds.max_shard_count_for_load) {
    count_probe("shard_split_by_load");
    return usage.load_split_key;
  }
  return {};
}

bool can_merge_with_next(const ClusterView& view, const Thresholds& thresholds, const proto::Topology& next,
                         std::span<const ShardUsage> usage, int index) {
  if (index + 1 >= next.shards_size()) return false;
  const auto is_mergeable = [&](int shard_index) {
    const proto::Shard& shard = next.shards(shard_index);
    return usage[shard_index].is_known && view.shard_ages[shard_index] >= view.options.merge_delay &&
           shard.incoming().empty() && shard.outgoing().empty() && !is_shard_reserved(next, shard_index) &&
           std::ranges::all_of(shard.replicas(), [&](auto& name) { return view.has_durable_copy(name, shard_index); });
  };
  // A shard that is only briefly small would soon be split again.
  const auto get_merge_bytes = [](const ShardUsage& shard) {
    return std::min(shard.peak_size_bytes, kMaxMergePeakFactor * shard.size_bytes);
  };
  return get_merge_bytes(usage[index]) + get_merge_bytes(usage[index + 1]) <= thresholds.size_bytes / kMergeDivisor &&
         usage[index].load + usage[index + 1].load <= thresholds.load / kMergeDivisor &&
         std::ranges::is_permutation(next.shards(index).replicas(), next.shards(index + 1).replicas()) &&
         is_mergeable(index) && is_mergeable(index + 1);
}

}  // namespace

void mark_oversized_shards(const ClusterView& view, std::span<ShardUsage> usage) {
  const std::uint64_t max_bytes = compute_thresholds(view, usage).size_bytes;
  for (int index = 0; index < view.topology->shards_size(); ++index) {
    usage[index].is_oversized =
        usage[index].size_bytes > max_bytes && is_inside_shard(view, index, usage[index].size_split_key);
  }
}

void plan_shard_boundaries(const ClusterView& view, std::span<const ShardUsage> usage, proto::Topology& next) {
  const Thresholds thresholds = compute_thresholds(view, usage);
  const bool is_complete = std::ranges::all_of(usage, &ShardUsage::is_known);
  google::protobuf::RepeatedPtrField<proto::Shard> shards;
  StatusSizes status_sizes(next);
  for (int index = 0; index < next.shards_size(); ++index) {
    const proto::Shard& shard = next.shards(index);
    *shards.Add() = shard;
    // Each staged file of an import must stay inside one shard.
    if (is_shard_reserved(next, index)) continue;
    if (const std::string_view key = choose_split_key(view, thresholds, index, usage[index]);
        !key.empty() && status_sizes.can_split_shard(shard)) {
      status_sizes.add_split(shard, key);
      LOG_INFO("splitting shard {} at {}: size_bytes={} load={}", quote_key(shard.begin()), quote_key(key),
               usage[index].size_bytes, usage[index].load);
      proto::Shard& upper_part = *shards.Add() = shard;
      upper_part.set_begin(std::string(key));
    } else if (is_complete && can_merge_with_next(view, thresholds, next, usage, index)) {
      count_probe("shard_merge");
      ++index;
      LOG_INFO("merging shard {} into shard {}", quote_key(next.shards(index).begin()), quote_key(shard.begin()));
    }
  }
  next.mutable_shards()->Swap(&shards);
}

}  // namespace tillerkv
