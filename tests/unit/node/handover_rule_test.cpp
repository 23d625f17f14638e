#include "leader/role/handover_rule.h"

#include <gtest/gtest.h>

namespace tillerkv {
namespace {

proto::PeerReport make_healthy_report() {
  proto::PeerReport report;
  report.set_is_eligible(true);
  report.set_can_write(true);
  report.set_endpoint_mask(0b111);
  report.set_peer_count(39);
  report.set_store_latency_us(300);
  report.set_queued_store_latency_us(300);
  report.set_conflict_floor(1);
  report.set_tested_bytes_per_second(150'000'000);
  return report;
}

class HandoverRuleTest : public testing::Test {
 protected:
  // Returns whether the leader hands over within `duration`. Its successor then has the same health.
  bool hands_over_within(Duration duration) {
    for (; duration > Duration::zero(); duration -= kReportInterval) {
      const auto decision =
          rule.evaluate_nodes(leader, {{"standby", standby}, {"predecessor", predecessor}}, {"standby"});
      if (!decision) continue;
      EXPECT_EQ(decision->successor, "standby");
      *predecessor.mutable_handover() = decision->handover;
      rule = HandoverRule(decision->handover.epoch() + 1);
      return true;
    }
    return false;
  }

  void saturate_link(double fraction_of_peak) {
    leader.report.set_queued_store_latency_us(100'000);
    leader.held_count = 100'000;
    leader.bytes_per_second = fraction_of_peak * leader.peak_bytes_per_second;
  }

  LeaderHealth leader{.report = make_healthy_report(),
                      .reached_count = 40,
                      .has_requests = true,
                      .replies_per_second = 60e3,
                      .bytes_per_second = 30e6,
                      .peak_bytes_per_second = 30e6,
                      .link_load = 100e6,
                      .required_floor = 1};
  proto::PeerReport standby = make_healthy_report();
  proto::PeerReport predecessor;
  HandoverRule rule{2};
};

TEST_F(HandoverRuleTest, HandsOverAfter2SecondsOfModerateLatency) {
  for (const std::uint64_t latency_us : {25'000, 60'000, 120'000}) {
    leader.report.set_store_latency_us(24'999);
    EXPECT_FALSE(hands_over_within(60s));
    leader.report.set_store_latency_us(latency_us);
    EXPECT_FALSE(hands_over_within(1s));
    EXPECT_TRUE(hands_over_within(1s));
  }
}

TEST_F(HandoverRuleTest, RecoveryRestartsConfirmation) {
  for (int count = 0; count < 10; ++count) {
    leader.report.set_store_latency_us(120'000);
    EXPECT_FALSE(hands_over_within(1s));
    leader.report.set_store_latency_us(300);
    EXPECT_FALSE(hands_over_within(300ms));
  }
}

TEST_F(HandoverRuleTest, KeepsLeaseWhenStandbyIsAsSlow) {
  leader.report.set_store_latency_us(60'000);
  standby.set_store_latency_us(50'000);
  EXPECT_FALSE(hands_over_within(60s));
}

TEST_F(HandoverRuleTest, HandsOverToStandbyThatReachesClearlyMoreNodes) {
  leader.report.set_peer_count(38);
  EXPECT_FALSE(hands_over_within(10s));
  leader.report.set_peer_count(10);
  EXPECT_TRUE(hands_over_within(2s));
}

TEST_F(HandoverRuleTest, MoreImportantCriterionDecides) {
  leader.report.set_store_latency_us(500'000);
  standby.set_can_write(false);
  EXPECT_FALSE(hands_over_within(60s));
  std::swap(leader.report, standby);
  EXPECT_TRUE(hands_over_within(2s));
}

TEST_F(HandoverRuleTest, BacklogWithoutFullLinkCausesNoHandover) {
  leader.held_count = 2'000'000;
  leader.bytes_per_second /= 10;
  leader.report.set_queued_store_latency_us(20'000);
  EXPECT_FALSE(hands_over_within(600s));
}

TEST_F(HandoverRuleTest, FullLinkCausesHandoverOnlyBelowEarlierRate) {
  saturate_link(0.9);
  EXPECT_FALSE(hands_over_within(600s));
  saturate_link(0.6);
  EXPECT_TRUE(hands_over_within(400ms));
}

TEST_F(HandoverRuleTest, SlowLeaderWaitsForLinkTestOfStandby) {
  EXPECT_FALSE(hands_over_within(1s));
  EXPECT_EQ(rule.get_link_test_rate(), 0);
  saturate_link(0.5);
  leader.report.set_store_latency_us(500'000);
  standby.set_tested_bytes_per_second(110'000'000);
  EXPECT_FALSE(hands_over_within(600s));
  EXPECT_EQ(rule.get_link_test_rate(), 150'000'000);
  standby.set_tested_bytes_per_second(rule.get_link_test_rate());
  EXPECT_TRUE(hands_over_within(400ms));
}

TEST_F(HandoverRuleTest, SlowLeaderWaitsForStandbyWithConflictHistory) {
  saturate_link(0.5);
  standby.set_conflict_floor(2);
  EXPECT_FALSE(hands_over_within(20s));
  leader.required_floor = 2;
  EXPECT_TRUE(hands_over_within(400ms));
}

TEST_F(HandoverRuleTest, UselessHandoversBackOffUntilOneHelps) {
  saturate_link(0.5);
  for (const Duration confirmation : {300ms, 1200ms, 4800ms, 19'200ms, 19'200ms}) {
    EXPECT_FALSE(hands_over_within(confirmation));
    EXPECT_TRUE(hands_over_within(100ms));
  }
  saturate_link(1);
  EXPECT_FALSE(hands_over_within(80s));
  saturate_link(0.5);
  EXPECT_TRUE(hands_over_within(400ms));
}

TEST_F(HandoverRuleTest, BackoffDoesNotDelayHandoverForOtherCriterion) {
  saturate_link(0.5);
  for (int count = 0; count < 4; ++count) ASSERT_TRUE(hands_over_within(60s));
  leader.report.set_can_write(false);
  EXPECT_TRUE(hands_over_within(1100ms));
}

}  // namespace
}  // namespace tillerkv
