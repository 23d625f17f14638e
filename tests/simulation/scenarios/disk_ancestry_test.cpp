// A copy replaces the disk of table 0, with unverified starts of both disks at every stage.
#include "tests/simulation/scenarios/identity_fixture.h"

namespace tillerkv::simulation {
namespace {

// More starts than a Hello has disk IDs.
constexpr int kLargeStartCount = 40;

// The start counts before the copy is made, before it is bound and after it is bound; and whether table 1 stores
// the record that binds the copy or only its vote for it.
class DiskAncestryTest : public IdentityTest, public testing::WithParamInterface<std::tuple<int, int, int, bool>> {
 protected:
  void run_unverified_starts(Machine& table, int start_count) {
    for (int count = 0; count < start_count; ++count) {
      get_cluster().start_process(table);
      run_for(100ms);
      get_cluster().cut_power(table);
    }
  }
};

INSTANTIATE_TEST_SUITE_P(StartCounts, DiskAncestryTest,
                         testing::Combine(testing::Values(0, 1, kLargeStartCount), testing::Values(0, 1),
                                          testing::Values(0, kLargeStartCount), testing::Bool()));

TEST_P(DiskAncestryTest, OnlyDescendantOfBoundDiskIsIntact) {
  const auto [count_before_copy, count_before_binding, count_after_binding, stores_binding] = GetParam();
  start_idle_cluster(3, 0);
  skip_final_checks();
  write_item("old");
  run_for(2s);
  cut_all_power();
  Machine& original = get_table(0);
  run_unverified_starts(original, count_before_copy);
  Machine& copy = copy_table(0);
  for (Machine* table : {&original, &copy}) run_unverified_starts(*table, count_before_binding);
  if (!stores_binding) drop_records_to(get_table(1));
  get_cluster().start_process(copy);
  start_tables({1, 2});
  start_nodes();
  if (stores_binding) {
    run_for(6s);
    kill_tables({1});
  }
  write_item("confirmed");

  cut_all_power();
  get_cluster().cut_power(copy);
  release_frames();
  for (Machine* table : {&original, &copy}) run_unverified_starts(*table, count_after_binding);
  get_cluster().replace_disk(get_table(2), {});
  start_tables({0, 1, 2});
  start_nodes();
  run_for(6s);
  ASSERT_EQ(read_item(), "no_leader");
  EXPECT_THAT(get_node_status(get_node()).election_failure_reason(), testing::HasSubstr("at least 2 intact disks"));

  get_cluster().cut_power(original);
  get_cluster().replace_disk(original, SimulatedCluster::copy_disk(copy));
  start_tables({0});
  run_for(6s);
  trust_intact_tables({0, 1});
  EXPECT_EQ(read_item(), "confirmed");
}

}  // namespace
}  // namespace tillerkv::simulation
