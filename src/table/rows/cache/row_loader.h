#pragma once

#include <string>
#include <vector>

#include "table/rows/cache/row_segment.h"
#include "table/rows/read_view.h"

namespace tillerkv {

// Reads a range of the newest flushed rows in consecutive parts, as content for a RowCache.
class RowLoader {
 public:
  // Requires: begin < end. The arguments must outlive the loader.
  RowLoader(const FlushedState& state, std::string_view begin, std::string_view end);

  // Loads the next part, which ends after about `max_bytes` or many tombstones. Requires: !is_at_end().
  Result<void> load_rows(std::size_t max_bytes);
  // The last loaded part.
  const SegmentContent& get_content() const { return content_; }
  bool is_at_end() const { return part_end_ == end_; }

 private:
  const Version version_;
  const std::string_view end_;
  const std::unique_ptr<LayerCursor> cursor_;
  std::string part_begin_;
  std::string part_end_;
  std::string packed_rows_;
  std::vector<SegmentRow> rows_;
  SegmentContent content_;
};

}  // namespace tillerkv
