#include "leader/role/replayed_state.h"

#include "common/logging.h"
#include "common/test_hooks.h"

namespace tillerkv {
namespace {

// A standby lags if it is behind by this many times replay_tail_bytes. See journal/standby-lag.md.
constexpr double kMaxLagRatio = 4;
constexpr int kRecordSampleCount = 64;
// A rolled-back resolver indexes later writes at its highest version, until the log has reached that. Only a restore or
// an import skips more versions than this, and the log would then never reach it.
constexpr Version kMaxRolledBackVersionCount = Version{1} << 16;

}  // namespace

ReplayedState::ReplayedState(EventLoop& loop, EventLoop& index_loop, LogReader& log, RowReader& rows,
                             const LeaderOptions& options, std::function<void()> handle_progress)
    : loop_(loop),
      index_loop_(index_loop),
      log_(log),
      rows_(rows),
      options_(options),
      handle_progress_(std::move(handle_progress)) {}

void ReplayedState::start_following() {
  if (std::exchange(is_following_, true)) return;
  log_.follow_log(*this, resolver_ ? commit_point_.index + 1 : 0, options_.replay_tail_bytes);
}

void ReplayedState::follow_tail() {
  stop_following();
  is_following_ = is_awaiting_tail_ = true;
  log_.follow_log(*this, 0, options_.replay_tail_bytes);
}

void ReplayedState::stop_following() {
  log_.stop_following();
  is_following_ = is_awaiting_tail_ = false;
}

void ReplayedState::discard_state() {
  stop_following();
  deferred_records_.clear();
  discard_resolver();
}

void ReplayedState::roll_back() {
  const bool has_skipped_versions =
      resolver_->get_assigned_version() - commit_point_.version > kMaxRolledBackVersionCount;
  resolver_->has_replaced_system_rows() || has_skipped_versions ? discard_state() : resolver_->roll_back(commit_point_);
}

void ReplayedState::replay_deferred_records() {
  count_probe("restored_rows_adopted");
  handle_log_records(std::exchange(deferred_records_, {}), /*is_committed=*/true);
}

void ReplayedState::advance_commit_point(const CommitPoint& point) {
  CHECK(!is_following_);
  if (point.index <= commit_point_.index) return;
  CHECK_LE(commit_point_.epoch, point.epoch);
  CHECK_LE(commit_point_.version, point.version);
  commit_point_ = point;
}

bool ReplayedState::is_lagging(std::uint64_t index) const {
  if (!resolver_ || index <= resolver_->get_last_replayed().index) return false;
  const auto record_count = static_cast<double>(index - resolver_->get_last_replayed().index);
  return record_count * mean_record_bytes_ > kMaxLagRatio * static_cast<double>(options_.replay_tail_bytes);
}

bool ReplayedState::may_lag(std::uint64_t index) const {
  // A former leader that is no standby has no samples of the records after its own.
  return is_lagging(index) || (resolver_ && !is_following_ && index > commit_point_.index + kRecordSampleCount);
}

void ReplayedState::handle_log_gap(const RecordHeader& base) {
  if (!std::exchange(is_awaiting_tail_, false)) {
    reset_resolver(base);
  } else if (base.index > commit_point_.index) {
    count_probe("takeover_by_lagging_standby");
    LOG_WARNING("replay is at index {}; skipping to the tail of the log at index {}, without the conflict history",
                commit_point_.index, base.index);
    reset_resolver(base);
  }
  handle_progress_();
}

void ReplayedState::reset_resolver(const RecordHeader& base) {
  discard_resolver();
  resolver_ = std::make_unique<Resolver>(options_, base, make_executor(index_loop_));
  commit_point_ = base.get_point();
  preloader_.emplace(loop_, rows_, options_, *resolver_, base.get_point(), [this] {
    using Priority = ClientPreloader::Priority;
    if (!is_following_) return Priority::high;
    return log_.get_commit_point().index > commit_point_.index ? Priority::paused : Priority::low;
  });
}

void ReplayedState::handle_log_records(std::span<const LogRecordPtr> records, bool is_committed) {
  for (const LogRecordPtr& record : records) {
    // The records of follow_tail may begin before the commit point.
    if (record->get_header().index <= commit_point_.index) continue;
    // The log does not hold the restored outcomes, sessions and leases, so their publication is a gap.
    const proto::ImportJob* job = record->find_publication();
    if ((job && job->end() > kSystemKeyBegin) || has_deferred_records()) {
      is_committed && !has_deferred_records() ? reset_resolver(record->get_header())
                                              : deferred_records_.push_back(record);
      continue;
    }
    resolver_->replay_record(*record, is_committed);
    if (is_committed) commit_point_ = record->get_header().get_point();
    mean_record_bytes_ += (static_cast<double>(record->get_bytes().size()) - mean_record_bytes_) / kRecordSampleCount;
  }
  advance_index_backlog();
  handle_progress_();
}

void ReplayedState::advance_index_backlog() {
  if (!resolver_ || !resolver_->get_conflict_index().has_backlog()) return;
  resolver_->get_conflict_index().advance_backlog();
  backlog_timer_->start(Duration::zero());
}

void ReplayedState::discard_resolver() {
  preloader_.reset();
  index_loop_.post([resolver = std::move(resolver_)] {});
}

}  // namespace tillerkv
