#pragma once

#include <vector>

#include "table/rows/rocksdb/row_database.h"

namespace tillerkv {

// Loads all rows of a reopened database into its cache, unless they cannot fit. See journal/cold-start.md.
class CachePreloader {
 public:
  explicit CachePreloader(RowDatabase& database);

  bool is_finished() const { return remaining_ranges_.empty(); }
  // Loads a few MiB of each remaining range, in parallel. `state` is the newest, and no flush runs meanwhile.
  void load_rows(const FlushedState& state);

 private:
  // Advances `range.begin`, to `range.end` if nothing more should be loaded.
  void load_range(const FlushedState& state, KeyRange& range);

  RowCache& cache_;
  std::vector<KeyRange> remaining_ranges_;
};

}  // namespace tillerkv
