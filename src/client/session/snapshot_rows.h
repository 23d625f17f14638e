#pragma once

#include <vector>

#include "client/subscription/row_map.h"
#include "common/keys.h"
#include "tillerkv/cached_snapshot.h"

namespace tillerkv::client {

// The contents of a CachedSnapshot.
struct SnapshotRows {
  struct Range {
    KeyRange bounds;
    RowMap rows;
  };

  // Returns the index of the first range that ends after `key`, or the number of ranges.
  std::size_t find_range(std::string_view key) const;
  // Applies the part of a committed `mutation` that is inside the ranges.
  void apply_mutation(Version commit_version, const Mutation& mutation);

  Version version = 0;
  std::vector<Range> ranges;  // Disjoint and ascending.
};

}  // namespace tillerkv::client
