#pragma once

#include <map>
#include <memory>
#include <string>

#include "protocol/channel_server.h"
#include "table/shard/shard_state.h"

namespace tillerkv {

// Removes the split keys of the smallest shards until `status` fits in a frame.
void limit_status_size(proto::ShardStatus& status);

// Sends ShardStatus to the subscribers among the channels of one reader loop. Makes no blocking call to the store.
class StatusPublisher {
 public:
  StatusPublisher(EventLoop& loop, const ShardState& state, const ChannelServer& server, const Identity& identity);

  // The subscription ends with the channel or, if `is_single`, after one status.
  void add_subscriber(ChannelId id, bool is_single);
  // Returns the status with its shards, or nothing while a range is being removed.
  std::optional<proto::ShardStatus> create_status() const;

 private:
  // What the last list of shards to a subscriber was based on.
  struct Subscriber {
    std::string durable_metadata;
    std::uint64_t topology_index = 0;
    std::uint64_t revocation_count = 0;
    Instant expiry_time;
    bool is_single = false;
  };

  // What the leader reacts to: the announced and applied indexes, the error code, a write stall and a new pin.
  using Activity = std::tuple<std::uint64_t, std::uint64_t, std::uint32_t, bool, Version>;

  bool has_recent_activity(const proto::ShardStatus& status);
  void send_statuses();
  std::optional<proto::ShardStatus> create_status(Subscriber& subscriber) const;
  void add_shard_reports(const ShardView& view, const ShardPosition& durable_position,
                         proto::ShardStatus& status) const;

  EventLoop& loop_;
  const ShardState& state_;
  const ChannelServer& server_;
  std::string server_name_;
  std::shared_ptr<const ClusterContext> context_;
  std::map<ChannelId, Subscriber> subscribers_;
  Activity activity_;
  Instant activity_time_;  // When it last changed.
  std::unique_ptr<Timer> timer_;
};

}  // namespace tillerkv
