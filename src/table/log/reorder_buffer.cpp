#include "table/log/reorder_buffer.h"

#include <algorithm>
#include <utility>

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
  record_lateness(request, wait_);
  // Even if the holder has resent the record meanwhile, its arrival shows that the report of its loss was wrong.
  record_lateness(request, reported_wait_);
  if (bytes_ >= kMaxBytes) return false;
  Append append{.bytes = sizeof(Append) + request.ByteSizeLong()};
  append.request.set_epoch(request.epoch());
  append.request.set_previous_index(request.previous_index());
  append.request.set_previous_epoch(request.previous_epoch());
  append.request.mutable_records()->Swap(request.mutable_records());
  bytes_ += append.bytes;
  appends_.emplace(request.previous_index(), std::move(append));
  return true;
}

void ReorderBuffer::record_lateness(const proto::AppendRequest& request, std::optional<Wait>& wait) {
  if (!wait || !request.is_relayed() || request.previous_index() > wait->matched_index ||
      request.previous_index() + request.records_size() <= wait->matched_index) {
    return;
  }
  const Instant now = loop_.get_time();
  const Duration lateness = now - std::exchange(wait, std::nullopt)->start_time;
  if (lateness <= kMaxGapTimeout) lateness_.add_sample(lateness, now);
}

std::optional<proto::AppendRequest> ReorderBuffer::take_append(std::uint64_t matched_index) {
  if (wait_ && wait_->matched_index != matched_index) wait_.reset();
  if (appends_.empty()) return std::nullopt;
  if (appends_.begin()->first > matched_index) {
    if (!wait_) wait_ = {matched_index, loop_.get_time()};
    if (!gap_timer_->is_pending()) gap_timer_->start(kMinGapTimeout);
    return std::nullopt;
  }
  bytes_ -= appends_.begin()->second.bytes;
  return std::move(appends_.extract(appends_.begin()).mapped().request);
}

void ReorderBuffer::clear_appends() {
  appends_.clear();
  bytes_ = 0;
  wait_ = reported_wait_ = std::nullopt;
}

void ReorderBuffer::check_gap() {
  if (!wait_) return;
  const Instant now = loop_.get_time();
  const Duration timeout = std::clamp(kLatenessFactor * lateness_.get_maximum(now), kMinGapTimeout, kMaxGapTimeout);
  const Duration remaining = wait_->start_time + timeout - now;
  if (remaining > Duration::zero()) return gap_timer_->start(remaining);
  gap_timer_->start(kMinGapTimeout);
  reported_wait_ = wait_;
  report_gap_();
}

}  // namespace tillerkv
