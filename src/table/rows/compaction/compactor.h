#pragma once

#include <functional>
#include <future>

#include "table/rows/compaction/compaction_planner.h"
#include "table/rows/rocksdb/rocks_support.h"

namespace tillerkv {

// Runs the compactions of compaction_planner.h in background threads, as far as the disk has space for them.
// One thread calls all methods.
class Compactor {
 public:
  struct Conditions {
    std::uint64_t free_bytes = 0;
    // HistoryUsage::expiring_bytes. What pins retain is not included: it may never become free.
    std::uint64_t replaced_bytes = 0;
    // Waits briefly for the reads that began before the last ingestion. Returns whether they have ended.
    std::function<bool()> wait_for_old_reads;
    // Optional. Called before a step starts, with the part of free_bytes that all running steps then need.
    std::function<void(std::uint64_t)> claim_space;
    // Ascending. No new file of the last level has keys on both sides of one.
    std::vector<std::string> boundary_keys;
  };

  // Sets the options that a database needs for a Compactor.
  static void configure_database(rocksdb::Options& options);

  // `deleted_bytes` is the estimated size of the deleted rows that are still in `database`.
  Compactor(rocksdb::DB& database, std::uint64_t write_buffer_bytes, std::uint64_t deleted_bytes)
      : database_(database), write_buffer_bytes_(write_buffer_bytes), deleted_bytes_(deleted_bytes) {}
  // Stops all background work of the database for good.
  ~Compactor();

  // Call after each ingestion, with the size of the rows that it deletes, and the ranges that it clears.
  void record_deletions(std::uint64_t bytes, std::vector<KeyRange> cleared_ranges);
  // Deletes the files inside cleared ranges, collects finished steps and starts new ones. Does not wait for a step.
  // Requires: every recorded deletion is ingested.
  Result<void> advance_compactions(const Conditions& conditions);

  // Makes advance_compactions discard every entry in `range` that a present entry hides. Requires: !is_purging().
  void request_purge(const KeyRange& range);
  bool is_purging() const { return purge_.has_value(); }

  std::uint64_t get_deleted_bytes() const { return deleted_bytes_; }
  std::uint64_t sum_table_bytes() const { return sum_level_bytes(list_levels()); }
  bool has_running_step() const;
  bool has_finished_step() const;
  // The disk space that the running steps may take.
  std::uint64_t sum_step_bytes() const;
  // Whether the deleted rows justify a full compaction on a nearly full disk.
  bool has_reclaimable_rows() const;
  // True while an ingestion should wait for a running step: there are too many sorted runs, or too little free space.
  bool is_behind() const;
  // True well before is_behind.
  bool needs_full_speed() const { return needs_full_speed_; }

 private:
  struct Job {
    Compaction compaction;
    // The part of deleted_bytes_ that the compaction discards.
    std::uint64_t deleted_bytes = 0;
    // The running step, if there is one.
    std::future<rocksdb::Status> step_status;
    std::uint64_t step_bytes = 0;
    // The estimated output size. Set only if one step takes all files.
    std::optional<std::uint64_t> live_bytes;
    // The highest file number of the last level when a full compaction had joined all runs, or that of all levels
    // when the compaction of a range began.
    std::optional<std::uint64_t> max_file_number;
  };

  struct Purge {
    KeyRange range;
    // Both at the time of the request.
    std::uint64_t max_file_number = 0;
    rocksdb::SequenceNumber sequence = 0;
  };

  Levels list_levels() const;
  Result<void> delete_cleared_files(const Conditions& conditions);
  Result<void> collect_steps();
  bool is_full_compaction_due(const Levels& levels, const CompactionLimits& limits) const;
  bool has_snapshot_below(rocksdb::SequenceNumber sequence) const;
  // Replaces all jobs with the compaction of two adjacent levels, if a step of one fits in conditions.free_bytes.
  void schedule_two_level_compaction(const Levels& levels, const CompactionLimits& limits,
                                     const Conditions& conditions);
  // Continues the jobs and adds those that are due, within conditions.free_bytes.
  void start_steps(const Levels& levels, const CompactionLimits& limits, const Conditions& conditions);
  // Replaces all jobs with one step over all files, if only the remaining rows fit in conditions.free_bytes. Returns
  // true if that step has started or waits for running steps.
  bool schedule_single_step_compaction(const Levels& levels, CompactionLimits limits, const Conditions& conditions);
  // Starts the next compaction of purge_, if it fits in conditions.free_bytes. Requires: there is no job.
  void start_purge_job(const Levels& levels, const CompactionLimits& limits, const Conditions& conditions);
  // Returns false if the compaction of `job` is complete.
  bool start_step(Job& job, const Levels& levels, const CompactionLimits& limits, const Conditions& conditions);

  rocksdb::DB& database_;
  const std::uint64_t write_buffer_bytes_;
  std::uint64_t deleted_bytes_;
  std::vector<KeyRange> cleared_ranges_;
  bool is_backlog_large_ = false;
  bool needs_full_speed_ = false;
  std::vector<Job> jobs_;
  std::optional<Purge> purge_;
};

}  // namespace tillerkv
