#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "common/time.h"
#include "node.pb.h"

namespace tillerkv {

// Decides how many of one class of requests a node has in flight, and when it sends the next batch of them.
//
// The window is the leader's credits. On a new route it starts small and doubles in each round trip, so that a new
// leader answers every node before it works on any backlog. Batches are limited by a token bucket that refills once in
// each measured round trip, because a leader is limited by packets before it is limited by requests. They
// also keep the mean interval that the leader announces, which alone applies on a path through a proxy.
// See journal/flow-control.md and journal/proxies.md.
class SendWindow {
 public:
  // Starts a new route, on which nothing is in flight.
  void reset_route() { route_ = {}; }
  // Starts a new path to the same leader. Nothing is in flight on it, but the window keeps its size.
  void reset_path() { route_ = {.added_count = route_.added_count, .added_bytes = route_.added_bytes}; }

  void set_limits(const proto::Announcement& announcement, bool is_proxied) {
    const proto::BatchRules& rules = announcement.batch_rules();
    batch_interval_ = std::chrono::microseconds(is_proxied ? rules.proxied_interval_us() : rules.direct_interval_us());
    is_proxied_ = is_proxied;
    credit_count_ = announcement.credit_count();
    credit_bytes_ = announcement.credit_bytes();
    batch_count_ = std::max<std::size_t>(1, announcement.batch_count());
  }

  // Called periodically. Grows the initial window without a reply, because the leader may hold all of its requests.
  void grow_stalled_window(Instant now) {
    if (route_.in_flight_count == 0 || now - route_.last_send_time < kStallDuration) return;
    route_.added_count = 2 * get_count_limit();
    route_.added_bytes = 2 * get_byte_limit();
  }

  std::size_t get_in_flight_count() const { return route_.in_flight_count; }
  std::size_t get_in_flight_bytes() const { return route_.in_flight_bytes; }
  bool has_credit() const {
    return route_.in_flight_count < get_count_limit() && route_.in_flight_bytes < get_byte_limit();
  }

  // Zero if the next batch is due. Otherwise, the owner asks again after at most this long.
  Duration compute_batch_delay(Instant now) const {
    if (estimate_round_trip(now) < kMinLimitedRoundTrip) return {};
    if (const Instant time = route_.paced_time - kBurstBatchCount * batch_interval_; time > now) return time - now;
    return is_proxied_ || route_.in_flight_count == 0 || count_tokens(now) >= 1 ? Duration::zero() : kPollInterval;
  }

  // Requests are sent in the order of their IDs. Those with the same `now` are one batch.
  void record_send(std::uint64_t id, std::size_t bytes, Instant now) {
    ++route_.in_flight_count;
    route_.in_flight_bytes += bytes;
    if (now != route_.last_send_time) {
      route_.token_count = std::max(0.0, count_tokens(now) - 1);
      route_.paced_time =
          std::clamp(route_.paced_time, now, now + kBurstBatchCount * batch_interval_) + batch_interval_;
    }
    route_.last_send_time = now;
    if (!route_.timed) route_.timed = {id, now};
  }

  // The request is no longer in flight, with or without a reply.
  void return_credit(std::size_t bytes) {
    --route_.in_flight_count;
    route_.in_flight_bytes -= bytes;
    ++route_.added_count;
    route_.added_bytes += bytes;
  }

  // A reply to a later request also ends the sample, so that a request which the leader holds does not distort it.
  void record_reply(std::uint64_t id, Instant now) {
    if (!route_.timed || id < route_.timed->id) return;
    const Duration sample = now - route_.timed->send_time;
    route_.timed.reset();
    // A stall is one sample, and raises the estimate by at most an eighth.
    if (round_trip_ == Duration::zero()) round_trip_ = std::min(sample, kPollInterval);
    round_trip_ += (std::min(sample, 2 * round_trip_) - round_trip_) / (sample < round_trip_ ? 4 : 8);
  }

 private:
  // The wait for a token. Each request and each reply also wakes the owner.
  static constexpr Duration kPollInterval = 10ms;
  // So that the initial window doubles in each round trip, not in each interval.
  static constexpr int kBurstBatchCount = 3;
  // A leader that answers faster has no queue of packets, and waiting for a batch would only add latency.
  static constexpr Duration kMinLimitedRoundTrip = 3ms;
  // Bounds the wait for a batch. At this round trip, 200 nodes send 5,000 batches per second.
  static constexpr Duration kMaxLimitedRoundTrip = 40ms;
  static constexpr Duration kStallDuration = 50ms;
  // The initial window, for each batch of a round trip.
  static constexpr std::size_t kInitialCountPerBatch = 4;
  static constexpr std::size_t kInitialBytesPerBatch = std::size_t{16} << 10;

  struct TimedRequest {
    std::uint64_t id;
    Instant send_time;
  };
  struct Route {
    std::size_t in_flight_count = 0;
    std::size_t in_flight_bytes = 0;
    // Beyond the initial window.
    std::size_t added_count = 0;
    std::size_t added_bytes = 0;
    Instant last_send_time{};
    double token_count = 0;  // At last_send_time.
    Instant paced_time{};    // When the next batch would follow if all kept batch_interval_.
    std::optional<TimedRequest> timed;
  };

  Duration estimate_round_trip(Instant now) const {
    return std::max(round_trip_, route_.timed ? now - route_.timed->send_time : Duration::zero());
  }
  double count_tokens(Instant now) const {
    const Duration round_trip = estimate_round_trip(now);
    if (round_trip < kMinLimitedRoundTrip) return static_cast<double>(batch_count_);
    const std::chrono::duration<double> interval =
        std::max<Duration>(std::min(round_trip, kMaxLimitedRoundTrip) / batch_count_, 1ns);
    return std::min(static_cast<double>(batch_count_), route_.token_count + (now - route_.last_send_time) / interval);
  }
  std::size_t get_count_limit() const {
    return std::min(credit_count_, kInitialCountPerBatch * batch_count_ + route_.added_count);
  }
  std::size_t get_byte_limit() const {
    return std::min(credit_bytes_, kInitialBytesPerBatch * batch_count_ + route_.added_bytes);
  }

  std::size_t credit_count_ = 0;
  std::size_t credit_bytes_ = 0;
  std::size_t batch_count_ = 1;
  Duration batch_interval_{};
  bool is_proxied_ = false;
  Duration round_trip_{};
  Route route_;
};

}  // namespace tillerkv
