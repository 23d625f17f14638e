#pragma once

#include <deque>

#include "leader/pipeline/pending_request.h"
#include "protocol/activation.h"

namespace tillerkv {

// The requests that open and close sessions and owner leases. They get the capacity that commits leave, and at least a
// fifth of the decisions.
class ActivationQueue {
 public:
  // Takes `pending` and returns true if it is such a request.
  bool try_hold_request(PendingRequest& pending) {
    const Activation activation = classify_activation(pending.request.kind, pending.request.generation != 0);
    if (activation == Activation::none) {
      batches_since_commit_ = 0;
      return false;
    }
    (activation == Activation::urgent ? urgent_requests_ : bulk_requests_).push_back(std::move(pending));
    return true;
  }

  void start_batch() {
    batch_request_count_ = 0;
    ++batches_since_commit_;
  }
  // Whether requests wait although the queue of commits may be empty.
  bool needs_next_batch() const {
    return !bulk_requests_.empty() && urgent_requests_.empty() && batch_request_count_ >= kMaxFillCount &&
           batches_since_commit_ <= kIdleBatchCount;
  }

  // Call before each decision. Moves a group of requests to the front of `queue` if it is their turn.
  void release_requests(std::deque<PendingRequest>& queue) {
    if (urgent_requests_.empty() && bulk_requests_.empty()) return;
    if (queue.empty() ? needs_next_batch() : ++decision_count_ < kShareDivisor * kGroupSize) return;
    decision_count_ = 0;
    std::ptrdiff_t moved_count = 0;
    for (std::deque<PendingRequest>* requests : {&urgent_requests_, &bulk_requests_}) {
      const auto end = requests->begin() + std::min(kGroupSize - moved_count, std::ssize(*requests));
      if (end == requests->begin()) continue;
      queue.insert(queue.begin() + moved_count, std::move_iterator(requests->begin()), std::move_iterator(end));
      moved_count += end - requests->begin();
      requests->erase(requests->begin(), end);
    }
    batch_request_count_ += moved_count;
  }

 private:
  // Large enough for RequestPrefetcher to work ahead.
  static constexpr std::ptrdiff_t kGroupSize = 64;
  static constexpr std::ptrdiff_t kShareDivisor = 5;
  // A commit waits for its whole batch at each later stage. Bulk requests therefore fill a batch only up to this count,
  // unless no commit has arrived for kIdleBatchCount batches. See journal/activation.md.
  static constexpr std::ptrdiff_t kMaxFillCount = 4 * kGroupSize;
  static constexpr std::uint64_t kIdleBatchCount = 32;

  std::deque<PendingRequest> urgent_requests_;
  std::deque<PendingRequest> bulk_requests_;
  std::ptrdiff_t decision_count_ = 0;  // Since the last group was moved.
  std::ptrdiff_t batch_request_count_ = 0;
  std::uint64_t batches_since_commit_ = kIdleBatchCount;
};

}  // namespace tillerkv
