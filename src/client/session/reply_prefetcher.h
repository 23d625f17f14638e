#pragma once

#include <cstdint>
#include <deque>
#include <memory>

namespace tillerkv::client {

struct PipelineCall;

// By the time a commit's reply arrives, a busy client has evicted that call's objects from the processor's cache.
// Replies arrive nearly in the order of their requests, so each one starts to load the objects of the next.
// An address is only prefetched, so its object may have been freed. See journal/client-cpu.md.
class ReplyPrefetcher {
 public:
  // Starts the list of `request_id`, which exceeds all earlier ones.
  void add_call(std::uint64_t request_id, const std::shared_ptr<PipelineCall>& call);
  // Adds to the newest list.
  template <typename T>
  void add_object(const T* object) {
    if (object != nullptr) regions_.push_back({request_id_, object, sizeof(T)});
  }
  void handle_reply(std::uint64_t request_id);

 private:
  struct Region {
    std::uint64_t request_id;
    const void* address;
    std::size_t byte_count;
  };

  // The coroutines of a call suspend only after its commit has been submitted.
  void add_awaiters();

  std::deque<Region> regions_;
  std::uint64_t request_id_ = 0;
  std::weak_ptr<PipelineCall> last_call_;
};

}  // namespace tillerkv::client
