#include "common/test_hooks.h"
#include "protocol/log_record.h"
#include "protocol/topology.h"
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

enum class CrashTarget { leader_before_step, leader_after_step, copy_source, copy_target };

// Each step of a split, move or rebuild is a topology record or a copied chunk. The target crashes at the first
// attempt of every topology record, or at the first chunk after it.
class ShardingTest : public Scenario, public testing::WithParamInterface<CrashTarget> {
 protected:
  void SetUp() override {
    ClusterOptions options = get_default_options();
    options.table_count = 4;
    options.spare_table_count = 1;
    options.table.shard.version_retention = 500ms;
    options.table.shard.pin_duration = 1s;
    options.rows.reply_bytes = 300;
    options.node.store.management.min_split_bytes = 500;
    options.node.store.management.shards_per_server = 2;
    options.node.store.management.dead_server_timeout = 2s;
    options.node.store.management.connection_timeout = 500ms;
    start_cluster(options);
    intercept_frames(FrameAction::drop, [this](const SimulatedFrame& frame) { return select_crash_target(frame); });
  }

  // Returns true if the frame is lost.
  bool select_crash_target(const SimulatedFrame& frame) {
    const std::uint64_t committed_step = get_monitor().get_topology().index();
    if (GetParam() == CrashTarget::copy_source || GetParam() == CrashTarget::copy_target) {
      if (frame.get_type() == proto::Message::kCopyReply && frame.target_address.starts_with("table") &&
          !(frame.decode_message().copy_reply().rows() + frame.decode_message().copy_reply().changes()).empty() &&
          crashed_steps_.insert(committed_step).second) {
        crash_target_ = get_cluster().find_machine(GetParam() == CrashTarget::copy_source ? frame.source_address
                                                                                          : frame.target_address);
      }
      return false;
    }
    if (!has_records(frame)) return false;
    const proto::Message message = frame.decode_message();
    for (const std::string& bytes : message.append_request().records()) {
      if (require_value(LogRecord::parse(bytes))->changes_topology() && crashed_steps_.insert(committed_step).second) {
        crash_target_ = get_cluster().find_machine(frame.source_address);
        return GetParam() == CrashTarget::leader_before_step;
      }
    }
    return false;
  }

  // While a destroyed server is a log member, a second member without its restart marker leaves no verified quorum.
  bool can_lose_power(const Machine& crash_target) {
    const proto::Topology& topology = get_monitor().get_topology();
    return !destroyed_table_ || !contains_name(topology.log_members(), destroyed_table_->name) ||
           (!contains_name(topology.log_members(), crash_target.name) &&
            !contains_name(topology.log_learners(), crash_target.name));
  }

  void expect_rebuild_after_destruction(Machine& table) {
    destroyed_table_ = &table;
    crashed_steps_.clear();
    get_cluster().replace_disk(table, {});
    run_with_crashes_until([&] { return !has_role(table); });
    for (const proto::Shard& shard : get_monitor().get_topology().shards())
      EXPECT_EQ(shard.replicas_size(), kShardReplicaCount);
    EXPECT_GT(probe_counts["shard_replica_rebuilt"], 0);
  }

  void run_with_crashes_until(absl::FunctionRef<bool()> condition) {
    for (const Duration deadline = get_time() + 120s; !condition();) {
      wait_until([&] { return crash_target_ || condition(); }, deadline - get_time());
      if (Machine* crash_target = std::exchange(crash_target_, nullptr)) {
        const bool needs_trust = !can_lose_power(*crash_target);
        !needs_trust || trusts_rebooted_members ? get_cluster().cut_power(*crash_target)
                                                : get_cluster().kill_process(*crash_target);
        run_for(20ms);
        get_cluster().start_process(*crash_target);
        if (needs_trust && trusts_rebooted_members) {
          run_for(200ms);
          proto::Message request;
          request.mutable_trust_request();
          require_value(wait_for(send_request(*crash_target, request)));
        }
      }
    }
  }

  int count_replicas(const Machine& table) {
    return static_cast<int>(
        std::ranges::count_if(get_monitor().get_topology().shards(),
                              [&](const proto::Shard& shard) { return contains_name(shard.replicas(), table.name); }));
  }

  bool has_role(const Machine& table) {
    return count_replicas(table) > 0 || contains_name(get_monitor().get_topology().log_members(), table.name);
  }

  void TearDown() override {
    EXPECT_FALSE(crashed_steps_.empty());
    Scenario::TearDown();
  }

  bool trusts_rebooted_members = false;

 private:
  std::set<std::uint64_t> crashed_steps_;
  Machine* crash_target_ = nullptr;
  const Machine* destroyed_table_ = nullptr;
};

TEST_P(ShardingTest, AddedServerReceivesSplitShards) {
  get_cluster().start_process(get_table(4));
  run_with_crashes_until([&] { return count_replicas(get_table(4)) > 0; });
  EXPECT_GT(get_monitor().get_topology().shards_size(), 1);
}

TEST_P(ShardingTest, DrainedServerLosesEveryRole) {
  proto::AdminRequest request;
  request.set_drain_server(get_table(0).name);
  for (bool is_accepted = false; !is_accepted;) {
    ASSERT_LT(get_time(), 60s);
    const auto result = std::make_shared<std::optional<bool>>();
    get_monitor().send_admin_request(get_follower(), request,
                                     [result](const Result<void>& reply) { *result = reply.has_value(); });
    run_with_crashes_until([&] { return result->has_value(); });
    is_accepted = **result;
  }
  run_with_crashes_until([&] { return !has_role(get_table(0)); });
}

TEST_P(ShardingTest, ReplicasOfDestroyedLogMemberAreRebuilt) { expect_rebuild_after_destruction(get_table(0)); }

// The other members lose their unsynced writes, after which the operator must trust them.
TEST_P(ShardingTest, ReplicasOfDestroyedLogMemberAreRebuiltThroughPowerLosses) {
  trusts_rebooted_members = true;
  expect_rebuild_after_destruction(get_table(0));
}

// Every crash target loses power.
TEST_P(ShardingTest, ReplicasOfDestroyedShardServerAreRebuilt) {
  run_with_crashes_until([&] { return count_replicas(get_table(3)) > 0; });
  ASSERT_FALSE(contains_name(get_monitor().get_topology().log_members(), get_table(3).name));
  expect_rebuild_after_destruction(get_table(3));
}

INSTANTIATE_TEST_SUITE_P(CrashTargets, ShardingTest,
                         testing::Values(CrashTarget::leader_before_step, CrashTarget::leader_after_step,
                                         CrashTarget::copy_source, CrashTarget::copy_target));

}  // namespace
}  // namespace tillerkv::simulation
