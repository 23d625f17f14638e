#include "node/watch_service.h"

#include "protocol/validation.h"

namespace tillerkv {
namespace {

// 128,000 watches per second and client, which is more than a client can register again.
constexpr std::size_t kSliceWatchCount = 256;
constexpr Duration kSliceInterval = 2ms;
constexpr Duration kIsolationCheckInterval = 500ms;
// Of one client. It is half the quota of a shard replica.
constexpr std::size_t kMaxRegistrationCount = 1'000'000;
constexpr std::size_t kLightClientWatchCount = 8;

}  // namespace

WatchService::WatchService(EventLoop& loop, WatchSource& source, const Lease& lease, const ChannelServer& channels,
                           PointAuthenticator& authenticator)
    : loop_(loop),
      source_(source),
      lease_(lease),
      channels_(channels),
      authenticator_(authenticator),
      slice_timer_(loop.create_timer([this] { process_slice(); })),
      isolation_timer_(loop.create_timer([this] { check_isolation(); })) {}

void WatchService::handle_request(ChannelId channel_id, const proto::WatchRequest& request) {
  Client& client = clients_[channel_id];
  if (client.watches.contains(request.id())) cancel_watch(client, request.id());
  if (request.is_cancellation()) return;
  if (const Result<void> result = add_watch(channel_id, client, request); !result) {
    send_reply(channel_id, request.id(), std::unexpected(result.error()));
  }
}

void WatchService::set_subscribed(ChannelId channel_id, bool is_subscribed) {
  if (!is_subscribed) {
    subscribed_ids_.erase(channel_id);
    return;
  }
  subscribed_ids_.insert(channel_id);
  if (!isolation_timer_->is_pending()) isolation_timer_->start(kIsolationCheckInterval);
}

void WatchService::handle_close(ChannelId channel_id) {
  subscribed_ids_.erase(channel_id);
  const auto entry = clients_.find(channel_id);
  if (entry == clients_.end()) return;
  entry->second.is_closed = true;
  defer_work(channel_id);
}

Result<void> WatchService::add_watch(ChannelId channel_id, Client& client, const proto::WatchRequest& request) {
  RETURN_IF_ERROR(validate_watched_range(request.begin(), request.end()));
  if (request.begin() == request.end()) return make_error(ErrorCode::invalid_argument, "the watched range is empty");
  const std::size_t bound_bytes = request.begin().size() + request.end().size();
  RETURN_IF_ERROR(client.quota.check_capacity(bound_bytes));
  RETURN_IF_ERROR(
      (client.watches.size() < kLightClientWatchCount ? quota_ : heavy_client_quota_).check_capacity(bound_bytes));
  const KeyRange range{request.begin(), request.end()};
  const std::size_t registration_count = source_.count_registrations(range);
  if (client.registration_count + registration_count > kMaxRegistrationCount) {
    return make_error(ErrorCode::overloaded, "the client's watches have {} shard registrations; the limit is {}",
                      client.registration_count, kMaxRegistrationCount);
  }
  if (!client.limiter.take_tokens(loop_.get_time(), registration_count, bound_bytes)) {
    return make_error(ErrorCode::overloaded, "the client exceeds the rate limit of watch registrations");
  }
  const Result<std::uint64_t> store_id =
      source_.add_watch(range, [this, channel_id, &client, id = request.id()](const Result<WatchEvent>& event) {
        if (client.is_closed) return;
        event && event->is_registration ? send_reply(channel_id, id, event)
                                        : handle_ending(channel_id, client, id, event);
      });
  RETURN_IF_ERROR(store_id);
  client.watches[request.id()] = {*store_id, bound_bytes, registration_count};
  client.registration_count += registration_count;
  client.quota.add_watch(bound_bytes);
  quota_.add_watch(bound_bytes);
  heavy_client_quota_.add_watch(bound_bytes);
  if (!isolation_timer_->is_pending()) isolation_timer_->start(kIsolationCheckInterval);
  return {};
}

// Without a log quorum, the node cannot tell an idle replica from a stale one. The watches stay registered, because a
// client may have no better node.
void WatchService::check_isolation() {
  const bool has_watches = quota_.get_count() > 0 || !subscribed_ids_.empty();
  if (has_watches) isolation_timer_->start(kIsolationCheckInterval);
  const bool is_isolated = has_watches && !lease_.get_view().is_reachable;
  if (!std::exchange(was_isolated_, is_isolated) || !is_isolated) return;
  const Result<WatchEvent> warning =
      make_error(ErrorCode::unavailable, "the node reaches no quorum of the log replicas");
  std::set<ChannelId> channel_ids = subscribed_ids_;
  for (const auto& [channel_id, client] : clients_) {
    if (!client.watches.empty()) channel_ids.insert(channel_id);
  }
  for (const ChannelId channel_id : channel_ids) send_reply(channel_id, /*id=*/0, warning);
}

void WatchService::handle_ending(ChannelId channel_id, Client& client, std::uint64_t id,
                                 const Result<WatchEvent>& event) {
  if (!event) {
    const Error& error = event.error();
    if (!last_error_ || last_error_->code != error.code || last_error_->message != error.message) {
      last_error_ = std::make_shared<Error>(error);
    }
  }
  client.unsent_endings[id] = event ? Ending{.point = event->point} : Ending{.error = last_error_};
  send_endings(channel_id, client);
}

void WatchService::send_endings(ChannelId channel_id, Client& client) {
  if (const Instant now = loop_.get_time(); now >= client.slice_end_time) {
    client.slice_end_time = now + kSliceInterval;
    client.slice_ending_count = 0;
  }
  for (; !client.unsent_endings.empty(); ++client.slice_ending_count) {
    if (client.slice_ending_count == kSliceWatchCount) return defer_work(channel_id);
    const auto& [id, ending] = *client.unsent_endings.begin();
    Result<WatchEvent> event = WatchEvent{.point = ending.point};
    if (ending.error) event = std::unexpected(*ending.error);
    send_reply(channel_id, id, event);
    remove_watch(client, id);
  }
}

void WatchService::defer_work(ChannelId channel_id) {
  deferred_channel_ids_.insert(channel_id);
  if (!slice_timer_->is_pending()) slice_timer_->start(kSliceInterval);
}

void WatchService::process_slice() {
  for (const ChannelId channel_id : std::exchange(deferred_channel_ids_, {})) {
    Client& client = clients_.at(channel_id);
    if (!client.is_closed) {
      send_endings(channel_id, client);
      continue;
    }
    for (std::size_t count = 0; count < kSliceWatchCount && !client.watches.empty(); ++count) {
      cancel_watch(client, client.watches.begin()->first);
    }
    if (client.watches.empty()) {
      clients_.erase(channel_id);
    } else {
      defer_work(channel_id);
    }
  }
}

void WatchService::cancel_watch(Client& client, std::uint64_t id) {
  source_.cancel_watch(client.watches.at(id).store_id);
  remove_watch(client, id);
}

void WatchService::remove_watch(Client& client, std::uint64_t id) {
  client.unsent_endings.erase(id);
  const Watch watch = client.watches.extract(id).mapped();
  client.registration_count -= watch.registration_count;
  client.quota.remove_watch(watch.bound_bytes);
  quota_.remove_watch(watch.bound_bytes);
  heavy_client_quota_.remove_watch(watch.bound_bytes);
}

void WatchService::send_reply(ChannelId channel_id, std::uint64_t id, const Result<WatchEvent>& event) {
  proto::Message message;
  proto::WatchReply& reply = *message.mutable_watch_reply();
  reply.set_id(id);
  reply.set_is_registered(event && event->is_registration);
  if (!event) encode_error(event.error(), *reply.mutable_error());
  authenticator_.encode_tagged_point(event ? event->point : CommitPoint(), *reply.mutable_point());
  channels_.send_message(channel_id, message);
}

}  // namespace tillerkv
