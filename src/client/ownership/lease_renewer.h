#pragma once

#include <atomic>
#include <list>
#include <map>
#include <memory>

#include "client/connection/node_connections.h"

namespace tillerkv::client {

// Renews a client's owner leases five times per TTL, through two nodes (O7). It has its own connections, so that no
// renewal waits behind a commit or for the client to leave a node. Use it only on the loop.
class LeaseRenewer {
 public:
  LeaseRenewer(EventLoop& loop, NodeConnections& connections);

  void add_lease(std::uint64_t token, Duration ttl);
  // From now on, renews only until a leader has confirmed the newest value of `call_count`, which outlives the lease.
  void require_calls(std::uint64_t token, const std::atomic<std::uint64_t>& call_count);
  void remove_lease(std::uint64_t token);
  void close();

 private:
  struct Lease {
    Duration ttl;
    const std::atomic<std::uint64_t>* call_count = nullptr;
    std::uint64_t sent_call_count = 0;
    std::uint64_t confirmed_call_count = 0;
  };
  struct Path {
    bool is_working() const { return channel->is_open() && !is_awaiting_confirmation; }

    std::string address;
    Instant start_time;
    std::unique_ptr<Channel> channel;
    bool is_awaiting_confirmation = false;  // None has arrived since the last renewal was sent.
  };

  void start_round();
  // Returns how many distinct nodes have confirmed the last round. If that is enough, closes all other paths.
  std::size_t select_paths();
  void open_paths(std::size_t count);
  void open_path(const std::string& address);
  void send_renewal(Path& path, std::uint64_t token, Lease& lease);
  void handle_reply(Path& path, const proto::CommitReply& reply);

  EventLoop& loop_;
  NodeConnections& connections_;
  std::map<std::uint64_t, Lease> leases_;  // By token.
  std::list<Path> paths_;                  // Oldest first.
  Instant round_time_ = Instant::max();    // Of the next round.
  std::unique_ptr<Timer> round_timer_;
};

}  // namespace tillerkv::client
