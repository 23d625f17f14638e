#include "archive/writer/time_tracker.h"

namespace tillerkv {
namespace {

// A smaller step passes for the skew between two log members.
constexpr std::uint64_t kMaxClockStepMs = 2000;
// Beyond this difference between the cluster's clock and the writer's, it is unknown which one is right.
constexpr std::uint64_t kMaxWriterSkewMs = 60'000;
// Of a wall clock against a monotonic one. NTP slews by at most half of this.
constexpr double kMaxDriftRate = 0.001;
// The expiry time gains this fraction of the history time, to make up for periods without a leader.
constexpr std::uint64_t kExpiryCatchUpDivisor = 10;
constexpr int kMaxAmbiguousIntervalCount = 256;

std::uint64_t measure_elapsed_ms(Instant start_time, Instant end_time) {
  return to_milliseconds(std::max<Duration>(end_time - start_time, Duration::zero()));
}

bool has_clock_stepped(const ClockSample& previous, const ClockSample& next) {
  const std::uint64_t min_time_ms = previous.clock_time_ms + measure_elapsed_ms(previous.end_time, next.start_time);
  const std::uint64_t max_time_ms = previous.clock_time_ms + measure_elapsed_ms(previous.start_time, next.end_time);
  return next.clock_time_ms + kMaxClockStepMs < min_time_ms || next.clock_time_ms > max_time_ms + kMaxClockStepMs;
}

}  // namespace

TimeTracker::TimeTracker(const proto::ArchiveState& state) : state_(state), opening_time_ms_(state.last_time_ms()) {}

void TimeTracker::add_ambiguous_times(std::uint64_t min_time_ms, std::uint64_t max_time_ms) {
  std::vector<proto::TimeInterval> intervals;
  for (const proto::TimeInterval& interval : state_.ambiguous_times()) {
    if (interval.max_time_ms() < min_time_ms || interval.min_time_ms() > max_time_ms) {
      intervals.push_back(interval);
      continue;
    }
    min_time_ms = std::min(min_time_ms, interval.min_time_ms());
    max_time_ms = std::max(max_time_ms, interval.max_time_ms());
  }
  intervals.emplace_back().set_min_time_ms(min_time_ms);
  intervals.back().set_max_time_ms(max_time_ms);
  std::ranges::sort(intervals, {}, &proto::TimeInterval::min_time_ms);
  if (std::ssize(intervals) > kMaxAmbiguousIntervalCount) {
    intervals[1].set_min_time_ms(intervals[0].min_time_ms());
    intervals.erase(intervals.begin());
  }
  state_.mutable_ambiguous_times()->Assign(intervals.begin(), intervals.end());
}

bool TimeTracker::check_sample(ClockSample sample) {
  const std::uint64_t previous_time_ms = last_sample_ ? last_sample_->clock_time_ms : opening_time_ms_;
  const std::uint64_t duration_ms = measure_elapsed_ms(sample.start_time, sample.end_time);
  const std::uint64_t commit_time_ms = std::max(sample.commit_time_ms, last_record_ ? last_record_->commit_time_ms : 0);
  std::uint64_t lowest_time_ms = std::min(sample.clock_time_ms, previous_time_ms);
  // The writer's clock confirms the earlier times, so only those from the last commit on are affected.
  const bool is_behind = sample.clock_time_ms + duration_ms + kMaxClockStepMs < previous_time_ms &&
                         sample.writer_time_ms + kMaxClockStepMs >= previous_time_ms;
  if (is_behind) {
    lowest_time_ms = std::clamp(commit_time_ms, lowest_time_ms, previous_time_ms);
    sample.clock_time_ms = sample.writer_time_ms;
  }
  const std::uint64_t time_ms = sample.clock_time_ms;
  const std::uint64_t highest_time_ms = std::max({time_ms, previous_time_ms, commit_time_ms});
  const std::uint64_t max_present_ms = time_ms + duration_ms;
  const bool has_writer_skew =
      time_ms > sample.writer_time_ms + kMaxWriterSkewMs || sample.writer_time_ms > max_present_ms + kMaxWriterSkewMs;
  const bool is_reliable = !is_behind && highest_time_ms <= max_present_ms + kMaxClockStepMs && !has_writer_skew &&
                           !(last_sample_ && has_clock_stepped(*last_sample_, sample));
  if (!is_reliable) add_ambiguous_times(lowest_time_ms, highest_time_ms);
  // The clock has returned, and the times up to the higher one are now ambiguous.
  if (state_.last_time_ms() > max_present_ms + kMaxClockStepMs) {
    add_ambiguous_times(time_ms, state_.last_time_ms());
    state_.set_last_time_ms(time_ms);
  }
  if (!last_sample_) first_sample_ = sample;
  last_sample_ = sample;
  return std::exchange(was_clock_reliable_, is_reliable) && !is_reliable;
}

void TimeTracker::complete_sample(const ClockSample& sample) {
  state_.set_last_time_ms(std::max(state_.last_time_ms(), sample.clock_time_ms));
}

void TimeTracker::add_record(const RecordHeader& header, Instant arrival_time) {
  if (header.commit_time_ms == 0) return;
  const auto time_ms = static_cast<double>(header.commit_time_ms);
  // In the commits that preceded the first sample, a step shows as a time that falls behind the history time.
  if (last_record_.value_or(header).last_version <= first_sample_.version) {
    const auto advance_time = [&](double start_time_ms, std::uint64_t history_time_ms) {
      const double elapsed_ms = static_cast<double>(header.history_time_ms) - static_cast<double>(history_time_ms);
      return start_time_ms + elapsed_ms * (1 - kMaxDriftRate);
    };
    if (last_record_) {
      expected_time_ms_ = advance_time(expected_time_ms_, last_record_->history_time_ms);
    } else if (state_.history_time_ms() != 0) {
      // expiry_time_ms is at most the commit time of the last archived record.
      expected_time_ms_ = advance_time(static_cast<double>(state_.expiry_time_ms()), state_.history_time_ms());
    }
    // The archive already holds all commits through opening_time_ms_.
    if (!last_record_) expected_time_ms_ = std::max(expected_time_ms_, static_cast<double>(opening_time_ms_));
    if (time_ms + kMaxClockStepMs < expected_time_ms_) {
      add_ambiguous_times(std::min({opening_time_ms_, first_sample_.clock_time_ms, header.commit_time_ms}),
                          std::max(header.commit_time_ms, first_sample_.clock_time_ms));
      expected_time_ms_ = 0;
    }
  }
  expected_time_ms_ = std::max(expected_time_ms_, time_ms);
  if (state_.expiry_time_ms() == 0) state_.set_expiry_time_ms(header.commit_time_ms);
  if (state_.history_time_ms() == 0) state_.set_history_time_ms(header.history_time_ms);
  last_record_ = header;
  // A later time counts once a sample has checked it.
  if (last_sample_ && header.commit_time_ms <= last_sample_->clock_time_ms +
                                                   measure_elapsed_ms(last_sample_->start_time, arrival_time) +
                                                   kMaxClockStepMs) {
    state_.set_last_time_ms(std::max(state_.last_time_ms(), header.commit_time_ms));
  }
}

const proto::ArchiveState& TimeTracker::advance_state() {
  if (!last_record_) return state_;
  const std::uint64_t elapsed_ms =
      last_record_->history_time_ms - std::min(last_record_->history_time_ms, state_.history_time_ms());
  state_.set_expiry_time_ms(std::min(last_record_->commit_time_ms,
                                     state_.expiry_time_ms() + elapsed_ms + elapsed_ms / kExpiryCatchUpDivisor));
  state_.set_history_time_ms(last_record_->history_time_ms);
  return state_;
}

}  // namespace tillerkv
