#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <mutex>
#include <span>
#include <variant>

#include "protocol/log_record.h"
#include "protocol/watch_quota.h"
#include "table/shard/shard_state.h"
#include "table/shard/subscription_publisher.h"

namespace tillerkv {

// Serves Service::watch on its own loop: matches the applied records against the ranges of watches and subscriptions.
// It never reads rows. See journal/watches.md.
class WatchNotifier {
 public:
  WatchNotifier(Host& host, EventLoop& loop, ShardState& state, const Identity& identity);

  // These three are called on the apply loop, and never wait for this one.

  // Call after applying `records`.
  void publish_records(std::span<const LogRecordPtr> records);
  // Call when the next record follows `point`, and not the previous record.
  void publish_restart(const CommitPoint& point);
  // Call after publishing a point or a view. Ends the registrations whose range was revoked.
  void notify_change();

 private:
  using WatchId = std::pair<ChannelId, std::uint64_t>;

  struct Watch : IndexedRange {
    WatchId id;
    std::shared_ptr<const Result<CommitPoint>> result;  // Set once it has ended and left the index.
  };
  using Watches = std::map<WatchId, Watch>;

  struct Revocation {
    std::uint64_t count;
    AvailableRanges remaining;
  };
  using Event = std::variant<LogRecordPtr, CommitPoint, Revocation>;

  // Called on the apply loop. wake_loop requires mutex_.
  void push_event(Event event);
  void wake_loop();

  void handle_events();
  void handle_event(const LogRecordPtr& record);
  void handle_event(const CommitPoint& restart_point);
  void handle_event(const Revocation& revocation);
  // `point` is that of the record.
  void match_write(Version version, const Mutation& mutation, const Result<CommitPoint>& point);
  void end_registrations(const KeyRange& range, const Error& error);
  // Handles the queued events. Every later write to the returned view's ranges will be matched, or revoked first.
  ShardViewPtr synchronize_view();

  Result<void> handle_message(ChannelId channel_id, Channel& channel, proto::Message& message);
  Result<void> handle_watch_request(ChannelId channel_id, const proto::WatchRequest& request);
  Result<CommitPoint> register_watch(WatchId id, KeyRange range);
  void handle_close(ChannelId channel_id);
  // Ends the watches that overlap [begin, end), or contain `begin` if `end` is empty.
  void end_watches(std::string_view begin, std::string_view end, const Result<CommitPoint>& result);
  // Sends a bounded number of results, because one write can end all watches.
  void report_ended_watches();
  Watches::iterator remove_watch(Watches::iterator entry);
  void send_reply(WatchId id, const Result<CommitPoint>& point, bool is_registered);

  EventLoop& loop_;
  ShardState& state_;
  ChannelServer server_;
  CommitPoint point_;  // Of the last matched record.
  std::uint64_t revocation_count_ = 0;
  Watches watches_;
  RangeIndex index_;
  std::deque<WatchId> ended_ids_;
  std::unique_ptr<Timer> report_timer_ = loop_.create_timer([this] { report_ended_watches(); });
  std::uint64_t registration_count_ = 0;
  WatchQuota quota_ = WatchQuota::create_for_server();
  SubscriptionPublisher subscriptions_;

  std::mutex mutex_;  // Guards the next three.
  std::vector<Event> events_;
  std::size_t queued_bytes_ = 0;
  bool is_wakeup_posted_ = false;
  // While it is false, records only enter the write history, and may wait until many are queued.
  std::atomic<bool> has_registrations_ = false;
  std::uint64_t notified_revocation_count_ = 0;  // Used only by the apply loop.
};

}  // namespace tillerkv
