#pragma once

#include <deque>
#include <map>
#include <memory>
#include <unordered_map>
#include <vector>

#include "protocol/channel_server.h"
#include "protocol/conversions.h"
#include "protocol/subscriptions.h"
#include "protocol/watch_quota.h"
#include "table/shard/available_ranges.h"
#include "table/shard/resume_checker.h"

namespace tillerkv {

// Sends the writes inside subscribed ranges to the nodes. A subscription that would miss a write is ended instead, in
// the same message or an earlier one. Runs on the loop of the WatchNotifier. See journal/subscriptions.md.
class SubscriptionPublisher {
 public:
  // Whenever the loop is idle, every write through `point` has been passed to add_write, and no later one.
  SubscriptionPublisher(EventLoop& loop, const ChannelServer& server, const ClusterContext& context,
                        const CommitPoint& point);

  bool has_streams() const { return !nodes_.empty(); }
  // Every write to `available` after `point` will be added, unless end_subscriptions is called for its keys first.
  Result<void> handle_request(ChannelId channel_id, const proto::SubscriptionRequest& request,
                              const AvailableRanges& available);
  void handle_close(ChannelId channel_id);

  void prefetch_paths(std::span<const std::string_view> keys) const { index_.prefetch_paths(keys); }
  // `end` is empty, unless `mutation` writes the range [mutation.key, end).
  void add_write(Version version, const Mutation& mutation, std::string_view end);
  // Call after `point` has advanced past the added writes.
  void handle_point_change();
  // Ends the subscriptions that overlap `range`.
  void end_subscriptions(const KeyRange& range);
  // Call after ending all subscriptions, when `point` has changed without its writes.
  void clear_history() { history_.clear_writes(point_.version); }

 private:
  struct Node;
  struct Stream;

  struct Registration : IndexedRange {
    std::uint64_t id = 0;
    Version version = 0;       // Only later writes are sent.
    Stream* stream = nullptr;  // Null once it is removed.
    bool is_indexed = true;
  };
  using Registrations = std::unordered_map<std::uint64_t, Registration>;

  struct Stream {
    std::uint64_t id = 0;
    Node* node = nullptr;
    proto::StreamUpdate* update = nullptr;  // In the node's unsent message.
    WatchQuota quota = WatchQuota::create_for_client();
    Registrations registrations;
  };

  struct Node {
    std::map<std::uint64_t, Stream> streams;
    proto::Message message;
    std::vector<Stream*> updated_streams;
    std::size_t write_bytes = 0;   // In `message`.
    std::size_t queued_bytes = 0;  // In the channel, before the last message.
    Instant send_time{};
    std::uint64_t sent_index = 0;  // Of the last point.
  };

  void add_subscription(ChannelId channel_id, Stream& stream, const Subscription& subscription,
                        const AvailableRanges& available);
  void confirm_subscription(Stream& stream, std::uint64_t id, bool is_resumed);
  void handle_check_result(const ResumeChecker::Check& check);
  void end_subscription(Registration& registration);
  void remove_subscription(Stream& stream, std::uint64_t id);
  void remove_stream(ChannelId channel_id, Stream& stream);
  // Takes a bounded number of removed registrations out of the index, because one event can remove all of them.
  void unindex_registrations();
  // Takes the removed registrations that overlap a write out of the index, so that no later write visits them.
  void unindex_matches(std::string_view begin, std::string_view end);
  proto::StreamUpdate& get_update(Stream& stream);
  void send_messages();

  EventLoop& loop_;
  const ChannelServer& server_;
  const ClusterContext& context_;
  const CommitPoint& point_;
  std::map<ChannelId, Node> nodes_;
  // By channel ID and stream ID: the version through which each new point updates that stream.
  std::map<std::pair<ChannelId, std::uint64_t>, Version> awaited_versions_;
  RangeIndex index_;
  std::deque<Registrations::node_type> removed_registrations_;
  std::vector<IndexedRange*> matches_;
  std::size_t match_count_ = 0;  // In this iteration of the loop.
  std::uint64_t registration_count_ = 0;
  WatchQuota quota_ = WatchQuota::create_for_subscriptions();
  WriteHistory history_;
  ResumeChecker checker_;
  bool has_large_message_ = false;
  bool is_send_scheduled_ = false;  // For an update, not only for the point.
  Instant send_time_{};
  int updated_node_count_ = 0;  // At send_time_.
  std::unique_ptr<Timer> send_timer_;
  std::unique_ptr<Timer> removal_timer_;
  std::unique_ptr<Timer> iteration_timer_;  // Resets match_count_.
};

}  // namespace tillerkv
