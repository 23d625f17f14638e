#include "leader/pipeline/read_check_queue.h"

#include <algorithm>

#include "common/test_hooks.h"
#include "leader/leader_options.h"
#include "protocol/validation.h"

namespace tillerkv {
namespace {

// Several, so that one long check does not delay the short ones. Each adds a search to every write.
constexpr std::size_t kMaxActiveCheckCount = 4;
static_assert(LeaderOptions().min_stepped_read_count == kMaxUnsortedReadRangeCount + 1);

}  // namespace

ReadCheckQueue::ReadCheckQueue(EventLoop& loop, ConflictIndex& index, std::size_t min_read_count,
                               ReleaseHandler handle_release)
    : index_(index),
      min_read_count_(min_read_count),
      handle_release_(std::move(handle_release)),
      step_timer_(loop.create_timer([this] { run_step(); })) {}

bool ReadCheckQueue::needs_check(const PendingRequest& pending) const {
  const RequestView& request = pending.request;
  return !pending.read_checks && request.read_groups.empty() && request.snapshot_version >= index_.get_floor() &&
         (index_.has_backlog() || !index_.can_check_in_one_step(request.reads, request.snapshot_version));
}

void ReadCheckQueue::hold_request(PendingRequest&& pending) {
  pending.unshare_storage();
  const RequestView request = pending.request;
  if (const auto entry = groups_by_client_.find(request.client_id); entry != groups_by_client_.end()) {
    return entry->second->push_back(std::move(pending));
  }
  const bool is_checked = has_many_reads(request) && !pending.read_checks && request.read_groups.empty();
  if (is_checked) {
    count_probe("reads_checked_in_steps");
    pending.read_checks = std::make_shared<PendingRequest::ReadChecks>(
        1, ConflictIndex::create_check(request.reads, request.snapshot_version));
  }
  Group& group = (is_checked ? checking_groups_ : blocked_groups_).emplace_back();
  group.push_back(std::move(pending));
  if (!request.client_id.empty()) groups_by_client_[request.client_id] = &group;
  if (!step_timer_->is_pending()) step_timer_->start(Duration::zero());
}

void ReadCheckQueue::run_step() {
  if (index_.has_backlog()) index_.advance_backlog();
  if (!checking_groups_.empty()) {
    const std::size_t active_count = std::min(kMaxActiveCheckCount, checking_groups_.size());
    const auto group = std::next(checking_groups_.begin(), static_cast<std::ptrdiff_t>(++step_count_ % active_count));
    if (index_.advance_check(group->front().read_checks->front()))
      blocked_groups_.splice(blocked_groups_.end(), checking_groups_, group);
  }
  while (!index_.has_backlog() && !blocked_groups_.empty()) {
    Group requests = std::move(blocked_groups_.front());
    blocked_groups_.pop_front();
    groups_by_client_.erase(requests.front().request.client_id);
    handle_release_(requests);
  }
  if (!checking_groups_.empty() || !blocked_groups_.empty()) step_timer_->start(Duration::zero());
}

}  // namespace tillerkv
