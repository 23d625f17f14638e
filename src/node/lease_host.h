#pragma once

#include <functional>
#include <memory>

#include "leader/role/peer_service.h"
#include "node/node_options.h"

namespace tillerkv {

// The half of a node that stands for election, follows the log as a standby, and leads. It has a loop and store
// connections of its own, so that a node's clients and the cluster's commits do not wait for each other.
// Except for the constructor, its methods run on that loop.
class LeaseHost : private Store::Listener {
 public:
  LeaseHost(Host& host, EventLoop& loop, const Identity& identity, const NodeOptions& options,
            PeerService::ReportSender send_report);

  void set_relay_announcement(proto::Announcement announcement);
  // Calls `handle_done` once the node neither holds nor seeks the lease.
  void shut_down(Task handle_done);
  void describe_lease(proto::NodeStatus& status) const;

 private:
  void handle_view_change() override { candidacy_.handle_view_change(); }
  void handle_lease_acquired(const RecordHeader& start) override { candidacy_.handle_lease_acquired(start); }
  void handle_lease_end() override { candidacy_.handle_lease_end(); }
  void handle_commit(const CommitPoint& point) override { candidacy_.handle_commit(point); }
  void handle_confirmation(std::uint64_t round) override;
  void handle_log_gap(const RecordHeader& base) override { candidacy_.handle_log_gap(base); }
  void handle_log_records(std::span<const LogRecordPtr> records, bool is_committed) override {
    candidacy_.handle_log_records(records, is_committed);
  }

  void finish_shutdown();

  std::unique_ptr<Store> store_;
  Candidacy candidacy_;
  PeerService peers_;
  Task handle_shutdown_done_;
  std::unique_ptr<Timer> shutdown_timer_;
};

}  // namespace tillerkv
