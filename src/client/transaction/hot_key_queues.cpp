#include "client/transaction/hot_key_queues.h"

namespace tillerkv::client {
namespace {

// Bounds the delay that a stuck or abandoned transaction function causes to the others.
constexpr Duration kMaxHeadDuration = 500ms;

}  // namespace

bool HotKeyQueues::has_ticket(const Ticket& ticket) const {
  const auto queue = queues_.find(ticket.key);
  return queue != queues_.end() && queue->second.contains(ticket.number);
}

HotKeyQueues::Ticket HotKeyQueues::enqueue_task(std::string_view key, Instant earliest_time, Instant deadline,
                                                Task task) {
  Ticket ticket{std::string(key), ++ticket_count_};
  Queue& queue = queues_[ticket.key];
  Waiter& waiter = queue[ticket.number];
  waiter.task = std::move(task);
  waiter.earliest_time = std::min(earliest_time, deadline);
  if (queue.size() == 1) {
    start_waiter(ticket, waiter);
    return ticket;
  }
  waiter.timeout = delays_.schedule_task(deadline, [this, ticket] {
    Task expired_task = std::move(queues_.at(ticket.key).at(ticket.number).task);
    remove_ticket(ticket);
    expired_task();
  });
  return ticket;
}

void HotKeyQueues::remove_ticket(const Ticket& ticket) {
  if (is_closed_ || !has_ticket(ticket)) return;
  const auto entry = queues_.find(ticket.key);
  Queue& queue = entry->second;
  const bool was_first = queue.begin()->first == ticket.number;
  delays_.cancel_task(queue.extract(ticket.number).mapped().timeout);
  if (queue.empty()) {
    queues_.erase(entry);
  } else if (was_first) {
    start_waiter({entry->first, queue.begin()->first}, queue.begin()->second);
  }
}

void HotKeyQueues::start_waiter(const Ticket& ticket, Waiter& waiter) {
  const Instant start_time = std::max(loop_.get_time(), waiter.earliest_time);
  delays_.cancel_task(waiter.timeout);
  delays_.schedule_task(start_time, std::exchange(waiter.task, nullptr));
  waiter.timeout = delays_.schedule_task(start_time + kMaxHeadDuration, [this, ticket] { remove_ticket(ticket); });
}

}  // namespace tillerkv::client
