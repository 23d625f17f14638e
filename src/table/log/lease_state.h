#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "common/time.h"
#include "protocol/channel_server.h"

namespace tillerkv {

// One log replica's volatile view of whether the holder of its promised epoch is alive. It decides only when an
// election may start; safety rests on the promised epoch alone.
class LeaseState {
 public:
  explicit LeaseState(Duration duration) : duration_(duration) {}

  bool is_vacant(Instant now) const { return is_released_ || channel_id_ == 0 || now >= expiry_; }
  Instant get_expiry() const { return expiry_; }
  // The channel on which the holder last renewed; 0 if it has closed.
  ChannelId get_channel_id() const { return channel_id_; }
  const std::vector<std::string>& get_standbys() const { return standbys_; }

  void start_epoch() { is_released_ = false; }

  // `contact_time` is when the holder last heard from a quorum.
  void renew_lease(ChannelId channel_id, Instant contact_time) {
    channel_id_ = channel_id;
    expiry_ = std::max(expiry_, contact_time + duration_);
  }

  // `successor` may be empty.
  void release_lease(const std::string& successor) {
    is_released_ = true;
    if (successor.empty()) return;
    std::erase(standbys_, successor);
    standbys_.insert(standbys_.begin(), successor);
  }

  void handle_channel_close(ChannelId channel_id) {
    if (channel_id == channel_id_) channel_id_ = 0;
  }

  // Returns true if the list changed.
  template <typename Addresses>
  bool set_standbys(const Addresses& addresses) {
    if (std::equal(addresses.begin(), addresses.end(), standbys_.begin(), standbys_.end())) return false;
    standbys_.assign(addresses.begin(), addresses.end());
    return true;
  }

 private:
  Duration duration_;
  Instant expiry_;
  ChannelId channel_id_ = 0;
  bool is_released_ = false;
  std::vector<std::string> standbys_;
};

}  // namespace tillerkv
