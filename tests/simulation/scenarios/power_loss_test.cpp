// Which table servers without a log must return after a power loss.
#include "tests/simulation/scenarios/identity_fixture.h"

namespace tillerkv::simulation {
namespace {

class PowerLossTest : public IdentityTest {
 protected:
  // The log moves from tables {0, 1, 2} to {2, 3, 4} while table 0 is down. After a power loss, table 1 is erased and
  // table 2 has an old disk, so only one current member has lost state. No server has flushed rows since the move.
  void start_former_members(const std::function<void()>& run_before_move = [] {}) {
    start_idle_cluster(9, 0);
    skip_final_checks();
    write_item("old");
    run_for(1s);
    std::vector<DiskCopy> copies;
    for (const Machine& table : get_cluster().get_tables()) copies.push_back(SimulatedCluster::copy_disk(table));
    kill_tables({0});
    run_before_move();
    for (const int index : {0, 1}) {
      replace_log_member(get_table(index), get_table(index + 3));
      run_for(500ms);
    }
    write_item("confirmed");
    cut_all_power();
    for (int index = 0; index < std::ssize(copies); ++index) get_table(index).rows = copies[index].rows;
    get_cluster().replace_disk(get_table(1), {});
    get_cluster().replace_disk(get_table(2), copies[2]);
    start_tables({0, 1, 2});
    start_nodes();
  }

  void expect_no_leader(const std::string& reason) {
    run_for(10s);
    ASSERT_EQ(read_item(), "no_leader");
    EXPECT_THAT(get_node_status(get_node()).election_failure_reason(), testing::HasSubstr(reason));
  }
};

TEST_F(PowerLossTest, ResumesOnceMostOtherServersReturn) {
  start_idle_cluster(43, 0);
  write_item("confirmed");
  cut_all_power();
  for (int index = 0; index < 23; ++index) start_tables({index});
  start_nodes();
  expect_no_leader("most other table servers");
  start_tables({23});
  EXPECT_EQ(read_item(), "confirmed");
}

TEST_F(PowerLossTest, WitnessesPreventElectionByFormerMembers) {
  start_former_members();
  start_tables({5, 6, 7, 8});
  expect_no_leader("precede a change of the log members");
  start_tables({3, 4});
  EXPECT_EQ(read_item(), "confirmed");
}

TEST_F(PowerLossTest, FormerMembersWithoutWitnessesElectNoLeader) {
  start_former_members([this] { kill_tables({7, 8}); });
  start_tables({7, 8});
  expect_no_leader("most other table servers");
}

TEST_F(PowerLossTest, ErasedServersAreNoWitnesses) {
  start_former_members();
  for (const int index : {5, 6, 7, 8}) get_cluster().replace_disk(get_table(index), {});
  start_tables({5, 6, 7, 8});
  expect_no_leader("most other table servers");
}

}  // namespace
}  // namespace tillerkv::simulation
