#pragma once

#include <deque>
#include <mutex>

#include "table/rows/rocksdb/row_database.h"

namespace tillerkv {

// Executes the purges of a RowDatabase in order. Each compacts its range, and then waits for the deletion of the
// replaced tables and of the history, which has links to them.
class RowPurger {
 public:
  explicit RowPurger(RowDatabase& database) : database_(database) {}

  // These three are thread-safe. The status is that of RowStore::purge_rows, or nullopt for an unknown purge.
  std::optional<Result<void>> find_status(const KeyRange& range, Version version) const;
  // Returns the status. Requires: the writes through `version` are flushed.
  Result<void> add_purge(const KeyRange& range, Version version);
  // Makes the purges that overlap `range` unknown.
  void forget_purges(const KeyRange& range);

  // For the thread that flushes. `state` is the newest, and `retired_states` holds all others.
  void advance_purges(const FlushedState& state, const RetiredStates& retired_states);

 private:
  enum class Phase { queued, compacting, deleting, complete };

  struct Purge {
    KeyRange range;
    Version version{};
    Phase phase = Phase::queued;
    // Both at the end of the compaction.
    Version flushed_version{};
    std::uint64_t max_file_number = 0;

    Result<void> get_status() const;
  };

  bool are_files_deleted(const Purge& purge, const FlushedState& state) const;

  RowDatabase& database_;
  mutable std::mutex mutex_;
  std::deque<Purge> purges_;  // Oldest first.
};

}  // namespace tillerkv
