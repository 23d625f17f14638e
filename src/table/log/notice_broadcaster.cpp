#include "table/log/notice_broadcaster.h"

#include <ranges>
#include <set>

#include "protocol/message_intervals.h"
#include "protocol/topology_difference.h"

namespace tillerkv {
namespace {

// The standbys receive a change first: waking every other node would delay the election that they run.
constexpr Duration kBroadcastDelay = 10ms;

}  // namespace

NoticeBroadcaster::NoticeBroadcaster(EventLoop& loop, const ChannelServer& channels, const ClusterContext& context,
                                     NoticeSource describe_notice)
    : channels_(channels),
      context_(context),
      describe_notice_(std::move(describe_notice)),
      standby_timer_(loop.create_timer([this] { send_notice(NoticeKind::standby_change); })),
      broadcast_timer_(loop.create_timer([this] { send_notice(NoticeKind::change); })) {}

void NoticeBroadcaster::add_subscriber(ChannelId id, const proto::Hello& peer, bool is_node) {
  Subscriber& subscriber = subscribers_[id] = {.is_node = is_node};
  subscriber.server = describe_server(peer);
  subscriber.max_cluster_version = peer.max_cluster_version();
  is_presence_stale_ = true;
  standby_timer_->start(Duration::zero());
}

void NoticeBroadcaster::remove_subscriber(ChannelId id) { is_presence_stale_ |= subscribers_.erase(id) > 0; }

void NoticeBroadcaster::schedule_notice() {
  if (!standby_timer_->is_pending()) standby_timer_->start(Duration::zero());
  if (!broadcast_timer_->is_pending()) broadcast_timer_->start(kBroadcastDelay);
}

void NoticeBroadcaster::send_periodic_notice() {
  update_presence();
  ++period_count_;
  send_notice(NoticeKind::periodic);
}

// The leader adds every listed server to its cluster, so the list omits those that have joined another one, or none.
void NoticeBroadcaster::update_presence() {
  instance_id_ = context_.get_instance_id();
  for (auto& [id, subscriber] : subscribers_) {
    const Channel* channel = channels_.find_channel(id);
    const bool is_listed =
        instance_id_ == 0 || (channel && are_instances_compatible(channel->get_peer().instance_id(), instance_id_));
    is_presence_stale_ |= std::exchange(subscriber.is_listed, is_listed) != is_listed;
  }
  if (!std::exchange(is_presence_stale_, false)) return;
  ++presence_generation_;
  presence_.Clear();
  std::set<std::string_view> node_addresses;
  // Newest first: a restarted server's old connection may not have closed yet.
  for (const auto& [id, subscriber] : std::views::reverse(subscribers_)) {
    if (subscriber.server.address().empty() || !subscriber.is_listed) continue;
    if (presence_.oldest_release_address().empty() ||
        subscriber.max_cluster_version < presence_.max_cluster_version()) {
      presence_.set_max_cluster_version(subscriber.max_cluster_version);
      presence_.set_oldest_release_address(subscriber.server.address());
    }
    if (subscriber.is_node) {
      if (node_addresses.insert(subscriber.server.address()).second) {
        presence_.add_node_addresses(subscriber.server.address());
      }
    } else if (!subscriber.server.name().empty()) {
      *presence_.add_servers() = subscriber.server;
    }
  }
}

bool NoticeBroadcaster::is_notice_due(ChannelId id, const Subscriber& subscriber, NoticeKind kind,
                                      const proto::LogNotice& notice, const proto::Topology* topology) const {
  const std::string& address = subscriber.server.address();
  if (subscriber.presence_generation == 0 || contains_name(notice.standbys(), address)) return true;
  if (kind == NoticeKind::standby_change) return false;
  const std::uint64_t period_count = compute_notice_interval(context_.get_size()) / kMinNoticeInterval;
  if (period_count == 1 || !topology || address.empty() || address == notice.holder_address() ||
      is_log_assigned(*topology, subscriber.server.name())) {
    return true;
  }
  if (subscriber.notice_generation == notice_generation_) return false;
  // A change of the lease would otherwise cost a packet for each table server, on the link whose delay has caused it.
  return kind == NoticeKind::change ? subscriber.is_node : (id + period_count_) % period_count == 0;
}

void NoticeBroadcaster::send_notice(NoticeKind kind) {
  if (instance_id_ != context_.get_instance_id()) update_presence();
  proto::LogNotice notice;
  const TopologyPtr topology = describe_notice_(notice);
  const std::string content =
      fmt::format("{} {} {}", topology ? topology->index() : 0, presence_generation_, notice.SerializeAsString());
  if (std::exchange(notice_content_, content) != content) ++notice_generation_;
  std::map<std::uint64_t, std::string> topology_bytes;  // By the index of the subscriber's topology.
  for (auto& [id, subscriber] : subscribers_) {
    if (!is_notice_due(id, subscriber, kind, notice, topology.get())) continue;
    subscriber.notice_generation = notice_generation_;
    proto::Message message;
    proto::LogNotice& copy = *message.mutable_log_notice() = notice;
    if (topology && (!subscriber.topology || subscriber.topology->index() != topology->index())) {
      TopologyPtr base = std::exchange(subscriber.topology, topology);
      if (base && !can_use_difference(*base, *topology)) base.reset();
      std::string& bytes = topology_bytes[base ? base->index() : 0];
      if (bytes.empty())
        bytes = base ? compute_difference(*base, *topology).SerializeAsString() : topology->SerializeAsString();
      // As an unknown field it has the same encoding, and is serialized once instead of copied for each subscriber.
      proto::LogNotice::GetReflection()->MutableUnknownFields(&copy)->AddLengthDelimited(
          base ? proto::LogNotice::kTopologyDifferenceFieldNumber : proto::LogNotice::kTopologyFieldNumber, bytes);
    }
    if (std::exchange(subscriber.presence_generation, presence_generation_) != presence_generation_) {
      *copy.mutable_presence() = presence_;
    }
    channels_.send_message(id, message);
  }
}

}  // namespace tillerkv
