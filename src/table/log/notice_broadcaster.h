#pragma once

#include <map>

#include "protocol/channel_server.h"
#include "protocol/topology.h"

namespace tillerkv {

// Sends a replica's notices to its subscribers, with the topology and the presence list only when they changed.
class NoticeBroadcaster {
 public:
  explicit NoticeBroadcaster(const ChannelServer& channels) : channels_(channels) {}

  void add_subscriber(ChannelId id, const proto::Hello& peer, bool is_node);
  void remove_subscriber(ChannelId id);
  // `topology` may be null. Without `is_for_all`, it goes only to the standbys and to new subscribers.
  void send_notice(const proto::LogNotice& notice, const TopologyPtr& topology, bool is_for_all);
  // Lets the next notice carry the present subscribers. Calling it periodically limits the cost of mass reconnects.
  void update_presence();

 private:
  struct Subscriber {
    proto::Server server;
    bool is_node = false;
    std::uint64_t topology_index = 0;
    std::uint64_t presence_generation = 0;  // 0 before the first notice.
  };

  const ChannelServer& channels_;
  std::map<ChannelId, Subscriber> subscribers_;
  proto::Presence presence_;
  std::uint64_t presence_generation_ = 1;
  bool is_presence_stale_ = false;
};

}  // namespace tillerkv
