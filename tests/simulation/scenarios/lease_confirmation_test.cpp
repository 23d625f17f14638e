// An engine notices by itself that its owner lease may have ended.
#include "tests/simulation/scenarios/owner_lease_fixture.h"

namespace tillerkv::simulation {
namespace {

using LeaseConfirmationTest = OwnerLeaseFixture;

TEST_F(LeaseConfirmationTest, IsolatedEngineIsUnconfirmedBeforeItsTakeover) {
  start_nodes();
  const Engine& isolated = start_engine(get_follower());
  const Engine& survivor = start_engine(get_follower());
  const Session session = claim_actor(isolated, "actor");
  Future<void> unconfirmed = isolated.lease.wait_until_unconfirmed();
  run_for(4 * kTtl);
  EXPECT_FALSE(unconfirmed.await_ready());
  EXPECT_TRUE(isolated.lease.is_confirmed());
  EXPECT_TRUE(is_success(wait_for(session.get_cached_snapshot())));

  get_network().set_isolated(isolated.host->get_address(), true);
  EXPECT_TRUE(is_success(wait_for(std::move(unconfirmed))));
  EXPECT_FALSE(isolated.lease.is_confirmed());
  EXPECT_EQ(get_result_name(wait_for(session.get_cached_snapshot())), "unavailable");
  wait_until([&] { return count_live_leases(survivor) == 1; }, kTtl);
  get_network().heal_partitions();
}

TEST_F(LeaseConfirmationTest, LeaseIsConfirmedAgainAfterAnOutage) {
  start_nodes();
  const Engine& engine = start_engine(get_follower());
  for (Machine& table : get_cluster().get_tables()) get_cluster().kill_process(table);
  EXPECT_TRUE(is_success(wait_for(engine.lease.wait_until_unconfirmed({.timeout = kTtl + 10ms}))));
  for (Machine& table : get_cluster().get_tables()) get_cluster().start_process(table);
  wait_until([&] { return engine.lease.is_confirmed(); });

  Future<void> unconfirmed = engine.lease.wait_until_unconfirmed();
  require_value(wait_for(engine.lease.close()));
  EXPECT_TRUE(unconfirmed.await_ready());
  EXPECT_FALSE(engine.lease.is_confirmed());
}

// The engine's watch of the lease's row stalls, while its renewals reach the leader.
class StalledLeaseWatchTest : public OwnerLeaseFixture {
 protected:
  void SetUp() override {
    OwnerLeaseFixture::SetUp();
    start_nodes();
  }

  void stall_watches(const Machine& node) {
    for (const Machine& table : get_cluster().get_tables()) {
      get_network().set_partitioned(node.address, table.address, true);
    }
  }
};

TEST_F(StalledLeaseWatchTest, ExpiredLeaseIsNotConfirmedAgain) {
  const Engine& paused = start_engine(get_follower());
  const Engine& survivor = start_engine(get_leader());
  const Session session = claim_actor(paused, "actor");
  paused.host->set_paused(true);
  stall_watches(get_follower());
  wait_until([&] { return count_live_leases(survivor) == 1; });
  paused.host->set_paused(false);
  for (Duration elapsed{}; elapsed < kTtl; elapsed += 1ms) {
    run_for(1ms);
    ASSERT_FALSE(paused.lease.is_confirmed()) << "after " << to_milliseconds(elapsed) << " ms";
  }
  EXPECT_FALSE(wait_for(session.get_cached_snapshot()));
  get_network().heal_partitions();
}

TEST_F(StalledLeaseWatchTest, RevokedLeaseIsUnconfirmedWithinItsTtl) {
  const Engine& revoked = start_engine(get_follower());
  const Engine& survivor = start_engine(get_leader());
  stall_watches(get_follower());
  require_value(wait_for(survivor.database.revoke_lease(revoked.lease.get_id())));
  run_for(kTtl);
  EXPECT_FALSE(revoked.lease.is_confirmed());
  get_network().heal_partitions();
}

}  // namespace
}  // namespace tillerkv::simulation
