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
        if (result) result = validate_range(subscription.begin, subscription.end);
      })) {
    return make_error(ErrorCode::protocol_error, "the list of subscriptions is malformed, or has an empty range");
  }
  return result;
}

}  // namespace

SubscriptionService::SubscriptionService(Store& store, const ChannelServer& channels, PointAuthenticator& authenticator)
    : channels_(channels),
      authenticator_(authenticator),
      source_(store.create_subscription_source(std::bind_front(&SubscriptionService::send_reply, this))) {}

Result<void> SubscriptionService::handle_request(ChannelId channel_id, const proto::SubscriptionRequest& request) {
  RETURN_IF_ERROR(validate_request(request));
  source_->handle_request(channel_id, request);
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

bool SubscriptionService::send_reply(ChannelId channel_id, proto::SubscriptionReply& reply) {
  Channel* channel = channels_.find_channel(channel_id);
  if (!channel) return false;
  if (reply.updates_size() > 0 && is_client_too_slow(channel_id, *channel)) {
    count_probe("subscription_client_too_slow");
    return false;
  }
  if (reply.has_point()) authenticator_.encode_tagged_point(decode_point(reply.point()), *reply.mutable_point());
  proto::Message message;
  *message.mutable_subscription_reply() = std::move(reply);
  channel->send_message(message);
  return true;
}

}  // namespace tillerkv
