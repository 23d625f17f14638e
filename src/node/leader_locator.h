#pragma once

#include <functional>
#include <map>
#include <memory>

#include "node/commit_forwarder.h"
#include "node/leader_sender.h"
#include "protocol/link.h"
#include "runtime/failure_detector.h"
#include "store/store.h"

namespace tillerkv {

// Keeps links to the lease holder and the standbys, and gives the forwarder the best route to the leader:
// a direct link, even to this node itself, a client connection to another node as a relay, or else a tunnel through a
// log replica. A route is suspected while it owes a reply and answers no ping.
class LeaderLocator {
 public:
  // `handle_change` receives the announcement of the leader that the node reaches without a relay, or an empty one.
  LeaderLocator(EventLoop& loop, const Identity& identity, Store& store, CommitForwarder& forwarder,
                CommitPoint& known_point, std::function<void(const proto::Announcement&)> handle_change);

  void handle_view_change();
  void send_report(const proto::PeerReport& report);
  void describe_route(proto::NodeStatus& status) const;

 private:
  struct Peer {
    std::unique_ptr<Link> link;
    proto::Announcement announcement;  // Empty while the link is closed.
    Instant last_use_time;
    bool is_suspected = false;  // Until it answers on this link.
    bool is_tunnel = false;  // The address is that of a log replica, which passes on the messages of its lease holder.
  };
  struct Route {
    std::string address;  // Empty if there is no route.
    std::uint64_t epoch = 0;
    bool is_relay = false;

    bool operator==(const Route&) const = default;
  };

  void connect_holders_and_standbys();
  void connect_peer(const std::string& address, bool is_tunnel = false);
  void connect_tunnel();
  Result<void> handle_message(Peer& peer, proto::Message& message);
  void record_answer(const proto::Message& message);
  void handle_proxied_replies(proto::ReplyBatch& batch);
  void update_limits();
  void handle_suspicion_change();
  void handle_tick();
  void publish_known_point();
  const proto::Announcement& get_announcement(const std::string& address) const;
  Route select_route();
  void connect_relay();
  void set_sender(Link* link);
  bool is_route_indirect() const;
  void update_route();

  EventLoop& loop_;
  Identity identity_;
  Store& store_;
  CommitForwarder& forwarder_;
  CommitPoint& known_point_;
  std::function<void(const proto::Announcement&)> handle_change_;
  std::map<std::string, Peer> peers_;
  std::unique_ptr<Link> relay_link_;
  Route route_;
  Link* route_link_ = nullptr;  // Null unless it is open.
  FailureDetector detector_;
  LeaderSender sender_;
  std::optional<Instant> acknowledgement_time_;  // Of the last one on the direct route, unless an answer has followed.
  std::optional<Instant> relay_wait_start_;
  Instant routed_time_;
  int relay_search_count_ = 0;  // Since the last route other than a tunnel.
  std::uint64_t report_count_ = 0;
  std::uint64_t proxied_answer_count_ = 0;
  std::uint64_t progress_at_report_ = 0;  // The bytes from the leader plus proxied_answer_count_.
  int silent_report_count_ = 0;           // Since the leader's last byte.
  std::unique_ptr<Timer> tick_timer_;
};

}  // namespace tillerkv
