#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "leader/conflict/read_check.h"
#include "leader/conflict/run_jobs.h"

namespace tillerkv::conflict {

// The runs that hold all but the newest writes. Each is sorted, and runs that are adjacent in time are merged level by
// level, so that an old snapshot searches few of them. History expires in whole runs.
// An executor sorts and merges. While it lags, or without one, the caller's thread does so in bounded steps.
class RunHistory {
 public:
  // No merge has more than about `max_merge_bytes` of input.
  RunHistory(std::size_t max_merge_bytes, Executor executor)
      : max_merge_bytes_(max_merge_bytes), runner_(std::move(executor)) {}

  void add_run(std::shared_ptr<const UnsortedRun> run);
  // Lets the merges keep up with one more write.
  void advance_merges(std::size_t key_size) {
    pending_work_ += MergeJob::Merger::kEntryWork + static_cast<std::int64_t>(key_size);
    if (pending_work_ >= kMergeStepWork) run_merge_step();
  }

  // Returns a version above `snapshot_version` at which a key of `range` was written, or 0.
  // May miss the writes after `max_version`.
  Version find_write(const ReadRange& range, Version snapshot_version, Version max_version, Work& work) const;
  // Returns the runs that have a write after `version`, oldest first.
  RunList list_runs(Version version) const;

  // Returns the maximum version of the oldest run.
  std::optional<Version> get_oldest_version() const;
  // Requires that there is one. Cancels the job that reads it.
  void remove_oldest_run();
  // Removes one run whose writes are all at or below `floor`, unless a merge reads it.
  void remove_expired_run(Version floor);
  // Counts the output of a merge in progress at the size of its input. Omits a cancelled job that is in its last step.
  std::size_t get_memory_bytes() const { return memory_bytes_; }

 private:
  // About 370 writes of short keys.
  static constexpr std::int64_t kMergeStepWork = 32 << 10;
  // The number of runs that one merge of each level reads. The level after the last is not merged.
  static constexpr auto kFanIns = std::to_array<std::size_t>({32, 8, 8});

  struct Level {
    // Oldest first.
    std::deque<RunPointer> runs;
    // The merge of the first runs, if one is in progress.
    std::shared_ptr<MergeJob> merge;
    bool is_merge_in_background = false;
  };

  void collect_sorted_runs();
  void remove_oldest_sort();
  void append_run(Level& level, RunPointer run);
  void remove_first_run(Level& level);
  void run_merge_step();
  void start_merge(std::size_t level_index);
  void remove_merge(Level& level);
  bool has_backlog(std::size_t level_index) const;
  // Returns levels_.size() if there is no sorted run.
  std::size_t find_oldest_level() const;

  std::size_t max_merge_bytes_;
  std::int64_t pending_work_ = 0;
  std::size_t memory_bytes_ = 0;
  std::shared_ptr<PagePool> pool_ = std::make_shared<PagePool>();
  JobRunner runner_;
  // Oldest first, and newer than all levels.
  std::deque<std::shared_ptr<SortJob>> sorts_;
  // Newest first.
  std::array<Level, kFanIns.size() + 1> levels_;
};

}  // namespace tillerkv::conflict
