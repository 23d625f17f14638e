#pragma once

#include <functional>
#include <map>
#include <memory>

#include "node/commit_forwarder.h"
#include "protocol/link.h"
#include "store/store.h"

namespace tillerkv {

// Keeps links to the lease holder and the standbys, and gives the forwarder the best route to the leader:
// this node itself, a direct link, or another node as a relay.
class LeaderLocator {
 public:
  // `handle_change` reports that get_direct_announcement may have changed.
  LeaderLocator(EventLoop& loop, const Identity& identity, Store& store, CommitForwarder& forwarder,
                CommitPoint& known_point, std::function<void()> handle_change);

  void handle_view_change();
  // `announcement.is_leader` says whether this node serves; if so, `sender` submits to its pipeline.
  void set_local_leader(const proto::Announcement& announcement, CommitForwarder::Sender sender);
  void send_report(const proto::PeerReport& report);

  // That of the leader which this node is, or reaches without a relay; otherwise empty.
  proto::Announcement get_direct_announcement() const;
  void describe_route(proto::NodeStatus& status) const;

 private:
  struct Peer {
    std::unique_ptr<Link> link;
    proto::Announcement announcement;  // Empty while the link is closed.
    Instant needed_time;
  };
  struct Route {
    std::string address;  // Empty if there is no route.
    std::uint64_t epoch = 0;
    bool is_relay = false;

    bool operator==(const Route&) const = default;
  };

  void connect_peer(const std::string& address);
  Result<void> handle_message(Peer& peer, proto::Message& message);
  void handle_tick();
  const proto::Announcement& get_announcement(const std::string& address) const;
  Route select_route();
  void update_route();

  EventLoop& loop_;
  Identity identity_;
  Store& store_;
  CommitForwarder& forwarder_;
  CommitPoint& known_point_;
  std::function<void()> handle_change_;
  std::map<std::string, Peer> peers_;
  proto::Announcement local_announcement_;
  CommitForwarder::Sender local_sender_;
  Route route_;
  std::optional<Instant> relay_needed_time_;
  Instant routed_time_;
  std::unique_ptr<Timer> tick_timer_;
};

}  // namespace tillerkv
