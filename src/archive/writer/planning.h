// What an archive's writer copies, merges and removes next. Each is a function of the manifest alone, so a writer
// resumes after a crash without other state.
#pragma once

#include "archive/manifest.h"

namespace tillerkv {

struct ArchivePolicy {
  // 0 keeps the archive's period, so that a restart without the option removes nothing early.
  std::uint64_t retention_ms = 0;
  // This many log files of one level are merged, or fewer that reach merged_log_bytes. The newest
  // unmerged_file_count stay small, because a standby reads them whole.
  std::size_t merge_file_count = 16;
  std::uint64_t merged_log_bytes = std::uint64_t{128} << 20;
  std::size_t unmerged_file_count = 8;
  // Rows are copied again once the log after them exceeds this and twice the size of all rows, which bounds the work of
  // a restore, or spans a quarter of retention_ms, which lets that log expire.
  std::uint64_t min_refresh_log_bytes = std::uint64_t{1} << 30;
};

// Returns the ranges of `gap` that have no row file with a version from its copy_version through `max_version`.
std::vector<KeyRange> list_missing_ranges(const ArchiveManifest& manifest, const proto::ArchiveGap& gap,
                                          Version max_version);
// Sets the end of each gap in `state` that has all its files, and removes those that then hold no version.
// An import needs the files of its own version, unless that is `unreadable_version`.
void close_covered_gaps(const ArchiveManifest& manifest, Version unreadable_version, proto::ArchiveState& state);
// Marks `files` of `manifest` as damaged in the difference `update`, and sets the gaps of the versions that need them.
// They stay listed, since their intact blocks still serve reads.
void plan_damage_marks(const ArchiveManifest& manifest, std::span<const BackupFilePtr> files,
                       proto::BackupManifest& update);

std::vector<KeyRange> list_stale_ranges(const ArchiveManifest& manifest, const ArchivePolicy& policy);
// Returns the file to read again after the one named `previous_name`, or null if all are damaged. A pass goes from the
// newest name to the oldest, so that new files do not prolong it.
BackupFilePtr plan_scrub(const ArchiveManifest& manifest, std::string_view previous_name);
// Returns consecutive log files, or none.
std::vector<BackupFilePtr> plan_log_merge(const ArchiveManifest& manifest, const ArchivePolicy& policy);
// Advances the oldest version in `state`, and returns the files that no retained version needs. The newest restorable
// version never expires.
std::vector<BackupFilePtr> plan_expiry(const ArchiveManifest& manifest, const ArchivePolicy& policy,
                                       std::uint64_t now_ms, proto::ArchiveState& state);

}  // namespace tillerkv
