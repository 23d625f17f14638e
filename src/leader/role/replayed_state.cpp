#include "leader/role/replayed_state.h"

#include "common/logging.h"

namespace tillerkv {
namespace {

// A standby lags if it is behind by this many times replay_tail_bytes. See journal/standby-lag.md.
constexpr double kMaxLagRatio = 4;
constexpr double kRecordSampleCount = 64;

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

void ReplayedState::stop_following() {
  log_.stop_following();
  is_following_ = false;
}

void ReplayedState::discard_state() {
  stop_following();
  discard_resolver();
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

void ReplayedState::handle_log_gap(const RecordHeader& base) {
  discard_resolver();
  resolver_ = std::make_unique<Resolver>(options_, base, make_executor(index_loop_));
  commit_point_ = base.get_point();
  preloader_.emplace(loop_, rows_, options_, *resolver_, base.get_point(),
                     [this] { return is_following_ && log_.get_commit_point().index > commit_point_.index; });
  handle_progress_();
}

void ReplayedState::handle_log_records(std::span<const LogRecordPtr> records, bool is_committed) {
  for (const LogRecordPtr& record : records) {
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
