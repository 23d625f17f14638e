#pragma once

#include <cstddef>
#include <string>

#include "common/time.h"
#include "store/row_reader.h"

namespace tillerkv {

// journal/read-path.md explains the defaults.
struct ReadRouterOptions {
  // A read without a reply goes to a second replica after this long, or later if all replicas are slow.
  Duration min_hedge_delay = 6ms;
  // The preferred replica gets the reads until another one is expected to be faster by this much.
  Duration affinity_margin = 2ms;
  // Beyond either limit, a read fails with `overloaded`. The second also applies to the replies of unfinished reads.
  std::size_t max_pending_count = RowReader::kMaxPendingCount;
  std::size_t max_pending_bytes = RowReader::kMaxPendingBytes;
};

}  // namespace tillerkv
