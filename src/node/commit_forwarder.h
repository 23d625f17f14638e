#pragma once

#include <array>
#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "node/backlog_model.h"
#include "node/outcome_lookup.h"
#include "node/point_authenticator.h"
#include "node/recent_renewals.h"
#include "node/reservation_owners.h"
#include "node/send_window.h"
#include "node/validation_scheduler.h"
#include "protocol/channel_server.h"
#include "protocol/commit_encoding.h"
#include "protocol/connection_budget.h"
#include "protocol/conversions.h"
#include "protocol/latency_histogram.h"

namespace tillerkv {

// Owns a node's requests to the leader: sends them in batches within the leader's credits, holds them through an
// election, and resends them, oldest first, when the route changes. There is no per-request retry timer.
class CommitForwarder {
 public:
  // Delivers a Message with an encoded_commit, a credit_demand or a node_heartbeat, without calling back into the
  // forwarder's other methods. `connection_id` is that of ListedRequest.
  using Sender = std::function<void(const proto::Message&, std::uint32_t connection_id)>;

  // `known_point` is the node's; replies advance and carry it.
  CommitForwarder(EventLoop& loop, RowReader& rows, CommitPoint& known_point, PointAuthenticator& authenticator);

  // Sends one reply to channel `id` of `channels`, within the request's timeout or 10 s. `message` is an
  // encoded_commit with a valid header. Its body is passed on unread.
  void submit_request(const ChannelServer& channels, ChannelId id, proto::Message message);
  void handle_reply(proto::CommitReply& reply);
  void handle_replies(proto::ReplyBatch& batch);

  // Replaces the route, which is absent if `sender` is empty. All unanswered requests are sent again.
  void set_route(Sender sender);
  // The same for a new path to the same leader.
  void resend_requests();
  void set_limits(const proto::Announcement& announcement, bool is_proxied);
  // `message` has a node_heartbeat. Drops it if there is no route.
  void forward_heartbeat(const proto::Message& message);

  // False if the commit of one more transaction, after `starting_count` others, would only wait here while its snapshot
  // ages, or would take longer than `max_delay`.
  bool can_start_transaction(std::size_t starting_count, Duration max_delay) const;
  void record_transaction_start();
  // Counts transactions that will need credits, but have no commit yet, in the next report of this node's demand.
  void report_waiting_transactions(std::size_t count);
  std::size_t get_held_count() const;
  std::size_t get_in_flight_bytes() const;
  std::size_t get_waiting_transaction_count() const { return waiting_transaction_count_; }
  void describe_forwarder(proto::NodeStatus& status) const;

 private:
  // Requests keep their order within a class (validations only within a connection), and wait for no request of another
  // class.
  enum class RequestClass {
    control,     // Probes, renewals of owner leases and membership changes. They need no credit, and are sent at once.
    validation,  // Outside a session.
    urgent_activation,
    bulk_activation,
    commit,  // All others.
  };
  static constexpr ConnectionBudget::Usage kMaxHeldCommits{.count = 65'536, .bytes = std::size_t{256} << 20};
  struct Queue {
    std::deque<std::uint64_t> unsent_ids;  // May include those of answered requests.
    SendWindow window;
    // Each class but `commit` has half of its limit.
    ConnectionBudget budget{{.count = kMaxHeldCommits.count / 2, .bytes = kMaxHeldCommits.bytes / 2}};
  };
  struct Entry {
    const ChannelServer* channels;
    ChannelId channel_id;
    CommitHeader header;  // With the sender's ID.
    proto::Message message;
    std::size_t bytes;
    Instant arrival_time;
    Instant deadline;
    Instant credit_deadline;  // Until then, the request keeps its credit if it expires in flight.
    bool has_reads;
    RequestClass request_class;
    bool is_in_flight = false;  // On the present route.
    bool was_forwarded = false;
    // The sender has its refusal. The entry keeps its credit, because the leader still has the request.
    bool is_abandoned = false;
    Instant send_time{};
    std::size_t backlog_count = 0;  // In flight at send_time.
  };

  RequestClass classify_request(ChannelId id, const CommitHeader& header) const;
  void activate_validation(std::uint64_t id);
  auto& get_queue(this auto& self, RequestClass request_class) {
    return self.queues_[std::to_underlying(request_class)];
  }
  Entry* find_entry(std::uint64_t id) const;
  bool can_commit() const { return !write_error_ || accepts_deletions_; }
  bool can_send_request(RequestClass request_class) const;
  bool try_send_message(const proto::Message& message) const;
  void requeue_requests();
  void schedule_send();
  void send_requests();
  void send_batch(RequestClass request_class, Instant now);
  void send_request(Entry& entry, Instant now);
  void send_demand();
  void handle_tick();
  void expire_request(std::uint64_t id, Entry& entry);
  // Refuses a request that no leader can decide now, unless its outcome is stored.
  void answer_without_leader(const Entry& entry, const Error& error);
  void refuse_excess_request(const Entry& entry);
  void refuse_request(const Entry& entry, const Error& error, Duration min_retry_delay = {});
  void send_reply(const Entry& entry, proto::Message& message);
  std::unique_ptr<Entry> take_entry(std::uint64_t id);

  EventLoop& loop_;
  CommitPoint& known_point_;
  PointAuthenticator& authenticator_;
  OutcomeLookup outcomes_;
  std::size_t lookup_count_ = 0;
  std::size_t lookup_bytes_ = 0;
  Sender sender_;
  std::size_t credit_bytes_ = 0;
  std::size_t backlog_limit_ = 0;  // The most recent credit count above 0.
  std::optional<Error> write_error_;
  bool accepts_deletions_ = false;
  BacklogModel backlog_model_;
  RecentRenewals recent_renewals_;
  ReservationOwners reservation_owners_{loop_, std::bind_front(&CommitForwarder::try_send_message, this)};
  bool has_sent_heartbeat_ = false;  // In this iteration of the loop.
  Instant transaction_start_time_;   // The last one.
  Instant commit_send_time_;         // The last one in RequestClass::commit.
  proto::Message reply_message_;     // Reused, which saves an allocation for each reply.

  // By ID, from first_id_; null once answered.
  std::deque<std::unique_ptr<Entry>> entries_;
  std::uint64_t first_id_ = 1;
  std::array<Queue, 5> queues_;  // By RequestClass.
  ValidationScheduler validation_scheduler_{std::bind_front(&CommitForwarder::activate_validation, this)};
  // Other requests never waited for admission, so counting them could starve the transactions that do.
  std::size_t held_with_reads_count_ = 0;
  std::size_t commits_since_start_ = 0;  // With reads, since the last record_transaction_start.
  std::size_t waiting_transaction_count_ = 0;
  std::unique_ptr<Timer> send_timer_;
  std::unique_ptr<Timer> batch_timer_;
  std::unique_ptr<Timer> tick_timer_;

  LatencyHistogram hold_latency_;
  LatencyHistogram commit_latency_;
  std::uint64_t submitted_count_ = 0;
  std::uint64_t sent_count_ = 0;
  std::uint64_t batch_count_ = 0;
  std::uint64_t refused_count_ = 0;
};

}  // namespace tillerkv
