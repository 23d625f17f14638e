#include "common/test_hooks.h"
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

Future<void> rewrite_row(Transaction& transaction, std::string key) {
  if (const auto value = co_await transaction.get(key); !value) co_return std::unexpected(value.error());
  co_return transaction.set(key, std::string(400, 'x'));
}

using AdmissionOrderTest = Scenario;

TEST_F(AdmissionOrderTest, TransactionThatYieldsCommitsOrFailsByItsTimeout) {
  constexpr Duration kTimeout = 4s;
  ClusterOptions options = get_default_options();
  options.node.leader.total_credit_count = 300;
  options.node.leader.max_batch_bytes = 8000;
  options.node.leader.max_batches_in_flight = 1;
  options.sync_latency = {.minimum = 30ms, .maximum = 30ms};
  start_cluster(options, /*has_workload=*/false);
  const Database database = connect_client(get_follower());
  int pending_count = 0;
  Duration max_latency{};
  std::map<std::string_view, int> result_counts;
  for (int index = 0; index < 12'000; ++index, run_for(500us)) {
    const auto function = [index](Transaction& transaction) {
      return rewrite_row(transaction, fmt::format("row/{}", index));
    };
    ++pending_count;
    database.run(function, kTimeout).then([&, start_time = get_time()](const Result<void>& result) {
      ++result_counts[get_result_name(result)];
      max_latency = std::max(max_latency, get_time() - start_time);
      --pending_count;
    });
  }
  wait_until([&] { return pending_count == 0; }, 60s);
  EXPECT_GT(probe_counts["transaction_start_stale"], 0);
  EXPECT_LT(to_milliseconds(max_latency), to_milliseconds(kTimeout + 500ms));
  // A commit that is in flight at its timeout has an unknown outcome.
  EXPECT_THAT(result_counts,
              testing::Each(testing::Key(testing::AnyOf("success", "overloaded", "timeout", "unknown_outcome"))));
}

}  // namespace
}  // namespace tillerkv::simulation
