#pragma once

#include <algorithm>
#include <cstddef>

#include "common/time.h"

namespace tillerkv::client {

// How many bulk openings a client keeps in progress. An opening passes the same queues as commits and their reads: at
// the node, the leader, the log and the shard replicas. The window therefore grows only while the openings' latency
// shows that those are short. See journal/activation.md.
class OpeningWindow {
 public:
  // All engines take over at the same moment, and there is usually one for each of the `node_count` nodes.
  std::size_t get_size(std::size_t node_count) const {
    return std::clamp(std::max(size_, kMinClusterSize / node_count), kMinSize, kMaxSize);
  }

  // The least size while openings are overdue.
  static std::size_t get_overdue_size(std::size_t node_count) { return kOverdueClusterSize / node_count; }

  void record_opening(Duration latency, std::size_t node_count) {
    round_latency_sum_ += latency;
    const std::size_t size = get_size(node_count);
    if (++round_count_ < size) return;
    const double mean_seconds = to_seconds(round_latency_sum_ / round_count_ + 1ns);
    min_seconds_ = std::min(min_seconds_, mean_seconds);
    const double factor = std::max(0.5, kTargetLatencyRatio * min_seconds_ / mean_seconds);
    size_ = static_cast<std::size_t>(factor * static_cast<double>(size));
    round_latency_sum_ = {};
    round_count_ = 0;
  }

 private:
  // A fifth of all requests in flight when commits use up the default credits, whichever queue is the longest.
  static constexpr std::size_t kMinClusterSize = 4096;
  // Half of them.
  static constexpr std::size_t kOverdueClusterSize = 16'384;
  static constexpr std::size_t kMinSize = 16;
  // An open_session waits behind at most this many cache loads, unless they are overdue.
  static constexpr std::size_t kMaxSize = 2048;
  // To the lowest mean latency of a round. It is also the growth in a round without queues.
  static constexpr double kTargetLatencyRatio = 2;

  std::size_t size_ = 0;
  double min_seconds_ = to_seconds(Duration::max());
  // A round is one window of finished openings.
  std::size_t round_count_ = 0;
  Duration round_latency_sum_{};
};

}  // namespace tillerkv::client
