#pragma once

#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "table/log/storage/frame_format.h"
#include "table/log/storage/log_storage.h"

namespace tillerkv {

// The locations of the records that have not been replaced, at 16 bytes each. Thread-safe.
class RecordIndex {
 public:
  // Consecutive records in one segment.
  struct Run {
    std::uint64_t segment_generation = 0;  // SegmentInfo::first_generation, which identifies one use of a file.
    std::shared_ptr<File> file;
    std::uint64_t first_index = 0;
    std::vector<RecordLocation> locations;
    // The file begins with replaced records above first_index. They continue those of the preceding files.
    bool has_replaced_prefix = false;

    std::uint64_t get_end_index() const { return first_index + locations.size(); }
  };

  // Adds the records of one frame, with the replacement rules of LogStorage::append_records.
  void add_records(Run frame);
  // Removes the segments below `segment_generation`.
  void remove_segments_before(std::uint64_t segment_generation);
  // Replaces the records of the segment with the same generation, and the later segments that `segment` covers. Only
  // the first segment may begin at a later index.
  void replace_segment(Run segment);

  // Returns 0 if no record is stored.
  std::uint64_t get_first_index() const;
  std::optional<IndexRange> find_segment_records(std::uint64_t index) const;
  // As in LogStorage.
  std::optional<IndexRange> find_rewrite_range(std::uint64_t index) const;
  // Returns the generation of the first segment that has a record after `index`, if any.
  std::optional<std::uint64_t> find_segment_after(std::uint64_t index) const;
  // Returns the last record of the segments through `segment_generation`, if any.
  std::optional<Run> find_last_record(std::uint64_t segment_generation) const;
  // Returns the records from `first_index` in its segment, up to about `max_bytes`, unless it is not stored.
  std::optional<Run> find_records(std::uint64_t first_index, std::size_t max_bytes) const;

 private:
  mutable std::mutex mutex_;
  std::deque<Run> runs_;  // Not empty, and consecutive.
};

}  // namespace tillerkv
