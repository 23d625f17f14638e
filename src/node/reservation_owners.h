#pragma once

#include <functional>
#include <map>
#include <memory>

#include "protocol/channel_server.h"

namespace tillerkv {

// Ends the reservations of clients that have disconnected or are silent, for which other writers would wait in vain. If
// such a client is alive, it loses one attempt.
class ReservationOwners {
 public:
  // Sends a message to the leader, and returns false if there is no route.
  using Sender = std::function<bool(const proto::Message&)>;

  ReservationOwners(EventLoop& loop, Sender send_message);

  // The leader has granted a reservation to `request`, which has arrived on channel `id` of `channels`.
  void add_owner(const ChannelServer& channels, ChannelId id, const proto::CommitRequest& request);

 private:
  struct Owner {
    const ChannelServer* channels;
    ChannelId channel_id;
    Instant expiry_time;
  };

  void check_owners();
  // The request has the ID 0, so its reply matches no request.
  bool try_release_reservation(std::uint64_t token) const;

  EventLoop& loop_;
  Sender send_message_;
  std::map<std::uint64_t, Owner> owners_;  // By token.
  std::unique_ptr<Timer> check_timer_;
};

}  // namespace tillerkv
