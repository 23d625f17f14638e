// The simulator's final comparison of the replicas must be able to fail.
#include "tests/simulation/harness/replica_check.h"

#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

using testing::HasSubstr;

class ReplicaCheckTest : public Scenario {
 protected:
  void SetUp() override {
    start_cluster(get_default_options(), /*has_workload=*/false);
    skip_final_checks();
    require_value(wait_for(set_value(connect_client(get_leader()), "item", "value")));
    run_for(2s);
    ASSERT_EQ(get_check_error(), "");
  }

  std::string get_check_error() {
    const Result<void> result = check_replicas(get_cluster(), get_monitor());
    return result ? "" : result.error().message;
  }
};

TEST_F(ReplicaCheckTest, FailsIfReplicaLacksRow) {
  ASSERT_EQ(get_table(1).rows.rows.erase("item"), 1);
  EXPECT_THAT(get_check_error(), HasSubstr("differ between the log and table1"));
}

TEST_F(ReplicaCheckTest, FailsIfNothingWasCompared) {
  for (Machine& table : get_cluster().get_tables()) get_cluster().replace_disk(table, {});
  EXPECT_THAT(get_check_error(), HasSubstr("shares a version"));
}

}  // namespace
}  // namespace tillerkv::simulation
