#pragma once

#include <algorithm>
#include <array>
#include <functional>
#include <memory>
#include <optional>

#include "common/decaying_maximum.h"
#include "runtime/event_loop.h"

namespace tillerkv {

// Suspects a peer that is silent for about as long as its replacement would take. A silent peer is probed, so it needs
// no heartbeat. The timeout is the larger of that cost, which follows the measured round trip, and the longest recent
// silence that ended by itself; it backs off after a wrong suspicion. No safety property may depend on the result.
// See journal/failure-detector.md.
class FailureDetector {
 public:
  struct Options {
    Duration min_timeout;
    // A longer silence was a failure, and says nothing about the noise.
    Duration max_timeout;
  };

  // They run from a timer or from record_ methods, and must not destroy the detector.
  struct Handlers {
    // Sends a request with `id` that the peer answers at once.
    std::function<void(std::uint64_t id)> send_probe;
    // is_suspected has changed.
    std::function<void()> handle_change;
    // Optional. Whether a long message from the peer has made progress since the last call.
    std::function<bool()> is_receiving;
    // Optional. The part of the replacement's cost that is not round trips.
    std::function<Duration()> get_fixed_cost;
    // Optional. If set, the peer is monitored and probed only from a record_request until this returns false.
    std::function<bool()> owes_reply;
    // Optional. Sends a request with `id` to some other processes. If set, the peer is suspected only once one of them
    // has answered clearly faster: a delay that they share has its cause in this machine or its link.
    std::function<void(std::uint64_t id)> send_reference_probe;
  };

  FailureDetector(EventLoop& loop, const Options& options, Handlers handlers);

  // Does nothing while the peer is monitored or suspected.
  void start_monitoring() {
    if (!check_timer_->is_pending() && !is_suspected_) record_arrival();
  }
  // Reports a message that shows that the peer both receives and sends. Starts the monitoring if it is stopped.
  void record_arrival();
  // Reports that the peer owes a reply. Starts the monitoring if it is stopped.
  void record_request();
  // Sends a probe unless one is unanswered. Until a reply has been measured, the timeout is max_timeout.
  void measure_round_trip();
  // Accepts duplicates, and the late reply of an earlier peer.
  void record_probe_reply(std::uint64_t id);
  // The same for a peer whose reply does not show that it works. Only record_arrival then prevents the suspicion.
  void record_round_trip(std::uint64_t id);
  // Reports the reply to a send_reference_probe.
  void record_reference_reply(std::uint64_t id);
  // Ends any suspicion without handle_change, and forgets the peer but not the measurements.
  void stop_monitoring();

  bool is_suspected() const { return is_suspected_; }
  // The silence after which a peer is suspected now.
  Duration get_timeout() const;
  // The median of the recent probes; zero before the first reply.
  Duration get_round_trip() const { return round_trip_; }

 private:
  struct Probe {
    std::uint64_t id;
    bool is_measured = false;  // By record_round_trip.
  };

  // The reference probes of the present silence.
  struct References {
    Instant first_send_time;
    Instant next_send_time;
    std::optional<Instant> deadline;  // By then the peer has had twice as long as a reference needed.
  };

  // A suspected peer that has been replaced. Its late reply shows that the suspicion was wrong.
  struct EarlierPeer {
    std::uint64_t probe_id;
    Instant silence_start;
  };

  Instant get_silence_start() const { return std::max(arrival_time_, wait_start_); }
  bool was_paused(Instant now) const;
  Duration get_probe_delay(Duration timeout) const;
  void check_peer();
  void probe_references(Duration timeout, Instant now);
  void schedule_check(Instant time, Instant now);
  void record_silence(Duration silence, bool was_suspected, Instant now);

  EventLoop& loop_;
  Options options_;
  Handlers handlers_;
  std::unique_ptr<Timer> check_timer_;
  Instant check_time_;
  Instant arrival_time_;
  bool is_suspected_ = false;
  int probe_reply_count_ = 0;  // Since the last other arrival.

  std::uint64_t last_probe_id_ = 0;
  Instant last_probe_time_;
  Instant wait_start_;  // An earlier silence does not count: the peer was not probed, or this process did not run.
  std::optional<Probe> probe_;  // At most one is unanswered, so that one silence gives one sample.
  std::optional<References> references_;
  std::optional<EarlierPeer> earlier_peer_;

  std::array<Duration, 9> round_trips_{};
  std::size_t round_trip_count_ = 0;
  Duration round_trip_{};
  Duration min_round_trip_{};
  DecayingMaximum noise_timeout_;
};

}  // namespace tillerkv
