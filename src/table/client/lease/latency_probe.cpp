#include "table/client/lease/latency_probe.h"

#include "common/test_hooks.h"
#include "protocol/log_quorum.h"

namespace tillerkv {
namespace {

constexpr Duration kMeanInterval = 100ms;
constexpr std::size_t kSampleCount = 21;
// A ping is loaded if it follows this many uncommitted bytes.
constexpr std::uint64_t kMinLoadedBytes = std::uint64_t{16} << 10;
// A shorter round trip causes no handover, and so needs no hold of the batches.
constexpr Duration kSlowRoundTrip = 20ms;
// A hold leaves the links idle for about one round trip.
constexpr Duration kMinHoldInterval = 1s;
constexpr int kRoundTripsPerHold = 30;
constexpr Duration kHoldPollInterval = 1ms;
// A holder whose batches in flight take longer has too little bandwidth, and its pings count in full.
constexpr Duration kMaxQueueDuration = 500ms;

}  // namespace

LatencyProbe::LatencyProbe(EventLoop& loop, const ReplicaDiscovery& directory,
                           std::function<std::uint64_t()> get_uncommitted_bytes)
    : loop_(loop),
      directory_(directory),
      get_uncommitted_bytes_(std::move(get_uncommitted_bytes)),
      timer_(loop.create_timer([this] { handle_timer(); })),
      due_time_(loop.get_time()),
      last_id_(loop.draw_random() >> 1) {
  timer_->start(Duration::zero());
}

bool LatencyProbe::needs_unloaded_sample(Instant now) const {
  const Duration interval = std::max(kMinHoldInterval, kRoundTripsPerHold * get_unloaded_round_trip());
  return last_round_trip_ >= kSlowRoundTrip && now - unloaded_time_ >= interval;
}

void LatencyProbe::handle_timer() {
  const Instant now = loop_.get_time();
  const bool is_loaded = get_uncommitted_bytes_() >= kMinLoadedBytes;
  if (is_loaded && (is_holding_batches_ ? now - unloaded_time_ < kMaxQueueDuration : needs_unloaded_sample(now))) {
    if (!std::exchange(is_holding_batches_, true)) {
      count_probe("latency_probe_held_batches");
      unloaded_time_ = now;
    }
    due_time_ = now + kHoldPollInterval;
    return timer_->start(kHoldPollInterval);
  }
  is_holding_batches_ = false;
  if (!is_loaded) unloaded_time_ = now;
  pending_.push_back({++last_id_, now, is_loaded});
  timer_delays_[last_id_ % timer_delays_.size()] = now - due_time_;
  if (pending_.size() > kSampleCount) {
    if (!pending_.front().is_answered) add_sample(now - pending_.front().send_time);
    pending_.pop_front();
  }
  // A random interval cannot stay in phase with a periodic CPU quota.
  const Duration interval = kMeanInterval / 2 + loop_.draw_jitter(kMeanInterval);
  due_time_ = now + interval;
  timer_->start(interval);
  if (!directory_.get_topology()) return;
  proto::Message message;
  message.mutable_ping()->set_id(last_id_);
  for (const std::string& name : directory_.get_topology()->log_members()) directory_.send_message(name, message);
}

void LatencyProbe::handle_reply(const std::string& name, const proto::Ping& ping) {
  const auto pending = std::ranges::find(pending_, ping.id(), &PendingPing::id);
  if (pending == pending_.end() || pending->is_answered) return;
  pending->replying_names.push_back(name);
  if (!LogQuorum(*directory_.get_topology()).is_reached_by(pending->replying_names)) return;
  pending->is_answered = true;
  last_round_trip_ = measure_network_time(pending->send_time);
  queued_latencies_ = {last_round_trip_, queued_latencies_[0], queued_latencies_[1]};
  if (!pending->is_loaded) unloaded_round_trips_ = {last_round_trip_, unloaded_round_trips_[0]};
  const bool is_queued = pending->is_loaded && last_round_trip_ < kMaxQueueDuration;
  add_sample(is_queued ? std::min(last_round_trip_, get_unloaded_round_trip()) : last_round_trip_);
}

Duration LatencyProbe::measure_network_time(Instant send_time) const {
  return std::max(Duration::zero(), loop_.get_time() - send_time - 2 * std::ranges::max(timer_delays_));
}

void LatencyProbe::add_sample(Duration latency) {
  samples_.push_back(latency);
  if (samples_.size() > kSampleCount) samples_.pop_front();
}

Duration LatencyProbe::get_queued_latency() const {
  auto sorted = queued_latencies_;
  std::ranges::sort(sorted);
  Duration latency = sorted[1];
  for (auto ping = pending_.rbegin(); ping != pending_.rend() && !ping->is_answered; ++ping) {
    latency = std::max(latency, measure_network_time(ping->send_time));
  }
  return latency;
}

Duration LatencyProbe::get_latency() const {
  if (samples_.size() < kSampleCount) return Duration::zero();
  std::vector<Duration> sorted(samples_.begin(), samples_.end());
  std::ranges::sort(sorted);
  return std::max<Duration>(sorted[kSampleCount / 2], 1us);
}

}  // namespace tillerkv
