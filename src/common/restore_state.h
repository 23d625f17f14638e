#pragma once

#include <algorithm>
#include <cstdint>
#include <string_view>
#include <vector>

#include "common/result.h"

namespace tillerkv {

// Holds a proto::StandbyCursor.
inline constexpr std::string_view kStandbyCursorKey = "\xff/r/cursor";
// The bounds of RestoreState::skipped_count. The minimum is two years of 60,000 commits/s. The maximum keeps versions
// below 2^53, where JSON numbers are exact, through 128 successive restores.
inline constexpr std::uint64_t kMinSkippedCount = std::uint64_t{1} << 42;
inline constexpr std::uint64_t kMaxSkippedCount = std::uint64_t{1} << 46;
// A cluster that was never restored stays below this, and a restored one is far above it.
inline constexpr Version kMaxUnrestoredVersion = kMinSkippedCount / 2;

// The progress of `tillerkv restore` into an empty cluster, and the versions that later imports have skipped.
struct RestoreState {
  std::uint64_t backup_id = 0;  // 0: no restore has begun.
  Version backup_version = 0;   // 0 while a follower waits for an intact version. Any restore may then begin.
  bool is_complete = false;
  Version first_version = 0;                 // Once complete: earlier versions are partial, or were a standby's.
  std::uint64_t session_sequence_floor = 0;  // Once complete: new sessions start above this sequence.
  std::uint64_t skipped_count = 0;     // Versions and owner lease IDs continue this far above those in the backup.
  std::uint64_t generation_floor = 0;  // Once complete: new sessions get a generation above this.
  bool is_standby = false;             // Once complete: the cluster follows the archive until it is promoted.
  bool is_default_version = false;  // A restore without a requested version has chosen backup_version, as the newest.
  std::vector<Version> skipped_version_bounds{};  // Ascending. Each pair bounds a half-open interval.

  bool is_in_progress() const { return backup_id != 0 && !is_complete; }
  bool is_partial_at(Version version) const { return is_in_progress() || version < first_version; }
  // Fails if this cluster has never served `version`, which another cluster may then have issued.
  Result<void> check_version(Version version) const {
    if (version < first_version) {
      return make_error(ErrorCode::transaction_too_old, "version {} is below {}, at which the restore ended", version,
                        first_version);
    }
    if ((std::ranges::upper_bound(skipped_version_bounds, version) - skipped_version_bounds.begin()) % 2 == 0)
      return {};
    return make_error(ErrorCode::transaction_too_old,
                      "version {} is not of this cluster, which has skipped it for an import or a restore", version);
  }
  // Validations are refused too, so a standby cluster serves only stale snapshots.
  bool refuses_commits() const { return is_in_progress() || is_standby; }
  // The refusal of every commit while refuses_commits(), and of every read while is_in_progress().
  Error make_refusal() const {
    if (is_standby) {
      return format_error(ErrorCode::unavailable,
                          "this is a standby cluster, which serves only stale snapshots until `tillerkv promote`");
    }
    return format_error(ErrorCode::unavailable,
                        "the restore of backup {:016x} is incomplete; if it is not running, repeat `tillerkv restore`",
                        backup_id);
  }
};

}  // namespace tillerkv
