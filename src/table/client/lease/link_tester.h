#pragma once

#include <map>
#include <optional>

#include "runtime/peer_backoff.h"
#include "table/client/replica_discovery.h"

namespace tillerkv {

// Tests whether this node's link to the log members carries a given rate, by sending at that rate for a moment. An idle
// node's round trip says nothing about that. See journal/handover-rule.md.
class LinkTester {
 public:
  LinkTester(EventLoop& loop, const ReplicaDiscovery& discovery);

  // Starts a test, unless one runs, a recent one has shown that rate, or a recent one has failed.
  void request_test(std::uint64_t bytes_per_second);
  void handle_reply(const std::string& name, const proto::Ping& ping);
  // The rate of the last test if that has succeeded recently, and otherwise 0.
  std::uint64_t get_tested_rate() const;

 private:
  struct Transfer {
    std::uint64_t sent_count = 0;  // Of chunks.
    std::uint64_t received_count = 0;
  };
  struct Test {
    std::uint64_t ping_id;
    std::uint64_t bytes_per_second;
    Instant deadline;
    std::uint64_t chunk_count;                  // For each member.
    std::map<std::string, Transfer> transfers;  // By name.
  };

  void send_chunks(const std::string& name);

  EventLoop& loop_;
  const ReplicaDiscovery& discovery_;
  std::optional<Test> test_;
  PeerBackoff backoff_;
  std::uint64_t tested_rate_ = 0;
  Instant success_time_;
};

}  // namespace tillerkv
