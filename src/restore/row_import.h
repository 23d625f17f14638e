// The two passes of every restore: the first reads and checks the rows, and the second imports them.
#pragma once

#include <span>

#include "archive/archive_reader.h"
#include "import/import.h"

namespace tillerkv {

// Visits the rows of a range in key order, the same in every call. Thread-safe.
using RangeReader = std::function<Result<void>(const KeyRange&, const ArchiveReader::RowVisitor&)>;

// `archive` must outlive the result.
RangeReader create_range_reader(const ArchiveReader& archive, Version version);

// One of several processes that restore one backup. It takes every partition whose index modulo `count` is `index`.
struct RestorePart {
  std::uint32_t index = 0;
  std::uint32_t count = 1;
};

// The result of the first pass.
struct RowLayout {
  // In the part, a block is one sorted run. Elsewhere it is a partition, with the archive's estimate of its size.
  struct Block {
    KeyRange range;
    TransferTotals totals;
    bool is_in_part = true;  // Never set for a lost partition.
  };

  RestorePart part;
  std::vector<Block> blocks;  // Ascending and adjacent.

  TransferTotals sum_totals() const;
};

// How to treat a range that the archive's cluster had lost.
enum class LostRanges : std::uint8_t { fail, skip };

// Reads the partitions of `part`, in key order if options.thread_count is 1.
Result<RowLayout> scan_partitions(const RangeReader& read_range, std::span<const ArchivePartition> partitions,
                                  TransferOptions options, const RestorePart& part = {},
                                  LostRanges lost_ranges = LostRanges::fail);

// Replaces the rows in the range of `layout`. `plan` supplies all but the range, the part and the sample.
// `check_reservation` runs once the range rejects writes, and aborts the job by invalid_argument.
// It resumes or replaces an interrupted job with that name. Returns ImportResult::version.
Result<Version> import_rows(const Database& database, ImportPlan plan, const RangeReader& read_range,
                            const RowLayout& layout, const TransferOptions& options,
                            const std::function<Result<void>()>& check_reservation = {});

// Aborts the active job with the name of `plan`, unless it can be resumed with the plan's range, source and
// fingerprint. No job has an empty range.
Result<void> abort_outdated_job(const Database& database, const ImportPlan& plan, Duration timeout);

// Returns the lost partitions in key order, and joins the ranges of adjacent ones that have the same cause.
std::vector<ArchivePartition> list_lost_partitions(std::span<const ArchivePartition> partitions);

// Returns the newest version at which the archive lacks no part of `range`, if there is one. It may be inside the gap
// of another range.
Result<std::optional<Version>> find_intact_version(const ArchiveReader& archive, const KeyRange& range);

struct IntactRange {
  KeyRange range;
  std::optional<Version> version;  // The newest at which the archive holds `range`, if there is one.
};

// Divides `range` into ascending parts, each with its own result of find_intact_version.
Result<std::vector<IntactRange>> divide_by_intact_version(const ArchiveReader& archive, const KeyRange& range);

// Returns the partitions of `range` at `version`. Fails with range_lost if one is lost, and names an intact version.
Result<std::vector<ArchivePartition>> list_intact_partitions(const ArchiveReader& archive, const KeyRange& range,
                                                             Version version);

}  // namespace tillerkv
