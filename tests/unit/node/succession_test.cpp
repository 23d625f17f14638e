#include "leader/role/succession.h"

#include <gmock/gmock.h>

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
