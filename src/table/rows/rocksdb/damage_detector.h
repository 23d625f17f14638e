#pragma once

#include <absl/functional/function_ref.h>

#include <chrono>
#include <mutex>
#include <optional>
#include <set>

#include "client.pb.h"
#include "table/rows/rocksdb/rows_directory.h"

namespace tillerkv {

// Tells damage of the database from transient errors: damage fails twice in the same way, on a disk that otherwise
// works. It is checked again periodically, and forgotten if it is gone. Thread-safe.
class DamageDetector {
 public:
  explicit DamageDetector(const RowsDirectory& directory) : directory_(directory) {}

  std::optional<Error> get_damage() const;

  // Calls `read_files` again after `corruption`, and returns that code only if it is confirmed.
  Result<void> repeat_read(absl::FunctionRef<Result<void>()> read_files) const;
  void record_read_damage(const proto::ReadRequest& request, const Error& error);
  // Returns the request of the last record_read_damage, or an empty one.
  proto::ReadRequest get_failed_request() const;
  // Calls `read_rows` with the recorded request, if that is due.
  void recheck_read_damage(absl::FunctionRef<Result<void>(const proto::ReadRequest&)> read_rows);

  // Records damage that stays until the store is reopened.
  void record_file_damage(const Error& error);
  // Records that a restored table lacks blocks.
  void record_table_damage(const Error& error);
  // Calls `verify_tables`, if that is due.
  void recheck_table_damage(absl::FunctionRef<Result<void>()> verify_tables);

  // Returns `error` unless the database can continue without the failed compaction step. The step is then repeated.
  Result<void> handle_compaction_error(const Error& error);
  bool are_compactions_paused() const;
  // Reports that no compaction step is running or due.
  void handle_compactions_finished();

 private:
  using Clock = std::chrono::steady_clock;

  // Returns io_error if the disk cannot store and read a new file either.
  Error confirm_damage(const Error& error) const;

  const RowsDirectory& directory_;
  mutable std::mutex mutex_;
  std::optional<Error> file_damage_;
  std::optional<Error> read_damage_;
  proto::ReadRequest failed_request_;
  Clock::time_point read_recheck_time_;
  std::optional<Error> table_damage_;
  Clock::time_point table_recheck_time_;
  std::optional<Error> compaction_damage_;
  // Each names a file and an offset.
  std::set<std::string> compaction_error_messages_;
  Clock::time_point compaction_resume_time_;
};

}  // namespace tillerkv
