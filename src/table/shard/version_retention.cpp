#include "table/shard/version_retention.h"

#include <ranges>

#include "common/logging.h"
#include "protocol/pins.h"

namespace tillerkv {
namespace {

constexpr Duration kHoldDuration = 10s;
constexpr int kMaxReportedPinCount = 16;

}  // namespace

bool VersionRetention::Pin::is_open(Instant now) const { return now - renewal_time < 3 * kPinRenewalInterval; }

VersionRetention::VersionRetention(const ShardOptions& options)
    : pin_duration_(options.pin_duration),
      timeline_(options.version_retention),
      copy_timeline_(options.version_retention * 5 / 6) {}

Version VersionRetention::get_retention_version() const {
  const std::lock_guard lock(mutex_);
  return std::max({timeline_.get_oldest_retained_version(), get_gc_watermark(), kGenesisPoint.version});
}

Version VersionRetention::get_copy_start_version() const {
  const std::lock_guard lock(mutex_);
  return copy_timeline_.get_oldest_retained_version();
}

std::optional<Version> VersionRetention::find_oldest_pin() const {
  const std::lock_guard lock(mutex_);
  if (!knows_all_pins()) return get_gc_watermark();
  std::optional<Version> version;
  if (!logged_pins_.empty()) version = logged_pins_.front().version;
  if (!unlogged_pins_.empty()) version = std::min(version.value_or(~Version{0}), unlogged_pins_.begin()->first);
  return version;
}

Error VersionRetention::create_expiry_error(Version version) const {
  const std::lock_guard lock(mutex_);
  return format_error(
      ErrorCode::transaction_too_old, "version {} is below GC watermark {}{}", version, get_gc_watermark(),
      version < revoked_version_ ? "; the table server revoked the oldest snapshot pin, because " + revocation_reason_
                                 : "; it has expired, or its pin was revoked for lack of disk space or by a purge");
}

void VersionRetention::describe_watermarks(proto::ShardStatus& status) const {
  const std::lock_guard lock(mutex_);
  status.set_gc_watermark(gc_watermark_);
  status.set_revoked_version(revoked_version_);
  if (!unlogged_pins_.empty()) status.set_unlogged_pin_version(unlogged_pins_.begin()->first);
  if (!knows_all_pins()) return;
  const Version version = timeline_.get_oldest_retained_version();
  status.set_proposed_gc_watermark(logged_pins_.empty() ? version : std::min(version, logged_pins_.front().version));
}

void VersionRetention::describe_pins(Instant now, proto::ShardStatus& status) const {
  const std::lock_guard lock(mutex_);
  status.set_revoked_pin_count(revoked_count_);
  for (const auto& [version, pin] : pins_) {
    if (status.pins_size() == kMaxReportedPinCount) break;
    if (!pin.is_open(now)) {
      if (status.unrenewed_pin_versions_size() < kMaxReportedPinCount) status.add_unrenewed_pin_versions(version);
      continue;
    }
    proto::PinReport& report = *status.add_pins();
    report.set_version(version);
    report.set_age_ms(to_milliseconds(std::max(Duration::zero(), now - pin.creation_time)));
    report.set_node_address(pin.node_address);
  }
  // The servers that received these pins may have restarted.
  for (const LoggedPin& pin : logged_pins_) {
    if (status.unrenewed_pin_versions_size() == 2 * kMaxReportedPinCount) break;
    if (pin.version < std::max(get_gc_watermark(), revoked_version_) || pins_.contains(pin.version)) continue;
    status.add_unrenewed_pin_versions(pin.version);
  }
}

void VersionRetention::add_pins(absl::Span<const Version> versions, std::string_view node_address, Instant now) {
  const std::lock_guard lock(mutex_);
  for (const Version version : versions) {
    if (version == 0 || version < gc_watermark_) continue;
    unlogged_pins_[version] = now + pin_duration_;
    if (unlogged_pins_.size() > kMaxPinCount) unlogged_pins_.erase(std::prev(unlogged_pins_.end()));
    if (version < revoked_version_) continue;
    Pin& pin = pins_.try_emplace(version, Pin{.creation_time = now}).first->second;
    pin.renewal_time = now;
    pin.node_address = node_address;
    if (pins_.size() > kMaxPinCount) pins_.erase(std::prev(pins_.end()));
  }
}

Version VersionRetention::hold_version(Version version, Instant now) {
  const std::lock_guard lock(mutex_);
  version = std::max(version, released_version_);
  holds_[version] = now + kHoldDuration;
  return version;
}

void VersionRetention::add_records(std::span<const LogRecordPtr> records) {
  const std::lock_guard lock(mutex_);
  for (const LogRecordPtr& record : records) {
    if (record->get_header().index > last_header_.index) add_header(record->get_header());
  }
}

void VersionRetention::add_header(const RecordHeader& header) {
  last_header_ = header;
  const std::uint64_t expiry_time_ms = header.history_time_ms + to_milliseconds(pin_duration_);
  if (!coverage_time_ms_) coverage_time_ms_ = header.index == kGenesisPoint.index ? 0 : expiry_time_ms;
  timeline_.add_version(header.last_version, header.history_time_ms);
  copy_timeline_.add_version(header.last_version, header.history_time_ms);
  if (header.gc_state.watermark > gc_watermark_) gc_watermark_ = header.gc_state.watermark;
  if (const Version version = header.gc_state.pinned_version; version != 0) {
    while (!logged_pins_.empty() && logged_pins_.back().version >= version) logged_pins_.pop_back();
    logged_pins_.push_back({version, expiry_time_ms});
    unlogged_pins_.erase(unlogged_pins_.lower_bound(version), unlogged_pins_.end());
  }
  while (!logged_pins_.empty() && logged_pins_.front().expiry_time_ms <= header.history_time_ms) {
    logged_pins_.pop_front();
  }
}

void VersionRetention::handle_log_gap() {
  const std::lock_guard lock(mutex_);
  coverage_time_ms_.reset();
}

void VersionRetention::revoke_pins(const PinUsage& usage, Instant now) {
  revoke_pins_below(
      usage.min_version,
      usage.bytes > usage.max_bytes
          ? fmt::format("its history took {} bytes, and the free disk space allows {}", usage.bytes, usage.max_bytes)
          : "its history spanned too many flushes",
      now);
}

void VersionRetention::revoke_expired_pins(std::string reason, Instant now) {
  revoke_pins_below(~Version{0}, std::move(reason), now);
}

void VersionRetention::revoke_pins_below(Version version, std::string reason, Instant now) {
  const std::lock_guard lock(mutex_);
  version = std::min(version, timeline_.get_oldest_retained_version());
  if (version <= revoked_version_) return;
  revoked_version_ = version;
  revocation_reason_ = std::move(reason);
  const auto end = pins_.lower_bound(version);
  const auto count = std::count_if(pins_.begin(), end, [now](const auto& pin) { return pin.second.is_open(now); });
  pins_.erase(pins_.begin(), end);
  if (count == 0) return;
  revoked_count_ += count;
  LOG_WARNING("revoking the pins of {} open snapshot(s) below version {}, for the oldest: {}", count, version,
              revocation_reason_);
}

Version VersionRetention::release_versions(Instant now) {
  const std::lock_guard lock(mutex_);
  const Version gc_watermark = gc_watermark_;
  std::erase_if(pins_, [&](const auto& pin) {
    return pin.first < gc_watermark || pin.second.renewal_time + pin_duration_ <= now;
  });
  std::erase_if(unlogged_pins_, [&](const auto& pin) { return pin.first < gc_watermark || pin.second <= now; });
  std::erase_if(holds_, [&](const auto& hold) { return hold.second <= now; });
  const Version unheld_version = holds_.empty() ? gc_watermark : std::min(gc_watermark, holds_.begin()->first);
  return released_version_ = std::max({released_version_, revoked_version_, unheld_version});
}

RetainedVersions VersionRetention::list_retained_versions() const {
  const std::lock_guard lock(mutex_);
  RetainedVersions versions{timeline_.get_oldest_retained_version(), {released_version_}};
  for (auto pin = pins_.upper_bound(released_version_); pin != pins_.end(); ++pin) {
    versions.pinned_versions.push_back(pin->first);
  }
  return versions;
}

}  // namespace tillerkv
