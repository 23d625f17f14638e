#include "leader/conflict/run_history.h"

#include <ranges>
#include <utility>

#include "common/test_hooks.h"

namespace tillerkv::conflict {
namespace {

// Merges must be faster than writes, or runs would accumulate.
constexpr std::int64_t kMergeWorkPerWriteWork = 2;
// Beyond these limits the executor lags. They bound the time of a search.
constexpr std::size_t kMaxUnsortedRunCount = 8;
constexpr std::size_t kMaxRunsPerFanIn = 2;

std::size_t count_input_bytes(const MergeJob& merge) {
  std::size_t bytes = 0;
  for (const RunPointer& run : merge.get_inputs()) bytes += run->get_memory_bytes();
  return bytes;
}

}  // namespace

void RunHistory::add_run(std::shared_ptr<const UnsortedRun> run) {
  memory_bytes_ += run->get_memory_bytes();
  const auto& sort = sorts_.emplace_back(std::make_shared<SortJob>(pool_, std::move(run)));
  if (!runner_.try_start_job(sort)) sort->advance_job(0);
  collect_sorted_runs();
}

void RunHistory::collect_sorted_runs() {
  while (!sorts_.empty()) {
    RunPointer run = sorts_.front()->get_output();
    if (!run) {
      if (sorts_.size() <= kMaxUnsortedRunCount) return;
      count_probe("conflict_sort_lags");
      run = sorts_.front()->get_input().sort_writes(pool_);
    }
    remove_oldest_sort();
    append_run(levels_.front(), std::move(run));
  }
}

void RunHistory::remove_oldest_sort() {
  memory_bytes_ -= sorts_.front()->get_input().get_memory_bytes();
  sorts_.pop_front();
}

void RunHistory::append_run(Level& level, RunPointer run) {
  memory_bytes_ += run->get_memory_bytes();
  level.runs.push_back(std::move(run));
}

void RunHistory::remove_first_run(Level& level) {
  memory_bytes_ -= level.runs.front()->get_memory_bytes();
  level.runs.pop_front();
}

Version RunHistory::find_write(const ReadRange& range, Version snapshot_version, Version max_version,
                               Work& work) const {
  for (const auto& sort : std::views::reverse(sorts_)) {
    const UnsortedRun& run = sort->get_input();
    if (run.get_max_version() <= snapshot_version) return 0;
    if (run.get_min_version() > max_version) continue;
    work += std::ssize(run.writes) * estimate_comparison(range) / 2;
    if (const Version version = run.find_write(range, snapshot_version)) return version;
  }
  for (const Level& level : levels_) {
    for (const RunPointer& run : std::views::reverse(level.runs)) {
      if (run->get_max_version() <= snapshot_version) return 0;
      if (run->get_min_version() > max_version) continue;
      work += estimate_search(range) + run->estimate_range_scan(range, snapshot_version);
      if (const Version version = run->find_write(range, snapshot_version)) return version;
    }
  }
  return 0;
}

RunList RunHistory::list_runs(Version version) const {
  RunList list;
  for (const Level& level : std::views::reverse(levels_)) {
    for (const RunPointer& run : level.runs) {
      if (run->get_max_version() > version) list.sorted.push_back(run);
    }
  }
  for (const auto& sort : sorts_) {
    if (sort->get_input().get_max_version() > version) list.unsorted.emplace_back(sort, &sort->get_input());
  }
  return list;
}

std::optional<Version> RunHistory::get_oldest_version() const {
  const std::size_t index = find_oldest_level();
  if (index < levels_.size()) return levels_[index].runs.front()->get_max_version();
  if (sorts_.empty()) return std::nullopt;
  return sorts_.front()->get_input().get_max_version();
}

void RunHistory::remove_oldest_run() {
  const std::size_t index = find_oldest_level();
  if (index == levels_.size()) return remove_oldest_sort();
  Level& level = levels_[index];
  if (level.merge) {
    count_probe("conflict_merge_cancelled");
    remove_merge(level);
  }
  remove_first_run(level);
}

void RunHistory::remove_expired_run(Version floor) {
  const std::size_t index = find_oldest_level();
  if (index == levels_.size()) return;
  Level& level = levels_[index];
  if (!level.merge && level.runs.front()->get_max_version() <= floor) remove_first_run(level);
}

void RunHistory::run_merge_step() {
  const std::int64_t work = kMergeWorkPerWriteWork * std::exchange(pending_work_, 0);
  collect_sorted_runs();
  for (std::size_t index = 0; index < kFanIns.size(); ++index) {
    Level& level = levels_[index];
    if (level.merge && level.is_merge_in_background && has_backlog(index) && !level.merge->get_output()) {
      count_probe("conflict_merge_lags");
      remove_merge(level);
    }
    if (!level.merge) start_merge(index);
    if (!level.merge) continue;
    if (!level.is_merge_in_background) level.merge->advance_job(work);
    if (RunPointer output = level.merge->get_output()) {
      append_run(levels_[index + 1], std::move(output));
      for (std::size_t count = level.merge->get_inputs().size(); count > 0; --count) remove_first_run(level);
      remove_merge(level);
    }
  }
}

// Starts a merge of the oldest runs once no later run could join it.
void RunHistory::start_merge(std::size_t level_index) {
  Level& level = levels_[level_index];
  if (level.runs.empty()) return;
  const Version min_version = level.runs.front()->get_min_version();
  std::size_t count = 1;
  for (std::size_t input_bytes = level.runs.front()->get_memory_bytes(); count < kFanIns[level_index]; ++count) {
    if (count == level.runs.size()) return;
    input_bytes += level.runs[count]->get_memory_bytes();
    if (input_bytes > max_merge_bytes_ || level.runs[count]->get_max_version() - min_version > kMaxRunSpan) break;
  }
  if (count == 1) {
    append_run(levels_[level_index + 1], level.runs.front());
    return remove_first_run(level);
  }
  level.merge = std::make_shared<MergeJob>(
      pool_, std::vector(level.runs.begin(), level.runs.begin() + static_cast<std::ptrdiff_t>(count)));
  memory_bytes_ += count_input_bytes(*level.merge);
  level.is_merge_in_background = !has_backlog(level_index) && runner_.try_start_job(level.merge);
}

void RunHistory::remove_merge(Level& level) {
  memory_bytes_ -= count_input_bytes(*level.merge);
  level.merge.reset();
}

bool RunHistory::has_backlog(std::size_t level_index) const {
  return levels_[level_index].runs.size() >= kMaxRunsPerFanIn * kFanIns[level_index];
}

std::size_t RunHistory::find_oldest_level() const {
  for (std::size_t index = levels_.size(); index-- > 0;) {
    if (!levels_[index].runs.empty()) return index;
  }
  return levels_.size();
}

}  // namespace tillerkv::conflict
