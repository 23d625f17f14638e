// Latency measurements for monitoring. Each object belongs to one loop.
#pragma once

#include <algorithm>
#include <array>
#include <bit>

#include "common.pb.h"
#include "common/time.h"

namespace tillerkv {

// Requests are timed at this interval, to save clock reads. It is prime, so that it does not follow a periodic load.
inline constexpr std::uint64_t kLatencySampleInterval = 17;

inline bool is_latency_sample(std::uint64_t request_number) { return request_number % kLatencySampleInterval == 1; }

// Bucket i counts the durations up to get_bucket_limit(i) that no earlier bucket counts. The last has no limit.
class LatencyHistogram {
 public:
  static constexpr std::size_t kBucketCount = 22;

  static constexpr Duration get_bucket_limit(std::size_t index) { return kFirstLimit * (std::int64_t{1} << index); }

  void add_duration(Duration duration) {
    const auto multiple = static_cast<std::uint64_t>((std::max<Duration>(duration, 1ns) - 1ns) / kFirstLimit);
    ++bucket_counts_[std::min<std::size_t>(std::bit_width(multiple), kBucketCount - 1)];
    sum_ += duration;
  }

  void encode_histogram(proto::Histogram& output) const {
    output.mutable_bucket_counts()->Assign(bucket_counts_.begin(), bucket_counts_.end());
    output.set_sum_seconds(sum_.count());
  }

 private:
  static constexpr Duration kFirstLimit = 15'625ns;  // 1 ms / 64.

  std::array<std::uint64_t, kBucketCount> bucket_counts_{};
  std::chrono::duration<double> sum_{};
};

}  // namespace tillerkv
