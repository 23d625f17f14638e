#pragma once

#include <atomic>
#include <functional>
#include <map>

#include "protocol/channel_server.h"
#include "table/shard/blocked_reads.h"
#include "table/shard/status_publisher.h"

namespace tillerkv {

// Serves the connections of one reader loop. A read that is ahead of the applied version waits.
// Reads run inline for one time slice in each loop iteration, and the rest are queued. However slow the reads are, the
// loop therefore keeps sending replies, keepalives and its status.
// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): wake_version_ has its own cache line.
class ShardReader {
 public:
  struct Handlers {
    // A read waits for this committed record.
    std::function<void(const CommitPoint&)> handle_commit_hint;
    StoreErrorHandler handle_store_error;
  };

  ShardReader(Host& host, EventLoop& loop, ShardState& state, const Identity& identity, int thread_count,
              Handlers handlers);

  // Called on the apply loop after it publishes a point or a view. Posts a task only if this reader needs one.
  void notify_change();
  // Calls `handle_status` on the reader's loop. Thread-safe.
  void collect_status(std::function<void(std::optional<proto::ShardStatus>)> handle_status);

 private:
  struct WaitingRead {
    Instant deadline;
    ReadQueue::Read read;
  };
  using WaitingReads = std::multimap<Version, WaitingRead>;

  Result<void> handle_message(ChannelId id, Channel& channel, proto::Message& message);
  void handle_read(ChannelId id, Channel& channel, proto::ReadRequest& request);
  // The `deadline` of these functions is that of a ReadQueue::Read.
  void schedule_read(ChannelId id, Channel& channel, proto::ReadRequest& request, Instant deadline, Instant now);
  void serve_queued_reads();
  void serve_read(ChannelId id, Channel& channel, proto::ReadRequest& request, Instant deadline, Instant now);
  void serve_unblocked_read(Channel& channel, ReadQueue::Read& read);
  void refuse_expired_read(Channel& channel, const proto::ReadRequest& request);
  void wait_for_version(ChannelId id, Channel& channel, proto::ReadRequest& request, Instant deadline, Instant now);
  // Replies and returns true, unless the version of `request` is not applied yet.
  bool try_read(Channel& channel, const proto::ReadRequest& request);
  Result<void> read_version(const proto::ReadRequest& request, const CommitPoint& applied_point,
                            proto::ReadReply& reply);
  void send_error(Channel& channel, const proto::ReadRequest& request, Error error);
  void refresh_view();
  Result<void> read_rows(const proto::ReadRequest& request, proto::ReadReply& reply);
  void sample_load(const proto::ReadRequest& request, const proto::ReadReply& reply);
  bool is_committed(const proto::ReadRequest& request) const;
  void resume_reads();
  void schedule_expiry(Instant deadline, Instant now);
  void expire_reads();
  ReadQueue::Read remove_waiting(WaitingReads::iterator entry);

  static constexpr Version kNoVersion = ~Version{0};

  EventLoop& loop_;
  ShardState& state_;
  Handlers handlers_;
  ChannelServer server_;
  StatusPublisher status_publisher_;
  int thread_count_;
  LoadSampler::Selector load_selector_;
  LoadSampler::Selector timing_selector_{loop_};
  ShardViewPtr view_;
  std::uint64_t view_generation_ = 0;
  proto::Message reply_message_;  // Reused, to keep its buffers.
  WaitingReads waiting_reads_;    // By the version that they wait for.
  std::size_t waiting_bytes_ = 0;
  Instant expiry_time_ = Instant::max();  // Of expiry_timer_.
  std::unique_ptr<Timer> expiry_timer_;
  ReadQueue queue_;
  BlockedReads blocked_reads_{loop_, server_, std::bind_front(&ShardReader::serve_unblocked_read, this)};
  Instant inline_end_time_;
  // Runs at the end of each loop iteration that had a read.
  std::unique_ptr<Timer> queue_timer_;

  // The lowest version that a read waits for. The apply loop resets it when it posts resume_reads.
  alignas(ShardState::kCacheLineBytes) std::atomic<Version> wake_version_ = kNoVersion;
  std::uint64_t notified_revocation_count_ = 0;  // Used only by the apply loop.
};

}  // namespace tillerkv
