// A read merges layers of rows, newest first. The first layer that knows a key's state at the read version decides.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>
#include <xxhash.h>

#include <memory>
#include <optional>
#include <string_view>

#include "common/keys.h"
#include "common/result.h"
#include "protocol/operations.h"

namespace tillerkv {

inline constexpr Version kNewestVersion = ~Version{0};

struct HashedKey {
  HashedKey() = default;
  explicit HashedKey(std::string_view key) : bytes(key), hash(XXH3_64bits(key.data(), key.size())) {}

  std::string_view bytes;
  std::uint64_t hash = 0;
};

// Consecutive adds to one key within one layer.
struct Delta {
  std::uint64_t sum = 0;
  // Of the first add. If the same layer holds the value before it, that has a lower version.
  Version first_version = 0;
};

// The state of a key from `version` on. Without a value and a delta, the key is absent.
struct RowVersion {
  // Whether the delta applies to an earlier state that is not at hand.
  bool needs_base() const { return delta && !value; }

  Version version = 0;
  std::optional<std::string_view> value;
  // Still to be applied to `value`, or to the earlier state.
  std::optional<Delta> delta;
};

// Returns `value` after an add of `sum`.
inline std::string add_to_value(std::optional<std::string_view> value, std::uint64_t sum) {
  return apply_add(value.value_or(""), {reinterpret_cast<const char*>(&sum), sizeof(sum)});
}

class EmptyRanges;

// Requires: begin < end.
struct Scan {
  std::string_view begin;
  std::string_view end;
  bool is_reverse = false;
  Version version = 0;
  const EmptyRanges* empty_ranges = nullptr;  // Optional: what scan_layers may skip.
  bool is_bulk = false;                       // See RowStore::read_bulk_rows.
};

// Selects the writes to [begin, end) after `base_version` and through `last_version`.
struct WriteScan {
  std::string_view begin;
  std::string_view end;
  Version base_version = 0;
  Version last_version = 0;
};
// Returns false to end the visit.
using WriteVisitor = absl::FunctionRef<bool(std::string_view key, const RowVersion& row)>;
using ClearVisitor = absl::FunctionRef<void(std::string_view begin, std::string_view end, Version version)>;

// Visits the keys that one layer holds in the range of a Scan, in scan order.
class LayerCursor {
 public:
  // The views are valid until the cursor moves.
  struct Position {
    bool is_at_end = true;
    // The cursor gave up after many tombstones. The state of `key` is undetermined, and the cursor cannot advance.
    bool is_suspended = false;
    std::string_view key;
    // The layer's newest write to `key` at or below the scan's version.
    std::optional<RowVersion> row;
    // Tombstones that the last move passed.
    std::size_t skipped_count = 0;
  };

  virtual ~LayerCursor() = default;

  // Moves to the first key at or above `bound`, or in a reverse scan to the last key below it.
  virtual Result<void> seek_key(std::string_view bound) = 0;
  virtual Result<void> advance_key() = 0;
  const Position& get_position() const { return position_; }
  // Whether it may have passed tombstones that hide the rows of older layers. RowLayer::has_tombstone finds them.
  bool omits_tombstones() const { return omits_tombstones_; }

 protected:
  Position position_;
  bool omits_tombstones_ = false;
};

// Thread-safe.
class RowLayer {
 public:
  virtual ~RowLayer() = default;

  // The cursor is unpositioned. The layer and the bounds of `scan` must outlive it.
  virtual std::unique_ptr<LayerCursor> create_cursor(const Scan& scan) const = 0;
  // Visits the writes of `scan`, ascending by key and then by version. It may include other versions of those keys,
  // and does include the one before each selected delta. The default is for layers with one version of each key.
  virtual Result<void> visit_writes(const WriteScan& scan, WriteVisitor visit) const {
    const auto cursor = create_cursor({.begin = scan.begin, .end = scan.end, .version = scan.last_version});
    RETURN_IF_ERROR(cursor->seek_key(scan.begin));
    for (const LayerCursor::Position& position = cursor->get_position(); !position.is_at_end;) {
      if (position.row && !visit(position.key, *position.row)) break;
      RETURN_IF_ERROR(position.is_suspended ? cursor->seek_key(std::string(position.key)) : cursor->advance_key());
    }
    return {};
  }
  // Visits the cleared ranges that overlap the range of `scan`, whatever their versions.
  virtual void visit_cleared_ranges(const WriteScan& /*scan*/, ClearVisitor /*visit*/) const {}
  virtual bool has_tombstone(std::string_view /*key*/, Version /*version*/) const { return false; }
  // Returns a range around `key` in which this layer hides all older layers at `version`.
  virtual std::optional<KeyRange> find_cleared_range(std::string_view /*key*/, Version /*version*/) const {
    return std::nullopt;
  }
};

using RowLayers = absl::InlinedVector<const RowLayer*, 4>;

}  // namespace tillerkv
