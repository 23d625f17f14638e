#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <optional>
#include <unordered_map>

#include "client/connection/node_monitor.h"
#include "client/connection/node_selector.h"
#include "client/connection/pin_sender.h"
#include "client/counters.h"
#include "client/delay_queue.h"
#include "client/session/reply_prefetcher.h"
#include "protocol/conversions.h"

namespace tillerkv::client {

class RangeCache;
class WatchSet;

struct Response {
  proto::Message& request;
  // The reply that ended the request. Null only with an error.
  proto::Message* reply;
  std::optional<Error> error;
  // Some copy was written to a connection, and no reply said that the node had not forwarded it.
  bool may_have_committed;
};

// Delivers read, commit and log page requests to a node. Sends the same request again after a lost connection or a
// refusal, until it has a final reply or its deadline has passed.
class RequestDispatcher {
 public:
  using Callback = std::move_only_function<void(Response&)>;

  // `owner` owns this object and `delays`, and is kept alive while callbacks run.
  // `parent` is null, or the dispatcher from before a fork, whose commit point this one inherits.
  RequestDispatcher(EventLoop& loop, const std::weak_ptr<void>& owner, DelayQueue& delays, Counters& counters,
                    WatchSet& watches, RangeCache& range_cache, std::vector<std::string> addresses,
                    const ConnectOptions& options, const RequestDispatcher* parent);

  // Sets the request's id, timeout_ms and known_point. Calls `callback` exactly once: before returning if the
  // dispatcher is closed or full. Returns the request's ID, or then 0.
  std::uint64_t submit_request(proto::Message message, Instant deadline, Callback callback);
  // Ends the request with ErrorCode::cancelled, unless it has ended. A copy that was sent may still take effect.
  void cancel_request(std::uint64_t id);
  // Of the newest commit point that this client has received. Callable from any thread.
  Version get_known_version() const { return known_version_.load(std::memory_order_relaxed); }
  // Returns where to add the other objects that the callback of request `id` needs.
  ReplyPrefetcher& prefetch_for_reply(std::uint64_t id, const std::shared_ptr<PipelineCall>& call);
  PinSender& get_pins() { return pins_; }
  NodeConnections& get_connections() { return connections_; }
  NodeSelector& get_selector() { return selector_; }
  // Ends all requests with ErrorCode::closed.
  void close();

 private:
  struct Request {
    proto::Message message;
    Callback callback;
    Instant deadline;
    // The node's timeout ends here, so that its refusal arrives before the deadline.
    Instant node_deadline;
    std::size_t payload_bytes = 0;
    ConnectionId connection_id = 0;  // Of the copy that awaits a reply.
    Instant send_time{};             // Of that copy.
    std::uint32_t send_count = 0;
    bool may_have_committed = false;  // By the copies that no longer await a reply.
    std::unique_ptr<Error> last_refusal;
  };

  void advance_known_point(const proto::CommitPoint& point);
  void enqueue_request(std::uint64_t id);
  void send_queued_requests();
  void send_request(std::uint64_t id, Request& request);
  static bool can_hedge(const Request& request);
  void send_hedges();
  void send_hedge(const Request& request);
  Result<void> handle_reply(ConnectionId connection_id, proto::Message& message);
  Result<void> handle_log_page(ConnectionId connection_id, proto::Message& message);
  void handle_error_reply(std::uint64_t id, Request& request, proto::Message& reply, const proto::Error& wire_error);
  bool should_resend(const Request& request, ErrorCode code) const;
  void handle_activation();
  void requeue_requests(const std::vector<std::uint64_t>& ids);
  void handle_loss(ConnectionId connection_id);
  bool is_late(const Request& request, Instant now) const;
  void report_success(const Request& request, ConnectionId connection_id);
  void report_late_requests();
  void schedule_expiry(Instant time);
  void expire_requests();
  void fail_requests(const Error& error);
  void finish_request(std::uint64_t id, proto::Message* reply, std::optional<Error> error);
  // Returns the IDs of the requests that satisfy `predicate`, oldest first.
  template <typename Predicate>
  std::vector<std::uint64_t> select_requests(Predicate predicate) const;

  EventLoop& loop_;
  std::weak_ptr<void> owner_;
  DelayQueue& delays_;
  Counters& counters_;
  WatchSet& watches_;
  RangeCache& range_cache_;
  proto::CommitPoint known_point_;  // As received, with its tag.
  std::atomic<Version> known_version_ = known_point_.version();
  ForkSafeValue<proto::CommitPoint> inheritable_point_;
  NodeConnections connections_;
  NodeSelector selector_;
  NodeMonitor monitor_;
  PinSender pins_{loop_, connections_, selector_};
  // Not Abseil's map: Debian's static build of it cannot be linked into a shared library, such as a binding.
  std::unordered_map<std::uint64_t, Request> requests_;
  ReplyPrefetcher prefetcher_;
  std::size_t pending_bytes_ = 0;
  std::uint64_t last_id_ = 0;
  std::deque<std::uint64_t> unsent_ids_;
  Instant expiry_time_ = Instant::max();
  std::unique_ptr<Timer> expiry_timer_;
  std::unique_ptr<Timer> send_timer_;
  std::unique_ptr<Timer> delay_timer_;
  bool is_closed_ = false;
};

}  // namespace tillerkv::client
