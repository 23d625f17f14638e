#include "leader/pipeline/fair_queue.h"

#include <algorithm>

#include "common/test_hooks.h"

namespace tillerkv {
namespace {

// About the nanoseconds of any decision.
constexpr std::int64_t kMinCost = 256;
constexpr std::int64_t kRepaymentDivisor = 8;
constexpr std::size_t kMaxSharingCount = 256;

}  // namespace

void FairQueue::start_batch(Instant now, std::int64_t available_bytes) {
  ++batch_number_;
  now_ = now;
  available_bytes_ = available_bytes;
  is_blocked_ = waits_for_log_ = waits_for_time_ = false;
  for (SmallCommit& commit : small_commits_) commit.time = std::min(commit.time, now);
}

bool FairQueue::exceeds_backlog(const PendingRequest& pending) const {
  // A session's later commits would overtake it, and a repeated commit may already have its outcome.
  if (expensive_backlog_ < kMaxExpensiveBacklog || pending.request->generation != 0 || pending.request->is_repeated) {
    return false;
  }
  const ConnectionKey key = get_connection(pending);
  return pending.is_commit && is_limited(key) && std::ranges::find(expensive_order_, key) != expensive_order_.end();
}

bool FairQueue::is_limited(const ConnectionKey& connection) const {
  // It stands for all clients of a node that does not name their connections, as before cluster version 5.
  if (connection.second == 0) return false;
  return small_commits_[small_commits_[0].connection == connection ? 1 : 0].time + kProtectionDuration > now_;
}

void FairQueue::hold_request(PendingRequest&& pending) {
  const auto [entry, is_new] = connections_.try_emplace(get_connection(pending));
  if (is_new) turns_.push_back(entry->first);
  if (is_expensive(pending)) {
    expensive_order_.push_back(entry->first);
    expensive_backlog_ += compute_pause(pending);
  }
  // A long wait would retain the blocks of other connections' requests.
  if (entry->second.requests.size() - entry->second.released_count >= kMaxSharingCount) pending.unshare_storage();
  entry->second.requests.push_back(std::move(pending));
}

void FairQueue::take_turns() {
  for (std::size_t waiting_count = 0; !turns_.empty() && output_.size() < kMinOutputCount;) {
    if (waiting_count == turns_.size()) {
      is_blocked_ = true;
      return;
    }
    const auto entry = connections_.find(turns_.front());
    turns_.pop_front();
    waiting_count = take_turn(entry->first, entry->second) ? 0 : waiting_count + 1;
    entry->second.has_requests() ? turns_.push_back(entry->first) : connections_.erase(entry);
  }
}

bool FairQueue::take_turn(const ConnectionKey& key, Connection& connection) {
  const bool has_limits = is_limited(key);
  const auto is_early = [&](const PendingRequest& pending) {
    return has_limits && is_expensive(pending) && (now_ < next_expensive_time_ || expensive_order_.front() != key);
  };
  if (is_early(connection.get_next_request())) {
    count_probe("expensive_request_delayed");
    waits_for_time_ |= now_ < next_expensive_time_;
    return false;
  }
  const bool is_congested = has_limits && available_bytes_ <= 0;
  if (std::exchange(connection.last_batch_number, batch_number_) == batch_number_ && is_congested) {
    count_probe("connection_waits_for_log");
    waits_for_log_ = true;
    return false;
  }
  const bool is_slowed = is_congested && connection.balance < -kTurnCost;
  connection.balance =
      std::min<std::int64_t>(connection.balance, 0) + (is_slowed ? kTurnCost / kRepaymentDivisor : kTurnCost);
  while (connection.balance > 0 && connection.has_requests() && !is_early(connection.get_next_request())) {
    PendingRequest& pending = connection.requests[connection.released_count++];
    if (is_expensive(pending)) {
      expensive_order_.erase(std::ranges::find(expensive_order_, key));
      expensive_backlog_ -= compute_pause(pending);
      next_expensive_time_ = now_ + compute_pause(pending);
    }
    // An expensive request pays for its work with the pause.
    connection.balance -= std::max(is_expensive(pending) ? pending.byte_count : compute_cost(pending), kMinCost);
    available_bytes_ -= pending.byte_count;
    output_.push_back(std::move(pending));
  }
  if (auto& requests = connection.requests; 2 * connection.released_count >= requests.size()) {
    requests.erase(requests.begin(),
                   requests.begin() + static_cast<std::ptrdiff_t>(std::exchange(connection.released_count, 0)));
  }
  return true;
}

}  // namespace tillerkv
