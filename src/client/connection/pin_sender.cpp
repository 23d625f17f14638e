#include "client/connection/pin_sender.h"

#include <algorithm>

#include "protocol/pins.h"

namespace tillerkv::client {
namespace {

// A pin is sent one to two of these after its snapshot opened, well within kMinVersionRetention.
constexpr Duration kPinDelay = 100ms;

}  // namespace

PinSender::PinSender(EventLoop& loop, NodeConnections& connections, NodeSelector& selector)
    : loop_(loop),
      connections_(connections),
      selector_(selector),
      timer_(loop.create_timer([this] { handle_timer(); })) {}

void PinSender::add_pin(Version version, bool is_urgent) {
  if (!timer_) return;
  const Instant now = loop_.get_time();
  Pin& pin = pins_.try_emplace(version, Pin{.due_time = now + kPinDelay}).first->second;
  ++pin.snapshot_count;
  if (!timer_->is_pending()) timer_->start(kPinDelay);
  if (!is_urgent || pin.is_sent) return;
  pin.due_time = now;
  if (connections_.get_active_id() == 0) return;
  pin.is_sent = true;
  send_versions({version});
}

void PinSender::remove_pin(Version version) {
  const auto pin = pins_.find(version);
  if (pin != pins_.end() && --pin->second.snapshot_count == 0) pins_.erase(pin);
}

void PinSender::handle_timer() {
  if (pins_.empty()) return;
  timer_->start(kPinDelay);
  const bool is_renewal = loop_.get_time() >= renewal_time_ + kPinRenewalInterval;
  if (!send_updates(is_renewal) || !is_renewal) return;
  renewal_time_ = loop_.get_time();
  selector_.check_pin_delivery();
}

bool PinSender::send_updates(bool is_renewal) {
  if (connections_.get_active_id() == 0) return false;
  const Instant now = loop_.get_time();
  std::vector<Version> open_versions;
  for (auto& [version, pin] : pins_) {
    if (pin.is_sent ? is_renewal : pin.due_time <= now) {
      pin.is_sent = true;
      open_versions.push_back(version);
    }
  }
  send_versions(open_versions);
  return !open_versions.empty();
}

void PinSender::send_versions(const std::vector<Version>& versions) {
  for (std::size_t index = 0; index < versions.size();) {
    proto::Message message;
    for (const std::size_t end = std::min(versions.size(), index + kMaxPinsPerClient); index < end; ++index) {
      message.mutable_pin_request()->add_versions(versions[index]);
    }
    connections_.send_message(connections_.get_active_id(), message);
  }
}

void PinSender::close() {
  timer_.reset();
  pins_.clear();
}

}  // namespace tillerkv::client
