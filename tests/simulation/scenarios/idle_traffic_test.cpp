#include <set>

#include "protocol/topology.h"
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

class IdleTrafficTest : public Scenario {
 protected:
  void SetUp() override {
    ClusterOptions options = get_default_options();
    options.spare_table_count = 6;
    start_cluster(options, /*has_workload=*/false);
  }

  int count_frames(Duration duration, const FramePredicate& is_counted) {
    int count = 0;
    intercept_frames(FrameAction::drop, [&](const SimulatedFrame& frame) {
      count += is_counted(frame);
      return false;
    });
    run_for(duration);
    release_frames();
    return count;
  }
};

TEST_F(IdleTrafficTest, ServerReportsRarelyUntilNextCommit) {
  const auto is_report = [&](const SimulatedFrame& frame) {
    return frame.get_type() == proto::Message::kShardStatus && frame.source_address == get_table(0).address &&
           frame.target_address == get_leader().address;
  };
  run_for(5s);
  EXPECT_LE(count_frames(2s, is_report), 6);
  expect_commit();
  EXPECT_GE(count_frames(200ms, is_report), 5);
}

TEST_F(IdleTrafficTest, ServersThatAwaitTopologyTogetherJoinWithoutConnectingToEachOther) {
  int seed_frame_count = 0;
  const auto is_between_spares = [&](const SimulatedFrame& frame) {
    const auto is_spare = [&](const std::string& address) {
      const Machine* machine = get_cluster().find_machine(address);
      return machine && machine->is_table && !contains_name(get_monitor().get_topology().log_members(), machine->name);
    };
    if (frame.service != Service::log || !is_spare(frame.source_address) || !is_spare(frame.target_address) ||
        frame.source_address == frame.target_address) {
      return false;
    }
    const bool involves_seed =
        frame.source_address == get_table(3).address || frame.target_address == get_table(3).address;
    seed_frame_count += involves_seed;
    return !involves_seed;
  };
  // Until the partition heals, they reach only the seed table 3, which has no topology either.
  for (int index = 3; index < 9; ++index) {
    for (const std::string& address : get_table(index).table_addresses)
      get_network().set_partitioned(get_table(index).address, address, true);
    get_table(index).table_addresses.push_back(get_table(3).address);
    get_cluster().start_process(get_table(index));
  }
  EXPECT_EQ(count_frames(4s, is_between_spares), 0);
  ASSERT_GT(seed_frame_count, 0);
  get_network().heal_partitions();
  run_for(8s);
  EXPECT_EQ(get_monitor().get_topology().servers_size(), 9);
  EXPECT_EQ(count_frames(3s, is_between_spares), 0);
}

}  // namespace
}  // namespace tillerkv::simulation
