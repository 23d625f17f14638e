#pragma once

#include <condition_variable>
#include <thread>

#include "archive/writer/log_receiver.h"
#include "archive/writer/row_copier.h"
#include "archive/writer/version_pin.h"

namespace tillerkv {

// Runs the tasks of an opened archive on threads of its own: they follow the log, copy the rows of gaps and stale
// files, merge and expire. Each reports its errors as progress and repeats, except that a failed write of the log stops
// all. Destruction closes the databases of `source`, which interrupts their requests.
class ContinuousBackup {
 public:
  ContinuousBackup(BackupSource source, ArchiveWriter& writer, TransferOptions options);
  ~ContinuousBackup();

  // Fails once the tasks have stopped.
  Result<void> get_result() const;

 private:
  // Calls `run_step` every `interval`, and at once after it has returned true.
  void start_task(std::string_view action, Duration interval, std::function<Result<bool>()> run_step);
  void stop_tasks(const Error& error);

  Result<bool> flush_log();
  void pin_imports();
  Result<bool> copy_gap_rows();
  Result<bool> copy_stale_rows();

  BackupSource source_;
  ArchiveWriter& writer_;
  ArchivePolicy policy_;
  TransferOptions options_;
  client::RawClient client_;
  LogReceiver receiver_;
  std::unique_ptr<VersionPin> import_pin_;

  mutable std::mutex mutex_;
  std::condition_variable stop_condition_;
  Result<void> result_;
  std::vector<std::jthread> threads_;
};

}  // namespace tillerkv
