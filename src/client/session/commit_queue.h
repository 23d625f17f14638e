#pragma once

#include <functional>
#include <list>
#include <memory>

#include "client/delay_queue.h"

namespace tillerkv::client {

// Keeps the commits of a session in the order of their submission while one of them waits for its reads, or for
// CommitOrder.
class CommitQueue {
 public:
  struct Entry {
    Task send_commit;  // Empty once it has run.
    bool is_ready = false;
    std::function<bool()> check_predecessors{};  // Unless it is empty, the oldest entry waits until it returns true.
    DelayQueue::Handle timeout{};
  };

  bool is_empty() const { return entries_.empty(); }
  // Runs `entry->send_commit` once it and all earlier entries are ready, or at `deadline`. `queue` is kept alive until
  // then.
  static void add_entry(const std::shared_ptr<CommitQueue>& queue, const std::shared_ptr<Entry>& entry,
                        DelayQueue& delays, Instant deadline);
  // Runs `task` after all earlier entries, each of which has a deadline.
  void add_task(Task task, DelayQueue& delays);
  // Call after setting is_ready, or when check_predecessors may have a new result.
  void send_ready_commits(DelayQueue& delays);

 private:
  std::list<std::shared_ptr<Entry>> entries_;
  bool is_sending_ = false;
};

}  // namespace tillerkv::client
