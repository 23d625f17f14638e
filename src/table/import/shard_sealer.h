#pragma once

#include <functional>
#include <list>
#include <map>

#include "protocol/staging_connections.h"
#include "table/import/file_merger.h"
#include "table/import/shard_files.h"
#include "table/shard/shard_state.h"

namespace tillerkv {

// The threads that write staged files: the sealer's, and those of the StagingServer.
inline constexpr std::size_t kStagingWriterCount = 4;

// Fails with out_of_space if a staged file of `file_bytes` from each writer would take the space that commits need.
Result<void> check_staging_space(const RowStoreStatistics& statistics, std::size_t file_bytes);

// Prepares staged files for their publication: it merges those that overlap, and sends them to the replicas that lack
// them. It also removes the files of ended jobs. Its methods run on `loop`, which blocks while the disk does.
class ShardSealer {
 public:
  struct Copy {
    std::uint64_t job_id = 0;
    proto::Server target;
    std::vector<StagedFile> unsent_files;
    std::function<void()> handle_write = [] {};  // The target has stored a file.
    std::function<void(const Result<void>&)> handle_end;
  };

  ShardSealer(EventLoop& loop, ShardState& state, const Identity& identity);

  // Answers a COUNT, SEAL, LIST or READ request for an active job of `view`.
  Result<proto::StagingReply> handle_request(const proto::StagingRequest& request, const ShardViewPtr& view);
  // Sends the files that the target lacks, one at a time.
  void copy_files(Copy copy);

 private:
  using ShardId = std::pair<std::uint64_t, std::string>;  // The job, and the begin of the shard.

  struct Merge {
    ShardId shard_id;
    ShardViewPtr view;  // Keeps the store open for `merger`.
    ShardFiles::Group input;
    FileMerger merger;
    RowTotals written_totals;
  };

  void advance_merge();
  // Returns whether the merge is complete.
  Result<bool> write_merged_file(Merge& merge);
  void start_copy(const ShardId& shard_id, const proto::Topology& topology, const std::string& target_name,
                  const std::vector<StagedFile>& files);
  void advance_copy(const std::shared_ptr<Copy>& copy, proto::StagingRequest::Kind kind);
  Result<std::string> read_file(const std::string& name) const;
  void end_work(const ShardId& shard_id, const Result<void>& result);
  void remove_obsolete_files();

  ShardState& state_;
  StagingConnections connections_;
  // The shards with a merge or a copy in progress, or with its error, which the next request gets.
  std::map<ShardId, std::optional<Error>> work_;
  std::list<Merge> merges_;
  // For each ended job with files, a topology index at which it had ended.
  std::map<std::uint64_t, std::uint64_t> end_indexes_;
  // Files are listed once at the start, and then for some time after each change of the jobs.
  std::string listed_jobs_;
  int remaining_listing_count_ = 1;
  std::unique_ptr<Timer> merge_timer_;
  std::unique_ptr<Timer> removal_timer_;
};

}  // namespace tillerkv
