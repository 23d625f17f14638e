#include "table/log/lease_state.h"

#include <algorithm>
#include <utility>

#include "common/test_hooks.h"

namespace tillerkv {
namespace {

constexpr int kChecksPerLease = 8;
// A holder that sends this much without a renewal is in the middle of an append.
constexpr std::uint64_t kMinTransferBytes = 4096;
// The grant writes two manifest slots, and the first batch one frame.
constexpr int kSyncsPerTakeover = 3;
// A slow holder hands over by itself, unless it leads for a reason that matters more. A suspicion would ignore that.
constexpr int kToleratedHolderDelays = 4;
// After the loss of one zone in three, about 1% of such samples have no living process.
constexpr std::size_t kReferenceCount = 4;
// Set in the ID of a reference probe.
constexpr std::uint64_t kReferenceBit = std::uint64_t{1} << 62;

}  // namespace

LeaseState::LeaseState(EventLoop& loop, const ChannelServer& channels, std::uint64_t incarnation,
                       const LogOptions& options, Handlers handlers)
    : loop_(loop),
      channels_(channels),
      incarnation_(incarnation),
      min_duration_(options.lease_duration),
      duration_(options.lease_duration),
      handlers_(std::move(handlers)),
      check_timer_(loop.create_timer([this] { check_expiry(); })),
      detector_(loop, {options.min_suspicion, std::min(options.max_suspicion, options.lease_duration)},
                {.send_probe = std::bind_front(&LeaseState::send_probe, this),
                 .handle_change = handlers_.handle_change,
                 .is_receiving = [this] { return detect_transfer(); },
                 .get_fixed_cost =
                     [this] {
                       return kSyncsPerTakeover * handlers_.get_sync_duration() +
                              kToleratedHolderDelays * holder_delay_;
                     },
                 .send_reference_probe = std::bind_front(&LeaseState::send_reference_probe, this)}) {}

void LeaseState::start_epoch() {
  if (channel_id_ != 0 && !is_released_ && is_vacant()) deposed_expiries_[channel_id_] = expiry_;
  epoch_start_time_ = loop_.get_time();
  is_released_ = false;
  detector_.stop_monitoring();
  handlers_.handle_change();
}

void LeaseState::renew_lease(ChannelId channel_id, Duration silence) {
  const Instant now = loop_.get_time();
  const bool was_vacant = is_vacant();
  // An overdue check shows that this process did not run.
  const bool was_paused = check_timer_->is_pending() && now - check_time_ > duration_ / kChecksPerLease;
  deposed_expiries_.erase(channel_id);
  if (channel_id == channel_id_ && !is_released_ && !was_paused && silence < duration_) detect_lapse(expiry_, now);
  channel_id_ = channel_id;
  silence_ = silence;
  received_bytes_ = count_received_bytes();
  extend_lease(now);
  if (was_vacant != is_vacant()) handlers_.handle_change();
  if (!check_timer_->is_pending()) schedule_check(now);
}

bool LeaseState::renew_lease_separately(ChannelId channel_id, Duration silence) {
  if (channel_id_ == 0) return false;
  renewal_channel_id_ = channel_id;
  renew_lease(channel_id_, silence);
  return true;
}

void LeaseState::handle_fenced_request(ChannelId channel_id, Duration silence) {
  // A holder that hears no quorum has been replaced rightly.
  if (silence >= duration_) return;
  if (const auto deposed = deposed_expiries_.extract(channel_id)) detect_lapse(deposed.mapped(), loop_.get_time());
}

void LeaseState::detect_lapse(Instant expiry, Instant now) {
  if (now < expiry) return;
  const Duration old_extension = get_extension();
  extension_.record_lapse(now - expiry + duration_, duration_, now);
  if (get_extension() == old_extension) return;
  count_probe("lease_extended");
  handlers_.handle_change();
}

void LeaseState::set_idle(bool is_idle) {
  if (!is_idle) return detector_.start_monitoring();
  const bool was_vacant = is_vacant();
  detector_.stop_monitoring();
  if (was_vacant != is_vacant()) handlers_.handle_change();
}

void LeaseState::send_probe(std::uint64_t id) const {
  const Channel* channel = channels_.find_channel(channel_id_);
  if (!channel) return;
  // The thread of the renewals has another connection, so a third probe would only add packets.
  const auto is_probed = [&](ChannelId channel_id, const proto::Hello& peer) {
    return peer.incarnation() == channel->get_peer().incarnation() && channel_id != renewal_channel_id_;
  };
  channels_.send_to_some(is_probed, create_ping(id));
}

void LeaseState::send_reference_probe(std::uint64_t id) const {
  const Channel* channel = channels_.find_channel(channel_id_);
  if (!channel) return;
  const auto is_reference = [&](ChannelId, const proto::Hello& peer) {
    return peer.incarnation() != incarnation_ && peer.incarnation() != channel->get_peer().incarnation();
  };
  channels_.send_to_some(is_reference, create_ping(id | kReferenceBit), kReferenceCount);
}

void LeaseState::handle_probe_reply(std::uint64_t id) {
  (id & kReferenceBit) != 0 ? detector_.record_reference_reply(id & ~kReferenceBit) : detector_.record_probe_reply(id);
}

void LeaseState::release_lease(const std::string& successor) {
  is_released_ = true;
  detector_.stop_monitoring();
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
  deposed_expiries_.erase(channel_id);
  if (channel_id != channel_id_) return;
  channel_id_ = 0;
  detector_.stop_monitoring();
  handlers_.handle_change();
}

void LeaseState::extend_lease(Instant now) {
  renewal_time_ = now;
  expiry_ = std::max(expiry_, now - silence_ + duration_);
  // The suspicion timeout is at most min_duration_, which leaves a probe too little time on such slow links.
  const bool is_link_slow = 2 * detector_.get_round_trip() > min_duration_;
  is_suspicion_ignored_ = is_link_slow || get_holder_extension() > Duration::zero();
  is_expired_ = is_expired_ && now >= expiry_ + get_holder_extension();
}

std::uint64_t LeaseState::count_received_bytes() const {
  const Channel* channel = channels_.find_channel(channel_id_);
  return channel ? channel->get_received_bytes() : 0;
}

void LeaseState::schedule_check(Instant now) {
  check_time_ = std::clamp(expiry_ + get_holder_extension(), now, now + duration_ / kChecksPerLease);
  check_timer_->start(check_time_ - now);
}

// One large append can take longer than the lease.
bool LeaseState::detect_transfer() {
  if (count_received_bytes() < received_bytes_ + kMinTransferBytes) return false;
  received_bytes_ = count_received_bytes();
  extend_lease(loop_.get_time());
  handlers_.handle_partial_append();
  return true;
}

void LeaseState::check_expiry() {
  if (detect_transfer()) detector_.record_arrival();
  const Instant now = loop_.get_time();
  // A check that is late shows that this process did not run, and so could not receive. That time does not count.
  const Duration delay = now - std::max(check_time_, renewal_time_);
  if (delay > duration_ / kChecksPerLease) expiry_ += delay;
  is_expired_ = now >= expiry_ + get_holder_extension();
  is_expired_ ? handlers_.handle_change() : schedule_check(now);
}

}  // namespace tillerkv
