#pragma once

#include <deque>

#include "store/log_directory.h"

namespace tillerkv {

// Measures the round trip to a quorum of log members from the time at which each ping was due, so that a process
// that is short of CPU shows the same symptom as a slow network.
class LatencyProbe {
 public:
  LatencyProbe(EventLoop& loop, const LogDirectory& directory);

  void handle_reply(const proto::Ping& ping);
  // The median of the last few seconds, which one long pause does not move. Zero until there are enough samples.
  Duration get_latency() const;

 private:
  void send_ping();

  struct PendingPing {
    std::uint64_t id;
    Instant due_time;
    int reply_count = 0;
  };

  EventLoop& loop_;
  const LogDirectory& directory_;
  std::unique_ptr<Timer> timer_;
  Instant due_time_;
  std::uint64_t last_id_;
  std::deque<PendingPing> pending_;
  std::deque<Duration> samples_;
};

}  // namespace tillerkv
