#include "table/placement/log_trimming.h"

#include <algorithm>
#include <limits>

#include "common/test_hooks.h"

namespace tillerkv {
namespace {

constexpr int kMinFlushedCopies = 2;
// Above the free space at which a table server refuses commits.
constexpr std::uint64_t kMinFreeBytesForRefillLog = std::uint64_t{1} << 30;

// A refill replays the commits since a backup of any age.
bool is_log_kept_for_refill(const ClusterView& view) {
  const auto lacks_space = [&](const std::string& name) {
    const proto::ShardStatus* status = view.get_server(name).status.get();
    return status && status->free_disk_bytes() != 0 && status->free_disk_bytes() < kMinFreeBytesForRefillLog;
  };
  return std::ranges::any_of(view.topology->shards(), &proto::Shard::is_lost) &&
         std::ranges::none_of(view.topology->log_members(), lacks_space);
}

std::uint64_t compute_safe_index(const ClusterView& view, int shard_index, bool counts_outgoing = true) {
  const proto::Shard& shard = view.topology->shards(shard_index);
  if (shard.is_lost()) return std::numeric_limits<std::uint64_t>::max();
  std::vector<std::uint64_t> flushed_indexes;
  for (const std::string& name : shard.replicas()) {
    const bool is_durable =
        view.has_durable_copy(name, shard_index) && (counts_outgoing || !contains_name(shard.outgoing(), name));
    flushed_indexes.push_back(is_durable ? view.get_server(name).status->flushed_index() : 0);
  }
  std::ranges::sort(flushed_indexes, std::greater<>());
  return flushed_indexes[std::min(kMinFlushedCopies, shard.replicas_size()) - 1];
}

std::uint64_t compute_trim_index(const ClusterView& view, std::uint64_t retention_index) {
  std::uint64_t safe_index = std::numeric_limits<std::uint64_t>::max();
  std::uint64_t lowest_flushed_index = safe_index;
  for (int index = 0; index < view.topology->shards_size(); ++index) {
    safe_index = std::min(safe_index, compute_safe_index(view, index));
    const proto::Shard& shard = view.topology->shards(index);
    for (const auto* names : {&shard.replicas(), &shard.incoming()}) {
      for (const std::string& name : *names) {
        lowest_flushed_index = std::min(lowest_flushed_index, view.get_server(name).flushed_index);
      }
    }
  }
  const std::uint64_t trim_index = std::min(safe_index, std::max(lowest_flushed_index, retention_index));
  if (trim_index > lowest_flushed_index) count_probe("trim_past_lagging_server");
  return trim_index;
}

}  // namespace

std::uint64_t plan_trim_index(const ClusterView& view, std::uint64_t retention_index) {
  return is_log_kept_for_refill(view) ? 0 : compute_trim_index(view, retention_index);
}

std::uint64_t plan_full_log_trim_index(const ClusterView& view) {
  const auto is_absent = [&](const std::string& name) {
    // Maintenance does not keep a log that prevents commits.
    const ServerView& server = view.get_server(name);
    return server.outage_duration >= view.options.dead_server_timeout && !server.is_connected;
  };
  std::uint64_t retention_index = std::numeric_limits<std::uint64_t>::max();
  for (int index = 0; index < view.topology->shards_size(); ++index) {
    const proto::Shard& shard = view.topology->shards(index);
    // The uncommitted topology may replace an outgoing replica with the absent server.
    const bool counts_outgoing = std::ranges::none_of(shard.incoming(), is_absent);
    retention_index = std::min(retention_index, compute_safe_index(view, index, counts_outgoing));
    for (const auto* names : {&shard.replicas(), &shard.incoming()}) {
      for (const std::string& name : *names) {
        if (!is_absent(name)) retention_index = std::min(retention_index, view.get_server(name).flushed_index);
      }
    }
  }
  return compute_trim_index(view, retention_index);
}

}  // namespace tillerkv
