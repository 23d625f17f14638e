#pragma once

#include <deque>

#include "common/time.h"
#include "table/rows/read_view.h"

namespace tillerkv {

// The flushed states that were replaced while reads still used them. Keeping them here lets flushes proceed however
// slow a read is, and no read pays for freeing them. Not thread-safe.
class RetiredStates {
 public:
  // `obsolete_files` are deleted once no read uses `state` or an earlier one.
  void add_state(std::shared_ptr<const FlushedState> state, RowHistory::Files obsolete_files);
  // Frees the states that no read uses, and deletes their obsolete files.
  Result<void> release_states();
  bool is_empty() const { return entries_.empty(); }
  // Returns whether all reads of the states ended within `timeout`.
  bool wait_for_reads(Duration timeout) const;

 private:
  struct Entry {
    std::shared_ptr<const FlushedState> state;  // Null once it is freed.
    RowHistory::Files obsolete_files;
  };

  std::deque<Entry> entries_;  // Oldest first.
};

}  // namespace tillerkv
