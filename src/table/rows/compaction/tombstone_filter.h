#pragma once

#include <functional>
#include <string>

#include "table/rows/row_layer.h"

namespace tillerkv {

// Finds the tombstones of a new sorted run that hide no older row, so that scans do not pay for them until the next
// full compaction. It searches the older runs only where tombstones outnumber rows, and rarely where that finds none to
// drop. See journal/aging.md.
class TombstoneFilter {
 public:
  // Returns a key such that the older runs hold no row from the argument up to that key. The arguments ascend.
  using OlderRowSearch = std::function<std::string(std::string_view)>;

  explicit TombstoneFilter(OlderRowSearch find_older_row) : find_older_row_(std::move(find_older_row)) {}

  // Call one of these for each entry of the new run, in key order.
  void count_row() { density_ = std::max(density_ - 2, 0); }
  bool can_drop_tombstone(std::string_view key);

 private:
  static constexpr int kMaxCredit = 4096;

  OlderRowSearch find_older_row_;
  std::string older_key_;
  // Recent tombstones, less twice the recent rows.
  int density_ = 0;
  // Tombstones earn it, and searches spend it.
  int credit_ = kMaxCredit;
};

// An OlderRowSearch for `cursor`, which scans all keys forward. After a read error it returns `key`.
std::string find_next_row(LayerCursor& cursor, std::string_view key);

}  // namespace tillerkv
