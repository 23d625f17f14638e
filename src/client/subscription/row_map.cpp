#include "client/subscription/row_map.h"

#include <algorithm>
#include <cstring>
#include <ranges>

#include "common/cache_line.h"

namespace tillerkv::client {
namespace {

// A block with several rows is split above either size.
constexpr std::size_t kMaxBlockKeyBytes = 1024;
constexpr std::size_t kMaxBlockValueBytes = std::size_t{16} << 10;

void append_key(std::string& keys, std::string_view suffix, std::size_t value_size) {
  append_string(keys, suffix);
  append_varint(keys, value_size);
}

std::string_view view_bytes(const std::vector<char>& bytes) { return {bytes.data(), bytes.size()}; }
std::vector<char> copy_bytes(std::string_view bytes) { return {bytes.begin(), bytes.end()}; }

// Keeps the capacity within a quarter of the size.
void replace_bytes(std::vector<char>& bytes, std::size_t begin, std::size_t end, std::string_view replacement) {
  const std::size_t tail_size = bytes.size() - end;
  const std::size_t size = begin + replacement.size() + tail_size;
  if (size > bytes.capacity()) bytes.reserve(size + size / 16);
  if (size > bytes.size()) bytes.resize(size);
  if (tail_size > 0 && end != size - tail_size) std::memmove(&bytes[size - tail_size], &bytes[end], tail_size);
  std::ranges::copy(replacement, bytes.data() + begin);
  bytes.resize(size);
  if (bytes.capacity() > size + size / 4) bytes.shrink_to_fit();
}

}  // namespace

// A row of a block, or its end.
class RowMap::Cursor {
 public:
  // Finds the first row that is not below `min_suffix`.
  explicit Cursor(const Block& block, std::string_view min_suffix = {}) : block_(&block) {
    prefetch_bytes(block.keys.data(), block.keys.size());
    decode_row();
    skip_below(min_suffix);
  }

  bool is_at_end() const { return key_offset_ == block_->keys.size(); }
  bool is_at(std::string_view suffix) const { return !is_at_end() && suffix_ == suffix; }
  std::string_view get_suffix() const { return suffix_; }
  std::string_view get_value() const { return {block_->values.data() + value_offset_, value_size_}; }
  std::size_t get_key_offset() const { return key_offset_; }
  std::size_t get_value_offset() const { return value_offset_; }

  void advance_row() {
    key_offset_ = next_key_offset_;
    value_offset_ += value_size_;
    decode_row();
  }

  void skip_below(std::string_view suffix) {
    while (!is_at_end() && suffix_ < suffix) advance_row();
  }

 private:
  [[gnu::always_inline]] void decode_row() {
    ByteReader reader(view_bytes(block_->keys).substr(key_offset_));
    suffix_ = reader.read_string();
    value_size_ = reader.read_varint();
    next_key_offset_ = block_->keys.size() - reader.get_remaining().size();
  }

  const Block* block_;
  std::size_t key_offset_ = 0;
  std::size_t next_key_offset_ = 0;
  std::size_t value_offset_ = 0;
  std::size_t value_size_ = 0;
  std::string_view suffix_;
};

std::size_t RowMap::find_block(std::string_view suffix) const {
  const auto next = std::ranges::upper_bound(blocks_.begin() + 1, blocks_.end(), suffix, {}, [](const Block& block) {
    return ByteReader(view_bytes(block.keys)).read_string();
  });
  return next - blocks_.begin() - 1;
}

std::optional<std::string_view> RowMap::find_value(std::string_view key) const {
  if (blocks_.empty()) return std::nullopt;
  key.remove_prefix(prefix_.size());
  const Cursor row(blocks_[find_block(key)], key);
  return row.is_at(key) ? std::optional(row.get_value()) : std::nullopt;
}

void RowMap::scan_rows(std::string_view begin, std::string_view end, bool is_reverse,
                       const CachedRange::RowVisitor& visit) const {
  if (blocks_.empty()) return;
  begin.remove_prefix(prefix_.size());
  end.remove_prefix(prefix_.size());
  std::string key(prefix_);
  const auto visit_row = [&](const Cursor& row) {
    key.resize(prefix_.size());
    return visit(key.append(row.get_suffix()), row.get_value());
  };
  const std::size_t first_index = find_block(begin);
  const std::size_t last_index = find_block(end);
  std::vector<Cursor> deferred_rows;
  for (std::size_t count = 0; first_index + count <= last_index; ++count) {
    Cursor row(blocks_[is_reverse ? last_index - count : first_index + count], begin);
    for (; !row.is_at_end() && row.get_suffix() < end; row.advance_row()) {
      if (is_reverse) {
        deferred_rows.push_back(row);
      } else if (!visit_row(row)) {
        return;
      }
    }
    if (!std::ranges::all_of(deferred_rows | std::views::reverse, visit_row)) return;
    deferred_rows.clear();
  }
}

void RowMap::append_rows(std::string_view packed_rows) {
  std::string keys;
  for (ByteReader rows(packed_rows); !rows.is_at_end();) {
    // The first pass over the block's rows finds the exact size of its values.
    std::size_t value_bytes = 0;
    std::size_t row_count = 0;
    keys.clear();
    for (ByteReader next_rows = rows; !next_rows.is_at_end() && keys.size() < kMaxBlockKeyBytes * 3 / 4; ++row_count) {
      const std::string_view suffix = next_rows.read_string().substr(prefix_.size());
      const std::size_t value_size = next_rows.read_string().size();
      if (row_count > 0 && value_bytes + value_size > kMaxBlockValueBytes * 3 / 4) break;
      append_key(keys, suffix, value_size);
      value_bytes += value_size;
    }
    Block block{.keys = copy_bytes(keys)};
    block.values.reserve(value_bytes);
    for (; row_count > 0; --row_count) {
      rows.read_string();
      const std::string_view value = rows.read_string();
      block.values.insert(block.values.end(), value.begin(), value.end());
    }
    insert_block(blocks_.size(), std::move(block));
  }
}

void RowMap::apply_mutation(const Mutation& mutation) {
  const std::string_view suffix = mutation.key.substr(prefix_.size());
  if (mutation.type == MutationType::clear) {
    erase_rows(suffix, get_successor_key(suffix));
  } else if (mutation.type == MutationType::clear_range) {
    erase_rows(suffix, mutation.operand.substr(prefix_.size()));
  } else if (is_atomic(mutation.type)) {
    set_value(suffix, apply_atomic(find_value(mutation.key), mutation.type, mutation.operand));
  } else {
    set_value(suffix, mutation.operand);
  }
}

void RowMap::set_value(std::string_view suffix, std::string_view value) {
  std::string keys;
  append_key(keys, suffix, value.size());
  if (blocks_.empty()) return insert_block(0, {copy_bytes(keys), copy_bytes(value)});
  const std::size_t index = find_block(suffix);
  const Cursor first(blocks_[index], suffix);
  Cursor last = first;
  if (last.is_at(suffix)) last.advance_row();
  replace_rows(blocks_[index], first, last, keys, value);
  split_if_large(index);
}

void RowMap::erase_rows(std::string_view begin_suffix, std::string_view end_suffix) {
  if (blocks_.empty()) return;
  const std::ranges::subrange affected(blocks_.begin() + static_cast<std::ptrdiff_t>(find_block(begin_suffix)),
                                       blocks_.begin() + static_cast<std::ptrdiff_t>(find_block(end_suffix) + 1));
  for (Block& block : affected) {
    const Cursor first(block, begin_suffix);
    Cursor last = first;
    last.skip_below(end_suffix);
    replace_rows(block, first, last, {}, {});
  }
  const auto removed = std::ranges::remove_if(affected, [](const Block& block) { return block.keys.empty(); });
  blocks_.erase(removed.begin(), removed.end());
  if (blocks_.size() < blocks_.capacity() / 4) blocks_.shrink_to_fit();
}

void RowMap::replace_rows(Block& block, const Cursor& first, const Cursor& last, std::string_view keys,
                          std::string_view values) {
  block_bytes_ -= block.get_allocated_bytes();
  replace_bytes(block.keys, first.get_key_offset(), last.get_key_offset(), keys);
  replace_bytes(block.values, first.get_value_offset(), last.get_value_offset(), values);
  block_bytes_ += block.get_allocated_bytes();
}

void RowMap::insert_block(std::size_t index, Block block) {
  block_bytes_ += block.get_allocated_bytes();
  blocks_.insert(blocks_.begin() + static_cast<std::ptrdiff_t>(index), std::move(block));
}

void RowMap::split_if_large(std::size_t index) {
  Block& block = blocks_[index];
  if (block.keys.size() <= kMaxBlockKeyBytes && block.values.size() <= kMaxBlockValueBytes) return;
  std::vector<Cursor> rows{Cursor(block)};
  while (!rows.back().is_at_end()) rows.emplace_back(Cursor(rows.back())).advance_row();
  const std::size_t row_count = rows.size() - 1;
  if (row_count < 2) return;
  const Cursor& middle = rows[row_count / 2];
  Block upper{copy_bytes(view_bytes(block.keys).substr(middle.get_key_offset())),
              copy_bytes(view_bytes(block.values).substr(middle.get_value_offset()))};
  replace_rows(block, middle, rows.back(), {}, {});
  insert_block(index + 1, std::move(upper));
  split_if_large(index + 1);
  split_if_large(index);
}

}  // namespace tillerkv::client
