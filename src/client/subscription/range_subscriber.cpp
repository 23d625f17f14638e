#include "client/subscription/range_subscriber.h"

#include "client/client_core.h"
#include "common/test_hooks.h"
#include "tillerkv/limits.h"

namespace tillerkv::client {
namespace {

// Each takes the client and the node about 0.5 ms, which is what a commit can wait behind.
constexpr std::size_t kRangesPerStep = 1024;
constexpr std::size_t kRequestBytes = kMaxSubscriptionRequestBytes / 8;
// Large, because a replica checks all the waiting subscriptions in one pass over its write history.
constexpr std::size_t kMaxUnconfirmedCount = 32'768;
// Ranges that recover leave a part of that to new ones.
constexpr std::size_t kRecoveryUnconfirmedCount = kMaxUnconfirmedCount * 3 / 4;
constexpr std::size_t kMaxUnansweredRequestCount = 16;
// About the size of a session, which is the usual listener.
constexpr std::size_t kListenerBytes = 384;

// Returns null unless `id` is one of the current subscriptions of `range`, whose IDs are consecutive.
RangeSubscription* find_subscription(RangeState& range, std::uint64_t id) {
  if (range.subscriptions.empty() || id < range.subscriptions.front().id) return nullptr;
  const std::uint64_t index = (id - range.subscriptions.front().id) / RangeTable::kIdStep;
  return index < range.subscriptions.size() ? &range.subscriptions[index] : nullptr;
}

void attach_subscription(RangeSubscription& subscription, SubscriptionStream& stream) {
  subscription.stream = &stream;
  subscription.index = static_cast<std::uint32_t>(stream.ids.size());
  stream.ids.push_back(subscription.id);
}

bool is_valid_write(const Mutation& mutation, const KeyRange& bounds) {
  if (mutation.key.size() > kMaxKeyBytes + 1 || mutation.operand.size() > kMaxValueBytes) return false;
  if (mutation.key < bounds.begin || mutation.key >= bounds.end) return false;
  if (mutation.type == MutationType::clear_range)
    return mutation.key < mutation.operand && mutation.operand <= bounds.end;
  return mutation.type == MutationType::set || mutation.type == MutationType::clear || is_atomic(mutation.type);
}

}  // namespace

RangeSubscriber::RangeSubscriber(ClientCore& core, RangeTable& ranges, Listener& listener)
    : core_(core), ranges_(ranges), listener_(listener), queue_(ranges) {}

RangeState* RangeSubscriber::find_range(const Stream& stream, std::uint64_t id) const {
  RangeState* range = ranges_.find_slot_range(id);
  const RangeSubscription* subscription = range ? find_subscription(*range, id) : nullptr;
  return subscription && subscription->stream == &stream ? range : nullptr;
}

void RangeSubscriber::detach_subscription(const RangeSubscription& subscription) {
  std::vector<std::uint64_t>& ids = subscription.stream->ids;
  const std::uint64_t moved_id = ids[subscription.index] = ids.back();
  find_subscription(*ranges_.find_slot_range(moved_id), moved_id)->index = subscription.index;
  ids.pop_back();
}

NodeConnections& RangeSubscriber::get_connections() const { return core_.get_dispatcher().get_connections(); }

bool RangeSubscriber::has_work() const {
  return connection_id_ != get_connections().get_active_id() || !ended_streams_.empty() || has_cancellations_ ||
         has_version_requests_ || can_subscribe();
}

bool RangeSubscriber::can_subscribe() const {
  return connection_id_ != 0 && unanswered_request_count_ < kMaxUnansweredRequestCount &&
         unconfirmed_count_ < kMaxUnconfirmedCount && queue_.has_ranges(unconfirmed_count_ < kRecoveryUnconfirmedCount);
}

void RangeSubscriber::run_step() {
  follow_active_connection();
  interrupt_ended_ranges();
  send_cancellations();
  send_version_requests();
  send_subscriptions();
}

void RangeSubscriber::follow_active_connection() {
  if (connection_id_ == get_connections().get_active_id()) return;
  if (!streams_.empty() || unanswered_request_count_ > 0) {
    proto::Message message;
    message.mutable_subscription_request()->set_ends_stream(true);
    get_connections().send_message(connection_id_, message);
  }
  connection_id_ = get_connections().get_active_id();
  unanswered_request_count_ = 0;
  ended_streams_.push_back(std::exchange(unrouted_, std::make_unique<Stream>()));
  for (auto& [id, stream] : std::exchange(streams_, {})) ended_streams_.push_back(std::move(stream));
}

void RangeSubscriber::interrupt_ended_ranges() {
  for (std::size_t count = 0; count < kRangesPerStep && !ended_streams_.empty(); ++count) {
    const Stream& stream = *ended_streams_.front();
    if (stream.ids.empty()) {
      ended_streams_.pop_front();
    } else {
      listener_.handle_interruption(*find_range(stream, stream.ids.back()), /*is_failure=*/true);
    }
  }
}

void RangeSubscriber::send_subscriptions() {
  std::vector<std::string> batches;
  for (std::size_t count = 0; count < kRangesPerStep && batches.size() < 2 && can_subscribe(); ++count) {
    RangeState* range = queue_.pop_range(unconfirmed_count_ < kRecoveryUnconfirmedCount);
    if (!range) break;
    range->subscription_time = core_.get_loop().get_time();
    const std::vector<std::string>& keys = range->split_keys;
    for (std::size_t index = 0; index <= keys.size(); ++index) {
      if (batches.empty() || batches.back().size() >= kRequestBytes) batches.emplace_back();
      const std::uint64_t id = ranges_.allocate_id(*range);
      append_subscription(batches.back(), {.id = id,
                                           .version = range->can_resume() ? range->base_version : 0,
                                           .begin = index == 0 ? range->bounds.begin : keys[index - 1],
                                           .end = index == keys.size() ? range->bounds.end : keys[index]});
      attach_subscription(range->subscriptions.emplace_back(id), *unrouted_);
      ++unconfirmed_count_;
    }
  }
  for (std::string& batch : batches) {
    proto::Message message;
    message.mutable_subscription_request()->set_subscriptions(std::move(batch));
    get_connections().send_message(connection_id_, message);
    ++unanswered_request_count_;
  }
}

void RangeSubscriber::cancel_subscriptions(RangeState& range) {
  for (const RangeSubscription& subscription : range.subscriptions) {
    unconfirmed_count_ -= !subscription.is_confirmed;
    detach_subscription(subscription);
    // An unrouted subscription is cancelled when its route arrives.
    if (subscription.stream != unrouted_.get()) append_varint(subscription.stream->cancelled_ids, subscription.id);
    has_cancellations_ = true;
  }
  range.subscriptions.clear();
}

void RangeSubscriber::request_version(const RangeState& range, Version version) {
  for (const RangeSubscription& subscription : range.subscriptions) {
    Stream& stream = *subscription.stream;
    if (version <= std::max(stream.version, stream.awaited_version)) continue;
    stream.awaited_version = version;
    has_version_requests_ = true;
  }
}

void RangeSubscriber::send_version_requests() {
  if (!std::exchange(has_version_requests_, false)) return;
  for (const auto& [id, stream] : streams_) {
    if (stream->awaited_version <= std::max(stream->version, stream->requested_version)) continue;
    proto::Message message;
    message.mutable_subscription_request()->set_stream_id(id);
    message.mutable_subscription_request()->set_awaited_version(stream->requested_version = stream->awaited_version);
    get_connections().send_message(connection_id_, message);
  }
}

void RangeSubscriber::send_cancellations() {
  if (!std::exchange(has_cancellations_, false)) return;
  for (auto entry = streams_.begin(); entry != streams_.end();) {
    Stream& stream = *entry->second;
    proto::Message message;
    proto::SubscriptionRequest& request = *message.mutable_subscription_request();
    request.set_stream_id(entry->first);
    // The node may have added the subscriptions of an unanswered request to this stream.
    request.set_ends_stream(stream.ids.empty() && unanswered_request_count_ == 0);
    if (!request.ends_stream()) {
      ByteReader ids(stream.cancelled_ids);
      for (std::size_t count = 0; count < kRequestBytes / kMaxVarintBytes && !ids.is_at_end(); ++count) {
        append_varint(*request.mutable_cancelled_ids(), ids.read_varint());
      }
      stream.cancelled_ids = std::string(ids.get_remaining());
      has_cancellations_ |= !stream.cancelled_ids.empty();
    }
    if (request.ends_stream() || !request.cancelled_ids().empty()) {
      get_connections().send_message(connection_id_, message);
    }
    entry = request.ends_stream() ? streams_.erase(entry) : std::next(entry);
  }
}

Result<void> RangeSubscriber::handle_reply(ConnectionId connection_id, const proto::SubscriptionReply& reply) {
  if (connection_id != connection_id_) return {};
  if (reply.updates_size() > 1) return make_error(ErrorCode::protocol_error, "the reply has several updates");
  if (reply.has_routes()) handle_routes(reply.routes());
  for (const proto::StreamUpdate& update : reply.updates()) {
    const auto entry = streams_.find(update.stream_id());
    if (entry != streams_.end()) RETURN_IF_ERROR(handle_update(*entry->second, update, reply.point().version()));
  }
  for (const std::uint64_t stream_id : reply.ended_stream_ids()) {
    auto entry = streams_.extract(stream_id);
    if (!entry) continue;
    const Stream& stream = *ended_streams_.emplace_back(std::move(entry.mapped()));
    if (!stream.ids.empty()) report_failure(*find_range(stream, stream.ids.back()));
  }
  return {};
}

void RangeSubscriber::handle_routes(const proto::SubscriptionRoutes& routes) {
  if (unanswered_request_count_ > 0) --unanswered_request_count_;
  has_cancellations_ = true;
  for (const proto::SubscriptionRoutes::Route& route : routes.routes()) {
    if (route.stream_id() == 0) {
      visit_ids(route.ids(), [&](std::uint64_t id) {
        RangeState* range = find_range(*unrouted_, id);
        if (!range) return;
        report_failure(*range);
        listener_.handle_interruption(*range, /*is_failure=*/true);
      });
      continue;
    }
    std::unique_ptr<Stream>& stream = streams_[route.stream_id()];
    if (!stream) stream = std::make_unique<Stream>();
    visit_ids(route.ids(), [&](std::uint64_t id) {
      RangeState* range = find_range(*unrouted_, id);
      if (!range) return append_varint(stream->cancelled_ids, id);
      RangeSubscription& subscription = *find_subscription(*range, id);
      detach_subscription(subscription);
      attach_subscription(subscription, *stream);
    });
  }
  for (const proto::SubscriptionRoutes::Split& split : routes.splits()) handle_split(split);
}

void RangeSubscriber::report_failure(const RangeState& range) const {
  NodeSelector& selector = core_.get_dispatcher().get_selector();
  // The first failure is usually that of one replica, and the next subscription goes to another.
  if (range.failure_count == 0 || !selector.needs_reports()) return;
  proto::Message message;
  proto::RangeRequest& request = *message.mutable_read_request()->add_ranges();
  request.set_begin(range.bounds.begin);
  request.set_end(range.bounds.end);
  selector.report_delay(message);
}

void RangeSubscriber::handle_split(const proto::SubscriptionRoutes::Split& split) {
  RangeState* range = find_range(*unrouted_, split.id());
  if (!range) return;
  count_probe("cached_range_split");
  std::vector<std::string>& keys = range->split_keys;
  const std::size_t old_count = keys.size();
  for (const std::string& key : split.keys()) {
    const auto next = std::ranges::lower_bound(keys, key);
    const bool is_inside = key > range->bounds.begin && key < range->bounds.end;
    if (is_inside && (next == keys.end() || *next != key)) keys.insert(next, key);
  }
  listener_.handle_interruption(*range, /*is_failure=*/keys.size() == old_count);
}

Result<void> RangeSubscriber::handle_update(Stream& stream, const proto::StreamUpdate& update, Version version) {
  // Nothing of an invalid update is applied, so that every range stays true at the stream's previous version.
  std::vector<std::pair<RangeState*, SubscribedWrite>> writes;
  const bool is_well_formed = visit_subscribed_writes(update.writes(), [&](const SubscribedWrite& write) {
    if (writes.empty() || writes.back().second.id != write.id) ranges_.prefetch_range(write.id);
    writes.emplace_back(nullptr, write);
  });
  // Each pass starts to load what the next one needs, so that the cache misses of different ranges overlap.
  for (const RangeState* previous = nullptr; auto& [range, write] : writes) {
    range = find_range(stream, write.id);
    if (!range || std::exchange(previous, range) == range) continue;
    range->prefetch_rows();
    if (const auto* listener = range->listeners.get_first()) prefetch_bytes(listener, kListenerBytes);
  }
  std::erase_if(writes, [](const auto& entry) { return entry.first == nullptr; });
  bool are_writes_valid = true;
  for (const RangeState* previous = nullptr; const auto& [range, write] : writes) {
    are_writes_valid &= is_valid_write(write.mutation, range->bounds);
    if (!are_writes_valid) break;
    if (const auto value = range->rows.find_value(write.mutation.key)) prefetch_value(*value);
    const CachedRange::Listener* listener = range->listeners.get_first();
    if (std::exchange(previous, range) != range && listener) listener->prefetch_state();
  }
  if (!is_well_formed || !are_writes_valid) {
    return make_error(ErrorCode::protocol_error, "the update of stream {} has an invalid write", update.stream_id());
  }

  visit_ids(update.ended_ids(), [&](std::uint64_t id) {
    if (RangeState* range = find_range(stream, id)) listener_.handle_interruption(*range, /*is_failure=*/true);
  });
  // Only a later step subscribes again, so a range that has subscriptions still has the same ones.
  for (const auto& [range, write] : writes) {
    if (!range->subscriptions.empty()) listener_.handle_write(*range, write);
  }
  stream.version = version;
  visit_ids(update.resumed_ids(), [&](std::uint64_t id) {
    if (RangeState* range = find_range(stream, id)) confirm_subscription(*range, id);
  });
  visit_ids(update.started_ids(), [&](std::uint64_t id) {
    RangeState* range = find_range(stream, id);
    if (!range) return;
    listener_.handle_gap(*range, version);
    confirm_subscription(*range, id);
  });
  return {};
}

void RangeSubscriber::confirm_subscription(RangeState& range, std::uint64_t id) {
  if (range.subscriptions.empty() || std::exchange(find_subscription(range, id)->is_confirmed, true)) return;
  --unconfirmed_count_;
  if (range.is_confirmed()) listener_.handle_confirmation(range);
}

}  // namespace tillerkv::client
