#pragma once

#include <memory>

#include "client/session/session_state.h"

namespace tillerkv::client {

// Implements Session::wait_until_fenced. Call it on the loop. The watch does not keep `session` open.
void watch_for_fence(const std::shared_ptr<SessionState>& session, const WatchOptions& options, Promise<void> promise);

}  // namespace tillerkv::client
