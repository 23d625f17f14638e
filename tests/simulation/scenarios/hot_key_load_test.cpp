// Mixes of slow and fast functions on one key.
#include <gtest/gtest-spi.h>

#include "tests/simulation/scenarios/hot_key_load_fixture.h"

namespace tillerkv::simulation {
namespace {

using HotKeyLoadTest = HotKeyLoadFixture;

constexpr ClientGroup kPacedCallers{.caller_count = 60, .timeout = 10s, .call_interval = 1s};
constexpr ClientGroup kShortTimeoutClients{.client_count = 2, .timeout = 1s, .call_interval = 50ms};

TEST_F(HotKeyLoadTest, SlowCallsBeyondCapacityKeepCommitting) {
  const auto results = run_load({kPacedCallers, {.client_count = 6, .function_duration = 800ms, .timeout = 5s}}, 30s);
  EXPECT_EQ(results[0].failure_count, 0);
  EXPECT_GT(results[1].commit_count, 24);
}

TEST_F(HotKeyLoadTest, ShortCallsBeyondCapacityKeepCommitting) {
  const auto results = run_load({kPacedCallers, {.client_count = 10, .function_duration = 300ms, .timeout = 2s}}, 20s);
  EXPECT_EQ(results[0].failure_count, 0);
  EXPECT_GT(results[1].commit_count, 40);
}

TEST_F(HotKeyLoadTest, ConcurrentCallsOfSessionChainNoReservations) {
  const ClientGroup session{
      .caller_count = 4, .function_duration = 800ms, .session_kind = ClientGroup::SessionKind::uncached};
  const auto results = run_load({kPacedCallers, session}, 30s);
  EXPECT_LT(results[0].max_latency_ms, 2000);
  EXPECT_EQ(results[1].failure_count, 0);
}

TEST_F(HotKeyLoadTest, LongReservationFailsNoCallWithShortTimeout) {
  EXPECT_EQ(run_load({kShortTimeoutClients, {.client_count = 3, .function_duration = 1500ms}}, 15s)[0].failure_count,
            0);
}

TEST_F(HotKeyLoadTest, ShortReservationHoldsCallWithShortTimeout) {
  const auto results =
      run_load({{.client_count = 2, .timeout = 500ms, .call_interval = 50ms}, {.function_duration = 300ms}}, 5s);
  EXPECT_EQ(results[0].failure_count, 0);
  EXPECT_EQ(results[1].failure_count, 0);
}

TEST_F(HotKeyLoadTest, TimeoutBelowShortReservationFailsNoCall) {
  const auto results =
      run_load({{.client_count = 2, .timeout = 200ms, .call_interval = 50ms}, {.function_duration = 300ms}}, 5s);
  EXPECT_EQ(results[1].failure_count, 0);
  EXPECT_EQ(results[0].failure_count, 0);
}

// Expected to fail: each writer is released before its timeout, which ends the reservation.
TEST_F(HotKeyLoadTest, ExpectedFailureFunctionSlowerThanTimeoutOfWritersCommits) {
  const auto results = run_load({kShortTimeoutClients, {.function_duration = 1200ms, .timeout = 10s}}, 15s);
  EXPECT_EQ(results[0].failure_count, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(results[1].failure_count, 0), "failure_count");
}

TEST_F(HotKeyLoadTest, FunctionNearTimeoutOfWritersCommits) {
  const auto results = run_load({kShortTimeoutClients, {.function_duration = 800ms, .timeout = 10s}}, 15s);
  EXPECT_EQ(results[0].failure_count, 0);
  EXPECT_EQ(results[1].failure_count, 0);
}

TEST_F(HotKeyLoadTest, ManySlowClientsBesideFasterClientsHaveBoundedLatency) {
  const auto results =
      run_load({{.client_count = 30, .function_duration = 150ms}, {.client_count = 4, .function_duration = 30ms}}, 70s);
  for (const GroupResult& result : results) {
    EXPECT_EQ(result.failure_count, 0);
    EXPECT_LT(result.max_latency_ms, 15000);
  }
}

TEST_F(HotKeyLoadTest, RunOnTwoSeparatelyContendedKeys) {
  const auto results = run_load({{.client_count = 8, .function_duration = 300ms},
                                 {.client_count = 8, .function_duration = 330ms, .first_key_index = 1},
                                 {.function_duration = 300ms, .timeout = 15s, .key_count = 2}},
                                60s);
  for (const GroupResult& result : results) EXPECT_EQ(result.failure_count, 0);
}

TEST_F(HotKeyLoadTest, ManyRunsOnSeparatelyContendedKeys) {
  const auto results = run_load({{.client_count = 30, .function_duration = 150ms, .key_count = 2},
                                 {.client_count = 4, .function_duration = 30ms},
                                 {.client_count = 4, .function_duration = 30ms, .first_key_index = 1}},
                                70s);
  EXPECT_EQ(results[0].failure_count, 0);
}

TEST_F(HotKeyLoadTest, SlowRunBeforeSessionWriteWithShortTimeout) {
  const auto results = run_load(
      {{.client_count = 2, .function_duration = 5ms},
       {.client_count = 5, .function_duration = 1s},
       {.function_duration = 1s, .session_kind = ClientGroup::SessionKind::uncached},
       {.timeout = 500ms, .call_interval = 50ms, .access = ClientGroup::Access::none, .shares_previous_client = true}},
      60s);
  EXPECT_EQ(results[3].failure_count, 0);
  EXPECT_EQ(results[2].failure_count, 0);
}

// Expected to fail: the writers have used most of their timeout in their client's queue, and so end each reservation.
TEST_F(HotKeyLoadTest, ExpectedFailureSlowRunAgainstWritersNearTheirTimeout) {
  const auto results = run_load({{.client_count = 2, .caller_count = 200, .function_duration = 5ms, .timeout = 3s},
                                 {.function_duration = 1200ms}},
                                60s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(results[1].failure_count, 0), "failure_count");
}

}  // namespace
}  // namespace tillerkv::simulation
