#pragma once

#include <deque>

#include "archive/writer/archive_writer.h"
#include "client/raw_client.h"

namespace tillerkv {

// Buffers the cluster's log between two writes of the archive. Each method is called repeatedly by a thread of its own,
// so a slow target delays no read of the log.
class LogReceiver {
 public:
  LogReceiver(client::RawClient client, ArchiveWriter& writer);

  bool needs_flush();
  // Returns false if the buffer must be flushed first.
  Result<bool> receive_page();
  // Notes the cluster's current version. It proves, once the log has reached it, that the archive is complete through
  // the present time, even if the cluster is idle.
  Result<void> sample_version();
  // Returns the versions that the cluster's log no longer held, if there are any. It must not be called after it has
  // failed.
  Result<std::optional<LogInterval>> flush_buffer();

 private:
  struct Sample {
    Version version;
    std::uint64_t time_ms;
  };

  client::RawClient client_;
  ArchiveWriter& writer_;

  std::mutex mutex_;
  LogFileBuilder buffer_;
  Result<void> buffer_result_;
  Version last_version_ = 0;  // Of the buffer.
  std::uint64_t last_time_ms_ = 0;
  Version skipped_version_ = 0;  // Unless 0, the log is unreadable from last_version_ through it.
  std::deque<Sample> samples_;
};

}  // namespace tillerkv
