#pragma once

#include <deque>

#include "archive/writer/archive_writer.h"
#include "archive/writer/time_tracker.h"
#include "client/feed/log_page.h"
#include "import/transfer.h"

namespace tillerkv {

// Buffers the cluster's log between two writes of the archive. Each method is called repeatedly by a thread of its own,
// so a slow target delays no read of the log.
class LogReceiver {
 public:
  LogReceiver(Database database, const TransferOptions& options, ArchiveWriter& writer);

  bool needs_flush();
  // Returns false if the buffer must be flushed first.
  Result<bool> receive_page();
  // Notes the cluster's current version and time. They prove, once the log has reached that version, that the archive
  // is complete through that time, even if the cluster is idle.
  Result<void> sample_version();
  // Returns the versions that the cluster's log no longer held, if there are any. It must not be called after it has
  // failed.
  Result<std::optional<LogInterval>> flush_buffer();
  // Returns a time before which no commit above the flushed `version` was acknowledged, if it is later than the last
  // result. Only for the thread of flush_buffer.
  std::optional<Instant> take_completion_time(Version version);

 private:
  // Returns whether the page, which was requested at `connection_count`, is of the archive's history. Otherwise it must
  // be read again. The check needs a leader only after a reconnection, an election or an empty batch.
  Result<bool> check_page_history(const client::LogPage& page, std::uint64_t connection_count);

  Database database_;
  const TransferOptions& options_;
  client::RawClient client_;
  ArchiveWriter& writer_;
  std::mutex sample_mutex_;                                    // Orders the samples.
  std::atomic<std::uint64_t> confirmed_connection_count_ = 0;  // At the start of the last sample.
  std::deque<ClockSample> flushed_samples_;

  std::mutex mutex_;
  LogFileBuilder buffer_;
  Result<void> buffer_result_;
  Version last_version_ = 0;     // Of the buffer.
  Version skipped_version_ = 0;  // Unless 0, the log is unreadable from last_version_ through it.
  TimeTracker times_;
  std::deque<ClockSample> samples_;
};

}  // namespace tillerkv
