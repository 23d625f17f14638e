#pragma once

#include <cstdint>

#include "client.pb.h"
#include "common/time.h"

namespace tillerkv {

// Identifies the node that sent a request to the leader.
using OriginId = std::uint64_t;

struct PendingRequest {
  OriginId origin = 0;
  proto::CommitRequest request;
  Instant arrival_time{};   // Set only on the requests that are timed.
  Instant hold_deadline{};  // Set when a reservation first holds the request.
  bool has_bypassed_reservation = false;

  std::size_t count_bytes() const { return request.reads().size() + request.mutations().size(); }
};

}  // namespace tillerkv
