#pragma once

#include <absl/functional/function_ref.h>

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

// Returns the value, at the version of a scan, of a key whose newest write is a delta.
using DeltaResolver = absl::FunctionRef<Result<std::string>(std::string_view key)>;

// Adds to `reply` the rows of `scan` in `layers`, which are newest first. A `limit` of 0 is no limit.
// Makes progress even if `budget` is exhausted. After an error, `reply` has the rows before it, and a resume key.
Result<void> scan_layers(std::span<const RowLayer* const> layers, const Scan& scan, std::uint32_t limit,
                         DeltaResolver resolve_delta, ReadBudget& budget, proto::RangeReply& reply);

// Appends a key's optional value to the values of a reply, after the deltas of newer layers.
class ValueBuilder {
 public:
  explicit ValueBuilder(std::string& values) : values_(values) {}

  // Takes the states of the key, newest first. Returns true if the value is complete, and was appended.
  bool add_row(const RowVersion& row);
  // Whether a state that was last changed at `version` precedes all deltas so far.
  bool is_before_deltas(Version version) const { return !delta_ || version < delta_->first_version; }

 private:
  std::string& values_;
  std::optional<Delta> delta_;
};

// Completes `value` with the states of `key` at `version` in `layers`.
Result<void> append_layered_value(std::span<const RowLayer* const> layers, std::string_view key, Version version,
                                  ValueBuilder& value);

}  // namespace tillerkv
