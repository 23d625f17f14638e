#include <algorithm>
#include <numeric>

#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

Future<bool> write_row(Transaction transaction, std::string key, bool has_read) {
  if (has_read) {
    if (const auto value = co_await transaction.get(key); !value) co_return std::unexpected(value.error());
  }
  require_value(transaction.set(key, std::string(400, 'x')));
  co_return true;
}

// The parameter is whether a transaction reads before it writes.
class OverloadTest : public Scenario, public testing::WithParamInterface<bool> {
 protected:
  // Offers 6,000 transactions per second for 5 s. Returns the number that succeed in the last 2 s.
  int measure_goodput(const Database& database, Timeout timeout) {
    int first_count = 0;
    for (int millisecond = 0; millisecond < 5000; millisecond += 10, run_for(10ms)) {
      if (millisecond == 3000) first_count = commit_count_;
      for (int count = 0; count < 60; ++count) {
        const auto function = [key = fmt::format("row/{}", ++start_count_), has_read = GetParam()](
                                  Transaction& transaction) { return write_row(transaction, key, has_read); };
        database.run(function, timeout).then([this](const Result<bool>& result) {
          ++finish_count_;
          commit_count_ += result.has_value();
        });
      }
    }
    const int goodput = commit_count_ - first_count;
    wait_until([&] { return finish_count_ == start_count_; }, 60s);
    return goodput;
  }

  int start_count_ = 0;
  int finish_count_ = 0;
  int commit_count_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Reads, OverloadTest, testing::Bool());

TEST_P(OverloadTest, ShortTimeoutsKeepGoodput) {
  // Small batches and slow syncs limit the leader, so that a node's credits take longer than the short timeout.
  ClusterOptions options = get_default_options();
  options.node.leader.max_batch_bytes = 8000;
  options.node.leader.max_batches_in_flight = 1;
  options.sync_latency = {.minimum = 15ms, .maximum = 15ms};
  start_cluster(options, /*has_workload=*/false);
  const Database database = connect_client(get_follower());
  const int peak_goodput = measure_goodput(database, 60s);
  ASSERT_LT(peak_goodput, 2 * 6000 / 2);
  EXPECT_GE(measure_goodput(database, 1s), 0.8 * peak_goodput);
}

using CreditTest = Scenario;

TEST_F(CreditTest, ExpiredCommitKeepsItsCreditUntilLeaderAnswers) {
  constexpr int kCreditCount = 10;
  ClusterOptions options = get_default_options();
  options.node.leader.total_credit_count = std::size_t{kCreditCount} * options.node_count;
  start_cluster(options, /*has_workload=*/false);
  const Machine& node = get_follower();
  const auto get_counter_value = [&](const std::string& name) { return get_node_status(node).counters().at(name); };
  const std::uint64_t initial_send_count = get_counter_value("commit_sends_total");
  intercept_frames(FrameAction::hold, [](const SimulatedFrame& frame) {
    return frame.service == Service::peer && frame.get_type() == proto::Message::kCommitReply;
  });
  for (int index = 0; index < 3 * kCreditCount; ++index, run_for(5ms)) {
    proto::Message message;
    message.mutable_commit_request()->set_client_id(fmt::format("client-{}", index));
    message.mutable_commit_request()->set_sequence(1);
    message.mutable_commit_request()->set_timeout_ms(1);
    std::ignore = send_request(node, std::move(message));
  }
  EXPECT_EQ(get_counter_value("commit_sends_total") - initial_send_count, kCreditCount);

  release_frames();
  run_for(100ms);
  EXPECT_EQ(get_counter_value("held_commits"), 0);
}

Future<bool> take_row(Transaction transaction, bool is_reverse) {
  const auto rows = co_await transaction.get_range("item/", "item0", 1, is_reverse);
  if (!rows) co_return std::unexpected(rows.error());
  require_value(transaction.clear(rows->at(0).key));
  co_return true;
}

// Yields the number of rows taken.
Future<int> repeat_purchases(Database database, bool is_reverse, const bool& is_stopped) {
  int commit_count = 0;
  while (!is_stopped) {
    const auto function = [=](Transaction& transaction) { return take_row(transaction, is_reverse); };
    if (const auto result = co_await database.run(function, 2s); !result) co_return std::unexpected(result.error());
    ++commit_count;
  }
  co_return commit_count;
}

// The parameters are whether the buyers scan in reverse, and their number in each process.
class HotRangeTest : public Scenario, public testing::WithParamInterface<std::tuple<bool, int>> {};

// With 40, there are more buyers than reservations can hold.
INSTANTIATE_TEST_SUITE_P(Buyers, HotRangeTest, testing::Combine(testing::Bool(), testing::Values(1, 10, 40)));

TEST_P(HotRangeTest, BuyersOfFirstRowGetEqualShares) {
  constexpr int kRowCount = 8000;
  const auto [is_reverse, buyer_count] = GetParam();
  start_cluster(get_default_options(), /*has_workload=*/false);
  const Database database = connect_client(get_follower());
  const Transaction stock = database.begin();
  for (int row = 0; row < kRowCount; ++row) require_value(stock.set(fmt::format("item/{:04}", row), ""));
  require_value(wait_for(stock.commit()));

  bool is_stopped = false;
  std::vector<Future<int>> buyers;
  for (int process = 0; process < 8; ++process) {
    const Database client = connect_client(process % 3 == 2 ? get_leader() : get_follower(process % 3));
    for (int count = 0; count < buyer_count; ++count)
      buyers.push_back(repeat_purchases(client, is_reverse, is_stopped));
  }
  run_for(2500ms);
  is_stopped = true;
  std::vector<int> commit_counts;
  commit_counts.reserve(buyers.size());
  for (Future<int>& buyer : buyers) commit_counts.push_back(require_value(wait_for(std::move(buyer))));

  EXPECT_LE(std::ranges::max(commit_counts), 3 * std::ranges::min(commit_counts));
  const auto rows = require_value(wait_for(database.begin().get_range("item/", "item0")));
  EXPECT_EQ(std::ssize(rows) + std::reduce(commit_counts.begin(), commit_counts.end()), kRowCount);
}

}  // namespace
}  // namespace tillerkv::simulation
