#include "protocol/connection_budget.h"

#include <algorithm>

#include "common/logging.h"
#include "common/test_hooks.h"

namespace tillerkv {

bool ConnectionBudget::admit_request(std::uint64_t connection_id, std::size_t bytes, Evictor evict_request) {
  const Usage request{.count = 1, .bytes = std::max<std::size_t>(1, bytes)};
  while (total_.count >= limit_.count || total_.bytes >= limit_.bytes) {
    const auto resource = total_.bytes >= limit_.bytes ? &Usage::bytes : &Usage::count;
    const std::size_t share = limit_.*resource / (connections_.size() + !connections_.contains(connection_id));
    if (get_usage(connection_id).*resource + request.*resource > share) return false;
    // This connection is below the mean, so another one is above it.
    auto victim = connections_.lower_bound(last_victim_id_);
    while (victim == connections_.end() || victim->second.usage.*resource <= share) {
      victim = victim == connections_.end() ? connections_.begin() : std::next(victim);
    }
    count_probe("request_evicted_for_other_connection");
    last_victim_id_ = victim->first;
    const std::size_t previous_count = total_.count;
    evict_request(victim->first, victim->second.request_bytes.rbegin()->first);
    CHECK_LT(total_.count, previous_count);
  }
  return true;
}

void ConnectionBudget::add_request(std::uint64_t connection_id, std::uint64_t request_id, std::size_t bytes) {
  Connection& connection = connections_[connection_id];
  connection.request_bytes.emplace_hint(connection.request_bytes.end(), request_id, bytes);
  for (Usage* usage : {&connection.usage, &total_}) {
    ++usage->count;
    usage->bytes += bytes;
  }
}

void ConnectionBudget::remove_request(std::uint64_t connection_id, std::uint64_t request_id) {
  Connection& connection = connections_.at(connection_id);
  const auto request = connection.request_bytes.find(request_id);
  CHECK(request != connection.request_bytes.end());
  for (Usage* usage : {&connection.usage, &total_}) {
    --usage->count;
    usage->bytes -= request->second;
  }
  connection.request_bytes.erase(request);
  if (connection.usage.count == 0) connections_.erase(connection_id);
}

ConnectionBudget::Usage ConnectionBudget::get_usage(std::uint64_t connection_id) const {
  const auto entry = connections_.find(connection_id);
  return entry == connections_.end() ? Usage() : entry->second.usage;
}

}  // namespace tillerkv
