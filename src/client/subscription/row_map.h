#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "client/subscription/range_cache.h"
#include "protocol/operations.h"

namespace tillerkv::client {

// Ordered rows whose keys share a prefix, which is not stored. A row takes about 3 bytes besides its key suffix and
// value. Every key that is passed in, and both bounds of every range, start with the prefix.
class RowMap {
 public:
  // `prefix` must outlive the map.
  explicit RowMap(std::string_view prefix) : prefix_(prefix) {}

  std::size_t get_allocated_bytes() const { return block_bytes_ + blocks_.capacity() * sizeof(Block); }
  std::optional<std::string_view> find_value(std::string_view key) const;
  void scan_rows(std::string_view begin, std::string_view end, bool is_reverse,
                 const CachedRange::RowVisitor& visit) const;

  // `packed_rows` are valid, ascending, and above all rows of the map.
  void append_rows(std::string_view packed_rows);
  // `mutation` is one that the log holds.
  void apply_mutation(const Mutation& mutation);
  void clear_rows() { *this = RowMap(prefix_); }

 private:
  // Not empty. The keys are apart from the values, so that a search loads few cache lines.
  struct Block {
    std::vector<char> keys;  // For each row: the suffix as a string, and the value's size as a varint.
    std::vector<char> values;

    std::size_t get_allocated_bytes() const { return keys.capacity() + values.capacity(); }
  };
  class Cursor;

  // Returns the index of the block that `suffix` belongs in. Requires a block.
  std::size_t find_block(std::string_view suffix) const;
  void set_value(std::string_view suffix, std::string_view value);
  void erase_rows(std::string_view begin_suffix, std::string_view end_suffix);
  // Replaces the rows from `first` up to `last`, which are in `block`.
  void replace_rows(Block& block, const Cursor& first, const Cursor& last, std::string_view keys,
                    std::string_view values);
  void insert_block(std::size_t index, Block block);
  void split_if_large(std::size_t index);

  std::string_view prefix_;
  std::vector<Block> blocks_;
  std::size_t block_bytes_ = 0;
};

}  // namespace tillerkv::client
