#include "protocol/staging_connections.h"

#include "protocol/conversions.h"

namespace tillerkv {
namespace {

// Keepalives detect a silent server, and this one a server whose disk hangs.
constexpr Duration kRequestTimeout = 60s;
constexpr Duration kReuseDuration = 5s;
constexpr std::size_t kMaxReusedConnectionCount = 512;

}  // namespace

void add_transfer_delay(Duration round_trip, proto::StagingReply& reply) {
  if (reply.delays_us().empty()) return;
  const Duration transfer_duration = std::max<Duration>(round_trip - reply.duration_us() * 1us, 0us);
  reply.set_delays_us(0, reply.delays_us(0) + transfer_duration / 1us);
}

void StagingConnections::send_request(const std::string& address, std::shared_ptr<const proto::Message> message,
                                      Callback callback) {
  const auto [first, end] = entries_.equal_range(address);
  auto entry = std::find_if(first, end, [](const auto& other) { return !other.second.callback; });
  if (entry == end) {
    entry = open_connection(address);
    entry->second.unsent_message = std::move(message);
  } else {
    entry->second.channel->send_message(*message);
  }
  entry->second.callback = std::move(callback);
  entry->second.timer->start(kRequestTimeout);
}

StagingConnections::Entries::iterator StagingConnections::open_connection(const std::string& address) {
  const auto entry = entries_.emplace(address, Entry());
  entry->second.timer = loop_.create_timer([this, entry] {
    close_connection(entry, format_error(ErrorCode::timeout, "no reply within {} s", to_seconds(kRequestTimeout)));
  });
  entry->second.channel = std::make_unique<Channel>(
      loop_, loop_.connect(address, Service::staging), identity_, kStagingIdleTimeout, Role::server,
      Channel::Handlers{
          .handle_open =
              [entry] { entry->second.channel->send_message(*std::exchange(entry->second.unsent_message, {})); },
          .handle_message = std::bind_front(&StagingConnections::handle_message, this, entry),
          .handle_close = std::bind_front(&StagingConnections::close_connection, this, entry)});
  return entry;
}

Result<void> StagingConnections::handle_message(Entries::iterator entry, proto::Message& message) {
  if (!message.has_staging_reply() || !entry->second.callback) return reject_message(message);
  Result<proto::StagingReply> reply = std::move(*message.mutable_staging_reply());
  if (reply->has_error()) reply = std::unexpected(decode_error(reply->error()));
  const Callback callback = std::exchange(entry->second.callback, nullptr);
  entry->second.timer->start(entries_.size() > kMaxReusedConnectionCount ? Duration::zero() : kReuseDuration);
  callback(std::move(reply));
  return {};
}

void StagingConnections::close_connection(Entries::iterator entry, Error error) {
  const Callback callback = std::move(entry->second.callback);
  entries_.erase(entry);
  if (callback) callback(std::unexpected(std::move(error)));
}

void StagingConnections::close_connections(const Error& error) {
  while (!entries_.empty()) close_connection(entries_.begin(), error);
}

}  // namespace tillerkv
