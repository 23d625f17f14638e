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
    advance_stage(view_count_, 28, 1, [](const PendingRequest& pending) { prefetch_bytes(&pending, sizeof(pending)); });
    advance_stage(byte_count_, 24, 1, [](const PendingRequest& pending) {
      // The fields of a packed request are adjacent.
      const std::string_view client_id = pending.request.client_id;
      if (!pending.is_storage_shared) return;
      prefetch_bytes(client_id.data(), std::min(client_id.size() + pending.count_bytes(), kMaxPrefetchBytes));
    });
    // A large client cache misses the TLB, and a prefetch waits for its page walk. Those of one group overlap.
    advance_stage(index_count_, 20, 8, [&](const auto& pending) { clients.prefetch_index(pending.request.client_id); });
    advance_stage(entry_count_, 12, 8, [&](const auto& pending) { clients.prefetch_entry(pending.request.client_id); });
    advance_stage(read_count_, 3, 1, [&](const PendingRequest& pending) {
      const RequestView& request = pending.request;
      // The groups of a cached session have versions of their own, which are usually old.
      index.prefetch_reads(request.reads, request.read_groups.empty() ? request.snapshot_version : Version{});
      index.prefetch_writes(request.mutations);
    });
  }

 private:
  static constexpr std::size_t kMaxPrefetchBytes = 1024;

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
  std::size_t view_count_ = 0;
  std::size_t byte_count_ = 0;
  std::size_t index_count_ = 0;
  std::size_t entry_count_ = 0;
  std::size_t read_count_ = 0;
};

}  // namespace tillerkv
