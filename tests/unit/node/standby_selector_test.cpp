#include "leader/role/standby_selector.h"

#include <gmock/gmock.h>

namespace tillerkv {
namespace {

using testing::ElementsAre;

constexpr Instant kStart;

proto::PeerReport make_report() {
  proto::PeerReport report;
  report.set_is_eligible(true);
  return report;
}

TEST(StandbySelectorTest, KeepsInheritedStandbyAndReplacesAbsentOne) {
  StandbySelector selector({"absent", "inherited"}, kStart);
  const PeerReports reports{{"follower", make_report()}, {"inherited", std::nullopt}};
  selector.update_standbys(reports, 0, kStart + 1s, 0);
  EXPECT_THAT(selector.get_standbys(), ElementsAre("inherited", "follower"));
}

proto::PeerReport make_standby_report(std::optional<Version> conflict_floor, std::uint64_t machine_delay_us) {
  proto::PeerReport report = make_report();
  if (conflict_floor) report.set_conflict_floor(*conflict_floor);
  report.set_machine_delay_us(machine_delay_us);
  return report;
}

TEST(StandbySelectorTest, NamesNodeWithHistoryAndThenLeastDelayedOne) {
  StandbySelector selector({}, kStart);
  const PeerReports reports{{"a", make_standby_report(std::nullopt, 3000)},
                            {"b", make_standby_report(std::nullopt, 1000)},
                            {"c", make_standby_report(10, 4000)}};
  selector.update_standbys(reports, /*required_floor=*/10, kStart + 1s, 0);
  EXPECT_THAT(selector.get_standbys(), ElementsAre("c", "b"));
}

TEST(StandbySelectorTest, ReplacesOneLaggingStandbyAfterTwoSecondsAndNextAfterThirty) {
  StandbySelector selector({"a", "b"}, kStart);
  PeerReports reports;
  for (const char* address : {"a", "b", "c", "d"}) reports[address] = make_standby_report(20, 1000);
  for (const char* address : {"a", "b"}) reports[address]->set_is_lagging(true);
  const auto update_standbys = [&](Duration time) {
    selector.update_standbys(reports, 10, kStart + time, 0);
    return selector.get_standbys();
  };
  EXPECT_THAT(update_standbys(1s), ElementsAre("a", "b"));
  EXPECT_THAT(update_standbys(2999ms), ElementsAre("a", "b"));
  EXPECT_THAT(update_standbys(3s), ElementsAre("c", "a"));
  EXPECT_THAT(update_standbys(32s), ElementsAre("c", "a"));
  EXPECT_THAT(update_standbys(33s), ElementsAre("c", "d"));
}

TEST(StandbySelectorTest, SilentStandbyRanksLastButIsKept) {
  StandbySelector selector({"a", "b"}, kStart);
  PeerReports reports;
  for (const char* address : {"a", "b", "c"}) reports[address] = make_standby_report(10, 1000);
  selector.update_standbys(reports, 10, kStart + 1s, 0);
  reports["a"].reset();
  selector.update_standbys(reports, 10, kStart + 2s, 0);
  EXPECT_THAT(selector.get_standbys(), ElementsAre("b", "a"));
}

// The first letter of an address is its zone.
PeerReports make_zone_reports(std::initializer_list<std::string> with_history,
                              std::initializer_list<std::string> without_history) {
  PeerReports reports;
  for (const std::string& address : with_history) reports[address] = make_standby_report(10, 1000);
  for (const std::string& address : without_history) reports[address] = make_standby_report(std::nullopt, 1000);
  for (auto& [address, report] : reports) report->set_zone(address.substr(0, 1));
  return reports;
}

TEST(StandbySelectorTest, NamesOneStandbyInEachOtherZone) {
  for (std::uint64_t random_value = 0; random_value < 5; ++random_value) {
    StandbySelector selector({}, kStart, "a");
    selector.update_standbys(make_zone_reports({}, {"a1", "a2", "b1", "b2", "c1"}), 10, kStart + 1s, random_value);
    EXPECT_THAT(selector.get_standbys(), testing::UnorderedElementsAre(testing::StartsWith("b"), "c1"));
  }
}

TEST(StandbySelectorTest, KeepsOnlyHistoryInLeadersZoneUntilOtherStandbyHasIt) {
  StandbySelector selector({"a1", "a2"}, kStart, "a");
  for (int count = 0; count < 5; ++count)
    selector.update_standbys(make_zone_reports({"a1", "a2"}, {"b1", "c1"}), 10, kStart + 1s, 0);
  EXPECT_THAT(selector.get_standbys(), ElementsAre("a1", "b1"));
  for (int count = 0; count < 5; ++count) {
    selector.update_standbys(make_zone_reports({"a1", "a2", "b1"}, {"c1"}), 10, kStart + 2s, 0);
    EXPECT_THAT(selector.get_standbys(), ElementsAre("b1", "c1"));
  }
}

TEST(StandbySelectorTest, NamesTwoStandbysWhileZoneIsAbsentAndMovesOneWhenItReturns) {
  StandbySelector selector({"b1"}, kStart, "a");
  selector.update_standbys(make_zone_reports({"b1"}, {"b2"}), 10, kStart + 1s, 0);
  EXPECT_THAT(selector.get_standbys(), ElementsAre("b1", "b2"));
  selector.update_standbys(make_zone_reports({"b1", "b2"}, {"c1"}), 10, kStart + 2s, 0);
  EXPECT_THAT(selector.get_standbys(), ElementsAre("b1", "c1"));
}

}  // namespace
}  // namespace tillerkv
