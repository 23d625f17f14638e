#pragma once

#include <atomic>
#include <mutex>

#include "archive/format/log_file_builder.h"
#include "archive/manifest_store.h"
#include "archive/writer/history_guard.h"
#include "archive/writer/planning.h"

namespace tillerkv {

struct WriterIdentity {
  std::uint64_t writer_id = 0;  // Random, and not 0.
  std::int64_t start_time_seconds = 0;
  // This writer has opened the archive before, so it must not take it back from another one.
  bool is_resuming = false;
  // The cluster has had an archive at this location, so an empty target is likely an unmounted one.
  bool expects_archive = false;
};

// Changes a continuous archive. It reads no clock and starts no thread. The methods may run concurrently, but none
// with itself, append_log not with skip_log, and no two of merge_log, expire_files, mark_missing_files and scrub_file.
// After a failed write of a manifest, every change fails, and the archive must be opened again.
class ArchiveWriter {
 public:
  using HistorySource = std::function<Result<ClusterHistory>()>;

  ArchiveWriter(Target& target, const ArchivePolicy& policy)
      : target_(target), policy_(policy), history_guard_(target.get_location()), store_(target) {}

  // Creates the archive, or fences its writer. Fails with wrong_cluster unless the history that `confirm_history`
  // yields contains the archive's.
  Result<void> open_archive(const WriterIdentity& identity, const HistorySource& confirm_history);
  // All data must pass this guard before it is added.
  HistoryGuard& get_history_guard() { return history_guard_; }
  // Records a gap for each listed file that the target lacks, and returns their names.
  Result<std::vector<std::string>> mark_missing_files();
  // Reads every byte of the file that plan_scrub selects, and records a gap if it is damaged. Returns that file with
  // its mark, or null if there is none.
  Result<BackupFilePtr> scrub_file();
  // Removes the files that earlier writers wrote and did not publish, or unlisted and did not remove.
  Result<void> remove_orphaned_files();

  // `log` holds all batches from the archive's last version through `last_version`. `times` is as from TimeTracker.
  Result<void> append_log(LogFileBuilder log, Version last_version, const proto::ArchiveState& times);
  // Records that the commits from the archive's last version through `version` cannot be read.
  Result<void> skip_log(Version version);
  // Writes the packed `rows` of `file`, which has a range, a version and a time. The next manifest lists it.
  // It may run concurrently with itself.
  Result<void> add_row_file(proto::BackupFile file, std::string_view rows);
  // Lists the added row files, and ends the gaps that they cover; see close_covered_gaps.
  Result<void> publish_row_files(Version unreadable_version = 0);

  // Writes the packed `rows`, which the sealed files of the job have in `range`. The next manifest lists the file, and
  // append_log gives it the version of the job's publication. It may run concurrently with itself.
  Result<void> add_staged_file(std::uint64_t job_id, const KeyRange& range, std::string_view rows);
  // Lists the added staged files.
  Result<void> publish_staged_files();
  Result<void> remove_staged_files(std::uint64_t job_id);

  // Both return whether they have removed files. A merge that fails at a damaged file records its gap.
  Result<bool> merge_log();
  Result<bool> expire_files(std::uint64_t now_ms);
  // See Target::create_reserve. A writer with a shorter retention period releases it.
  Result<void> create_reserve();

  // Requires that the archive is open.
  const ArchivePolicy& get_policy() const { return policy_; }
  const Target& get_target() const { return target_; }

  template <typename Function>
  auto inspect_manifest(const Function& inspect) const {
    const std::lock_guard lock(mutex_);
    return std::invoke(inspect, store_.get_manifest());
  }

 private:
  bool is_fenced(const WriterIdentity& identity) const;
  Result<void> claim_archive(const WriterIdentity& identity, const HistorySource& confirm_history);
  Result<void> remove_unlisted_files();
  Result<void> store_claim(bool has_shorter_retention);
  // Keeps those of the suspected `files` that fail again while the target is present.
  Result<void> confirm_damage(std::vector<BackupFilePtr>& files,
                              const std::function<bool(const proto::BackupFile&)>& is_damaged) const;
  // Keeps those of `files` that have a damaged byte, and records their gaps.
  Result<void> mark_unreadable_files(std::vector<BackupFilePtr>& files);
  Result<void> mark_damaged_files(std::span<const BackupFilePtr> files);
  // Fails unless the target still holds this archive, as a mount can change that.
  Result<void> check_target() const;
  Result<void> write_file(proto::BackupFile& file, std::string_view content);
  // These require the lock, which the last releases.
  void add_import(const LoggedImport& import);
  Result<void> commit_update();
  Result<bool> commit_removal(std::span<const BackupFilePtr> files, std::unique_lock<std::mutex>& lock);

  Target& target_;
  ArchivePolicy policy_;
  HistoryGuard history_guard_;
  std::uint64_t epoch_ = 0;
  std::atomic<std::uint64_t> file_count_ = 0;
  std::vector<BackupFilePtr> unlisted_files_;  // Their removal has not succeeded yet.

  mutable std::mutex mutex_;
  ManifestStore store_;
  proto::BackupManifest update_;  // The next one.
  Result<void> commit_result_;
};

}  // namespace tillerkv
