#include "common/test_hooks.h"
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

constexpr std::size_t kValueBytes = std::size_t{512} << 10;
constexpr int kReadCount = 400;

using ValueFuture = Future<std::optional<std::string>>;

class LargeReadTest : public Scenario {
 protected:
  void SetUp() override {
    ClusterOptions options = get_default_options();
    options.table.log.storage.segment_bytes = 8 * kValueBytes;
    start_cluster(options, /*has_workload=*/false);
    node_ = &get_follower();
    database_ = connect_client(*node_);
    require_value(wait_for(set_value(*database_, "large", std::string(kValueBytes, 'x'))));
    require_value(wait_for(set_value(*database_, "small", "value")));
    snapshot_ = require_value(wait_for(database_->snapshot()));
    for (const Machine& table : get_cluster().get_tables())
      get_network().set_bandwidth(table.address, node_->address, 200e6);
  }

  std::vector<ValueFuture> start_large_reads() {
    std::vector<ValueFuture> reads;
    std::generate_n(std::back_inserter(reads), kReadCount, [&] { return snapshot_->get("large"); });
    return reads;
  }

  void expect_large_values(std::vector<ValueFuture> reads) {
    for (ValueFuture& read : reads)
      EXPECT_EQ(require_value(wait_for(std::move(read))).value_or("").size(), kValueBytes);
  }

  Machine* node_ = nullptr;
  std::optional<Database> database_;
  std::optional<Snapshot> snapshot_;
};

TEST_F(LargeReadTest, DoNotDelayAnotherClient) {
  const Snapshot other_snapshot = require_value(wait_for(connect_client(*node_).snapshot()));
  std::vector<ValueFuture> reads = start_large_reads();
  run_for(150ms);
  const Duration start_time = get_time();
  EXPECT_EQ(require_value(wait_for(other_snapshot.get("small"))), "value");
  EXPECT_LT(to_milliseconds(get_time() - start_time), 50);
  EXPECT_FALSE(reads.back().await_ready());
  expect_large_values(std::move(reads));
}

TEST_F(LargeReadTest, WaitOnTheNodeWhileTheClientReceivesSlowly) {
  get_network().set_bandwidth(node_->address, std::string(kClientAddress), 50e6);
  const auto reply_count = std::make_shared<int>();
  intercept_frames(FrameAction::deliver, [this, reply_count](const SimulatedFrame& frame) {
    *reply_count += frame.target_address == node_->address && frame.get_type() == proto::Message::kReadReply &&
                    frame.decode_message().read_reply().values().size() > kValueBytes;
    return false;
  });
  std::vector<ValueFuture> reads = start_large_reads();
  run_for(1s);
  // The client has received about 95. The others are in the node, or were hedged.
  EXPECT_LT(*reply_count, kReadCount * 3 / 4);
  expect_large_values(std::move(reads));
}

TEST_F(LargeReadTest, LeaveTheQueueAsFastAsTheClientReceives) {
  get_network().set_bandwidth(node_->address, std::string(kClientAddress), 50e6);
  // Otherwise a hedge could answer for a read that stays in the queue.
  for (const Machine& node : get_cluster().get_nodes())
    get_network().set_partitioned(std::string(kClientAddress), node.address, &node != node_);
  const auto delayed_count = probe_counts["client_read_delayed"];
  const Duration start_time = get_time();
  expect_large_values(start_large_reads());
  EXPECT_LT(to_milliseconds(get_time() - start_time), 5000);  // The link needs 4,194 ms.
  EXPECT_GT(probe_counts["client_read_delayed"], delayed_count);
}

TEST_F(LargeReadTest, WaitOnTheTableServerWhileTheNodeReceivesSlowly) {
  for (const Machine& table : get_cluster().get_tables())
    get_network().set_bandwidth(table.address, node_->address, 40e6);
  const auto blocked_count = probe_counts["shard_read_blocked"];
  expect_large_values(start_large_reads());
  EXPECT_GT(probe_counts["shard_read_blocked"], blocked_count);
}

}  // namespace
}  // namespace tillerkv::simulation
