// H5. The history of an actor's requests follows its request_prefix and a separator:
//
//   "f"             -> varint count, floor     The number of "r" rows, and the greatest ID that was removed.
//   "r" request_id  -> "n", or "v" result
#pragma once

#include <atomic>
#include <string>

#include "tillerkv/actor_host.h"

namespace tillerkv::client {

// The request of one call. Its attempts use it one after another.
struct ActorRequest {
  std::string history_prefix;  // From make_history_prefix.
  std::string id;
  std::size_t max_count;
  std::atomic<bool> is_kept = false;  // The attempt's history has room for the result.
};

// `actor_prefix` is the request_prefix of one actor. Fails if the history could lie inside that of another.
Result<std::string> make_history_prefix(std::string actor_prefix);
// Yields the stored result. Without one, makes room for it.
Future<std::optional<RequestResult>> find_request_result(Transaction attempt, std::shared_ptr<ActorRequest> request);
Result<void> store_request_result(const Transaction& attempt, const ActorRequest& request, const RequestResult& result);

}  // namespace tillerkv::client
