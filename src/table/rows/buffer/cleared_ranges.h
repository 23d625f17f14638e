#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "table/rows/row_layer.h"

namespace tillerkv {

// For each key, the version of the first clear_range that covered it. Not thread-safe.
class ClearedRanges {
 public:
  // Returns nullopt if `bytes` is not a result of encode_ranges.
  static std::optional<ClearedRanges> decode_ranges(std::string_view bytes);
  std::string encode_ranges() const;

  // Returns the parts of the range that no earlier range covers. Takes amortized logarithmic time.
  std::vector<KeyRange> add_range(std::string_view begin, std::string_view end, Version version);
  bool contains_key(std::string_view key) const;
  bool overlaps_range(std::string_view begin, std::string_view end) const;
  // Returns the fragment that contains `key`, if it was cleared at or below `version`.
  std::optional<KeyRange> find_range(std::string_view key, Version version) const;
  // Visits the fragments that overlap [begin, end).
  void visit_ranges(std::string_view begin, std::string_view end, ClearVisitor visit) const;
  // Returns the union of all ranges, in ascending order.
  std::vector<KeyRange> list_ranges() const;
  // The lowest version at which find_range returns a fragment; without any, the highest possible version.
  Version find_min_version() const;

 private:
  struct Fragment {
    std::string end;
    Version version;
  };

  // Disjoint, by their first key.
  std::map<std::string, Fragment, std::less<>> fragments_;
  // The union of the fragments: disjoint and non-adjacent ranges, from begin to end.
  std::map<std::string, std::string, std::less<>> union_;
};

}  // namespace tillerkv
