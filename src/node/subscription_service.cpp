#include "node/subscription_service.h"

#include "common/test_hooks.h"
#include "protocol/subscriptions.h"
#include "protocol/validation.h"

namespace tillerkv {
namespace {

// With one more update, the client's channel stays below the size at which it closes.
constexpr std::size_t kMaxUnsentBytes = std::size_t{24} << 20;
// Of all clients with at least kMinBacklogBytes each. The others keep up, and are spared.
constexpr std::size_t kMaxTotalUnsentBytes = std::size_t{128} << 20;
constexpr std::size_t kMinBacklogBytes = std::size_t{1} << 20;

Result<void> validate_request(const proto::SubscriptionRequest& request) {
  const std::size_t byte_count = request.subscriptions().size() + request.cancelled_ids().size();
  if (byte_count > kMaxSubscriptionRequestBytes) {
    return make_error(ErrorCode::too_large, "subscription request of {} bytes exceeds the limit of {}", byte_count,
                      kMaxSubscriptionRequestBytes);
  }
  Result<void> result;
  if (!visit_subscriptions(request.subscriptions(), [&](const Subscription& subscription) {
        if (result) result = validate_subscribed_range(subscription.begin, subscription.end);
      })) {
    return make_error(ErrorCode::protocol_error, "the list of subscriptions is malformed, or has an empty range");
  }
  return result;
}

}  // namespace

SubscriptionService::SubscriptionService(Store& store, const ChannelServer& channels, PointAuthenticator& authenticator)
    : channels_(channels), authenticator_(authenticator), source_(store.create_subscription_source(*this)) {}

Result<void> SubscriptionService::handle_request(ChannelId channel_id, const proto::SubscriptionRequest& request) {
  RETURN_IF_ERROR(validate_request(request));
  if (request.ends_stream()) {
    source_->end_stream(channel_id, request.stream_id());
  } else if (!request.cancelled_ids().empty()) {
    source_->cancel_subscriptions(channel_id, request.stream_id(), request.cancelled_ids());
  }
  if (request.awaited_version() != 0)
    source_->request_update(channel_id, request.stream_id(), request.awaited_version());
  if (!request.subscriptions().empty()) source_->add_subscriptions(channel_id, request.subscriptions());
  return {};
}

bool SubscriptionService::is_client_too_slow(ChannelId channel_id, const Channel& channel) {
  if (channel.get_queued_bytes() < kMinBacklogBytes) return false;
  backlogged_ids_.insert(channel_id);
  std::size_t total_bytes = 0;
  std::erase_if(backlogged_ids_, [&](ChannelId id) {
    const Channel* backlogged = channels_.find_channel(id);
    if (!backlogged || backlogged->get_queued_bytes() < kMinBacklogBytes) return true;
    total_bytes += backlogged->get_queued_bytes();
    return false;
  });
  return channel.get_queued_bytes() > kMaxUnsentBytes || total_bytes > kMaxTotalUnsentBytes;
}

void SubscriptionService::handle_routes(ChannelId channel_id, SubscriptionRoutes& routes) {
  proto::Message message;
  proto::SubscriptionRoutes& output = *message.mutable_subscription_reply()->mutable_routes();
  for (SubscriptionRoutes::Route& route : routes.routes) {
    proto::SubscriptionRoutes::Route& encoded = *output.add_routes();
    encoded.set_stream_id(route.stream_id);
    encoded.set_ids(std::move(route.ids));
  }
  for (SubscriptionRoutes::Split& split : routes.splits) {
    proto::SubscriptionRoutes::Split& encoded = *output.add_splits();
    encoded.set_id(split.id);
    for (std::string& key : split.keys) encoded.add_keys(std::move(key));
  }
  channels_.send_message(channel_id, message);
}

bool SubscriptionService::handle_update(ChannelId channel_id, StreamUpdate& update) {
  Channel* channel = channels_.find_channel(channel_id);
  if (!channel) return false;
  if (is_client_too_slow(channel_id, *channel)) {
    count_probe("subscription_client_too_slow");
    return false;
  }
  proto::Message message;
  proto::SubscriptionReply& reply = *message.mutable_subscription_reply();
  authenticator_.encode_tagged_point(update.point, *reply.mutable_point());
  proto::StreamUpdate& encoded = *reply.add_updates();
  encoded.set_stream_id(update.stream_id);
  if (!update.ended_ids.empty()) encoded.set_ended_ids(std::move(update.ended_ids));
  if (!update.writes.empty()) encoded.set_writes(std::move(update.writes));
  if (!update.resumed_ids.empty()) encoded.set_resumed_ids(std::move(update.resumed_ids));
  if (!update.started_ids.empty()) encoded.set_started_ids(std::move(update.started_ids));
  channel->send_message(message);
  return true;
}

void SubscriptionService::handle_stream_end(ChannelId channel_id, std::uint64_t stream_id) {
  proto::Message message;
  message.mutable_subscription_reply()->add_ended_stream_ids(stream_id);
  channels_.send_message(channel_id, message);
}

}  // namespace tillerkv
