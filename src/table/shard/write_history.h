#pragma once

#include <algorithm>
#include <deque>
#include <string>
#include <string_view>
#include <utility>

#include "common/bytes.h"
#include "tillerkv/error.h"

namespace tillerkv {

// The keys and ranges that the newest versions have written, without values, in numbered blocks.
class WriteHistory {
 public:
  static constexpr std::size_t kBlockBytes = std::size_t{64} << 10;

  explicit WriteHistory(std::size_t max_bytes) : max_block_count_(max_bytes / kBlockBytes) {}

  // Every write of a later version is present.
  Version get_floor() const { return floor_; }
  std::uint64_t get_first_block_number() const { return first_block_number_; }
  std::uint64_t get_end_block_number() const { return first_block_number_ + blocks_.size(); }

  void clear_writes(Version floor) {
    first_block_number_ = get_end_block_number();
    blocks_.clear();
    floor_ = floor;
  }

  // `end` is empty for a single key. Versions do not decrease.
  void add_write(Version version, std::string_view begin, std::string_view end) {
    const std::size_t max_write_bytes = 3 * kMaxVarintBytes + begin.size() + end.size();
    if (blocks_.empty() || blocks_.back().writes.size() + max_write_bytes > kBlockBytes) add_block();
    Block& block = blocks_.back();
    append_varint(block.writes, version - std::exchange(block.last_version, version));
    append_string(block.writes, begin);
    append_string(block.writes, end);
  }

  // Returns the number of the first block that has a write after `version`, or the end number.
  std::uint64_t find_block_after(Version version) const {
    return first_block_number_ +
           (std::ranges::upper_bound(blocks_, version, {}, &Block::last_version) - blocks_.begin());
  }

  // Calls `visit(Version, std::string_view begin, std::string_view end)` for each write of a block that is present.
  template <typename Visitor>
  void visit_block(std::uint64_t block_number, Visitor&& visit) const {
    Version version = 0;
    for (ByteReader reader(blocks_.at(block_number - first_block_number_).writes); !reader.is_at_end();) {
      version += reader.read_varint();
      const std::string_view begin = reader.read_string();
      visit(version, begin, reader.read_string());
    }
  }

 private:
  struct Block {
    std::string writes;
    Version last_version = 0;
  };

  void add_block() {
    blocks_.emplace_back().writes.reserve(kBlockBytes);
    if (blocks_.size() <= max_block_count_) return;
    floor_ = blocks_.front().last_version;
    blocks_.pop_front();
    ++first_block_number_;
  }

  std::size_t max_block_count_;
  std::deque<Block> blocks_;
  std::uint64_t first_block_number_ = 0;
  Version floor_ = 0;
};

}  // namespace tillerkv
