#pragma once

#include <memory>
#include <vector>

#include "leader/conflict/sorted_run.h"

namespace tillerkv::conflict {

// A copy of one segment of RecentWrites.
struct UnsortedRun {
  // Returns a version above `snapshot_version` at which a key of `range` was written, or 0.
  Version find_write(const ReadRange& range, Version snapshot_version) const;
  RunPointer sort_writes(std::shared_ptr<PagePool> pool) const;

  Version get_min_version() const { return writes.front().version; }
  Version get_max_version() const { return writes.back().version; }
  std::size_t get_memory_bytes() const { return keys.size() + writes.size() * sizeof(RunEntry); }

  // Each key is padded with zeros to a SortPrefix, and the last is followed by kKeyPaddingBytes.
  std::vector<char> keys;
  // Whole keys in version order, at least one, within kMaxRunSpan. They point into `keys`.
  std::vector<RunEntry> writes;
};

}  // namespace tillerkv::conflict
