#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "common/decaying_maximum.h"
#include "protocol/link.h"

namespace tillerkv {

// A node's connection to the leader through one proxy. It is selected while it is about as fast as the direct one,
// and the node has no bulk traffic.
//
// The leader's I/O thread returns the probes that travel with the batches. If one is overdue, the node pings the leader
// directly, and leaves the proxy only if that later ping returns well before the probe. A slow or paused leader delays
// both, so it moves no node to the direct path, which would add to its load. See journal/proxies.md.
class ProxyPath {
 public:
  // They must not destroy the path.
  struct Handlers {
    std::function<void()> handle_selection_change;
    std::function<void(proto::ReplyBatch&)> handle_replies;
    std::function<void(std::uint64_t id)> send_direct_ping;
    std::function<Duration()> get_direct_round_trip;
    std::function<bool()> is_reply_expected;
    // Whether the requests in flight are so large that they would delay the proxy's other nodes, and the probes.
    std::function<bool()> has_bulk_traffic;
  };
  // The IDs of direct pings are at least this.
  static constexpr std::uint64_t kMinPingId = std::uint64_t{1} << 62;

  ProxyPath(EventLoop& loop, const Identity& identity, std::string proxy_address, std::string leader_address,
            Handlers handlers);

  const std::string& get_address() const { return link_.get_address(); }
  bool is_selected() const { return is_selected_; }
  // `message` has one RequestBatch, to which this may add a probe.
  void send_batch(proto::Message& message);
  void handle_ping_reply(std::uint64_t id);

 private:
  struct Probe {
    Instant send_time;
    bool is_ping_answered = false;
  };
  struct Ping {
    std::uint64_t id;
    Instant send_time;
  };

  void handle_open();
  Result<void> handle_message(proto::Message& message);
  void handle_close();
  void handle_probe_reply();
  void handle_timer();
  void send_probe();
  void leave_proxy();
  Duration estimate_direct_round_trip() const;

  EventLoop& loop_;
  std::string leader_address_;
  Handlers handlers_;
  Link link_;
  std::unique_ptr<Timer> timer_;
  std::unique_ptr<Timer> leave_timer_;  // While it is pending, batches are dropped.
  bool is_selected_ = false;
  std::uint64_t probe_id_;      // Of the last probe.
  std::optional<Probe> probe_;  // Unanswered.
  std::optional<Ping> ping_;    // The last one, until it is answered.
  DecayingMaximum ping_round_trip_;
  Instant next_probe_time_{};  // While the path is selected.
  Instant min_selection_time_{};
};

}  // namespace tillerkv
