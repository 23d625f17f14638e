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
  void cancel_task(const Handle& handle);
  // Runs all remaining tasks now.
  void close();

 private:
  using TaskMap = std::map<Handle, Task>;

  TaskMap::node_type extract_task(TaskMap::iterator entry);
  void run_due_tasks();

  EventLoop& loop_;
  std::weak_ptr<void> owner_;
  std::unique_ptr<Timer> timer_;
  TaskMap tasks_;
  // Follows the task that was scheduled last. Consecutive tasks usually have the same delay.
  TaskMap::iterator insertion_hint_ = tasks_.end();
  std::uint64_t task_count_ = 0;
};

}  // namespace tillerkv::client
