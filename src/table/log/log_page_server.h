#pragma once

#include <functional>
#include <list>

#include "protocol/channel_server.h"
#include "protocol/log_record.h"
#include "protocol/record_splitter.h"

namespace tillerkv {

// Answers LogPageRequest on a thread of its own. It works in rounds, in which the requests near one version share one
// load of records and one pass over their keys. The log's thread only copies pointers, for one load at a time, so no
// number of consumers delays an append. See journal/change-feed.md.
class LogPageServer {
 public:
  struct Chunk {
    // Consecutive committed records, from the first above the requested version. Empty if there is none.
    Result<std::vector<LogRecordPtr>> records;
    RecordHeader newest_committed;
  };
  using ChunkCallback = std::move_only_function<void(Chunk)>;
  // Runs on the log's loop, and calls its callback there.
  using ChunkLoader = std::function<void(Version after_version, ChunkCallback)>;

  LogPageServer(Host& host, EventLoop& log_loop, const Identity& identity, ChunkLoader load_chunk);

  // Call on the log's loop when the commit index has advanced.
  void notify_commit();

 private:
  struct Request {
    ChannelId channel_id;
    RecordFilter filter;
    Version until_version;
    Instant reply_time;         // An empty page waits until then.
    proto::LogPageReply reply;  // Its version is the cursor of the scan.
    bool is_due = false;        // The current round has yet to load its records.
    bool is_scanned = false;    // Some round has loaded them.
  };

  Result<void> handle_message(ChannelId id, const proto::Message& message);
  void schedule_round();
  void start_round();
  void load_next_chunk();
  void handle_chunk(Version after_version, const Chunk& chunk);
  static void fill_pages(std::span<Request* const> requests, std::span<const LogRecordPtr> records);
  void send_finished_pages();

  // On the log's loop.
  EventLoop& log_loop_;
  ChunkLoader load_chunk_;
  bool needs_commit_notification_ = false;

  EventLoop& loop_;
  std::list<Request> requests_;  // In order of arrival.
  bool is_in_round_ = false;
  bool needs_round_ = false;
  Instant next_round_time_;
  std::unique_ptr<Timer> round_timer_;
  std::unique_ptr<Timer> reply_timer_;
  ChannelServer channels_;
};

}  // namespace tillerkv
