#include "table/placement/gc_planning.h"

#include <gtest/gtest.h>

namespace tillerkv {
namespace {

class GcPlanningTest : public testing::Test {
 protected:
  GcPlanningTest() {
    proto::Shard& shard = *topology_.add_shards();
    for (const char* name : {"a", "b", "c"}) {
      shard.add_replicas(name);
      servers_[name].mutable_applied_point()->set_version(1000);
      servers_[name].set_proposed_gc_watermark(500);
      servers_[name].set_gc_watermark(100);
    }
  }

  GcState plan_state() const {
    ShardStatuses statuses;
    for (const auto& [name, status] : servers_) statuses[name] = &status;
    return plan_gc_state(topology_, statuses, 0);
  }

  proto::Topology topology_;
  std::map<std::string, proto::ShardStatus> servers_;
};

TEST_F(GcPlanningTest, FollowsLowestProposalOfServerThatIsNotFarBehind) {
  servers_["a"].set_proposed_gc_watermark(0);
  servers_["b"].set_proposed_gc_watermark(300);
  EXPECT_EQ(plan_state().watermark, 300);
  servers_["b"].mutable_applied_point()->set_version(499);
  EXPECT_EQ(plan_state().watermark, 500);
}

TEST_F(GcPlanningTest, LogsOldestUnexpiredPinAndStaysBelowIt) {
  servers_["a"].set_unlogged_pin_version(99);
  servers_["b"].set_unlogged_pin_version(200);
  servers_["c"].set_unlogged_pin_version(900);
  EXPECT_EQ(plan_state().pinned_version, 200);
  EXPECT_EQ(plan_state().watermark, 200);
}

TEST_F(GcPlanningTest, PassesPinThatMostReplicasHaveRevoked) {
  servers_["c"].set_unlogged_pin_version(200);
  servers_["a"].set_revoked_version(400);
  EXPECT_EQ(plan_state().watermark, 200);
  servers_["b"].set_revoked_version(300);
  EXPECT_GE(plan_state().watermark, 300);
}

}  // namespace
}  // namespace tillerkv
