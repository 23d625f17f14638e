#include "client/session/commit_queue.h"

#include <utility>

namespace tillerkv::client {

void CommitQueue::add_entry(const std::shared_ptr<CommitQueue>& queue, const std::shared_ptr<Entry>& entry,
                            DelayQueue& delays, Instant deadline) {
  queue->entries_.push_back(entry);
  // A commit whose deadline has passed is not sent, so it overtakes nothing.
  entry->timeout = delays.schedule_task(deadline, [queue, entry, &delays] {
    entry->is_ready = true;
    std::exchange(entry->send_commit, nullptr)();
    queue->send_ready_commits(delays);
  });
  queue->send_ready_commits(delays);
}

void CommitQueue::add_task(Task task, DelayQueue& delays) {
  entries_.push_back(std::make_shared<Entry>(std::move(task), true));
  send_ready_commits(delays);
}

void CommitQueue::send_ready_commits(DelayQueue& delays) {
  // Commits that fail at once would otherwise recurse without bound.
  if (std::exchange(is_sending_, true)) return;
  while (!entries_.empty() && entries_.front()->is_ready) {
    const std::shared_ptr<Entry> entry = entries_.front();
    if (entry->send_commit && entry->check_predecessors && !entry->check_predecessors()) break;
    entries_.pop_front();
    delays.cancel_task(entry->timeout);
    if (entry->send_commit) std::exchange(entry->send_commit, nullptr)();
  }
  is_sending_ = false;
}

}  // namespace tillerkv::client
