// What an error code says about a request.
#pragma once

#include "common/result.h"

namespace tillerkv::client {

// The transaction did not take effect and never will, and another attempt may succeed.
inline bool is_retryable_rejection(ErrorCode code) {
  return code == ErrorCode::conflict || code == ErrorCode::transaction_too_old || code == ErrorCode::aborted ||
         code == ErrorCode::future_version;
}

// A conflict is not retryable if its run has exceeded the budget of a reservation.
inline bool should_run_again(const Error& error) {
  return error.code == ErrorCode::conflict ? error.is_retryable : is_retryable_rejection(error.code);
}

// The transaction did not take effect and never will.
inline bool is_decided_rejection(ErrorCode code) {
  return is_retryable_rejection(code) || code == ErrorCode::range_lost || code == ErrorCode::range_reserved;
}

// Every further copy of the commit gets the same kind of answer, and running the transaction again is not safe.
inline bool is_identity_error(ErrorCode code) {
  return code == ErrorCode::outcome_discarded || code == ErrorCode::sequence_reused ||
         code == ErrorCode::session_fenced;
}

// One copy of the request was not served, and a later one may be.
inline bool is_refusal(ErrorCode code) {
  return code == ErrorCode::no_leader || code == ErrorCode::overloaded || code == ErrorCode::out_of_space ||
         code == ErrorCode::unavailable || code == ErrorCode::timeout;
}

// No copy of the request can take effect. permission_denied does not prove that, because certificates change.
inline bool is_invalid_request(ErrorCode code) {
  return code == ErrorCode::invalid_argument || code == ErrorCode::too_large;
}

// The request itself is at fault.
inline bool is_request_error(ErrorCode code) {
  return is_invalid_request(code) || code == ErrorCode::permission_denied;
}

// A request that no caller can repeat must be sent again, also after the repair of a certificate.
inline bool may_succeed_later(ErrorCode code) { return is_refusal(code) || code == ErrorCode::permission_denied; }

// Sets is_retryable for the error of an operation that has written nothing and cannot write.
inline Error classify_unapplied_error(Error error) {
  error.is_retryable = is_retryable_rejection(error.code) || is_refusal(error.code);
  return error;
}

inline Error make_closed_error() { return format_error(ErrorCode::closed, "the database is closed"); }

}  // namespace tillerkv::client
