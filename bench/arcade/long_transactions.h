#pragma once

#include <atomic>

#include "bench/arcade/options.h"
#include "tillerkv/tillerkv.h"

namespace tillerkv::bench {

inline constexpr Duration kLongTransactionDuration = 10s;

struct LongTransactionCounts {
  std::atomic<std::int64_t> started_count = 0;
  std::atomic<std::int64_t> committed_count = 0;
};

// Runs long transactions one after another, as number `index` of options.long_transaction_count such sequences. They
// read only keys that no action writes, so each one should commit. Fails at an error that no fault explains.
Future<void> run_long_transactions(Database client, const BenchOptions& options, std::uint32_t index,
                                   Instant start_time, LongTransactionCounts& counts);

}  // namespace tillerkv::bench
