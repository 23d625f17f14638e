#pragma once

#include <cstdint>

#include "client.pb.h"

namespace tillerkv {

// Opening and closing sessions and owner leases must not delay commits. Nodes and the leader therefore queue each of
// these classes of requests apart from the others.
enum class Activation : std::uint8_t { none, urgent, bulk };

inline Activation classify_activation(proto::CommitRequest::Kind kind, bool has_generation) {
  using Request = proto::CommitRequest;
  if (kind == Request::OPEN_SESSION || kind == Request::OPEN_LEASE || kind == Request::END_LEASE) {
    return Activation::urgent;
  }
  return kind == Request::OPEN_SESSION_IN_BULK || (kind == Request::ACKNOWLEDGE && has_generation) ? Activation::bulk
                                                                                                   : Activation::none;
}

}  // namespace tillerkv
