#pragma once

#include <atomic>
#include <memory>

#include "client/session/commit_order.h"
#include "client/session/commit_queue.h"
#include "client/session/session_registry.h"
#include "client/transaction/accepted_call.h"
#include "tillerkv/database.h"

namespace tillerkv::client {

class ClientCore;

// What the copies of a Session and its transactions share. Its destruction closes the session.
struct SessionState {
  ~SessionState();

  static const std::shared_ptr<SessionState>& get_state(const Session& session) { return session.state_; }

  const std::shared_ptr<ClientCore> core;
  // Other threads than the loop's may read only the constant members of the entry.
  const SessionRegistry::Handle entry;
  std::atomic<std::uint64_t> last_committed_sequence;
  const bool is_cached;           // The entry has a pipeline.
  CommitQueue waiting_commits{};  // Used only on the loop.
  CommitOrder commit_order{};     // Without a cache. Used only on the loop.
  CallTracker runs{};             // Also of `commit`. The pipeline of a cached session tracks its own calls.
};

}  // namespace tillerkv::client
