#pragma once

#include <atomic>
#include <map>
#include <span>

#include "protocol/log_record.h"
#include "protocol/watch_quota.h"
#include "table/shard/shard_state.h"
#include "table/shard/watch_index.h"

namespace tillerkv {

// Serves Service::watch on its own loop: matches the applied records against the registered ranges. It never reads
// rows; the client compares them. See journal/watches.md.
class WatchNotifier {
 public:
  WatchNotifier(Host& host, EventLoop& loop, ShardState& state, const Identity& identity);

  // Called on the apply loop after it has stored the applied point of `records`. Without watches it loads one atomic.
  void publish_records(std::span<const LogRecordPtr> records);
  // Called on the apply loop after it publishes a point or a view. Ends the watches whose range was revoked.
  void notify_change();

 private:
  using Watches = std::map<WatchId, RegisteredWatch>;

  Result<void> handle_message(ChannelId channel_id, Channel& channel, proto::Message& message);
  Result<CommitPoint> register_watch(WatchId id, KeyRange range);
  void handle_close(ChannelId channel_id);
  void match_record(const LogRecord& record);
  // Ends the watches that are not inside `available` with `error`.
  void retain_watches(const AvailableRanges& available, const Error& error);
  Watches::iterator remove_watch(Watches::iterator entry);
  void send_reply(WatchId id, const Result<CommitPoint>& point, bool is_registered);

  EventLoop& loop_;
  ShardState& state_;
  ChannelServer server_;
  Watches watches_;
  WatchIndex index_;
  WatchQuota quota_ = WatchQuota::create_for_server();

  std::atomic<bool> has_watches_ = false;
  std::atomic<std::size_t> queued_bytes_ = 0;  // Of the records that are posted to the loop.
  std::atomic<bool> is_reset_posted_ = false;
  std::uint64_t notified_revocation_count_ = 0;  // Used only by the apply loop.
};

}  // namespace tillerkv
