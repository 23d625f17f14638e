#include "client/host/session_pool.h"

#include "client/ownership/lease_queries.h"
#include "client/session/session_opening.h"
#include "common/test_hooks.h"
#include "protocol/ownership_rows.h"

namespace tillerkv::client {
namespace {

// During an outage every actor with a call waits. Without a limit, the new leader would first have to open a session
// for each of them, although the existing ones serve them within a few round trips.
constexpr std::size_t kMaxOpeningCount = 32;
constexpr Duration kRetryDelay = 100ms;

}  // namespace

Future<SessionPool::SessionPointer> SessionPool::claim_id(std::string client_id, Instant deadline, bool is_in_bulk) {
  const Promise<SessionPointer> promise;
  auto callback = [promise](Result<Session> session) {
    promise.set_result(session ? Result<SessionPointer>(SessionState::get_state(*session))
                               : std::unexpected(std::move(session.error())));
  };
  client::open_session({.core = core_.shared_from_this(),
                        .deadline = deadline,
                        .callback = callback,
                        .is_in_bulk = is_in_bulk,
                        .is_pooled = true},
                       std::move(client_id), {}, {.lease = std::optional(lease_)});
  return promise.get_future();
}

Future<SessionPool::SessionPointer> SessionPool::open_session(Instant deadline) {
  const std::shared_ptr<SessionPool> self = shared_from_this();
  std::string client_id;
  while (!is_stopped_ && !core_.is_closed()) {
    while (client_id.empty()) {
      client_id = id_prefix_ + std::to_string(next_index_++);
      if (!claimed_ids_.insert(client_id).second) client_id.clear();
    }
    Result<SessionPointer> session = co_await claim_id(client_id, deadline, /*is_in_bulk=*/false);
    if (session || session.error().code == ErrorCode::lease_ended || core_.compute_deadline({}) >= deadline) {
      co_return session;
    }
    if (session.error().code == ErrorCode::session_owned) {
      count_probe("pooled_id_skipped");
      claimed_ids_.erase(std::exchange(client_id, {}));
    } else {
      std::ignore = co_await sleep_for(core_, kRetryDelay);
    }
  }
  co_return make_error(ErrorCode::closed, "the actor host is closed");
}

void SessionPool::grow_pool(std::size_t size) {
  while (!is_stopped_ && opening_count_ < kMaxOpeningCount &&
         sessions_.size() + opening_count_ < std::min(size, max_size_)) {
    ++opening_count_;
    // An opening fails only if the lease has ended or the client is closed, so none replaces it.
    open_session(core_.compute_deadline(Timeout::max()))
        .then([self = shared_from_this()](Result<SessionPointer> session) {
          if (!session || self->is_stopped_) return;
          --self->opening_count_;
          self->sessions_.push_back(*session);
          self->return_session(std::move(*session));
          self->grow_pool(self->sessions_.size() + self->waiters_.size());
        });
  }
}

SessionPool::SessionPointer SessionPool::borrow_session() {
  if (free_sessions_.empty() || !waiters_.empty()) return nullptr;
  SessionPointer session = std::move(free_sessions_.back());
  free_sessions_.pop_back();
  return session;
}

void SessionPool::add_waiter(Waiter waiter) {
  if (sessions_.size() == max_size_) count_probe("session_pool_exhausted");
  waiters_.push_back(std::move(waiter));
  grow_pool(sessions_.size() + waiters_.size());
}

void SessionPool::return_session(SessionPointer session) {
  if (is_stopped_) return;
  free_sessions_.push_back(std::move(session));
  // A waiter may return its session at once, which would otherwise recurse without bound.
  if (std::exchange(is_serving_waiters_, true)) return;
  while (!waiters_.empty() && !free_sessions_.empty()) {
    Waiter waiter = std::move(waiters_.front());
    waiters_.pop_front();
    SessionPointer lent = std::move(free_sessions_.back());
    free_sessions_.pop_back();
    if (!waiter(lent)) free_sessions_.push_back(std::move(lent));
  }
  is_serving_waiters_ = false;
}

Future<void> SessionPool::release_id(std::string client_id) {
  const std::shared_ptr<SessionPool> self = shared_from_this();
  if (!claimed_ids_.insert(client_id).second && is_safeguard_enabled("skip_own_pooled_ids")) co_return {};
  const Instant deadline = core_.compute_deadline(kDefaultTimeout);
  const Result<SessionPointer> session = co_await claim_id(client_id, deadline, /*is_in_bulk=*/true);
  if (session) {
    count_probe("pooled_id_released");
    std::ignore = co_await Session(*session).close();
  }
  claimed_ids_.erase(client_id);
  co_return {};
}

Future<bool> SessionPool::release_ids(std::uint64_t ended_lease_id) {
  const std::shared_ptr<SessionPool> self = shared_from_this();
  const Result<std::vector<std::string>> client_ids = co_await list_owned_sessions(
      core_.shared_from_this(), get_session_index_range(ended_lease_id), core_.compute_deadline(kDefaultTimeout));
  if (!client_ids) co_return std::unexpected(client_ids.error());
  for (std::size_t index = 0; index < client_ids->size();) {
    if (is_stopped_ || core_.is_closed()) co_return make_error(ErrorCode::closed, "the actor host is closed");
    std::vector<Future<void>> releases;
    while (index < client_ids->size() && releases.size() < kMaxOpeningCount) {
      releases.push_back(release_id((*client_ids)[index++]));
    }
    for (Future<void>& release : releases) std::ignore = co_await release;
  }
  const bool is_released = client_ids->empty();
  co_return is_released;
}

std::vector<SessionPool::SessionPointer> SessionPool::stop_pool() {
  is_stopped_ = true;
  waiters_.clear();
  free_sessions_.clear();
  return std::exchange(sessions_, {});
}

}  // namespace tillerkv::client
