// The files of a backup or an archive, and the versions that they can restore.
#pragma once

#include <map>

#include "archive/archive_reader.h"
#include "archive/format/sorted_file.h"

namespace tillerkv {

inline KeyRange get_whole_key_space() { return {"", std::string(kKeySpaceEnd)}; }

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
  std::vector<BackupFilePtr> list_files() const;
  // Returns the row files that overlap `range`, by descending version.
  std::vector<BackupFilePtr> list_row_files(const KeyRange& range) const;
  std::vector<BackupFilePtr> list_log_files(const LogInterval& versions) const;
  // Returns the newest rows that a restore of `version` can start from.
  std::vector<FileSlice> select_slices(const KeyRange& range, Version version) const;

  std::vector<RestorableInterval> list_intervals() const;
  std::vector<LogInterval> list_log_intervals() const;

 private:
  proto::BackupManifest header_;
  std::map<std::pair<std::uint64_t, std::uint64_t>, BackupFilePtr> row_files_;  // By epoch and number.
  LogFiles log_files_;
  std::uint64_t removal_count_ = 0;
};

}  // namespace tillerkv
