#pragma once

#include <algorithm>
#include <deque>

#include "common/cache_line.h"
#include "leader/pipeline/resolver.h"

namespace tillerkv {

// Loads the memory that the next decisions need into this core's cache: the requests, which another thread wrote, and
// their parts of the client cache and the conflict index. Each stage reads what an earlier one loads.
class RequestPrefetcher {
 public:
  RequestPrefetcher(const std::deque<PendingRequest>& queue, const Resolver& resolver)
      : queue_(queue), resolver_(resolver) {}

  // Call before removing the first request of the queue.
  void prefetch_requests() {
    const ClientCache& clients = resolver_.get_client_cache();
    const ConflictIndex& index = resolver_.get_conflict_index();
    advance_stage(byte_count_, 24, 1, [](const PendingRequest& pending) {
      const std::size_t size = std::clamp<std::size_t>(pending.packed_size, sizeof(RequestView), kMaxPrefetchBytes);
      prefetch_bytes(&pending.request->id, size - offsetof(RequestView, id));
    });
    // A large client cache misses the TLB, and a prefetch waits for its page walk. Those of one group overlap.
    advance_stage(index_count_, 20, 8, [&](const auto& next) { clients.prefetch_index(next.request->get_client()); });
    advance_stage(entry_count_, 12, 8, [&](const auto& next) { clients.prefetch_entry(next.request->get_client()); });
    advance_stage(read_count_, 4, 1, [&](const PendingRequest& pending) {
      index.prefetch_reads(pending.request->hashed_reads);
      index.prefetch_writes(pending.request->hashed_writes);
    });
  }

 private:
  static constexpr std::size_t kMaxPrefetchBytes = 1536;

  // Raises `count` to `max_count` if that takes at least `group_size` requests.
  template <typename Prefetch>
  void advance_stage(std::size_t& count, std::size_t max_count, std::size_t group_size, Prefetch prefetch) const {
    if (count + group_size <= max_count) {
      for (const std::size_t end = std::min(max_count, queue_.size()); count < end; ++count) prefetch(queue_[count]);
    }
    --count;
  }

  const std::deque<PendingRequest>& queue_;
  const Resolver& resolver_;
  // How many of the first requests have passed each stage. An insertion at the front only repeats or omits a prefetch.
  std::size_t byte_count_ = 0;
  std::size_t index_count_ = 0;
  std::size_t entry_count_ = 0;
  std::size_t read_count_ = 0;
};

}  // namespace tillerkv
