#pragma once

#include <map>
#include <optional>
#include <utility>

#include "protocol/pins.h"
#include "wire.pb.h"

namespace tillerkv {

// Combines the pins of a node's clients into one request, and repeats it until they renew them. A table server that
// was not connected when a pin arrived therefore gets it shortly after it is. Between two repetitions, a request holds
// only the new pins and releases. A pin beyond kMaxPinsPerNode is not repeated, but sent once for each renewal. None is
// omitted: the node cannot tell whether a lower pin protects it, or is itself below a horizon.
class PinRelay {
 public:
  void add_pin(Version version, Instant now, std::uint64_t holder_id = 0) {
    if (version == 0) return;
    const PinKey key{version, holder_id};
    const bool is_new = !expiry_times_.contains(key);
    if (is_new) updates_[key] = Update::pin;
    if (!is_new || expiry_times_.size() < kMaxPinsPerNode) expiry_times_[key] = now + kPinRenewalInterval;
    if (lifetimes_.size() < kMaxPinsPerNode || lifetimes_.contains(key)) {
      lifetimes_.try_emplace(key, Lifetime{.creation_time = now}).first->second.renewal_time = now;
    }
  }

  void release_pin(Version version, std::uint64_t holder_id) {
    expiry_times_.erase({version, holder_id});
    lifetimes_.erase({version, holder_id});
    updates_[{version, holder_id}] = Update::release;
  }

  // Whether a client pinned `version` at or before `time`, and has not released it.
  bool is_pinned_since(Version version, Instant time) const {
    for (auto pin = lifetimes_.lower_bound({version, 0}); pin != lifetimes_.end() && pin->first.first == version;
         ++pin) {
      if (pin->second.creation_time <= time) return true;
    }
    return false;
  }

  // If true, take_due_request must precede the next pin or release.
  bool has_full_request() const { return updates_.size() >= kMaxPinsPerNode; }

  std::optional<proto::Message> take_due_request(Instant now) {
    if (now >= due_time_ && !(expiry_times_.empty() && lifetimes_.empty())) {
      due_time_ = now + kRepeatInterval;
      for (const auto& [key, expiry_time] : expiry_times_) updates_[key] = Update::pin;
      std::erase_if(expiry_times_, [now](const auto& pin) { return pin.second <= now; });
      std::erase_if(lifetimes_, [now](const auto& pin) { return pin.second.renewal_time + kPinDuration <= now; });
    }
    if (updates_.empty()) return std::nullopt;
    proto::Message message;
    proto::PinRequest& request = *message.mutable_pin_request();
    for (const auto& [key, update] : std::exchange(updates_, {})) {
      (update == Update::pin ? append_pin : append_release)(request, key.first, key.second);
    }
    return message;
  }

 private:
  enum class Update { pin, release };
  using PinKey = std::pair<Version, std::uint64_t>;  // With the holder ID.

  struct Lifetime {
    Instant creation_time;
    Instant renewal_time;
  };

  static constexpr Duration kRepeatInterval = 100ms;
  // The default of ShardOptions::pin_duration.
  static constexpr Duration kPinDuration = 60s;

  std::map<PinKey, Instant> expiry_times_;
  std::map<PinKey, Lifetime> lifetimes_;  // Includes the pins of silent clients, which are no longer repeated.
  std::map<PinKey, Update> updates_;      // Since the last request.
  Instant due_time_;
};

}  // namespace tillerkv
