#include "client/connection/pin_sender.h"

#include <algorithm>

#include "protocol/pins.h"

namespace tillerkv::client {
namespace {

// A pin is sent one to two of these after its snapshot opened, well within the shortest --version-retention of 1 s.
constexpr Duration kPinDelay = 100ms;

}  // namespace

PinSender::PinSender(EventLoop& loop, NodeConnections& connections)
    : loop_(loop), connections_(connections), timer_(loop.create_timer([this] { handle_timer(); })) {}

void PinSender::add_pin(Version version, bool is_urgent) {
  if (!timer_) return;
  const Instant now = loop_.get_time();
  Pin& pin = pins_.try_emplace(version, Pin{.due_time = now + kPinDelay}).first->second;
  ++pin.snapshot_count;
  if (!timer_->is_pending()) timer_->start(kPinDelay);
  if (!is_urgent || pin.due_time <= now || connections_.get_active_id() == 0) return;
  pin.due_time = now;
  proto::Message message;
  message.mutable_pin_request()->add_versions(version);
  connections_.send_message(connections_.get_active_id(), message);
}

void PinSender::remove_pin(Version version) {
  const auto pin = pins_.find(version);
  if (pin != pins_.end() && --pin->second.snapshot_count == 0) pins_.erase(pin);
}

void PinSender::handle_timer() {
  if (pins_.empty()) return;
  timer_->start(kPinDelay);
  const Instant now = loop_.get_time();
  const auto is_unsent = [&](const auto& pin) {
    return pin.second.due_time > send_time_ && pin.second.due_time <= now;
  };
  if (now >= send_time_ + kPinRenewalInterval || std::ranges::any_of(pins_, is_unsent)) send_pins();
}

void PinSender::send_pins() {
  const Instant now = loop_.get_time();
  std::vector<Version> versions;
  for (const auto& [version, pin] : pins_) {
    if (pin.due_time <= now) versions.push_back(version);
  }
  if (versions.empty() || connections_.get_active_id() == 0) return;
  send_time_ = now;
  proto::Message message;
  encode_pins(versions, kMaxPinsPerClient, *message.mutable_pin_request());
  connections_.send_message(connections_.get_active_id(), message);
}

}  // namespace tillerkv::client
