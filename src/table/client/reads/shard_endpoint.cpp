#include "table/client/reads/shard_endpoint.h"

#include <algorithm>
#include <vector>

#include "common/test_hooks.h"

namespace tillerkv {
namespace {

constexpr std::uint64_t kProbeId = 0;
constexpr Duration kIdleTimeout = 3s;
constexpr std::size_t kMaxConnectionCount = 4;
// A connection is busy with this many reads in flight, or after this long without a reply to any of them.
constexpr std::int64_t kBusyReadCount = 32;
constexpr Duration kBusyDuration = 3ms;
constexpr Duration kServiceTime = 15us;
constexpr int kLatencySampleCount = 16;
constexpr Duration kLatencyLifetime = 250ms;
// A probe reads no rows, so a replica with a slow disk passes it. Each repeated failure doubles the time until the next
// probe.
constexpr Duration kMinAvoidance = 20ms;
constexpr Duration kMaxAvoidance = 2s;
constexpr Duration kRepeatedFailureInterval = 500ms;

}  // namespace

void ShardEndpoint::set_address(const std::string& address) {
  if (address == address_) return;
  address_ = address;
  std::list<ReadConnection> old_connections = std::exchange(connections_, {});
  if (!address.empty()) add_connection();
  for (ReadConnection& connection : old_connections) report_losses(connection);
}

void ShardEndpoint::add_connection() {
  ReadConnection& connection = connections_.emplace_back();
  Channel::Handlers handlers;
  handlers.handle_message = [this, &connection](proto::Message& message) -> Result<void> {
    if (!message.has_read_reply()) return reject_message(message);
    handle_reply(connection, *message.mutable_read_reply());
    return {};
  };
  handlers.handle_close = [this, &connection](const Error&) {
    // A restarted replica must catch up before it gets reads again.
    if (!connection.send_times.empty() || reply_time_ != Instant()) mark_suspect(loop_.get_time());
    report_losses(connection);
  };
  connection.link =
      std::make_unique<Link>(loop_, identity_, address_, Service::shard, kIdleTimeout, std::move(handlers));
}

void ShardEndpoint::report_losses(ReadConnection& connection) {
  std::vector<std::uint64_t> ids;
  for (const auto& [id, send_time] : std::exchange(connection.send_times, {})) {
    if (id != kProbeId) ids.push_back(id);
  }
  std::ranges::sort(ids);
  in_flight_count_ -= std::ssize(ids);
  for (const std::uint64_t id : ids) handlers_.handle_loss(*this, id);
}

ShardEndpoint::ReadConnection& ShardEndpoint::select_connection(Instant now) {
  ReadConnection* least_loaded = &connections_.front();
  for (ReadConnection& connection : connections_) {
    if (!connection.link->is_open()) continue;
    const std::int64_t read_count = std::ssize(connection.send_times);
    if (read_count == 0 || (read_count < kBusyReadCount && now - connection.progress_time < kBusyDuration))
      return connection;
    if (read_count < std::ssize(least_loaded->send_times)) least_loaded = &connection;
  }
  if (connections_.size() < kMaxConnectionCount && connections_.back().link->is_open()) add_connection();
  return *least_loaded;
}

void ShardEndpoint::send_read(const proto::Message& message, Instant now) {
  ReadConnection& connection = select_connection(now);
  if (in_flight_count_ == 0) success_time_ = now;
  if (connection.send_times.empty()) connection.progress_time = now;
  if (connection.send_times.emplace(message.read_request().id(), now).second) ++in_flight_count_;
  connection.link->send_message(message);
}

void ShardEndpoint::send_message(const proto::Message& message) {
  if (is_open()) connections_.front().link->send_message(message);
}

void ShardEndpoint::handle_reply(ReadConnection& connection, proto::ReadReply& reply) {
  const auto entry = connection.send_times.find(reply.id());
  if (entry == connection.send_times.end()) return;
  const Instant now = loop_.get_time();
  const Duration latency = now - entry->second;
  connection.send_times.erase(entry);
  connection.progress_time = reply_time_ = now;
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
  const bool is_repeated_failure = now - recovery_time_ < kRepeatedFailureInterval;
  avoidance_duration_ =
      std::clamp(is_repeated_failure ? 2 * avoidance_duration_ : Duration::zero(), kMinAvoidance, kMaxAvoidance);
  probe_time_ = now + avoidance_duration_;
}

void ShardEndpoint::send_probe(const CommitPoint& point, Duration timely_latency, Instant now) {
  if (!is_open() || now < (is_suspect_ ? probe_time_ : reply_time_ + kLatencyLifetime)) return;
  if (!connections_.front().send_times.emplace(kProbeId, now).second) return;
  timely_latency_ = timely_latency;
  proto::Message message;
  encode_point(point, *message.mutable_read_request()->mutable_known_point());
  send_message(message);
}

Duration ShardEndpoint::estimate_delay(Instant now) const {
  return std::max(latency_, get_silence(now)) + (kServiceTime + latency_ / kBusyReadCount) * in_flight_count_;
}

}  // namespace tillerkv
