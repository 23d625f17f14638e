#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "client/connection/fork_safe_value.h"
#include "protocol/channel.h"
#include "tillerkv/database.h"

namespace tillerkv::client {

// Never reused. 0: none.
using ConnectionId = std::uint64_t;

// Parses "host:port,host:port,..." and removes duplicates.
Result<std::vector<std::string>> parse_addresses(std::string_view text);

// Keeps one active connection to a node: to the first address if it answers, otherwise to another given or discovered
// one. A spare is a further connection, which becomes active only on request.
class NodeConnections {
 public:
  // `close` may be called inside a handler.
  struct Handlers {
    std::function<void()> handle_activation;
    // The active node owes a reply.
    std::function<void()> handle_sent_request;
    // The active node has answered ping `ping_id`, or with 0 a request or a part of one.
    std::function<void(std::uint64_t ping_id)> handle_answer;
    std::function<Result<void>(ConnectionId, proto::Message&)> handle_reply;
    std::function<void(ConnectionId)> handle_loss;
    // Every address has refused this client, for a reason that waiting does not remove.
    std::function<void(const Error&)> handle_refusal;
  };

  // `owner` owns this object, and is kept alive while a handler runs. Each handshake reports `known_point`.
  // `parent` is null, or the object from before a fork, whose cluster and discovered addresses this one inherits.
  NodeConnections(EventLoop& loop, std::weak_ptr<void> owner, std::vector<std::string> addresses,
                  const ConnectOptions& options, const proto::CommitPoint& known_point, const NodeConnections* parent,
                  Handlers handlers);

  ConnectionId get_active_id() const { return active_id_; }
  // These five require an active connection.
  bool is_active_address_listed() const;  // As the advertised address of a node.
  const std::string& get_active_address() const { return active_->address; }
  bool take_transfer_progress() { return active_->channel->take_transfer_progress(); }
  std::size_t get_queued_bytes() const { return active_->channel->get_queued_bytes(); }
  bool is_first_address_active() const { return active_->address == addresses_.front(); }
  // Does nothing if connection `id` has closed.
  void send_message(ConnectionId id, const proto::Message& message);
  // Sends on the active connection, which then stays open until the matching finish_request.
  void send_request(const proto::Message& message);
  void finish_request(ConnectionId id);
  // Sends `cancellation` on connection `id`, if it is open, and finishes one request.
  void cancel_request(ConnectionId id, const proto::Message& cancellation);

  // Whole once a node has answered.
  const std::string& get_cluster_id() const { return cluster_id_.get_value(); }
  // For a channel of the caller's own.
  const Identity& get_identity() const { return identity_; }
  const std::vector<std::string>& get_addresses() const { return addresses_; }
  std::size_t get_address_count() const { return addresses_.size(); }
  const std::string& get_first_address() const { return addresses_.front(); }
  // Returns the addresses in turn, without the active one.
  const std::string& select_next_address();
  // Calls `handle_open` after the handshake, and handle_loss if the connection fails.
  ConnectionId open_spare(const std::string& address, std::function<void()> handle_open);
  // Connects to more and more nodes, until one answers. Passes that spare to `handle_open`, and closes the others.
  // Requires an active connection, whose loss or replacement ends the search.
  void search_spare(std::function<void(ConnectionId)> handle_open);
  void cancel_spare_search();
  // Calls no handler. Does nothing unless `id` is a spare.
  void close_spare(ConnectionId id);
  // Requires an active connection and an open spare. The previous connection is reported as lost if
  // `closes_previous`, and otherwise stays open until its requests have ended.
  void activate_spare(ConnectionId id, bool closes_previous);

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
    bool is_spare = true;
  };

  void start_search();
  void widen_search();
  void end_search();
  void open_candidate();
  void handle_candidate_open(ConnectionId id);
  void continue_search(const Error& error);
  void activate_connection(ConnectionId id);
  Result<void> handle_message(ConnectionId id, proto::Message& message);
  void handle_close(ConnectionId id, const Error& error);
  void update_addresses(const std::vector<std::string>& listed);
  // Returns false if there are none, or they are in `addresses_` already.
  bool search_former_addresses();
  void reset_timeouts_if_stable(const Entry& entry);
  bool is_refused_everywhere() const;

  EventLoop& loop_;
  std::weak_ptr<void> owner_;
  Handlers handlers_;
  Identity identity_;
  ForkSafeValue<std::string> cluster_id_;
  const proto::CommitPoint& known_point_;
  Duration idle_timeout_;
  // The given addresses, then the discovered ones in random order, then the former ones if no other has answered.
  std::vector<std::string> addresses_;
  std::size_t given_address_count_;
  std::size_t current_address_count_ = given_address_count_;  // Without the former ones.
  std::vector<std::string> former_addresses_;  // Of nodes that an earlier NodeList had, the most recent first.
  ForkSafeValue<std::vector<std::string>> listed_addresses_;  // The last NodeList.
  std::map<std::string, Error> last_errors_;

  std::map<ConnectionId, Entry> entries_;
  ConnectionId last_id_ = 0;
  ConnectionId active_id_ = 0;
  Entry* active_ = nullptr;
  // In their handshakes. The first that opens goes to handle_search_result_, or without one becomes active.
  std::vector<ConnectionId> candidate_ids_;
  std::function<void(ConnectionId)> handle_search_result_;
  std::size_t untried_count_ = 0;  // Addresses that the search may still try concurrently.
  Duration handshake_duration_{};  // Of the last candidate that opened.
  std::size_t next_address_index_ = 0;
  std::size_t failure_count_ = 0;
  std::size_t timeout_count_ = 0;
  std::unique_ptr<Timer> reconnect_timer_;
  std::unique_ptr<Timer> search_timer_;
};

}  // namespace tillerkv::client
