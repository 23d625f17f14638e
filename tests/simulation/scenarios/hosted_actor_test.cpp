// The actors of one host: H3 to H5, and invalid arguments.
#include "common/test_hooks.h"
#include "tests/simulation/scenarios/actor_host_fixture.h"

namespace tillerkv::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

using HostedActorTest = ActorHostFixture;

TEST_F(HostedActorTest, BusyActorDoesNotKeepTheOnlySession) {
  ActorHostOptions options = make_options("engine");
  options.max_pool_size = 1;
  Engine& engine = start_engine(options);
  require_value(wait_for(append_text(engine, "busy", "")));
  std::vector<Future<std::string>> calls;
  calls.reserve(300);
  for (int count = 0; count < 300; ++count) calls.push_back(append_text(engine, "busy", "x"));
  EXPECT_EQ(wait_for(append_text(engine, "other", "a")), "a");
  EXPECT_FALSE(calls[100].await_ready());
  for (std::size_t index = 0; index < calls.size(); ++index) {
    EXPECT_EQ(wait_for(std::move(calls[index])), std::string(index + 1, 'x'));
  }
  EXPECT_EQ(engine.host.get_statistics().pool_size, 1U);
  EXPECT_EQ(engine.database.get_statistics().abort_count, 0U);
}

TEST_F(HostedActorTest, PoolGrowsWithConcurrentActors) {
  Engine& engine = start_engine("engine");
  std::vector<Future<std::string>> calls;
  calls.reserve(500);
  for (int number = 0; number < 500; ++number) calls.push_back(append_text(engine, std::to_string(number), "a"));
  for (Future<std::string>& call : calls) EXPECT_EQ(wait_for(std::move(call)), "a");
  run_for(200ms);
  EXPECT_GT(engine.host.get_statistics().pool_size, 32U);
  EXPECT_LT(engine.host.get_statistics().pool_size, 500U);
}

TEST_F(HostedActorTest, ActorIsCachedFromItsFirstCallUntilItIsIdle) {
  ActorHostOptions options = make_options("engine");
  options.idle_timeout = 1s;
  Engine& engine = start_engine(options);
  const Stream<ActorHostEvent> events = engine.host.read_events();
  EXPECT_EQ(get_result_name(wait_for(engine.host.get_cached_snapshot("1"))), "unavailable");
  require_value(wait_for(append_text(engine, "1", "a")));
  EXPECT_EQ(require_value(wait_for(engine.host.get_cached_snapshot("1"))).get(make_log_key("1")), "a");
  read_events(events);

  run_for(700ms);
  hold_frames(engine, proto::Message::kReadRequest);
  EXPECT_EQ(wait_for(append_text(engine, "1", "b", {.timeout = 100ms})), "ab");
  release_frames();
  EXPECT_THAT(read_events(events), IsEmpty());
  require_value(wait_for(set_value(engine.database, "actor/1/mail", "gift")));
  EXPECT_THAT(read_events(events), ElementsAre(ActorHostEvent{EventKind::written, "1"}));
  run_for(700ms);
  EXPECT_EQ(engine.host.get_statistics().active_actor_count, 1U);
  run_for(400ms);
  EXPECT_THAT(read_events(events), ElementsAre(ActorHostEvent{EventKind::deactivated, "1"}));
  const ActorHostStatistics statistics = engine.host.get_statistics();
  EXPECT_EQ(std::tuple(statistics.active_actor_count, statistics.call_count, statistics.cached_call_count),
            std::tuple(0, 2, 1));
}

TEST_F(HostedActorTest, DeactivationWaitsForTheActorsCalls) {
  Engine& engine = start_engine("engine");
  Future<std::string> call = append_text(engine, "1", "a");
  require_value(engine.host.deactivate("1"));
  EXPECT_EQ(engine.host.get_statistics().active_actor_count, 1U);
  EXPECT_EQ(wait_for(std::move(call)), "a");
  EXPECT_EQ(engine.host.get_statistics().active_actor_count, 0U);
}

TEST_F(HostedActorTest, FullCacheDeactivatesTheLeastRecentlyUsedActors) {
  // The directory takes about 200 kB of that.
  Engine& engine = start_engine(make_options("engine"), {.cache_memory_bytes = 1'000'000});
  for (int number = 0; number < 60; ++number) {
    require_value(wait_for(append_text(engine, std::to_string(number), std::string(30'000, 'x'))));
    require_value(wait_for(append_text(engine, "regular", "")));
    run_for(10ms);
  }
  EXPECT_LT(engine.host.get_statistics().active_actor_count, 30U);
  EXPECT_EQ(get_result_name(wait_for(engine.host.get_cached_snapshot("0"))), "unavailable");
  EXPECT_TRUE(is_success(wait_for(engine.host.get_cached_snapshot("59"))));
  EXPECT_EQ(engine.host.get_statistics().cached_call_count, 59U);
}

TEST_F(HostedActorTest, UnreadEventsTakeBoundedMemory) {
  Engine& engine = start_engine("engine");
  std::vector<Future<std::string>> calls;
  for (int number = 0; number < 1100; ++number) {
    calls.push_back(append_text(engine, std::to_string(number), "a"));
    require_value(engine.host.deactivate(std::to_string(number)));
  }
  for (Future<std::string>& call : calls) require_value(wait_for(std::move(call)));
  EXPECT_EQ(read_events(engine.host.read_events()).size(), 1024U);
}

TEST_F(HostedActorTest, PrefetchPipelinesCallsThatReadAndWriteAForeignKey) {
  Engine& engine = start_engine("engine");
  require_value(wait_for(append_text(engine, "guild", "")));
  run_for(50ms);
  const std::uint64_t initial_read_count = probe_counts["prefetched_row_read"];
  std::vector<Future<void>> calls;
  for (int number = 0; number < 100; ++number) {
    const std::string key = fmt::format("member/{}", number % 50);
    const auto donate = [key](Transaction& transaction) -> Future<void> {
      const Result<std::optional<std::string>> value = co_await transaction.get(key);
      co_return value ? transaction.set(key, value->value_or("") + 'x') : std::unexpected(value.error());
    };
    calls.push_back(engine.host.run("guild", donate, {.prefetch = {key}}));
  }
  for (Future<void>& call : calls) require_value(wait_for(std::move(call)));
  // The second call for each key reads the first one's write from the overlay.
  EXPECT_EQ(probe_counts["prefetched_row_read"] - initial_read_count, 50U);
  EXPECT_EQ(engine.database.get_statistics().abort_count, 0U);
  EXPECT_EQ(get_value(engine.database, "member/7"), "xx");
}

TEST_F(HostedActorTest, RequestTakesEffectOnceAcrossHosts) {
  ActorHostOptions options = make_options("first");
  options.request_history = 2;
  Engine& first = start_engine(options);
  const auto send_request = [&](const Engine& engine, const std::string& id) {
    return wait_for(append_text(engine, "1", id, {.request_id = id}));
  };
  EXPECT_EQ(send_request(first, "b"), "b");
  EXPECT_EQ(send_request(first, "d"), "bd");
  EXPECT_EQ(send_request(first, "b"), "b");
  // It is below the two greatest IDs, so it becomes the floor at once.
  EXPECT_EQ(send_request(first, "a"), "bda");
  EXPECT_EQ(get_result_name(send_request(first, "a")), "outcome_discarded");
  require_value(wait_for(first.host.close()));

  options.name = "second";
  Engine& second = start_engine(options);
  EXPECT_EQ(send_request(second, "c"), "bdac");
  EXPECT_EQ(send_request(second, "d"), "bd");
  EXPECT_EQ(get_result_name(send_request(second, "b")), "outcome_discarded");
  EXPECT_EQ(read_log("1"), "bdac");
}

TEST_F(HostedActorTest, RequestStoresOnlyAValidResult) {
  Engine& engine = start_engine("engine");
  const ActorCallOptions options{.request_id = "id"};
  const auto fail = [](Transaction&) -> Future<void> { co_return make_error(ErrorCode::application_error, "no gold"); };
  EXPECT_EQ(get_result_name(wait_for(engine.host.run("1", fail, options))), "application_error");
  const auto count = [](Transaction&) -> Future<int> { co_return 1; };
  EXPECT_EQ(get_result_name(wait_for(engine.host.run("1", count, options))), "invalid_argument");
  EXPECT_EQ(get_result_name(wait_for(append_text(engine, "1", std::string(1025, 'x'), options))), "invalid_argument");
  EXPECT_EQ(wait_for(append_text(engine, "1", std::string(1024, 'x'), options)), std::string(1024, 'x'));

  const auto yield = [&](const char* actor_id, const RequestResult& result) {
    return require_value(wait_for(
        engine.host.run(actor_id, [result](Transaction&) -> Future<RequestResult> { co_return result; }, options)));
  };
  EXPECT_THAT((std::array{yield("2", std::nullopt), yield("2", "x"), yield("3", ""), yield("3", "x")}),
              ElementsAre(std::nullopt, std::nullopt, "", ""));
}

TEST_F(HostedActorTest, HistoriesOfActorsWithACommonPrefixAreSeparate) {
  ActorHostOptions options = make_options("engine");
  options.request_prefix = "requests/{}";
  Engine& engine = start_engine(options);
  EXPECT_EQ(wait_for(append_text(engine, "1", "a", {.request_id = "r2"})), "a");
  EXPECT_EQ(wait_for(append_text(engine, "1r", "b", {.request_id = "2"})), "b");
  EXPECT_EQ(get_result_name(wait_for(append_text(engine, std::string("1\0calls/r", 9), "c", {.request_id = "2"}))),
            "invalid_argument");
}

TEST_F(HostedActorTest, InvalidOptionsLeaveTheNamesakeRunning) {
  Engine& engine = start_engine("engine");
  const std::vector<std::pair<std::function<void(ActorHostOptions&)>, std::string>> cases = {
      {[](auto& options) { options.name = ""; }, "name is empty"},
      {[](auto& options) { options.name = std::string(129, 'n'); }, "129 bytes exceeds the limit of 128"},
      {[](auto& options) { options.cache_prefixes = {"actor/"}; }, "must contain {} exactly once"},
      {[](auto& options) { options.cache_prefixes = {"{}/{}"}; }, "must contain {} exactly once"},
      {[](auto& options) { options.cache_prefixes = {"\xff{}"}; }, "reserved"},
      {[](auto& options) { options.request_prefix = "requests/"; }, "must contain {} exactly once"},
      {[](auto& options) { options.request_prefix = "other/{}/"; }, "differs from \"actor/{}/requests/\""},
      {[](auto& options) { options.request_history = 0; }, "request_history 0 is outside"},
      {[](auto& options) { options.max_pool_size = 0; }, "max_pool_size 0 is outside"},
      {[](auto& options) { options.idle_timeout = 0s; }, "idle_timeout 0 ms"},
      {[](auto& options) { options.ttl = 1ms; }, "ttl 1 ms is outside"}};
  for (const auto& [change, message] : cases) {
    ActorHostOptions options = make_options("engine");
    change(options);
    EXPECT_THAT(is_success(wait_for(engine.database.open_actor_host(kSet, options))).message(),
                testing::HasSubstr(message));
  }
  EXPECT_EQ(get_result_name(wait_for(engine.database.open_lease("~host/7:players/engine"))), "invalid_argument");
  EXPECT_EQ(wait_for(append_text(engine, "1", "a")), "a");
}

TEST_F(HostedActorTest, InvalidCallChangesNothing) {
  ActorHostOptions options = make_options("engine");
  options.cache_prefixes = {"{}/"};
  Engine& engine = start_engine(options);
  EXPECT_EQ(get_result_name(wait_for(append_text(engine, "", "a"))), "invalid_argument");
  EXPECT_EQ(get_result_name(wait_for(append_text(engine, "\xff", "a"))), "invalid_argument");
  EXPECT_EQ(get_result_name(wait_for(append_text(engine, std::string(256, 'a'), "a"))), "too_large");
  EXPECT_EQ(get_result_name(wait_for(append_text(engine, "1", "a", {.request_id = ""}))), "invalid_argument");
  EXPECT_EQ(get_result_name(wait_for(append_text(engine, "1", "a", {.request_id = std::string(256, 'a')}))),
            "too_large");
  EXPECT_EQ(get_result_name(wait_for(append_text(engine, "1", "a", {.prefetch = {"\xff"}}))), "invalid_argument");
  EXPECT_EQ(engine.host.get_statistics().active_actor_count, 0U);
  EXPECT_EQ(engine.database.get_statistics().commit_attempt_count, 1U);  // That of the request_prefix.
}

TEST_F(HostedActorTest, RecordReceivesTheOutcomeAndRefusesASecondCall) {
  Engine& engine = start_engine("engine");
  const RunRecord record;
  require_value(wait_for(append_text(engine, "1", "a", {.record = record})));
  EXPECT_EQ(record.get_outcome().is_committed, true);
  EXPECT_THAT(record.get_outcome().commit_id->client_id, testing::StartsWith("~host/7:players/engine/"));
  EXPECT_EQ(get_result_name(wait_for(append_text(engine, "1", "b", {.record = record}))), "invalid_argument");
  EXPECT_EQ(wait_for(append_text(engine, "1", "c")), "ac");
}

TEST_F(HostedActorTest, ClosingTheDatabaseEndsEveryWaitingCall) {
  ActorHostOptions options = make_options("engine");
  options.max_pool_size = 1;
  Engine& engine = start_engine(options);
  run_for(50ms);
  hold_commits(engine);
  Future<std::string> submitted = append_text(engine, "1", "a");
  run_for(20ms);
  Future<std::string> waiting = append_text(engine, "2", "a");
  Future<void> closing = engine.host.close();
  run_for(20ms);
  engine.database.close();
  EXPECT_EQ(get_result_name(wait_for(std::move(submitted))), "unknown_outcome");
  EXPECT_EQ(get_result_name(wait_for(std::move(waiting))), "closed");
  EXPECT_EQ(get_result_name(wait_for(std::move(closing))), "closed");
}

}  // namespace
}  // namespace tillerkv::simulation
