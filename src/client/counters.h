#pragma once

#include <atomic>
#include <cstdint>

namespace tillerkv::client {

// The fields of ClientStatistics, readable from any thread.
struct Counters {
  std::atomic<std::uint64_t> commit_attempt_count = 0;
  std::atomic<std::uint64_t> commit_count = 0;
  std::atomic<std::uint64_t> abort_count = 0;
  std::atomic<std::uint64_t> unknown_outcome_count = 0;
  std::atomic<std::uint64_t> resend_count = 0;
  std::atomic<std::uint64_t> connection_count = 0;
};

}  // namespace tillerkv::client
