#include "table/shard/repair_sources.h"

namespace tillerkv {
namespace {

constexpr Duration kIdleTimeout = 2s;

// The reports are sorted, and may be of a topology with other boundaries.
bool is_range_durable(const proto::ShardStatus& status, std::string_view begin, std::string_view end) {
  auto report = std::ranges::upper_bound(status.shards(), begin, {},
                                         [](const proto::ShardReport& shard) { return std::string_view(shard.end()); });
  for (; report != status.shards().end() && report->begin() <= begin && report->is_durable(); ++report) {
    begin = report->end();
    if (begin >= end) return true;
  }
  return false;
}

}  // namespace

void RepairSources::connect_servers() {
  const TopologyPtr& topology = directory_.get_topology();
  if (!topology) return;
  if (required_index_ == 0) required_index_ = directory_.get_commit_point().index;
  const Identity& identity = directory_.get_identity();
  for (const proto::Shard& shard : topology->shards()) {
    if (!is_shard_assigned(shard, identity.name)) continue;
    for (const std::string& name : shard.replicas()) {
      if (name != identity.name) monitors_.try_emplace(name, loop_, identity, name, kIdleTimeout, [](const auto&) {});
    }
  }
  for (auto& [name, monitor] : monitors_) {
    if (const proto::Server* server = find_server(*topology, name)) {
      monitor.update_address(*server, directory_.resolve_address(*server));
    }
  }
}

RepairSources::ReplicaCounts RepairSources::count_replicas(const proto::Topology& topology, int shard_index) const {
  const proto::Shard& shard = topology.shards(shard_index);
  const std::string& own_name = directory_.get_identity().name;
  ReplicaCounts counts;
  for (const std::string& name : shard.replicas()) {
    if (name == own_name) continue;
    ++counts.other_count;
    const ServerMonitor& monitor = monitors_.at(name);
    const proto::ShardStatus* const status = monitor.get_status();
    if (status == nullptr) continue;
    const ErrorCode code = decode_error(status->error()).code;
    const bool is_damaged = status->has_error() && code == ErrorCode::corruption;
    // A replica with a full disk serves reads.
    if (status->has_error() && !is_damaged && code != ErrorCode::out_of_space) continue;
    const auto reports = monitor.create_view().status;
    if (!reports || !is_range_durable(*reports, shard.begin(), get_shard_end(topology, shard_index))) {
      if (!monitor.is_disk_full()) ++counts.earlier_repair_count;
    } else if (status->applied_point().index() >= required_index_) {
      ++counts.durable_count;
      if (!is_damaged) ++counts.intact_count;
      if (is_damaged && name < own_name) ++counts.earlier_repair_count;
    }
  }
  return counts;
}

bool RepairSources::check_shards(const std::function<bool(const ReplicaCounts&)>& is_satisfied) const {
  if (required_index_ == 0) return false;
  const proto::Topology& topology = *directory_.get_topology();
  for (int index = 0; index < topology.shards_size(); ++index) {
    if (is_shard_assigned(topology.shards(index), directory_.get_identity().name) &&
        !is_satisfied(count_replicas(topology, index))) {
      return false;
    }
  }
  return true;
}

bool RepairSources::can_erase_store(bool is_serving) const {
  const bool has_notice = std::ranges::any_of(directory_.get_replicas(), [&](const auto& entry) {
    return entry.second.has_notice && directory_.is_log_member(entry.second);
  });
  // The notice of a trim may be in flight.
  const bool has_waited = loop_.get_time() - start_time_ >= kIdleTimeout;
  if (has_waited && required_index_ != 0 && has_notice && directory_.get_highest_base_index() == 0) return true;
  // Each status arrives separately, and one that is missing may be that of a repair.
  const bool has_all_statuses = has_waited || std::ranges::all_of(monitors_, [](const auto& entry) {
                                  return entry.second.get_status() != nullptr;
                                });
  return check_shards([&](const ReplicaCounts& counts) {
    return counts.intact_count > 0 && (!is_serving || (has_all_statuses && counts.earlier_repair_count == 0));
  });
}

bool RepairSources::can_delete_erased_rows() const {
  return check_shards([](const ReplicaCounts& counts) {
    return counts.intact_count > 0 && counts.durable_count >= std::min(2, counts.other_count);
  });
}

}  // namespace tillerkv
