
#include "tests/contract/store_contract.h"

namespace tillerkv::contract {
namespace {

using testing::ElementsAre;
using LeaseContract = StoreContract;

INSTANTIATE_TEST_SUITE_P(Backends, LeaseContract, testing::ValuesIn(list_backend_names()),
                         [](const auto& info) { return info.param; });

TEST_P(LeaseContract, HeldLeaseIsRenewedAndCannotBeAcquired) {
  run_for(10s);
  EXPECT_FALSE(get_view(follower).is_vacant);
  EXPECT_THAT(get_view(follower).holder_addresses, ElementsAre(leader.host.get_address()));
  EXPECT_FALSE(try_acquire_lease(follower));
  set_value("item", "sword");
  EXPECT_EQ(leader.lease_end_count, 0);
}

TEST_P(LeaseContract, ReleaseMakesSuccessorFirstStandby) {
  LeaseView reported_view;
  follower.store->get_lease().watch_view([&] { reported_view = get_view(follower); });
  leader.execute_task([&] { leader.log->set_standbys({"first:1", "second:1"}); });
  wait_until([&] { return !reported_view.standbys.empty(); });
  EXPECT_THAT(reported_view.standbys, ElementsAre("first:1", "second:1"));
  release_lease(leader, "second:1");
  wait_until([&] { return reported_view.is_vacant; });
  EXPECT_THAT(reported_view.standbys, ElementsAre("second:1", "first:1"));
  EXPECT_EQ(leader.lease_end_count, 0);
}

TEST_P(LeaseContract, EpochAfterCrashContinuesAfterLastCommit) {
  const CommitPoint point = set_value("item", "sword");
  leader.crash();
  acquire_lease(follower);
  const RecordHeader& epoch_start = follower.log->get_epoch_start();
  EXPECT_GT(epoch_start.epoch, point.epoch);
  EXPECT_GT(epoch_start.index, point.index);
  EXPECT_EQ(epoch_start.last_version, point.version);
  EXPECT_EQ(get_value("item", epoch_start.get_point()), "sword");
}

TEST_P(LeaseContract, FencedHolderNeitherCommitsNorConfirms) {
  const CommitPoint old_point = set_value("item", "sword");
  leader.host.set_paused(true);
  acquire_lease(follower);
  std::uint64_t round = 0;
  leader.host.set_paused(false);
  leader.execute_task([&] {
    ASSERT_NE(leader.log, nullptr);
    append_batch(leader, {{MutationType::set, "item", "stale"}});
    round = leader.log->confirm_lease();
  });
  wait_until([&] { return leader.lease_end_count == 1; });
  EXPECT_EQ(leader.commit_point.version, old_point.version);
  EXPECT_LT(leader.confirmed_round, round);
  EXPECT_EQ(get_value("item", commit_batch(follower, {{MutationType::set, "other", ""}})), "sword");
}

TEST_P(LeaseContract, EachConfirmationNeedsNewRound) {
  for (int count = 0; count < 3; ++count) {
    std::uint64_t round = 0;
    leader.execute_task([&] {
      round = leader.log->confirm_lease();
      EXPECT_GT(round, leader.confirmed_round);
    });
    wait_until([&] { return leader.confirmed_round >= round; });
  }
}

TEST_P(LeaseContract, RegistryListsRunningNodes) {
  const NodeRegistry& registry = follower.store->get_node_registry();
  wait_until([&] { return registry.get_node_addresses().size() == 2; });
  EXPECT_THAT(registry.get_node_addresses(), ElementsAre(leader.host.get_address(), follower.host.get_address()));
  leader.crash();
  run_for(5s);
  EXPECT_THAT(registry.get_node_addresses(), ElementsAre(follower.host.get_address()));
}

TEST_P(LeaseContract, RestoreStateIsDurableWithNextBatch) {
  Administration& administration = leader.store->get_administration();
  Result<void> result;
  for (int attempt_count = 0; attempt_count < 10; ++attempt_count, run_for(100ms)) {
    leader.execute_task([&] { result = administration.append_restore_state({.backup_id = 7, .backup_version = 9}); });
    if (result || result.error().code != ErrorCode::overloaded) break;
  }
  ASSERT_TRUE(result);
  EXPECT_TRUE(administration.get_restore_state().is_in_progress());
  const CommitPoint point = set_value("item", "sword");
  leader.crash();
  EXPECT_TRUE(read_rows({.scans = {{"a", "z"}}, .known_point = point}).value().is_partial_restore);
  acquire_lease(follower);
  EXPECT_EQ(follower.store->get_administration().get_restore_state().backup_id, 7);
}

TEST_P(LeaseContract, UnknownCommandIsRefused) {
  Result<void> result;
  leader.execute_task([&] { result = leader.store->get_administration().execute_command("\xff"); });
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::invalid_argument);
}

}  // namespace
}  // namespace tillerkv::contract
