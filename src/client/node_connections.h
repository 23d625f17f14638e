#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "protocol/channel.h"
#include "tillerkv/database.h"

namespace tillerkv::client {

// Never reused. 0: none.
using ConnectionId = std::uint64_t;

// Parses "host:port,host:port,..." and removes duplicates.
Result<std::vector<std::string>> parse_addresses(std::string_view text);

// Keeps one active connection to a node: to the first address if it answers, otherwise to another given or discovered
// one. A connection that is replaced while it works stays open until its requests have ended.
class NodeConnections {
 public:
  // `close` may be called inside a handler.
  struct Handlers {
    std::function<void()> handle_activation;
    std::function<Result<void>(ConnectionId, proto::Message&)> handle_reply;
    std::function<void(ConnectionId)> handle_loss;
    // Every address has refused this client, for a reason that waiting does not remove.
    std::function<void(const Error&)> handle_refusal;
  };

  // `owner` owns this object, and is kept alive while a handler runs.
  NodeConnections(EventLoop& loop, std::weak_ptr<void> owner, std::vector<std::string> addresses,
                  const ConnectOptions& options, Handlers handlers);

  ConnectionId get_active_id() const { return active_id_; }
  // These two require an active connection.
  std::size_t get_queued_bytes() const { return active_->channel->get_queued_bytes(); }
  void send_message(const proto::Message& message) { active_->channel->send_message(message); }
  // Sends on the active connection, which then stays open until the matching finish_request.
  void send_request(const proto::Message& message);
  void finish_request(ConnectionId id);
  // Sends `cancellation` on connection `id`, if it is open, and finishes one request.
  void cancel_request(ConnectionId id, const proto::Message& cancellation);

  // Looks for another node, if `id` is active and was not activated just now.
  void report_unhealthy(ConnectionId id);
  // Returns why the addresses did not answer.
  std::string describe_failures() const;
  void close();

 private:
  struct Entry {
    std::unique_ptr<Channel> channel;
    std::string address;
    Instant start_time;
    Duration idle_timeout{};
    std::size_t request_count = 0;
  };

  void open_candidate();
  void handle_open(ConnectionId id);
  Result<void> handle_message(ConnectionId id, proto::Message& message);
  void handle_close(ConnectionId id, const Error& error);
  void update_addresses(const proto::NodeList& nodes);
  void schedule_return();
  void reset_timeouts_if_stable(const Entry& entry);
  bool is_refused_everywhere() const;

  EventLoop& loop_;
  std::weak_ptr<void> owner_;
  Handlers handlers_;
  Identity identity_;
  Duration idle_timeout_;
  // The given addresses, then the discovered ones in random order.
  std::vector<std::string> addresses_;
  std::size_t given_address_count_;
  std::map<std::string, Error> last_errors_;

  std::map<ConnectionId, Entry> entries_;
  ConnectionId last_id_ = 0;
  ConnectionId active_id_ = 0;
  Entry* active_ = nullptr;
  ConnectionId candidate_id_ = 0;  // In its handshake; becomes active when it opens.
  std::size_t next_address_index_ = 0;
  std::size_t remaining_candidate_count_ = 0;  // Limits the search while a connection is active.
  std::size_t failure_count_ = 0;
  std::size_t timeout_count_ = 0;
  Instant earliest_return_time_;
  std::unique_ptr<Timer> reconnect_timer_;
  std::unique_ptr<Timer> return_timer_;
};

}  // namespace tillerkv::client
