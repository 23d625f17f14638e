#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>

#include "common/time.h"

namespace tillerkv {

// The time through which most nodes are known to have reached a leader. Owner leases expire by this clock (O7).
//
// It advances with the nodes' periodic heartbeats, which take the same path as renewals. Whatever delays the renewals
// of most nodes, such as an election, a partition, a backlog or a pause of the leader, therefore stops it too.
class ContactClock {
 public:
  static constexpr Duration kHeartbeatInterval = 100ms;

  struct Step {
    Instant begin;
    Instant end;
    double clock_rate = 1;  // At least 1: how much faster this node's clock runs than those of most nodes.
  };

  // Call in each heartbeat interval, in every role. `reaches_leader`: another node leads, and this one reaches it.
  void handle_tick(std::size_t node_count, bool reaches_leader, Instant now);
  // Call on the leader, for its own heartbeats too. Returns by how much the clock has advanced.
  std::optional<Step> record_heartbeat(const std::string& address, Instant now);

 private:
  struct Heartbeats {
    Instant last_time;
    // The last two, by this node's clock. A delayed heartbeat lengthens only one of them.
    std::array<Duration, 2> intervals{};
  };

  std::size_t node_count_ = 1;
  std::map<std::string, Heartbeats> heartbeats_;  // By address.
  std::optional<Instant> time_;
};

}  // namespace tillerkv
