#include "table/log/reorder_buffer.h"

#include <algorithm>

namespace tillerkv {
namespace {

// With the holder's kPositionDelay, a quiet cluster reports a lost record within 16 ms.
constexpr Duration kMinGapTimeout = 12ms;
// A later record has met a failure, and says nothing about the next ones.
constexpr Duration kMaxGapTimeout = 100ms;
constexpr int kLatenessFactor = 2;
constexpr Duration kLatenessHalfLife = 5s;
// Above the holder's window. One append may exceed it.
constexpr std::size_t kMaxBytes = std::size_t{32} << 20;

}  // namespace

ReorderBuffer::ReorderBuffer(EventLoop& loop, std::function<void()> report_gap)
    : loop_(loop),
      report_gap_(std::move(report_gap)),
      lateness_(kLatenessHalfLife),
      gap_timer_(loop.create_timer([this] { check_gap(); })) {}

bool ReorderBuffer::add_append(proto::AppendRequest& request) {
  const Instant now = loop_.get_time();
  record_lateness(request, now);
  if (bytes_ >= kMaxBytes) return false;
  Append append{.bytes = sizeof(Append) + request.ByteSizeLong(), .arrival_time = now};
  append.request.set_epoch(request.epoch());
  append.request.set_previous_index(request.previous_index());
  append.request.set_previous_epoch(request.previous_epoch());
  append.request.mutable_records()->Swap(request.mutable_records());
  bytes_ += append.bytes;
  appends_.emplace(request.previous_index(), std::move(append));
  return true;
}

// A record counts even if the holder has resent it meanwhile, which shows that the report of its loss was wrong.
void ReorderBuffer::record_lateness(const proto::AppendRequest& request, Instant now) {
  while (arrivals_.size() > 1 && now - arrivals_[1].time > kMaxGapTimeout) arrivals_.pop_front();
  const auto later = std::ranges::upper_bound(arrivals_, request.previous_index(), {}, &Arrival::previous_index);
  if (later == arrivals_.end()) return arrivals_.push_back({request.previous_index(), now});
  if (request.is_relayed() && !request.records().empty() && now - later->time <= kMaxGapTimeout) {
    lateness_.add_sample(now - later->time, now);
  }
}

Duration ReorderBuffer::get_gap_timeout(Instant now) const {
  return std::clamp(kLatenessFactor * lateness_.get_maximum(now), kMinGapTimeout, kMaxGapTimeout);
}

std::optional<proto::AppendRequest> ReorderBuffer::take_append(std::uint64_t matched_index) {
  if (appends_.empty()) return std::nullopt;
  if (appends_.begin()->first > matched_index) {
    if (!gap_timer_->is_pending()) gap_timer_->start(kMinGapTimeout);
    return std::nullopt;
  }
  bytes_ -= appends_.begin()->second.bytes;
  return std::move(appends_.extract(appends_.begin()).mapped().request);
}

void ReorderBuffer::clear_appends() {
  appends_.clear();
  arrivals_.clear();
  bytes_ = 0;
}

void ReorderBuffer::check_gap() {
  if (appends_.empty()) return;
  Instant oldest_time = Instant::max();
  for (const auto& [index, append] : appends_) oldest_time = std::min(oldest_time, append.arrival_time);
  const Instant now = loop_.get_time();
  const Duration remaining = oldest_time + get_gap_timeout(now) - now;
  if (remaining > Duration::zero()) return gap_timer_->start(remaining);
  gap_timer_->start(kMinGapTimeout);
  report_gap_();
}

}  // namespace tillerkv
