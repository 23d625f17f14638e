#pragma once

#include "archive/writer/log_receiver.h"
#include "archive/writer/row_copier.h"
#include "archive/writer/staged_row_copier.h"
#include "archive/writer/version_pin.h"
#include "runtime/blocking.h"

namespace tillerkv {

// What the archive can restore.
struct ArchiveProgress {
  Version max_version = 0;  // 0: nothing.
  // Every commit that was acknowledged before this time is restorable.
  std::optional<Instant> completion_time;
  Version cluster_version = 0;
  std::uint64_t gap_end_time_ms = 0;  // Of the newest gap; 0 without one.
  Version reported_version = 0;       // The max_version of the last report that the leader has acknowledged.
};

// Identifies the location of `target` in the cluster's topology.
std::uint64_t compute_location_hash(const Target& target);
// Whether a writer of the cluster has used that location. Needs the admin role.
Result<bool> has_known_archive(const client::RawClient& client, const Target& target);

// Runs the tasks of an opened archive on threads of its own: they follow the log, copy the rows of imports, gaps
// and stale files, merge, scrub and expire. Each reports its errors as progress and repeats, except that a failed write
// of the log stops all. Destruction closes the databases of `source`, which interrupts their requests.
class ContinuousBackup {
 public:
  ContinuousBackup(BackupSource source, ArchiveWriter& writer, TransferOptions options);
  ~ContinuousBackup();

  // Fails once the tasks have stopped.
  Result<void> get_result() const;
  // Empty before the first write, and until imports wait for this writer. It does not wait for the target.
  std::optional<ArchiveProgress> get_progress() const;

 private:
  // Calls `run_step` every `interval`, and at once after it has returned true.
  void start_task(std::string_view action, Duration interval, std::function<Result<bool>()> run_step);
  void stop_tasks(const Error& error);

  Result<bool> flush_log();
  void update_progress();
  Result<bool> report_to_leader();
  void set_copy_error(std::string message);
  Result<bool> maintain_files();
  void add_scrub_budget(Instant now);
  Result<bool> scrub_next_file();
  void pin_imports();
  Result<bool> copy_gap_rows();
  Result<bool> copy_stale_rows();

  BackupSource source_;
  ArchiveWriter& writer_;
  ArchivePolicy policy_;
  std::uint64_t archive_id_;
  std::uint64_t writer_id_;
  TransferOptions options_;
  client::RawClient client_;
  LogReceiver receiver_;
  StagedRowCopier staged_row_copier_;
  std::unique_ptr<VersionPin> import_pin_;
  std::atomic<bool> is_pinning_ = false;
  std::atomic<std::int64_t> reports_since_flush_ = 0;
  bool may_have_orphans_ = true;
  Instant next_planning_time_;
  std::optional<Instant> scrub_time_;  // Through which scrub_budget_bytes_ has grown.
  double scrub_budget_bytes_ = 0;
  std::atomic<bool> has_checked_files_ = false;

  mutable std::mutex mutex_;
  std::stop_source stop_source_;
  Result<void> result_;
  std::optional<ArchiveProgress> progress_;
  std::optional<Version> reported_version_;
  std::string copy_error_;  // See proto::ArchiveReport.
  std::vector<std::unique_ptr<blocking::Thread>> threads_;
};

}  // namespace tillerkv
