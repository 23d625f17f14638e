#pragma once

#include "table/rows/buffer/write_buffer.h"

namespace tillerkv {

// Covers the keys that one flush wrote below the highest version of the earlier flushes, as only a copy does. Reads of
// other keys below that version can omit the flush. Immutable, and not stored.
class BackdatedRanges {
 public:
  // Excludes no read.
  BackdatedRanges() = default;
  // `nodes` are the keys of `buffer`, and `flushed_version` is the highest version of the earlier flushes.
  BackdatedRanges(const WriteBuffer& buffer, KeyNodes nodes, Version flushed_version);

  // Returns false only if the flush has no write to the range of `scan` at or below its version.
  bool may_affect_scan(const Scan& scan) const;

 private:
  struct Range {
    // Prefixes of the first and the last key.
    std::string first_prefix;
    std::string last_prefix;
    Version min_version = kNewestVersion;
  };

  Version end_version_ = 0;    // ranges_ covers all writes below it.
  std::vector<Range> ranges_;  // Ascending.
};

}  // namespace tillerkv
