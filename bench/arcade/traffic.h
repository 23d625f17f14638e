#pragma once

#include <span>

#include "bench/arcade/observations.h"
#include "bench/arcade/options.h"
#include "tillerkv/tillerkv.h"

namespace tillerkv::bench {

struct TrafficResult {
  Observations observations;
  double start_unix_seconds = 0;
  std::int64_t actor_count = 0;  // Of this part.
  // For connecting, and opening the sessions before the traffic.
  Duration opening_duration{};
  Duration opening_cpu_time{};
  // The growth of this process's resident memory since before the sessions were opened.
  std::int64_t added_bytes_at_start = 0;
  std::int64_t added_bytes_at_end = 0;
  Duration server_cpu_time{};
  Duration client_cpu_time{};
  std::int64_t long_transaction_count = 0;
  std::int64_t long_transaction_commit_count = 0;
};

// Runs this part's traffic on loaded data, and blocks until it has ended. `clients` run the long transactions.
Result<TrafficResult> run_traffic(const BenchOptions& options, std::uint64_t seed, std::span<const Database> clients);

}  // namespace tillerkv::bench
