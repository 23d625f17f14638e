// snapshot(version) of a version that only another client has seen (P5).
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

using proto::Message;

class NamedVersionTest : public Scenario {
 protected:
  void SetUp() override { start_cluster(get_default_options(), /*has_workload=*/false); }

  Version commit_item(const Machine& node) {
    return require_value(wait_for(set_value(connect_client(node), "item", "confirmed")));
  }

  Future<Snapshot> open_snapshot(const Machine& node, Version version, Duration timeout = 10s) {
    return databases_.emplace_back(connect_client(node)).snapshot({.version = version, .timeout = timeout});
  }

  void expect_item(Future<Snapshot> snapshot) {
    EXPECT_EQ(require_value(wait_for(require_value(wait_for(std::move(snapshot))).get("item"))), "confirmed");
  }

  void hold_elections() {
    intercept_frames(FrameAction::postpone,
                     [](const SimulatedFrame& frame) { return frame.get_type() == Message::kVoteRequest; });
  }

 private:
  std::vector<Database> databases_;
};

TEST_F(NamedVersionTest, WaitsForNodeAndReplicasThatAreBehind) {
  const Machine& node = get_follower(0);
  intercept_frames(FrameAction::hold, [&](const SimulatedFrame& frame) {
    const bool is_behind = frame.target_address == node.address || frame.target_address.starts_with("table");
    return is_behind && (frame.get_type() == Message::kFollowBatch || frame.get_type() == Message::kLogNotice ||
                         frame.get_type() == Message::kAnnouncement);
  });
  Future<Snapshot> snapshot = open_snapshot(node, commit_item(get_follower(1)));
  run_for(500ms);
  release_frames();

  expect_item(std::move(snapshot));
}

TEST_F(NamedVersionTest, WaitsForElectionAfterPowerLoss) {
  const Version version = commit_item(get_follower());
  hold_elections();
  for (Machine* machine : get_cluster().get_machines()) get_cluster().cut_power(*machine);
  for (Machine* machine : get_cluster().get_machines()) get_cluster().start_process(*machine);
  Future<Snapshot> snapshot = open_snapshot(get_follower(), version);
  run_for(2s);
  release_frames();

  expect_item(std::move(snapshot));
}

TEST_F(NamedVersionTest, NeedsNoLeaderIfOnlyAnotherNodeKnowsOfCommit) {
  hold_elections();
  const Machine& node = get_follower(0);
  intercept_frames(FrameAction::drop, [&](const SimulatedFrame& frame) {
    if (frame.get_type() == Message::kAppendRequest) return !has_records(frame);
    return frame.get_type() == Message::kAnnouncement && frame.target_address == node.address;
  });
  const Version version = commit_item(get_follower(1));
  get_cluster().cut_power(get_leader());

  expect_item(open_snapshot(node, version, 3s));
}

TEST_F(NamedVersionTest, OnlyLeaderDeclaresVersionUncommitted) {
  const Version version = commit_item(get_follower()) + 1000;
  EXPECT_EQ(get_result_name(wait_for(open_snapshot(get_follower(), version))), "future_version");

  hold_elections();
  get_cluster().kill_process(get_leader());
  EXPECT_EQ(get_result_name(wait_for(open_snapshot(get_follower(), version, 1s))), "timeout");
}

}  // namespace
}  // namespace tillerkv::simulation
