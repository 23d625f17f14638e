#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <variant>
#include <vector>

#include "log_state.pb.h"
#include "protocol/latency_histogram.h"
#include "runtime/host.h"
#include "table/log/restart_marker.h"
#include "table/log/storage/log_storage.h"

namespace tillerkv {

// Runs a log replica's disk operations on their own threads, so that lease renewals never wait for a sync.
// Writes complete in order, and those that wait together share one sync. A failed write is repeated from memory
// until it succeeds; nothing after it completes meanwhile, except for a trim.
class LogDisk {
 public:
  using ResultCallback = std::move_only_function<void(const Result<void>&)>;
  using ReadCallback = std::move_only_function<void(Result<std::vector<LogRecordPtr>>)>;

  // All methods and callbacks run on `loop`. The marker is maintained from the start if `is_verified`.
  // `saved_state` is the state that `storage` holds.
  LogDisk(Host& host, EventLoop& loop, std::unique_ptr<LogStorage> storage, RestartMarker marker,
          std::uint64_t incarnation, bool is_verified, proto::LogState saved_state);

  void append_records(std::vector<LogRecordPtr> records, const CommitPoint& commit_point = {});
  void save_state(const proto::LogState& state);
  void enable_marker();
  // Calls `callback` when all earlier writes are durable and the marker covers them; at once if there are none.
  void wait_until_durable(Task callback);

  // Saves `base`, whose record must be durable, and then releases the records through it. It precedes the pending
  // writes, which may be waiting for that space.
  void trim_records(proto::LogBase base);
  void read_records(std::uint64_t first_index, std::size_t max_bytes, ReadCallback callback);
  void verify_records(std::uint64_t first_index, std::size_t max_bytes,
                      std::move_only_function<void(const LogStorage::Verification&)> callback);
  std::optional<IndexRange> find_segment_records(std::uint64_t index) const {
    return storage_->find_segment_records(index);
  }
  std::optional<IndexRange> find_rewrite_range(std::uint64_t index) const {
    return storage_->find_rewrite_range(index);
  }
  // These call the methods of LogStorage once, and may precede the pending writes.
  void retire_segments(std::function<void(const Result<RetiredSegments>&)> callback);
  void remove_retired_segments(const RetiredSegments& segments, ResultCallback callback);
  void verify_files(std::function<void(const Result<LogStorage::FileVerification>&)> callback);
  void close_segment(std::uint64_t index, ResultCallback callback);
  void rewrite_segment(const IndexRange& range, std::vector<LogRecordPtr> records, ResultCallback callback);

  // Returns, once, whether a write or the allocation of the next segment has lacked space although the log was trimmed
  // through `base_index`.
  bool take_space_shortage(std::uint64_t base_index) { return std::exchange(full_base_index_, {}) >= base_index; }

  // Why the oldest pending write failed.
  const std::optional<Error>& get_error() const { return error_; }
  std::size_t get_pending_bytes() const { return pending_bytes_; }
  Duration get_pending_duration() const;
  bool is_stalled() const { return get_pending_duration() >= kMinStallDuration; }
  bool can_write() const { return !error_ && !is_stalled(); }
  // A moving average of the last few syncs, or the age of the pending one if that is more.
  Duration get_recent_sync_duration() const { return std::max(mean_sync_duration_, get_pending_duration()); }
  // For each sync, how long its oldest write was pending.
  const LatencyHistogram& get_sync_latency() const { return sync_latency_; }

 private:
  static constexpr Duration kMinStallDuration = 1s;

  struct EnableMarker {};
  struct Append {
    std::vector<LogRecordPtr> records;
    CommitPoint commit_point;
  };
  using Operation = std::variant<Append, proto::LogState, EnableMarker>;

  struct PendingOperation {
    Instant start_time;
    std::size_t bytes;
    std::vector<Task> callbacks;
  };

  void submit_operation(Operation operation, std::size_t bytes);
  void handle_progress(std::size_t completed_count, std::optional<Error> error);
  // On any loop. `base_index` is trimmed_index_ before the operation.
  void report_space_shortage(const Result<void>& result, std::uint64_t base_index);
  // On the writer's loop.
  void execute_operations();
  Result<std::size_t> execute_next_operations();
  Result<void> execute_trim();
  Result<void> write_state(proto::LogState state);
  // On the background loop.
  void prepare_segment();

  EventLoop& loop_;
  EventLoop& writer_loop_;
  EventLoop& reader_loop_;
  EventLoop& background_loop_;
  std::unique_ptr<LogStorage> storage_;

  std::deque<PendingOperation> pending_;
  std::size_t pending_bytes_ = 0;
  std::optional<Error> error_;
  std::optional<std::uint64_t> full_base_index_;
  LatencyHistogram sync_latency_;
  Duration mean_sync_duration_{};

  std::atomic<std::uint64_t> trimmed_index_;  // The segments that end at or before it are released.

  // Owned by the writer's loop.
  RestartMarker marker_;
  std::uint64_t incarnation_;
  bool is_marker_enabled_;
  proto::LogState saved_state_;
  std::optional<proto::LogBase> trim_base_;  // Of the pending trim.
  std::deque<Operation> operations_;
  std::size_t unreported_count_ = 0;
  bool has_appended_ = false;
  std::unique_ptr<Timer> write_timer_;

  std::unique_ptr<Timer> prepare_timer_;
};

}  // namespace tillerkv
