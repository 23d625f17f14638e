#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "client/delay_queue.h"

namespace tillerkv::client {

// Finds one of the packed `reads` that the packed `mutations` write to, and that `is_selected` accepts. Returns the key
// of its queue: the key itself, or the bound at which a scan started, because the other moves as rows are removed.
std::optional<std::string> find_queue_key(
    std::string_view reads, std::string_view mutations,
    const std::function<bool(std::string_view queue_key, std::string_view begin)>& is_selected);

// Serializes, in arrival order, this client's runs that read and write one contended key or range. At most one of any
// such concurrent attempts can commit, so this costs no throughput. It affects only fairness, never correctness.
class HotKeyQueues {
 public:
  // A position in the queue of `key`.
  struct Ticket {
    std::string key;
    std::uint64_t number = 0;
  };

  HotKeyQueues(EventLoop& loop, DelayQueue& delays) : loop_(loop), delays_(delays) {}

  bool is_empty() const { return queues_.empty(); }
  bool has_queue(std::string_view key) const { return queues_.contains(key); }
  bool has_ticket(const Ticket& ticket) const;

  // Runs `task` from the delay queue: when the ticket is first in its queue, but between `earliest_time` and
  // `deadline`. A ticket is removed automatically if it stays first for too long.
  Ticket enqueue_task(std::string_view key, Instant earliest_time, Instant deadline, Task task);
  // Drops the ticket's task, unless it is first in its queue. Does nothing if the ticket has been removed.
  void remove_ticket(const Ticket& ticket);
  // Call before closing the delay queue, which runs the waiting tasks.
  void close() { is_closed_ = true; }

 private:
  struct Waiter {
    Task task;  // Empty once it has been started.
    Instant earliest_time;
    DelayQueue::Handle timeout;
  };
  using Queue = std::map<std::uint64_t, Waiter>;

  void start_waiter(const Ticket& ticket, Waiter& waiter);

  EventLoop& loop_;
  DelayQueue& delays_;
  std::map<std::string, Queue, std::less<>> queues_;
  std::uint64_t ticket_count_ = 0;
  bool is_closed_ = false;
};

}  // namespace tillerkv::client
