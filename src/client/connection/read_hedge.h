#pragma once

#include <functional>

#include "client/connection/node_connections.h"

namespace tillerkv::client {

// Provides a spare connection for copies of reads. It opens when the active node is silent although a read is pending,
// long before the idle timeout, and closes when that node serves a read or the other one refuses one. See
// journal/node-selection.md.
class ReadHedge {
 public:
  struct Handlers {
    // Whether a read that was sent at or before the given time awaits a reply.
    std::function<bool(Instant)> has_pending_read;
    std::function<void()> handle_open;
  };

  ReadHedge(EventLoop& loop, NodeConnections& connections, Duration idle_timeout, Handlers handlers);

  // 0 unless the spare is open.
  ConnectionId get_connection_id() const { return is_open_ ? connection_id_ : 0; }

  void handle_sent_read();
  // Returns false if the spare is not open, or has too many unanswered copies.
  bool send_copy(const proto::Message& read);
  void handle_read_reply(ConnectionId connection_id, bool has_error);
  void handle_activation();
  void handle_loss(ConnectionId connection_id);
  void close() { silence_timer_.reset(); }

 private:
  int count_doublings() const;
  void start_timer();
  void check_silence();
  void end_needless_hedge();
  void close_spare();

  EventLoop& loop_;
  NodeConnections& connections_;
  Duration min_silence_;
  Handlers handlers_;
  std::unique_ptr<Timer> silence_timer_;
  // These three refer to the start of the timer.
  Instant start_time_;
  std::uint64_t received_bytes_ = 0;
  bool has_new_read_ = false;
  ConnectionId connection_id_ = 0;
  bool is_open_ = false;
  std::size_t pending_copy_count_ = 0;
  int doubling_count_ = 0;  // At doubling_time_.
  Instant doubling_time_;
};

}  // namespace tillerkv::client
