#include "table/rows/compaction/compaction_planner.h"

#include <algorithm>
#include <bit>
#include <ranges>
#include <utility>

namespace tillerkv {
namespace {

using File = rocksdb::SstFileMetaData;

// From this many runs on, runs of similar size are compacted.
constexpr std::size_t kCompactionRunCount = 8;
// From this many on, the most similar adjacent runs are compacted whatever their sizes.
constexpr std::size_t kForcedCompactionRunCount = 11;
// Below this many, no compaction starts while one for space waits for its runs.
constexpr std::size_t kMaxWaitingRunCount = 16;
constexpr std::size_t kMinCompactionWidth = 4;
constexpr std::uint64_t kSimilarSizePercent = 120;
constexpr std::uint64_t kWriteBuffersPerStep = 8;
constexpr std::uint64_t kMaxStepsPerDatabase = 64;
// A cleared range frees only whole files without a compaction.
constexpr std::uint64_t kTargetFileBytes = std::uint64_t{128} << 20;
constexpr std::uint64_t kMaxFilesPerRun = 256;
// A step takes whole files, and must still fit when the disk has filled.
constexpr std::uint64_t kMinFilesPerDisk = 128;

struct Run {
  int level;
  std::uint64_t bytes;
  bool is_busy;
};

// Picks among the runs, which are listed newest first.
class CompactionPicker {
 public:
  CompactionPicker(const Levels& levels, std::span<const Compaction> active_compactions, const CompactionLimits& limits)
      : limits_(limits), level_count_(static_cast<int>(levels.size())), level0_file_count_(levels[0].files.size()) {
    // Each compaction of level 0 needs the level above all others, so only one runs at a time.
    const bool is_level0_busy = std::ranges::any_of(active_compactions, &Compaction::level0_file_count);
    for (const File& file : levels[0].files) runs_.push_back({0, file.size, is_level0_busy});
    for (int level = 1; level < level_count_; ++level) {
      const bool is_busy = std::ranges::any_of(active_compactions, [&](const Compaction& compaction) {
        return compaction.first_level <= level && level <= compaction.output_level;
      });
      if (is_busy || !levels[level].files.empty()) runs_.push_back({level, levels[level].size, is_busy});
    }
  }

  // Newer runs may consist of overwrites, so their size bounds the wasted space. The bound is twice the oldest run on a
  // disk with ample space, and falls to a tenth of it.
  std::optional<std::size_t> count_runs_to_compact_for_space() const {
    if (runs_.size() < 2) return std::nullopt;
    const std::uint64_t oldest_bytes = runs_.back().bytes;
    const std::uint64_t max_bytes = std::clamp(limits_.spare_bytes / 2, oldest_bytes / 10, 2 * oldest_bytes);
    const bool is_space_scarce = max_bytes < 2 * oldest_bytes;
    if (sum_bytes(0, runs_.size() - 1) <= max_bytes || (!is_space_scarce && runs_.size() < kCompactionRunCount)) {
      return std::nullopt;
    }
    // If the same rows are overwritten repeatedly, compacting the newer runs suffices, and the oldest is not rewritten.
    return is_space_scarce && runs_[runs_.size() - 2].bytes < max_bytes / 2 ? runs_.size() - 1 : runs_.size();
  }

  std::optional<Compaction> pick_similar_runs() const {
    for (std::size_t begin = 0; runs_.size() >= kCompactionRunCount && begin < runs_.size(); ++begin) {
      std::size_t end = begin + 1;
      while (end < runs_.size() && !runs_[end].is_busy &&
             runs_[end].bytes * 100 <= sum_bytes(begin, end) * kSimilarSizePercent) {
        ++end;
      }
      if (end - begin < kMinCompactionWidth) continue;
      if (const auto compaction = create_compaction(begin, end)) return compaction;
    }
    return std::nullopt;
  }

  // Picks the adjacent runs whose total size is the highest multiple of the largest one. Picking the smallest runs
  // would rewrite a run of overwritten rows every few flushes, because that run does not grow.
  std::optional<Compaction> pick_most_similar_runs() const {
    if (std::cmp_less(std::ranges::count(runs_, false, &Run::is_busy), kForcedCompactionRunCount)) return std::nullopt;
    std::optional<Compaction> best_compaction;
    double best_ratio = 0;
    for (std::size_t begin = 0; begin + kMinCompactionWidth <= runs_.size(); ++begin) {
      const Run largest = std::ranges::max(std::span(runs_).subspan(begin, kMinCompactionWidth), {}, &Run::bytes);
      const double ratio =
          static_cast<double>(sum_bytes(begin, begin + kMinCompactionWidth)) / static_cast<double>(largest.bytes + 1);
      if (ratio <= best_ratio) continue;
      if (const auto compaction = create_compaction(begin, begin + kMinCompactionWidth)) {
        best_compaction = compaction;
        best_ratio = ratio;
      }
    }
    return best_compaction;
  }

  // Returns a compaction of the runs from `begin` to `end`, or one that must precede it, or nullopt if a run is busy.
  std::optional<Compaction> create_compaction(std::size_t begin, std::size_t end) const {
    if (begin < level0_file_count_) {
      // Rows must stay above older ones, so the older files of level 0 are included.
      end = std::max(end, level0_file_count_);
      // Each file of level 0 spans all keys, so these files cannot be divided among steps.
      while (!is_level0_step_small(begin)) {
        ++begin;
        end = level0_file_count_;
      }
      // No level is free for them, so the newest levels are compacted first.
      if (get_level(level0_file_count_) == 1) {
        begin = level0_file_count_;
        end = get_level(begin + 1) == 2 ? begin + 2 : begin + 1;
      }
    }
    if (std::ranges::any_of(std::span(runs_).subspan(begin, end - begin), &Run::is_busy)) return std::nullopt;
    const bool has_level0 = begin < level0_file_count_;
    return Compaction{.level0_file_count = has_level0 ? level0_file_count_ - begin : 0,
                      .first_level = has_level0 ? get_level(level0_file_count_) - 1 : get_level(begin),
                      .output_level = get_level(end) - 1,
                      .is_full = begin == 0 && end == runs_.size()};
  }

  // If level 0 needs a compaction of its own first, and the other newer runs are larger, compacting those frees more
  // space.
  std::optional<Compaction> create_compaction_for_space(std::size_t run_count) const {
    const bool should_omit_level0 = !is_level0_step_small(0) && run_count >= level0_file_count_ + 2 &&
                                    sum_bytes(level0_file_count_, run_count - 1) > sum_bytes(0, level0_file_count_);
    return create_compaction(should_omit_level0 ? level0_file_count_ : 0, run_count);
  }

  std::size_t get_run_count() const { return runs_.size(); }

 private:
  // Whether one step may take the files of level 0 from `begin` on. Compacting very few files gains little.
  bool is_level0_step_small(std::size_t begin) const {
    const std::size_t count = level0_file_count_ - begin;
    const std::uint64_t max_bytes = count > kMinCompactionWidth ? limits_.step_bytes : limits_.spare_bytes / 2;
    return count <= 1 || sum_bytes(begin, level0_file_count_) <= max_bytes;
  }

  int get_level(std::size_t index) const { return index < runs_.size() ? runs_[index].level : level_count_; }

  std::uint64_t sum_bytes(std::size_t begin, std::size_t end) const {
    std::uint64_t bytes = 0;
    for (std::size_t index = begin; index < end; ++index) bytes += runs_[index].bytes;
    return bytes;
  }

  const CompactionLimits limits_;
  const int level_count_;
  const std::size_t level0_file_count_;
  std::vector<Run> runs_;
};

bool overlaps_range(const File& file, const std::optional<KeyRange>& range) {
  return !range || (file.smallestkey < range->end && file.largestkey >= range->begin);
}

void add_input(const File& file, CompactionStep& step) {
  step.input_files.push_back(file.name);
  step.input_bytes += file.size;
}

// Takes the files of `compaction` that begin at or below `last_key`, and the older files that they overlap.
CompactionStep select_files(const Levels& levels, const Compaction& compaction, std::string_view first_key,
                            std::string_view last_key) {
  CompactionStep step{.output_level = compaction.output_level};
  for (int level = compaction.first_level; level <= compaction.output_level; ++level) {
    // Adjacent files share a key if a range tombstone spans both, and then RocksDB takes both.
    for (const File& file : levels[level].files) {
      if (file.smallestkey > last_key) break;
      if (file.largestkey < first_key) continue;
      add_input(file, step);
      if (compaction.range) first_key = std::min<std::string_view>(first_key, file.smallestkey);
      last_key = std::max<std::string_view>(last_key, file.largestkey);
    }
  }
  return step;
}

// Takes the files that begin at `first_keys`, in key order, as far as they fit in the step.
std::optional<CompactionStep> select_first_files(const Levels& levels, const Compaction& compaction,
                                                 const CompactionLimits& limits,
                                                 std::vector<std::string_view> first_keys) {
  if (first_keys.empty()) return std::nullopt;
  std::ranges::sort(first_keys);
  const auto select_through = [&](std::string_view key) {
    return select_files(levels, compaction, first_keys[0], key);
  };
  const auto end = std::partition_point(first_keys.begin() + 1, first_keys.end(), [&](std::string_view key) {
    return select_through(key).input_bytes <= limits.step_bytes;
  });
  return select_through(end[-1]);
}

std::optional<CompactionStep> plan_key_range_step(const Levels& levels, const Compaction& compaction,
                                                  const CompactionLimits& limits) {
  std::vector<std::string_view> first_keys;
  for (int level = compaction.first_level; level < compaction.output_level; ++level) {
    for (const File& file : levels[level].files) {
      if (overlaps_range(file, compaction.range)) first_keys.emplace_back(file.smallestkey);
    }
  }
  return select_first_files(levels, compaction, limits, std::move(first_keys));
}

// Includes the other levels of `compaction` if they fit in the step.
CompactionStep plan_level0_step(const Levels& levels, const Compaction& compaction, const CompactionLimits& limits) {
  CompactionStep step{.output_level = compaction.first_level};
  for (const File& file : std::span(levels[0].files).last(compaction.level0_file_count)) add_input(file, step);
  CompactionStep whole_step = step;
  whole_step.output_level = compaction.output_level;
  for (int level = compaction.first_level; level <= compaction.output_level; ++level) {
    for (const File& file : levels[level].files) add_input(file, whole_step);
  }
  return whole_step.input_bytes <= std::max(limits.step_bytes, step.input_bytes) ? whole_step : step;
}

// Boundaries in the last level depend only on that level and on a rounded size. All runs therefore share them, and a
// later compaction rewrites few files twice.
std::vector<std::string> list_boundary_keys(const Levels& levels, int output_level, const CompactionLimits& limits) {
  std::vector<std::pair<const File*, bool>> older_files;
  for (const rocksdb::LevelMetaData& level : std::span(levels).subspan(output_level + 1)) {
    for (const File& file : level.files) older_files.emplace_back(&file, &level == &levels.back());
  }
  std::ranges::sort(older_files, {}, [](const auto& entry) -> const std::string& { return entry.first->largestkey; });
  std::vector<std::string> keys;
  const std::uint64_t interval_bytes = std::bit_floor(limits.step_bytes / 2 + 1);
  std::uint64_t last_level_bytes = 0;
  std::uint64_t other_bytes = 0;
  for (const auto& [file, is_in_last_level] : older_files) {
    const std::uint64_t interval_index = last_level_bytes / interval_bytes;
    (is_in_last_level ? last_level_bytes : other_bytes) += file->size;
    if (last_level_bytes / interval_bytes == interval_index && other_bytes < limits.step_bytes) continue;
    other_bytes = 0;
    keys.push_back(file->largestkey);
  }
  return keys;
}

}  // namespace

std::size_t count_runs(const Levels& levels) {
  return levels[0].files.size() +
         std::ranges::count_if(std::span(levels).subspan(1), [](const auto& level) { return !level.files.empty(); });
}

std::uint64_t sum_level_bytes(const Levels& levels) {
  std::uint64_t bytes = 0;
  for (const rocksdb::LevelMetaData& level : levels) bytes += level.size;
  return bytes;
}

std::uint64_t find_max_file_number(const Levels& levels) {
  std::uint64_t number = 0;
  for (const rocksdb::LevelMetaData& level : levels) {
    for (const File& file : level.files) number = std::max(number, file.file_number);
  }
  return number;
}

CompactionLimits compute_compaction_limits(const Levels& levels, std::uint64_t write_buffer_bytes,
                                           std::uint64_t spare_bytes) {
  const std::uint64_t bytes = sum_level_bytes(levels);
  const std::uint64_t step_bytes = std::max(kWriteBuffersPerStep * write_buffer_bytes, bytes / kMaxStepsPerDatabase);
  const std::uint64_t max_file_bytes = std::min(kTargetFileBytes, (bytes + spare_bytes) / kMinFilesPerDisk);
  return {.file_bytes = std::max(std::min(write_buffer_bytes / 2, max_file_bytes), bytes / kMaxFilesPerRun),
          .step_bytes = std::min(step_bytes, spare_bytes / 4),
          .spare_bytes = spare_bytes};
}

std::optional<Compaction> pick_compaction(const Levels& levels, std::span<const Compaction> active_compactions,
                                          const CompactionLimits& limits, bool is_full_compaction_due) {
  const CompactionPicker picker(levels, active_compactions, limits);
  if (picker.get_run_count() == 0) return std::nullopt;
  const auto run_count = is_full_compaction_due ? picker.get_run_count() : picker.count_runs_to_compact_for_space();
  if (run_count) {
    if (const auto compaction = picker.create_compaction_for_space(*run_count)) return compaction;
    // Overlapping smaller compactions could otherwise keep some run busy forever.
    const bool is_last_level_busy = std::ranges::any_of(active_compactions, [&](const Compaction& compaction) {
      return compaction.output_level == std::ssize(levels) - 1;
    });
    if (!is_last_level_busy && picker.get_run_count() < kMaxWaitingRunCount) return std::nullopt;
  }
  const auto compaction = picker.pick_similar_runs();
  return compaction ? compaction : picker.pick_most_similar_runs();
}

Compaction pick_range_compaction(const Levels& levels, const CompactionLimits& limits, const KeyRange& range,
                                 std::uint64_t max_file_number) {
  if (std::ranges::any_of(levels[0].files, [&](const File& file) { return file.file_number <= max_file_number; })) {
    return CompactionPicker(levels, {}, limits).create_compaction(0, levels[0].files.size()).value();
  }
  const auto first =
      std::find_if(levels.begin() + 1, levels.end() - 1, [](const auto& level) { return !level.files.empty(); });
  return {.first_level = first->level, .output_level = levels.back().level, .range = range};
}

std::optional<CompactionStep> plan_step(const Levels& levels, const Compaction& compaction,
                                        const CompactionLimits& limits) {
  std::optional<CompactionStep> step = compaction.level0_file_count > 0
                                           ? plan_level0_step(levels, compaction, limits)
                                           : plan_key_range_step(levels, compaction, limits);
  if (step) step->boundary_keys = list_boundary_keys(levels, step->output_level, limits);
  return step;
}

std::optional<CompactionStep> plan_rewrite_step(const Levels& levels, std::uint64_t max_file_number,
                                                const CompactionLimits& limits, const std::optional<KeyRange>& range) {
  std::vector<std::string_view> first_keys;
  for (const File& file : levels.back().files) {
    if (!overlaps_range(file, range)) continue;
    // In the last level, RocksDB zeroes the sequence number of each entry that all snapshots include.
    if (file.largest_seqno != 0 && file.file_number <= max_file_number) first_keys.emplace_back(file.smallestkey);
  }
  const Compaction compaction{.first_level = levels.back().level, .output_level = levels.back().level};
  return select_first_files(levels, compaction, limits, std::move(first_keys));
}

}  // namespace tillerkv
