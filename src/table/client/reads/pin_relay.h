#pragma once

#include <map>
#include <optional>

#include "protocol/pins.h"
#include "wire.pb.h"

namespace tillerkv {

// Combines the pins of a node's clients into one request, and repeats it until they renew them. A table server that
// was not connected when a pin arrived therefore gets it shortly after it is.
class PinRelay {
 public:
  void add_pin(Version version, Instant now) {
    if (version == 0) return;
    // No client can displace a lower pin, which also protects the omitted version.
    if (expiry_times_.size() >= kMaxVersionCount && !expiry_times_.contains(version)) {
      if (version > expiry_times_.rbegin()->first) return;
      expiry_times_.erase(std::prev(expiry_times_.end()));
    }
    if (expiry_times_.insert_or_assign(version, now + kPinRenewalInterval).second) due_time_ = now;
  }

  std::optional<proto::Message> take_due_request(Instant now) {
    if (expiry_times_.empty() || now < due_time_) return std::nullopt;
    due_time_ = now + kRepeatInterval;
    std::vector<Version> versions;
    versions.reserve(expiry_times_.size());
    for (const auto& [version, expiry_time] : expiry_times_) versions.push_back(version);
    std::erase_if(expiry_times_, [now](const auto& pin) { return pin.second <= now; });
    proto::Message message;
    encode_pins(versions, kMaxPinsPerNode, *message.mutable_pin_request());
    return message;
  }

 private:
  static constexpr Duration kRepeatInterval = 100ms;
  static constexpr std::size_t kMaxVersionCount = 16 * kMaxPinsPerNode;

  std::map<Version, Instant> expiry_times_;
  Instant due_time_;
};

}  // namespace tillerkv
