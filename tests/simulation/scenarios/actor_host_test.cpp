// The ownership of actors across hosts: H1, H2 and H6 to H9.
#include "tests/simulation/scenarios/actor_host_fixture.h"

namespace tillerkv::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

using ActorHostTest = ActorHostFixture;

TEST_F(ActorHostTest, HostsShareAllGroupsAndNameEachOtherAsOwners) {
  Engine& first = start_engine("first");
  EXPECT_EQ(first.host.get_statistics().group_count, 16'384U);
  Engine& second = start_engine("second");
  run_for(50ms);
  const auto hosts = require_value(wait_for(first.database.list_actor_hosts(kSet)));
  ASSERT_EQ(hosts.size(), 2U);
  EXPECT_EQ(hosts[1].lease, (LeaseRecord{second.host.get_lease().id, "second", "address", true}));
  EXPECT_EQ(hosts[0].group_count + hosts[1].group_count, 16'384U);
  EXPECT_NEAR(hosts[1].group_count, 8192, 400);

  const std::string actor_id = find_actor(first, second);
  const Result<std::string> refused = wait_for(append_text(first, actor_id, "a"));
  ASSERT_EQ(get_result_name(refused), "not_owner");
  EXPECT_EQ(*refused.error().owner, second.host.get_lease());
  EXPECT_EQ(first.host.get_statistics().active_actor_count, 0U);
  EXPECT_EQ(wait_for(append_text(second, actor_id, "b")), "b");
  EXPECT_THAT(require_value(wait_for(first.database.list_leases())), IsEmpty());
}

TEST_F(ActorHostTest, SurvivorServesActorsOneTtlAfterCrashAndRemovesTheLease) {
  Engine& survivor = start_engine("survivor");
  Engine& victim = start_engine("victim");
  const std::string actor_id = find_actor(victim, victim);
  require_value(wait_for(append_text(victim, actor_id, "a")));
  victim.machine->crash(CrashMode::silent);
  const Duration crash_time = get_time();
  while (get_result_name(wait_for(append_text(survivor, actor_id, "b"))) == "not_owner") run_for(5ms);
  EXPECT_LT(get_time() - crash_time, kTtl + 200ms);
  EXPECT_EQ(read_log(actor_id), "ab");
  run_for(500ms);
  EXPECT_THAT(require_value(wait_for(survivor.database.list_sessions(victim.host.get_lease().id))), IsEmpty());
}

TEST_F(ActorHostTest, PausedHostCommitsNothingAfterItsTakeover) {
  Engine& survivor = start_engine("survivor");
  Engine& paused = start_engine("paused");
  const std::string actor_id = find_actor(paused, paused);
  require_value(wait_for(append_text(paused, actor_id, "a")));
  run_for(50ms);
  const Stream<ActorHostEvent> events = paused.host.read_events();
  read_events(events);
  paused.machine->set_paused(true);
  run_for(2 * kTtl);
  require_value(wait_for(append_text(survivor, actor_id, "b")));

  // It has noticed nothing yet. A blind write conflicts with no row of the actor.
  Future<void> stale = paused.host.run(actor_id, [&](Transaction& transaction) -> Future<void> {
    co_return transaction.set(make_log_key(actor_id), "stale");
  });
  EXPECT_EQ(get_result_name(wait_for(paused.host.get_cached_snapshot(actor_id))), "unavailable");
  paused.machine->set_paused(false);
  EXPECT_EQ(get_result_name(wait_for(std::move(stale))), "not_owner");
  EXPECT_EQ(read_log(actor_id), "ab");
  EXPECT_THAT(read_events(events),
              testing::IsSupersetOf<ActorHostEvent>({{EventKind::ended, ""}, {EventKind::deactivated, actor_id}}));
}

TEST_F(ActorHostTest, ClaimFencesDelayedBlindWriteOfLiveHost) {
  Engine& old_owner = start_engine("old");
  std::vector<Future<void>> calls;
  run_for(50ms);
  hold_commits(old_owner);
  for (int number = 0; number < 8; ++number) {
    const std::string actor_id = std::to_string(number);
    calls.push_back(old_owner.host.run(actor_id, [actor_id](Transaction& transaction) -> Future<void> {
      co_return transaction.set(make_log_key(actor_id), "old");
    }));
  }
  Engine& new_owner = start_engine("new");
  const std::string actor_id = find_actor(new_owner, new_owner);
  ASSERT_LT(std::stoi(actor_id), 8);
  release_frames();
  const Result<void> result = wait_for(std::move(calls[std::stoi(actor_id)]));
  EXPECT_EQ(get_result_name(result), "not_owner");
  EXPECT_EQ(read_log(actor_id), "");
  for (Future<void>& call : calls) {
    if (&call != &calls[std::stoi(actor_id)]) std::ignore = wait_for(std::move(call));
  }
}

TEST_F(ActorHostTest, CloseMovesBusyActorWithoutLosingOrRepeatingACall) {
  Engine& staying = start_engine("staying");
  Engine& leaving = start_engine("leaving");
  run_for(1s);
  const std::string actor_id = find_actor(leaving, leaving);
  Future<void> closing = leaving.host.close();
  std::vector<Future<std::string>> calls;
  while (!closing.await_ready()) {
    calls.push_back(append_text(leaving, actor_id, fmt::format("{},", calls.size())));
    run_for(200us);
  }
  EXPECT_TRUE(is_success(closing.await_resume()));
  std::string expected_log;
  for (std::size_t index = 0; index < calls.size(); ++index) {
    const std::string text = fmt::format("{},", index);
    Result<std::string> log = wait_for(std::move(calls[index]));
    if (!log) {
      EXPECT_THAT(get_result_name(log), testing::AnyOf("not_owner", "closed"));
      log = wait_for(append_text(staying, actor_id, text));
    }
    EXPECT_EQ(log, expected_log += text);
  }
  EXPECT_EQ(staying.host.get_statistics().group_count, 16'384U);
  EXPECT_EQ(get_result_name(wait_for(append_text(leaving, actor_id, "late"))), "closed");
  EXPECT_THAT(require_value(wait_for(staying.database.list_sessions(leaving.host.get_lease().id))), IsEmpty());
}

TEST_F(ActorHostTest, LastHostDrainsAtOnceAndKeepsServing) {
  Engine& engine = start_engine("only");
  EXPECT_TRUE(is_success(wait_for(engine.host.drain(100ms))));
  EXPECT_EQ(wait_for(append_text(engine, "1", "a")), "a");
  EXPECT_TRUE(require_value(wait_for(engine.database.list_actor_hosts(kSet))).at(0).is_draining);
}

TEST_F(ActorHostTest, CallsContinueInOrderThroughLeaderFailure) {
  Engine& engine = start_engine("engine");
  std::vector<Future<std::string>> calls;
  for (char letter = 'a'; letter <= 'z'; ++letter) {
    calls.push_back(append_text(engine, "1", std::string(1, letter)));
    if (letter == 'm') get_cluster().kill_process(get_leader());
    run_for(300us);
  }
  for (Future<std::string>& call : calls) EXPECT_TRUE(is_success(wait_for(std::move(call))));
  EXPECT_EQ(read_log("1"), "abcdefghijklmnopqrstuvwxyz");
}

TEST_F(ActorHostTest, ClearedDirectoryIsClaimedAgain) {
  Engine& engine = start_engine("engine");
  require_value(wait_for(append_text(engine, "1", "a")));
  require_value(wait_for(connect_client(get_leader()).run([](Transaction& transaction) -> Future<void> {
    co_return transaction.clear_range("", "\xff");
  })));
  EXPECT_EQ(wait_for(append_text(engine, "1", "b")), "b");
  ActorHostOptions options = make_options("other");
  options.request_prefix = "other/{}";
  EXPECT_EQ(get_result_name(wait_for(engine.database.open_actor_host(kSet, options))), "invalid_argument");
}

TEST_F(ActorHostTest, HostWithoutConfirmedRenewalsSaysSoAndRecovers) {
  ActorHostOptions options = make_options("engine");
  options.ttl = 1s;
  Engine& engine = start_engine(options);
  require_value(wait_for(append_text(engine, "1", "a")));
  require_value(wait_for(engine.host.get_cached_snapshot("1")));
  const Stream<ActorHostEvent> events = engine.host.read_events();
  read_events(events);
  // An outage of the store ends no lease.
  for (Machine& table : get_cluster().get_tables()) get_cluster().kill_process(table);
  run_for(600ms);
  EXPECT_THAT(read_events(events), IsEmpty());
  run_for(400ms);
  EXPECT_THAT(read_events(events), ElementsAre(ActorHostEvent{EventKind::unconfirmed, ""}));
  EXPECT_EQ(get_result_name(wait_for(engine.host.get_cached_snapshot("1"))), "unavailable");
  for (Machine& table : get_cluster().get_tables()) get_cluster().start_process(table);
  EXPECT_EQ(wait_for(append_text(engine, "1", "b")), "ab");
  run_for(1s);
  EXPECT_THAT(read_events(events), testing::Contains(ActorHostEvent{EventKind::confirmed, ""}));
  EXPECT_EQ(require_value(wait_for(engine.host.get_cached_snapshot("1"))).get(make_log_key("1")), "ab");
}

TEST_F(ActorHostTest, UnknownOutcomesOutlastTheirHostAndEachOthersAcknowledgement) {
  Engine& survivor = start_engine("survivor");
  Engine& victim = start_engine("victim");
  const std::string actor_id = find_actor(victim, victim);
  require_value(wait_for(append_text(victim, actor_id, "a")));
  run_for(50ms);
  hold_frames(victim, proto::Message::kCommitReply);
  Future<std::string> first_call = append_text(victim, actor_id, "b", {.timeout = 50ms});
  const Error second = wait_for(append_text(victim, actor_id, "c", {.timeout = 50ms})).error();
  const Error first = wait_for(std::move(first_call)).error();
  ASSERT_EQ(first.code, ErrorCode::unknown_outcome);
  ASSERT_EQ(first.client_id, second.client_id);
  victim.machine->crash();
  release_frames();
  run_for(3 * kTtl);

  const Database& database = survivor.database;
  EXPECT_THAT(require_value(wait_for(database.list_sessions(victim.host.get_lease().id))), IsEmpty());
  EXPECT_EQ(get_result_name(wait_for(database.delete_client(first.client_id))), "invalid_argument");
  EXPECT_EQ(get_result_name(wait_for(database.open_session(first.client_id))), "invalid_argument");
  require_value(wait_for(database.acknowledge_outcomes(second.client_id, second.sequence)));
  EXPECT_EQ(get_result_name(wait_for(database.get_outcome(second.client_id, second.sequence))), "outcome_discarded");
  EXPECT_TRUE(require_value(wait_for(database.get_outcome(first.client_id, first.sequence))).is_committed);
}

TEST_F(ActorHostTest, RestartedHostReplacesItsNamesakeAtOnce) {
  Engine& old_engine = start_engine("engine");
  require_value(wait_for(append_text(old_engine, "1", "a")));
  const Duration start_time = get_time();
  Engine& new_engine = start_engine("engine");
  EXPECT_EQ(wait_for(append_text(new_engine, "1", "b")), "ab");
  EXPECT_LT(get_time() - start_time, kTtl / 2);
  EXPECT_EQ(get_result_name(wait_for(append_text(old_engine, "1", "c"))), "not_owner");
  run_for(1s);
  EXPECT_EQ(wait_for(append_text(new_engine, "1", "d")), "abd");
}

}  // namespace
}  // namespace tillerkv::simulation
