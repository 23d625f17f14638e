// Checks of user input. The client library applies them for an early error, and servers to every request.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string_view>

#include "client.pb.h"
#include "common/result.h"
#include "protocol/operations.h"
#include "protocol/sequences.h"
#include "runtime/event_loop.h"
#include "tillerkv/limits.h"

namespace tillerkv {

// A node holds a commit for at most this long.
inline constexpr Duration kMaxCommitHold = 10s;
// A client requests a reservation for this long, plus at most twice the duration of its attempt.
inline constexpr Duration kReservationMargin = 100ms;
// A reservation allows the next attempt to take twice as long as the last, but at most this much longer.
inline constexpr Duration kMaxAttemptGrowth = 400ms;
// The highest backup_version of ADVANCE_VERSION with the read-write role, with the admin role, and of a full restore.
// No cluster's commits span the gap to the next limit, or from the last one to the end of a signed 64-bit integer.
inline constexpr Version kMaxReadWriteRestoredVersion = Version{1} << 52;
inline constexpr Version kMaxRestoredVersion = Version{1} << 62;
inline constexpr Version kMaxBackupVersion = Version{3} << 61;

// A request with more read ranges lists them distinct and ascending by (begin, end), within each group, so that the
// leader can search them.
inline constexpr std::size_t kMaxUnsortedReadRangeCount = 32;

// An operation that counts as 1 byte of a transaction takes up to 4 bytes in the packed lists.
inline constexpr std::size_t kMaxPackedListBytes = 4 * kMaxTransactionBytes;

// What the limits of a transaction count.
struct TransactionSize {
  void add_mutation(const Mutation& mutation) {
    byte_count += std::max<std::size_t>(1, mutation.key.size() + mutation.operand.size());
    ++mutation_count;
    clear_range_count += mutation.type == MutationType::clear_range;
    add_count += is_atomic(mutation.type);
  }
  void add_read_range(const ReadRange& range) {
    byte_count += std::max<std::size_t>(1, range.begin.size() + range.end.size());
    ++read_range_count;
  }
  TransactionSize operator+(const TransactionSize& other) const {
    return {byte_count + other.byte_count, mutation_count + other.mutation_count,
            clear_range_count + other.clear_range_count, add_count + other.add_count,
            read_range_count + other.read_range_count};
  }

  std::size_t byte_count = 0;
  std::size_t mutation_count = 0;
  std::size_t clear_range_count = 0;
  std::size_t add_count = 0;
  std::size_t read_range_count = 0;
};

Result<void> validate_key(std::string_view key);
// An empty range is valid. `end` may be kSystemKeyBegin, and a bound may be one byte longer than a key.
Result<void> validate_range(std::string_view begin, std::string_view end);
// Also accepts the key of one generation row.
Result<void> validate_watched_range(std::string_view begin, std::string_view end);
// Also accepts a part of the session index of owner leases.
Result<void> validate_subscribed_range(std::string_view begin, std::string_view end);
Result<void> validate_mutation(const Mutation& mutation);
Result<void> validate_client_id(std::string_view client_id);
Result<void> validate_annotation(std::string_view annotation);
Result<void> validate_transaction_size(const TransactionSize& size);
// Accepts user rows and system rows.
Result<void> validate_restored_row(std::string_view key, std::string_view value);

// True for a request that changes the table servers. It needs no shard replica, and may be the remedy for one that is
// full or stalled, so neither write errors nor flow control hold it back.
inline bool is_membership_request(const proto::AdminRequest& request) { return !request.has_restore(); }
inline bool is_membership_request(const proto::CommitRequest& request) {
  return request.kind() == proto::CommitRequest::ADMIN && is_membership_request(request.admin());
}

// System rows other than generation rows are readable only with Role::admin.
Result<void> validate_read_request(const proto::ReadRequest& request, Role role);
Result<void> validate_log_range(std::string_view begin, std::string_view end, Role role);
Role get_required_role(const proto::CommitRequest& request);
Result<void> validate_role(Role role, Role required_role);
Result<void> validate_commit_request(const proto::CommitRequest& request, Role role);

}  // namespace tillerkv
