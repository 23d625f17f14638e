#pragma once

#include <map>
#include <memory>
#include <vector>

#include "client/connection/node_connections.h"
#include "client/connection/node_selector.h"

namespace tillerkv::client {

// Keeps the versions of the open snapshots pinned, through whichever node is active. A snapshot that closes within
// about 100 ms sends nothing.
class PinSender {
 public:
  PinSender(EventLoop& loop, NodeConnections& connections, NodeSelector& selector);

  // `is_urgent`: the version may be about to expire.
  void add_pin(Version version, bool is_urgent);
  void remove_pin(Version version);
  // Sends the pins that are due or have been sent before.
  void send_pins() { send_updates(/*is_renewal=*/true); }
  void close();

 private:
  struct Pin {
    std::size_t snapshot_count = 0;
    Instant due_time;
    bool is_sent = false;
  };

  void handle_timer();
  // Sends the new pins that are due, and with `is_renewal` the others. Returns whether it sent a pin.
  bool send_updates(bool is_renewal);
  void send_versions(const std::vector<Version>& versions);

  EventLoop& loop_;
  NodeConnections& connections_;
  NodeSelector& selector_;
  std::map<Version, Pin> pins_;
  Instant renewal_time_ = Instant::min();
  std::unique_ptr<Timer> timer_;  // Null after close.
};

}  // namespace tillerkv::client
