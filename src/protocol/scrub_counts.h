#pragma once

#include "repair.pb.h"

namespace tillerkv {

inline proto::ScrubCounts sum_scrub_counts(const proto::ScrubCounts& left, const proto::ScrubCounts& right) {
  proto::ScrubCounts sum;
  sum.set_compared_bytes(left.compared_bytes() + right.compared_bytes());
  sum.set_verified_file_bytes(left.verified_file_bytes() + right.verified_file_bytes());
  sum.set_damaged_file_count(left.damaged_file_count() + right.damaged_file_count());
  sum.set_divergent_range_count(left.divergent_range_count() + right.divergent_range_count());
  sum.set_disputed_range_count(left.disputed_range_count() + right.disputed_range_count());
  sum.set_skipped_range_count(left.skipped_range_count() + right.skipped_range_count());
  return sum;
}

}  // namespace tillerkv
