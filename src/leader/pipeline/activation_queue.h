#pragma once

#include <deque>

#include "leader/pipeline/pending_request.h"
#include "protocol/activation.h"

namespace tillerkv {

// The requests that open and close sessions and owner leases. They get the capacity that commits leave, and at least a
// fifth of the decisions. While one is overdue, they get at least half of the decisions and about half of the bytes.
class ActivationQueue {
 public:
  // Takes `pending` and returns true if it is such a request.
  bool try_hold_request(PendingRequest& pending) {
    const Activation activation = pending.is_commit
                                      ? Activation::none
                                      : classify_activation(pending.request->kind, pending.request->generation != 0);
    if (activation == Activation::none) {
      batches_since_commit_ = 0;
      return false;
    }
    (activation == Activation::urgent ? urgent_ : bulk_).requests.push_back(std::move(pending));
    return true;
  }

  void start_batch(Instant now = {}) {
    is_overdue_ = false;
    for (Backlog* backlog : {&urgent_, &bulk_}) {
      backlog->times.resize(backlog->requests.size(), now);
      is_overdue_ |= !backlog->times.empty() && now - backlog->times.front() >= kActivationOverdueDelay;
    }
    batch_request_count_ = 0;
    ++batches_since_commit_;
  }
  // Whether requests wait although the queue of commits may be empty.
  bool needs_next_batch() const {
    return !bulk_.requests.empty() && urgent_.requests.empty() && batch_request_count_ >= kMaxFillCount &&
           batches_since_commit_ <= kIdleBatchCount && !is_overdue_;
  }

  // Call before each decision. Moves a group of requests to the front of `queue` if it is their turn.
  void release_requests(std::deque<PendingRequest>& queue) {
    if (urgent_.requests.empty() && bulk_.requests.empty()) return;
    if (queue.empty() ? needs_next_batch() : !count_decision(queue.front())) return;
    decision_count_ = 0;
    std::ptrdiff_t moved_count = 0;
    for (Backlog* backlog : {&urgent_, &bulk_}) {
      auto& [requests, times] = *backlog;
      const std::ptrdiff_t count = std::min(kGroupSize - moved_count, std::ssize(requests));
      if (count == 0) continue;
      const auto end = requests.begin() + count;
      queue.insert(queue.begin() + moved_count, std::move_iterator(requests.begin()), std::move_iterator(end));
      moved_count += count;
      requests.erase(requests.begin(), end);
      times.erase(times.begin(), times.begin() + std::min(count, std::ssize(times)));
    }
    batch_request_count_ += moved_count;
  }

 private:
  struct Backlog {
    std::deque<PendingRequest> requests;
    std::deque<Instant> times;  // For each request, the start of the first batch after its arrival.
  };

  // Returns whether the next group precedes `pending`.
  bool count_decision(const PendingRequest& pending) {
    if (!is_overdue_) return ++decision_count_ >= kShareDivisor * kGroupSize;
    decision_count_ += 1 + static_cast<std::ptrdiff_t>(pending.byte_count / kOpeningBytes);
    return decision_count_ >= 2 * kGroupSize;
  }

  // Large enough for RequestPrefetcher to work ahead.
  static constexpr std::ptrdiff_t kGroupSize = 64;
  static constexpr std::ptrdiff_t kShareDivisor = 5;
  // About what an opening adds to a batch.
  static constexpr std::size_t kOpeningBytes = 256;
  // A commit waits for its whole batch at each later stage. Bulk requests therefore fill a batch only up to this count,
  // unless no commit has arrived for kIdleBatchCount batches. See journal/activation.md.
  static constexpr std::ptrdiff_t kMaxFillCount = 4 * kGroupSize;
  static constexpr std::uint64_t kIdleBatchCount = 32;

  Backlog urgent_;
  Backlog bulk_;
  std::ptrdiff_t decision_count_ = 0;  // Since the last group was moved.
  std::ptrdiff_t batch_request_count_ = 0;
  std::uint64_t batches_since_commit_ = kIdleBatchCount;
  bool is_overdue_ = false;
};

}  // namespace tillerkv
