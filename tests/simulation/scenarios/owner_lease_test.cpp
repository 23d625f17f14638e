// Owner leases (I16), through the C++ client.
#include <gtest/gtest-spi.h>

#include "tests/simulation/scenarios/owner_lease_fixture.h"
#include "tests/support/simulated_loop.h"

namespace tillerkv::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using OwnerLeaseTest = OwnerLeaseFixture;

TEST_F(OwnerLeaseTest, SurvivorsServeActorsWithinSecondAfterLeaderAndItsEnginePause) {
  start_nodes(5);
  Engine& victim = start_engine(get_leader());
  const std::array survivors{&start_engine(get_follower(0)), &start_engine(get_follower(1))};
  const std::vector<std::string> client_ids = make_client_ids(5000);
  const std::vector<SessionResult> old_sessions = read_elements(start_claims(victim, client_ids));
  const Stream<LeaseRecord> changes = survivors[0]->database.watch_leases();
  ASSERT_EQ(read_elements(changes).size(), 3U);

  const Duration fault_time = get_time();
  get_leader().host->set_paused(true);
  victim.host->set_paused(true);
  EXPECT_THAT(require_value(wait_for(changes.read_batch())),
              ElementsAre(LeaseRecord{victim.lease.get_id(), "engine-0", "value", false}));
  EXPECT_GE(get_time() - fault_time, kTtl * 4 / 5);
  std::vector<Stream<SessionResult>> claims;
  for (const std::uint32_t index : {0, 1}) {
    const ListSessionsOptions share{.part_index = index, .part_count = 2};
    const auto share_ids =
        require_value(wait_for(survivors[index]->database.list_sessions(victim.lease.get_id(), share)));
    EXPECT_NEAR(static_cast<double>(share_ids.size()), 2500, 250);
    claims.push_back(start_claims(*survivors[index], share_ids));
  }
  std::map<std::string, Session> sessions;
  for (const Stream<SessionResult>& results : claims) {
    for (const SessionResult& result : read_elements(results))
      sessions.emplace(result.client_id, require_value(result.session));
  }

  EXPECT_LT(get_time() - fault_time, 1s);
  EXPECT_EQ(sessions.size(), client_ids.size());
  EXPECT_EQ(require_value(wait_for(survivors[0]->database.list_leases())).size(), 2U);
  victim.host->set_paused(false);
  EXPECT_EQ(get_result_name(wait_for(start_increment(*old_sessions[0].session))), "session_fenced");
  EXPECT_EQ(get_result_name(wait_for(start_claim(victim, client_ids[0]))), "lease_ended");
}

TEST_F(OwnerLeaseTest, UnnotifiedEngineCommitsNothingAndReleasesNothingAfterEndOfItsLease) {
  start_nodes();
  const Engine& engine = start_engine(get_follower());
  const Engine& other = start_engine(get_leader());
  const Session committing = claim_actor(engine, "first");
  const Session closing = claim_actor(engine, "second");
  intercept_frames(FrameAction::postpone,
                   [](const SimulatedFrame& frame) { return frame.get_type() == proto::Message::kWatchReply; });

  require_value(wait_for(other.database.revoke_lease(engine.lease.get_id())));

  EXPECT_EQ(get_result_name(wait_for(start_increment(committing))), "session_fenced");
  require_value(wait_for(closing.close()));
  EXPECT_EQ(list_sessions(other, engine).size(), 2U);
}

TEST_F(OwnerLeaseTest, ClaimThatLandsAfterItsTimeoutIsReleased) {
  start_nodes();
  const Engine& engine = start_engine(get_follower());
  intercept_frames(FrameAction::postpone, has_records);
  const Result<Session> claim =
      wait_for(engine.database.open_session("actor", {.timeout = 20ms, .lease = engine.lease}));
  ASSERT_EQ(get_result_name(claim), "unknown_outcome");

  release_frames();
  run_for(1s);

  EXPECT_EQ(list_sessions(engine, engine).size(), 0U);
  EXPECT_EQ(claim_actor(engine, "actor").get_generation(), 2U);
}

TEST_F(OwnerLeaseTest, DelayedOpeningEndsNoLaterLeaseOfItsName) {
  start_nodes();
  proto::Message delayed_opening;
  proto::CommitRequest& request = *delayed_opening.mutable_commit_request();
  request.set_kind(proto::CommitRequest::OPEN_LEASE);
  request.set_snapshot_version(expect_commit());
  request.mutable_ownership()->set_token(1);
  request.mutable_ownership()->set_ttl_ms(60'000);
  const Engine& engine = start_engine(get_follower());
  request.mutable_ownership()->set_name(engine.lease.get_name());

  require_value(wait_for(send_request(get_follower(), delayed_opening)));

  const std::vector<LeaseRecord> expected{{engine.lease.get_id(), engine.lease.get_name(), "value", true}};
  EXPECT_EQ(require_value(wait_for(engine.database.list_leases())), expected);
}

TEST_F(OwnerLeaseTest, LeaseOutlivesLongDelayOfItsReply) {
  start_nodes();
  const Engine& engine = start_engine(get_follower());
  intercept_frames(FrameAction::postpone, [](const SimulatedFrame& frame) {
    return frame.target_address.starts_with("engine") && !frame.decode_message().commit_reply().lease_row().empty();
  });
  Future<OwnerLease> opening = engine.database.open_lease("second", {.ttl = kTtl});
  run_for(3 * kTtl);
  ASSERT_FALSE(opening.await_ready());
  release_frames();

  EXPECT_TRUE(is_success(wait_for(std::move(opening))));
  EXPECT_EQ(count_live_leases(engine), 2);
}

TEST_F(OwnerLeaseTest, HealthyLeasesOutliveFaultsOfStore) {
  start_nodes(5);
  const Engine& reader = start_engine(get_leader());
  const Session session = claim_actor(reader, "actor");
  for (int index = 0; index < 20; ++index) start_engine(get_cluster().get_nodes()[index % 5]);
  const auto pause_machines = [&](const std::vector<Machine*>& machines, Duration duration) {
    for (Machine* machine : machines) machine->host->set_paused(true);
    run_for(duration);
    for (Machine* machine : machines) machine->host->set_paused(false);
    run_for(4s);
    EXPECT_EQ(count_live_leases(reader), 21) << "after " << machines.size() << " paused machines";
  };
  run_for(4s);

  pause_machines({&get_follower(0), &get_follower(1)}, 2s);
  pause_machines({&get_leader(), &get_follower(0)}, 2s);
  pause_machines({&get_follower(0), &get_follower(1), &get_follower(2), &get_follower(3)}, 2s);
  pause_machines({&get_table(0), &get_table(1)}, 2s);
  pause_machines(get_cluster().get_machines(), 450ms);
  for (Machine* machine : get_cluster().get_machines()) get_cluster().cut_power(*machine);
  run_for(5s);
  for (Machine* machine : get_cluster().get_machines()) get_cluster().start_process(*machine);
  run_for(10s);

  EXPECT_EQ(count_live_leases(reader), 21);
  EXPECT_TRUE(is_success(wait_for(start_increment(session))));
}

TEST_F(OwnerLeaseTest, HealthyLeasesOutlivePartitionOfLeaderWithAnotherNode) {
  start_nodes(5);
  const Engine& reader = start_engine(get_leader());
  for (int index = 0; index < 20; ++index) start_engine(get_cluster().get_nodes()[index % 5]);
  for (int index = 0; index < 3; ++index) {
    run_for(4s);
    partition_machines({&get_leader(), &get_follower(index)});
    run_for(3s);
    get_network().heal_partitions();
    ASSERT_EQ(count_live_leases(reader), 21);
  }
}

TEST_F(OwnerLeaseTest, LeaseBehindLoadBalancerOutlivesPartitionOfItsNode) {
  start_nodes();
  const Engine& reader = start_engine(get_leader());
  std::vector<std::string> backends;
  get_network().set_isolated("firewall:1", true);
  get_network().set_address_resolver([&, count = 0U](const std::string& source, const std::string& target) mutable {
    if (source != "remote:1") return target;
    return target == "balancer:1" ? backends[count++ % backends.size()] : "firewall:1";
  });
  SimulatedHost host(get_network(), "remote:1");
  Machine& node = get_follower();
  backends = {node.address};
  const Database database =
      require_value(create_database(host.create_loop("client"), "balancer:1", {}, &host.create_loop("renew")));
  const OwnerLease lease = require_value(wait_for(database.open_lease("remote", {.ttl = kTtl})));
  run_for(4s);

  // The load balancer does not notice the partition.
  backends.push_back(get_leader().address);
  partition_machines({&node});
  run_for(3s);

  EXPECT_EQ(count_live_leases(reader), 2);
  database.close();
  run_for(100ms);
  get_network().set_address_resolver(nullptr);
}

TEST_F(OwnerLeaseTest, FastClockOfLeaderEndsOnlyDeadEnginesLease) {
  start_nodes();
  const Engine& reader = start_engine(get_follower());
  const Engine& dead = start_engine(get_follower());
  const std::uint64_t epoch = get_monitor().get_leader_epoch();
  get_leader().host->set_clock_rate(3);
  run_for(4s);
  const Engine& paused = start_engine(get_follower());

  dead.host->set_paused(true);
  paused.host->set_paused(true);
  run_for(kTtl * 3 / 5);
  paused.host->set_paused(false);
  run_for(2 * kTtl);

  EXPECT_EQ(count_live_leases(reader), 2);
  EXPECT_EQ(get_monitor().get_leader_epoch(), epoch);
  get_leader().host->set_clock_rate(1);
}

TEST_F(OwnerLeaseTest, RenewedLeaseOutlastsFastClocksOfMostNodes) {
  start_nodes();
  const Engine& reader = start_engine(get_follower());
  for (Machine& node : get_cluster().get_nodes()) node.host->set_clock_rate(3);
  run_for(4s);
  const Engine& paused = start_engine(get_follower());
  ASSERT_EQ(count_live_leases(reader), 2);

  paused.host->set_paused(true);
  run_for(kTtl * 3 / 5);
  paused.host->set_paused(false);
  run_for(2 * kTtl);

  const auto live_count = count_live_leases(reader);
  EXPECT_EQ(live_count, 2);
  for (Machine& node : get_cluster().get_nodes()) node.host->set_clock_rate(1);
}

TEST_F(OwnerLeaseTest, FastClocksOfAllServersEndOnlyDeadEnginesLease) {
  start_nodes();
  const Engine& paused = start_engine(get_follower());
  const Engine& dead = start_engine(get_follower());
  // After a step to a rate of 5, a TTL would pass before the next renewal could reveal the rate.
  for (const double rate : {4, 8}) {
    for (Machine* machine : get_cluster().get_machines()) machine->host->set_clock_rate(rate);
    run_for(4s);
  }

  dead.host->set_paused(true);
  paused.host->set_paused(true);
  run_for(kTtl * 3 / 5);
  paused.host->set_paused(false);
  run_for(2 * kTtl);

  EXPECT_EQ(count_live_leases(paused), 1);
  EXPECT_TRUE(is_success(wait_for(start_claim(paused, "actor"))));
  for (Machine* machine : get_cluster().get_machines()) machine->host->set_clock_rate(1);
}

TEST_F(OwnerLeaseTest, LeaderThatHearsFewNodesEndsNoLease) {
  start_nodes(5);
  const Engine& engine = start_engine(get_follower());
  run_for(4s);

  intercept_frames(FrameAction::postpone, [leader = get_leader().address](const SimulatedFrame& frame) {
    const auto type = frame.get_type();
    return frame.target_address == leader && frame.source_address != leader &&
           (type == proto::Message::kCommitRequest || type == proto::Message::kPeerReport ||
            type == proto::Message::kNodeHeartbeat);
  });
  run_for(2s);
  release_frames();
  run_for(4s);

  EXPECT_EQ(count_live_leases(engine), 1);
}

TEST_F(OwnerLeaseTest, LeaseExpiresWhileMostNodesReachLeaderIndirectly) {
  start_nodes(5);
  const Engine& reader = start_engine(get_leader());
  // Each node reaches at most one other, and then none.
  for (const int distance : {2, 1}) {
    const Engine& dead = start_engine(get_follower());
    auto& nodes = get_cluster().get_nodes();
    for (int index = 0; index < 5; ++index) {
      get_network().set_blocked(nodes[index].address, nodes[(index + distance) % 5].address, true);
      if (index % 2 == 0) get_network().set_blocked(nodes[index].address, nodes[(index + 1) % 5].address, true);
    }
    run_for(10s);
    ASSERT_EQ(count_live_leases(reader), 2);

    dead.host->set_paused(true);
    run_for(10s);

    ASSERT_EQ(count_live_leases(reader), 1);
  }
}

TEST_F(OwnerLeaseTest, OnlyDeadEngineLosesLeaseWhileLeadersChangeWithinTtl) {
  start_nodes(5);
  const Engine& reader = start_engine(get_follower());
  const Engine& dead = start_engine(get_follower());
  require_value(wait_for(reader.database.open_lease("healthy", {.ttl = 4s})));
  require_value(wait_for(dead.database.open_lease("dead", {.ttl = 4s})));
  run_for(4s);

  dead.host->set_paused(true);
  for (int count = 0; count < 3; ++count) {
    Machine& leader = get_leader();
    get_cluster().kill_process(leader);
    get_cluster().start_process(leader);
    run_for(2s);
  }

  EXPECT_EQ(count_live_leases(reader), 2);
}

TEST_F(OwnerLeaseTest, LeaseExpiresUnderShortLivedLeaders) {
  start_nodes(5);
  const Engine& reader = start_engine(get_follower());
  const Engine& dead = start_engine(get_follower());
  require_value(wait_for(dead.database.open_lease("dead", {.ttl = 4s})));
  run_for(4s);

  dead.host->set_paused(true);
  for (int count = 0; count < 10; ++count) {
    Machine& leader = get_leader();
    get_cluster().kill_process(leader);
    get_cluster().start_process(leader);
    run_for(1200ms);
  }

  const std::ptrdiff_t live_lease_count = count_live_leases(reader);
  EXPECT_EQ(live_lease_count, 1);
  run_for(5s);
  EXPECT_EQ(count_live_leases(reader), 1);
}

TEST_F(OwnerLeaseTest, RenewalThatLeaderNeverAnnouncedOutlivesIt) {
  start_nodes(5);
  const Engine& reader = start_engine(get_follower());
  const Engine& paused = start_engine(get_follower());
  run_for(4s);
  const OwnerLease lease = require_value(wait_for(paused.database.open_lease("paused", {.ttl = 5s})));
  // The lease of 500 ms would make the engine renew more often.
  require_value(wait_for(paused.lease.close()));
  run_for(1500ms);
  const auto replace_leader = [&] {
    Machine& leader = get_leader();
    get_cluster().kill_process(leader);
    get_cluster().start_process(leader);
  };
  paused.host->set_paused(true);
  run_for(2s);
  replace_leader();
  run_for(2500ms);
  ASSERT_EQ(count_live_leases(reader), 2);

  bool is_confirmed = false;
  intercept_frames(FrameAction::postpone, [&, leader = get_leader().address](const SimulatedFrame& frame) {
    is_confirmed |=
        frame.target_address == paused.host->get_address() && frame.get_type() == proto::Message::kCommitReply;
    return frame.source_address == leader && frame.get_type() == proto::Message::kAnnouncement;
  });
  paused.host->set_paused(false);
  wait_until([&] { return is_confirmed; });
  run_for(20ms);
  paused.host->set_paused(true);
  replace_leader();
  run_for(50ms);
  release_frames();
  run_for(3s);

  EXPECT_EQ(count_live_leases(reader), 2);
}

TEST_F(OwnerLeaseTest, LeaseEventIsPromptWhileTableServerIsPaused) {
  start_nodes();
  const Engine& reader = start_engine(get_follower());
  Duration max_delay{};
  for (const Machine& table : get_cluster().get_tables()) {
    const Engine& revoked = start_engine(get_follower());
    const Stream<LeaseRecord> changes = reader.database.watch_leases();
    ASSERT_EQ(read_elements(changes).size(), 2U);
    run_for(10s);

    table.host->set_paused(true);
    require_value(wait_for(reader.database.revoke_lease(revoked.lease.get_id())));
    const Duration end_time = get_time();
    EXPECT_EQ(require_value(wait_for(changes.read_batch())).at(0).id, revoked.lease.get_id());
    max_delay = std::max(max_delay, get_time() - end_time);
    table.host->set_paused(false);
    changes.close();
  }

  EXPECT_LT(to_milliseconds(max_delay), 100);
}

TEST_F(OwnerLeaseTest, LeaseOutlivesLongTaskOnClientThread) {
  start_nodes(5);
  const Engine& engine = start_engine(get_leader());
  const Session session = claim_actor(engine, "actor");
  run_for(4s);

  engine.host->get_loops().front()->stall_for(6 * kTtl);
  run_for(kTtl);
  get_cluster().kill_process(get_leader());
  run_for(6 * kTtl);

  EXPECT_TRUE(is_success(wait_for(start_increment(session))));
}

TEST_F(OwnerLeaseTest, ColdLeaderEndsLeaseOfDeadEngine) {
  start_nodes();
  const Engine& dead = start_engine(get_follower());
  const Engine& reader = start_engine(get_follower());
  const Session session = claim_actor(dead, "actor");
  dead.host->set_paused(true);
  get_cluster().get_node_options().leader.replay_tail_bytes = 0;

  for (Machine& node : get_cluster().get_nodes()) get_cluster().kill_process(node);
  for (Machine& node : get_cluster().get_nodes()) get_cluster().start_process(node);
  run_for(5s);

  EXPECT_EQ(count_live_leases(reader), 1);
  EXPECT_THAT(list_sessions(reader, dead), ElementsAre("actor"));
}

TEST_F(OwnerLeaseTest, ManualLeaseEndsWhenCallsStop) {
  start_nodes();
  const Engine& engine = start_engine(get_follower(), LeaseRenewal::manual);
  const Session session = claim_actor(engine, "actor");
  Future<void> fence = session.wait_until_fenced();
  for (int count = 0; count < 30; ++count, run_for(kTtl / 3)) ASSERT_TRUE(is_success(engine.lease.renew()));

  EXPECT_TRUE(is_success(wait_for(engine.lease.wait_until_ended({.timeout = 2 * kTtl}))));

  EXPECT_TRUE(is_success(wait_for(std::move(fence))));
  EXPECT_EQ(get_result_name(engine.lease.renew()), "lease_ended");
}

TEST_F(OwnerLeaseTest, ManualLeaseEndsWhileItsConfirmationsAreLate) {
  start_nodes();
  const Engine& reader = start_engine(get_follower());
  const Engine& engine = start_engine(get_follower(), LeaseRenewal::manual);
  intercept_frames(FrameAction::postpone, [&](const SimulatedFrame& frame) {
    return frame.target_address == engine.host->get_address() && frame.get_type() == proto::Message::kCommitReply;
  });
  for (int count = 0; count < 30; ++count, run_for(kTtl / 3)) ASSERT_TRUE(is_success(engine.lease.renew()));
  ASSERT_EQ(count_live_leases(reader), 2);

  run_for(3 * kTtl);

  EXPECT_EQ(count_live_leases(reader), 1);
  release_frames();
}

TEST_F(OwnerLeaseTest, ManualLeaseLastsWhileCloseWaitsForCalls) {
  start_nodes();
  run_for(4s);
  for (const bool closes_only_lease : {true, false}) {
    const Engine& engine = start_engine(get_follower(), LeaseRenewal::manual);
    const Session session = claim_actor(engine, closes_only_lease ? "first" : "second");
    Future<void> call = session.run([&](Transaction& transaction) -> Future<void> {
      std::ignore = co_await engine.database.sleep_for(4 * kTtl);
      co_return transaction.add("count", 1);
    });

    require_value(wait_for(closes_only_lease ? engine.lease.close() : engine.database.finish_calls()));

    EXPECT_TRUE(is_success(wait_for(std::move(call))));
  }
}

TEST_F(OwnerLeaseTest, WatchReportsEveryChangeAcrossFailover) {
  start_nodes();
  const Engine& engine = start_engine(get_leader());
  const Stream<LeaseRecord> changes = engine.database.watch_leases();
  ASSERT_EQ(read_elements(changes).size(), 1U);
  std::vector<LeaseRecord> expected;

  for (int index = 0; index < 6; ++index) {
    if (index == 3) get_cluster().kill_process(get_leader());
    const OwnerLease lease = require_value(wait_for(engine.database.open_lease("brief")));
    require_value(wait_for(lease.close()));
    for (const bool is_live : {true, false}) expected.push_back({lease.get_id(), "brief", "", is_live});
  }

  EXPECT_EQ(read_elements(changes), expected);
}

class SessionEventTest : public OwnerLeaseFixture {
 protected:
  std::vector<std::string> read_events(const Stream<SessionEvent>& events) {
    std::vector<std::string> texts;
    for (const SessionEvent& event : read_elements(events)) {
      texts.push_back(event.session.get_client_id() +
                      (event.kind == SessionEvent::Kind::fenced ? " fenced" : " written"));
    }
    std::ranges::sort(texts);
    return texts;
  }
};

TEST_F(SessionEventTest, ReportsWritesOfOtherClientsOnce) {
  start_nodes();
  const Engine& engine = start_engine(get_follower());
  const Session session = claim_actor(engine, "actor");
  const Stream<SessionEvent> events = engine.database.read_session_events();
  // The session's own writes arrive both before and after their replies.
  require_value(wait_for(start_increment(session)));
  intercept_frames(FrameAction::postpone, [](const SimulatedFrame& frame) {
    return frame.target_address.starts_with("engine") && frame.get_type() == proto::Message::kCommitReply;
  });
  Future<void> own_write = start_increment(session);
  run_for(30ms);
  release_frames();
  require_value(wait_for(std::move(own_write)));
  EXPECT_THAT(read_events(events), IsEmpty());

  for (const char* key : {"actor/mail", "actor/gift", "other"})
    require_value(wait_for(set_value(engine.database, key, "")));
  run_for(100ms);

  EXPECT_THAT(read_events(events), ElementsAre("actor written"));
}

// The parameter is the number of table servers that the engine's node still reaches.
class IsolatedNodeEventTest : public SessionEventTest, public testing::WithParamInterface<int> {};

TEST_P(IsolatedNodeEventTest, IdleEngineThatHasReturnedToItsNodeGetsWrittenEvent) {
  start_nodes();
  Machine& node = get_follower();
  const Engine& engine = start_engine(node);
  const Session session = claim_actor(engine, "actor");
  const Stream<SessionEvent> events = engine.database.read_session_events();
  get_cluster().kill_process(node);
  run_for(500ms);
  get_cluster().start_process(node);
  run_for(10s);
  read_events(events);

  GetParam() == 0 ? partition_machines({&node}) : partition_machines({&node, &get_table(0)});
  run_for(1s);
  require_value(wait_for(set_value(connect_client(get_leader()), "actor/mail", "")));
  run_for(4s);

  EXPECT_THAT(read_events(events), ElementsAre("actor written"));
}

INSTANTIATE_TEST_SUITE_P(ReachedTables, IsolatedNodeEventTest, testing::Values(0, 1));

TEST_F(SessionEventTest, IdleEngineLeavesNodeThatReachesNoShardReplica) {
  start_nodes();
  Machine& node = get_follower();
  const Engine& engine = start_engine(node);
  const Session session = claim_actor(engine, "actor");
  const Stream<SessionEvent> events = engine.database.read_session_events();
  get_cluster().kill_process(node);
  run_for(500ms);
  get_cluster().start_process(node);
  run_for(10s);
  read_events(events);

  intercept_frames(FrameAction::hold, [&](const SimulatedFrame& frame) {
    return frame.target_address == node.address && frame.source_address.starts_with("table") &&
           frame.service != Service::log;
  });
  run_for(1s);
  require_value(wait_for(set_value(connect_client(get_leader()), "actor/mail", "")));
  run_for(6s);

  EXPECT_THAT(read_events(events), ElementsAre("actor written"));
  release_frames();
}

TEST_F(SessionEventTest, ReportsEveryCauseOfFenceOfIdleSession) {
  start_nodes();
  const Engine& engine = start_engine(get_follower());
  const Engine& other = start_engine(get_leader());
  std::vector<Session> sessions{require_value(wait_for(engine.database.open_session("unowned")))};
  for (const char* client_id : {"early", "moved", "reopened", "kept", "closed"})
    sessions.push_back(claim_actor(engine, client_id));
  require_value(wait_for(sessions.back().close()));
  sessions.push_back(claim_actor(other, "early", engine.lease.get_id()));
  const Stream<SessionEvent> events = engine.database.read_session_events();
  EXPECT_THAT(read_events(events), ElementsAre("early fenced"));

  sessions.push_back(claim_actor(other, "moved", engine.lease.get_id()));
  for (const char* client_id : {"reopened", "unowned"}) require_value(wait_for(other.database.open_session(client_id)));
  EXPECT_THAT(read_events(events), ElementsAre("moved fenced", "reopened fenced", "unowned fenced"));

  require_value(wait_for(other.database.revoke_lease(engine.lease.get_id())));
  EXPECT_THAT(read_events(events), ElementsAre("kept fenced"));
}

using ActivationTest = OwnerLeaseFixture;

TEST_F(ActivationTest, CommitsAndSingleOpeningOvertakeBulkOpenings) {
  start_nodes();
  const Engine& engine = start_engine(get_follower());
  const Session session = claim_actor(engine, "active");
  // The openings keep all the credits that they can get.
  intercept_frames(FrameAction::postpone, [leader = get_leader().address](const SimulatedFrame& frame) {
    return frame.target_address == leader && frame.get_type() == proto::Message::kCommitRequest &&
           frame.decode_message().commit_request().client_id().starts_with("actor-");
  });
  const Stream<SessionResult> results = start_claims(engine, make_client_ids(10'000));
  run_for(20ms);

  const Duration start_time = get_time();
  EXPECT_TRUE(is_success(wait_for(start_increment(session))));
  EXPECT_TRUE(is_success(wait_for(start_claim(engine, "player"))));

  EXPECT_LT(get_time() - start_time, 20ms);
  release_frames();
  EXPECT_EQ(read_elements(results).size(), 10'000U);
}

TEST_F(ActivationTest, OpeningFinishesIfItsSharedRangeResumesMeanwhile) {
  start_nodes();
  Machine& node = get_follower();
  const Engine& engine = start_engine(node);
  const Session session = claim_actor(engine, "actor");
  intercept_frames(FrameAction::postpone, [](const SimulatedFrame& frame) {
    return frame.target_address.starts_with("engine") && (frame.get_type() == proto::Message::kSubscriptionReply ||
                                                          frame.decode_message().commit_reply().first_sequence() != 0);
  });
  get_cluster().kill_process(node);
  run_for(50ms);
  require_value(wait_for(set_value(engine.database, "other", "")));
  Future<Session> opening = engine.database.open_session("observer", {.cache_ranges = make_ranges("actor")});
  run_for(10ms);

  release_frames();
  run_for(500ms);

  EXPECT_TRUE(opening.await_ready());
}

TEST_F(ActivationTest, ClosedStreamReleasesUnreadSessions) {
  start_nodes();
  const Engine& engine = start_engine(get_follower());
  const Stream<SessionResult> results = start_claims(engine, make_client_ids(5000));
  const std::vector<SessionResult> read = require_value(wait_for(results.read_batch()));

  results.close();
  run_for(2s);

  EXPECT_EQ(list_sessions(engine, engine).size(), read.size());
}

TEST_F(ActivationTest, EveryRequestGetsResultByTimeout) {
  start_nodes();
  const Engine& engine = start_engine(get_follower());
  std::vector<SessionRequest> requests{{""}};
  for (const std::string& client_id : make_client_ids(5000)) requests.push_back({client_id});
  get_network().set_isolated(engine.host->get_address(), true);

  const std::vector<SessionResult> results = read_elements(engine.database.open_sessions(requests, {.timeout = 100ms}));

  ASSERT_EQ(results.size(), requests.size());
  EXPECT_EQ(get_result_name(results.front().session), "invalid_argument");
  EXPECT_TRUE(results.back().session.error().is_retryable);
}

}  // namespace
}  // namespace tillerkv::simulation
