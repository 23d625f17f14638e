#include "node/admission_queue.h"

#include <algorithm>

#include "common/test_hooks.h"

namespace tillerkv {

Duration AdmissionQueue::get_queue_delay(Instant now) const {
  if (!has_fresh_read()) return Duration::max();
  const Read& read = fresh_reads_.front();
  return now - (read.deadline - std::chrono::milliseconds(read.request.timeout_ms()));
}

void AdmissionQueue::push_read(ChannelId channel_id, proto::ReadRequest request, Instant now) {
  const Instant deadline = now + std::chrono::milliseconds(request.timeout_ms());
  byte_count_ += request.ByteSizeLong();
  fresh_reads_.push_back({channel_id, std::move(request), deadline});
}

std::optional<AdmissionQueue::Read> AdmissionQueue::pop_expired_read(Instant now) {
  for (; !fresh_reads_.empty(); fresh_reads_.pop_front()) {
    Read& read = fresh_reads_.front();
    if (read.deadline - now > (kAdmissionTimeoutDivisor - 1) * get_max_delay(read.request)) break;
    count_probe("transaction_start_stale");
    stale_reads_.emplace_hint(stale_reads_.end(), read.deadline, std::move(read));
  }
  if (stale_reads_.empty() || stale_reads_.begin()->first > now) return std::nullopt;
  return extract_stale_read(stale_reads_.begin());
}

std::optional<AdmissionQueue::Read> AdmissionQueue::pop_admitted_read(Instant now, Predicate can_start) {
  std::optional<Read> read;
  if (has_fresh_read()) {
    if (!can_start(get_max_delay(fresh_reads_.front().request))) return read;
    read = std::move(fresh_reads_.front());
    fresh_reads_.pop_front();
    byte_count_ -= read->request.ByteSizeLong();
  } else {
    if (stale_reads_.empty() || !can_start((stale_reads_.rbegin()->first - now) / kAdmissionTimeoutDivisor))
      return read;
    read = extract_stale_read(std::prev(stale_reads_.end()));
  }
  read->request.set_timeout_ms(to_milliseconds(std::max<Duration>(read->deadline - now, 1ms)));
  return read;
}

AdmissionQueue::Read AdmissionQueue::extract_stale_read(StaleReads::iterator entry) {
  byte_count_ -= entry->second.request.ByteSizeLong();
  return std::move(stale_reads_.extract(entry).mapped());
}

}  // namespace tillerkv
