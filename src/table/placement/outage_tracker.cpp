#include "table/placement/outage_tracker.h"

#include <algorithm>
#include <utility>

namespace tillerkv {
namespace {

// Longer than a reconnection or a change of the log source.
constexpr Duration kMinStallDuration = 2s;
// One outage causes about this many topology records at most.
constexpr int kRecordsPerOutage = 15;
// Above kMinStallDuration, so that no single pause reaches it.
constexpr Duration kMaxLogLag = 3s;
// A server whose log was slow gets another trial after this many times the dead_server_timeout.
constexpr int kSlowLogRetryFactor = 10;

std::uint64_t round_outage_ms(Duration duration, const ManagementOptions& options) {
  const Duration step = std::max<Duration>(
      kMinStallDuration, std::chrono::floor<std::chrono::seconds>(options.dead_server_timeout / kRecordsPerOutage));
  return to_milliseconds(std::min(duration - duration % step, options.dead_server_timeout));
}

}  // namespace

void StallTimer::add_sample(std::optional<std::uint64_t> index, std::uint64_t commit_index, Instant now) {
  const auto previous_index = std::exchange(index_, index);
  sample_time_ = now;
  if (index && (*index >= commit_index || (previous_index && *index > *previous_index))) {
    start_time_.reset();
    inherited_duration_ = {};
  } else if (!start_time_) {
    start_time_ = now;
  }
}

bool StallTimer::is_stalled() const { return start_time_ && sample_time_ - *start_time_ >= kMinStallDuration; }

Duration StallTimer::get_duration() const {
  return inherited_duration_ + (is_stalled() ? sample_time_ - *start_time_ : Duration());
}

void LagDetector::add_sample(std::uint64_t index, std::uint64_t commit_index, Instant now) {
  samples_.push_back({index, commit_index, now});
  while (samples_.size() > 1 && now - samples_[1].time >= kMaxLogLag) samples_.pop_front();
}

bool LagDetector::is_falling_behind() const {
  if (samples_.empty()) return false;
  const Sample& oldest = samples_.front();
  const Sample& newest = samples_.back();
  return newest.time - oldest.time >= kMaxLogLag && newest.index < oldest.commit_index &&
         newest.index + oldest.commit_index < newest.commit_index + oldest.index;
}

OutageTracker::OutageTracker(const proto::Server& server)
    : row_timer_(std::chrono::milliseconds(server.outage_ms())),
      log_timer_(std::chrono::milliseconds(server.log_outage_ms())) {}

void OutageTracker::sample_rows(const proto::ShardStatus* status, std::uint64_t commit_index, Instant now) {
  const bool is_working = status && status->error().code() == 0;
  row_timer_.add_sample(is_working ? std::optional(status->applied_point().index()) : std::nullopt, commit_index, now);
  // A server that waits for its row store processes no announcement.
  if (!is_working || status->is_write_stalled()) {
    source_timer_ = StallTimer();
    return;
  }
  source_timer_.add_sample(std::max(status->announced_point().index(), status->applied_point().index()), commit_index,
                           now);
}

void OutageTracker::sample_log(bool is_assigned, std::optional<std::uint64_t> durable_index, std::uint64_t commit_index,
                               Instant now) {
  if (!std::exchange(was_log_assigned_, is_assigned) && is_assigned) log_timer_ = StallTimer();
  if (is_assigned) log_timer_.add_sample(durable_index, commit_index, now);
  log_sample_time_ = now;
  // The lag after an outage counts only if it does not shrink. The index is 0 until a new connection has replied.
  if (!is_assigned || durable_index.value_or(0) == 0 || log_timer_.is_stalled()) {
    log_lag_ = LagDetector();
    return;
  }
  log_lag_.add_sample(*durable_index, commit_index, now);
  if (log_lag_.is_falling_behind()) slow_log_time_ = now;
}

void OutageTracker::describe_outages(const ManagementOptions& options, ServerView& server) const {
  const auto has_expired = [&](const StallTimer& timer) {
    return timer.is_stalled() && timer.get_duration() >= options.dead_server_timeout;
  };
  // A shorter stall of the row store is due to load, and the commit throttle relieves it.
  if (has_expired(row_timer_) || lacks_log_source()) {
    server.is_healthy = false;
    server.outage_duration = std::max(server.outage_duration, row_timer_.get_duration());
  }
  // An earlier lease holder has recorded the outage, and the server has had time to accept this one's connection.
  if (!server.is_connected && server.outage_duration > options.planning_interval / 2) {
    server.outage_duration =
        std::max(server.outage_duration, std::min(options.connection_timeout, row_timer_.get_duration()));
  }
  server.is_stalled = row_timer_.is_stalled();
  server.is_log_current = server.is_log_current && !log_timer_.is_stalled();
  server.is_log_dead = has_expired(log_timer_) && !server.is_in_maintenance;
  server.is_log_slow = log_lag_.is_falling_behind() && !server.is_in_maintenance;
  server.was_log_slow =
      slow_log_time_ && log_sample_time_ - *slow_log_time_ < kSlowLogRetryFactor * options.dead_server_timeout;
  server.recorded_outage_ms = round_outage_ms(row_timer_.get_duration(), options);
  server.recorded_log_outage_ms = round_outage_ms(log_timer_.get_duration(), options);
}

}  // namespace tillerkv
