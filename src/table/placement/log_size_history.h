#pragma once

#include <cstdint>
#include <deque>

namespace tillerkv {

// Converts between log indexes and offsets, which count the bytes committed under this lease, from sparse samples.
class LogSizeHistory {
 public:
  struct Sample {
    std::uint64_t index = 0;
    std::int64_t offset = 0;
  };

  // Keeps samples at least `resolution_bytes` apart, for the last `retention_bytes` of the log.
  LogSizeHistory(Sample first, std::int64_t resolution_bytes, std::int64_t retention_bytes)
      : first_index_(first.index),
        samples_{first, first},
        resolution_bytes_(resolution_bytes),
        retention_bytes_(retention_bytes) {}

  void add_sample(Sample commit_point);
  // Returns the estimated offset of the end of record `index`, which is negative for a record of an earlier lease.
  std::int64_t estimate_offset(std::uint64_t index) const;
  // Returns an index that is followed by at least `retention_bytes` of records, or 0.
  std::uint64_t get_retention_index() const;
  std::uint64_t get_first_index() const { return first_index_; }

 private:
  std::uint64_t first_index_;   // The commit index at the start of the lease.
  std::deque<Sample> samples_;  // At least two. The last is the commit point.
  std::int64_t resolution_bytes_;
  std::int64_t retention_bytes_;
};

}  // namespace tillerkv
