#include "table/placement/cluster_view.h"

#include <algorithm>
#include <cmath>

namespace tillerkv {
namespace {

// Sorts `values`, which must not be empty.
std::uint64_t compute_median(std::vector<std::uint64_t>& values) {
  std::ranges::sort(values);
  return values[values.size() / 2];
}

}  // namespace

const ServerView& ClusterView::get_server(std::string_view name) const {
  static const ServerView unknown_server;
  const auto server = servers.find(name);
  return server == servers.end() ? unknown_server : server->second;
}

const proto::ShardReport* ClusterView::find_report(std::string_view name, int shard_index) const {
  const auto& status = get_server(name).status;
  if (!status || status->topology_index() != topology->index()) return nullptr;
  const std::string& begin = topology->shards(shard_index).begin();
  const auto report = std::partition_point(status->shards().begin(), status->shards().end(),
                                           [&](const proto::ShardReport& entry) { return entry.begin() < begin; });
  const bool is_match = report != status->shards().end() && report->begin() == begin &&
                        report->end() == get_shard_end(*topology, shard_index);
  return is_match ? &*report : nullptr;
}

bool ClusterView::has_durable_copy(std::string_view name, int shard_index) const {
  const proto::ShardReport* report = find_report(name, shard_index);
  return report && report->is_durable();
}

bool ClusterView::is_draining(std::string_view name) const {
  const proto::Server* server = find_server(*topology, name);
  return server && server->is_draining();
}

std::vector<ShardUsage> ClusterView::compute_shard_usage() const {
  std::vector<ShardUsage> shards(topology->shards_size());
  for (int index = 0; index < topology->shards_size(); ++index) {
    ShardUsage& usage = shards[index];
    std::vector<std::uint64_t> sizes;
    std::vector<std::uint64_t> peak_sizes;
    std::uint64_t highest_load = 0;
    for (const std::string& name : topology->shards(index).replicas()) {
      const proto::ShardReport* report = find_report(name, index);
      if (!report || !report->is_measured() || report->readable_from() == 0) continue;
      sizes.push_back(report->size_bytes());
      // An earlier release reports no peak.
      peak_sizes.push_back(std::max(report->peak_size_bytes(), report->size_bytes()));
      usage.load += report->operations_per_second();
      if (std::isnormal(report->sustained_load())) usage.sustained_load += report->sustained_load();
      if (usage.size_split_key.empty()) usage.size_split_key = report->size_split_key();
      if (report->operations_per_second() >= highest_load && !report->load_split_key().empty()) {
        highest_load = report->operations_per_second();
        usage.load_split_key = report->load_split_key();
      }
    }
    usage.is_known = !sizes.empty() || topology->shards(index).is_lost();
    if (sizes.empty()) continue;
    usage.size_bytes = compute_median(sizes);
    usage.peak_size_bytes = compute_median(peak_sizes);
    usage.load /= sizes.size();
    usage.sustained_load /= static_cast<double>(sizes.size());
  }
  return shards;
}

}  // namespace tillerkv
