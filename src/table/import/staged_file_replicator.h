#pragma once

#include <map>
#include <set>

#include "table/import/shard_sealer.h"

namespace tillerkv {

// A move and a rebuild copy only rows. This sends the staged files of a shard to each disk that the shard has gained
// since they were written, so that the finished parts of an import outlast all their first replicas.
// It sets ShardState::is_copying_staged_files. Its methods run on `loop`, which is that of `sealer`.
class StagedFileReplicator {
 public:
  StagedFileReplicator(EventLoop& loop, ShardState& state, ShardSealer& sealer, std::string server_name);

  // Call it before a file with `first_key` is written. The sender of the first file of a shard writes to all its disks.
  void handle_write(std::uint64_t job_id, std::string_view first_key);

 private:
  using ShardId = std::pair<std::uint64_t, std::string>;  // The job, and the begin of the shard.
  using DiskId = std::pair<std::string, std::uint64_t>;   // With the name of its server.

  struct Target {
    bool is_copying = false;
    std::optional<Instant> failure_time;  // Of the first failure since it has last accepted a file.
  };

  std::set<DiskId> list_other_disks(const proto::Topology& topology, const proto::ImportJob& job,
                                    int shard_index) const;
  void replicate_files();
  Result<void> plan_copies(const ShardView& view);
  void start_copy(const ShardId& shard_id, const proto::Server& server, std::vector<StagedFile> files);

  EventLoop& loop_;
  ShardState& state_;
  ShardSealer& sealer_;
  std::string server_name_;
  std::map<ShardId, std::set<DiskId>> complete_disks_;  // They need no copy from this server.
  std::map<DiskId, Target> targets_;
  TopologyPtr complete_topology_;  // It needs no copy.
  std::unique_ptr<Timer> timer_;
};

}  // namespace tillerkv
