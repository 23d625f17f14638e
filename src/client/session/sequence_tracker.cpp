#include "client/session/sequence_tracker.h"

#include "protocol/sequences.h"

namespace tillerkv::client {

bool SequenceTracker::is_exhausted() const { return next_sequence_ - recorded_sequence_ >= kSessionSequenceGap; }

Result<void> SequenceTracker::assign_sequence(proto::CommitRequest& request) {
  if (is_exhausted()) {
    return make_error(ErrorCode::unavailable, "no leader has decided any of the session's last {} commits",
                      kSessionSequenceGap - 1);
  }
  request.set_sequence(next_sequence_++);
  if (delivered_first_ < oldest_pending_) {
    request.set_delivered_first(delivered_first_);
    request.set_delivered_last(oldest_pending_ - 1);
  }
  return {};
}

void SequenceTracker::finish_sequence(std::uint64_t sequence, bool is_delivered, bool is_recorded) {
  if (is_recorded) recorded_sequence_ = std::max(recorded_sequence_, sequence);
  if (sequence != oldest_pending_) {
    if (!finished_early_) finished_early_ = std::make_unique<std::map<std::uint64_t, bool>>();
    finished_early_->emplace(sequence, is_delivered);
    return;
  }
  while (true) {
    if (!is_delivered) {
      if (std::max(delivered_first_, acknowledged_last_ + 1) < oldest_pending_) {
        earlier_runs_.push_back({delivered_first_, oldest_pending_ - 1});
      }
      delivered_first_ = oldest_pending_ + 1;
    }
    ++oldest_pending_;
    if (!finished_early_ || finished_early_->begin()->first != oldest_pending_) return;
    is_delivered = finished_early_->extract(finished_early_->begin()).mapped();
    if (finished_early_->empty()) finished_early_.reset();
  }
}

bool SequenceTracker::may_be_unknown(std::uint64_t sequence) const {
  if (sequence < delivered_first_) return true;
  return finished_early_ && finished_early_->contains(sequence) && !finished_early_->at(sequence);
}

bool SequenceTracker::prepare_acknowledgement(proto::CommitRequest& request, bool is_final) const {
  Run run{delivered_first_, is_final ? compute_session_end(recorded_sequence_) : oldest_pending_ - 1};
  if (!earlier_runs_.empty()) run = earlier_runs_.front();
  request.set_sequence(std::max(recorded_sequence_, next_sequence_ - 1));
  if (earlier_runs_.empty() && run.last < std::max(run.first, acknowledged_last_ + 1)) {
    return !is_final && is_exhausted();
  }
  request.set_delivered_first(run.first);
  request.set_delivered_last(run.last);
  return true;
}

void SequenceTracker::confirm_acknowledgement(const proto::CommitRequest& request, bool is_newest) {
  if (is_newest) recorded_sequence_ = std::max(recorded_sequence_, request.sequence());
  acknowledged_last_ = std::max(acknowledged_last_, request.delivered_last());
  std::erase_if(earlier_runs_, [&](const Run& run) { return run.last <= request.delivered_last(); });
}

}  // namespace tillerkv::client
