#include "table/rows/prefix_cache.h"

#include <algorithm>
#include <bit>

#include "protocol/rows.h"
#include "table/rows/row_store.h"

namespace tillerkv {
namespace {

constexpr std::size_t kPrefixSizeLimit = 64;
constexpr int kMaxPrefixSizeCount = 8;
constexpr std::size_t kMaxSkippedTombstones = 20'000;
constexpr std::size_t kPrefetchBatchSize = 32;

std::string make_cache_key(std::string_view prefix) { return std::string(kRowKeyLimit).append(prefix); }

std::vector<std::pair<std::string_view, std::string_view>> parse_rows(std::string_view packed_rows) {
  std::vector<std::pair<std::string_view, std::string_view>> rows;
  rows.reserve(8);
  for (ByteReader reader(packed_rows); !reader.is_at_end();) {
    const std::string_view key = reader.read_string();
    rows.emplace_back(key, reader.read_string());
  }
  return rows;
}

class PackedRowsCursor final : public LayerCursor {
 public:
  PackedRowsCursor(std::string_view packed_rows, const Scan& scan) : scan_(scan), rows_(parse_rows(packed_rows)) {}

  Result<void> seek_key(std::string_view bound) override {
    const auto first_above = std::ranges::partition_point(rows_, [&](const auto& row) { return row.first < bound; });
    return move_to_index(first_above - rows_.begin() - (scan_.is_reverse ? 1 : 0));
  }

  Result<void> advance_key() override { return move_to_index(index_ + (scan_.is_reverse ? -1 : 1)); }

 private:
  Result<void> move_to_index(std::ptrdiff_t index) {
    index_ = index;
    position_ = {};
    if (index < 0 || index >= std::ssize(rows_)) return {};
    const auto& [key, value] = rows_[index];
    position_ = {.is_at_end = key < scan_.begin || key >= scan_.end, .key = key, .row = RowVersion{0, value}};
    return {};
  }

  const Scan scan_;
  const std::vector<std::pair<std::string_view, std::string_view>> rows_;
  std::ptrdiff_t index_ = 0;
};

class PackedRowsLayer final : public RowLayer {
 public:
  explicit PackedRowsLayer(std::string_view packed_rows) : packed_rows_(packed_rows) {}

  std::unique_ptr<LayerCursor> create_cursor(const Scan& scan) const override {
    return std::make_unique<PackedRowsCursor>(packed_rows_, scan);
  }

 private:
  const std::string packed_rows_;
};

// Returns nullopt if the rows are too large for the cache, or lie between too many tombstones.
Result<std::optional<std::string>> read_prefix_rows(const RowLayer& layer, std::string_view prefix,
                                                    std::string_view end) {
  const auto cursor = layer.create_cursor({.begin = prefix, .end = end, .version = kNewestVersion});
  RETURN_IF_ERROR(cursor->seek_key(prefix));
  std::string packed_rows;
  std::size_t skipped_count = 0;
  for (const LayerCursor::Position& position = cursor->get_position(); !position.is_at_end;) {
    skipped_count += position.skipped_count;
    if (position.is_suspended || skipped_count > kMaxSkippedTombstones) return std::nullopt;
    if (position.row->value->size() > RowCache::kMaxValueBytes) return std::nullopt;
    append_row(packed_rows, position.key, *position.row->value);
    if (packed_rows.size() > RowCache::kMaxValueBytes) return std::nullopt;
    RETURN_IF_ERROR(cursor->advance_key());
  }
  return packed_rows;
}

}  // namespace

Result<std::unique_ptr<RowLayer>> PrefixCache::load_layer(const ReadView& view, const Scan& scan) {
  const std::string_view prefix(scan.begin.begin(), std::ranges::mismatch(scan.begin, scan.end).in1);
  if (prefix.size() >= kPrefixSizeLimit) return nullptr;
  const std::string cache_key = make_cache_key(prefix);
  const HashedKey hashed_key(cache_key);
  std::string cached;
  if (cache_.append_value(hashed_key, scan.version, cached)) {
    // An entry without a value marks a prefix with too many rows.
    ByteReader reader(cached);
    const auto packed_rows = read_optional_value(reader);
    return packed_rows ? std::make_unique<PackedRowsLayer>(*packed_rows) : nullptr;
  }
  std::string end(prefix.substr(0, prefix.find_last_not_of('\xff') + 1));
  if (end.empty()) return nullptr;
  ++end.back();
  const auto packed_rows = read_prefix_rows(*view.flushed->newest_rows, prefix, end);
  RETURN_IF_ERROR(packed_rows);
  if (!*packed_rows || register_prefix_size(prefix.size())) {
    const std::uint64_t last_flush =
        view.find_last_valid_flush([&](const WriteBuffer& buffer) { return buffer.may_affect_range(prefix, end); });
    cache_.fill_row(hashed_key, {view.flushed->version, *packed_rows}, last_flush);
  }
  return *packed_rows ? std::make_unique<PackedRowsLayer>(**packed_rows) : nullptr;
}

void PrefixCache::update_entries(KeyNodes nodes, Version flushed_version) {
  struct Group {
    std::string cache_key;
    HashedKey hashed_key;
    KeyNodes nodes;
  };
  std::array<Group, kPrefetchBatchSize> groups;
  for (std::uint64_t sizes = prefix_sizes_; sizes != 0; sizes &= sizes - 1) {
    const std::size_t prefix_size = std::countr_zero(sizes);
    for (KeyNodes remaining = nodes; !remaining.empty();) {
      std::size_t group_count = 0;
      for (; group_count < groups.size() && !remaining.empty(); ++group_count) {
        const std::string_view prefix = remaining.front()->get_key().substr(0, prefix_size);
        std::size_t node_count = 0;
        for (; node_count < remaining.size(); ++node_count) {
          __builtin_prefetch(remaining[std::min(node_count + kPrefetchBatchSize, remaining.size() - 1)] + 1);
          if (remaining[node_count]->get_key().substr(0, prefix_size) != prefix) break;
        }
        Group& group = groups[group_count];
        group.cache_key.assign(kRowKeyLimit).append(prefix);
        group.hashed_key = HashedKey(group.cache_key);
        group.nodes = remaining.first(node_count);
        remaining = remaining.subspan(node_count);
        cache_.prefetch_bucket(group.hashed_key);
      }
      for (const Group& group : std::span(groups).first(group_count)) cache_.prefetch_entry(group.hashed_key);
      for (const Group& group : std::span(groups).first(group_count)) {
        // A shorter key is merged into the entries of its own size.
        if (group.nodes.front()->key_size >= prefix_size) merge_rows(group.hashed_key, group.nodes, flushed_version);
      }
    }
  }
}

void PrefixCache::erase_entries(std::string_view key) {
  for (std::uint64_t sizes = prefix_sizes_; sizes != 0; sizes &= sizes - 1) {
    cache_.erase_row(HashedKey(make_cache_key(key.substr(0, std::countr_zero(sizes)))));
  }
}

bool PrefixCache::is_entry_key(std::string_view cache_key) { return cache_key >= kRowKeyLimit; }

bool PrefixCache::register_prefix_size(std::size_t size) {
  const std::uint64_t bit = std::uint64_t{1} << size;
  if ((prefix_sizes_ & bit) != 0) return true;
  if (std::popcount(prefix_sizes_.load()) >= kMaxPrefixSizeCount) return false;
  prefix_sizes_ |= bit;
  return true;
}

void PrefixCache::merge_rows(const HashedKey& cache_key, KeyNodes nodes, Version flushed_version) {
  std::string cached;
  if (!cache_.append_value(cache_key, kNewestVersion, cached)) return;
  ByteReader reader(cached);
  const auto packed_rows = read_optional_value(reader);
  if (!packed_rows) return;
  const auto old_rows = parse_rows(*packed_rows);
  auto old_row = old_rows.begin();
  std::string merged;
  merged.reserve(RowCache::kMaxValueBytes);
  for (const WriteBuffer::KeyNode* node : nodes) {
    for (; old_row != old_rows.end() && old_row->first <= node->get_key(); ++old_row) {
      if (old_row->first != node->get_key()) append_row(merged, old_row->first, old_row->second);
    }
    if (const auto value = node->get_newest()->get_row().value) append_row(merged, node->get_key(), *value);
    if (merged.size() > RowCache::kMaxValueBytes) break;
  }
  for (; old_row != old_rows.end(); ++old_row) append_row(merged, old_row->first, old_row->second);
  // Erases the entry if `merged` is too large.
  cache_.write_row(cache_key, {flushed_version, merged});
}

}  // namespace tillerkv
