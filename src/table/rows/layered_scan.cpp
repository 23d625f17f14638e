#include "table/rows/layered_scan.h"

#include <absl/container/inlined_vector.h>

#include "protocol/rows.h"

namespace tillerkv {
namespace {

// Counted for a seek, in units of one examined key.
constexpr std::int64_t kSeekCost = 16;

class LayerMerger {
 public:
  LayerMerger(std::span<const RowLayer* const> layers, const Scan& scan, ReadBudget& budget)
      : layers_(layers), scan_(scan), budget_(budget) {}

  Result<void> scan_rows(std::uint32_t limit, proto::RangeReply& reply) {
    for (const RowLayer* layer : layers_) {
      cursors_.push_back(layer->create_cursor(scan_));
      RETURN_IF_ERROR(seek_cursor(*cursors_.back(), scan_.is_reverse ? scan_.end : scan_.begin));
    }
    for (bool is_first_key = true; select_next_key(); is_first_key = false) {
      if (is_suspended_ || (budget_.is_exhausted() && !is_first_key)) {
        reply.set_resume_key(scan_.is_reverse ? get_successor_key(key_) : key_);
        return {};
      }
      const auto value = resolve_key();
      RETURN_IF_ERROR(value);
      if (*value) {
        const std::size_t old_size = reply.rows().size();
        append_row(*reply.mutable_rows(), key_, **value);
        budget_.reply_bytes -= static_cast<std::int64_t>(reply.rows().size() - old_size);
        reply.set_row_count(reply.row_count() + 1);
        if (reply.row_count() == limit) return {};
      }
      for (const auto& cursor : cursors_) {
        if (!is_at_key(*cursor)) continue;
        RETURN_IF_ERROR(cursor->advance_key());
        budget_.key_count -= 1 + static_cast<std::int64_t>(cursor->get_position().skipped_count);
      }
    }
    return {};
  }

 private:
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
      if (is_at_key(*cursors_[index]) && position.row) return position.row->value;
      const auto cleared = layers_[index]->find_cleared_range(key_, scan_.version);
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

  const std::span<const RowLayer* const> layers_;
  const Scan& scan_;
  ReadBudget& budget_;
  absl::InlinedVector<std::unique_ptr<LayerCursor>, 4> cursors_;
  std::string key_;
  bool is_suspended_ = false;
};

}  // namespace

Result<void> scan_layers(std::span<const RowLayer* const> layers, const Scan& scan, std::uint32_t limit,
                         ReadBudget& budget, proto::RangeReply& reply) {
  return LayerMerger(layers, scan, budget).scan_rows(limit, reply);
}

Result<void> append_layered_value(std::span<const RowLayer* const> layers, std::string_view key, Version version,
                                  std::string& values) {
  const std::string end = get_successor_key(key);
  for (const RowLayer* layer : layers) {
    const auto cursor = layer->create_cursor({.begin = key, .end = end, .version = version});
    RETURN_IF_ERROR(cursor->seek_key(key));
    if (const auto& position = cursor->get_position(); !position.is_at_end && position.row) {
      append_optional_value(values, position.row->value);
      return {};
    }
    if (layer->find_cleared_range(key, version)) break;
  }
  append_optional_value(values, std::nullopt);
  return {};
}

}  // namespace tillerkv
