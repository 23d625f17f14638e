#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "protocol/pins.h"
#include "wire.pb.h"

namespace tillerkv {

// Combines the pins of a node's clients into one request, and repeats it until they renew them. A table server that
// was not connected when a pin arrived therefore gets it shortly after it is. Between two repetitions, a request holds
// only the new pins.
class PinRelay {
 public:
  void add_pin(Version version, Instant now) {
    if (version == 0) return;
    // No client can displace a lower pin, which also protects the omitted version.
    if (expiry_times_.size() >= kMaxVersionCount && !expiry_times_.contains(version)) {
      if (version > expiry_times_.rbegin()->first) return;
      expiry_times_.erase(std::prev(expiry_times_.end()));
    }
    if (expiry_times_.insert_or_assign(version, now + kPinRenewalInterval).second) new_versions_.push_back(version);
  }

  std::optional<proto::Message> take_due_request(Instant now) {
    std::vector<Version> versions = std::exchange(new_versions_, {});
    if (now < due_time_) {
      std::ranges::sort(versions);
    } else if (!expiry_times_.empty()) {
      due_time_ = now + kRepeatInterval;
      versions.clear();
      for (const auto& [version, expiry_time] : expiry_times_) versions.push_back(version);
      std::erase_if(expiry_times_, [now](const auto& pin) { return pin.second <= now; });
    }
    if (versions.empty()) return std::nullopt;
    proto::Message message;
    encode_pins(versions, kMaxPinsPerNode, *message.mutable_pin_request());
    return message;
  }

 private:
  static constexpr Duration kRepeatInterval = 100ms;
  static constexpr std::size_t kMaxVersionCount = 16 * kMaxPinsPerNode;

  std::map<Version, Instant> expiry_times_;
  std::vector<Version> new_versions_;  // Since the last request.
  Instant due_time_;
};

}  // namespace tillerkv
