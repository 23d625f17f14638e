#include "table/rows/layered_scan.h"

#include <absl/container/inlined_vector.h>

#include "protocol/rows.h"
#include "table/rows/buffer/empty_ranges.h"
#include "tillerkv/limits.h"

namespace tillerkv {
namespace {

// Counted for a seek, in units of one examined key.
constexpr std::int64_t kSeekCost = 16;
// Every layer is consulted for each key, and this many cost as much as examining one key.
constexpr std::int64_t kLayersPerKeyCost = 8;
// The first seeks in further layers are not counted: they could take the whole budget of every request.
constexpr std::size_t kMaxCountedLayerCount = 256;

class LayerMerger {
 public:
  LayerMerger(std::span<const RowLayer* const> layers, const Scan& scan, DeltaResolver resolve_delta,
              ReadBudget& budget)
      : layers_(layers),
        whole_scan_(scan),
        resolve_delta_(resolve_delta),
        budget_(budget),
        key_count_at_row_(budget.key_count) {}

  // Scans the parts between the known empty ranges.
  Result<void> scan_rows(std::uint32_t limit, proto::RangeReply& reply) {
    Scan remaining = whole_scan_;
    const bool is_reverse = remaining.is_reverse;
    std::string_view& start = is_reverse ? remaining.end : remaining.begin;
    for (std::string next_start;;) {
      const auto skipped = remaining.empty_ranges ? remaining.empty_ranges->find_first_range(remaining) : std::nullopt;
      scan_ = remaining;
      if (skipped) is_reverse ? scan_.begin = skipped->end : scan_.end = skipped->begin;
      if (scan_.begin < scan_.end) RETURN_IF_ERROR(scan_part(limit, reply));
      cursors_.clear();
      if (limit != 0 && reply.row_count() == limit) return {};
      if (!skipped || reply.has_resume_key()) break;
      start = next_start = is_reverse ? skipped->begin : skipped->end;
      if (remaining.begin >= remaining.end) break;
      if (budget_.is_exhausted()) {
        reply.set_resume_key(next_start);
        break;
      }
    }
    const std::string_view bound = is_reverse ? whole_scan_.begin : whole_scan_.end;
    record_empty_range(reply.has_resume_key() ? reply.resume_key() : bound, /*is_at_row=*/false);
    return {};
  }

  // The bound at which the scan continues after its last row; without a row, its start.
  std::string get_bound_after_rows() const {
    if (!has_row_) return std::string(whole_scan_.is_reverse ? whole_scan_.end : whole_scan_.begin);
    return whole_scan_.is_reverse ? last_row_key_ : get_successor_key(last_row_key_);
  }

 private:
  // Reports the range from the last row, or the start of the scan, to `bound`.
  void record_empty_range(std::string_view bound, bool is_at_row) {
    const std::int64_t cost = std::exchange(key_count_at_row_, budget_.key_count) - budget_.key_count;
    if (cost < budget_.empty_range_cost) return;
    budget_.empty_range_cost = cost;
    budget_.is_empty_range_reverse = whole_scan_.is_reverse;
    if (whole_scan_.is_reverse) {
      budget_.empty_range = KeyRange{is_at_row ? get_successor_key(bound) : std::string(bound), get_bound_after_rows()};
    } else {
      budget_.empty_range = KeyRange{get_bound_after_rows(), std::string(bound)};
    }
  }

  Result<void> scan_part(std::uint32_t limit, proto::RangeReply& reply) {
    for (const RowLayer* layer : layers_) {
      cursors_.push_back(layer->create_cursor(scan_));
      RETURN_IF_ERROR(seek_cursor(*cursors_.back(), scan_.is_reverse ? scan_.end : scan_.begin));
      if (cursors_.size() > kMaxCountedLayerCount) budget_.key_count += kSeekCost;
    }
    for (bool is_first_key = true; select_next_key(); is_first_key = false) {
      if (is_suspended_ || (budget_.is_exhausted() && !is_first_key)) {
        // A longer key_ is a range bound and not a row, and its successor would be too long for a bound.
        reply.set_resume_key(scan_.is_reverse && key_.size() <= kMaxKeyBytes ? get_successor_key(key_) : key_);
        return {};
      }
      const auto value = resolve_key();
      RETURN_IF_ERROR(value);
      if (*value) {
        record_empty_range(key_, /*is_at_row=*/true);
        const std::size_t old_size = reply.rows().size();
        append_row(*reply.mutable_rows(), key_, **value);
        budget_.reply_bytes -= static_cast<std::int64_t>(reply.rows().size() - old_size);
        reply.set_row_count(reply.row_count() + 1);
        if (reply.row_count() == limit) return {};
      }
      Result<void> result = advance_cursors();
      if (*value) last_row_key_.swap(key_);
      has_row_ |= value->has_value();
      if (!result) return result;
    }
    return {};
  }

  // Moves all cursors past key_.
  Result<void> advance_cursors() {
    for (const auto& cursor : cursors_) {
      if (!is_at_key(*cursor)) continue;
      RETURN_IF_ERROR(cursor->advance_key());
      budget_.key_count -= 1 + static_cast<std::int64_t>(cursor->get_position().skipped_count);
    }
    budget_.key_count -= std::ssize(layers_) / kLayersPerKeyCost;
    return {};
  }

  Result<void> seek_cursor(LayerCursor& cursor, std::string_view bound) {
    RETURN_IF_ERROR(cursor.seek_key(bound));
    budget_.key_count -= kSeekCost + static_cast<std::int64_t>(cursor.get_position().skipped_count);
    return {};
  }

  bool is_at_key(const LayerCursor& cursor) const {
    return !cursor.get_position().is_at_end && cursor.get_position().key == key_;
  }

  // Sets key_ to the first key of any cursor, in scan order. Returns false if all are at their end.
  bool select_next_key() {
    const LayerCursor::Position* first = nullptr;
    for (const auto& cursor : cursors_) {
      const LayerCursor::Position& position = cursor->get_position();
      if (position.is_at_end) continue;
      const int order = first == nullptr   ? -1
                        : scan_.is_reverse ? first->key.compare(position.key)
                                           : position.key.compare(first->key);
      if (order < 0 || (order == 0 && position.is_suspended)) first = &position;
    }
    if (first == nullptr) return false;
    key_ = first->key;
    is_suspended_ = first->is_suspended;
    return true;
  }

  // Returns the value of key_. If it is in a cleared range, moves the hidden cursors past that range.
  Result<std::optional<std::string_view>> resolve_key() {
    for (std::size_t index = 0; index < layers_.size(); ++index) {
      const LayerCursor::Position& position = cursors_[index]->get_position();
      if (is_at_key(*cursors_[index]) && position.row) return position.row->delta ? read_sum() : position.row->value;
      const auto cleared = layers_[index]->find_cleared_range(key_, scan_.version);
      if (!cleared && cursors_[index]->omits_tombstones() && layers_[index]->has_tombstone(key_, scan_.version)) break;
      if (!cleared) continue;
      const std::string_view bound = scan_.is_reverse ? cleared->begin : cleared->end;
      for (const auto& cursor : std::span(cursors_).subspan(index + 1)) {
        const LayerCursor::Position& hidden = cursor->get_position();
        if (!hidden.is_at_end && (hidden.key < bound) != scan_.is_reverse) RETURN_IF_ERROR(seek_cursor(*cursor, bound));
      }
      break;
    }
    return std::nullopt;
  }

  Result<std::optional<std::string_view>> read_sum() {
    budget_.key_count -= kSeekCost * std::ssize(layers_);
    Result<std::string> value = resolve_delta_(key_);
    RETURN_IF_ERROR(value);
    return sum_ = std::move(*value);
  }

  const std::span<const RowLayer* const> layers_;
  const Scan& whole_scan_;
  const DeltaResolver resolve_delta_;
  std::string sum_;
  Scan scan_;  // The current part.
  ReadBudget& budget_;
  std::int64_t key_count_at_row_;
  std::string last_row_key_;
  bool has_row_ = false;
  absl::InlinedVector<std::unique_ptr<LayerCursor>, 4> cursors_;
  std::string key_;
  bool is_suspended_ = false;
};

}  // namespace

Result<void> scan_layers(std::span<const RowLayer* const> layers, const Scan& scan, std::uint32_t limit,
                         DeltaResolver resolve_delta, ReadBudget& budget, proto::RangeReply& reply) {
  LayerMerger merger(layers, scan, resolve_delta, budget);
  Result<void> result = merger.scan_rows(limit, reply);
  if (!result) reply.set_resume_key(merger.get_bound_after_rows());
  return result;
}

bool ValueBuilder::add_row(const RowVersion& row) {
  if (row.delta) delta_ = Delta{row.delta->sum + (delta_ ? delta_->sum : 0), row.delta->first_version};
  if (row.needs_base()) return false;
  delta_ ? append_optional_value(values_, add_to_value(row.value, delta_->sum))
         : append_optional_value(values_, row.value);
  return true;
}

Result<void> append_layered_value(std::span<const RowLayer* const> layers, std::string_view key, Version version,
                                  ValueBuilder& value) {
  const std::string end = get_successor_key(key);
  for (const RowLayer* layer : layers) {
    for (Version layer_version = version;;) {
      const auto cursor = layer->create_cursor({.begin = key, .end = end, .version = layer_version});
      RETURN_IF_ERROR(cursor->seek_key(key));
      const LayerCursor::Position& position = cursor->get_position();
      if (position.is_at_end || !position.row) break;
      if (value.add_row(*position.row)) return {};
      // The base of the delta may be in the same layer.
      const Version first_version = position.row->delta.value_or(Delta{}).first_version;
      if (first_version == 0) break;
      layer_version = first_version - 1;
    }
    if (layer->find_cleared_range(key, version)) break;
  }
  value.add_row({});
  return {};
}

}  // namespace tillerkv
