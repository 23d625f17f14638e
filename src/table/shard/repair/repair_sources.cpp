#include "table/shard/repair/repair_sources.h"

namespace tillerkv {
namespace {

constexpr Duration kIdleTimeout = 2s;
constexpr Duration kReopenCheckInterval = 1s;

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
      if (name == identity.name || monitors_.contains(name)) continue;
      monitors_.try_emplace(name, loop_, identity, name, kIdleTimeout, [](const auto&) {});
      start_time_ = loop_.get_time();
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
  counts.is_in_log = !is_log_trimmed_ && logged_index_ >= std::max(required_index_, topology.index()) &&
                     logged_ranges_.find_range(shard.begin(), get_shard_end(topology, shard_index));
  const std::uint64_t min_applied_index = std::max(required_index_, directory_.get_highest_base_index());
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
    if (status->is_claiming_repair() && !monitor.is_disk_full()) {
      ++counts.claim_count;
      if (name < own_name) ++counts.earlier_claim_count;
    }
    const auto reports = monitor.create_view().status;
    if (!reports || !is_range_durable(*reports, shard.begin(), get_shard_end(topology, shard_index))) {
      if (!monitor.is_disk_full()) ++counts.earlier_repair_count;
    } else if (status->applied_point().index() >= min_applied_index) {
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

void RepairSources::read_log_topologies() {
  is_log_trimmed_ |= directory_.get_highest_base_index() != 0;
  if (is_log_trimmed_) return follower_.reset();
  if (follower_) return;
  const auto handle_records = [this, topology = TopologyPtr()](std::span<const LogRecordPtr> records) mutable {
    for (const LogRecordPtr& record : records) {
      if (record->changes_topology()) {
        topology = record->apply_topology(topology).value_or(nullptr);
        logged_ranges_.retain_ranges(topology ? get_assigned_ranges(*topology, directory_.get_identity().name)
                                              : std::vector<KeyRange>());
      }
      if (const proto::ImportJob* job = record->find_publication())
        logged_ranges_.remove_range({job->begin(), job->end()});
      logged_index_ = record->get_header().index;
    }
  };
  follower_ = std::make_unique<LogFollower>(
      loop_, directory_, LogFollower::Options{.next_index = 1, .filter = std::vector<KeyRange>()},
      LogFollower::Handlers{.handle_gap = [this](const proto::LogBase& /*base*/) { is_log_trimmed_ = true; },
                            .handle_records = handle_records});
}

// Each status arrives separately, and one that is missing may be that of a repair.
bool RepairSources::has_all_statuses() const {
  return loop_.get_time() - start_time_ >= kIdleTimeout ||
         std::ranges::all_of(monitors_, [](const auto& entry) { return entry.second.get_status() != nullptr; });
}

bool RepairSources::can_reopen_store(const RowStore& store) {
  if (loop_.get_time() >= next_reopen_check_time_) {
    can_reopen_ = store.can_reopen_files();
    next_reopen_check_time_ = loop_.get_time() + kReopenCheckInterval;
  }
  return can_reopen_;
}

// A server erases only by statuses that it requested after its claim, so of two claimants at least one sees the other.
// The one with the higher name then withdraws.
bool RepairSources::request_erasure(const RowStore* serving_store) {
  const bool is_serving = serving_store != nullptr;
  read_log_topologies();
  const bool is_next = check_shards([&](const ReplicaCounts& counts) {
    // A replay does not wait for the copies of other replicas, which may need the damaged rows.
    const int earlier_count = counts.earlier_claim_count + (counts.is_in_log ? 0 : counts.earlier_repair_count);
    if (!counts.is_in_log && counts.intact_count == 0) return false;
    return !is_serving ||
           (earlier_count == 0 && (counts.is_in_log || counts.allows_deletion() || can_reopen_store(*serving_store)));
  });
  if (!is_next) {
    if (has_all_statuses()) is_claiming_repair_ = false;
    return false;
  }
  if (!is_claiming_repair_.exchange(true)) {
    monitors_.clear();
    connect_servers();
    return false;
  }
  return !is_serving ||
         (has_all_statuses() && check_shards([](const ReplicaCounts& counts) { return counts.claim_count == 0; }));
}

bool RepairSources::lacks_intact_replica() const {
  return required_index_ != 0 && has_all_statuses() &&
         !check_shards([](const ReplicaCounts& counts) { return counts.intact_count > 0; });
}

bool RepairSources::can_replay_shards() {
  read_log_topologies();
  return check_shards(&ReplicaCounts::is_in_log);
}

bool RepairSources::can_delete_erased_rows() const { return check_shards(&ReplicaCounts::allows_deletion); }

}  // namespace tillerkv
