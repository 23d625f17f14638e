#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include "leader/conflict/executor.h"
#include "protocol/operations.h"
#include "tillerkv/error.h"

namespace tillerkv {

// Maps keys and ranges to the version of their last write. Answers are exact: no missed and no false conflict.
// Not thread-safe. No call does work in proportion to the size of the whole index.
class ConflictIndex {
 public:
  struct Conflict {
    ReadRange range;  // Points into the checked `reads`.
    Version version;  // A write to `range` that is newer than the snapshot.
  };

  // The index will hold every write after `floor`. It raises its floor to stay within `max_memory_bytes`.
  // It may use 136 KiB with any budget. `executor` sorts and merges old writes; no call waits for it.
  ConflictIndex(Version floor, std::size_t max_memory_bytes, Executor executor = {});
  ~ConflictIndex();

  // Returns one of the packed `reads` that was written after `snapshot_version`.
  // The answer is incomplete if snapshot_version < get_floor().
  std::optional<Conflict> find_conflict(std::string_view reads, Version snapshot_version) const;
  // Starts to load what find_conflict needs for `reads`, and add_writes for the same keys.
  void prefetch_reads(std::string_view reads) const;
  // Records the packed `mutations`, and does a bounded step of pruning. `version` must not decrease.
  void add_writes(std::string_view mutations, Version version);
  // Allows the writes through `version` to be pruned.
  void raise_floor(Version version);

  Version get_floor() const;
  std::size_t get_memory_bytes() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tillerkv
