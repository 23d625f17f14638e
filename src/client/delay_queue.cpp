#include "client/delay_queue.h"

#include "common/logging.h"

namespace tillerkv::client {

DelayQueue::DelayQueue(EventLoop& loop, std::weak_ptr<void> owner)
    : loop_(loop), owner_(std::move(owner)), timer_(loop.create_timer([this] { run_due_tasks(); })) {}

DelayQueue::Handle DelayQueue::schedule_task(Instant time, Task task) {
  CHECK(timer_);
  const auto entry = tasks_.emplace_hint(insertion_hint_, Handle{time, ++task_count_}, std::move(task));
  insertion_hint_ = std::next(entry);
  if (entry == tasks_.begin()) timer_->start(std::max(Duration::zero(), time - loop_.get_time()));
  return entry->first;
}

void DelayQueue::cancel_task(const Handle& handle) {
  if (const auto entry = tasks_.find(handle); entry != tasks_.end()) extract_task(entry);
}

DelayQueue::TaskMap::node_type DelayQueue::extract_task(TaskMap::iterator entry) {
  if (entry == insertion_hint_) ++insertion_hint_;
  return tasks_.extract(entry);
}

void DelayQueue::close() {
  timer_.reset();
  while (!tasks_.empty()) extract_task(tasks_.begin()).mapped()();
}

void DelayQueue::run_due_tasks() {
  const std::shared_ptr<void> owner = owner_.lock();
  // A task that one of these schedules waits for the next expiry.
  const Handle last_due{loop_.get_time(), task_count_};
  while (!tasks_.empty() && tasks_.begin()->first <= last_due) extract_task(tasks_.begin()).mapped()();
  if (!tasks_.empty()) timer_->start(std::max(Duration::zero(), tasks_.begin()->first.first - loop_.get_time()));
}

}  // namespace tillerkv::client
