#include "table/shard/subscription_publisher.h"

#include "common/test_hooks.h"
#include "protocol/message_intervals.h"

namespace tillerkv {
namespace {

// About 25 s of the reference workload at 60,000 commits/s, and 3 s at 450,000.
constexpr std::size_t kHistoryBytes = std::size_t{128} << 20;
// Machines are limited by packets, so only a message of this size does not wait for compute_update_interval.
constexpr std::size_t kLargeMessageBytes = std::size_t{1} << 20;
// Beyond this, each further write to a node ends its subscription.
constexpr std::size_t kMaxUnsentBytes = std::size_t{16} << 20;
// Beyond this many in one iteration of the loop, each further match ends its subscription. An iteration should be
// shorter than the 300 ms of silence after which the nodes leave this replica.
constexpr std::size_t kMaxMatchCount = 1'000'000;
constexpr std::size_t kRemovalsPerStep = 1024;
constexpr Duration kRemovalInterval = 500us;

}  // namespace

SubscriptionPublisher::SubscriptionPublisher(EventLoop& loop, const ChannelServer& server,
                                             const ClusterContext& context, const CommitPoint& point)
    : loop_(loop),
      server_(server),
      context_(context),
      point_(point),
      history_(kHistoryBytes),
      checker_(loop, history_, std::bind_front(&SubscriptionPublisher::handle_check_result, this)),
      send_timer_(loop.create_timer([this] { send_messages(); })),
      removal_timer_(loop.create_timer([this] { unindex_registrations(); })),
      iteration_timer_(loop.create_timer([this] { match_count_ = 0; })) {}

Result<void> SubscriptionPublisher::handle_request(ChannelId channel_id, const proto::SubscriptionRequest& request,
                                                   const AvailableRanges& available) {
  Node& node = nodes_[channel_id];
  Stream& stream = node.streams[request.stream_id()];
  stream.id = request.stream_id();
  stream.node = &node;
  visit_ids(request.cancelled_ids(), [&](std::uint64_t id) { remove_subscription(stream, id); });
  const bool is_valid = visit_subscriptions(request.subscriptions(), [&](const Subscription& subscription) {
    add_subscription(channel_id, stream, subscription, available);
  });
  if (request.awaited_version() > point_.version) {
    awaited_versions_[{channel_id, stream.id}] = request.awaited_version();
  } else if (request.awaited_version() != 0) {
    get_update(stream);
  }
  if (request.ends_stream()) {
    remove_stream(channel_id, stream);
    node.streams.erase(request.stream_id());
    if (node.streams.empty()) nodes_.erase(channel_id);
  }
  if (!is_valid) return make_error(ErrorCode::protocol_error, "the list of subscriptions is malformed");
  return {};
}

void SubscriptionPublisher::handle_close(ChannelId channel_id) {
  const auto entry = nodes_.find(channel_id);
  if (entry == nodes_.end()) return;
  for (auto& [id, stream] : entry->second.streams) remove_stream(channel_id, stream);
  nodes_.erase(entry);
}

void SubscriptionPublisher::add_subscription(ChannelId channel_id, Stream& stream, const Subscription& subscription,
                                             const AvailableRanges& available) {
  remove_subscription(stream, subscription.id);
  const std::size_t bound_bytes = subscription.begin.size() + subscription.end.size();
  const std::optional<Availability> availability = available.find_range(subscription.begin, subscription.end);
  if (!availability || !stream.quota.check_capacity(bound_bytes) || !quota_.check_capacity(bound_bytes)) {
    count_probe("subscription_refused");
    return append_varint(*get_update(stream).mutable_ended_ids(), subscription.id);
  }
  stream.quota.add_watch(bound_bytes);
  quota_.add_watch(bound_bytes);
  Registration& registration = stream.registrations[subscription.id];
  registration = {{{std::string(subscription.begin), std::string(subscription.end)}, ++registration_count_},
                  subscription.id,
                  std::max(subscription.version, point_.version),
                  &stream};
  index_.add_range(registration);

  if (subscription.version >= point_.version) return confirm_subscription(stream, subscription.id, /*is_resumed=*/true);
  // The records before a copy of the range did not include its writes.
  const Version min_version = std::max({Version{1}, history_.get_floor(), availability->followed_from});
  if (subscription.version < min_version ||
      !checker_.add_check(
          {{registration.bounds}, subscription.version, point_.version, channel_id, stream.id, subscription.id})) {
    confirm_subscription(stream, subscription.id, /*is_resumed=*/false);
  }
}

void SubscriptionPublisher::confirm_subscription(Stream& stream, std::uint64_t id, bool is_resumed) {
  proto::StreamUpdate& update = get_update(stream);
  append_varint(is_resumed ? *update.mutable_resumed_ids() : *update.mutable_started_ids(), id);
}

void SubscriptionPublisher::handle_check_result(const ResumeChecker::Check& check) {
  const auto node = nodes_.find(check.channel_id);
  if (node == nodes_.end()) return;
  const auto stream = node->second.streams.find(check.stream_id);
  if (stream == node->second.streams.end() || !stream->second.registrations.contains(check.subscription_id)) return;
  const bool is_resumed = !check.may_have_changed || !is_safeguard_enabled("cache_resume_check");
  confirm_subscription(stream->second, check.subscription_id, is_resumed);
}

void SubscriptionPublisher::add_write(Version version, const Mutation& mutation, std::string_view end) {
  history_.add_write(version, mutation.key, end);
  matches_.clear();
  index_.find_ranges(mutation.key, end, matches_);
  if (matches_.empty()) return;
  if (!iteration_timer_->is_pending()) iteration_timer_->start(Duration::zero());
  bool has_removed_match = false;
  for (IndexedRange* match : matches_) {
    auto& registration = static_cast<Registration&>(*match);
    if (!registration.stream) {
      has_removed_match = true;
      continue;
    }
    if (++match_count_ > kMaxMatchCount) {
      end_subscription(registration);
      continue;
    }
    if (version <= registration.version) continue;
    Node& node = *registration.stream->node;
    // Any other kind of write to a range has rows that the log does not hold.
    const bool has_unlogged_rows = !end.empty() && mutation.type != MutationType::clear_range;
    if (has_unlogged_rows || node.write_bytes + node.queued_bytes > kMaxUnsentBytes) {
      count_probe("subscription_write_not_sent");
      end_subscription(registration);
      continue;
    }
    SubscribedWrite write{registration.id, version, mutation};
    if (!end.empty()) {
      write.mutation.key = std::max<std::string_view>(mutation.key, registration.bounds.begin);
      write.mutation.operand = std::min<std::string_view>(end, registration.bounds.end);
    }
    std::string& writes = *get_update(*registration.stream).mutable_writes();
    const std::size_t old_size = writes.size();
    append_subscribed_write(writes, write);
    node.write_bytes += writes.size() - old_size;
    has_large_message_ |= node.write_bytes >= kLargeMessageBytes;
  }
  if (has_removed_match) unindex_matches(mutation.key, end);
}

void SubscriptionPublisher::handle_point_change() {
  std::erase_if(awaited_versions_, [this](const auto& entry) {
    const auto& [ids, version] = entry;
    get_update(nodes_.at(ids.first).streams.at(ids.second));
    return version <= point_.version;
  });
  if (has_large_message_) send_messages();
}

void SubscriptionPublisher::end_subscriptions(const KeyRange& range) {
  std::vector<IndexedRange*> matches;
  index_.find_ranges(range.begin, range.end, matches);
  for (IndexedRange* match : matches) {
    auto& registration = static_cast<Registration&>(*match);
    if (!registration.stream) continue;
    count_probe("subscription_revoked");
    end_subscription(registration);
  }
  unindex_matches(range.begin, range.end);
}

void SubscriptionPublisher::end_subscription(Registration& registration) {
  append_varint(*get_update(*registration.stream).mutable_ended_ids(), registration.id);
  remove_subscription(*registration.stream, registration.id);
}

void SubscriptionPublisher::remove_subscription(Stream& stream, std::uint64_t id) {
  auto entry = stream.registrations.extract(id);
  if (!entry) return;
  stream.quota.remove_watch(count_bound_bytes(entry.mapped().bounds));
  entry.mapped().stream = nullptr;
  removed_registrations_.push_back(std::move(entry));
  if (!removal_timer_->is_pending()) removal_timer_->start(kRemovalInterval);
}

void SubscriptionPublisher::unindex_registrations() {
  for (std::size_t count = 0; count < kRemovalsPerStep && !removed_registrations_.empty(); ++count) {
    const Registration& registration = removed_registrations_.front().mapped();
    quota_.remove_watch(count_bound_bytes(registration.bounds));
    if (registration.is_indexed) index_.remove_range(registration);
    removed_registrations_.pop_front();
  }
  if (!removed_registrations_.empty()) removal_timer_->start(kRemovalInterval);
}

void SubscriptionPublisher::unindex_matches(std::string_view begin, std::string_view end) {
  index_.remove_ranges(begin, end, [](IndexedRange& match) {
    auto& registration = static_cast<Registration&>(match);
    registration.is_indexed = registration.stream != nullptr;
    return !registration.is_indexed;
  });
}

void SubscriptionPublisher::remove_stream(ChannelId channel_id, Stream& stream) {
  awaited_versions_.erase({channel_id, stream.id});
  while (!stream.registrations.empty()) remove_subscription(stream, stream.registrations.begin()->first);
  if (stream.update) std::erase(stream.node->updated_streams, &stream);
}

proto::StreamUpdate& SubscriptionPublisher::get_update(Stream& stream) {
  if (stream.update) return *stream.update;
  stream.update = stream.node->message.mutable_subscription_reply()->add_updates();
  stream.update->set_stream_id(stream.id);
  stream.node->updated_streams.push_back(&stream);
  if (!std::exchange(is_send_scheduled_, true)) {
    send_timer_->start(
        std::max(Duration::zero(), send_time_ + compute_update_interval(updated_node_count_) - loop_.get_time()));
  }
  return *stream.update;
}

void SubscriptionPublisher::send_messages() {
  const Instant now = loop_.get_time();
  if (std::exchange(is_send_scheduled_, false)) {
    send_time_ = now;
    updated_node_count_ = static_cast<int>(
        std::ranges::count_if(nodes_, [](const auto& entry) { return !entry.second.updated_streams.empty(); }));
  }
  has_large_message_ = false;
  if (!nodes_.empty()) send_timer_->start(kMinPointInterval);
  const Duration point_interval = compute_point_interval(context_.get_size());
  for (auto& [channel_id, node] : nodes_) {
    Channel* channel = server_.find_channel(channel_id);
    const bool is_repeated = node.sent_index == point_.index && point_interval > kMinPointInterval;
    const bool is_point_due = now - node.send_time >= (is_repeated ? kMaxPointInterval : point_interval);
    if (!channel || (node.updated_streams.empty() && !is_point_due)) continue;
    node.sent_index = point_.index;
    node.queued_bytes = channel->get_queued_bytes();
    node.send_time = now;
    encode_point(point_, *node.message.mutable_subscription_reply()->mutable_point());
    channel->send_message(node.message);
    node.message.Clear();
    node.write_bytes = 0;
    for (Stream* stream : node.updated_streams) stream->update = nullptr;
    node.updated_streams.clear();
  }
}

}  // namespace tillerkv
