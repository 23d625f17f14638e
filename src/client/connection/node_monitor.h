#pragma once

#include <functional>

#include "client/connection/node_connections.h"
#include "runtime/failure_detector.h"

namespace tillerkv::client {

// Replaces an active node that owes a reply and answers no ping. A suspicion opens a spare connection for copies of
// reads. The move follows later, because it also ends the watches and subscriptions. See journal/peer-selection.md.
class NodeMonitor {
 public:
  struct Handlers {
    std::function<bool()> has_pending_request;
    // What a move would send again.
    std::function<std::size_t()> get_pending_bytes;
    std::function<void()> handle_spare_open;
  };

  NodeMonitor(EventLoop& loop, NodeConnections& connections, Duration idle_timeout, Handlers handlers);

  void handle_sent_request();
  // Reports a message from the active node that shows that it receives. `ping_id` is 0 unless it answers a ping.
  void handle_answer(std::uint64_t ping_id);
  // Returns false if the spare is not open, or has too many unanswered copies.
  bool send_copy(const proto::Message& read);
  void handle_read_reply(ConnectionId connection_id);
  void handle_activation();
  void handle_loss(ConnectionId connection_id);
  void close();

 private:
  void handle_suspicion_change();
  void search_spare();
  void move_if_ready();
  void close_spare();

  NodeConnections& connections_;
  Duration idle_timeout_;
  Handlers handlers_;
  std::optional<FailureDetector> detector_;
  bool has_unanswered_request_ = false;  // Any request was sent after the last answer.
  ConnectionId spare_id_ = 0;
  std::size_t pending_copy_count_ = 0;
  int move_count_ = 0;  // Since the last answer.
  std::unique_ptr<Timer> move_timer_;
};

}  // namespace tillerkv::client
