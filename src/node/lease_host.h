#pragma once

#include <functional>
#include <memory>

#include "leader/ownership/contact_clock.h"
#include "leader/role/succession.h"

namespace tillerkv {

// The half of a node that stands for election, follows the log as a standby, and leads. It has a loop and store
// connections of its own, so that a node's clients and the cluster's commits do not wait for each other.
// Except for the constructor, its methods run on that loop.
class LeaseHost {
 public:
  // Delivers this node's report to the leader.
  using ReportSender = std::function<void(const proto::PeerReport&)>;

  LeaseHost(Host& host, EventLoop& loop, const Identity& identity, const LeaderOptions& options, Store& store,
            ReportSender send_report);

  void set_relay_announcement(proto::Announcement announcement);
  // Calls `handle_done` once the node neither holds nor seeks the lease.
  void shut_down(Task handle_done);
  void describe_lease(proto::NodeStatus& status) const;

 private:
  void handle_leadership_change();
  void handle_heartbeat(const std::string& node_address);
  void handle_request(const PeerService::Peer& peer, PendingRequest&& pending);
  void handle_peer_close(ChannelId id);
  void handle_tick();
  void finish_shutdown();

  EventLoop& loop_;
  const Identity& identity_;
  const LeaderOptions& options_;
  Store& store_;
  ReportSender send_report_;
  Candidacy candidacy_;
  PeerService peers_;
  Announcer announcer_;
  HealthMonitor health_;
  ContactClock contact_clock_;
  std::optional<Succession> succession_;  // While the node leads.
  std::unique_ptr<Timer> tick_timer_;
  Task handle_shutdown_done_;
  std::unique_ptr<Timer> shutdown_timer_;
};

}  // namespace tillerkv
