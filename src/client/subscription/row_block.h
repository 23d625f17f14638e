#pragma once

#include <atomic>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <utility>

namespace tillerkv::client {

// A key as its first 8 bytes in one big-endian word, padded with zeros, and the remaining bytes.
struct SplitKey {
  SplitKey(std::uint64_t word, std::string_view tail, std::size_t size) : word(word), tail(tail), size(size) {}
  explicit SplitKey(std::string_view key);

  void append_bytes(std::string& output) const;
  // The order of the keys.
  auto operator<=>(const SplitKey&) const = default;

  std::uint64_t word;
  std::string_view tail;
  std::size_t size;
};

// Ordered rows in one allocation: a sorted array of fixed-size entries from its start, and their bytes from its end. A
// search loads only the entries, and a write moves no other row's bytes. Copies share the allocation, which is
// immutable while it is shared, so a copy may be read and destroyed on any thread.
class RowBlock {
 public:
  struct Row {
    SplitKey key;
    std::string_view value;
  };

  static std::size_t count_bytes(const Row& row) { return sizeof(Entry) + row.key.tail.size() + row.value.size(); }

  // `rows` are ascending. `spare_bytes` are left for later writes.
  RowBlock(std::span<const Row> rows, std::size_t spare_bytes);
  RowBlock(const RowBlock& other);
  RowBlock(RowBlock&& other) noexcept : header_(std::exchange(other.header_, nullptr)), sizes_(other.sizes_) {}
  RowBlock& operator=(RowBlock other) noexcept {
    std::swap(header_, other.header_);
    std::swap(sizes_, other.sizes_);
    return *this;
  }
  ~RowBlock();

  std::size_t get_allocated_bytes() const { return sizes_.allocated_bytes; }
  // Excludes the spare bytes, and those of replaced rows.
  std::size_t count_used_bytes() const;
  std::size_t get_row_count() const { return sizes_.row_count; }
  Row get_row(std::size_t index) const { return decode_row(get_entries()[index]); }
  // Returns the index of the first row that is not below `key`, or the row count.
  std::size_t find_lower_bound(const SplitKey& key) const;
  void prefetch_entries() const;
  void prefetch_rows() const;

  // Replaces the rows [first_index, end_index) by `row`, unless that is null. Returns false, and changes nothing, if
  // the allocation is shared or has no space for `row`.
  bool try_replace_rows(std::size_t first_index, std::size_t end_index, const Row* row);

 private:
  struct Header {
    std::atomic<std::uint32_t> reference_count;
    std::uint32_t data_offset;  // Of the lowest byte of any row.
  };
  struct Entry {
    std::uint64_t key_word;
    std::uint64_t key_size : 16;
    std::uint64_t value_size : 24;
    std::uint64_t offset : 24;  // Of the key's tail, which the value follows.
  };
  // Outside the allocation, so that a prefetch knows its extent.
  struct Sizes {
    std::uint32_t allocated_bytes;
    std::uint32_t row_count;
  };

  char* get_bytes() const { return reinterpret_cast<char*>(header_); }
  Entry* get_entries() const { return reinterpret_cast<Entry*>(header_ + 1); }
  Row decode_row(const Entry& entry) const {
    const std::size_t tail_size = entry.key_size > sizeof(entry.key_word) ? entry.key_size - sizeof(entry.key_word) : 0;
    const char* tail = get_bytes() + entry.offset;
    return {{entry.key_word, {tail, tail_size}, entry.key_size}, {tail + tail_size, entry.value_size}};
  }
  void write_row(std::size_t index, std::size_t offset, const Row& row);

  Header* header_;
  Sizes sizes_;
};

}  // namespace tillerkv::client
