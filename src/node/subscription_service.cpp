#include "node/subscription_service.h"

#include "common/test_hooks.h"
#include "protocol/subscriptions.h"
#include "protocol/validation.h"

namespace tillerkv {
namespace {

// With one more update, the client's channel stays below the size at which it closes.
constexpr std::size_t kMaxUnsentBytes = std::size_t{24} << 20;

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

bool SubscriptionService::send_reply(ChannelId channel_id, proto::SubscriptionReply& reply) {
  Channel* channel = channels_.find_channel(channel_id);
  if (!channel) return false;
  if (reply.updates_size() > 0 && channel->get_queued_bytes() > kMaxUnsentBytes) {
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
