#include "table/log/lease_state.h"

#include <algorithm>
#include <utility>

namespace tillerkv {
namespace {

constexpr int kChecksPerLease = 8;
// A holder that sends this much between two checks is in the middle of an append.
constexpr std::uint64_t kMinTransferBytes = 4096;

}  // namespace

LeaseState::LeaseState(EventLoop& loop, const ChannelServer& channels, Duration duration, Handlers handlers)
    : loop_(loop),
      channels_(channels),
      duration_(duration),
      handlers_(std::move(handlers)),
      check_timer_(loop.create_timer([this] { check_expiry(); })) {}

void LeaseState::start_epoch() {
  is_released_ = false;
  handlers_.handle_change();
}

void LeaseState::renew_lease(ChannelId channel_id, Duration silence) {
  const Instant now = loop_.get_time();
  const bool was_vacant = is_vacant();
  channel_id_ = channel_id;
  silence_ = silence;
  received_bytes_ = count_received_bytes();
  extend_lease(now);
  if (was_vacant != is_vacant()) handlers_.handle_change();
  if (!check_timer_->is_pending()) schedule_check(now);
}

void LeaseState::release_lease(const std::string& successor) {
  is_released_ = true;
  if (!successor.empty()) {
    std::erase(standbys_, successor);
    standbys_.insert(standbys_.begin(), successor);
  }
  handlers_.handle_change();
}

void LeaseState::set_standbys(const google::protobuf::RepeatedPtrField<std::string>& addresses) {
  if (std::equal(addresses.begin(), addresses.end(), standbys_.begin(), standbys_.end())) return;
  standbys_.assign(addresses.begin(), addresses.end());
  handlers_.handle_change();
}

void LeaseState::handle_channel_close(ChannelId channel_id) {
  if (channel_id != channel_id_) return;
  channel_id_ = 0;
  handlers_.handle_change();
}

void LeaseState::extend_lease(Instant now) {
  renewal_time_ = now;
  expiry_ = std::max(expiry_, now - silence_ + duration_);
  is_expired_ = is_expired_ && now >= expiry_;
}

std::uint64_t LeaseState::count_received_bytes() const {
  const Channel* channel = channels_.find_channel(channel_id_);
  return channel ? channel->get_received_bytes() : 0;
}

void LeaseState::schedule_check(Instant now) {
  check_time_ = std::clamp(expiry_, now, now + duration_ / kChecksPerLease);
  check_timer_->start(check_time_ - now);
}

void LeaseState::check_expiry() {
  const Instant now = loop_.get_time();
  // One large append can take longer than the lease.
  const std::uint64_t previous_bytes = std::exchange(received_bytes_, count_received_bytes());
  if (received_bytes_ >= previous_bytes + kMinTransferBytes) {
    extend_lease(now);
    handlers_.handle_partial_append();
  }
  // A check that is late shows that this process did not run, and so could not receive. That time does not count.
  const Duration delay = now - std::max(check_time_, renewal_time_);
  if (delay > duration_ / kChecksPerLease) expiry_ += delay;
  is_expired_ = now >= expiry_;
  is_expired_ ? handlers_.handle_change() : schedule_check(now);
}

}  // namespace tillerkv
