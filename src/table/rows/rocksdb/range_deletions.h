#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <vector>

#include "table/rows/buffer/write_buffer.h"
#include "table/rows/ingest/ingested_rows.h"

namespace tillerkv {

// The tombstones that a flush writes for its cleared ranges. RocksDB keeps each range tombstone in memory until a full
// compaction, so a range of few rows gets point tombstones instead, and an empty one gets none.
struct RangeDeletions {
  // Ascending. Includes the first key of each of `ranges`: a compaction can end a file only at a key, so a file of
  // range tombstones could otherwise span all rows.
  std::vector<std::string> keys;
  std::vector<KeyRange> ranges;
  // Estimates the file bytes that a full compaction would free.
  std::uint64_t deleted_bytes = 0;
  // Whether a tombstone may hide an ingested row of the same flush.
  bool keeps_all_tombstones = false;
};

using SizeEstimator = absl::FunctionRef<std::uint64_t(std::string_view begin, std::string_view end)>;

// The unconditional clears of `buffer` and the unreadable parts of `flushed_rows` get range tombstones.
// The gaps of `ingestions` are cleared too; their files have their own range tombstones.
RangeDeletions plan_range_deletions(const WriteBuffer& buffer, const RowLayer& flushed_rows,
                                    SizeEstimator estimate_size, const Ingestions& ingestions = {});

}  // namespace tillerkv
