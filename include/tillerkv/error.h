// Errors and results of every tillerkv operation.
#pragma once

#include <cstdint>
#include <expected>
#include <memory>
#include <string>
#include <string_view>

namespace tillerkv {

using Version = std::uint64_t;

// The numbers are part of the wire and storage formats.
enum class ErrorCode : std::uint32_t {
  // Decided rejections: the transaction did not take effect and never will.
  conflict = 1,
  transaction_too_old = 2,
  aborted = 3,  // get_outcome decided the sequence before the commit arrived, or its session rules it out.
  future_version = 4,
  range_lost = 5,      // An operator has declared every replica of a key that is read or written lost. Not retryable.
  range_reserved = 6,  // An import or a restore has reserved a key that is written. Not retryable.

  // Refusals of one copy of a request. They say nothing about earlier copies.
  no_leader = 10,
  overloaded = 11,
  out_of_space = 12,
  unavailable = 13,
  timeout = 14,

  unknown_outcome = 20,
  outcome_discarded = 21,
  sequence_reused = 22,
  session_fenced = 23,
  session_owned = 24,  // Another live owner lease owns the client ID.
  lease_ended = 25,
  not_owner = 26,  // The actor host does not own the actor. The call has not taken effect and cannot. Never sent.

  invalid_argument = 30,
  too_large = 31,
  permission_denied = 32,
  wrong_cluster = 33,
  protocol_error = 34,
  closed = 35,

  // Server-side conditions.
  io_error = 40,
  corruption = 41,
  wrong_shard = 42,

  // For the errors of a transaction function. Never sent.
  application_error = 50,
  // A watch was cancelled, or a `run` that has written nothing. Never sent.
  cancelled = 51,
};

// Returns the name of the enumerator.
std::string_view get_error_name(ErrorCode code);

// An owner lease at one version; see OwnerLease.
struct LeaseRecord {
  std::uint64_t id = 0;
  std::string name;
  std::string value;
  bool is_live = false;

  bool operator==(const LeaseRecord&) const = default;
};

struct Error {
  ErrorCode code = ErrorCode::invalid_argument;
  std::string message;
  // Set by the client library. True only if the transaction has not taken effect, and will not without another commit.
  bool is_retryable = false;
  // The identity of the commit, for unknown_outcome and sequence_reused.
  std::string client_id;
  std::uint64_t sequence = 0;
  // conflict: the winning commit's version. sequence_reused: the original commit's version, or 0 if it was rejected.
  Version version = 0;
  // conflict: the read range [conflict_begin, conflict_end) that was overwritten.
  std::string conflict_begin;
  std::string conflict_end;
  // session_owned: the lease that owns the client ID. not_owner: the probable host of the actor, or null.
  std::shared_ptr<const LeaseRecord> owner;
};

template <typename T>
using Result = std::expected<T, Error>;

}  // namespace tillerkv
