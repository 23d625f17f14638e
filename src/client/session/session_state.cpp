#include "client/session/session_state.h"

#include "protocol/validation.h"

namespace tillerkv::client {

Result<void> SequenceTracker::assign_sequence(proto::CommitRequest& request) {
  if (next_sequence_ - last_decided_ >= kSessionSequenceGap) {
    return make_error(ErrorCode::session_fenced, "the session's last {} commits are undecided: open a new session",
                      kSessionSequenceGap - 1);
  }
  request.set_sequence(next_sequence_++);
  if (delivered_first_ < oldest_pending_) {
    request.set_delivered_first(delivered_first_);
    request.set_delivered_last(oldest_pending_ - 1);
  }
  return {};
}

void SequenceTracker::finish_sequence(std::uint64_t sequence, bool is_delivered, bool is_decided) {
  if (is_decided) last_decided_ = std::max(last_decided_, sequence);
  if (sequence != oldest_pending_) {
    if (!finished_early_) finished_early_ = std::make_unique<std::map<std::uint64_t, bool>>();
    finished_early_->emplace(sequence, is_delivered);
    return;
  }
  while (true) {
    ++oldest_pending_;
    if (!is_delivered) delivered_first_ = oldest_pending_;
    if (!finished_early_ || finished_early_->begin()->first != oldest_pending_) return;
    is_delivered = finished_early_->extract(finished_early_->begin()).mapped();
    if (finished_early_->empty()) finished_early_.reset();
  }
}

}  // namespace tillerkv::client
