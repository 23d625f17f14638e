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

ReadCheckQueue::ReadCheckQueue(EventLoop& loop, Resolver& resolver, const LeaderOptions& options,
                               ReleaseHandler handle_release)
    : resolver_(resolver),
      index_(resolver.get_conflict_index()),
      min_read_count_(options.min_stepped_read_count),
      step_work_(options.conflict_step_duration / 1ns),
      handle_release_(std::move(handle_release)),
      step_timer_(loop.create_timer([this] { run_step(); })) {}

bool ReadCheckQueue::needs_check(const PendingRequest& pending) const {
  if (pending.read_checks) return false;
  const conflict::Work work_limit = index_.get_total_work() + step_work_;
  return std::ranges::any_of(resolver_.resolve_read_groups(*pending.request), [&](const Resolver::ReadGroup& group) {
    return index_.has_backlog() || !index_.can_check_in_one_step(group.reads, group.version) ||
           index_.get_total_work() >= work_limit;
  });
}

void ReadCheckQueue::hold_request(PendingRequest&& pending) {
  pending.unshare_storage();
  const RequestView& request = *pending.request;
  if (const auto entry = groups_by_client_.find(request.client_id); entry != groups_by_client_.end()) {
    return entry->second->push_back(std::move(pending));
  }
  const Resolver::ReadGroups read_groups =
      has_many_reads(request) && !pending.read_checks ? resolver_.resolve_read_groups(request) : Resolver::ReadGroups();
  const bool is_checked = !read_groups.empty();
  if (is_checked) {
    count_probe("reads_checked_in_steps");
    pending.read_checks = std::make_shared<PendingRequest::ReadChecks>();
    for (const auto& [reads, version] : read_groups) {
      pending.read_checks->push_back(ConflictIndex::create_check(reads, version));
    }
  }
  Group& group = (is_checked ? checking_groups_ : blocked_groups_).emplace_back();
  group.push_back(std::move(pending));
  if (!request.client_id.empty()) groups_by_client_[request.client_id] = &group;
  if (!step_timer_->is_pending()) step_timer_->start(Duration::zero());
}

bool ReadCheckQueue::advance_checks(const PendingRequest::ReadChecks& checks) {
  const auto is_complete = [](const ConflictIndex::CheckPointer& check) { return check->is_complete(); };
  const auto check = std::ranges::find_if_not(checks, is_complete);
  if (check != checks.end()) index_.advance_check(*check);
  return std::all_of(check, checks.end(), is_complete);
}

void ReadCheckQueue::run_step() {
  if (index_.has_backlog()) index_.advance_backlog();
  if (!checking_groups_.empty()) {
    const std::size_t active_count = std::min(kMaxActiveCheckCount, checking_groups_.size());
    const auto group = std::next(checking_groups_.begin(), static_cast<std::ptrdiff_t>(++step_count_ % active_count));
    if (advance_checks(*group->front().read_checks))
      blocked_groups_.splice(blocked_groups_.end(), checking_groups_, group);
  }
  while (!index_.has_backlog() && !blocked_groups_.empty()) {
    Group requests = std::move(blocked_groups_.front());
    blocked_groups_.pop_front();
    groups_by_client_.erase(requests.front().request->client_id);
    handle_release_(requests);
  }
  if (!checking_groups_.empty() || !blocked_groups_.empty()) step_timer_->start(Duration::zero());
}

}  // namespace tillerkv
