#pragma once

#include <vector>

#include "common/bytes.h"
#include "table/rows/rocksdb/row_database.h"

namespace tillerkv {

// Lists the cached ranges in a file, if the cache cannot hold all rows. Errors are ignored.
void save_cached_ranges(RowDatabase& database);

// Fills the cache of a reopened database: with all rows if they may fit, and otherwise with those of the ranges that
// save_cached_ranges has listed. See journal/cold-start.md and journal/dense-servers.md.
class CachePreloader {
 public:
  explicit CachePreloader(RowDatabase& database);

  bool is_finished() const { return remaining_ranges_.empty() && saved_ranges_.is_at_end(); }
  // Loads a few MiB in each of several threads. `state` is the newest, and no flush runs meanwhile.
  void load_rows(const FlushedState& state);

 private:
  bool has_room() const;
  // Advances `range.begin`, to `range.end` if nothing more should be loaded.
  void load_range(const FlushedState& state, KeyRange& range, int max_part_count);
  std::vector<KeyRange> take_saved_ranges();

  RowCache& cache_;
  std::vector<KeyRange> remaining_ranges_;
  std::string saved_bytes_;
  ByteReader saved_ranges_{""};  // The rest of saved_bytes_.
  std::string last_saved_key_;
};

}  // namespace tillerkv
