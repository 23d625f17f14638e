#pragma once

#include <deque>
#include <memory>
#include <set>
#include <vector>

#include "client/session/session_state.h"

namespace tillerkv::client {

// The sessions of an actor host's lease, which its actors borrow (H3, H9). Use it only on the loop.
class SessionPool final : public std::enable_shared_from_this<SessionPool> {
 public:
  using SessionPointer = std::shared_ptr<SessionState>;
  // Returns false if it no longer needs the session.
  using Waiter = std::move_only_function<bool(const SessionPointer&)>;

  SessionPool(ClientCore& core, const OwnerLease& lease, std::size_t max_size)
      : core_(core), lease_(lease), id_prefix_(lease.get_name() + '/'), max_size_(max_size) {}

  // Claims a further client ID, and tries again until `deadline`. The session is not part of the pool.
  Future<SessionPointer> open_session(Instant deadline);
  // Opens sessions in the background, until the pool has `size` of them or is full.
  void grow_pool(std::size_t size);
  // Returns null if no session is free. The caller must then wait, behind the earlier waiters.
  SessionPointer borrow_session();
  void add_waiter(Waiter waiter);
  bool has_waiters() const { return !waiters_.empty(); }
  // May call a waiter.
  void return_session(SessionPointer session);
  std::size_t get_size() const { return sessions_.size(); }

  // H9. Claims and closes the client IDs of an ended host's lease, which keeps their outcomes. The IDs that this pool
  // is claiming leave that lease by themselves, unless this one ends first. Yields true if the lease owned none.
  Future<bool> release_ids(std::uint64_t ended_lease_id);
  // Drops the waiters, opens nothing further, and returns all sessions.
  std::vector<SessionPointer> stop_pool();

 private:
  Future<SessionPointer> claim_id(std::string client_id, Instant deadline, bool is_in_bulk);
  Future<void> release_id(std::string client_id);

  ClientCore& core_;
  const OwnerLease lease_;
  const std::string id_prefix_;
  const std::size_t max_size_;
  std::vector<SessionPointer> sessions_;
  std::vector<SessionPointer> free_sessions_;  // The last one is lent first, so that few client rows are in use.
  std::deque<Waiter> waiters_;
  // The IDs that this lease owns or is claiming. A second claim would fence the first session.
  std::set<std::string> claimed_ids_;
  std::uint64_t next_index_ = 0;
  std::size_t opening_count_ = 0;
  bool is_serving_waiters_ = false;
  bool is_stopped_ = false;
};

}  // namespace tillerkv::client
