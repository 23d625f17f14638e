#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "protocol/channel_server.h"

namespace tillerkv {

// One log replica's volatile view of whether the holder of its promised epoch is alive. It decides only when an
// election may start; safety rests on the promised epoch alone.
class LeaseState {
 public:
  struct Handlers {
    // is_vacant or get_standbys may have changed.
    std::function<void()> handle_change;
    // An append that is still arriving has renewed the lease.
    std::function<void()> handle_partial_append;
  };

  LeaseState(EventLoop& loop, const ChannelServer& channels, Duration duration, Handlers handlers);

  bool is_vacant() const { return is_released_ || channel_id_ == 0 || is_expired_; }
  // The channel on which the holder last renewed; 0 if it has closed.
  ChannelId get_channel_id() const { return channel_id_; }
  const std::vector<std::string>& get_standbys() const { return standbys_; }

  void start_epoch();
  // `silence` is for how long the holder has received no reply from a quorum.
  void renew_lease(ChannelId channel_id, Duration silence = {});
  // `successor` may be empty.
  void release_lease(const std::string& successor);
  void set_standbys(const google::protobuf::RepeatedPtrField<std::string>& addresses);
  void handle_channel_close(ChannelId channel_id);

 private:
  void extend_lease(Instant now);
  std::uint64_t count_received_bytes() const;
  void schedule_check(Instant now);
  void check_expiry();

  EventLoop& loop_;
  const ChannelServer& channels_;
  Duration duration_;
  Handlers handlers_;
  Instant expiry_;
  Instant renewal_time_;
  Instant check_time_;
  Duration silence_{};
  bool is_expired_ = true;
  bool is_released_ = false;
  ChannelId channel_id_ = 0;
  std::uint64_t received_bytes_ = 0;  // On that channel, at the last renewal or check.
  std::vector<std::string> standbys_;
  std::unique_ptr<Timer> check_timer_;
};

}  // namespace tillerkv
