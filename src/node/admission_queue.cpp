#include "node/admission_queue.h"

#include <algorithm>

#include "common/test_hooks.h"

namespace tillerkv {

Duration AdmissionQueue::get_queue_delay(Instant now) const {
  if (!has_fresh_read()) return Duration::max();
  const Read& read = find_first_fresh_read()->second;
  return now - (read.deadline - std::chrono::milliseconds(read.request.timeout_ms()));
}

std::vector<AdmissionQueue::Read> AdmissionQueue::push_read(ChannelId channel_id, proto::ReadRequest request,
                                                            Instant now) {
  const Instant deadline = now + std::chrono::milliseconds(request.timeout_ms());
  const std::size_t bytes = request.ByteSizeLong();
  Read read{channel_id, std::move(request), deadline};
  std::vector<Read> excess_reads;
  const auto evict_read = [&](ChannelId, std::uint64_t id) { excess_reads.push_back(take_read(id)); };
  if (budget_.admit_request(channel_id, bytes, evict_read)) {
    budget_.add_request(channel_id, ++last_id_, bytes);
    reads_.emplace_hint(reads_.end(), last_id_, std::move(read));
  } else {
    excess_reads.push_back(std::move(read));
  }
  return excess_reads;
}

std::optional<AdmissionQueue::Read> AdmissionQueue::pop_expired_read(Instant now) {
  for (auto entry = find_first_fresh_read(); entry != reads_.end(); ++entry) {
    const auto& [id, read] = *entry;
    if (read.deadline - now > (kAdmissionTimeoutDivisor - 1) * get_max_delay(read.request)) break;
    count_probe("transaction_start_stale");
    last_stale_id_ = id;
    stale_reads_.emplace_hint(stale_reads_.end(), read.deadline, id);
  }
  if (stale_reads_.empty() || stale_reads_.begin()->first > now) return std::nullopt;
  return take_read(stale_reads_.begin()->second);
}

std::optional<AdmissionQueue::Read> AdmissionQueue::pop_admitted_read(Instant now, Predicate can_start) {
  std::optional<Read> read;
  if (has_fresh_read()) {
    const auto entry = find_first_fresh_read();
    if (!can_start(get_max_delay(entry->second.request))) return read;
    read = take_read(entry->first);
  } else {
    if (stale_reads_.empty() || !can_start((stale_reads_.rbegin()->first - now) / kAdmissionTimeoutDivisor))
      return read;
    read = take_read(stale_reads_.rbegin()->second);
  }
  read->request.set_timeout_ms(to_milliseconds(std::max<Duration>(read->deadline - now, 1ms)));
  return read;
}

AdmissionQueue::Read AdmissionQueue::take_read(std::uint64_t id) {
  Read read = std::move(reads_.extract(id).mapped());
  stale_reads_.erase({read.deadline, id});
  budget_.remove_request(read.channel_id, id);
  return read;
}

}  // namespace tillerkv
