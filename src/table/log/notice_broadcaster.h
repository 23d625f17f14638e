#pragma once

#include <functional>
#include <map>
#include <memory>

#include "protocol/channel_server.h"
#include "protocol/topology.h"

namespace tillerkv {

// Sends a replica's notices to its subscribers, with the presence list only when it changed. The topology is whole
// in the first notice, and then travels as differences.
class NoticeBroadcaster {
 public:
  // Sets the fields of a notice other than its topology and presence. Returns the committed topology, or null.
  using NoticeSource = std::function<TopologyPtr(proto::LogNotice&)>;

  NoticeBroadcaster(EventLoop& loop, const ChannelServer& channels, const ClusterContext& context,
                    NoticeSource describe_notice);

  void add_subscriber(ChannelId id, const proto::Hello& peer, bool is_node);
  void remove_subscriber(ChannelId id);
  // Announces a change to the standbys in this loop iteration, and shortly afterwards to the other subscribers. In a
  // large cluster, the table servers without a log get it with their next periodic notice.
  void schedule_notice();
  // Call once in each kMinNoticeInterval. Only these notices update the presence list, which limits the cost of mass
  // reconnects.
  void send_periodic_notice();
  const proto::Presence& get_presence() const { return presence_; }

 private:
  struct Subscriber {
    proto::Server server;
    bool is_node = false;
    bool is_listed = false;
    std::uint32_t max_cluster_version = 0;
    TopologyPtr topology;                   // The last that it was sent.
    std::uint64_t presence_generation = 0;  // 0 before the first notice.
    std::uint64_t notice_generation = 0;
  };

  enum class NoticeKind { standby_change, change, periodic };

  void update_presence();
  void send_notice(NoticeKind kind);
  bool is_notice_due(ChannelId id, const Subscriber& subscriber, NoticeKind kind, const proto::LogNotice& notice,
                     const proto::Topology* topology) const;

  const ChannelServer& channels_;
  const ClusterContext& context_;
  NoticeSource describe_notice_;
  std::map<ChannelId, Subscriber> subscribers_;
  proto::Presence presence_;
  std::uint64_t presence_generation_ = 1;
  // Counts the changes of the notices' content.
  std::uint64_t notice_generation_ = 0;
  std::string notice_content_;
  std::uint64_t period_count_ = 0;
  bool is_presence_stale_ = false;
  std::uint64_t instance_id_ = 0;  // Of this process, at the last update_presence.
  std::unique_ptr<Timer> standby_timer_;
  std::unique_ptr<Timer> broadcast_timer_;
};

}  // namespace tillerkv
