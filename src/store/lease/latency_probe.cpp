#include "store/lease/latency_probe.h"

namespace tillerkv {
namespace {

constexpr Duration kMeanInterval = 100ms;
constexpr std::size_t kSampleCount = 21;

}  // namespace

LatencyProbe::LatencyProbe(EventLoop& loop, const LogDirectory& directory)
    : loop_(loop),
      directory_(directory),
      timer_(loop.create_timer([this] { send_ping(); })),
      due_time_(loop.get_time()),
      last_id_(loop.draw_random() >> 1) {
  timer_->start(Duration::zero());
}

void LatencyProbe::send_ping() {
  pending_.push_back({++last_id_, due_time_});
  if (pending_.size() > kSampleCount) pending_.pop_front();
  // A random interval cannot stay in phase with a periodic CPU quota.
  const Duration interval = kMeanInterval / 2 + loop_.draw_jitter(kMeanInterval);
  due_time_ = loop_.get_time() + interval;
  timer_->start(interval);
  if (!directory_.get_topology()) return;
  proto::Message message;
  message.mutable_ping()->set_id(last_id_);
  for (const std::string& name : directory_.get_topology()->log_members()) directory_.send_message(name, message);
}

void LatencyProbe::handle_reply(const proto::Ping& ping) {
  const auto pending = std::ranges::find(pending_, ping.id(), &PendingPing::id);
  if (pending == pending_.end() || ++pending->reply_count != get_quorum_size(*directory_.get_topology())) return;
  samples_.push_back(loop_.get_time() - pending->due_time);
  if (samples_.size() > kSampleCount) samples_.pop_front();
}

Duration LatencyProbe::get_latency() const {
  if (samples_.size() < kSampleCount) return Duration::zero();
  std::vector<Duration> sorted(samples_.begin(), samples_.end());
  std::ranges::sort(sorted);
  return std::max<Duration>(sorted[kSampleCount / 2], 1us);
}

}  // namespace tillerkv
