#include "store/reads/shard_endpoint.h"

#include <algorithm>
#include <vector>

#include "common/test_hooks.h"

namespace tillerkv {
namespace {

constexpr std::uint64_t kProbeId = 0;
constexpr Duration kIdleTimeout = 3s;
constexpr std::size_t kMaxLaneCount = 4;
// A connection is busy with this many reads in flight, or after this long without a reply to any of them.
constexpr std::int64_t kBusyReadCount = 32;
constexpr Duration kBusyDuration = 3ms;
constexpr Duration kServiceTime = 15us;
constexpr int kLatencySampleCount = 16;
constexpr Duration kLatencyLifetime = 250ms;
// A probe reads no rows, so a replica with a slow disk passes it. Each relapse doubles the time until the next probe.
constexpr Duration kMinAvoidance = 20ms;
constexpr Duration kMaxAvoidance = 2s;
constexpr Duration kRelapseDuration = 500ms;

}  // namespace

void ShardEndpoint::set_address(const std::string& address) {
  if (address == address_) return;
  address_ = address;
  std::list<Lane> old_lanes = std::exchange(lanes_, {});
  if (!address.empty()) add_lane();
  for (Lane& lane : old_lanes) report_losses(lane);
}

void ShardEndpoint::add_lane() {
  Lane& lane = lanes_.emplace_back();
  Channel::Handlers handlers;
  handlers.handle_message = [this, &lane](proto::Message& message) -> Result<void> {
    if (!message.has_read_reply()) return reject_message(message);
    handle_reply(lane, *message.mutable_read_reply());
    return {};
  };
  handlers.handle_close = [this, &lane](const Error&) {
    // A restarted replica must catch up before it gets reads again.
    if (!lane.send_times.empty() || reply_time_ != Instant()) mark_suspect(loop_.get_time());
    report_losses(lane);
  };
  lane.link = std::make_unique<Link>(loop_, identity_, address_, Service::shard, kIdleTimeout, std::move(handlers));
}

void ShardEndpoint::report_losses(Lane& lane) {
  std::vector<std::uint64_t> ids;
  for (const auto& [id, send_time] : std::exchange(lane.send_times, {})) {
    if (id != kProbeId) ids.push_back(id);
  }
  std::ranges::sort(ids);
  in_flight_count_ -= std::ssize(ids);
  for (const std::uint64_t id : ids) handlers_.handle_loss(*this, id);
}

ShardEndpoint::Lane& ShardEndpoint::select_lane(Instant now) {
  Lane* least_loaded = &lanes_.front();
  for (Lane& lane : lanes_) {
    if (!lane.link->is_open()) continue;
    const std::int64_t read_count = std::ssize(lane.send_times);
    if (read_count == 0 || (read_count < kBusyReadCount && now - lane.progress_time < kBusyDuration)) return lane;
    if (read_count < std::ssize(least_loaded->send_times)) least_loaded = &lane;
  }
  if (lanes_.size() < kMaxLaneCount && lanes_.back().link->is_open()) add_lane();
  return *least_loaded;
}

void ShardEndpoint::send_read(const proto::Message& message, Instant now) {
  Lane& lane = select_lane(now);
  if (in_flight_count_ == 0) success_time_ = now;
  if (lane.send_times.empty()) lane.progress_time = now;
  if (lane.send_times.emplace(message.read_request().id(), now).second) ++in_flight_count_;
  lane.link->send_message(message);
}

void ShardEndpoint::send_message(const proto::Message& message) {
  if (is_open()) lanes_.front().link->send_message(message);
}

void ShardEndpoint::handle_reply(Lane& lane, proto::ReadReply& reply) {
  const auto entry = lane.send_times.find(reply.id());
  if (entry == lane.send_times.end()) return;
  const Instant now = loop_.get_time();
  const Duration latency = now - entry->second;
  lane.send_times.erase(entry);
  lane.progress_time = reply_time_ = now;
  if (reply.id() != kProbeId) {
    --in_flight_count_;
    if (!reply.has_error()) {
      latency_ += (latency - latency_) / kLatencySampleCount;
      success_time_ = now;
    }
    return handlers_.handle_reply(*this, reply);
  }
  if (reply.has_error() || latency > timely_latency_) return mark_suspect(now);
  latency_ = latency;
  if (is_suspect_ && now >= probe_time_) {
    count_probe("read_replica_recovered");
    is_suspect_ = false;
    recovery_time_ = now;
  }
}

void ShardEndpoint::mark_suspect(Instant now) {
  if (std::exchange(is_suspect_, true)) return;
  const bool is_relapse = now - recovery_time_ < kRelapseDuration;
  avoidance_duration_ =
      std::clamp(is_relapse ? 2 * avoidance_duration_ : Duration::zero(), kMinAvoidance, kMaxAvoidance);
  probe_time_ = now + avoidance_duration_;
}

void ShardEndpoint::send_probe(const CommitPoint& point, Duration timely_latency, Instant now) {
  if (!is_open() || now < (is_suspect_ ? probe_time_ : reply_time_ + kLatencyLifetime)) return;
  if (!lanes_.front().send_times.emplace(kProbeId, now).second) return;
  timely_latency_ = timely_latency;
  proto::Message message;
  encode_point(point, *message.mutable_read_request()->mutable_known_point());
  send_message(message);
}

Duration ShardEndpoint::estimate_delay(Instant now) const {
  return std::max(latency_, get_silence(now)) + (kServiceTime + latency_ / kBusyReadCount) * in_flight_count_;
}

}  // namespace tillerkv
