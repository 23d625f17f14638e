#include "table/log/reorder_buffer.h"

#include <algorithm>

namespace tillerkv {
namespace {

// With the holder's kPositionDelay, a lost record is reported within 16 ms.
constexpr Duration kGapTimeout = 12ms;
// Twice the holder's window. One append may exceed it.
constexpr std::size_t kMaxBytes = std::size_t{16} << 20;

}  // namespace

ReorderBuffer::ReorderBuffer(EventLoop& loop, std::function<void()> report_gap)
    : loop_(loop), report_gap_(std::move(report_gap)), gap_timer_(loop.create_timer([this] { check_gap(); })) {}

bool ReorderBuffer::add_append(proto::AppendRequest& request) {
  if (bytes_ >= kMaxBytes) return false;
  Append append{.bytes = sizeof(Append) + request.ByteSizeLong(), .arrival_time = loop_.get_time()};
  append.request.set_epoch(request.epoch());
  append.request.set_previous_index(request.previous_index());
  append.request.set_previous_epoch(request.previous_epoch());
  append.request.mutable_records()->Swap(request.mutable_records());
  bytes_ += append.bytes;
  appends_.emplace(request.previous_index(), std::move(append));
  return true;
}

std::optional<proto::AppendRequest> ReorderBuffer::take_append(std::uint64_t matched_index) {
  if (appends_.empty()) return std::nullopt;
  if (appends_.begin()->first > matched_index) {
    if (!gap_timer_->is_pending()) gap_timer_->start(kGapTimeout);
    return std::nullopt;
  }
  bytes_ -= appends_.begin()->second.bytes;
  return std::move(appends_.extract(appends_.begin()).mapped().request);
}

void ReorderBuffer::clear_appends() {
  appends_.clear();
  bytes_ = 0;
}

void ReorderBuffer::check_gap() {
  if (appends_.empty()) return;
  Instant oldest_time = Instant::max();
  for (const auto& [index, append] : appends_) oldest_time = std::min(oldest_time, append.arrival_time);
  const Duration remaining = oldest_time + kGapTimeout - loop_.get_time();
  if (remaining > Duration::zero()) return gap_timer_->start(remaining);
  gap_timer_->start(kGapTimeout);
  report_gap_();
}

}  // namespace tillerkv
