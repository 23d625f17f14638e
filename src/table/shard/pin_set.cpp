#include "table/shard/pin_set.h"

#include <algorithm>
#include <ranges>

#include "protocol/pins.h"

namespace tillerkv {
namespace {

constexpr int kMaxExaminedPinCount = 8;
// A further holder is recorded at a renewal after one of these has released the pin.
constexpr std::size_t kMaxHolderCount = 64;

}  // namespace

bool PinSet::Pin::is_open(Instant now) const {
  return !holder_ids.empty() && now - renewal_time < 3 * kPinRenewalInterval;
}

void PinSet::add_pins(absl::Span<const Version> versions, Version gc_watermark, Instant now, Duration duration,
                      std::string_view node_address, absl::Span<const std::uint64_t> holder_ids) {
  const std::lock_guard lock(mutex_);
  pins_.erase(pins_.begin(), pins_.lower_bound(gc_watermark));
  for (std::size_t index = 0; index < versions.size(); ++index) {
    const Version version = versions[index];
    if (version < gc_watermark || version <= revocation_.version) continue;
    const auto pin = pins_.try_emplace(version, Pin{.creation_time = now}).first;
    pin->second.renewal_time = now;
    pin->second.expiry_time = std::max(pin->second.expiry_time, now + duration);
    pin->second.node_address = node_address;
    if (pin->second.holder_ids.size() < kMaxHolderCount)
      pin->second.holder_ids.insert(get_holder_id(holder_ids, index));
    pin->second.restored_holder_ids.erase(get_holder_id(holder_ids, index));
    if (pins_.size() <= kMaxPinCount) continue;
    // A closed snapshot needs no entry of its own. An open one that is evicted gets an entry at a later renewal.
    auto evicted = find_closed_pin();
    if (evicted == pins_.end()) --evicted;
    insert_hold(evicted->first, evicted->second.expiry_time);
    pins_.erase(evicted);
  }
}

void PinSet::restore_silent_pins(const proto::PinRequest& request, Version gc_watermark, Instant now, Duration duration,
                                 std::string_view node_address) {
  const std::lock_guard lock(mutex_);
  for (const proto::PinRequest::SilentPin& pin : request.silent_pins()) {
    const Instant renewal_time = now - std::chrono::milliseconds(pin.age_ms());
    if (pin.version() < gc_watermark || pin.version() <= revocation_.version || renewal_time + duration <= now)
      continue;
    if (pins_.size() >= kMaxPinCount && !pins_.contains(pin.version())) continue;
    const auto [entry, is_new] = pins_.try_emplace(pin.version(), Pin{.creation_time = renewal_time});
    Pin& stored_pin = entry->second;
    if (stored_pin.released_holder_ids.contains(pin.holder_id())) continue;
    if (stored_pin.holder_ids.size() >= kMaxHolderCount) continue;
    if (!stored_pin.holder_ids.insert(pin.holder_id()).second) continue;
    stored_pin.restored_holder_ids.insert(pin.holder_id());
    stored_pin.expiry_time = std::max(stored_pin.expiry_time, renewal_time + duration);
    if (!is_new && renewal_time <= stored_pin.renewal_time) continue;
    stored_pin.renewal_time = renewal_time;
    stored_pin.node_address = node_address;
  }
}

void PinSet::release_pin(Version version, std::uint64_t holder_id) {
  const std::lock_guard lock(mutex_);
  const auto pin = pins_.find(version);
  if (pin == pins_.end()) return;
  pin->second.holder_ids.erase(holder_id);
  pin->second.restored_holder_ids.erase(holder_id);
  // Beyond this limit a released holder may be restored, which only adds its version to a copy.
  if (pin->second.released_holder_ids.size() < kMaxHolderCount) pin->second.released_holder_ids.insert(holder_id);
}

void PinSet::hold_gc_watermark(Instant expiry_time) {
  const std::lock_guard lock(mutex_);
  holds_[expiry_time] = 0;
}

void PinSet::insert_hold(Version version, Instant expiry_time) {
  Version& lowest = holds_.try_emplace(std::chrono::ceil<std::chrono::seconds>(expiry_time), version).first->second;
  lowest = std::min(lowest, version);
}

PinSet::Pins::iterator PinSet::find_closed_pin() {
  auto pin = pins_.upper_bound(last_examined_version_);
  for (int count = 0; count < kMaxExaminedPinCount; ++count, ++pin) {
    if (pin == pins_.end()) pin = pins_.begin();
    last_examined_version_ = pin->first;
    if (pin->second.holder_ids.empty()) return pin;
  }
  return pins_.end();
}

std::vector<Version> PinSet::prune_pins(Version gc_watermark, Instant now) {
  const std::lock_guard lock(mutex_);
  std::erase_if(pins_, [=](const auto& pin) { return pin.first < gc_watermark || pin.second.expiry_time <= now; });
  std::vector<Version> versions;
  versions.reserve(pins_.size());
  for (const auto& [version, pin] : pins_) versions.push_back(version);
  holds_.erase(holds_.begin(), holds_.upper_bound(now));
  if (holds_.empty()) return versions;
  const Version held_version = std::max(gc_watermark, std::ranges::min(std::views::values(holds_)));
  if (!pins_.contains(held_version)) versions.insert(std::ranges::lower_bound(versions, held_version), held_version);
  return versions;
}

std::size_t PinSet::revoke_pins(Version version, std::string reason, Instant now) {
  const std::lock_guard lock(mutex_);
  for (auto& [expiry_time, held_version] : holds_) held_version = std::max(held_version, version);
  const auto end = pins_.lower_bound(version);
  if (end == pins_.begin()) return 0;
  const auto open_count = std::count_if(pins_.begin(), end, [now](const auto& pin) { return pin.second.is_open(now); });
  revoked_count_ += open_count;
  revocation_ = {std::prev(end)->first, std::move(reason)};
  pins_.erase(pins_.begin(), end);
  return open_count;
}

PinRevocation PinSet::get_revocation() const {
  const std::lock_guard lock(mutex_);
  return revocation_;
}

void PinSet::restore_revocation(PinRevocation revocation) {
  const std::lock_guard lock(mutex_);
  if (revocation.version <= revocation_.version) return;
  revocation_ = std::move(revocation);
  pins_.erase(pins_.begin(), pins_.upper_bound(revocation_.version));
}

bool PinSet::contains_pin(Version version) const {
  const std::lock_guard lock(mutex_);
  return pins_.contains(version);
}

std::optional<std::string> PinSet::find_revocation_reason(Version version) const {
  const std::lock_guard lock(mutex_);
  return version <= revocation_.version ? std::optional(revocation_.reason) : std::nullopt;
}

std::uint64_t PinSet::get_revoked_count() const {
  const std::lock_guard lock(mutex_);
  return revoked_count_;
}

std::vector<proto::PinReport> PinSet::list_open_snapshots(Version gc_watermark, std::size_t max_count,
                                                          Instant now) const {
  const std::lock_guard lock(mutex_);
  std::vector<proto::PinReport> reports;
  for (auto pin = pins_.lower_bound(gc_watermark); pin != pins_.end() && reports.size() < max_count; ++pin) {
    if (!pin->second.is_open(now)) continue;
    proto::PinReport& report = reports.emplace_back();
    report.set_version(pin->first);
    report.set_age_ms(to_milliseconds(std::max(Duration::zero(), now - pin->second.creation_time)));
    report.set_node_address(pin->second.node_address);
  }
  return reports;
}

std::vector<Version> PinSet::list_copied_versions(Version gc_watermark, std::size_t max_count, Instant now) const {
  const std::lock_guard lock(mutex_);
  std::vector<Version> versions;
  std::size_t renewed_count = 0;
  std::size_t silent_count = 0;
  std::size_t restored_count = 0;
  for (auto pin = pins_.lower_bound(gc_watermark); pin != pins_.end() && renewed_count < max_count; ++pin) {
    if (pin->second.holder_ids.empty()) continue;
    const bool is_restored = pin->second.holder_ids == pin->second.restored_holder_ids;
    std::size_t& pin_count = pin->second.is_open(now) ? renewed_count : is_restored ? restored_count : silent_count;
    if (++pin_count <= max_count) versions.push_back(pin->first);
  }
  return versions;
}

}  // namespace tillerkv
