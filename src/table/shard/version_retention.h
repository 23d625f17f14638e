#pragma once

#include <absl/types/span.h>

#include <atomic>
#include <deque>
#include <map>
#include <mutex>
#include <optional>

#include "common/version_timeline.h"
#include "protocol/log_record.h"
#include "shard.pb.h"
#include "table/rows/row_store.h"
#include "table/shard/shard_options.h"

namespace tillerkv {

// Which versions a table server keeps, and which GC watermark it proposes to the leader. A pin needs to reach only one
// server: the leader writes it into the log, where every server finds it. Thread-safe.
class VersionRetention {
 public:
  // Beyond this many, the newest pins are forgotten. The older ones protect them.
  static constexpr std::size_t kMaxPinCount = 4096;

  explicit VersionRetention(const ShardOptions& options);

  // Versions below it have expired on every replica. Does not block.
  Version get_gc_watermark() const { return gc_watermark_; }
  // The first version of the retention period, or the GC watermark if that is higher.
  Version get_retention_version() const;
  // The oldest version that stays in the retention period for a sixth of that period. A copy starts there, because on a
  // nearly full disk nothing keeps an expired version.
  Version get_copy_start_version() const;
  // The oldest version that may have an unexpired pin.
  std::optional<Version> find_oldest_pin() const;
  // The transaction_too_old error for a `version` below the GC watermark.
  Error create_expiry_error(Version version) const;
  // Sets the GC watermark and the inputs of plan_gc_state.
  void describe_watermarks(proto::ShardStatus& status) const;
  // Adds the open snapshots, the other unexpired pins, and the count of revoked ones.
  void describe_pins(Instant now, proto::ShardStatus& status) const;

  void add_pins(absl::Span<const Version> versions, std::string_view node_address, Instant now);
  // Keeps `version` in the store for some seconds, for a copy. Returns a higher one if it is too late for `version`.
  Version hold_version(Version version, Instant now);
  // Gives up the pinned versions before the retention period. `reason` completes "because".
  void revoke_expired_pins(std::string reason, Instant now);

  // The remaining methods are for the apply loop.
  void raise_gc_watermark(Version version) { gc_watermark_ = std::max<Version>(gc_watermark_, version); }
  // `records` were applied. Ignores those that a reopened store applies again.
  void add_records(std::span<const LogRecordPtr> records);
  // The skipped records may hold pins.
  void handle_log_gap();
  // Gives up the oldest pinned versions if `usage` asks for that.
  void revoke_pins(const PinUsage& usage, Instant now);
  // Removes what has expired, and returns the version below which the store may discard its history.
  Version release_versions(Instant now);
  RetainedVersions list_retained_versions() const;

 private:
  struct Pin {
    bool is_open(Instant now) const;

    Instant creation_time;
    Instant renewal_time;
    std::string node_address;
  };
  struct LoggedPin {
    Version version;
    std::uint64_t expiry_time_ms;  // In history time.
  };

  bool knows_all_pins() const { return coverage_time_ms_ && last_header_.history_time_ms >= *coverage_time_ms_; }
  void revoke_pins_below(Version version, std::string reason, Instant now);
  void add_header(const RecordHeader& header);

  const Duration pin_duration_;
  alignas(64) std::atomic<Version> gc_watermark_ = 0;
  alignas(64) mutable std::mutex mutex_;
  VersionTimeline timeline_;
  VersionTimeline copy_timeline_;
  RecordHeader last_header_;
  // The history time at which the pins of all records that this process has not seen will have expired.
  std::optional<std::uint64_t> coverage_time_ms_;
  std::deque<LoggedPin> logged_pins_;         // Ascending in both fields.
  std::map<Version, Pin> pins_;               // Those that nodes have sent to this server.
  std::map<Version, Instant> unlogged_pins_;  // With their expiry times.
  std::map<Version, Instant> holds_;          // Likewise.
  Version released_version_ = 0;
  Version revoked_version_ = 0;
  std::string revocation_reason_;
  std::uint64_t revoked_count_ = 0;
};

}  // namespace tillerkv
