#pragma once

#include <stop_token>

#include "client/client_core.h"

namespace tillerkv::client {

struct SessionOpening {
  std::shared_ptr<ClientCore> core;
  Instant deadline;
  std::move_only_function<void(Result<Session>)> callback;
  std::stop_token stop_token{};
  bool is_in_bulk = false;
  bool is_pooled = false;  // The application never gets the session, whose destruction releases the client ID.
};

// Callable from any thread. `cache_ranges` replace those of `options`.
Result<void> validate_session_arguments(const ClientCore& core, std::string_view client_id,
                                        const std::vector<CacheRange>& cache_ranges, const SessionOptions& options);

// Opens or claims a session, and loads its cache. Call it on the loop, with valid arguments.
void open_session(SessionOpening opening, std::string client_id, std::vector<CacheRange> cache_ranges,
                  const SessionOptions& options);

}  // namespace tillerkv::client
