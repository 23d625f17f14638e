#pragma once

#include "table/shard/repair/range_transfer.h"
#include "table/shard/shard_options.h"

namespace tillerkv {

// Fills the assigned ranges that are missing, with several RangeTransfers at a time and within the server's rate
// limits. Moves, rebuilds, catch-up after a log gap and repairs all end here. Runs on the apply loop.
class RangeCopier {
 public:
  struct Handlers {
    // A missing range, which ends at or before the end of its shard, is now available.
    std::function<void()> handle_range_copied;
    std::function<void(const Error&)> handle_write_error;
    std::function<bool(const KeyRange& shard)> is_copy_deferred;
  };

  RangeCopier(EventLoop& loop, EventLoop& worker_loop, ShardState& state, const ReplicaDiscovery& directory,
              PeerClient& peers, const ShardOptions& options, Handlers handlers);

  // Discards the transfers whose range is no longer assigned, and copies what `writer` is missing. Must follow each
  // change of the assigned or the missing ranges. A null `writer` discards all transfers, and must precede a gap or
  // another writer. Allowed inside a handler.
  void restart_copying(ShardWriter* writer);
  // Discards the transfers of the missing ranges that overlap `range`.
  void restart_range(const KeyRange& range);
  // A paused copier has no transfers.
  void set_paused(bool is_paused);
  // Must follow each ShardWriter::apply_records.
  void keep_records(std::span<const LogRecordPtr> records);
  // Returns the end of the rate limits' delay after the last received page. Failed requests do not extend it.
  Instant get_resume_time() const { return resume_time_; }

 private:
  // The copying of one missing range, by consecutive transfers.
  struct Job {
    KeyRange remaining;
    std::string begin;
    // The commit index at its start. The sources may have no version as old as the applied one before that.
    std::uint64_t start_index = 0;
    bool is_history_unreadable = false;
    std::shared_ptr<RangeTransfer> transfer;
    Duration charged_cost{};  // What the running step added to next_step_time_.
    // Set after a failure. Until then the job occupies its slot; then another range may take it.
    Instant release_time = Instant::max();
  };

  // Consecutive transfers that have found the history unreadable.
  struct HistoryFailures {
    Instant start_time;
    int count = 0;
  };

  void advance_jobs();
  void remove_staged_files();
  bool should_pause_steps() const;
  std::optional<Job> find_next_job();
  void start_step(Job& job);
  bool count_failure(const Job& job);
  void handle_step_end(RangeTransfer& transfer, std::size_t bytes, std::uint32_t row_count);

  EventLoop& loop_;
  ShardState& state_;
  const ReplicaDiscovery& directory_;
  PeerClient& peers_;
  StoreWorker worker_;
  ShardOptions options_;
  Handlers handlers_;
  ShardWriter* writer_ = nullptr;
  bool may_have_staged_files_ = true;
  bool is_paused_ = false;
  std::vector<Job> jobs_;
  std::map<std::string, HistoryFailures> history_failures_;  // By first key.
  int shard_cursor_ = 0;
  Instant next_step_time_;
  Instant resume_time_;
  Instant next_warning_time_;
  Duration last_step_cost_{};  // The time that the rate limits allot to the last step.
  // By how many bytes the copies are ahead of the log since flushes fell behind.
  std::uint64_t excess_bytes_ = 0;
  std::unique_ptr<Timer> timer_;
};

}  // namespace tillerkv
