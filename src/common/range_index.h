#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "common/keys.h"

namespace tillerkv {

struct IndexedRange {
  KeyRange bounds;               // Not empty.
  std::uint64_t tiebreaker = 0;  // Unique in an index. Orders the ranges that begin at the same key.
};

// Finds the ranges that overlap a write: a B+ tree by `begin`, whose entries also hold the highest `end` below them.
// It does not own the ranges. See journal/subscriptions.md.
class RangeIndex {
 public:
  using RangePredicate = std::function<bool(IndexedRange&)>;

  static constexpr std::size_t kPrefetchKeyCount = 16;

  RangeIndex();
  ~RangeIndex();

  bool is_empty() const { return !root_; }
  void add_range(IndexedRange& range);
  // Requires that `range` was added.
  void remove_range(const IndexedRange& range);
  // Appends the ranges that overlap [begin, end), or that contain `begin` if `end` is empty, in descending order.
  void find_ranges(std::string_view begin, std::string_view end, std::vector<IndexedRange*>& output) const;
  // Removes those ranges of find_ranges that `should_remove` accepts, in one traversal. They must outlive the call.
  void remove_ranges(std::string_view begin, std::string_view end, const RangePredicate& should_remove);
  // Loads what find_ranges will need for up to kPrefetchKeyCount keys, so that their cache misses overlap.
  void prefetch_paths(std::span<const std::string_view> keys) const;

 private:
  class Node;

  void shrink_root();

  std::unique_ptr<Node> root_;
};

}  // namespace tillerkv
