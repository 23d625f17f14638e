#include <set>

#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

class StarvedLeaderTest : public Scenario {
 protected:
  // Every leader is descheduled for at least 500 ms before it sends the large record, as if that work had used its time
  // slice on a busy machine. Returns whether the commit succeeds.
  bool commit_large_value(ClusterOptions options) {
    constexpr std::size_t kValueBytes = 50'000;
    start_cluster(std::move(options), /*has_workload=*/false);
    const Database database = connect_client(get_follower());
    std::map<std::string, Duration, std::less<>> resume_times;  // By address.
    Duration last_resume_time{};
    std::set<std::uint64_t> paused_epochs;
    intercept_frames(FrameAction::hold, [&](const SimulatedFrame& frame) {
      if (frame.payload.size() < kValueBytes || !has_records(frame)) return false;
      if (paused_epochs.insert(frame.decode_message().append_request().epoch()).second) {
        last_resume_time = std::max(last_resume_time, get_time()) + 500ms;
        resume_times.emplace(frame.source_address, last_resume_time);
      }
      return resume_times.contains(frame.source_address);
    });
    Future<Version> commit = set_value(database, "row", std::string(kValueBytes, 'v'));
    while (!commit.await_ready()) {
      run_for(1ms);
      std::erase_if(resume_times, [&](const auto& entry) { return entry.second <= get_time(); });
      for (Machine& node : get_cluster().get_nodes()) node.host->set_paused(resume_times.contains(node.address));
      get_network().retry_held_frames();
    }
    release_frames();
    return wait_for(std::move(commit)).has_value();
  }
};

TEST_F(StarvedLeaderTest, LargeCommitSucceedsWithLongLease) {
  ClusterOptions options = get_default_options();
  options.node.store.lease_duration = options.table.log.lease_duration = 2s;
  options.table.log.min_suspicion = options.table.log.max_suspicion = 2s;
  EXPECT_TRUE(commit_large_value(options));
}

TEST_F(StarvedLeaderTest, LargeCommitSucceedsWithDefaultLease) {
  const bool is_committed = commit_large_value(get_default_options());
  EXPECT_TRUE(is_committed);
}

// SuccessorTest.BusyLeaderKeepsLease occupies the thread for as long, but with work.
TEST_F(StarvedLeaderTest, LeaderWithStarvedLeaseThreadHandsOver) {
  ClusterOptions options = get_default_options();
  // Otherwise the log replicas suspect the leader first.
  options.table.log.min_suspicion = 200ms;
  start_cluster(options);
  run_for(3s);
  const Machine& starved_node = get_leader();
  const auto& loops = starved_node.host->get_loops();
  const auto lease_loop = std::ranges::find_if(loops, [](const auto& loop) { return loop->get_name() == "lease"; });
  ASSERT_NE(lease_loop, loops.end());
  for (const Duration end_time = get_time() + 10s; get_time() < end_time; run_for(30ms)) {
    (*lease_loop)->post([] { block_running_loop(29ms); });
  }
  const bool has_handed_over = &get_leader() != &starved_node;
  EXPECT_TRUE(has_handed_over);
}

}  // namespace
}  // namespace tillerkv::simulation
