#include "table/client/reads/shard_endpoint.h"

#include <algorithm>
#include <vector>

#include "common/test_hooks.h"
#include "protocol/message_intervals.h"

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
// A hedge precedes the suspicion. The suspicion moves all other reads too, whatever the hedge budget.
constexpr FailureDetector::Options kDetection{.min_timeout = 12ms, .max_timeout = 200ms};
constexpr PeerBackoff::Options kBackoff{.min_duration = 20ms, .max_duration = 2s, .repetition_interval = 500ms};

}  // namespace

ShardEndpoint::ShardEndpoint(EventLoop& loop, const Identity& identity, const Handlers& handlers)
    : loop_(loop),
      identity_(identity),
      handlers_(handlers),
      detector_(loop, kDetection,
                {.send_probe = [this](std::uint64_t id) { send_message(create_ping(id)); },
                 .handle_change = [this] { handle_suspicion_change(); },
                 .is_receiving =
                     [this] {
                       return std::ranges::count_if(connections_, [](ReadConnection& connection) {
                                return connection.link->take_transfer_progress();
                              }) > 0;
                     },
                 .get_fixed_cost = [this] { return 2 * get_pacing_delay(); },
                 .owes_reply = [this] { return in_flight_count_ > 0; }}),
      backoff_(kBackoff) {}

Duration ShardEndpoint::get_write_interval() const {
  return compute_read_write_interval(identity_.context->get_size(), latency_);
}

// The write interval is at most half of the latency, which includes it.
Duration ShardEndpoint::get_pacing_delay() const {
  return compute_follow_interval(identity_.context->get_size()) + 3 * get_write_interval();
}

void ShardEndpoint::handle_suspicion_change() {
  if (!is_suspected()) return;
  count_probe("read_replica_suspected");
  start_backoff(loop_.get_time());
  std::vector<std::uint64_t> ids;
  for (const ReadConnection& connection : connections_) {
    for (const auto& [id, send_time] : connection.send_times) ids.push_back(id);
  }
  std::ranges::sort(ids);
  for (const std::uint64_t id : ids) handlers_.handle_suspicion(id);
}

void ShardEndpoint::set_address(const std::string& address) {
  if (address == address_) return;
  address_ = address;
  detector_.stop_monitoring();
  std::list<ReadConnection> old_connections = std::exchange(connections_, {});
  if (!address.empty()) add_connection();
  for (ReadConnection& connection : old_connections) report_losses(connection);
}

void ShardEndpoint::add_connection() {
  ReadConnection& connection = connections_.emplace_back();
  Channel::Handlers handlers;
  handlers.get_min_idle_timeout = [this] {
    return is_suspected() ? Duration::zero() : compute_read_idle_timeout(identity_.context->get_size());
  };
  handlers.handle_message = [this, &connection](proto::Message& message) -> Result<void> {
    if (message.has_ping()) {
      detector_.record_probe_reply(message.ping().id());
    } else if (message.has_read_reply()) {
      detector_.record_arrival();
      handle_reply(connection, *message.mutable_read_reply());
    } else {
      return reject_message(message);
    }
    return {};
  };
  handlers.handle_close = [this, &connection](const Error&) {
    // A restarted replica must catch up before it gets reads again.
    start_backoff(loop_.get_time());
    if (&connection == &connections_.front()) detector_.stop_monitoring();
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
    const bool is_progressing = now - connection.progress_time < kBusyDuration + get_pacing_delay();
    if (read_count == 0 || (read_count < kBusyReadCount && is_progressing)) return connection;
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
  if (in_flight_count_ == 1) detector_.record_request();
  connection.link->send_paced_message(message, get_write_interval());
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
  const bool has_latency = find_latency(now).has_value();
  connection.progress_time = reply_time_ = now;
  if (reply.id() != kProbeId) {
    --in_flight_count_;
    if (!reply.has_error()) {
      latency_ += (latency - latency_) / (has_latency ? kLatencySampleCount : 1);
      success_time_ = now;
    }
    return handlers_.handle_reply(*this, reply);
  }
  if (reply.has_error() || latency > timely_latency_) return;
  latency_ = latency;
  count_probe("read_replica_recovered");
  is_avoided_ = false;
  backoff_.record_return(now);
}

void ShardEndpoint::start_backoff(Instant now) {
  if (!std::exchange(is_avoided_, true)) backoff_.record_failure(now);
}

void ShardEndpoint::send_probe(const CommitPoint& point, Duration timely_latency, Instant now) {
  if (!is_avoided_ || !is_open() || now < backoff_.get_end_time()) return;
  if (!connections_.front().send_times.emplace(kProbeId, now).second) return;
  timely_latency_ = timely_latency;
  proto::Message message;
  encode_point(point, *message.mutable_read_request()->mutable_known_point());
  send_message(message);
}

std::optional<Duration> ShardEndpoint::find_latency(Instant now) const {
  if (reply_time_ == Instant() || now - reply_time_ > kLatencyLifetime) return std::nullopt;
  return latency_;
}

Duration ShardEndpoint::estimate_delay(Instant now, Duration default_latency, Duration transfer_time) const {
  const Duration latency = find_latency(now).value_or(default_latency);
  const Duration silence = in_flight_count_ > 0 ? now - success_time_ : Duration::zero();
  return std::max(latency, silence) + (kServiceTime + transfer_time + latency / kBusyReadCount) * in_flight_count_;
}

}  // namespace tillerkv
