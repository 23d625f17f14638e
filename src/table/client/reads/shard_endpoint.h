#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <list>
#include <memory>
#include <string>

#include "protocol/conversions.h"
#include "protocol/link.h"

namespace tillerkv {

// A router's connections to one shard replica, and its estimate of that replica's health.
class ShardEndpoint {
 public:
  struct Handlers {
    std::function<void(ShardEndpoint&, proto::ReadReply&)> handle_reply;
    // The connection that carried read `id` closed.
    std::function<void(ShardEndpoint&, std::uint64_t id)> handle_loss;
  };

  // `identity` and `handlers` outlive the endpoint.
  ShardEndpoint(EventLoop& loop, const Identity& identity, const Handlers& handlers)
      : loop_(loop), identity_(identity), handlers_(handlers) {}

  // Reconnects if `address` changed, and reports the reads in flight as lost. An empty address disconnects.
  void set_address(const std::string& address);
  bool is_open() const { return !connections_.empty() && connections_.front().link->is_open(); }
  // Requires is_open(). `message` holds a ReadRequest whose id is not 0.
  void send_read(const proto::Message& message, Instant now);
  // Drops `message` unless is_open().
  void send_message(const proto::Message& message);

  // Marks the replica as one to avoid, until it answers a probe within the `timely_latency` of send_probe.
  void mark_suspect(Instant now);
  bool is_suspect() const { return is_suspect_; }
  // Sends an empty read at `point` if the replica is suspect or its latency estimate is old.
  void send_probe(const CommitPoint& point, Duration timely_latency, Instant now);
  std::int64_t get_in_flight_count() const { return in_flight_count_; }
  Duration get_latency() const { return latency_; }
  // The smoothed latency, plus a cost for each read in flight that grows with the latency. The latency alone changes
  // too late: all reads would move together to the replica that was fastest a moment ago.
  // A longer silence replaces the latency, since the latency of a paused replica keeps its last value.
  Duration estimate_delay(Instant now) const;
  // For how long reads have been in flight without a successful reply to any of them.
  Duration get_silence(Instant now) const { return in_flight_count_ > 0 ? now - success_time_ : Duration::zero(); }

 private:
  // The server assigns each connection to one of its reader threads.
  struct ReadConnection {
    std::unique_ptr<Link> link;
    absl::flat_hash_map<std::uint64_t, Instant> send_times;  // By read ID.
    Instant progress_time;                                   // Of the last reply, or the first send after it.
  };

  void add_connection();
  ReadConnection& select_connection(Instant now);
  void handle_reply(ReadConnection& connection, proto::ReadReply& reply);
  void report_losses(ReadConnection& connection);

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
  bool is_suspect_ = false;
  Duration avoidance_duration_{};
  Instant probe_time_;  // The earliest for the next probe of a suspect replica.
  Instant recovery_time_;
};

}  // namespace tillerkv
