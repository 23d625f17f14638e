#include "table/client/subscription_router.h"

#include "common/test_hooks.h"
#include "protocol/message_intervals.h"

namespace tillerkv {
namespace {

// The minimum for a stream without updates. It is below kMinPointInterval.
constexpr Duration kPointInterval = 80ms;
constexpr std::size_t kMaxUnsentBytes = std::size_t{16} << 20;
// The last part of a range may be split again.
constexpr std::size_t kMaxSplitKeyCount = 64;
constexpr std::size_t kMaxSplitBytesPerReply = std::size_t{1} << 20;
// Above the quota of a client, which may have to replace all its subscriptions at once.
constexpr std::size_t kSubscriptionBurstCount = 1'000'000;

// A mutable accessor would allocate an absent string.
StreamUpdate take_update(proto::StreamUpdate& source, const CommitPoint& point) {
  StreamUpdate update{.stream_id = source.stream_id(), .point = point};
  if (!source.ended_ids().empty()) update.ended_ids = std::move(*source.mutable_ended_ids());
  if (!source.writes().empty()) update.writes = std::move(*source.mutable_writes());
  if (!source.resumed_ids().empty()) update.resumed_ids = std::move(*source.mutable_resumed_ids());
  if (!source.started_ids().empty()) update.started_ids = std::move(*source.mutable_started_ids());
  return update;
}

}  // namespace

SubscriptionRouter::SubscriptionRouter(EventLoop& loop, const ReplicaDiscovery& directory, Listener& listener)
    : loop_(loop),
      directory_(directory),
      listener_(listener),
      pool_(loop, directory,
            {.handle_message = std::bind_front(&SubscriptionRouter::handle_message, this),
             .handle_loss = [this](Replica& replica, const Error& /*cause*/) {
               for (const std::uint64_t id : list_streams(replica)) remove_stream(id, /*notifies_client=*/true);
             }}) {}

void SubscriptionRouter::end_stream(std::uint64_t client_id, std::uint64_t stream_id) {
  if (stream_id == 0) end_client_streams(client_id);
  if (client_streams_.contains({client_id, stream_id})) remove_stream(stream_id, /*notifies_client=*/false);
}

// A client cancels each subscription at most once, so its limiter also bounds the cancellations.
void SubscriptionRouter::cancel_subscriptions(std::uint64_t client_id, std::uint64_t stream_id, std::string_view ids) {
  if (!client_streams_.contains({client_id, stream_id})) return;
  Stream& stream = streams_.at(stream_id);
  std::size_t id_count = 0;
  visit_ids(ids, [&](std::uint64_t /*id*/) { ++id_count; });
  if (id_count > stream.cancellable_count || ids.size() > id_count * kMaxVarintBytes) {
    return remove_stream(stream_id, /*notifies_client=*/true);
  }
  stream.cancellable_count -= id_count;
  stream.replica->registration_count -= static_cast<std::int64_t>(id_count);
  proto::Message message;
  message.mutable_subscription_request()->set_stream_id(stream_id);
  message.mutable_subscription_request()->set_cancelled_ids(std::string(ids));
  send_paced_request(*stream.replica, message);
}

void SubscriptionRouter::send_paced_request(Replica& replica, const proto::Message& message) const {
  replica.channel->send_paced_message(
      message, compute_subscription_write_interval(directory_.get_identity().context->get_size()));
}

void SubscriptionRouter::request_update(std::uint64_t client_id, std::uint64_t stream_id, Version version) {
  if (!client_streams_.contains({client_id, stream_id})) return;
  Channel& channel = *streams_.at(stream_id).replica->channel;
  if (channel.get_queued_bytes() > kMaxUnsentBytes || !limiters_.at(client_id).take_tokens(loop_.get_time(), 1, 0))
    return;
  proto::Message message;
  message.mutable_subscription_request()->set_stream_id(stream_id);
  message.mutable_subscription_request()->set_awaited_version(version);
  channel.send_message(message);
}

void SubscriptionRouter::remove_client(std::uint64_t client_id) {
  end_client_streams(client_id);
  limiters_.erase(client_id);
}

void SubscriptionRouter::end_client_streams(std::uint64_t client_id) {
  auto entry = client_streams_.lower_bound({client_id, 0});
  while (entry != client_streams_.end() && entry->first == client_id) {
    remove_stream((entry++)->second, /*notifies_client=*/false);
  }
}

void SubscriptionRouter::add_subscriptions(std::uint64_t client_id, std::string_view subscriptions) {
  struct Batch {
    std::string ids;
    std::string subscriptions;
    std::size_t count = 0;
  };
  std::map<std::uint64_t, Batch> batches;  // By stream ID.
  SubscriptionRoutes routes;
  ReplicaSelection selection;
  std::size_t split_bytes = 0;
  RegistrationLimiter& limiter = limiters_.try_emplace(client_id, kSubscriptionBurstCount).first->second;
  const Instant now = loop_.get_time();
  visit_subscriptions(subscriptions, [&](const Subscription& subscription) {
    SubscriptionRoutes::Split split;
    const bool is_admitted = split_bytes < kMaxSplitBytesPerReply &&
                             limiter.take_tokens(now, 1, subscription.begin.size() + subscription.end.size());
    Replica* replica = is_admitted ? route_range(subscription, selection, split) : nullptr;
    if (replica && !split.keys.empty()) {
      split.id = subscription.id;
      for (const std::string& key : split.keys) split_bytes += key.size() + kMaxVarintBytes;
      routes.splits.push_back(std::move(split));
      return;
    }
    Batch& batch = batches[replica ? open_stream(client_id, *replica) : 0];
    ++batch.count;
    append_varint(batch.ids, subscription.id);
    append_subscription(batch.subscriptions, subscription);
  });
  for (auto& [stream_id, batch] : batches) {
    routes.routes.emplace_back(stream_id, std::move(batch.ids));
    if (stream_id == 0) continue;
    streams_.at(stream_id).cancellable_count += batch.count;
    streams_.at(stream_id).replica->registration_count += static_cast<std::int64_t>(batch.count);
    proto::Message message;
    message.mutable_subscription_request()->set_stream_id(stream_id);
    message.mutable_subscription_request()->set_subscriptions(std::move(batch.subscriptions));
    send_paced_request(*streams_.at(stream_id).replica, message);
  }
  listener_.handle_routes(client_id, routes);
}

SubscriptionRouter::Replica* SubscriptionRouter::select_replica(int shard_index, ReplicaSelection& selection) {
  const auto [entry, is_new] = selection.try_emplace(shard_index);
  if (is_new) {
    Replica* replica = pool_.select_replica(directory_.get_topology()->shards(shard_index));
    if (replica && replica->channel->get_queued_bytes() <= kMaxUnsentBytes) entry->second = replica;
  }
  return entry->second;
}

SubscriptionRouter::Replica* SubscriptionRouter::route_range(const Subscription& subscription,
                                                             ReplicaSelection& selection,
                                                             SubscriptionRoutes::Split& split) {
  const TopologyPtr& topology = directory_.get_topology();
  if (!topology) return nullptr;
  int index = find_shard_index(*topology, subscription.begin);
  Replica* const first_replica = select_replica(index, selection);
  for (const Replica* replica = first_replica; replica && ++index < topology->shards_size();) {
    const proto::Shard& shard = topology->shards(index);
    if (shard.begin() >= subscription.end || split.keys.size() == kMaxSplitKeyCount) break;
    if (contains_name(shard.replicas(), replica->name)) continue;
    split.keys.push_back(shard.begin());
    replica = select_replica(index, selection);
  }
  return first_replica;
}

std::uint64_t SubscriptionRouter::open_stream(std::uint64_t client_id, Replica& replica) {
  for (auto entry = client_streams_.lower_bound({client_id, 0});
       entry != client_streams_.end() && entry->first == client_id; ++entry) {
    if (streams_.at(entry->second).replica == &replica) return entry->second;
  }
  streams_[++last_stream_id_] = {client_id, &replica};
  client_streams_.emplace(client_id, last_stream_id_);
  return last_stream_id_;
}

Result<void> SubscriptionRouter::handle_message(Replica& replica, proto::Message& message) {
  if (!message.has_subscription_reply()) return reject_message(message);
  proto::SubscriptionReply& reply = *message.mutable_subscription_reply();
  const CommitPoint point = decode_point(reply.point());
  for (proto::StreamUpdate& update : *reply.mutable_updates()) {
    if (!update.ended_ids().empty()) pool_.avoid_replica(replica);
    forward_update(take_update(update, point));
  }
  const Instant now = loop_.get_time();
  Instant& point_time = point_times_[replica.name];
  if (now - point_time < kPointInterval || !is_safeguard_enabled("cache_idle_version")) return {};
  point_time = now;
  for (const std::uint64_t stream_id : list_streams(replica)) {
    if (streams_.at(stream_id).sent_version == point.version) continue;
    forward_update({.stream_id = stream_id, .point = point});
  }
  return {};
}

void SubscriptionRouter::forward_update(StreamUpdate update) {
  const auto entry = streams_.find(update.stream_id);
  if (entry == streams_.end()) return;
  entry->second.sent_version = update.point.version;
  if (!listener_.handle_update(entry->second.client_id, update)) remove_stream(entry->first, /*notifies_client=*/true);
}

std::vector<std::uint64_t> SubscriptionRouter::list_streams(const Replica& replica) const {
  std::vector<std::uint64_t> ids;
  for (const auto& [id, stream] : streams_) {
    if (stream.replica == &replica) ids.push_back(id);
  }
  return ids;
}

void SubscriptionRouter::remove_stream(std::uint64_t stream_id, bool notifies_client) {
  const Stream stream = streams_.extract(stream_id).mapped();
  client_streams_.erase({stream.client_id, stream_id});
  stream.replica->registration_count -= static_cast<std::int64_t>(stream.cancellable_count);
  if (stream.replica->channel) {
    proto::Message message;
    message.mutable_subscription_request()->set_stream_id(stream_id);
    message.mutable_subscription_request()->set_ends_stream(true);
    stream.replica->channel->send_message(message);
  }
  if (notifies_client) listener_.handle_stream_end(stream.client_id, stream_id);
}

}  // namespace tillerkv
