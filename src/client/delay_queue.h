#pragma once

#include <map>
#include <memory>
#include <utility>

#include "runtime/event_loop.h"

namespace tillerkv::client {

// Runs any number of delayed tasks from one timer.
class DelayQueue {
 public:
  using Handle = std::pair<Instant, std::uint64_t>;

  // `owner` owns this queue, and is kept alive while tasks run.
  DelayQueue(EventLoop& loop, std::weak_ptr<void> owner);

  // Requires that the queue is not closed.
  Handle schedule_task(Instant time, Task task);
  // Does nothing if the task has run.
  void cancel_task(const Handle& handle) { tasks_.erase(handle); }
  // Runs all remaining tasks now.
  void close();

 private:
  void run_due_tasks();

  EventLoop& loop_;
  std::weak_ptr<void> owner_;
  std::unique_ptr<Timer> timer_;
  std::map<Handle, Task> tasks_;
  std::uint64_t task_count_ = 0;
};

}  // namespace tillerkv::client
