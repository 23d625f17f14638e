#include "client/subscription/row_map.h"

#include <algorithm>

#include "common/keys.h"

namespace tillerkv::client {
namespace {

// A block with several rows is split above either size.
constexpr std::size_t kMaxBlockRowCount = 96;
constexpr std::size_t kMaxBlockBytes = std::size_t{16} << 10;
// A block that a write has rebuilt gets this fraction of spare bytes. A loaded one has none, as most are never written.
constexpr std::size_t kSpareDivisor = 8;

using RowList = absl::InlinedVector<RowBlock::Row, kMaxBlockRowCount + 1>;

}  // namespace

std::size_t RowMap::find_block(const SplitKey& suffix) const {
  const auto get_first_key = [](const RowBlock& block) { return block.get_row(0).key; };
  return std::ranges::upper_bound(blocks_.begin() + 1, blocks_.end(), suffix, {}, get_first_key) - blocks_.begin() - 1;
}

std::optional<std::string_view> RowMap::find_value(std::string_view key) const {
  if (blocks_.empty()) return std::nullopt;
  const SplitKey suffix = split_suffix(key);
  const RowBlock& block = blocks_[find_block(suffix)];
  const std::size_t index = block.find_lower_bound(suffix);
  if (index == block.get_row_count()) return std::nullopt;
  const Row row = block.get_row(index);
  return row.key == suffix ? std::optional(row.value) : std::nullopt;
}

void RowMap::scan_rows(std::string_view begin, std::string_view end, bool is_reverse, const RowVisitor& visit) const {
  if (blocks_.empty() || begin >= end) return;
  std::string key(begin.substr(0, prefix_size_));
  const SplitKey begin_suffix = split_suffix(begin);
  const SplitKey end_suffix = split_suffix(end);
  const std::size_t first_block = find_block(begin_suffix);
  const std::size_t last_block = find_block(end_suffix);
  for (std::size_t block_count = 0; first_block + block_count <= last_block; ++block_count) {
    const RowBlock& block = blocks_[is_reverse ? last_block - block_count : first_block + block_count];
    const std::size_t first_index = block.find_lower_bound(begin_suffix);
    const std::size_t end_index = block.find_lower_bound(end_suffix);
    for (std::size_t row_count = 0; first_index + row_count < end_index; ++row_count) {
      const Row row = block.get_row(is_reverse ? end_index - 1 - row_count : first_index + row_count);
      key.resize(prefix_size_);
      row.key.append_bytes(key);
      if (!visit(key, row.value)) return;
    }
  }
}

void RowMap::append_rows(std::string_view packed_rows) {
  RowList rows;
  std::size_t byte_count = 0;
  const auto append_block = [&] {
    block_bytes_ += blocks_.emplace_back(rows, /*spare_bytes=*/0).get_allocated_bytes();
    rows.clear();
    byte_count = 0;
  };
  for (ByteReader reader(packed_rows); !reader.is_at_end();) {
    const Row row{split_suffix(reader.read_string()), reader.read_string()};
    const std::size_t row_bytes = RowBlock::count_bytes(row);
    const bool is_full = rows.size() == kMaxBlockRowCount * 3 / 4 || byte_count + row_bytes > kMaxBlockBytes * 3 / 4;
    if (is_full && !rows.empty()) append_block();
    rows.push_back(row);
    byte_count += row_bytes;
  }
  if (!rows.empty()) append_block();
}

void RowMap::apply_mutation(const Mutation& mutation) {
  const SplitKey suffix = split_suffix(mutation.key);
  if (mutation.type == MutationType::clear) {
    erase_rows(suffix, SplitKey(get_successor_key(mutation.key.substr(prefix_size_))));
  } else if (mutation.type == MutationType::clear_range) {
    erase_rows(suffix, split_suffix(mutation.operand));
  } else if (is_atomic(mutation.type)) {
    set_row({suffix, apply_atomic(find_value(mutation.key), mutation.type, mutation.operand)});
  } else {
    set_row({suffix, mutation.operand});
  }
}

void RowMap::set_row(const Row& row) {
  if (blocks_.empty()) {
    block_bytes_ += blocks_.emplace_back(std::span(&row, 1), /*spare_bytes=*/0).get_allocated_bytes();
    return;
  }
  const std::size_t block_index = find_block(row.key);
  const RowBlock& block = blocks_[block_index];
  const std::size_t index = block.find_lower_bound(row.key);
  const bool is_present = index < block.get_row_count() && block.get_row(index).key == row.key;
  replace_rows(block_index, index, index + (is_present ? 1 : 0), &row);
}

void RowMap::erase_rows(const SplitKey& begin, const SplitKey& end) {
  if (blocks_.empty()) return;
  // The blocks that lose all their rows are consecutive.
  std::size_t erased_index = 0;
  std::size_t erased_count = 0;
  const std::size_t first_block = find_block(begin);
  for (std::size_t block_index = find_block(end) + 1; block_index-- > first_block;) {
    const RowBlock& block = blocks_[block_index];
    const std::size_t first_index = block.find_lower_bound(begin);
    const std::size_t end_index = block.find_lower_bound(end);
    if (end_index - first_index == block.get_row_count()) {
      block_bytes_ -= block.get_allocated_bytes();
      erased_index = block_index;
      ++erased_count;
    } else if (first_index < end_index) {
      replace_rows(block_index, first_index, end_index, nullptr);
    }
  }
  blocks_.erase(blocks_.begin() + erased_index, blocks_.begin() + erased_index + erased_count);
  if (blocks_.size() < blocks_.capacity() / 4) blocks_.shrink_to_fit();
}

void RowMap::replace_rows(std::size_t block_index, std::size_t first_index, std::size_t end_index, const Row* row) {
  RowBlock& block = blocks_[block_index];
  const bool is_full = first_index == end_index && block.get_row_count() == kMaxBlockRowCount;
  if (!is_full && block.try_replace_rows(first_index, end_index, row)) {
    const std::size_t used_bytes = block.count_used_bytes();
    const bool is_oversized = block.get_row_count() > 1 && used_bytes > kMaxBlockBytes;
    if (!is_oversized && used_bytes >= block.get_allocated_bytes() * 2 / 3) return;
    first_index = end_index = 0;
    row = nullptr;
  }
  // Owns the bytes of `rows`.
  const RowBlock old_block = block;
  RowList rows;
  for (std::size_t index = 0; index < first_index; ++index) rows.push_back(block.get_row(index));
  if (row) rows.push_back(*row);
  for (std::size_t index = end_index; index < block.get_row_count(); ++index) rows.push_back(block.get_row(index));
  if (rows.size() > 2) old_block.prefetch_rows();
  rebuild_block(block_index, rows);
}

void RowMap::rebuild_block(std::size_t block_index, std::span<const Row> rows) {
  std::size_t byte_count = 0;
  for (const Row& row : rows) byte_count += RowBlock::count_bytes(row);
  if (rows.size() > kMaxBlockRowCount || (rows.size() > 1 && byte_count > kMaxBlockBytes)) {
    block_bytes_ += blocks_[block_index].get_allocated_bytes();
    blocks_.insert(blocks_.begin() + block_index, RowBlock(blocks_[block_index]));
    rebuild_block(block_index + 1, rows.subspan(rows.size() / 2));
    rebuild_block(block_index, rows.first(rows.size() / 2));
    return;
  }
  // Several rows never exceed kMaxBlockBytes, so that a removal never splits a block.
  RowBlock block(rows, std::min(byte_count / kSpareDivisor, kMaxBlockBytes - std::min(byte_count, kMaxBlockBytes)));
  block_bytes_ += block.get_allocated_bytes() - blocks_[block_index].get_allocated_bytes();
  blocks_[block_index] = std::move(block);
}

}  // namespace tillerkv::client
