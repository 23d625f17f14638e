#include "leader/conflict/run_history.h"

#include <utility>

#include "common/test_hooks.h"

namespace tillerkv::conflict {
namespace {

// Merges must be faster than writes, or runs would accumulate.
constexpr std::int64_t kMergeWorkPerWriteWork = 2;

// A sorted source of one write.
class SingleWrite {
 public:
  explicit SingleWrite(const RunEntry& write) : write_(&write) {}

  bool read_entry(RunEntry& entry) {
    if (write_ == nullptr) return false;
    entry = *std::exchange(write_, nullptr);
    return true;
  }

 private:
  const RunEntry* write_;
};

}  // namespace

void RunHistory::add_run(const std::vector<RunEntry>& writes) {
  auto run = std::make_unique<SortedRun>(pool_, writes.front().version, writes.back().version);
  RunMerger(std::vector<SingleWrite>(writes.begin(), writes.end()), *run)
      .advance(std::numeric_limits<std::int64_t>::max());
  levels_.front().runs.push_back(std::move(run));
}

Version RunHistory::find_write(const ReadRange& range, Version snapshot_version, Version max_version) const {
  for (const Level& level : levels_) {
    for (auto run = level.runs.rbegin(); run != level.runs.rend(); ++run) {
      if ((*run)->get_max_version() <= snapshot_version) return 0;
      if ((*run)->get_min_version() > max_version) continue;
      if (const Version version = (*run)->find_write(range, snapshot_version)) return version;
    }
  }
  return 0;
}

std::optional<Version> RunHistory::get_oldest_version() const {
  const std::size_t index = find_oldest_level();
  if (index == levels_.size()) return std::nullopt;
  return levels_[index].runs.front()->get_max_version();
}

void RunHistory::remove_oldest_run() {
  Level& level = levels_[find_oldest_level()];
  if (level.merger) count_probe("conflict_merge_cancelled");
  level.merger.reset();
  level.output.reset();
  level.runs.pop_front();
}

void RunHistory::prune(Version floor) {
  const std::optional<Version> version = get_oldest_version();
  if (version && *version <= floor && !levels_[find_oldest_level()].merger) remove_oldest_run();
}

void RunHistory::run_merge_step() {
  const std::int64_t work = kMergeWorkPerWriteWork * std::exchange(pending_work_, 0);
  for (std::size_t index = 0; index < kFanIns.size(); ++index) {
    Level& level = levels_[index];
    if (!level.merger) start_merge(index);
    if (!level.merger || !level.merger->advance(work)) continue;
    level.merger.reset();
    levels_[index + 1].runs.push_back(std::move(level.output));
    level.runs.erase(level.runs.begin(), level.runs.begin() + static_cast<std::ptrdiff_t>(level.input_count));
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
    levels_[level_index + 1].runs.push_back(std::move(level.runs.front()));
    level.runs.pop_front();
    return;
  }
  std::vector<SortedRun::Cursor> sources;
  sources.reserve(count);
  for (std::size_t index = 0; index < count; ++index) sources.emplace_back(*level.runs[index], 0, 0);
  level.input_count = count;
  level.output = std::make_unique<SortedRun>(pool_, min_version, level.runs[count - 1]->get_max_version());
  level.merger = std::make_unique<Merger>(std::move(sources), *level.output);
}

std::size_t RunHistory::find_oldest_level() const {
  for (std::size_t index = levels_.size(); index-- > 0;) {
    if (!levels_[index].runs.empty()) return index;
  }
  return levels_.size();
}

}  // namespace tillerkv::conflict
