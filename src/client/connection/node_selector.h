#pragma once

#include <array>
#include <optional>

#include "client/connection/node_connections.h"
#include "runtime/peer_backoff.h"

namespace tillerkv::client {

// Replaces an active node that answers pings but cannot serve requests, and returns to the first address.
//
// A late or refused request only starts a check: it may be due to the caller's deadline, an election or overload. A
// check sends a probe to the active node. While that fails, it sends the probe to the active and some other nodes at
// once, and moves only if another one alone serves it. It prefers a node that also serves the probe of the other check.
// See journal/node-selection.md.
class NodeSelector {
 public:
  // `known_point` is the client's newest commit point.
  NodeSelector(EventLoop& loop, NodeConnections& connections, const proto::CommitPoint& known_point,
               Duration idle_timeout);

  // A request is late after this long. It is also the initial timeout of a probe.
  Duration get_delay_threshold() const { return delay_threshold_; }
  // False while report_delay would have no effect.
  bool needs_reports() const { return can_start_check(read_check_) || can_start_check(leader_check_); }
  // On the active connection, `request` is late, was refused or has expired.
  void report_delay(const proto::Message& request);
  // The active node has served `request` although it was late, so the node is backlogged and not cut off.
  void report_late_success(const proto::Message& request);
  // The active node has lost all replicas of a watch that begins at `key`.
  void report_watch_failure(std::string_view key);
  // A PinRequest has no reply, so a probe tests whether the active node reaches every shard, and a quorum of the log.
  void check_pin_delivery();
  // The active node holds watches and reaches no log quorum, so its replicas may be stale without its knowledge.
  void report_isolation();

  void handle_activation();
  void handle_loss(ConnectionId connection_id);
  // Takes the replies that belong to no request of the dispatcher.
  void handle_reply(std::uint64_t id, bool is_served);
  void close();

 private:
  struct Probe {
    ConnectionId connection_id = 0;
    std::uint64_t id = 0;  // 0 unless it awaits a reply.
    bool is_sent = false;
    bool is_served = false;
    // The same for the request of the other check, which only a spare gets.
    std::uint64_t other_id = 0;
    bool has_other_failed = false;
  };

  // Tests one path of the active node in rounds: to the shard replicas, or to the leader.
  struct Check {
    proto::Message request;
    Probe active;
    std::vector<Probe> spares;
    bool is_running = false;
    std::size_t failure_count = 0;  // Of consecutive rounds.
    Instant start_time;             // Of the last round.
    std::optional<Instant> late_success_time;
    std::unique_ptr<Timer> round_timer;  // Pending until the next round may start.
  };

  bool can_start_check(const Check& check) const;
  void start_check(Check& check, proto::Message request, bool has_active_failed);
  void start_round(Check& check, bool has_active_failed);
  std::size_t get_spare_count(const Check& check) const;
  void handle_round_timer(Check& check);
  void cancel_probes(Check& check);
  void finish_round(Check& check, bool has_failed);
  void evaluate_round(Check& check);
  void leave_active_node(Check& check, Probe& spare);
  void reset_checks();
  Duration get_probe_timeout(const Check& check) const;
  void send_probe(Probe& probe, proto::Message request, Duration timeout);
  // Returns the ID of the request.
  std::uint64_t send_request(ConnectionId connection_id, proto::Message request, Duration timeout);
  void cancel_probe(Probe& probe);
  void schedule_return();
  void start_return();
  void finish_return(bool is_served);

  EventLoop& loop_;
  NodeConnections& connections_;
  const proto::CommitPoint& known_point_;
  Duration delay_threshold_;
  std::array<Check, 3> checks_;
  Check& read_check_ = checks_[0];
  Check& leader_check_ = checks_[1];
  Check& pin_check_ = checks_[2];
  std::uint64_t last_probe_id_;
  Instant activation_time_;

  // The probe that the node at the first address has failed, and must serve before the client returns.
  std::optional<proto::Message> return_request_;
  Duration return_probe_timeout_{};
  Probe return_probe_;
  PeerBackoff backoff_;
  std::unique_ptr<Timer> return_timer_;
};

}  // namespace tillerkv::client
