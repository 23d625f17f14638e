#pragma once

#include <list>
#include <map>
#include <span>
#include <string>
#include <string_view>

#include "common/keys.h"
#include "protocol/operations.h"

namespace tillerkv {

// Restricts the clear_range mutations of one write to the ranges that a store holds. A clear_range omits the parts that
// an earlier one has left empty, so the output is linear in the size of the input plus that of the ranges, and not in
// their product.
class ClearRangeClipper {
 public:
  // `ranges` are ascending and disjoint, and stay unchanged until the last call.
  explicit ClearRangeClipper(std::span<const KeyRange> ranges) : ranges_(ranges) {}

  // Returns the packed `mutations` that touch the ranges. The result lives as long as this object.
  std::string_view filter_mutations(std::string_view mutations);
  // Requires: every mutation of a single key is inside the ranges, and the results are applied in the order of the
  // calls. The result lives as long as both `mutations` and this object.
  std::string_view clip_mutations(std::string_view mutations);

 private:
  // Returns the index of the first range that ends after `key`.
  std::size_t find_range_index(std::string_view key) const;
  bool needs_clipping(std::string_view mutations) const;
  void append_clears(std::string& output, const Mutation& mutation);
  void add_written_key(std::string_view key);

  std::span<const KeyRange> ranges_;
  // By index in ranges_: the only part that may hold rows. It is filled with the first output.
  std::map<std::size_t, KeyRange> occupied_ranges_;
  std::list<std::string> outputs_;
  std::list<std::string> filtered_mutations_;
};

}  // namespace tillerkv
