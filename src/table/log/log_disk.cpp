#include "table/log/log_disk.h"

#include "common/logging.h"
#include "common/test_hooks.h"
#include "protocol/conversions.h"

namespace tillerkv {
namespace {

constexpr Duration kRetryDelay = 200ms;
constexpr Duration kPrepareInterval = 50ms;
constexpr int kSyncSampleCount = 16;
// The records of one sync must fit into a recycled segment, because a full disk cannot extend it.
constexpr std::size_t kMaxSyncBytes = std::size_t{16} << 20;

}  // namespace

LogDisk::LogDisk(Host& host, EventLoop& loop, std::unique_ptr<LogStorage> storage, RestartMarker marker,
                 std::uint64_t incarnation, bool is_verified, proto::LogState saved_state)
    : loop_(loop),
      writer_loop_(host.create_loop("log-write")),
      reader_loop_(host.create_loop("log-read")),
      background_loop_(host.create_loop("log-prepare")),
      storage_(std::move(storage)),
      trimmed_index_(saved_state.base().point().index()),
      marker_(std::move(marker)),
      incarnation_(incarnation),
      is_marker_enabled_(is_verified),
      saved_state_(std::move(saved_state)),
      write_timer_(writer_loop_.create_timer([this] { execute_operations(); })),
      prepare_timer_(background_loop_.create_timer([this] { prepare_segment(); })) {}

void LogDisk::append_records(std::vector<LogRecordPtr> records, const CommitPoint& commit_point) {
  std::size_t bytes = 0;
  for (const LogRecordPtr& record : records) bytes += record->get_bytes().size();
  submit_operation(Append{std::move(records), commit_point}, bytes);
}

void LogDisk::save_state(const proto::LogState& state) { submit_operation(state, state.ByteSizeLong()); }

void LogDisk::enable_marker() { submit_operation(EnableMarker{}, 0); }

void LogDisk::trim_records(proto::LogBase base) {
  writer_loop_.post([this, base = std::move(base)]() mutable {
    trim_base_ = std::move(base);
    if (!write_timer_->is_pending()) write_timer_->start(Duration::zero());
  });
}

void LogDisk::wait_until_durable(Task callback) {
  if (pending_.empty() || !is_safeguard_enabled("sync")) return callback();
  pending_.back().callbacks.push_back(std::move(callback));
}

Duration LogDisk::get_pending_duration() const {
  return pending_.empty() ? Duration::zero() : loop_.get_time() - pending_.front().start_time;
}

void LogDisk::read_records(std::uint64_t first_index, std::size_t max_bytes, ReadCallback callback) {
  reader_loop_.post([this, first_index, max_bytes, callback = std::move(callback)]() mutable {
    loop_.post([records = storage_->read_records(first_index, max_bytes), callback = std::move(callback)]() mutable {
      callback(std::move(records));
    });
  });
}

void LogDisk::verify_records(std::uint64_t first_index, std::size_t max_bytes,
                             std::move_only_function<void(const LogStorage::Verification&)> callback) {
  reader_loop_.post([this, first_index, max_bytes, callback = std::move(callback)]() mutable {
    loop_.post(std::bind_front(std::move(callback), storage_->verify_records(first_index, max_bytes)));
  });
}

void LogDisk::verify_files(std::function<void(const Result<LogStorage::FileVerification>&)> callback) {
  writer_loop_.post([this, callback = std::move(callback)]() mutable {
    loop_.post(std::bind_front(std::move(callback), storage_->verify_files()));
  });
}

void LogDisk::close_segment(std::uint64_t index, ResultCallback callback) {
  writer_loop_.post([this, index, callback = std::move(callback)]() mutable {
    loop_.post(std::bind_front(std::move(callback), storage_->close_segment(index)));
  });
}

void LogDisk::rewrite_segment(const IndexRange& range, std::vector<LogRecordPtr> records, ResultCallback callback) {
  writer_loop_.post([this, range, records = std::move(records), callback = std::move(callback)]() mutable {
    Result<void> result = execute_trim();
    if (result) result = storage_->rewrite_segment(range, records, saved_state_.base().point().index());
    loop_.post(std::bind_front(std::move(callback), std::move(result)));
  });
}

void LogDisk::retire_segments(std::function<void(const Result<RetiredSegments>&)> callback) {
  writer_loop_.post([this, callback = std::move(callback)]() mutable {
    loop_.post(std::bind_front(std::move(callback), storage_->retire_segments()));
  });
}

void LogDisk::remove_retired_segments(const RetiredSegments& segments, ResultCallback callback) {
  writer_loop_.post([this, segments, callback = std::move(callback)]() mutable {
    // A trim before retire_segments has kept the last segment.
    Result<void> result = storage_->trim_records(decode_point(saved_state_.base().point()).index);
    if (result) result = storage_->remove_retired_segments(segments);
    loop_.post(std::bind_front(std::move(callback), std::move(result)));
  });
}

void LogDisk::submit_operation(Operation operation, std::size_t bytes) {
  pending_.push_back({loop_.get_time(), bytes, {}});
  pending_bytes_ += bytes;
  writer_loop_.post([this, operation = std::move(operation)]() mutable {
    operations_.push_back(std::move(operation));
    if (!write_timer_->is_pending()) write_timer_->start(Duration::zero());
  });
}

void LogDisk::handle_progress(std::size_t completed_count, std::optional<Error> error) {
  if (error && !error_) LOG_ERROR("log write failed and will be repeated: {}", error->message);
  if (!error && error_) LOG_INFO("log writes have resumed");
  error_ = std::move(error);
  if (completed_count > 0) {
    const Duration duration = get_pending_duration();
    sync_latency_.add_duration(duration);
    mean_sync_duration_ += (duration - mean_sync_duration_) / kSyncSampleCount;
  }
  for (; completed_count > 0; --completed_count) {
    PendingOperation operation = std::move(pending_.front());
    pending_.pop_front();
    pending_bytes_ -= operation.bytes;
    for (Task& callback : operation.callbacks) callback();
  }
}

void LogDisk::report_space_shortage(const Result<void>& result, std::uint64_t base_index) {
  if (result || result.error().code != ErrorCode::out_of_space) return;
  loop_.post([this, base_index] { full_base_index_ = std::max(full_base_index_.value_or(0), base_index); });
}

void LogDisk::execute_operations() {
  Result<void> result = execute_trim();
  while (result && !operations_.empty()) {
    const Result<std::size_t> count = execute_next_operations();
    if (!count) {
      result = std::unexpected(count.error());
      break;
    }
    operations_.erase(operations_.begin(), operations_.begin() + static_cast<std::ptrdiff_t>(*count));
    unreported_count_ += *count;
  }
  report_space_shortage(result, trimmed_index_);
  const Result<void> marked =
      is_marker_enabled_ ? marker_.write_content({incarnation_, storage_->get_write_count()}) : Result<void>();
  if (result) result = marked;
  if (!result) {
    count_probe("log_write_failed");
    write_timer_->start(kRetryDelay);
  }
  loop_.post([this, completed_count = marked ? std::exchange(unreported_count_, 0) : 0,
              error = result ? std::nullopt : std::optional(result.error())]() mutable {
    handle_progress(completed_count, std::move(error));
  });
}

Result<std::size_t> LogDisk::execute_next_operations() {
  const Operation& first = operations_.front();
  if (const auto* state = std::get_if<proto::LogState>(&first)) {
    RETURN_IF_ERROR(write_state(*state));
  } else if (std::holds_alternative<EnableMarker>(first)) {
    is_marker_enabled_ = true;
  } else {
    std::vector<LogRecordPtr> records;
    std::size_t count = 0;
    std::size_t bytes = 0;
    CommitPoint commit_point;
    for (const Operation& operation : operations_) {
      const auto* next = std::get_if<Append>(&operation);
      if (!next) break;
      if (count > 0 && next->records.front()->get_header().index != records.back()->get_header().index + 1) break;
      records.insert(records.end(), next->records.begin(), next->records.end());
      commit_point.advance_to(next->commit_point);
      ++count;
      for (const LogRecordPtr& record : next->records) bytes += record->get_bytes().size();
      if (bytes >= kMaxSyncBytes) break;
    }
    // Only a server that stores records needs spare segments.
    if (!std::exchange(has_appended_, true)) background_loop_.post([this] { prepare_segment(); });
    RETURN_IF_ERROR(storage_->append_records(records, commit_point));
    return count;
  }
  return 1;
}

// Only the base changes: the other fields of a pending state may depend on pending records.
Result<void> LogDisk::execute_trim() {
  if (saved_state_.is_truncation_provisional()) return {};
  if (trim_base_) {
    proto::LogState state = saved_state_;
    *state.mutable_base() = *trim_base_;
    RETURN_IF_ERROR(write_state(std::move(state)));
    trim_base_.reset();
  }
  // A saved state may have advanced the base too.
  const std::uint64_t base_index = saved_state_.base().point().index();
  if (base_index == trimmed_index_) return {};
  RETURN_IF_ERROR(storage_->trim_records(base_index));
  trimmed_index_ = base_index;
  // The trim may have ended a lack of space.
  if (has_appended_) background_loop_.post([this] { prepare_segment(); });
  return {};
}

Result<void> LogDisk::write_state(proto::LogState state) {
  if (state.is_truncation_provisional()) {
    // The saved base precedes the records that the next start finds.
    *state.mutable_base() = saved_state_.base();
  } else {
    RETURN_IF_ERROR(storage_->commit_truncation());
  }
  // A trim may have overtaken this state.
  if (state.base().point().index() < saved_state_.base().point().index()) *state.mutable_base() = saved_state_.base();
  RETURN_IF_ERROR(storage_->save_state(state.SerializeAsString()));
  saved_state_ = std::move(state);
  return {};
}

void LogDisk::prepare_segment() {
  const std::uint64_t base_index = trimmed_index_;
  const Result<void> result = storage_->prepare_segment();
  report_space_shortage(result, base_index);
  // After a failure, append_records allocates the segment itself and reports the error.
  prepare_timer_->start(result ? kPrepareInterval : 5 * kRetryDelay);
}

}  // namespace tillerkv
