#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <list>
#include <memory>
#include <string>

#include "protocol/conversions.h"
#include "protocol/link.h"
#include "runtime/failure_detector.h"
#include "runtime/peer_backoff.h"

namespace tillerkv {

// A router's connections to one shard replica, and its estimate of that replica's health. A replica is *suspected*
// while it owes a reply and answers no ping, and *avoided* after any late or refused read.
class ShardEndpoint {
 public:
  struct Handlers {
    std::function<void(ShardEndpoint&, proto::ReadReply&)> handle_reply;
    // The connection that carried read `id` closed.
    std::function<void(ShardEndpoint&, std::uint64_t id)> handle_loss;
    // The replica has become suspected, with read `id` in flight.
    std::function<void(std::uint64_t id)> handle_suspicion;
  };

  // `identity` and `handlers` outlive the endpoint.
  ShardEndpoint(EventLoop& loop, const Identity& identity, const Handlers& handlers);

  // Reconnects if `address` changed, and reports the reads in flight as lost. An empty address disconnects.
  void set_address(const std::string& address);
  bool is_open() const { return !connections_.empty() && connections_.front().link->is_open(); }
  // Requires is_open(). `message` holds a ReadRequest whose id is not 0.
  void send_read(const proto::Message& message, Instant now);
  // Drops `message` unless is_open().
  void send_message(const proto::Message& message);

  bool is_suspected() const { return detector_.is_suspected(); }
  // Avoids the replica until it answers a probe within the `timely_latency` of send_probe.
  void start_backoff(Instant now);
  bool is_avoided() const { return is_avoided_; }
  // Sends an empty read at `point` if the replica is avoided. No other replica is probed without a read in flight.
  void send_probe(const CommitPoint& point, Duration timely_latency, Instant now);
  std::int64_t get_in_flight_count() const { return in_flight_count_; }
  // Absent if no recent read has measured it.
  std::optional<Duration> find_latency(Instant now) const;
  // The smoothed latency, plus a cost for each read in flight that grows with the latency. The latency alone changes
  // too late: all reads would move together to the replica that was fastest a moment ago.
  // A longer silence replaces the latency. `default_latency` stands for an outdated one, and
  // `transfer_time` is that of one reply.
  Duration estimate_delay(Instant now, Duration default_latency, Duration transfer_time) const;

 private:
  // The server assigns each connection to one of its reader threads.
  struct ReadConnection {
    std::unique_ptr<Link> link;
    absl::flat_hash_map<std::uint64_t, Instant> send_times;  // By read ID.
    Instant progress_time;                                   // Of the last reply, or the first send after it.
  };

  Duration get_write_interval() const;
  // A read to a working replica may wait this long for its write and its version. That causes no ping and no new
  // connection.
  Duration get_pacing_delay() const;
  void add_connection();
  ReadConnection& select_connection(Instant now);
  void handle_reply(ReadConnection& connection, proto::ReadReply& reply);
  void report_losses(ReadConnection& connection);
  void handle_suspicion_change();

  EventLoop& loop_;
  const Identity& identity_;
  const Handlers& handlers_;
  std::string address_;
  std::list<ReadConnection> connections_;
  std::int64_t in_flight_count_ = 0;
  Duration latency_{};
  Duration timely_latency_{};
  Instant reply_time_;
  Instant success_time_;  // Of the last successful read, or the first send after it.
  FailureDetector detector_;
  PeerBackoff backoff_;
  bool is_avoided_ = false;
};

}  // namespace tillerkv
