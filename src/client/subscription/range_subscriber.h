#pragma once

#include <deque>
#include <map>
#include <memory>

#include "client/connection/node_connections.h"
#include "client/subscription/range_queue.h"
#include "protocol/subscriptions.h"

namespace tillerkv::client {

class ClientCore;

// Subscribes to ranges through the active node, in paced batches, and tracks the stream that serves each subscription.
class RangeSubscriber {
 public:
  class Listener {
   public:
    // `write` is inside the bounds of `range`.
    virtual void handle_write(RangeState& range, const SubscribedWrite& write) = 0;
    // Called before a subscription counts as confirmed: the writes through `version` will not arrive.
    virtual void handle_gap(RangeState& range, Version version) = 0;
    // All subscriptions of `range` are confirmed.
    virtual void handle_confirmation(RangeState& range) = 0;
    // A subscription has ended, or must be replaced because of new split_keys. This must call cancel_subscriptions.
    virtual void handle_interruption(RangeState& range, bool is_failure) = 0;

   protected:
    ~Listener() = default;
  };

  RangeSubscriber(ClientCore& core, RangeTable& ranges, Listener& listener);

  bool has_work() const;
  // Does a bounded part of the work.
  void run_step();
  void enqueue_range(const RangeState& range) { queue_.push_range(range); }
  void cancel_subscriptions(RangeState& range);
  // Asks the current streams of `range` for an update at `version`.
  void request_version(const RangeState& range, Version version);
  Result<void> handle_reply(ConnectionId connection_id, const proto::SubscriptionReply& reply);

 private:
  using Stream = SubscriptionStream;

  NodeConnections& get_connections() const;
  // Returns null unless `stream` serves the subscription `id`.
  RangeState* find_range(const Stream& stream, std::uint64_t id) const;
  void detach_subscription(const RangeSubscription& subscription);
  // Ends all streams if another connection has become active.
  void follow_active_connection();
  void interrupt_ended_ranges();
  bool can_subscribe() const;
  void send_subscriptions();
  void send_cancellations();
  void send_version_requests();
  void handle_routes(const proto::SubscriptionRoutes& routes);
  // Lets the NodeSelector check whether the active node can read `range`. An idle client has no other request to fail.
  void report_failure(const RangeState& range) const;
  void handle_split(const proto::SubscriptionRoutes::Split& split);
  Result<void> handle_update(Stream& stream, const proto::StreamUpdate& update, Version version);
  void confirm_subscription(RangeState& range, std::uint64_t id);

  ClientCore& core_;
  RangeTable& ranges_;
  Listener& listener_;
  RangeQueue queue_;
  ConnectionId connection_id_ = 0;
  std::unique_ptr<Stream> unrouted_ = std::make_unique<Stream>();  // The node has not yet named their streams.
  std::map<std::uint64_t, std::unique_ptr<Stream>> streams_;
  // Their versions stand still, and their ranges are interrupted in steps.
  std::deque<std::unique_ptr<Stream>> ended_streams_;
  std::size_t unconfirmed_count_ = 0;
  std::size_t unanswered_request_count_ = 0;
  bool has_cancellations_ = false;
  bool has_version_requests_ = false;
};

}  // namespace tillerkv::client
