#pragma once

#include <map>
#include <memory>

#include "protocol/link.h"

namespace tillerkv {

// Passes the lease holder's appends on to the log replicas that it names. It drops what a link cannot take, because the
// receiver reports the gap, and the holder then sends those records directly.
class RelaySender {
 public:
  RelaySender(EventLoop& loop, const Identity& identity) : loop_(loop), identity_(identity) {}

  // Leaves the append in `message` unchanged, except that it clears relay_addresses. A heartbeat only opens the links.
  void relay_append(proto::Message& message);
  // Whether the last heartbeat found all its links open.
  bool can_relay() const { return can_relay_; }
  // Call periodically.
  void close_unused_links();

 private:
  struct Target {
    std::unique_ptr<Link> link;
    Instant use_time;
  };

  EventLoop& loop_;
  const Identity& identity_;
  std::map<std::string, Target> targets_;  // By address.
  bool can_relay_ = false;
};

}  // namespace tillerkv
