#include "table/rows/rocksdb/damage_detector.h"

#include "common/logging.h"
#include "common/time.h"

namespace tillerkv {
namespace {

constexpr Duration kRecheckInterval = 5s;
// Beyond this many different failures, the next one counts as a repetition.
constexpr std::size_t kMaxCompactionErrorCount = 16;

}  // namespace

std::optional<Error> DamageDetector::get_damage() const {
  const std::lock_guard lock(mutex_);
  if (file_damage_) return file_damage_;
  if (table_damage_) return table_damage_;
  return read_damage_ ? read_damage_ : compaction_damage_;
}

void DamageDetector::record_file_damage(const Error& error) {
  const std::lock_guard lock(mutex_);
  file_damage_ = error;
}

void DamageDetector::record_table_damage(const Error& error) {
  const std::lock_guard lock(mutex_);
  table_damage_ = error;
  table_recheck_time_ = Clock::now() + kRecheckInterval;
}

void DamageDetector::recheck_table_damage(absl::FunctionRef<Result<void>()> verify_tables) {
  if (const std::lock_guard lock(mutex_); !table_damage_ || Clock::now() < table_recheck_time_) return;
  const bool is_intact = verify_tables().has_value();
  const std::lock_guard lock(mutex_);
  if (is_intact) table_damage_.reset();
  table_recheck_time_ = Clock::now() + kRecheckInterval;
}

Error DamageDetector::confirm_damage(const Error& error) const {
  if (get_damage()) return error;
  const Result<void> probe = directory_.probe_disk();
  if (probe || probe.error().code == ErrorCode::out_of_space) return error;
  return format_error(ErrorCode::io_error, "{}; a new file fails too: {}", error.message, probe.error().message);
}

Result<void> DamageDetector::repeat_read(absl::FunctionRef<Result<void>()> read_files) const {
  const Result<void> first_result = read_files();
  if (first_result || first_result.error().code != ErrorCode::corruption) return first_result;
  const Result<void> result = read_files();
  if (result) LOG_WARNING("a read of the row store succeeded only when repeated: {}", first_result.error().message);
  if (result || result.error().code != ErrorCode::corruption) return result;
  return std::unexpected(confirm_damage(result.error()));
}

void DamageDetector::record_read_damage(const proto::ReadRequest& request, const Error& error) {
  const std::lock_guard lock(mutex_);
  read_damage_ = error;
  failed_request_ = request;
  read_recheck_time_ = Clock::now() + kRecheckInterval;
}

proto::ReadRequest DamageDetector::get_failed_request() const {
  const std::lock_guard lock(mutex_);
  return failed_request_;
}

void DamageDetector::recheck_read_damage(absl::FunctionRef<Result<void>(const proto::ReadRequest&)> read_rows) {
  const Clock::time_point start_time = Clock::now();
  proto::ReadRequest request;
  {
    const std::lock_guard lock(mutex_);
    if (!read_damage_ || start_time < read_recheck_time_) return;
    request = failed_request_;
  }
  const bool is_readable = read_rows(request).has_value();
  const std::lock_guard lock(mutex_);
  // Another read has failed meanwhile.
  if (start_time < read_recheck_time_) return;
  if (is_readable) read_damage_.reset();
  read_recheck_time_ = Clock::now() + kRecheckInterval;
}

Result<void> DamageDetector::handle_compaction_error(const Error& error) {
  if (error.code != ErrorCode::corruption && error.code != ErrorCode::out_of_space) return std::unexpected(error);
  LOG_WARNING("a compaction of the row store failed, and will be repeated: {}", error.message);
  std::optional<Error> damage;
  if (error.code == ErrorCode::corruption) {
    if (const std::lock_guard lock(mutex_); compaction_error_messages_.size() < kMaxCompactionErrorCount &&
                                            compaction_error_messages_.insert(error.message).second) {
      return {};
    }
    damage = confirm_damage(error);
    if (damage->code != ErrorCode::corruption) return std::unexpected(*damage);
  }
  const std::lock_guard lock(mutex_);
  if (damage) compaction_damage_ = std::move(damage);
  compaction_resume_time_ = Clock::now() + kRecheckInterval;
  return {};
}

bool DamageDetector::are_compactions_paused() const {
  const std::lock_guard lock(mutex_);
  return Clock::now() < compaction_resume_time_;
}

void DamageDetector::handle_compactions_finished() {
  const std::lock_guard lock(mutex_);
  compaction_damage_.reset();
  compaction_error_messages_.clear();
}

}  // namespace tillerkv
