#include "leader/role/succession.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

namespace tillerkv {
namespace {

using testing::ElementsAre;

constexpr Instant kStart;

proto::PeerReport make_report(std::uint32_t peer_count, std::uint64_t store_latency_us) {
  proto::PeerReport report;
  report.set_is_eligible(true);
  report.set_peer_count(peer_count);
  report.set_store_latency_us(store_latency_us);
  return report;
}

TEST(SuccessionTest, KeepsInheritedStandbyAndReplacesAbsentOne) {
  Succession succession({"absent", "inherited"}, kStart);
  const Succession::Reports reports{{"follower", make_report(0, 0)}, {"inherited", std::nullopt}};
  succession.update_standbys(reports, 0, kStart + 1s, 0);
  EXPECT_THAT(succession.get_standbys(), ElementsAre("inherited", "follower"));
}

proto::PeerReport make_standby_report(std::optional<Version> conflict_floor, std::uint64_t machine_delay_us) {
  proto::PeerReport report = make_report(0, 0);
  if (conflict_floor) report.set_conflict_floor(*conflict_floor);
  report.set_machine_delay_us(machine_delay_us);
  return report;
}

TEST(SuccessionTest, NamesNodeWithHistoryAndThenLeastDelayedOne) {
  Succession succession({}, kStart);
  const Succession::Reports reports{{"a", make_standby_report(std::nullopt, 3000)},
                                    {"b", make_standby_report(std::nullopt, 1000)},
                                    {"c", make_standby_report(10, 4000)}};
  succession.update_standbys(reports, /*required_floor=*/10, kStart + 1s, 0);
  EXPECT_THAT(succession.get_standbys(), ElementsAre("c", "b"));
}

TEST(SuccessionTest, ReplacesOneLaggingStandbyAfterTwoSecondsAndNextAfterThirty) {
  Succession succession({"a", "b"}, kStart);
  Succession::Reports reports;
  for (const char* address : {"a", "b", "c", "d"}) reports[address] = make_standby_report(20, 1000);
  for (const char* address : {"a", "b"}) reports[address]->set_is_lagging(true);
  const auto update_standbys = [&](Duration time) {
    succession.update_standbys(reports, 10, kStart + time, 0);
    return succession.get_standbys();
  };
  EXPECT_THAT(update_standbys(1s), ElementsAre("a", "b"));
  EXPECT_THAT(update_standbys(2999ms), ElementsAre("a", "b"));
  EXPECT_THAT(update_standbys(3s), ElementsAre("c", "a"));
  EXPECT_THAT(update_standbys(32s), ElementsAre("c", "a"));
  EXPECT_THAT(update_standbys(33s), ElementsAre("c", "d"));
}

TEST(SuccessionTest, SilentStandbyRanksLastButIsKept) {
  Succession succession({"a", "b"}, kStart);
  Succession::Reports reports;
  for (const char* address : {"a", "b", "c"}) reports[address] = make_standby_report(10, 1000);
  succession.update_standbys(reports, 10, kStart + 1s, 0);
  reports["a"].reset();
  succession.update_standbys(reports, 10, kStart + 2s, 0);
  EXPECT_THAT(succession.get_standbys(), ElementsAre("b", "a"));
}

TEST(SuccessionTest, HandsOverOnlyAfterSustainedHighLatency) {
  Succession succession({"standby"}, kStart);
  const Succession::Reports reports{{"standby", make_report(39, 300)}};
  EXPECT_EQ(succession.find_better_leader(reports, make_report(39, 300), kStart + 10s), std::nullopt);
  EXPECT_EQ(succession.find_better_leader(reports, make_report(39, 120'000), kStart + 11s), std::nullopt);
  EXPECT_EQ(succession.find_better_leader(reports, make_report(39, 120'000), kStart + 13s), "standby");
}

TEST(SuccessionTest, HandsOverAfter30SecondsOfModerateLatency) {
  Succession succession({"standby"}, kStart);
  const Succession::Reports reports{{"standby", make_report(39, 300)}};
  EXPECT_EQ(succession.find_better_leader(reports, make_report(39, 60'000), kStart + 29s), std::nullopt);
  EXPECT_EQ(succession.find_better_leader(reports, make_report(39, 60'000), kStart + 30s), "standby");
}

// Expected to fail: a latency below 100 ms must last 30 s, because load alone can cause it.
TEST(SuccessionTest, HandsOverAfter2SecondsOfModerateLatency) {
  Succession succession({"standby"}, kStart);
  const Succession::Reports reports{{"standby", make_report(39, 300)}};
  EXPECT_EQ(succession.find_better_leader(reports, make_report(39, 300), kStart + 10s), std::nullopt);
  EXPECT_EQ(succession.find_better_leader(reports, make_report(39, 60'000), kStart + 11s), std::nullopt);
  const auto successor = succession.find_better_leader(reports, make_report(39, 60'000), kStart + 13s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(successor, "standby"), "successor");
}

TEST(SuccessionTest, LatencyIsSevereFrom100Milliseconds) {
  const Succession::Reports reports{{"standby", make_report(39, 300)}};
  Succession moderate({"standby"}, kStart);
  EXPECT_EQ(moderate.find_better_leader(reports, make_report(39, 99'999), kStart + 2s), std::nullopt);
  EXPECT_EQ(moderate.find_better_leader(reports, make_report(39, 99'999), kStart + 29s), std::nullopt);
  Succession severe({"standby"}, kStart);
  EXPECT_EQ(severe.find_better_leader(reports, make_report(39, 100'000), kStart + 1999ms), std::nullopt);
  EXPECT_EQ(severe.find_better_leader(reports, make_report(39, 100'000), kStart + 2s), "standby");
}

TEST(SuccessionTest, ModerateLatencyRestartsSevereDuration) {
  Succession succession({"standby"}, kStart);
  const Succession::Reports reports{{"standby", make_report(39, 300)}};
  EXPECT_EQ(succession.find_better_leader(reports, make_report(39, 100'000), kStart + 1s), std::nullopt);
  EXPECT_EQ(succession.find_better_leader(reports, make_report(39, 99'999), kStart + 2s), std::nullopt);
  EXPECT_EQ(succession.find_better_leader(reports, make_report(39, 100'000), kStart + 3s), std::nullopt);
  EXPECT_EQ(succession.find_better_leader(reports, make_report(39, 100'000), kStart + 4s), "standby");
}

TEST(SuccessionTest, KeepsLeaseWhenStandbyIsAsSlow) {
  Succession succession({"standby"}, kStart);
  const Succession::Reports reports{{"standby", make_report(39, 50'000)}};
  EXPECT_EQ(succession.find_better_leader(reports, make_report(39, 60'000), kStart + 60s), std::nullopt);
}

TEST(SuccessionTest, HandsOverToStandbyThatReachesClearlyMoreNodes) {
  Succession succession({"standby"}, kStart);
  const Succession::Reports reports{{"standby", make_report(39, 300)}};
  EXPECT_EQ(succession.find_better_leader(reports, make_report(38, 300), kStart + 10s), std::nullopt);
  EXPECT_EQ(succession.find_better_leader(reports, make_report(10, 300), kStart + 20s), "standby");
}

}  // namespace
}  // namespace tillerkv
