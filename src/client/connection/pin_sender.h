#pragma once

#include <map>
#include <memory>

#include "client/connection/node_connections.h"

namespace tillerkv::client {

// Keeps the versions of the open snapshots pinned, through whichever node is active. A snapshot that closes within
// about 100 ms sends nothing.
class PinSender {
 public:
  PinSender(EventLoop& loop, NodeConnections& connections);

  // `is_urgent`: the version may be about to expire.
  void add_pin(Version version, bool is_urgent);
  void remove_pin(Version version);
  // Sends the pins that are due or have been sent before.
  void send_pins();
  void close() { timer_.reset(); }

 private:
  struct Pin {
    std::size_t snapshot_count = 0;
    Instant due_time;
  };

  void handle_timer();

  EventLoop& loop_;
  NodeConnections& connections_;
  std::map<Version, Pin> pins_;
  Instant send_time_ = Instant::min();
  std::unique_ptr<Timer> timer_;  // Null after close.
};

}  // namespace tillerkv::client
