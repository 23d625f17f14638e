#pragma once

#include <span>

#include "client.pb.h"
#include "table/rows/row_layer.h"

namespace tillerkv {

// What remains of the bounds on one read request.
struct ReadBudget {
  bool is_exhausted() const { return reply_bytes < 0 || key_count < 0; }

  std::int64_t reply_bytes;
  // Keys to examine, absent ones included.
  std::int64_t key_count;
  // The range without rows on which a scan spent the most of key_count, if that was at least `empty_range_cost`.
  std::int64_t empty_range_cost = 0;
  std::optional<KeyRange> empty_range;
  bool is_empty_range_reverse = false;
};

// Adds to `reply` the rows of `scan` in `layers`, which are newest first. A `limit` of 0 is no limit.
// Makes progress even if `budget` is exhausted.
Result<void> scan_layers(std::span<const RowLayer* const> layers, const Scan& scan, std::uint32_t limit,
                         ReadBudget& budget, proto::RangeReply& reply);

// Appends the optional value of `key` at `version` in `layers` to `values`.
Result<void> append_layered_value(std::span<const RowLayer* const> layers, std::string_view key, Version version,
                                  std::string& values);

}  // namespace tillerkv
