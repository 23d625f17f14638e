#pragma once

#include <map>
#include <optional>
#include <set>
#include <utility>

#include "protocol/pins.h"
#include "wire.pb.h"

namespace tillerkv {

// Combines the pins of a node's clients into one request, and repeats it until they renew them. A table server that
// was not connected when a pin arrived therefore gets it shortly after it is. Between two repetitions, a request holds
// only the new pins. A pin beyond kMaxPinsPerNode is not repeated, but sent once for each renewal. None is omitted:
// the node cannot tell whether a lower pin protects it, or is itself below a horizon.
class PinRelay {
 public:
  void add_pin(Version version, Instant now) {
    if (version == 0) return;
    const bool is_new = !expiry_times_.contains(version);
    if (is_new) new_versions_.insert(version);
    if (!is_new || expiry_times_.size() < kMaxPinsPerNode) expiry_times_[version] = now + kPinRenewalInterval;
  }

  // If true, take_due_request must precede the next add_pin.
  bool has_full_request() const { return new_versions_.size() >= kMaxPinsPerNode; }

  std::optional<proto::Message> take_due_request(Instant now) {
    std::set<Version> versions = std::exchange(new_versions_, {});
    if (now >= due_time_ && !expiry_times_.empty()) {
      due_time_ = now + kRepeatInterval;
      for (const auto& [version, expiry_time] : expiry_times_) versions.insert(version);
      std::erase_if(expiry_times_, [now](const auto& pin) { return pin.second <= now; });
    }
    if (versions.empty()) return std::nullopt;
    proto::Message message;
    message.mutable_pin_request()->mutable_versions()->Add(versions.begin(), versions.end());
    return message;
  }

 private:
  static constexpr Duration kRepeatInterval = 100ms;

  std::map<Version, Instant> expiry_times_;
  std::set<Version> new_versions_;  // Since the last request.
  Instant due_time_;
};

}  // namespace tillerkv
