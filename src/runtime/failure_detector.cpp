#include "runtime/failure_detector.h"

#include <algorithm>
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
// The next silence may be this much longer than the longest recent one.
constexpr double kNoiseMargin = 1.25;
constexpr double kMinBackoff = 1.5;
// One outlier must not slow the detection of a real failure by much.
constexpr double kMaxBackoff = 2;
constexpr Duration kNoiseHalfLife = 5s;

Duration scale_duration(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>(duration * factor);
}

}  // namespace

FailureDetector::FailureDetector(EventLoop& loop, const Options& options, Handlers handlers)
    : loop_(loop),
      options_(options),
      handlers_(std::move(handlers)),
      check_timer_(loop.create_timer([this] { check_peer(); })),
      noise_timeout_(kNoiseHalfLife) {}

Duration FailureDetector::get_timeout() const {
  if (round_trip_count_ == 0) return options_.max_timeout;
  // The load that lengthens the other round trips ends when the peer fails.
  const Duration cost = kRoundTripsPerReplacement * min_round_trip_ +
                        (handlers_.get_fixed_cost ? handlers_.get_fixed_cost() : Duration());
  return std::min(std::max({options_.min_timeout, cost, noise_timeout_.get_maximum(loop_.get_time())}),
                  options_.max_timeout);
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
  last_probe_time_ = loop_.get_time();
  wait_start_ = std::max(wait_start_, last_probe_time_ - get_probe_delay(get_timeout()));
  probe_ = {.id = ++last_probe_id_};
  handlers_.send_probe(probe_->id);
}

void FailureDetector::record_arrival() {
  const Instant now = loop_.get_time();
  if (is_suspected_ || (probe_ && check_timer_->is_pending() && !was_paused(now))) {
    record_silence(now - get_silence_start(), is_suspected_, now);
  }
  probe_reply_count_ = 0;
  if (probe_ && probe_->is_measured) probe_.reset();
  arrival_time_ = now;
  if (std::exchange(references_, std::nullopt) || !check_timer_->is_pending()) schedule_check(now, now);
  if (std::exchange(is_suspected_, false)) handlers_.handle_change();
}

void FailureDetector::record_probe_reply(std::uint64_t id) {
  if (earlier_peer_ && earlier_peer_->probe_id == id) {
    const Instant now = loop_.get_time();
    return record_silence(now - std::exchange(earlier_peer_, std::nullopt)->silence_start, /*was_suspected=*/true, now);
  }
  if (!probe_ || probe_->id != id) return;
  record_round_trip(id);
  const int earlier_count = probe_reply_count_;
  record_arrival();
  if (handlers_.owes_reply) probe_reply_count_ = std::min(earlier_count + 1, kMaxProbeDelayFactor);
  schedule_check(arrival_time_, arrival_time_);
}

void FailureDetector::record_round_trip(std::uint64_t id) {
  const Instant now = loop_.get_time();
  if (!probe_ || probe_->id != id || std::exchange(probe_->is_measured, true) || was_paused(now)) return;
  round_trips_[round_trip_count_++ % round_trips_.size()] = now - last_probe_time_;
  auto sorted = round_trips_;
  const auto samples = std::span(sorted).first(std::min(round_trip_count_, sorted.size()));
  std::ranges::sort(samples);
  min_round_trip_ = samples.front();
  round_trip_ = samples[(samples.size() - 1) / 2];
}

// An overdue check shows that a delay was this process's own.
bool FailureDetector::was_paused(Instant now) const {
  return check_timer_->is_pending() && now > check_time_ && now - check_time_ > get_timeout() / kPartsPerTimeout;
}

void FailureDetector::record_silence(Duration silence, bool was_suspected, Instant now) {
  if (silence >= options_.max_timeout || (!was_suspected && silence < options_.min_timeout / 2)) return;
  if (was_suspected) count_probe("suspicion_was_wrong");
  const Duration timeout = get_timeout();
  const Duration noise_timeout = std::clamp(scale_duration(silence, kNoiseMargin),
                                            was_suspected ? scale_duration(timeout, kMinBackoff) : Duration(),
                                            scale_duration(timeout, was_suspected ? kMaxBackoff : kNoiseMargin));
  noise_timeout_.add_sample(noise_timeout, now);
}

void FailureDetector::stop_monitoring() {
  if (is_suspected_) earlier_peer_ = {probe_->id, get_silence_start()};
  probe_.reset();
  references_.reset();
  is_suspected_ = false;
  check_timer_->cancel();
}

void FailureDetector::schedule_check(Instant time, Instant now) {
  check_time_ = std::max(time, now);
  check_timer_->start(check_time_ - now);
}

// Most probes are answered within a part of the timeout, and need no reference.
void FailureDetector::probe_references(Duration timeout, Instant now) {
  const Instant send_time = references_ ? references_->next_send_time : get_silence_start() + timeout / 2;
  if (now < send_time) return schedule_check(send_time, now);
  if (!references_) references_ = {.first_send_time = now};
  // The chosen references may have failed together with the peer.
  references_->next_send_time = now + std::max(timeout / 2, now - references_->first_send_time);
  schedule_check(references_->next_send_time, now);
  handlers_.send_reference_probe(probe_->id);
}

void FailureDetector::record_reference_reply(std::uint64_t id) {
  if (!references_ || references_->deadline || probe_->id != id) return;
  const Instant now = loop_.get_time();
  references_->deadline = now + (now - references_->first_send_time);
  if (!was_paused(now)) schedule_check(now, now);
}

void FailureDetector::check_peer() {
  const Instant now = loop_.get_time();
  const Duration timeout = get_timeout();
  const Duration probe_delay = get_probe_delay(timeout);
  if (handlers_.owes_reply && !handlers_.owes_reply()) return;
  if (!probe_) {
    const Duration measurement_interval = handlers_.owes_reply ? kRequestMeasurementInterval : kMeasurementInterval;
    const Instant probe_time = std::min(arrival_time_ + probe_delay * std::max(1, probe_reply_count_),
                                        last_probe_time_ + measurement_interval);
    if (last_probe_id_ != 0 && now < probe_time) return schedule_check(probe_time, now);
    measure_round_trip();
  }
  if (const Duration pause = now - check_time_; pause > timeout / kPartsPerTimeout) {
    // Whatever stopped this process may have stopped the peer or the network too, for up to twice as long.
    wait_start_ = std::max(wait_start_, now + std::min(pause, options_.max_timeout) - timeout / 2);
  }
  const std::optional<Instant> reference_deadline = references_ ? references_->deadline : std::nullopt;
  if (handlers_.send_reference_probe && !reference_deadline) return probe_references(timeout, now);
  const Instant deadline = std::max(get_silence_start() + timeout, reference_deadline.value_or(now));
  if (now < deadline) return schedule_check(deadline, now);
  if (handlers_.is_receiving && handlers_.is_receiving()) return record_arrival();
  count_probe("peer_suspected");
  is_suspected_ = true;
  handlers_.handle_change();
}

}  // namespace tillerkv
