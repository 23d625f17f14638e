#include "table/log/notice_broadcaster.h"

#include <ranges>

namespace tillerkv {

void NoticeBroadcaster::add_subscriber(ChannelId id, const proto::Hello& peer, bool is_node) {
  Subscriber& subscriber = subscribers_[id] = {.is_node = is_node};
  subscriber.server.set_name(peer.name());
  subscriber.server.set_address(peer.address());
  is_presence_stale_ = true;
}

void NoticeBroadcaster::remove_subscriber(ChannelId id) { is_presence_stale_ |= subscribers_.erase(id) > 0; }

void NoticeBroadcaster::update_presence() {
  if (!std::exchange(is_presence_stale_, false)) return;
  ++presence_generation_;
  presence_.Clear();
  // Newest first: a restarted server's old connection may not have closed yet.
  for (const auto& [id, subscriber] : std::views::reverse(subscribers_)) {
    if (subscriber.server.address().empty()) continue;
    if (subscriber.is_node) {
      presence_.add_node_addresses(subscriber.server.address());
    } else if (!subscriber.server.name().empty()) {
      *presence_.add_servers() = subscriber.server;
    }
  }
}

void NoticeBroadcaster::send_notice(const proto::LogNotice& notice, const TopologyPtr& topology, bool is_urgent) {
  // The first standby's notice starts the election, so it is written first.
  const auto is_successor = [&](const Subscriber& subscriber) {
    return !notice.standbys().empty() && notice.standbys(0) == subscriber.server.address();
  };
  for (const bool is_successor_pass : {true, false}) {
    for (auto& [id, subscriber] : subscribers_) {
      if (is_successor(subscriber) != is_successor_pass || (!is_urgent && subscriber.presence_generation != 0))
        continue;
      proto::Message message;
      proto::LogNotice& copy = *message.mutable_log_notice() = notice;
      if (topology && std::exchange(subscriber.topology_index, topology->index()) != topology->index()) {
        *copy.mutable_topology() = *topology;
      }
      if (std::exchange(subscriber.presence_generation, presence_generation_) != presence_generation_) {
        *copy.mutable_presence() = presence_;
      }
      channels_.send_message(id, message);
    }
  }
}

}  // namespace tillerkv
