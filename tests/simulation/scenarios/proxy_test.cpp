// Batches between nodes and the leader, directly and through proxies.
#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "common/test_hooks.h"
#include "tests/simulation/scenarios/owner_lease_fixture.h"

namespace tillerkv::simulation {
namespace {

using Message = proto::Message;

constexpr Duration kOneWayDelay = 700us;
constexpr Duration kMaxProxyDelay = 50ms;

class ProxyTest : public OwnerLeaseFixture {
 protected:
  static ClusterOptions get_cluster_options(int node_count) {
    ClusterOptions options = get_default_options();
    options.node_count = node_count;
    options.zone_count = 3;
    options.network_latency = {.minimum = kOneWayDelay, .maximum = kOneWayDelay};
    return options;
  }

  // Connects one client to each node except the leader.
  void start_clients(const ClusterOptions& options, bool has_workload = false) {
    start_cluster(options, has_workload);
    for (int index = 0; index + 1 < options.node_count; ++index) {
      databases_.push_back(connect_client(get_follower(index), /*has_one_address=*/true));
    }
    run_for(1s);
  }

  // Of the 7 followers, two are standbys and one is the proxy of all.
  void start_with_one_proxy() {
    ClusterOptions options = get_cluster_options(8);
    options.zone_count = 0;
    options.node.leader.min_proxied_node_count = 2;
    options.node.leader.proxy_count = 1;
    start_clients(options, /*has_workload=*/true);
    intercept_frames(FrameAction::hold, [this](const SimulatedFrame& frame) {
      if (frame.service == Service::proxied && frame.target_address == get_leader().address) {
        proxy_ = get_cluster().find_machine(frame.source_address);
      }
      return false;
    });
    wait_until([this] { return proxy_ != nullptr; });
    release_frames();
    ASSERT_EQ(count_proxied_nodes(), 7);
    // The proxy's own client fails with it.
    for (int index = 0; index < 7; ++index) {
      if (&get_follower(index) == proxy_) databases_.erase(databases_.begin() + index);
    }
    healthy_latency_ = run_load(2ms, 100ms).back();
  }

  int count_proxied_nodes() {
    int count = 0;
    for (const Machine& node : get_cluster().get_nodes()) {
      count += static_cast<int>(get_node_status(node).counters().at("uses_proxy"));
    }
    return count;
  }

  // Each client starts one commit in each `interval`, for `duration`. Returns their latencies in ascending order.
  std::vector<Duration> run_load(Duration interval, Duration duration) {
    const auto latencies = std::make_shared<std::vector<Duration>>();
    std::size_t start_count = 0;
    for (const Duration end_time = get_time() + duration; get_time() < end_time;) {
      for (const Database& database : databases_) {
        const Transaction transaction = database.begin(10s);
        require_value(transaction.set(fmt::format("row/{}", ++start_count), "value"));
        transaction.commit().then([this, latencies, start_time = get_time()](const Result<Version>& result) {
          if (result) latencies->push_back(get_time() - start_time);
        });
        run_for(interval / databases_.size());
      }
    }
    wait_until([&] { return latencies->size() == start_count; });
    std::ranges::sort(*latencies);
    return *latencies;
  }

  // Runs `load`, and returns how many writes per second each machine has made or received on the nodes' services.
  std::map<std::string, double> measure_packet_rates(absl::FunctionRef<void()> load) {
    // The frames of one write arrive at the same time.
    std::set<std::tuple<std::string, std::string, Duration>> packets;
    intercept_frames(FrameAction::hold, [&](const SimulatedFrame& frame) {
      const bool is_counted =
          frame.service == Service::peer || frame.service == Service::proxy || frame.service == Service::proxied;
      if (is_counted && frame.source_address != frame.target_address) {
        packets.emplace(frame.source_address, frame.target_address, get_time());
      }
      return false;
    });
    const Duration start_time = get_time();
    load();
    release_frames();
    std::map<std::string, double> rates;
    for (const auto& [source, target, time] : packets) {
      for (const std::string& address : {source, target}) rates[address] += 1 / to_seconds(get_time() - start_time);
    }
    return rates;
  }

  void expect_bounded_delay() { EXPECT_LT(run_load(2ms, 700ms).back(), healthy_latency_ + kMaxProxyDelay); }

  void TearDown() override {
    databases_.clear();
    OwnerLeaseFixture::TearDown();
  }

  std::vector<Database> databases_;
  Machine* proxy_ = nullptr;
  Duration healthy_latency_{};
};

TEST_F(ProxyTest, TwoHundredNodesKeepPacketBudgetsAndSurviveLeader) {
  start_clients(get_cluster_options(200));
  run_load(3333us, 150ms);
  std::vector<Duration> latencies;
  std::map<std::string, double> rates = measure_packet_rates([&] { latencies = run_load(3333us, 200ms); });
  const double leader_rate = rates.extract(get_leader().address).mapped();
  const double max_node_rate = std::ranges::max(rates | std::views::values);
  fmt::print("RESULT leader {:.0f} packets/s; busiest proxy {:.0f}; median {} us\n", leader_rate, max_node_rate,
             latencies[latencies.size() / 2] / 1us);
  // 12,000 frames of the proxies, and the keepalives, pings and announcements of the direct connections.
  EXPECT_LT(leader_rate, 14'000);
  EXPECT_LT(max_node_rate, 17'000);
  EXPECT_LT(latencies[latencies.size() / 2], 12ms);

  const std::uint64_t resend_count = probe_counts["commit_resent_by_node"];
  get_leader().host->set_paused(true);
  latencies = run_load(3333us, 300ms);
  fmt::print("RESULT longest wait {} ms; {} resends of {} commits\n", latencies.back() / 1ms,
             probe_counts["commit_resent_by_node"] - resend_count, latencies.size());
  EXPECT_LT(latencies.back(), 150ms);
  EXPECT_LT(probe_counts["commit_resent_by_node"] - resend_count, latencies.size() / 4);
  rates = measure_packet_rates([&] { run_load(3333us, 100ms); });
  EXPECT_LT(std::ranges::max(rates | std::views::values), 20'000);
}

TEST_F(ProxyTest, TwoHundredNodesWithoutProxiesArePaced) {
  ClusterOptions options = get_cluster_options(200);
  options.node.leader.min_proxied_node_count = 1000;
  start_clients(options);
  run_load(3333us, 150ms);
  std::vector<Duration> latencies;
  const std::map<std::string, double> rates = measure_packet_rates([&] { latencies = run_load(3333us, 200ms); });
  fmt::print("RESULT leader {:.0f} packets/s; median {} us\n", rates.at(get_leader().address),
             latencies[latencies.size() / 2] / 1us);
  // 10,000 batches, 2,000 heartbeats, and their replies, some of which span two records.
  EXPECT_LT(rates.at(get_leader().address), 30'000);
}

TEST_F(ProxyTest, PausedProxyDelaysCommitsBrieflyAndEndsNoLease) {
  start_with_one_proxy();
  const Engine& engine = start_engine(&get_follower(0) == proxy_ ? get_follower(1) : get_follower(0));
  proxy_->host->set_paused(true);
  expect_bounded_delay();
  run_for(3 * kTtl);
  EXPECT_EQ(count_live_leases(engine), 1);
}

TEST_F(ProxyTest, NodesMoveToAnotherProxyAfterKill) {
  start_with_one_proxy();
  get_cluster().kill_process(*proxy_);
  expect_bounded_delay();
  get_cluster().start_process(*proxy_);
  run_for(2s);
  EXPECT_EQ(count_proxied_nodes(), 7);
}

// The proxy keeps delivering, and the leader keeps hearing it.
TEST_F(ProxyTest, LeaderReplacesProxyWhoseLinkIsTooSlow) {
  start_with_one_proxy();
  get_network().set_bandwidth(proxy_->address, get_leader().address, 50e3);
  expect_bounded_delay();
  const std::map<std::string, double> rates = measure_packet_rates([&] { run_load(2ms, 200ms); });
  EXPECT_LT(rates.at(get_leader().address), 2'000);
  EXPECT_GE(count_proxied_nodes(), 6);
  get_network().set_bandwidth(proxy_->address, get_leader().address, 0);
}

TEST_F(ProxyTest, LossOfRepliesAfterLastRequestIsDetected) {
  start_with_one_proxy();
  intercept_frames(FrameAction::hold, [](const SimulatedFrame& frame) {
    return frame.service == Service::proxied && frame.get_type() == Message::kCommitReply;
  });
  EXPECT_LT(run_load(1ms, 1ms).back(), healthy_latency_ + kMaxProxyDelay);
}

TEST_F(ProxyTest, ResetOfConnectionBetweenProxyAndLeaderLosesNoRequest) {
  start_with_one_proxy();
  bool is_reset = false;
  intercept_frames(FrameAction::reset, [&](const SimulatedFrame& frame) {
    return frame.service == Service::proxied && frame.get_type() == Message::kCommitRequest &&
           !std::exchange(is_reset, true);
  });
  expect_bounded_delay();
  release_frames();
  EXPECT_TRUE(is_reset);
}

TEST_F(ProxyTest, LateBatchesOfAbandonedProxyDoNotRedirectReplies) {
  start_with_one_proxy();
  intercept_frames(FrameAction::hold, [](const SimulatedFrame& frame) {
    return frame.service == Service::proxied && frame.get_type() == Message::kCommitRequest;
  });
  run_load(2ms, 100ms);
  const Future<Version> commit = set_value(databases_.front(), "key", "value");
  // The leader has the request, and has not yet answered it.
  run_for(3 * kOneWayDelay);
  proxy_->host->set_paused(true);
  release_frames();
  run_for(healthy_latency_);
  EXPECT_EQ(commit.await_ready(), true);
}

TEST_F(ProxyTest, SlowLeaderMovesNoNodeToDirectPath) {
  start_with_one_proxy();
  const std::uint64_t slow_count = probe_counts["proxy_was_slow"];
  bool is_stalled = true;
  intercept_frames(FrameAction::hold, [&, leader = get_leader().address](const SimulatedFrame& frame) {
    return is_stalled && frame.source_address != leader && frame.target_address == leader &&
           (frame.service == Service::peer || frame.service == Service::proxied);
  });
  get_network().get_scheduler().schedule_task(80ms, [&] {
    is_stalled = false;
    get_network().retry_held_frames();
  });
  EXPECT_GT(run_load(2ms, 200ms).back(), 70ms);
  release_frames();
  EXPECT_EQ(probe_counts["proxy_was_slow"], slow_count);
}

TEST_F(ProxyTest, StaleSnapshotOfIdleNodeFollowsCommitsBehindSlowProxy) {
  start_with_one_proxy();
  const Database reader = databases_.back();
  get_network().set_bandwidth(get_leader().address, proxy_->address, 100);
  for (int round = 0; round < 10; ++round) {
    const Version version = require_value(wait_for(set_value(databases_.front(), "key", "value")));
    run_for(30ms);
    const Snapshot snapshot = require_value(wait_for(reader.snapshot({.allow_stale = true})));
    EXPECT_GE(snapshot.get_version(), version);
  }
  get_network().set_bandwidth(get_leader().address, proxy_->address, 0);
}

TEST_F(ProxyTest, LargeCommitBypassesProxy) {
  start_with_one_proxy();
  std::vector<Service> services;
  intercept_frames(FrameAction::hold, [&](const SimulatedFrame& frame) {
    if (frame.get_type() == Message::kCommitRequest && frame.payload.size() > 1'000'000) {
      services.push_back(frame.service);
    }
    return false;
  });
  require_value(wait_for(set_value(databases_.front(), "large", std::string(1'000'000, 'x'))));
  release_frames();
  EXPECT_THAT(services, testing::ElementsAre(Service::client, Service::peer));
  run_for(1s);
  EXPECT_EQ(count_proxied_nodes(), 7);
}

TEST_F(ProxyTest, ClusterVersion4UsesNoBatches) {
  ClusterOptions options = get_cluster_options(4);
  options.zone_count = 0;
  options.cluster_version = kClusterVersion4;
  options.node.leader.min_proxied_node_count = 2;
  start_clients(options);
  bool has_rules = false;
  intercept_frames(FrameAction::hold, [&](const SimulatedFrame& frame) {
    has_rules |= frame.get_type() == Message::kAnnouncement && frame.decode_message().announcement().has_batch_rules();
    return false;
  });
  run_load(2ms, 1500ms);
  EXPECT_FALSE(has_rules);
  EXPECT_EQ(count_proxied_nodes(), 0);

  proto::AdminRequest request;
  request.set_raise_cluster_version(kClusterVersion5);
  require_value(execute_admin(request));
  EXPECT_LT(run_load(2ms, 1s).back(), kMaxProxyDelay);
  release_frames();
  EXPECT_TRUE(has_rules);
  EXPECT_EQ(count_proxied_nodes(), 3);
}

}  // namespace
}  // namespace tillerkv::simulation
