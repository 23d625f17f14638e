// The files of a backup or an archive, and the versions that they can restore.
#pragma once

#include <map>

#include "archive/archive_reader.h"
#include "archive/format/sorted_file.h"
#include "archive/history_point.h"
#include "protocol/import_jobs.h"

namespace tillerkv {

inline KeyRange get_whole_key_space() { return {"", std::string(kKeySpaceEnd)}; }

// Whether the versions in `gap` lack the rows of an import.
inline bool is_import_gap(const proto::ArchiveGap& gap) { return gap.is_import() && !gap.is_damage(); }

void encode_history_point(const HistoryPoint& point, proto::BackupManifest& manifest);

// The part of a row file that a read uses. `file` is null if no file covers the range.
struct FileSlice {
  KeyRange range;
  BackupFilePtr file;
};

// Returns ascending slices that cover `range`. Each key goes to the first of `files` that covers it.
std::vector<FileSlice> assign_slices(const KeyRange& range, std::span<const BackupFilePtr> files);

// Performs no I/O. Not thread-safe.
class ArchiveManifest {
 public:
  using LogFiles = std::map<Version, BackupFilePtr>;  // By their last version.

  // `update` is a whole manifest, or a difference from this one.
  void apply_update(proto::BackupManifest update);
  // Returns the whole manifest that results from the difference `update`.
  proto::BackupManifest expand_update(proto::BackupManifest update) const;

  // Has no files and no previous_checksum. Its backup_id is 0 before the first update.
  const proto::BackupManifest& get_header() const { return header_; }
  const proto::ArchiveState& get_state() const { return header_.state(); }
  const LogFiles& get_log_files() const { return log_files_; }
  // Increases whenever files may have left the manifest.
  std::uint64_t get_removal_count() const { return removal_count_; }

  bool contains_file(const proto::BackupFile& file) const;
  // Without the staged files.
  std::vector<BackupFilePtr> list_files() const;
  // Ascending.
  std::vector<std::uint64_t> list_staged_job_ids() const;
  std::vector<BackupFilePtr> list_staged_files(std::uint64_t job_id) const;
  // Whether the staged files of the job are disjoint, cover exactly `range`, and have `totals`.
  bool has_staged_rows(std::uint64_t job_id, const KeyRange& range, const RowTotals& totals) const;
  // Returns the row files that overlap `range`, by descending version. Of equal versions, a damaged one is last.
  std::vector<BackupFilePtr> list_row_files(const KeyRange& range) const;
  std::vector<BackupFilePtr> list_log_files(const LogInterval& versions) const;
  // Returns the newest rows that a restore of `version` can start from.
  std::vector<FileSlice> select_slices(const KeyRange& range, Version version) const;
  // The same, but the range of each import that `version` lacks has a lost file, which is not stored and has number 0.
  std::vector<FileSlice> select_readable_slices(const KeyRange& range, Version version) const;
  // Returns the ascending versions of the exact refills that `version` has no files of. A replay ignores them.
  std::vector<Version> list_ignored_refills(Version version) const;
  // Returns the gaps of the other imports whose rows `version` lacks.
  std::vector<proto::ArchiveGap> list_uncopied_imports(Version version) const;

  HistoryPoint get_history_point() const;
  // As in ArchiveSummary.
  std::vector<RestorableInterval> list_intervals() const;
  std::vector<RestorableInterval> list_partial_intervals() const;
  std::vector<LogInterval> list_log_intervals() const;
  Version find_last_damaged_version() const;
  // As in ArchiveReader.
  std::vector<std::pair<Version, Version>> list_lost_versions() const;

 private:
  using RowFiles = std::map<std::pair<std::uint64_t, std::uint64_t>, BackupFilePtr>;  // By epoch and number.

  std::vector<RestorableInterval> list_intervals_between_gaps(bool allows_partial) const;

  proto::BackupManifest header_;
  RowFiles row_files_;
  std::map<std::uint64_t, RowFiles> staged_files_;  // By job.
  LogFiles log_files_;
  std::uint64_t removal_count_ = 0;
};

}  // namespace tillerkv
