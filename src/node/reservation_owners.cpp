#include "node/reservation_owners.h"

#include "common/test_hooks.h"
#include "leader/pipeline/reservations.h"
#include "protocol/commit_encoding.h"

namespace tillerkv {
namespace {

constexpr Duration kCheckInterval = 200ms;
constexpr Duration kSilenceTimeout = 2s;
constexpr std::size_t kMaxOwnerCount = 16'384;

}  // namespace

ReservationOwners::ReservationOwners(EventLoop& loop, Sender send_message)
    : loop_(loop),
      send_message_(std::move(send_message)),
      check_timer_(loop.create_timer([this] { check_owners(); })) {}

void ReservationOwners::add_owner(const ChannelServer& channels, ChannelId id, const proto::CommitRequest& request) {
  const Duration duration =
      std::min<Duration>(std::chrono::milliseconds(request.reservation_ms()), Reservations::kMaxLongDuration);
  if (duration <= kCheckInterval || owners_.size() >= kMaxOwnerCount) return;
  owners_[request.reservation_token()] = {&channels, id, loop_.get_time() + duration};
  if (!check_timer_->is_pending()) check_timer_->start(kCheckInterval);
}

void ReservationOwners::check_owners() {
  std::erase_if(owners_, [this, now = loop_.get_time()](const auto& entry) {
    const auto& [token, owner] = entry;
    if (owner.expiry_time <= now) return true;
    const Channel* channel = owner.channels->find_channel(owner.channel_id);
    return (!channel || channel->is_peer_silent(kSilenceTimeout)) && try_release_reservation(token);
  });
  if (!owners_.empty()) check_timer_->start(kCheckInterval);
}

bool ReservationOwners::try_release_reservation(std::uint64_t token) const {
  count_probe("reservation_of_lost_client_released");
  proto::CommitRequest request;
  request.set_kind(proto::CommitRequest::VALIDATE);
  request.set_reservation_token(token);
  proto::Message message;
  message.set_encoded_commit(encode_commit_request(request));
  return send_message_(message);
}

}  // namespace tillerkv
