#pragma once

#include <cstdint>

#include "client.pb.h"
#include "common/time.h"

namespace tillerkv {

// Opening and closing sessions and owner leases must not delay commits. Nodes and the leader therefore queue each of
// these classes of requests apart from the others.
enum class Activation : std::uint8_t { none, urgent, bulk };

// A request that has waited this long is overdue: commits saturate the cluster, and yielding to them would only prolong
// the outage of its actor. Overdue requests get as much capacity as commits. See journal/cold-leader.md.
inline constexpr Duration kActivationOverdueDelay = 250ms;

inline Activation classify_activation(proto::CommitRequest::Kind kind, bool has_generation) {
  using Request = proto::CommitRequest;
  if (kind == Request::OPEN_SESSION || kind == Request::OPEN_LEASE || kind == Request::END_LEASE) {
    return Activation::urgent;
  }
  return kind == Request::OPEN_SESSION_IN_BULK || (kind == Request::ACKNOWLEDGE && has_generation) ? Activation::bulk
                                                                                                   : Activation::none;
}

}  // namespace tillerkv
