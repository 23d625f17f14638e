#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "leader/conflict/run_merger.h"

namespace tillerkv::conflict {

// The sorted runs that hold all but the newest writes. Runs that are adjacent in time are merged level by level, so
// that an old snapshot searches few of them. History expires in whole runs.
class RunHistory {
 public:
  // No merge has more than about `max_merge_bytes` of input.
  explicit RunHistory(std::size_t max_merge_bytes) : max_merge_bytes_(max_merge_bytes) {}

  // Sorts `writes` into a new run. They are whole keys in version order, at least one, within kMaxRunSpan.
  void add_run(const std::vector<RunEntry>& writes);
  // Lets the merges keep up with one more write.
  void advance_merges(std::size_t key_size) {
    pending_work_ += Merger::kEntryWork + static_cast<std::int64_t>(key_size);
    if (pending_work_ >= kMergeStepWork) run_merge_step();
  }

  // Returns a version above `snapshot_version` at which a key of `range` was written, or 0.
  // May miss the writes after `max_version`.
  Version find_write(const ReadRange& range, Version snapshot_version, Version max_version) const;

  // Returns the maximum version of the oldest run.
  std::optional<Version> get_oldest_version() const;
  // Requires that there is one. Cancels the merge that reads it.
  void remove_oldest_run();
  // Removes one run whose writes are all at or below `floor`, unless a merge reads it.
  void prune(Version floor);
  std::size_t get_memory_bytes() const { return pool_.get_used_bytes(); }

 private:
  using Merger = RunMerger<SortedRun::Cursor>;

  // About 370 writes of short keys.
  static constexpr std::int64_t kMergeStepWork = 32 << 10;
  // The number of runs that one merge of each level reads. The level after the last is not merged.
  static constexpr auto kFanIns = std::to_array<std::size_t>({32, 8, 8});

  struct Level {
    // Oldest first.
    std::deque<std::unique_ptr<SortedRun>> runs;
    // The merge of the first `input_count` runs, if one is in progress.
    std::size_t input_count = 0;
    std::unique_ptr<SortedRun> output;
    std::unique_ptr<Merger> merger;
  };

  void run_merge_step();
  void start_merge(std::size_t level_index);
  // Returns levels_.size() if there is no run.
  std::size_t find_oldest_level() const;

  std::size_t max_merge_bytes_;
  std::int64_t pending_work_ = 0;
  PagePool pool_;
  // Newest first.
  std::array<Level, kFanIns.size() + 1> levels_;
};

}  // namespace tillerkv::conflict
