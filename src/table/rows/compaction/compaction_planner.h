// Chooses which sorted runs of the row database to compact, and divides a compaction into steps of bounded size.
// The functions do no I/O.
#pragma once

#include <rocksdb/metadata.h>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/keys.h"

namespace tillerkv {

// Level 0 lists its files newest first, and each is a sorted run. Every other level is one run, in key order.
using Levels = std::vector<rocksdb::LevelMetaData>;

struct CompactionLimits {
  std::uint64_t file_bytes = 0;
  // The input of a step exceeds this only if no smaller step exists.
  std::uint64_t step_bytes = 0;
  // The disk space that is free, or will be when the history expires.
  std::uint64_t spare_bytes = 0;
};

// Moves the oldest `level0_file_count` files of level 0, and the levels from `first_level` on, into `output_level`.
// No other compaction may use the levels from `first_level` through `output_level`.
struct Compaction {
  std::size_t level0_file_count = 0;
  int first_level = 0;
  int output_level = 0;
  // Whether it includes every run, and so discards all deleted rows.
  bool is_full = false;
  // If set, it moves only the files that overlap this range, and the older files that those overlap.
  std::optional<KeyRange> range;
};

struct CompactionStep {
  std::vector<std::string> input_files;
  std::uint64_t input_bytes = 0;
  int output_level = 0;
  // An output file ends at each of these keys, so that it overlaps a bounded part of the older runs. Sorted.
  std::vector<std::string> boundary_keys;
  // An output file also ends before each of these keys. Sorted.
  std::vector<std::string> first_keys;
};

std::size_t count_runs(const Levels& levels);
std::uint64_t sum_level_bytes(const Levels& levels);
std::uint64_t find_max_file_number(const Levels& levels);
CompactionLimits compute_compaction_limits(const Levels& levels, std::uint64_t write_buffer_bytes,
                                           std::uint64_t spare_bytes);

// Returns the most urgent compaction that can run beside `active_compactions`, if one is due.
std::optional<Compaction> pick_compaction(const Levels& levels, std::span<const Compaction> active_compactions,
                                          const CompactionLimits& limits, bool is_full_compaction_due);

// Returns the compaction of `range` into the last level, or one that must precede it while level 0 has a file numbered
// up to `max_file_number`. Requires: no compaction is active.
Compaction pick_range_compaction(const Levels& levels, const CompactionLimits& limits, const KeyRange& range,
                                 std::uint64_t max_file_number);

// Returns nullopt if `compaction` is complete. The first step takes all its files of level 0.
std::optional<CompactionStep> plan_step(const Levels& levels, const Compaction& compaction,
                                        const CompactionLimits& limits);

// Plans a rewrite of those files of the last level, numbered up to `max_file_number`, in which a compaction kept
// entries for a snapshot. With a `range`, only of those that overlap it. Returns nullopt if there is none.
std::optional<CompactionStep> plan_rewrite_step(const Levels& levels, std::uint64_t max_file_number,
                                                const CompactionLimits& limits,
                                                const std::optional<KeyRange>& range = {});

}  // namespace tillerkv
