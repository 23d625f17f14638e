#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

using Message = proto::Message;

constexpr Duration kOneWayDelay = 1500us;

bool is_peer_frame(const SimulatedFrame& frame, Message::BodyCase type) {
  return frame.service == Service::peer && frame.get_type() == type;
}

bool is_peer_commit(const SimulatedFrame& frame) {
  return is_peer_frame(frame, Message::kCommitRequest) &&
         frame.decode_message().commit_request().kind() == proto::CommitRequest::COMMIT;
}

class FlowControlTest : public Scenario {
 protected:
  // Connects one client to each node except the leader.
  void start_nodes(int node_count, Duration one_way_delay = kOneWayDelay) {
    ClusterOptions options = get_default_options();
    options.node_count = node_count;
    options.network_latency = {.minimum = one_way_delay, .maximum = one_way_delay};
    start_cluster(options, /*has_workload=*/false);
    for (int index = 0; index + 1 < node_count; ++index) databases_.push_back(connect_client(get_follower(index)));
    // Until then, a new client ID costs a read.
    run_for(1s);
  }

  void start_commits(const Database& database, int count) {
    for (int index = 0; index < count; ++index) {
      const Transaction transaction = database.begin(10s);
      require_value(transaction.set(fmt::format("row/{}", ++start_count_), "value"));
      transaction.commit().then([this, start_time = get_time()](const Result<Version>& result) {
        if (result) latencies_.push_back(get_time() - start_time);
      });
    }
  }

  // Each client starts one commit in each `interval`, for `duration`. Returns their median latency.
  Duration run_load(Duration interval, Duration duration) {
    for (const Duration end_time = get_time() + duration; get_time() < end_time; run_for(interval)) {
      for (const Database& database : databases_) start_commits(database, 1);
    }
    wait_for_commits();
    std::ranges::sort(latencies_);
    return latencies_[latencies_.size() / 2];
  }

  void wait_for_commits() {
    wait_until([&] { return latencies_.size() == start_count_; });
  }

  std::vector<Database> databases_;
  std::size_t start_count_ = 0;
  std::vector<Duration> latencies_;
};

TEST_F(FlowControlTest, FortyNodesSendSeveralCommitsInEachPacket) {
  start_nodes(40);
  // The frames of one write arrive at the same time.
  std::set<std::tuple<std::string, std::string, Duration>> packets;
  intercept_frames(FrameAction::hold, [&](const SimulatedFrame& frame) {
    if (frame.service == Service::peer) packets.emplace(frame.source_address, frame.target_address, get_time());
    return false;
  });
  const Duration median = run_load(650us, 250ms);
  release_frames();

  // Both directions. Without batches there are about 2 packets for each commit.
  EXPECT_LT(static_cast<double>(packets.size()) / static_cast<double>(start_count_), 0.55);
  // From the client to the log replicas and back is 6 one-way delays; the rest is the sync and the wait for a batch.
  EXPECT_LT(median, 8 * kOneWayDelay);
}

// The delay stands for the queues of a leader that is limited by packets.
TEST_F(FlowControlTest, ManyNodesSendOneBatchInEachRoundTrip) {
  constexpr int kNodeCount = 120;
  constexpr Duration kDelay = 6ms;
  constexpr int kRoundTripCount = 16;
  start_nodes(kNodeCount, kDelay);
  run_load(10ms, 100ms);
  latencies_.clear();
  start_count_ = 0;
  std::set<std::tuple<std::string, std::string, Duration>> packets;
  const std::string leader = get_leader().address;
  intercept_frames(FrameAction::hold, [&](const SimulatedFrame& frame) {
    if (frame.service == Service::peer && (frame.source_address == leader || frame.target_address == leader)) {
      packets.emplace(frame.source_address, frame.target_address, get_time());
    }
    return false;
  });
  const Duration median = run_load(3ms, kRoundTripCount * 4 * kDelay);
  release_frames();

  // Both directions, including reports and broadcasts.
  const double packet_ratio = static_cast<double>(packets.size()) / (kNodeCount * kRoundTripCount);
  fmt::print("RESULT {:.2f} packets per node and round trip; median {} us\n", packet_ratio, median / 1us);
  EXPECT_LT(packet_ratio, 4);
  EXPECT_LT(median, 9 * kDelay);
}

TEST_F(FlowControlTest, ShortRoundTripDelaysNoCommit) {
  start_nodes(40, 250us);
  run_load(650us, 100ms);
  proto::NodeStatus status = get_node_status(get_follower());
  EXPECT_EQ(status.counters().at("commit_batches_total"), status.counters().at("commit_sends_total"));
}

TEST_F(FlowControlTest, LeaderKeepsEnoughAppendsInFlightForRoundTrip) {
  constexpr Duration kDelay = 3ms;
  start_nodes(3, kDelay);
  EXPECT_LT(run_load(100us, 300ms), 6 * kDelay + 1200us);
}

TEST_F(FlowControlTest, NewLeaderAnswersEveryNodeBeforeItDrainsBacklogs) {
  start_nodes(40);
  // The backlogs take 200 ms on this link.
  for (const Machine& node : get_cluster().get_nodes()) {
    for (const Machine& table : get_cluster().get_tables())
      get_network().set_bandwidth(node.address, table.address, 8e6);
  }
  Machine& old_leader = get_leader();
  old_leader.host->set_paused(true);
  for (const Database& database : databases_) start_commits(database, 400);
  std::map<std::string, Duration> first_reply_times;
  std::size_t send_count = 0;
  intercept_frames(FrameAction::hold, [&](const SimulatedFrame& frame) {
    if (is_peer_frame(frame, Message::kCommitReply) && frame.decode_message().commit_reply().version() != 0) {
      first_reply_times.try_emplace(frame.target_address, get_time());
    }
    send_count += frame.target_address != old_leader.address && is_peer_commit(frame);
    return false;
  });
  wait_for_commits();
  release_frames();

  EXPECT_EQ(send_count, start_count_);
  ASSERT_EQ(first_reply_times.size(), databases_.size());
  const auto [first, last] = std::ranges::minmax(first_reply_times | std::views::values);
  EXPECT_LT(last - first, 6 * kOneWayDelay);
}

TEST_F(FlowControlTest, OneBackloggedNodeGetsCreditsOfIdleNodes) {
  start_nodes(40);
  start_commits(databases_.front(), 20'000);
  std::size_t send_count = 0;
  intercept_frames(FrameAction::postpone, [&](const SimulatedFrame& frame) {
    const bool is_commit = is_peer_commit(frame);
    send_count += is_commit;
    return is_commit;
  });
  run_for(900ms);
  const std::size_t total = LeaderOptions().total_credit_count;
  EXPECT_GT(send_count, total / 2);
  EXPECT_LE(send_count, total);
  release_frames();
  wait_for_commits();
}

TEST_F(FlowControlTest, ChangingBacklogsCauseFewAnnouncements) {
  ClusterOptions options = get_default_options();
  options.node_count = 30;
  // The commits take long enough for the nodes to report their demands.
  options.sync_latency = {.minimum = 30ms, .maximum = 30ms};
  options.node.leader.total_credit_count = 3000;
  options.network_latency = {.minimum = kOneWayDelay, .maximum = 2 * kOneWayDelay};
  start_cluster(options, /*has_workload=*/false);
  for (int index = 0; index < 25; ++index) databases_.push_back(connect_client(get_follower(index)));
  run_for(2s);
  std::map<std::string, int> counts;
  intercept_frames(FrameAction::hold, [&, leader = get_leader().address](const SimulatedFrame& frame) {
    if (frame.source_address == leader && is_peer_frame(frame, Message::kAnnouncement)) {
      counts[frame.target_address] += !frame.decode_message().announcement().is_broadcast();
    }
    return false;
  });
  for (int round = 0; round < 250; ++round) {
    // Each node that becomes active causes one too.
    if (round == 50) counts.clear();
    start_commits(databases_[round * 7 % databases_.size()], 30 + round * 37 % 120);
    run_for(4ms);
  }
  release_frames();
  wait_for_commits();
  // One for each tick of the leader.
  EXPECT_THAT(std::ranges::max(counts | std::views::values), testing::AllOf(testing::Ge(2), testing::Le(9)));
}

TEST_F(FlowControlTest, ValidationDoesNotWaitBehindBacklog) {
  start_nodes(3);
  intercept_frames(FrameAction::postpone, is_peer_commit);
  start_commits(databases_.front(), 20'000);
  run_for(100ms);
  const Duration start_time = get_time();
  require_value(wait_for(databases_.front().snapshot()));
  EXPECT_LT(get_time() - start_time, 8 * kOneWayDelay);
  release_frames();
  wait_for_commits();
}

TEST_F(FlowControlTest, TransactionBeyondFullAdmissionQueueIsRefusedRarely) {
  constexpr int kQueueLimit = 65'536;
  constexpr int kExcessCount = 100;
  ClusterOptions options = get_default_options();
  options.node.leader.total_credit_count = 30;
  start_cluster(options, /*has_workload=*/false);
  const Database database = connect_client(get_follower());
  intercept_frames(FrameAction::postpone, is_peer_commit);
  const auto get_counter_value = [&](const std::string& name) {
    return get_node_status(get_follower()).counters().at(name);
  };
  std::vector<Transaction> transactions;
  const auto start_transactions = [&](int count) {
    for (int index = 0; index < count; ++index) {
      transactions.push_back(database.begin({.allow_stale = true, .timeout = 30s}));
      std::ignore = transactions.back().get("item");
    }
  };
  // These commits use up the credits.
  start_transactions(30);
  run_for(50ms);
  for (const Transaction& transaction : transactions) {
    require_value(transaction.set("item", "value"));
    std::ignore = transaction.commit();
  }
  run_for(50ms);
  start_transactions(kQueueLimit + kExcessCount);
  // The node holds a read for 2 s.
  run_for(1900ms);

  ASSERT_EQ(get_counter_value("delayed_transactions"), kQueueLimit);
  // The delay doubles from 50 ms to 500 ms.
  EXPECT_THAT(get_counter_value("read_errors_total"),
              testing::AllOf(testing::Ge(kExcessCount), testing::Le(7 * kExcessCount)));
  release_frames();
}

}  // namespace
}  // namespace tillerkv::simulation
