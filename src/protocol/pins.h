// The limits and intervals of PinRequest, on which clients, nodes and table servers agree.
#pragma once

#include <absl/types/span.h>

#include <cstdint>

#include "client.pb.h"
#include "common/time.h"
#include "tillerkv/error.h"

namespace tillerkv {

// A client repeats its pins at this interval.
inline constexpr Duration kPinRenewalInterval = 1s;
// The shortest --version-retention: the time in which the first pin of a snapshot must reach the table servers.
inline constexpr Duration kMinVersionRetention = 1s;
// Limits both the versions and the releases in one request of a client.
inline constexpr std::size_t kMaxPinsPerClient = 64;
inline constexpr std::size_t kMaxPinsPerNode = 1024;

inline void append_pin(proto::PinRequest& request, Version version, std::uint64_t holder_id) {
  request.add_versions(version);
  request.add_holder_ids(holder_id);
}

inline void append_release(proto::PinRequest& request, Version version, std::uint64_t holder_id) {
  proto::PinRequest::Release& release = *request.add_releases();
  release.set_version(version);
  release.set_holder_id(holder_id);
}

inline std::uint64_t get_holder_id(absl::Span<const std::uint64_t> holder_ids, std::size_t index) {
  return index < holder_ids.size() ? holder_ids[index] : 0;
}

}  // namespace tillerkv
