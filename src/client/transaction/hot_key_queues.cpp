#include "client/transaction/hot_key_queues.h"

#include <algorithm>
#include <vector>

#include "common/keys.h"
#include "protocol/operations.h"

namespace tillerkv::client {
namespace {

// Bounds the delay that a stuck or abandoned transaction function causes to the others.
constexpr Duration kMaxHeadDuration = 500ms;

}  // namespace

std::optional<std::string> find_queue_key(
    std::string_view reads, std::string_view mutations,
    const std::function<bool(std::string_view queue_key, std::string_view begin)>& is_selected) {
  std::vector<ReadRange> candidates;
  visit_read_ranges(reads, [&](const ReadRange& range) {
    if (is_selected(range.begin, range.begin) || (!range.end.empty() && is_selected(range.end, range.begin))) {
      candidates.push_back(range);
    }
  });
  if (candidates.empty()) return std::nullopt;
  std::vector<std::string_view> written_keys;
  visit_mutations(mutations, [&](const Mutation& mutation) { written_keys.push_back(mutation.key); });
  std::ranges::sort(written_keys);
  for (const auto& [begin, read_end] : candidates) {
    const std::string successor = get_successor_key(begin);
    const std::string_view end = read_end.empty() ? successor : read_end;
    const auto key = std::ranges::lower_bound(written_keys, begin);
    if (key == written_keys.end() || *key >= end) continue;
    // The range of a reverse scan with a limit begins at the last row that it returned.
    const std::string_view queue_key = *key == begin && end != successor ? end : begin;
    if (is_selected(queue_key, begin)) return std::string(queue_key);
  }
  return std::nullopt;
}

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
