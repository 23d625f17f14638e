// Steps of the cluster's and the writer's clocks, compared with the true time of each commit.
#include "archive/writer/time_tracker.h"

#include <gtest/gtest.h>

namespace tillerkv {
namespace {

constexpr std::int64_t kStartTimeMs = 1'800'000'000'000;
constexpr std::int64_t kTickMs = 500;
constexpr std::int64_t kHourMs = 3'600'000;

class TimeTrackerTest : public testing::Test {
 protected:
  struct Commit {
    RecordHeader header;
    std::int64_t true_time_ms;
  };

  // Commits once in every tick.
  void run_cluster(std::int64_t duration_ms) {
    for (const std::int64_t end_ms = now_ms + duration_ms; now_ms < end_ms;) {
      now_ms += kTickMs;
      const std::uint64_t commit_time_ms = std::max<std::uint64_t>(
          now_ms + cluster_offset_ms, commits.empty() ? 0 : commits.back().header.commit_time_ms);
      commits.push_back({{.last_version = commits.size() + 1,
                          .history_time_ms = static_cast<std::uint64_t>(now_ms - kStartTimeMs),
                          .commit_time_ms = commit_time_ms},
                         now_ms});
      if (tracker) run_writer();
    }
  }

  void run_writer() {
    const Instant instant{std::chrono::milliseconds(now_ms - kStartTimeMs)};
    const ClockSample sample{commits.size(),
                             static_cast<std::uint64_t>(now_ms + cluster_offset_ms),
                             commits.back().header.commit_time_ms,
                             static_cast<std::uint64_t>(now_ms + writer_offset_ms),
                             instant,
                             instant};
    tracker->check_sample(sample);
    for (; archived_count < commits.size(); ++archived_count)
      tracker->add_record(commits[archived_count].header, instant);
    tracker->complete_sample(sample);
    state = tracker->advance_state();
  }

  bool is_accepted(std::uint64_t time_ms) const {
    return time_ms <= state.last_time_ms() && std::ranges::none_of(state.ambiguous_times(), [&](const auto& interval) {
             return interval.min_time_ms() <= time_ms && time_ms <= interval.max_time_ms();
           });
  }

  void check_accepted_times() const {
    const auto archived = std::span(commits).first(archived_count);
    for (std::size_t index = 0; index < commits.size(); ++index) {
      const auto time_ms = static_cast<std::uint64_t>(commits[index].true_time_ms);
      if (!is_accepted(time_ms)) continue;
      const auto next = std::ranges::upper_bound(archived, time_ms, {},
                                                 [](const Commit& commit) { return commit.header.commit_time_ms; });
      ASSERT_EQ(next - archived.begin(), index + 1) << "at " << time_ms - kStartTimeMs << " ms";
    }
  }

  std::int64_t now_ms = kStartTimeMs;
  std::int64_t cluster_offset_ms = 0;
  std::int64_t writer_offset_ms = 0;
  std::vector<Commit> commits;
  std::size_t archived_count = 0;
  proto::ArchiveState state;
  std::optional<TimeTracker> tracker{state};
};

TEST_F(TimeTrackerTest, AcceptsEveryTimeOfCorrectClocksAcrossRestarts) {
  writer_offset_ms = 20'000;
  run_cluster(60'000);
  tracker.reset();
  run_cluster(kHourMs);
  tracker.emplace(state);
  run_cluster(60'000);
  EXPECT_TRUE(state.ambiguous_times().empty());
  EXPECT_EQ(state.last_time_ms(), now_ms);
  EXPECT_EQ(state.expiry_time_ms(), now_ms);
}

enum class WriterCase : std::uint8_t { running, same_step, absent_during_step, absent_until_later, killed_after_step };

class ClockStepTest : public TimeTrackerTest,
                      public testing::WithParamInterface<std::tuple<std::int64_t, std::int64_t, WriterCase>> {};

TEST_P(ClockStepTest, EveryTimeGivesTheRightVersionOrIsRefused) {
  using enum WriterCase;
  const auto [offset_ms, duration_ms, writer_case] = GetParam();
  run_cluster(60'000);
  if (writer_case == absent_during_step || writer_case == absent_until_later) tracker.reset();
  cluster_offset_ms = offset_ms;
  if (writer_case == same_step) writer_offset_ms = offset_ms;
  run_cluster(duration_ms);
  EXPECT_LE(state.expiry_time_ms(), now_ms + duration_ms / 10);
  cluster_offset_ms = writer_offset_ms = 0;
  if (writer_case == absent_during_step) tracker.emplace(state);
  run_cluster(5000);
  if (writer_case == killed_after_step) tracker.reset();
  run_cluster(60'000);
  check_accepted_times();
  run_cluster(2 * kHourMs);
  check_accepted_times();
  if (!tracker) tracker.emplace(state);
  run_cluster(60'000);
  check_accepted_times();
  EXPECT_TRUE(is_accepted(now_ms - 10'000));
  EXPECT_TRUE(is_accepted(kStartTimeMs + 10'000) || (writer_case == same_step && offset_ms < 0));
}

INSTANTIATE_TEST_SUITE_P(
    Steps, ClockStepTest,
    testing::Combine(testing::Values(kHourMs, 30'000, -kHourMs), testing::Values(3000, 20'000),
                     testing::Values(WriterCase::running, WriterCase::same_step, WriterCase::absent_during_step,
                                     WriterCase::absent_until_later, WriterCase::killed_after_step)));

TEST_F(TimeTrackerTest, RefusesTimesOfIdleClusterWhoseClockWasBehindDuringAbsenceOfWriter) {
  for (const std::int64_t sampled_idle_ms : {0, 10'000}) {
    run_cluster(10'000);
    const std::int64_t idle_time_ms = now_ms;
    now_ms += sampled_idle_ms;
    run_writer();
    tracker.reset();
    now_ms += 60'000;
    cluster_offset_ms = -kHourMs;
    run_cluster(kTickMs);
    cluster_offset_ms = 0;
    now_ms += 60'000;
    tracker.emplace(state);
    run_cluster(10'000);
    EXPECT_TRUE(is_accepted(idle_time_ms - 5000));
    EXPECT_FALSE(is_accepted(idle_time_ms + 5000));
    EXPECT_FALSE(is_accepted(idle_time_ms + 50'000));
    EXPECT_TRUE(is_accepted(now_ms));
  }
}

TEST_F(TimeTrackerTest, WriterClockAddsNoTimeThatTheArchiveLacks) {
  run_cluster(10'000);
  writer_offset_ms = kHourMs;
  run_cluster(2000);
  EXPECT_EQ(state.last_time_ms(), now_ms);
  writer_offset_ms = 0;
  run_cluster(10'000);
  EXPECT_TRUE(is_accepted(now_ms));
}

}  // namespace
}  // namespace tillerkv
