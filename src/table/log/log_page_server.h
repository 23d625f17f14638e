#pragma once

#include <array>
#include <functional>
#include <list>
#include <optional>

#include "common/restore_state.h"
#include "protocol/channel_server.h"
#include "protocol/log_record.h"
#include "protocol/record_splitter.h"

namespace tillerkv {

// Answers LogPageRequest on a thread of its own. It works in rounds, in which the requests near one version share one
// load of records and one pass over their keys. The log's thread only copies pointers, for one load at a time, so no
// number of consumers delays an append. The RequestClasses take turns with two loads each, so no number of requests in
// one class starves another. See journal/change-feed.md.
class LogPageServer {
 public:
  struct Chunk {
    // Consecutive committed records, from the first above the requested version. Empty if there is none.
    Result<std::vector<LogRecordPtr>> records;
    RecordHeader newest_committed;
    RestoreState restore;  // At newest_committed. That of a node can be older.
  };
  using ChunkCallback = std::move_only_function<void(Chunk)>;
  // Runs on the log's loop, and calls its callback there.
  using ChunkLoader = std::function<void(Version after_version, ChunkCallback)>;

  LogPageServer(Host& host, EventLoop& log_loop, const Identity& identity, ChunkLoader load_chunk);

  // Call on the log's loop when the commit index has advanced.
  void notify_commit();

 private:
  enum class RequestClass : std::uint8_t {
    system,  // The range includes system rows: an archive or a restore.
    recent,  // The cursor is at most one or two seconds old.
    old,
  };
  // One load of a round. The lowest cursor overtakes the others, so that all share one pass over the log.
  struct Step {
    RequestClass request_class;
    bool selects_lowest_cursor;  // Otherwise, it selects the request that has waited longest.
  };
  static constexpr std::array<Step, 6> kRoundSteps{{{RequestClass::system, true},
                                                    {RequestClass::recent, true},
                                                    {RequestClass::old, true},
                                                    {RequestClass::system, false},
                                                    {RequestClass::recent, false},
                                                    {RequestClass::old, false}}};

  struct Request {
    ChannelId channel_id;
    RecordFilter filter;
    Version until_version;
    Instant reply_time;         // An empty page waits until then.
    proto::LogPageReply reply;  // Its version is the cursor of the scan.
    RequestClass request_class = RequestClass::old;
    bool is_due = false;      // The current round has yet to load its records.
    bool is_scanned = false;  // Some round has loaded them.
  };

  Result<void> handle_message(ChannelId id, const proto::Message& message);
  void schedule_round();
  void start_round();
  RequestClass classify_request(const Request& request) const;
  // Returns nothing if no request of the step's class is due.
  std::optional<Version> select_cursor(const Step& step) const;
  void load_next_chunk();
  void handle_chunk(RequestClass request_class, Version after_version, const Chunk& chunk);
  static void fill_pages(std::span<Request* const> requests, std::span<const LogRecordPtr> records);
  void send_finished_pages();

  // On the log's loop.
  EventLoop& log_loop_;
  ChunkLoader load_chunk_;
  bool needs_commit_notification_ = false;

  EventLoop& loop_;
  std::list<Request> requests_;  // By the time of their arrival or last scan.
  std::size_t step_index_ = 0;   // In kRoundSteps.
  // Two samples of the newest committed version, at least kRecentInterval apart.
  Version recent_version_ = 0;
  Version sampled_version_ = 0;
  Instant sample_time_;
  bool is_in_round_ = false;
  bool needs_round_ = false;
  Instant next_round_time_;
  std::unique_ptr<Timer> round_timer_;
  std::unique_ptr<Timer> reply_timer_;
  ChannelServer channels_;
};

}  // namespace tillerkv
