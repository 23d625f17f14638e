#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

using SpaceCreditTest = Scenario;

TEST_F(SpaceCreditTest, BoundsUnappliedBytesThenRefusesWritesUntilSpaceReturns) {
  constexpr std::size_t kCreditBytes = 2 << 20;
  constexpr std::size_t kValueBytes = 64 << 10;
  // Until the nodes learn of the full disks, throttled commits use the margin of DiskBudget, here that of a 256 MiB
  // disk.
  constexpr std::size_t kMarginBytes = 16 << 20;
  start_cluster(get_default_options(), /*has_workload=*/false);
  const Database database = connect_client(get_follower());
  for (Machine& table : get_cluster().get_tables()) table.rows.space_credit = kCreditBytes;
  run_for(1s);
  std::size_t committed_bytes = 0;
  const auto write_value = [&] { return set_value(database, "large", std::string(kValueBytes, 'v')); };

  for (Machine& table : get_cluster().get_tables()) table.row_faults.is_write_stalled = true;
  Future<Version> commit = write_value();
  for (run_for(200ms); commit.await_ready(); run_for(200ms)) {
    require_value(commit.await_resume());
    ASSERT_LT(committed_bytes += kValueBytes, kCreditBytes / 2);
    commit = write_value();
  }
  for (Machine& table : get_cluster().get_tables()) table.row_faults.is_write_stalled = false;

  Result<Version> result = wait_for(std::move(commit));
  for (; result; result = wait_for(write_value()))
    ASSERT_LT(committed_bytes += kValueBytes, kCreditBytes + kMarginBytes);
  EXPECT_EQ(get_result_name(result), "out_of_space");
  EXPECT_GE(committed_bytes, kCreditBytes);
  RecordProperty("excess_bytes", std::to_string(committed_bytes - kCreditBytes));

  for (Machine& table : get_cluster().get_tables()) table.rows.space_credit.reset();
  run_for(3s);
  expect_commit();
}

}  // namespace
}  // namespace tillerkv::simulation
