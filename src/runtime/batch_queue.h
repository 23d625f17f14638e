#pragma once

#include <functional>
#include <memory>
#include <utility>
#include <vector>

#include "common/cache_line.h"
#include "runtime/event_loop.h"

namespace tillerkv {

// Passes items from one loop to another, in order, with one task for each iteration of the sender.
template <typename Item>
class BatchQueue {
 public:
  // `deliver` runs on `receiver`, and may move from the item.
  BatchQueue(EventLoop& sender, EventLoop& receiver, std::function<void(Item&)> deliver)
      : receiver_(receiver), deliver_(std::move(deliver)), timer_(sender.create_timer([this] { post_batch(); })) {}

  // On the sender's loop. Constructs the item from `arguments`.
  template <typename... Arguments>
  void push_item(Arguments&&... arguments) {
    if (batch_.empty()) timer_->start(Duration::zero());
    batch_.emplace_back(std::forward<Arguments>(arguments)...);
  }

 private:
  static constexpr std::size_t kPrefetchItemCount = 8;

  void post_batch() {
    const std::size_t size = batch_.size();
    receiver_.post([this, batch = std::exchange(batch_, {})]() mutable {
      for (std::size_t index = 0; index < batch.size(); ++index) {
        if (index + kPrefetchItemCount < batch.size()) prefetch_bytes(&batch[index + kPrefetchItemCount], sizeof(Item));
        deliver_(batch[index]);
      }
    });
    batch_.reserve(size);
  }

  EventLoop& receiver_;
  std::function<void(Item&)> deliver_;
  // Only the sender writes these, for each item, so they share no cache line with what the receiver reads.
  alignas(kCacheLineBytes) std::vector<Item> batch_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace tillerkv
