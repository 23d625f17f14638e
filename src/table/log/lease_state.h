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

  bool is_vacant() const { return is_released_ || channel_id_ == 0 || is_expired_; }
  bool is_expired() const { return is_expired_; }
  // The channel on which the holder last renewed; 0 if it has closed.
  ChannelId get_channel_id() const { return channel_id_; }
  const std::vector<std::string>& get_standbys() const { return standbys_; }

  void start_epoch() { is_released_ = false; }

  // `silence` is for how long the holder has not heard from a quorum.
  void renew_lease(ChannelId channel_id, Instant now, Duration silence) {
    channel_id_ = channel_id;
    renewal_time_ = now;
    silence_ = silence;
    expiry_ = std::max(expiry_, now - silence + duration_);
    is_expired_ = is_expired_ && now >= expiry_;
  }

  // Renews the lease as the last renewal did, while the holder's next message is still arriving.
  void repeat_renewal(Instant now) { renew_lease(channel_id_, now, silence_); }

  // Returns the delay until the next call of check_expiry.
  Duration schedule_check(Instant now) {
    check_time_ = std::clamp(expiry_, now, now + duration_ / kChecksPerLease);
    return check_time_ - now;
  }

  // A check that is late shows that this process did not run, and so could not receive. That time does not count.
  void check_expiry(Instant now) {
    const Duration delay = now - std::max(check_time_, renewal_time_);
    if (delay > duration_ / kChecksPerLease) expiry_ += delay;
    is_expired_ = now >= expiry_;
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
  static constexpr int kChecksPerLease = 8;

  Duration duration_;
  Instant expiry_;
  Instant renewal_time_;
  Instant check_time_;
  Duration silence_{};
  bool is_expired_ = true;
  ChannelId channel_id_ = 0;
  bool is_released_ = false;
  std::vector<std::string> standbys_;
};

}  // namespace tillerkv
