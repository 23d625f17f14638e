#include "table/client/watch_router.h"

#include "common/test_hooks.h"

namespace tillerkv {
namespace {

constexpr Duration kIdleTimeout = 1s;
constexpr Duration kProgressInterval = 500ms;
constexpr int kMaxStalledCheckCount = 4;
constexpr Duration kAvoidanceDuration = 10s;
constexpr std::size_t kLossSliceWatchCount = 1024;
constexpr Duration kLossSliceInterval = 1ms;

}  // namespace

WatchRouter::WatchRouter(EventLoop& loop, const LogDirectory& directory)
    : loop_(loop),
      directory_(directory),
      progress_timer_(loop.create_timer([this] { check_progress(); })),
      loss_timer_(loop.create_timer([this] { report_losses(); })) {}

Result<std::uint64_t> WatchRouter::add_watch(const KeyRange& range, Callback callback) {
  const TopologyPtr& topology = directory_.get_topology();
  if (!topology) return make_error(ErrorCode::unavailable, "the node has not received the shard map");
  const int first_index = find_shard_index(*topology, range.begin);
  std::vector<Replica*> parts;
  for (int index = first_index; index < topology->shards_size(); ++index) {
    if (topology->shards(index).begin() >= range.end) break;
    parts.push_back(select_replica(topology->shards(index)));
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
  }
  watches_.emplace_hint(watches_.end(), id, Watch{.callback = std::move(callback), .parts = std::move(parts)});
  if (!progress_timer_->is_pending()) progress_timer_->start(kProgressInterval);
  return id;
}

void WatchRouter::cancel_watch(std::uint64_t id) {
  if (const auto entry = watches_.find(id); entry != watches_.end()) remove_watch(entry);
}

WatchRouter::Replica* WatchRouter::select_replica(const proto::Shard& shard) {
  const Instant now = loop_.get_time();
  // The incarnation is random, which spreads the nodes over the replicas.
  const std::uint64_t offset = directory_.get_identity().incarnation / 2;
  const std::string* selected_name = nullptr;
  std::optional<Instant> oldest_failure_time;
  for (int index = 0; index < shard.replicas_size(); ++index) {
    const std::string& name = shard.replicas(static_cast<int>((offset + index) % shard.replicas_size()));
    Replica& replica = replicas_[name];
    if (replica.failure_time && now - *replica.failure_time > kAvoidanceDuration) replica.failure_time.reset();
    if (selected_name && replica.failure_time >= oldest_failure_time) continue;
    if (!replica.channel && directory_.find_address(name).empty()) continue;
    selected_name = &name;
    oldest_failure_time = replica.failure_time;
  }
  if (!selected_name) return nullptr;
  Replica& replica = replicas_[*selected_name];
  if (replica.channel) return &replica;
  replica.stalled_check_count = 0;
  replica.channel = std::make_unique<Channel>(
      loop_, loop_.connect(directory_.find_address(*selected_name), Service::watch), directory_.get_identity(),
      kIdleTimeout, Role::server,
      Channel::Handlers{.handle_message = std::bind_front(&WatchRouter::handle_message, this, std::ref(replica)),
                        .handle_close = std::bind_front(&WatchRouter::drop_replica, this, std::ref(replica))});
  return &replica;
}

Result<void> WatchRouter::handle_message(Replica& replica, proto::Message& message) {
  if (!message.has_watch_reply()) return reject_message(message);
  proto::WatchReply& reply = *message.mutable_watch_reply();
  if (reply.id() == 0) {
    const std::uint64_t index = reply.point().index();
    const bool is_stalled =
        std::exchange(replica.applied_index, index) == index && index < directory_.get_commit_point().index;
    replica.stalled_check_count = is_stalled ? replica.stalled_check_count + 1 : 0;
    if (replica.stalled_check_count < kMaxStalledCheckCount) return {};
    count_probe("watch_replica_stalled");
    return make_error(ErrorCode::unavailable, "the replica applies no record after index {}", index);
  }
  auto entry = watches_.upper_bound(reply.id());
  if (entry == watches_.begin()) return {};
  Watch& watch = (--entry)->second;
  if (reply.id() - entry->first >= watch.parts.size()) return {};
  if (reply.is_registered()) {
    failure_count_ = 0;
    watch.point.advance_to(decode_point(reply.point()));
    encode_point(watch.point, *reply.mutable_point());
    if (++watch.registered_count == watch.parts.size()) watch.callback(reply);
    return {};
  }
  if (reply.has_error()) replica.failure_time = loop_.get_time();
  watch.parts[reply.id() - entry->first] = nullptr;
  watch.callback(reply);
  remove_watch(entry);
  return {};
}

void WatchRouter::drop_replica(Replica& replica, const Error& cause) {
  count_probe("watch_replica_lost");
  replica.channel.reset();
  replica.failure_time = loop_.get_time();
  failure_count_ = std::min(failure_count_ + 1, kShardReplicaCount);
  // `unavailable` makes a client leave this node, which one failed replica does not justify.
  const Error error =
      format_error(failure_count_ < kShardReplicaCount ? ErrorCode::wrong_shard : ErrorCode::unavailable,
                   "the connection to a shard replica closed: {}", cause.message);
  losses_.emplace_back(&replica, error, std::exchange(replica.first_live_id, next_id_), next_id_);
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
    proto::WatchReply reply;
    encode_error(loss.error, *reply.mutable_error());
    entry->second.callback(reply);
    remove_watch(entry);
  }
  if (!losses_.empty()) loss_timer_->start(kLossSliceInterval);
}

// A replica that is cut off from the log keeps its connections, and would never report a write.
void WatchRouter::check_progress() {
  if (watches_.empty()) return;
  progress_timer_->start(kProgressInterval);
  proto::Message message;
  message.mutable_watch_request();
  for (const auto& [name, replica] : replicas_) {
    if (replica.channel) replica.channel->send_message(message);
  }
}

WatchRouter::Watches::iterator WatchRouter::remove_watch(Watches::iterator entry) {
  proto::Message message;
  message.mutable_watch_request()->set_is_cancellation(true);
  std::uint64_t part_id = entry->first;
  for (const Replica* replica : entry->second.parts) {
    message.mutable_watch_request()->set_id(part_id++);
    if (replica && replica->channel && entry->first >= replica->first_live_id) replica->channel->send_message(message);
  }
  return watches_.erase(entry);
}

}  // namespace tillerkv
