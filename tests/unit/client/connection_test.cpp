#include <ranges>

#include "client/client_core.h"
#include "protocol/pins.h"
#include "tests/unit/client/client_fixture.h"

namespace tillerkv {
namespace {

class ConnectionTest : public ClientFixture {
 protected:
  // Returns the reads that the second node received before the client moved to it, which ends all hedging.
  std::size_t count_hedges_until_move() {
    std::size_t hedge_count = 0;
    const auto has_moved = [&] {
      if (database.get_statistics().connection_count > 1) return true;
      hedge_count = second.reads.size();
      return false;
    };
    EXPECT_TRUE(scheduler.run_until(has_moved, 200ms));
    return hedge_count;
  }
};

TEST_F(ConnectionTest, MovesCommitToDiscoveredNodeAndReturnsToFirstAddress) {
  first.peers = {"first:1", "second:1"};
  ASSERT_TRUE(commit_write(database));
  first.host.set_paused(true);
  const Duration start_time = scheduler.get_time();
  ASSERT_TRUE(commit_write(database));
  EXPECT_LT(scheduler.get_time() - start_time, 100ms);
  ASSERT_EQ(second.commits.size(), 1);
  EXPECT_EQ(second.commits[0].sequence(), 2000);

  first.host.set_paused(false);
  scheduler.run_for(10s);
  ASSERT_TRUE(commit_write(database));
  EXPECT_EQ(first.commits.back().sequence(), 3000);
}

TEST_F(ConnectionTest, KeepsIdleTimeoutWhenNodesPauseOneAtATime) {
  database = *create_database(loop, "first:1,second:1");
  ASSERT_TRUE(commit_write(database));
  for (int round = 0; round < 8; ++round) {
    scheduler.run_for(1500ms);
    ScriptedNode& node = round % 2 == 0 ? first : second;
    node.host.set_paused(true);
    const Duration start_time = scheduler.get_time();
    ASSERT_TRUE(commit_write(database));
    EXPECT_LT(scheduler.get_time() - start_time, 100ms) << "round=" << round;
    node.host.set_paused(false);
  }
}

TEST_F(ConnectionTest, LeavesNodeThatHasNoLeader) {
  first.peers = {"second:1"};
  first.add_error(ErrorCode::no_leader, /*was_forwarded=*/false, 1000);
  first.probe_error = ErrorCode::no_leader;
  EXPECT_TRUE(commit_write(database));
  EXPECT_EQ(second.commits.size(), 1);
}

TEST_F(ConnectionTest, KeepsNodeThatRefusesOneRequest) {
  first.peers = {"second:1"};
  for (const ErrorCode code : {ErrorCode::timeout, ErrorCode::no_leader}) {
    scheduler.run_for(2s);
    first.add_error(code, /*was_forwarded=*/false);
    EXPECT_TRUE(commit_write(database));
  }
  EXPECT_THAT(second.commits, testing::IsEmpty());
}

TEST_F(ConnectionTest, AvoidsFirstNodeLongerAfterEachFailure) {
  first.peers = {"second:1"};
  Duration backoff_duration{};
  for (int round = 0; round < 5; ++round) {
    first.add_error(ErrorCode::no_leader, /*was_forwarded=*/false, 1000);
    first.probe_error = ErrorCode::no_leader;
    ASSERT_TRUE(commit_write(database));
    first.probe_error.reset();
    const Duration start_time = scheduler.get_time();
    const std::uint64_t count = database.get_statistics().connection_count;
    ASSERT_TRUE(scheduler.run_until([&] { return database.get_statistics().connection_count > count; }, 60s));
    backoff_duration = scheduler.get_time() - start_time;
    EXPECT_LT(backoff_duration, 2s * (1 << round) + 2100ms);
  }
  EXPECT_GT(backoff_duration, 30s);
}

TEST_F(ConnectionTest, EmptyNodeListKeepsDiscoveredAddresses) {
  first.peers = {"second:1", "third:1"};
  ScriptedNode third(network, "third:1");
  ASSERT_TRUE(commit_write(database));
  first.host.crash();
  ASSERT_TRUE(commit_write(database));
  (second.commits.empty() ? third : second).host.crash();
  EXPECT_TRUE(commit_write(database));
}

TEST_F(ConnectionTest, ReturnsToNodeThatLastListOmitted) {
  first.peers = {"first:1", "second:1"};
  ASSERT_TRUE(commit_write(database));
  // The next connection to the first node brings a list without the second.
  first.peers = {"first:1"};
  first.host.set_paused(true);
  second.host.set_paused(true);
  ASSERT_FALSE(commit_write(database, {.timeout = 2s}));
  first.host.set_paused(false);
  ASSERT_TRUE(commit_write(database));
  scheduler.run_for(5s);
  second.host.set_paused(false);
  first.host.crash();
  EXPECT_TRUE(commit_write(database));
}

TEST_F(ConnectionTest, HedgesSnapshotReadsWhileNodeIsPaused) {
  first.peers = {"second:1"};
  first.rows = second.rows = {{"key", "value"}};
  const Snapshot snapshot = *wait_for(database.snapshot());
  first.host.set_paused(true);
  for (const Duration limit : {25ms, 2ms, 2ms}) {
    const Duration start_time = scheduler.get_time();
    EXPECT_EQ(wait_for(snapshot.get("key")).value(), "value");
    EXPECT_LT(scheduler.get_time() - start_time, limit);
  }

  first.host.set_paused(false);
  scheduler.run_for(10ms);
  second.reads.clear();
  ASSERT_TRUE(wait_for(snapshot.get("key")));
  EXPECT_THAT(second.reads, testing::IsEmpty());
  EXPECT_EQ(database.get_statistics().connection_count, 1);
}

TEST_F(ConnectionTest, LimitsUnansweredHedges) {
  first.peers = {"second:1"};
  const Snapshot snapshot = *wait_for(database.snapshot());
  first.host.set_paused(true);
  std::vector<Future<std::optional<std::string>>> values;
  std::generate_n(std::back_inserter(values), 2000, [&] { return snapshot.get("key"); });
  scheduler.run_for(60ms);
  EXPECT_EQ(second.reads.size(), 1024);
  EXPECT_EQ(count_hedges_until_move(), 1024);
  for (auto& value : values) EXPECT_TRUE(wait_for(std::move(value)));
}

TEST_F(ConnectionTest, DoesNotHedgeTimelyReadsOrFirstReadOfTransaction) {
  first.peers = {"second:1"};
  for (int count = 0; count < 100; ++count, scheduler.run_for(7ms)) {
    ASSERT_TRUE(wait_for(database.snapshot({.allow_stale = true})));
  }
  first.host.set_paused(true);
  const auto value = database.begin({.allow_stale = true}).get("key");
  scheduler.run_for(60ms);
  EXPECT_THAT(second.reads, testing::IsEmpty());
  EXPECT_EQ(count_hedges_until_move(), 0);
}

TEST_F(ConnectionTest, RarelyHedgesOverLongRoundTrip) {
  network.get_options().latency = {.minimum = 30ms, .maximum = 30ms};
  database = *create_database(loop, "first:1,second:1");
  int hedge_count = 0;
  network.set_filter([&](const SimulatedFrame& frame) {
    hedge_count += frame.target_address == "second:1" && frame.get_type() == proto::Message::kHello;
    return FrameAction::deliver;
  });
  for (const Duration end_time = scheduler.get_time() + 60s; scheduler.get_time() < end_time;) {
    ASSERT_TRUE(wait_for(database.snapshot({.allow_stale = true})));
  }
  network.set_filter(nullptr);
  EXPECT_LE(hedge_count, 3 + 60 / 10);
}

TEST_F(ConnectionTest, PinsClusterOfFirstNode) {
  const ScriptedNode foreign(network, "foreign:1", "other-cluster");
  database = *create_database(loop, "first:1,foreign:1");
  ASSERT_TRUE(commit_write(database));
  first.host.crash();
  scheduler.run_for(1s);
  const Result<Version> result = commit_write(database, {.timeout = 2s});
  ASSERT_THAT(result, HasError(ErrorCode::unavailable, true));
  EXPECT_THAT(result.error().message, testing::HasSubstr("other-cluster"));
  EXPECT_THAT(foreign.commits, testing::IsEmpty());
}

TEST_F(ConnectionTest, ConnectsWhenRoundTripExceedsIdleTimeout) {
  network.get_options().latency = {.minimum = 200ms, .maximum = 200ms};
  database = *create_database(loop, "first:1,second:1");
  EXPECT_TRUE(commit_write(database));
}

TEST_F(ConnectionTest, PinsSnapshotsWhileTheyAreOpen) {
  std::optional<Snapshot> older = *wait_for(database.snapshot());
  std::optional<Snapshot> newer = *wait_for(database.snapshot());
  scheduler.run_for(250ms);
  ASSERT_FALSE(first.pins.empty());
  const std::vector versions{older->get_version(), newer->get_version()};
  EXPECT_TRUE(std::ranges::equal(std::views::join(first.pins), versions));
  older.reset();
  scheduler.run_for(1100ms);
  EXPECT_EQ(first.pins.back(), std::vector{newer->get_version()});
  newer.reset();
  first.pins.clear();
  scheduler.run_for(30s);
  EXPECT_TRUE(first.pins.empty());
}

TEST_F(ConnectionTest, DoesNotPinShortSnapshots) {
  for (int index = 0; index < 100; ++index) {
    const Snapshot snapshot = *wait_for(database.snapshot());
    scheduler.run_for(50ms);
  }
  EXPECT_TRUE(first.pins.empty());
}

TEST_F(ConnectionTest, PinsEachOfManySnapshots) {
  std::vector<Snapshot> snapshots;
  snapshots.reserve(500);
  for (int index = 0; index < 500; ++index) snapshots.push_back(*wait_for(database.snapshot()));
  scheduler.run_for(250ms);
  for (const std::vector<Version>& versions : first.pins) EXPECT_LE(versions.size(), kMaxPinsPerClient);
  EXPECT_TRUE(std::ranges::equal(std::views::join(first.pins), snapshots, {}, {}, &Snapshot::get_version));
}

TEST_F(ConnectionTest, CallbackMayDestroyLastHandle) {
  auto owned = std::make_unique<Database>(*create_database(loop, "second:1"));
  owned->get_outcome("id", 1).then([&](const Result<Outcome>&) { owned.reset(); });
  EXPECT_THAT(wait_for(owned->sleep_for(1h)), HasError(ErrorCode::closed, false));
}

TEST_F(ConnectionTest, PrefersNodeThatServesBothReadsAndCommits) {
  ScriptedNode third(network, "third:1");
  database = *create_database(loop, "first:1,second:1,third:1");
  ASSERT_TRUE(commit_write(database));
  first.read_error = ErrorCode::unavailable;
  second.probe_error = ErrorCode::no_leader;
  // The healthy node answers last.
  third.host.set_paused(true);
  Future<Snapshot> snapshot = database.snapshot({.allow_stale = true});
  ASSERT_TRUE(scheduler.run_until([&] { return !second.reads.empty(); }, 1s));
  scheduler.run_for(10ms);
  third.host.set_paused(false);
  EXPECT_TRUE(wait_for(std::move(snapshot)));
  EXPECT_TRUE(commit_write(database));
  EXPECT_EQ(third.commits.size(), 1);
}

TEST_F(ConnectionTest, MovesForReadsWhileNoNodeHasLeader) {
  first.peers = {"second:1"};
  first.read_error = ErrorCode::unavailable;
  first.probe_error = second.probe_error = ErrorCode::no_leader;
  EXPECT_TRUE(wait_for(database.snapshot({.allow_stale = true, .timeout = 1s})));
}

TEST_F(ConnectionTest, ReconnectsThroughLoadBalancerWhenNodeIsCutOff) {
  for (const std::vector<std::string>& peers : {std::vector<std::string>{}, {"unreachable:1"}}) {
    first.peers = peers;
    database = *create_database(loop, "first:1");
    ASSERT_TRUE(commit_write(database));
    first.isolate_open_channels();
    EXPECT_TRUE(commit_write(database, {.timeout = 2s}));
    EXPECT_EQ(database.get_statistics().connection_count, 2);
  }
}

TEST_F(ConnectionTest, CallbackOfExpiredRequestMayCancelAnotherExpiredRequest) {
  const auto core = client::ClientCore::create_core(loop, loop, nullptr, {"absent:1"}, {});
  client::RequestDispatcher& dispatcher = core->get_dispatcher();
  proto::Message message;
  message.mutable_read_request();
  const Instant deadline = loop.get_time() + 1s;
  std::uint64_t second_id = 0;
  std::vector<ErrorCode> error_codes;
  dispatcher.submit_request(message, deadline, [&](client::Response&) { dispatcher.cancel_request(second_id); });
  const auto record_error = [&](client::Response& response) { error_codes.push_back(response.error->code); };
  second_id = dispatcher.submit_request(message, deadline, record_error);
  dispatcher.submit_request(message, deadline, record_error);
  scheduler.run_for(2s);
  EXPECT_THAT(error_codes, testing::ElementsAre(ErrorCode::cancelled, ErrorCode::unavailable));
  core->close();
}

}  // namespace
}  // namespace tillerkv
