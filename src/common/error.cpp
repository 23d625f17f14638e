#include "tillerkv/error.h"

namespace tillerkv {

std::string_view get_error_name(ErrorCode code) {
  switch (code) {
    case ErrorCode::conflict:
      return "conflict";
    case ErrorCode::transaction_too_old:
      return "transaction_too_old";
    case ErrorCode::aborted:
      return "aborted";
    case ErrorCode::future_version:
      return "future_version";
    case ErrorCode::range_lost:
      return "range_lost";
    case ErrorCode::range_reserved:
      return "range_reserved";
    case ErrorCode::no_leader:
      return "no_leader";
    case ErrorCode::overloaded:
      return "overloaded";
    case ErrorCode::out_of_space:
      return "out_of_space";
    case ErrorCode::unavailable:
      return "unavailable";
    case ErrorCode::timeout:
      return "timeout";
    case ErrorCode::unknown_outcome:
      return "unknown_outcome";
    case ErrorCode::outcome_discarded:
      return "outcome_discarded";
    case ErrorCode::sequence_reused:
      return "sequence_reused";
    case ErrorCode::session_fenced:
      return "session_fenced";
    case ErrorCode::session_owned:
      return "session_owned";
    case ErrorCode::lease_ended:
      return "lease_ended";
    case ErrorCode::not_owner:
      return "not_owner";
    case ErrorCode::invalid_argument:
      return "invalid_argument";
    case ErrorCode::too_large:
      return "too_large";
    case ErrorCode::permission_denied:
      return "permission_denied";
    case ErrorCode::wrong_cluster:
      return "wrong_cluster";
    case ErrorCode::protocol_error:
      return "protocol_error";
    case ErrorCode::closed:
      return "closed";
    case ErrorCode::io_error:
      return "io_error";
    case ErrorCode::corruption:
      return "corruption";
    case ErrorCode::wrong_shard:
      return "wrong_shard";
    case ErrorCode::application_error:
      return "application_error";
    case ErrorCode::cancelled:
      return "cancelled";
  }
  return "unrecognized_error";
}

}  // namespace tillerkv
