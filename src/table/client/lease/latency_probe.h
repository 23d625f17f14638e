#pragma once

#include <array>
#include <deque>
#include <functional>

#include "table/client/replica_discovery.h"

namespace tillerkv {

// Measures the network's round trip to a quorum of log members. It excludes the time that a ping waits for this loop or
// behind the lease holder's own appends, since any other holder would have it too. See journal/handover-rule.md.
class LatencyProbe {
 public:
  LatencyProbe(EventLoop& loop, const ReplicaDiscovery& directory,
               std::function<std::uint64_t()> get_uncommitted_bytes);

  // True while new batches must wait, so that one ping can be sent without a queue before it.
  bool is_holding_batches() const { return is_holding_batches_; }

  void handle_reply(const std::string& name, const proto::Ping& ping);
  // The median of the last few seconds, which one long pause does not move. Zero until there are enough samples.
  Duration get_latency() const;
  // The median of the last three pings with all their queueing, or the age of an unanswered one if that is more.
  Duration get_queued_latency() const;

 private:
  void handle_timer();
  // The time since `send_time`, without what this loop may have added in both directions.
  Duration measure_network_time(Instant send_time) const;
  void add_sample(Duration latency);
  bool needs_unloaded_sample(Instant now) const;
  Duration get_unloaded_round_trip() const { return std::ranges::min(unloaded_round_trips_); }

  struct PendingPing {
    std::uint64_t id;
    Instant send_time;
    bool is_loaded;
    std::vector<std::string> replying_names;
    bool is_answered = false;  // By a quorum.
  };

  EventLoop& loop_;
  const ReplicaDiscovery& directory_;
  std::function<std::uint64_t()> get_uncommitted_bytes_;
  std::unique_ptr<Timer> timer_;
  Instant due_time_;
  std::uint64_t last_id_;
  std::deque<PendingPing> pending_;
  std::deque<Duration> samples_;
  std::array<Duration, 8> timer_delays_{};  // Of the newest pings, by ID.
  Duration last_round_trip_{};
  std::array<Duration, 3> queued_latencies_{};      // The newest first.
  std::array<Duration, 2> unloaded_round_trips_{};  // The newest two.
  Instant unloaded_time_;                           // When the last ping without a queue, or a hold, started.
  bool is_holding_batches_ = false;
};

}  // namespace tillerkv
