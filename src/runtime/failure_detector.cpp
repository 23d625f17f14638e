#include "runtime/failure_detector.h"

#include <algorithm>
#include <cmath>
#include <span>
#include <utility>

#include "common/test_hooks.h"

namespace tillerkv {
namespace {

// A probe follows one part of the timeout, and its reply has the other parts.
constexpr int kPartsPerTimeout = 4;
constexpr int kRoundTripsPerReplacement = 4;
// A peer that is never silent is still probed this often, to measure the round trip.
constexpr Duration kMeasurementInterval = 100ms;
// The same two for a peer that owes a reply. A process has many such peers, and most replies arrive before the probe.
constexpr int kPartsBeforeRequestProbe = 2;
constexpr Duration kRequestMeasurementInterval = 1s;
// A peer that answers probes while it holds a request, as in an election, is probed less and less often.
constexpr int kMaxProbeDelayFactor = 4;
// The next delay may be this much longer than the longest recent one.
constexpr double kNoiseMargin = 1.25;
constexpr double kMinBackoff = 1.5;
// One outlier must not slow the detection of a real failure by much.
constexpr double kMaxBackoff = 2;
constexpr Duration kNoiseHalfLife = 10s;

Duration scale_duration(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>(duration * factor);
}

}  // namespace

FailureDetector::FailureDetector(EventLoop& loop, const Options& options, Handlers handlers)
    : loop_(loop),
      options_(options),
      handlers_(std::move(handlers)),
      check_timer_(loop.create_timer([this] { check_peer(); })),
      noise_time_(loop.get_time()) {}

Duration FailureDetector::get_noise_timeout(Instant now) const {
  return scale_duration(noise_timeout_, std::exp2(-to_seconds(now - noise_time_) / to_seconds(kNoiseHalfLife)));
}

Duration FailureDetector::get_timeout() const {
  if (round_trip_count_ == 0) return options_.max_timeout;
  const Duration cost =
      kRoundTripsPerReplacement * round_trip_ + (handlers_.get_fixed_cost ? handlers_.get_fixed_cost() : Duration());
  return std::min(std::max({options_.min_timeout, cost, get_noise_timeout(loop_.get_time())}), options_.max_timeout);
}

Duration FailureDetector::get_probe_delay(Duration timeout) const {
  return timeout / kPartsPerTimeout * (handlers_.owes_reply ? kPartsBeforeRequestProbe : 1);
}

void FailureDetector::record_request() {
  if (is_suspected_ || (check_timer_->is_pending() && !handlers_.get_fixed_cost)) return;
  const Instant now = loop_.get_time();
  if (!check_timer_->is_pending()) arrival_time_ = now;
  // The fixed cost may have fallen since the last check.
  if (!check_timer_->is_pending() || check_time_ > now + get_probe_delay(get_timeout())) schedule_check(now, now);
}

void FailureDetector::measure_round_trip() {
  if (probe_) return;
  wait_start_ = last_probe_time_ = loop_.get_time();
  probe_ = {.id = ++last_probe_id_, .send_time = last_probe_time_};
  handlers_.send_probe(probe_->id);
}

void FailureDetector::record_arrival() {
  probe_reply_count_ = 0;
  if (probe_ && probe_->is_measured) probe_.reset();
  arrival_time_ = loop_.get_time();
  if (!check_timer_->is_pending()) schedule_check(arrival_time_, arrival_time_);
  if (std::exchange(is_suspected_, false)) handlers_.handle_change();
}

void FailureDetector::record_probe_reply(std::uint64_t id) {
  const bool is_current = probe_ && probe_->id == id;
  std::optional<Probe>& probe = is_current ? probe_ : earlier_probe_;
  if (!probe || probe->id != id) return;
  record_delay(*std::exchange(probe, std::nullopt), loop_.get_time());
  if (!is_current) return;
  check_timer_->cancel();
  const int earlier_count = probe_reply_count_;
  record_arrival();
  if (handlers_.owes_reply) probe_reply_count_ = std::min(earlier_count + 1, kMaxProbeDelayFactor);
}

void FailureDetector::record_round_trip(std::uint64_t id) {
  if (probe_ && probe_->id == id && !std::exchange(probe_->is_measured, true)) record_delay(*probe_, loop_.get_time());
}

void FailureDetector::record_delay(const Probe& probe, Instant now) {
  const Duration delay = now - probe.send_time;
  const Duration timeout = get_timeout();
  // An overdue check shows that the delay was this process's own.
  const bool was_paused = check_timer_->is_pending() && now - check_time_ > timeout / kPartsPerTimeout;
  if (was_paused && !probe.has_caused_suspicion) return;
  round_trips_[round_trip_count_++ % round_trips_.size()] = delay;
  auto sorted = round_trips_;
  const auto samples = std::span(sorted).first(std::min(round_trip_count_, sorted.size()));
  std::ranges::sort(samples);
  round_trip_ = samples[(samples.size() - 1) / 2];

  if (delay >= options_.max_timeout) return;
  if (probe.has_caused_suspicion) count_probe("suspicion_was_wrong");
  const Duration sufficient_timeout =
      scale_duration(delay, kNoiseMargin * to_seconds(timeout) / to_seconds(timeout - get_probe_delay(timeout)));
  const Duration noise_timeout =
      std::clamp(sufficient_timeout, probe.has_caused_suspicion ? scale_duration(timeout, kMinBackoff) : Duration(),
                 scale_duration(timeout, kMaxBackoff));
  noise_timeout_ = std::max(noise_timeout, get_noise_timeout(now));
  noise_time_ = now;
}

void FailureDetector::stop_monitoring() {
  if (probe_ && probe_->has_caused_suspicion) earlier_probe_ = probe_;
  probe_.reset();
  is_suspected_ = false;
  check_timer_->cancel();
}

void FailureDetector::schedule_check(Instant time, Instant now) {
  check_time_ = std::max(time, now);
  check_timer_->start(check_time_ - now);
}

void FailureDetector::check_peer() {
  const Instant now = loop_.get_time();
  const Duration timeout = get_timeout();
  const Duration part = timeout / kPartsPerTimeout;
  const Duration probe_delay = get_probe_delay(timeout);
  if (handlers_.owes_reply && !handlers_.owes_reply()) return;
  if (!probe_) {
    const Duration measurement_interval = handlers_.owes_reply ? kRequestMeasurementInterval : kMeasurementInterval;
    const Instant probe_time = std::min(arrival_time_ + probe_delay * std::max(1, probe_reply_count_),
                                        last_probe_time_ + measurement_interval);
    if (last_probe_id_ != 0 && now < probe_time) return schedule_check(probe_time, now);
    measure_round_trip();
  } else if (now - check_time_ > part) {
    // This process did not run, and whatever stopped it may have stopped the peer or the network too.
    wait_start_ = now;
  }
  const Instant deadline = std::max(wait_start_ + timeout - probe_delay, arrival_time_ + timeout);
  if (now < deadline) return schedule_check(deadline, now);
  if (handlers_.is_receiving && handlers_.is_receiving()) return record_arrival();
  count_probe("peer_suspected");
  is_suspected_ = probe_->has_caused_suspicion = true;
  handlers_.handle_change();
}

}  // namespace tillerkv
