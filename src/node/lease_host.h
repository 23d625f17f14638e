#pragma once

#include <functional>
#include <memory>

#include "leader/role/peer_service.h"

namespace tillerkv {

// The half of a node that stands for election, follows the log as a standby, and leads. It has a loop and store
// connections of its own, so that a node's clients and the cluster's commits do not wait for each other.
// Except for the constructor, its methods run on that loop.
class LeaseHost {
 public:
  LeaseHost(Host& host, EventLoop& loop, const Identity& identity, const LeaderOptions& options, Store& store,
            PeerService::ReportSender send_report);

  void set_relay_announcement(proto::Announcement announcement);
  // Calls `handle_done` once the node neither holds nor seeks the lease.
  void shut_down(Task handle_done);
  void describe_lease(proto::NodeStatus& status) const;

 private:
  void finish_shutdown();

  Candidacy candidacy_;
  PeerService peers_;
  Task handle_shutdown_done_;
  std::unique_ptr<Timer> shutdown_timer_;
};

}  // namespace tillerkv
