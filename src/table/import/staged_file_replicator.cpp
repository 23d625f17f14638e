#include "table/import/staged_file_replicator.h"

#include <xxhash.h>

namespace tillerkv {
namespace {

constexpr Duration kCheckInterval = 250ms;
// A target that has accepted no file for this long delays no drain. The attempts continue.
constexpr Duration kTargetTimeout = 60s;

}  // namespace

StagedFileReplicator::StagedFileReplicator(EventLoop& loop, ShardState& state, ShardSealer& sealer,
                                           std::string server_name)
    : loop_(loop),
      state_(state),
      sealer_(sealer),
      server_name_(std::move(server_name)),
      timer_(loop.create_timer([this] { replicate_files(); })) {
  timer_->start(kCheckInterval);
}

std::set<StagedFileReplicator::DiskId> StagedFileReplicator::list_other_disks(const proto::Topology& topology,
                                                                              const proto::ImportJob& job,
                                                                              int shard_index) const {
  const proto::Shard& shard = topology.shards(shard_index);
  std::set<DiskId> disks;
  for (const auto* names : {&shard.replicas(), &shard.incoming(), &shard.refill_servers()}) {
    for (const std::string& name : *names) {
      if (name == server_name_ || contains_name(shard.outgoing(), name) || contains_name(job.slow_servers(), name)) {
        continue;
      }
      if (const proto::Server* server = find_server(topology, name)) disks.emplace(name, server->disk_id());
    }
  }
  return disks;
}

void StagedFileReplicator::handle_write(std::uint64_t job_id, std::string_view first_key) {
  const TopologyPtr topology = state_.view.get_value()->layout.topology;
  const proto::ImportJob* job = topology ? find_job(*topology, job_id) : nullptr;
  if (!job || !is_job_active(*job) || first_key < job->begin() || first_key >= job->end()) return;
  const int index = find_shard_index(*topology, first_key);
  const auto [entry, is_new] = complete_disks_.try_emplace({job_id, topology->shards(index).begin()});
  if (is_new) entry->second = list_other_disks(*topology, *job, index);
}

void StagedFileReplicator::replicate_files() {
  timer_->start(kCheckInterval);
  const ShardViewPtr view = state_.view.get_value();
  if (view->layout.topology == complete_topology_) return;
  // A server that cannot read its files has nothing to wait for.
  if (!view->store || !view->layout.topology || !plan_copies(*view)) state_.is_copying_staged_files = false;
}

Result<void> StagedFileReplicator::plan_copies(const ShardView& view) {
  const proto::Topology& topology = *view.layout.topology;
  std::erase_if(complete_disks_, [&](const auto& entry) {
    const proto::ImportJob* job = find_job(topology, entry.first.first);
    return !job || !is_job_active(*job);
  });
  std::optional<std::vector<StagedFile>> all_files;
  std::set<DiskId> incomplete_disks;
  for (const proto::ImportJob& job : topology.imports()) {
    if (!is_job_active(job)) continue;
    for (auto [index, end_index] = find_shard_indexes(topology, get_job_range(job)); index < end_index; ++index) {
      const ShardId shard_id{job.id(), topology.shards(index).begin()};
      const std::set<DiskId> disks = list_other_disks(topology, job, index);
      std::set<DiskId>& complete_disks = complete_disks_[shard_id];
      // A server that leaves the shard misses its later files.
      std::erase_if(complete_disks, [&](const DiskId& disk) { return !disks.contains(disk); });
      if (complete_disks == disks) continue;
      if (!all_files) {
        Result<std::vector<StagedFile>> listed_files = view.store->get_staged_files().list_files();
        RETURN_IF_ERROR(listed_files);
        all_files = std::move(*listed_files);
      }
      ShardFiles files(*all_files, job.id(), get_shard_range(topology, index));
      const auto& group =
          files.merged.totals.row_count >= files.received.totals.row_count ? files.merged : files.received;
      if (group.files.empty()) complete_disks = disks;
      for (const DiskId& disk : disks) {
        if (complete_disks.contains(disk)) continue;
        incomplete_disks.insert(disk);
        if (!targets_[disk].is_copying) start_copy(shard_id, *find_server(topology, disk.first), group.files);
      }
    }
  }
  std::erase_if(targets_,
                [&](const auto& entry) { return !entry.second.is_copying && !incomplete_disks.contains(entry.first); });
  state_.is_copying_staged_files = std::ranges::any_of(incomplete_disks, [&](const DiskId& disk) {
    const std::optional<Instant> failure_time = targets_[disk].failure_time;
    return !failure_time || loop_.get_time() < *failure_time + kTargetTimeout;
  });
  complete_topology_ = incomplete_disks.empty() ? view.layout.topology : nullptr;
  return {};
}

void StagedFileReplicator::start_copy(const ShardId& shard_id, const proto::Server& server,
                                      std::vector<StagedFile> files) {
  const DiskId disk{server.name(), server.disk_id()};
  targets_[disk].is_copying = true;
  // Each replica of the shard does this, so they begin with different files.
  std::ranges::rotate(files, files.begin() + static_cast<std::ptrdiff_t>(
                                                 XXH3_64bits(server_name_.data(), server_name_.size()) % files.size()));
  sealer_.copy_files({.job_id = shard_id.first,
                      .target = server,
                      .unsent_files = std::move(files),
                      .handle_write = [this, disk] { targets_[disk].failure_time.reset(); },
                      .handle_end =
                          [this, shard_id, disk](const Result<void>& result) {
                            Target& target = targets_[disk];
                            target.is_copying = false;
                            if (!result) {
                              target.failure_time = target.failure_time.value_or(loop_.get_time());
                              return;
                            }
                            target.failure_time.reset();
                            complete_disks_[shard_id].insert(disk);
                            timer_->start(Duration::zero());
                          }});
}

}  // namespace tillerkv
