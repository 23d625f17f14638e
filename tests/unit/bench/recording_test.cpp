#include "bench/arcade/recording.h"

#include <gmock/gmock.h>

#include <sstream>

#include "bench/arcade/report.h"

namespace tillerkv::bench {
namespace {

using testing::ElementsAre;

// One arrival per millisecond on each of two nodes, with a latency of 2 ms unless it falls into an outage.
class RecordingTest : public testing::Test {
 protected:
  struct Outage {
    std::size_t node;
    Duration begin;
    Duration end;
  };

  std::vector<FaultResult> analyze_run(const std::vector<Outage>& outages, const std::vector<Fault>& faults) {
    for (std::size_t node = 0; node < 2; ++node) {
      for (Duration arrival{}; arrival < kDuration; arrival += 1ms) {
        Duration completion = arrival + 2ms;
        for (const Outage& outage : outages) {
          if (outage.node == node && completion > outage.begin) completion = std::max(completion, outage.end);
        }
        latencies.add_latency(node, arrival, completion - arrival);
        commits.add_commit(node, completion);
      }
    }
    return analyze_faults(faults, latencies, commits, kDuration, kDuration, 10ms);
  }

  static constexpr Duration kDuration = 10s;
  LatencyRecording latencies;
  CommitRecording commits;
};

TEST_F(RecordingTest, ReportsEachFaultSeparately) {
  const auto results = analyze_run({{0, 2s, 2250ms}, {1, 6s, 6040ms}}, {{2s}, {6s}});

  EXPECT_EQ(results[0].stall, 250ms);
  EXPECT_EQ(results[0].recovery, 300ms);
  EXPECT_EQ(results[1].stall, 40ms);
  EXPECT_EQ(results[1].recovery, 100ms);
  EXPECT_EQ(results[1].p99_before, 2ms);
}

TEST_F(RecordingTest, ExcludesFailedNodeFromStallButNotFromRecovery) {
  const auto results = analyze_run({{0, 2s, 2500ms}, {1, 2s, 2030ms}}, {{2s, {0}}});

  EXPECT_EQ(results[0].stall, 30ms);
  EXPECT_EQ(results[0].stall_all_nodes, 500ms);
  EXPECT_EQ(results[0].recovery, 500ms);
  EXPECT_EQ(results[0].surviving_recovery, 100ms);
}

TEST_F(RecordingTest, SeparatesStallsByStartTimeAndDuration) {
  const auto results = analyze_run({{0, 2s, 2050ms}, {0, 4s, 4070ms}, {0, 5s, 5200ms}, {1, 7s, 7100ms}}, {{2s}});

  EXPECT_EQ(results[0].first_second_stall, 50ms);
  EXPECT_EQ(results[0].stall, 200ms);
  EXPECT_EQ(commits.sum_long_stalls(60ms), 270ms);
}

TEST_F(RecordingTest, RequiresOneSecondOfLowLatencyForRecovery) {
  const auto results = analyze_run({{0, 2s, 2050ms}, {0, 2810ms, 2850ms}, {0, 9500ms, 9550ms}}, {{2s}, {9500ms}});

  EXPECT_EQ(results[0].recovery, 900ms);
  EXPECT_EQ(results[1].recovery, std::nullopt);
}

TEST_F(RecordingTest, MergesAcknowledgementsOfOneNodeFromSeveralWorkers) {
  CommitRecording other;
  commits.add_commit(0, 30ms);
  commits.extend_observation(0, 100ms);
  other.add_commit(0, 60ms);
  commits.merge(other);

  EXPECT_EQ(commits.find_longest_stall({}, 1s), 40ms);
}

TEST_F(RecordingTest, ComputesNearestRankQuantiles) {
  for (int index = 1; index <= 1000; ++index) latencies.add_latency(0, index * 7ms, index * 1ms);

  EXPECT_THAT(latencies.compute_quantiles({0.5, 0.99, 0.999, 1}), ElementsAre(500ms, 990ms, 999ms, 1000ms));
}

TEST(FaultFileTest, KeepsFaultsWithinRunInOrder) {
  std::istringstream input("1020.5 127.0.0.1:7101\n\n999\n1010\n2000\n");

  const auto faults = parse_faults(input, BenchOptions(), 1000).value();

  ASSERT_EQ(faults.size(), 2);
  EXPECT_EQ(faults[0].time, 10s);
  EXPECT_EQ(faults[1].time, 20500ms);
  EXPECT_THAT(faults[1].failed_nodes, ElementsAre(1));
}

TEST(FaultFileTest, RejectsLineWithoutTime) {
  std::istringstream input("leader killed\n");

  EXPECT_FALSE(parse_faults(input, BenchOptions(), 1000));
}

}  // namespace
}  // namespace tillerkv::bench
