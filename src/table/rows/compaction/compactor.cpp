#include "table/rows/compaction/compactor.h"

#include <rocksdb/convenience.h>

#include <algorithm>

#include "table/rows/compaction/step_runner.h"
#include "table/rows/rocksdb/rocks_defects.h"

namespace tillerkv {
namespace {

constexpr std::size_t kMaxJobCount = 4;
constexpr std::size_t kMaxRunCount = 24;
constexpr std::size_t kFullSpeedRunCount = 14;
// Flushes wait for compactions while the spare space is below this fraction of the database, or below the size of the
// runs above the last level. They could otherwise take the space that compactions need in order to free more.
constexpr std::uint64_t kMinSpareSpaceDivisor = 8;
// No full compaction starts for deleted rows that take less than this fraction of the database.
constexpr std::uint64_t kMinDeletionDivisor = 32;
// Limits the output of a single-step compaction, in write buffers, because flushes may wait for it.
constexpr std::uint64_t kMaxSingleStepBufferCount = 8;
// A full compaction after this time reclaims what no estimate detects, such as large values replaced by small ones.
constexpr std::chrono::seconds kMaxUncompactedAge = std::chrono::days(7);

std::uint64_t add_space_margin(std::uint64_t output_bytes) { return output_bytes * 5 / 4; }

bool is_ready(const std::future<rocksdb::Status>& status) {
  return status.valid() && status.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
}

}  // namespace

void Compactor::configure_database(rocksdb::Options& options) {
  options.compaction_style = rocksdb::kCompactionStyleNone;
  options.disable_auto_compactions = true;
  configure_compaction_steps(options);
}

Compactor::~Compactor() { rocksdb::CancelAllBackgroundWork(&database_, /*wait=*/false); }

void Compactor::record_deletions(std::uint64_t bytes, std::vector<KeyRange> cleared_ranges) {
  deleted_bytes_ += bytes;
  cleared_ranges_ = std::move(cleared_ranges);
}

void Compactor::request_purge(const KeyRange& range) {
  purge_ = {range, find_max_file_number(list_levels()), database_.GetLatestSequenceNumber()};
}

Result<void> Compactor::advance_compactions(const Conditions& conditions) {
  RETURN_IF_ERROR(collect_steps());
  RETURN_IF_ERROR(delete_cleared_files(conditions));
  if (!has_running_step()) RETURN_IF_ERROR(convert_status(delete_obsolete_files(database_)));
  const Levels levels = list_levels();
  const CompactionLimits limits =
      compute_compaction_limits(levels, write_buffer_bytes_, conditions.free_bytes + conditions.replaced_bytes);
  const std::uint64_t bytes = sum_level_bytes(levels);
  const std::uint64_t min_spare_bytes = std::max(bytes - levels.back().size, bytes / kMinSpareSpaceDivisor);
  is_backlog_large_ = count_runs(levels) >= kMaxRunCount || limits.spare_bytes < min_spare_bytes;
  needs_full_speed_ = count_runs(levels) >= kFullSpeedRunCount || limits.spare_bytes < 2 * min_spare_bytes;
  start_steps(levels, limits, conditions);
  if (has_running_step()) return {};
  if (has_reclaimable_rows()) {
    schedule_single_step_compaction(levels, limits, conditions);
  } else if (is_backlog_large_) {
    schedule_two_level_compaction(levels, limits, conditions);
  }
  return {};
}

// A step takes the overlapping files of all its levels, so one of two levels can fit when no step of the jobs does.
void Compactor::schedule_two_level_compaction(const Levels& levels, const CompactionLimits& limits,
                                              const Conditions& conditions) {
  int previous_level = 0;
  for (const rocksdb::LevelMetaData& level : std::span(levels).subspan(1)) {
    if (level.files.empty()) continue;
    Job job{.compaction = {.first_level = std::exchange(previous_level, level.level), .output_level = level.level}};
    if (job.compaction.first_level == 0 || !start_step(job, levels, limits, conditions) || !job.step_status.valid())
      continue;
    jobs_.clear();
    jobs_.push_back(std::move(job));
    return;
  }
}

void Compactor::start_steps(const Levels& levels, const CompactionLimits& limits, const Conditions& conditions) {
  for (auto job = jobs_.begin(); job != jobs_.end();) {
    if (job->step_status.valid() || start_step(*job, levels, limits, conditions)) {
      ++job;
    } else {
      deleted_bytes_ -= std::min(deleted_bytes_, job->deleted_bytes);
      if (job->compaction.range) purge_.reset();
      job = jobs_.erase(job);
    }
  }
  if (deleted_bytes_ > sum_level_bytes(levels) / 2 && schedule_single_step_compaction(levels, limits, conditions))
    return;
  // A compaction would keep the hidden entries that an older snapshot can read.
  if (purge_ && !has_snapshot_below(purge_->sequence)) {
    if (jobs_.empty()) start_purge_job(levels, limits, conditions);
    // Overlapping jobs could keep some level busy forever.
    if (has_running_step() && !needs_full_speed_) return;
  }
  while (jobs_.size() < kMaxJobCount) {
    std::vector<Compaction> compactions;
    compactions.reserve(jobs_.size());
    for (const Job& job : jobs_) compactions.push_back(job.compaction);
    const auto compaction = pick_compaction(levels, compactions, limits, is_full_compaction_due(levels, limits));
    if (!compaction) break;
    Job job{.compaction = *compaction, .deleted_bytes = compaction->is_full ? deleted_bytes_ : 0};
    if (!start_step(job, levels, limits, conditions)) deleted_bytes_ -= job.deleted_bytes;
    // A compaction that cannot start is not kept, because a smaller one may be picked when the disk has less space.
    if (!job.step_status.valid()) break;
    jobs_.push_back(std::move(job));
  }
}

void Compactor::start_purge_job(const Levels& levels, const CompactionLimits& limits, const Conditions& conditions) {
  Job job{.compaction = pick_range_compaction(levels, limits, purge_->range, purge_->max_file_number)};
  if (job.compaction.range) job.max_file_number = find_max_file_number(levels);
  if (!start_step(job, levels, limits, conditions) && job.compaction.range) purge_.reset();
  if (job.step_status.valid()) jobs_.push_back(std::move(job));
}

bool Compactor::has_running_step() const {
  return std::ranges::any_of(jobs_, [](const Job& job) { return job.step_status.valid(); });
}

bool Compactor::has_finished_step() const { return std::ranges::any_of(jobs_, is_ready, &Job::step_status); }

std::uint64_t Compactor::sum_step_bytes() const {
  std::uint64_t bytes = 0;
  for (const Job& job : jobs_) bytes += job.step_bytes;
  return bytes;
}

bool Compactor::has_reclaimable_rows() const {
  return deleted_bytes_ > 0 && deleted_bytes_ > sum_level_bytes(list_levels()) / kMinDeletionDivisor;
}

bool Compactor::is_behind() const { return is_backlog_large_ && has_running_step(); }

bool Compactor::has_snapshot_below(rocksdb::SequenceNumber sequence) const {
  std::uint64_t snapshot_count = 0;
  std::uint64_t oldest_sequence = 0;
  database_.GetIntProperty(rocksdb::DB::Properties::kNumSnapshots, &snapshot_count);
  database_.GetIntProperty(rocksdb::DB::Properties::kOldestSnapshotSequence, &oldest_sequence);
  return snapshot_count > 0 && oldest_sequence < sequence;
}

Levels Compactor::list_levels() const {
  rocksdb::ColumnFamilyMetaData metadata;
  database_.GetColumnFamilyMetaData(&metadata);
  return std::move(metadata.levels);
}

// The range tombstones and all later writes are in the newest file of level 0, which no step has taken yet and which
// DeleteFilesInRanges ignores. So every row in the deleted files is hidden. Checkpoints keep their own links.
Result<void> Compactor::delete_cleared_files(const Conditions& conditions) {
  const std::vector<KeyRange> ranges = std::exchange(cleared_ranges_, {});
  if (ranges.empty()) return {};
  std::vector<rocksdb::Slice> bounds;
  bounds.reserve(2 * ranges.size());
  std::vector<rocksdb::RangePtr> pointers;
  std::uint64_t bytes = 0;
  const Levels levels = list_levels();
  for (const rocksdb::LevelMetaData& level : std::span(levels).subspan(1)) {
    for (const rocksdb::SstFileMetaData& file : level.files) {
      const auto range = std::ranges::upper_bound(ranges, file.largestkey, {}, &KeyRange::end);
      if (range == ranges.end() || range->begin > file.smallestkey || file.being_compacted) continue;
      bytes += file.size;
      if (std::ranges::any_of(pointers, [&](const auto& added) { return *added.start == range->begin; })) continue;
      const rocksdb::Slice* const begin = &bounds.emplace_back(range->begin);
      pointers.emplace_back(begin, &bounds.emplace_back(range->end));
    }
  }
  // A read at an older snapshot needs the files. Unless it ends soon, a compaction discards their rows instead.
  if (pointers.empty() || !conditions.wait_for_old_reads()) return {};
  deleted_bytes_ -= std::min(deleted_bytes_, bytes);
  return convert_status(rocksdb::DeleteFilesInRanges(&database_, database_.DefaultColumnFamily(), pointers.data(),
                                                     pointers.size(), /*include_end=*/false));
}

Result<void> Compactor::collect_steps() {
  for (Job& job : jobs_) {
    if (!is_ready(job.step_status)) continue;
    const rocksdb::Status status = job.step_status.get();
    job.step_bytes = 0;
    const bool is_single_step = std::exchange(job.live_bytes, std::nullopt).has_value();
    // delete_cleared_files took an input before the step began. The step is planned again.
    if (status.IsAborted() || (status.IsInvalidArgument() && status.ToString().contains("does not exist"))) continue;
    if (is_single_step && !status.ok()) {
      // deleted_bytes_ may be too high. Halving it bounds the retries, and leaves an ordinary full compaction due.
      if (convert_status(status).error().code == ErrorCode::out_of_space) deleted_bytes_ /= 2;
      jobs_.clear();
      return convert_status(status);
    }
    RETURN_IF_ERROR(convert_status(status));
    job.compaction.level0_file_count = 0;
  }
  return {};
}

bool Compactor::is_full_compaction_due(const Levels& levels, const CompactionLimits& limits) const {
  const std::uint64_t bytes = sum_level_bytes(levels);
  if (deleted_bytes_ > std::clamp(limits.spare_bytes / 4, bytes / kMinDeletionDivisor, bytes / 4)) return true;
  const std::time_t min_time =
      std::chrono::system_clock::to_time_t(std::chrono::system_clock::now() - kMaxUncompactedAge);
  return std::ranges::any_of(std::span(levels).first(levels.size() - 1), [&](const rocksdb::LevelMetaData& level) {
    return std::ranges::any_of(level.files, [&](const rocksdb::SstFileMetaData& file) {
      return file.oldest_ancester_time != 0 && std::cmp_less(file.oldest_ancester_time, min_time);
    });
  });
}

// A step discards deleted rows only if their tombstones are in its input, so a smaller step can need more space.
bool Compactor::schedule_single_step_compaction(const Levels& levels, CompactionLimits limits,
                                                const Conditions& conditions) {
  const std::uint64_t bytes = sum_level_bytes(levels);
  const std::uint64_t live_bytes = bytes - std::min(bytes, deleted_bytes_);
  if (add_space_margin(bytes) <= conditions.free_bytes || add_space_margin(live_bytes) >= conditions.free_bytes ||
      live_bytes > kMaxSingleStepBufferCount * write_buffer_bytes_) {
    return false;
  }
  if (has_running_step()) return true;
  // The output would include the rows that an older snapshot can read.
  if (has_snapshot_below(database_.GetLatestSequenceNumber())) return false;
  Job job{.compaction = {.level0_file_count = levels[0].files.size(),
                         .first_level = 1,
                         .output_level = levels.back().level,
                         .is_full = true},
          .deleted_bytes = deleted_bytes_,
          .live_bytes = live_bytes};
  limits.step_bytes = bytes;
  if (!start_step(job, levels, limits, conditions) || !job.step_status.valid()) return false;
  jobs_.clear();
  jobs_.push_back(std::move(job));
  return true;
}

bool Compactor::start_step(Job& job, const Levels& levels, const CompactionLimits& limits,
                           const Conditions& conditions) {
  std::optional<CompactionStep> step = plan_step(levels, job.compaction, limits);
  // The steps have kept the deleted rows that a read at an older snapshot could need.
  if (const auto& files = levels.back().files;
      !step && !files.empty() && job.deleted_bytes > sum_level_bytes(levels) / kMinDeletionDivisor) {
    using File = rocksdb::SstFileMetaData;
    if (!job.max_file_number)
      job.max_file_number = std::ranges::max_element(files, {}, &File::file_number)->file_number;
    step = plan_rewrite_step(levels, *job.max_file_number, limits);
    if (step && has_snapshot_below(std::ranges::max_element(files, {}, &File::largest_seqno)->largest_seqno))
      return true;
  }
  if (!step && job.compaction.range)
    step = plan_rewrite_step(levels, *job.max_file_number, limits, job.compaction.range);
  if (!step) return false;
  const std::uint64_t step_bytes = add_space_margin(job.live_bytes.value_or(step->input_bytes));
  // Replaced files may take half of the spare space. Beyond that, only level 0 is compacted until checkpoints expire.
  const std::uint64_t replaced_bytes = job.compaction.level0_file_count > 0 ? 0 : conditions.replaced_bytes;
  if (step_bytes + sum_step_bytes() + replaced_bytes > conditions.free_bytes) return true;
  if (conditions.claim_space) conditions.claim_space(step_bytes + sum_step_bytes());
  if (step->output_level == levels.back().level) step->first_keys = conditions.boundary_keys;
  job.step_bytes = step_bytes;
  job.step_status = std::async(std::launch::async, run_compaction_step, std::ref(database_), std::move(*step), levels,
                               limits.file_bytes);
  return true;
}

}  // namespace tillerkv
