#include "client/subscription/row_block.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "common/cache_line.h"
#include "common/logging.h"

namespace tillerkv::client {

SplitKey::SplitKey(std::string_view key) : word(0), size(key.size()) {
  if (key.size() >= sizeof(word)) {
    std::memcpy(&word, key.data(), sizeof(word));
    word = std::byteswap(word);
    tail = key.substr(sizeof(word));
    return;
  }
  for (std::size_t index = 0; index < key.size(); ++index) {
    word |= std::uint64_t{static_cast<unsigned char>(key[index])} << (56 - 8 * index);
  }
}

void SplitKey::append_bytes(std::string& output) const {
  const std::uint64_t bytes = std::byteswap(word);
  output.append(reinterpret_cast<const char*>(&bytes), size - tail.size()).append(tail);
}

RowBlock::RowBlock(std::span<const Row> rows, std::size_t spare_bytes) {
  std::size_t byte_count = sizeof(Header) + spare_bytes;
  for (const Row& row : rows) byte_count += count_bytes(row);
  CHECK_LT(byte_count, std::size_t{1} << 24);
  sizes_ = {static_cast<std::uint32_t>(byte_count), static_cast<std::uint32_t>(rows.size())};
  header_ = new (::operator new(byte_count)) Header{1, sizes_.allocated_bytes};
  for (std::size_t index = rows.size(); index-- > 0;) {
    header_->data_offset -= count_bytes(rows[index]) - sizeof(Entry);
    write_row(index, header_->data_offset, rows[index]);
  }
}

RowBlock::RowBlock(const RowBlock& other) : header_(other.header_), sizes_(other.sizes_) {
  header_->reference_count.fetch_add(1, std::memory_order_relaxed);
}

RowBlock::~RowBlock() {
  if (header_ && header_->reference_count.fetch_sub(1, std::memory_order_acq_rel) == 1) ::operator delete(header_);
}

std::size_t RowBlock::find_lower_bound(const SplitKey& key) const {
  const std::span entries(get_entries(), sizes_.row_count);
  const auto is_below = [&](const Entry& entry) {
    return entry.key_word != key.word ? entry.key_word < key.word : decode_row(entry).key < key;
  };
  return std::ranges::partition_point(entries, is_below) - entries.begin();
}

void RowBlock::prefetch_entries() const { prefetch_bytes(header_, sizeof(Header) + sizes_.row_count * sizeof(Entry)); }

void RowBlock::prefetch_rows() const { prefetch_bytes(header_, sizes_.allocated_bytes); }

bool RowBlock::try_replace_rows(std::size_t first_index, std::size_t end_index, const Row* row) {
  if (header_->reference_count.load(std::memory_order_acquire) != 1) return false;
  Entry* entries = get_entries();
  const std::size_t new_end_index = first_index + (row ? 1 : 0);
  const std::size_t row_count = sizes_.row_count - end_index + new_end_index;
  const bool reuses_bytes = row && first_index < end_index && count_bytes(*row) <= count_bytes(get_row(first_index));
  const std::size_t new_bytes = row && !reuses_bytes ? count_bytes(*row) - sizeof(Entry) : 0;
  if (sizeof(Header) + row_count * sizeof(Entry) + new_bytes > header_->data_offset) return false;
  header_->data_offset -= new_bytes;
  if (new_end_index != end_index) {
    std::memmove(entries + new_end_index, entries + end_index, (sizes_.row_count - end_index) * sizeof(Entry));
  }
  sizes_.row_count = row_count;
  if (row) write_row(first_index, reuses_bytes ? entries[first_index].offset : header_->data_offset, *row);
  return true;
}

void RowBlock::write_row(std::size_t index, std::size_t offset, const Row& row) {
  get_entries()[index] = {row.key.word, row.key.size, row.value.size(), offset};
  row.key.tail.copy(get_bytes() + offset, row.key.tail.size());
  row.value.copy(get_bytes() + offset + row.key.tail.size(), row.value.size());
}

std::size_t RowBlock::count_used_bytes() const {
  std::size_t byte_count = sizeof(Header);
  for (std::size_t index = 0; index < sizes_.row_count; ++index) byte_count += count_bytes(get_row(index));
  return byte_count;
}

}  // namespace tillerkv::client
