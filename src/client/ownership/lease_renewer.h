#pragma once

#include <atomic>
#include <deque>
#include <list>
#include <map>
#include <memory>
#include <set>

#include "protocol/channel.h"

namespace tillerkv::client {

// Renews a client's owner leases in each renewal interval, through two nodes (O7). It has its own connections, so that
// no renewal waits behind a commit or for the client to leave a node. Call its methods only on `loop`.
class LeaseRenewer {
 public:
  using CallCount = std::shared_ptr<std::atomic<std::uint64_t>>;
  // When the newest renewal that a leader has confirmed was sent.
  using ConfirmedTime = std::shared_ptr<std::atomic<Instant>>;

  struct Nodes {
    Identity identity;  // Of the client.
    std::vector<std::string> addresses;
    std::string preferred_address;  // The client's own node, which is known to be reachable.
  };

  explicit LeaseRenewer(EventLoop& loop) : loop_(loop) {}

  void set_nodes(const Nodes& nodes) { nodes_ = nodes; }
  void add_lease(std::uint64_t token, Duration ttl, ConfirmedTime confirmed_time);
  // From now on, renews only until a leader has confirmed the newest value of `call_count`, and for at most one TTL.
  // Null: always renews.
  void require_calls(std::uint64_t token, CallCount call_count);
  void remove_lease(std::uint64_t token) { leases_.erase(token); }

 private:
  struct Lease {
    Duration ttl;
    ConfirmedTime confirmed_time;
    CallCount call_count{};
    std::uint64_t sent_call_count = 0;
    std::uint64_t confirmed_call_count = 0;
    Instant first_send_time{};  // Of sent_call_count.
  };
  struct Path {
    bool is_working() const { return channel->is_open() && !is_awaiting_confirmation; }

    std::string address;
    Instant start_time;
    std::unique_ptr<Channel> channel;
    bool is_awaiting_confirmation = false;  // None has arrived since the last renewal was sent.
    std::deque<std::pair<std::uint64_t, Instant>> unanswered_renewals{};  // Tokens and send times, oldest first.
  };

  void start_round();
  // Returns how many distinct nodes have confirmed the last round. Closes the other paths to their addresses, and
  // all others if those nodes are enough.
  std::size_t select_paths();
  // Opens further paths to addresses that are no node's own, whether or not they already have one.
  void reopen_proxy_paths();
  // Returns whether another path may be opened. It may close an old one that does not work.
  bool reserve_path();
  void open_paths(std::size_t count);
  void open_path(const std::string& address);
  void send_renewal(Path& path, std::uint64_t token, Lease& lease);
  void handle_reply(Path& path, const proto::CommitReply& reply);

  EventLoop& loop_;
  Nodes nodes_;
  std::map<std::uint64_t, Lease> leases_;  // By token.
  std::list<Path> paths_;                  // Oldest first.
  std::set<std::string> proxy_addresses_;  // A node with another address has answered there.
  Instant round_time_ = Instant::max();    // Of the next round.
  std::unique_ptr<Timer>
      round_timer_;  // Created with the first lease, because the constructor may run on another thread.
};

}  // namespace tillerkv::client
