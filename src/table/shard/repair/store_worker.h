#pragma once

#include "runtime/event_loop.h"
#include "table/shard/shard_state.h"

namespace tillerkv {

// Executes blocking calls of the store for the apply loop, in order, on another loop.
class StoreWorker {
 public:
  StoreWorker(EventLoop& apply_loop, EventLoop& worker_loop, const ShardState& state)
      : apply_loop_(apply_loop), worker_loop_(worker_loop), state_(state) {}

  // Calls `work(RowStore&)`, which returns a Result, and then `handle_result` with that on the apply loop.
  void post_work(auto work, auto handle_result) {
    worker_loop_.post([this, store_generation = state_.view.get_value()->store_generation, work = std::move(work),
                       handle_result = std::move(handle_result)] mutable {
      // Taken from the view, because a task that owned the store and never ran would outlive the server.
      const ShardViewPtr view = state_.view.get_value();
      auto result = view->store && view->store_generation == store_generation
                        ? work(*view->store)
                        : make_error(ErrorCode::unavailable, "the row store was closed");
      apply_loop_.post(
          [result = std::move(result), handle_result = std::move(handle_result)] mutable { handle_result(result); });
    });
  }

 private:
  EventLoop& apply_loop_;
  EventLoop& worker_loop_;
  const ShardState& state_;
};

// Returns a callback that calls `method` of `object` with `arguments` and its own argument, unless `object` is gone.
template <typename Object>
auto bind_weakly(Object* object, auto method, auto... arguments) {
  return [weak_object = object->weak_from_this(), method, arguments...](auto&& result) {
    if (const auto locked = weak_object.lock()) std::invoke(method, *locked, arguments..., result);
  };
}

}  // namespace tillerkv
