// The system rows of owner leases (I16). Only the leader writes them, and any client may read and watch them.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <string_view>

#include "client.pb.h"
#include "common/keys.h"
#include "common/result.h"
#include "common/time.h"
#include "ownership.pb.h"

namespace tillerkv {

inline constexpr std::string_view kOwnershipRowPrefix = "\xff/l/";
// The lease table, which a leader holds in memory, consists of the next three kinds of rows.
inline constexpr std::string_view kLeaseTablePrefix = "\xff/l/t";
// With a lease ID: the fixed64 number of client IDs that the lease owns. Absent if that is 0.
inline constexpr std::string_view kSessionCountPrefix = "\xff/l/tc";
// A proto::OwnerLeaseHead.
inline constexpr std::string_view kLeaseHeadKey = "\xff/l/th";
// With a lease ID: a proto::OwnerLeaseRow. Removed once the lease has ended and owns no client ID.
inline constexpr std::string_view kLeaseRowPrefix = "\xff/l/tl";
// With an event number: the proto::OwnerLeaseRow that the event wrote. The newest kRetainedLeaseEventCount are kept.
inline constexpr std::string_view kLeaseEventPrefix = "\xff/l/e";
// With a lease ID, a 2-byte slot and a client ID that the lease owns: the varint generation of its session. The slot is
// a hash of the client ID, so that each of many engines can read only its own share.
inline constexpr std::string_view kSessionIndexPrefix = "\xff/l/s";

inline constexpr std::uint64_t kRetainedLeaseEventCount = 65'536;
inline constexpr std::uint32_t kSessionSlotCount = 65'536;
inline constexpr Duration kMinLeaseTtl = 100ms;
inline constexpr Duration kMaxLeaseTtl = 10min;

// A new leader must serve for two of these intervals before it ends a lease, hence the upper limit.
constexpr Duration compute_renewal_interval(Duration ttl) { return std::min<Duration>(ttl / 5, 1s); }

// Returns `prefix` and the big-endian `number`.
std::string make_numbered_key(std::string_view prefix, std::uint64_t number);
std::uint64_t decode_key_number(std::string_view prefix, std::string_view key);

std::string make_session_index_key(std::uint64_t lease_id, std::string_view client_id);
std::string_view get_indexed_client_id(std::string_view key);
// Returns one of `part_count` disjoint ranges that together hold the session index of a lease.
KeyRange get_session_index_range(std::uint64_t lease_id, std::uint32_t part_index = 0, std::uint32_t part_count = 1);

inline bool is_ownership_range(std::string_view begin, std::string_view end) {
  return begin.starts_with(kOwnershipRowPrefix) && end.starts_with(kOwnershipRowPrefix);
}

Result<LeaseRecord> decode_lease_record(std::string_view row);

inline bool is_session_opening(proto::CommitRequest::Kind kind) {
  return kind == proto::CommitRequest::OPEN_SESSION || kind == proto::CommitRequest::OPEN_SESSION_IN_BULK;
}

inline bool is_lease_request(proto::CommitRequest::Kind kind) {
  return kind == proto::CommitRequest::OPEN_LEASE || kind == proto::CommitRequest::END_LEASE ||
         kind == proto::CommitRequest::RENEW_LEASE;
}

Result<void> validate_lease_arguments(std::string_view name, std::string_view value, Duration ttl);
// Checks the field `ownership`, and that a lease request has nothing else.
Result<void> validate_ownership_request(const proto::CommitRequest& request);

}  // namespace tillerkv
