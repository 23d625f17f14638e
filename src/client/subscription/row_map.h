#pragma once

#include <absl/container/inlined_vector.h>

#include <functional>
#include <optional>
#include <string_view>

#include "client/subscription/row_block.h"
#include "common/cache_line.h"
#include "protocol/operations.h"

namespace tillerkv::client {

// Starts to load the first bytes of a value. The processor's own prefetcher follows a longer copy.
inline void prefetch_value(std::string_view value) {
  prefetch_bytes(value.data(), std::min(value.size(), 4 * kCacheLineBytes));
}

// Ordered rows whose keys share a prefix, which is not stored. Every key that is passed in, and both bounds of every
// range, start with the prefix. A copy shares its blocks with the original until either is written.
class RowMap {
 public:
  // Returns whether to continue. The views are valid during the call.
  using RowVisitor = std::function<bool(std::string_view key, std::string_view value)>;

  explicit RowMap(std::size_t prefix_size) : prefix_size_(prefix_size) {}

  std::size_t get_allocated_bytes() const { return block_bytes_ + blocks_.size() * sizeof(RowBlock); }
  std::optional<std::string_view> find_value(std::string_view key) const;
  void scan_rows(std::string_view begin, std::string_view end, bool is_reverse, const RowVisitor& visit) const;
  // Starts to load what a search needs, if the map is small.
  void prefetch_index() const {
    if (blocks_.size() == 1) blocks_.front().prefetch_entries();
  }

  // `packed_rows` are valid, ascending, and above all rows of the map.
  void append_rows(std::string_view packed_rows);
  // `mutation` is one that the log holds.
  void apply_mutation(const Mutation& mutation);
  void clear_rows() { *this = RowMap(prefix_size_); }

 private:
  using Row = RowBlock::Row;

  SplitKey split_suffix(std::string_view key) const { return SplitKey(key.substr(prefix_size_)); }
  // Returns the index of the block that `suffix` belongs in. Requires a block.
  std::size_t find_block(const SplitKey& suffix) const;
  void set_row(const Row& row);
  void erase_rows(const SplitKey& begin, const SplitKey& end);
  // See RowBlock::try_replace_rows. The block keeps at least one row, and may become several blocks.
  void replace_rows(std::size_t block_index, std::size_t first_index, std::size_t end_index, const Row* row);
  // Stores `rows` in the block at `block_index`, and in further blocks after it if they are too large for one.
  void rebuild_block(std::size_t block_index, std::span<const Row> rows);

  absl::InlinedVector<RowBlock, 1> blocks_;  // None is empty.
  std::size_t prefix_size_;
  std::size_t block_bytes_ = 0;
};

}  // namespace tillerkv::client
