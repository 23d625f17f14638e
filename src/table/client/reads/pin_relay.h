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
// only the new pins and releases. A pin beyond kMaxPinsPerNode is not repeated, but sent once for each renewal. None is
// omitted: the node cannot tell whether a lower pin protects it, or is itself below a GC watermark.
// Once its client is silent, a pin is repeated with its age until it expires, because table servers do not store it.
class PinRelay {
 public:
  void add_pin(Version version, Instant now, std::uint64_t holder_id = 0) {
    if (version == 0) return;
    const PinKey key{version, holder_id};
    const bool is_new = !expiry_times_.contains(key);
    if (is_new) updates_[key] = Update::pin;
    if (!is_new || expiry_times_.size() < kMaxPinsPerNode) expiry_times_[key] = now + kPinRenewalInterval;
    if (lifetimes_.size() < kMaxPinsPerNode || lifetimes_.contains(key)) {
      const bool is_recent = recent_version_ != 0 && version >= recent_version_;
      if (lifetimes_.try_emplace(key, Lifetime{.was_readable = is_recent}).second && !is_recent) {
        unproven_versions_.insert(version);
      }
      lifetimes_[key].renewal_time = now;
    }
  }

  void release_pin(Version version, std::uint64_t holder_id) {
    expiry_times_.erase({version, holder_id});
    lifetimes_.erase({version, holder_id});
    updates_[{version, holder_id}] = Update::release;
  }

  // Must be called periodically with the newest committed version.
  void record_commit_version(Version version, Instant now) {
    if (now < sample_time_) return;
    sample_time_ = now + kMinVersionRetention / 2;
    recent_version_ = std::exchange(sampled_version_, version);
  }

  void record_successful_read(Version version) {
    auto pin = lifetimes_.lower_bound({version, 0});
    for (; pin != lifetimes_.end() && pin->first.first == version; ++pin) pin->second.was_readable = true;
  }

  // Returns the versions that were not recent when their pins arrived, once each. The owner must probe them.
  std::set<Version> take_unproven_versions() { return std::exchange(unproven_versions_, {}); }

  // Whether `version` has a pin that is known to precede its expiry. A client may also pin an expired version.
  bool has_effective_pin(Version version) const {
    auto pin = lifetimes_.lower_bound({version, 0});
    for (; pin != lifetimes_.end() && pin->first.first == version; ++pin) {
      if (pin->second.was_readable) return true;
    }
    return false;
  }

  // If true, take_due_request must precede the next pin or release.
  bool has_full_request() const { return updates_.size() >= kMaxPinsPerNode; }

  std::optional<proto::Message> take_due_request(Instant now) {
    proto::Message message;
    if (now >= due_time_ && !(expiry_times_.empty() && lifetimes_.empty())) {
      due_time_ = now + kRepeatInterval;
      for (const auto& [key, expiry_time] : expiry_times_) updates_[key] = Update::pin;
      std::erase_if(expiry_times_, [now](const auto& pin) { return pin.second <= now; });
      std::erase_if(lifetimes_, [now](const auto& pin) { return pin.second.renewal_time + kPinDuration <= now; });
      append_silent_pins(message, now);
    }
    if (updates_.empty() && !message.has_pin_request()) return std::nullopt;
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
    bool was_readable = false;  // The version was recent when the pin arrived, or has been read since.
    Instant renewal_time;
  };

  static constexpr Duration kRepeatInterval = 100ms;
  // The default of ShardOptions::pin_duration.
  static constexpr Duration kPinDuration = 60s;

  void append_silent_pins(proto::Message& message, Instant now) const {
    for (const auto& [key, lifetime] : lifetimes_) {
      if (updates_.contains(key)) continue;
      proto::PinRequest::SilentPin& pin = *message.mutable_pin_request()->add_silent_pins();
      pin.set_version(key.first);
      pin.set_holder_id(key.second);
      pin.set_age_ms(to_milliseconds(now - lifetime.renewal_time));
    }
  }

  std::map<PinKey, Instant> expiry_times_;
  std::map<PinKey, Lifetime> lifetimes_;  // Includes the pins of silent clients.
  std::map<PinKey, Update> updates_;      // Since the last request.
  std::set<Version> unproven_versions_;
  Instant due_time_;
  Version recent_version_ = 0;  // It was the newest less than kMinVersionRetention ago. 0: unknown.
  Version sampled_version_ = 0;
  Instant sample_time_;  // Of the next sample.
};

}  // namespace tillerkv
