#include "table/client/watch_router.h"

#include "protocol/lost_ranges.h"

namespace tillerkv {
namespace {

constexpr std::size_t kLossSliceWatchCount = 1024;
constexpr Duration kLossSliceInterval = 1ms;

}  // namespace

WatchRouter::WatchRouter(EventLoop& loop, const ReplicaDiscovery& directory)
    : directory_(directory),
      pool_(loop, directory,
            {.handle_message = std::bind_front(&WatchRouter::handle_message, this),
             .handle_loss = std::bind_front(&WatchRouter::drop_replica, this)}),
      loss_timer_(loop.create_timer([this] { report_losses(); })) {}

std::size_t WatchRouter::count_registrations(const KeyRange& range) const {
  const TopologyPtr& topology = directory_.get_topology();
  if (!topology) return 0;
  const int end_index = find_shard_index(*topology, range.end);
  return end_index - find_shard_index(*topology, range.begin) + (topology->shards(end_index).begin() < range.end);
}

Result<std::uint64_t> WatchRouter::add_watch(const KeyRange& range, Callback callback) {
  const TopologyPtr& topology = directory_.get_topology();
  if (!topology) return make_error(ErrorCode::unavailable, "the node has not received the shard map");
  const int first_index = find_shard_index(*topology, range.begin);
  std::vector<Replica*> parts;
  const int end_index = first_index + static_cast<int>(count_registrations(range));
  for (int index = first_index; index < end_index; ++index) {
    if (topology->shards(index).is_lost())
      return std::unexpected(make_lost_range_error(get_shard_range(*topology, index)));
    parts.push_back(pool_.select_replica(topology->shards(index)));
    if (!parts.back()) return make_error(ErrorCode::unavailable, "no replica of shard {} has an address", index);
  }
  const std::uint64_t id = next_id_;
  int shard_index = first_index;
  for (Replica* replica : parts) {
    proto::Message message;
    proto::WatchRequest& request = *message.mutable_watch_request();
    request.set_id(next_id_++);
    request.set_begin(std::max(range.begin, topology->shards(shard_index).begin()));
    request.set_end(std::string(std::min<std::string_view>(range.end, get_shard_end(*topology, shard_index++))));
    replica->channel->send_message(message);
    ++replica->registration_count;
  }
  watches_.emplace_hint(watches_.end(), id, Watch{.callback = std::move(callback), .parts = std::move(parts)});
  return id;
}

void WatchRouter::cancel_watch(std::uint64_t id) {
  if (const auto entry = watches_.find(id); entry != watches_.end()) remove_watch(entry);
}

Result<void> WatchRouter::handle_message(Replica& replica, proto::Message& message) {
  if (!message.has_watch_reply()) return reject_message(message);
  const proto::WatchReply& reply = message.watch_reply();
  auto entry = watches_.upper_bound(reply.id());
  if (entry == watches_.begin()) return {};
  Watch& watch = (--entry)->second;
  if (reply.id() - entry->first >= watch.parts.size()) return {};
  if (reply.is_registered()) {
    watch.point.advance_to(decode_point(reply.point()));
    if (++watch.registered_count == watch.parts.size())
      watch.callback(WatchEvent{/*is_registration=*/true, watch.point});
    return {};
  }
  --std::exchange(watch.parts[reply.id() - entry->first], nullptr)->registration_count;
  if (reply.has_error()) {
    pool_.avoid_replica(replica);
    watch.callback(std::unexpected(decode_error(reply.error())));
  } else {
    watch.callback(WatchEvent{.point = decode_point(reply.point())});
  }
  remove_watch(entry);
  return {};
}

void WatchRouter::drop_replica(Replica& replica, const Error& cause) {
  const bool has_lost_shard = std::ranges::any_of(directory_.get_topology()->shards(), [&](const proto::Shard& shard) {
    return contains_name(shard.replicas(), replica.name) && pool_.is_shard_lost(shard);
  });
  // `unavailable` makes a client leave this node, which one failed replica does not justify.
  const Error error = format_error(has_lost_shard ? ErrorCode::unavailable : ErrorCode::wrong_shard,
                                   "the connection to a shard replica closed: {}", cause.message);
  losses_.emplace_back(&replica, error, std::exchange(first_live_ids_[replica.name], next_id_), next_id_);
  if (!loss_timer_->is_pending()) report_losses();
}

void WatchRouter::report_losses() {
  for (std::size_t count = 0; count < kLossSliceWatchCount && !losses_.empty(); ++count) {
    Loss& loss = losses_.front();
    const auto entry = watches_.lower_bound(loss.next_id);
    if (entry == watches_.end() || entry->first >= loss.end_id) {
      losses_.pop_front();
      continue;
    }
    loss.next_id = entry->first + 1;
    if (std::ranges::find(entry->second.parts, loss.replica) == entry->second.parts.end()) continue;
    entry->second.callback(std::unexpected(loss.error));
    remove_watch(entry);
  }
  if (!losses_.empty()) loss_timer_->start(kLossSliceInterval);
}

WatchRouter::Watches::iterator WatchRouter::remove_watch(Watches::iterator entry) {
  proto::Message message;
  message.mutable_watch_request()->set_is_cancellation(true);
  std::uint64_t part_id = entry->first;
  for (Replica* replica : entry->second.parts) {
    if (replica) --replica->registration_count;
    message.mutable_watch_request()->set_id(part_id++);
    if (replica && replica->channel && entry->first >= first_live_ids_[replica->name])
      replica->channel->send_message(message);
  }
  return watches_.erase(entry);
}

}  // namespace tillerkv
