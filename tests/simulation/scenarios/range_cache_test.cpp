#include "client/subscription/range_cache.h"

#include <random>
#include <set>

#include "client/client_core.h"
#include "common/test_hooks.h"
#include "protocol/rows.h"
#include "protocol/subscriptions.h"
#include "protocol/topology.h"
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

using client::CachedRange;
using proto::Message;
using State = CachedRange::State;

constexpr const char* kCacheAddress = "cache:1";
constexpr int kActorCount = 20;

std::string make_key(int actor, int row) { return fmt::format("cached/{:05}/{}", actor, row); }
KeyRange get_actor_range(int actor) { return get_prefix_range(fmt::format("cached/{:05}/", actor)); }

// Returns bounds with the rows of `range` that differ for each `index`, so that the cache does not share them.
KeyRange extend_range(KeyRange range, int index) {
  range.end.append(index, '\0');
  return range;
}

// One client caches ranges while another writes to them. Each state that a range ever shows is recorded with its
// version, and compared at the end with the rows that the writer's commits give for that version.
class RangeCacheTest : public Scenario, private CachedRange::Listener {
 protected:
  void start_cache(const Machine& node, std::size_t limit_bytes = std::size_t{1} << 30) {
    host_.emplace(get_network(), kCacheAddress);
    EventLoop& loop = host_->create_loop("cache");
    std::vector<std::string> addresses{node.address};
    for (const Machine& other : get_cluster().get_nodes()) {
      if (&other != &node) addresses.push_back(other.address);
    }
    core_ = client::ClientCore::create_core(loop, loop, nullptr, addresses, {.cache_memory_bytes = limit_bytes});
    writer_ = connect_client(get_leader());
    intercept_frames(FrameAction::drop, [this](const SimulatedFrame& frame) {
      observe_frame(frame);
      return false;
    });
  }

  void TearDown() override {
    is_writing_ = false;
    if (core_) {
      wait_until([&] { return !has_pending_write_; }, 120s);
      check_observations();
      core_->close();
    }
    Scenario::TearDown();
  }

  client::RangeCache& get_cache() { return core_->get_range_cache(); }
  CachedRange& add_range(KeyRange bounds) {
    return *ranges_.emplace_back(&get_cache().add_range(std::move(bounds), 0, *this));
  }
  void remove_range(CachedRange& range) {
    std::erase(ranges_, &range);
    get_cache().remove_range(range, *this);
  }

  // Each actor has a range, and so do all of them together.
  void add_actor_ranges() {
    for (int actor = 0; actor < kActorCount; ++actor) add_range(get_actor_range(actor));
    add_range(get_prefix_range("cached/"));
  }

  // Writes 5 rows for each actor in [first_actor, first_actor + actor_count).
  void fill_actors(int first_actor, int actor_count, std::size_t value_size) {
    std::string mutations;
    for (int actor = first_actor; actor < first_actor + actor_count; ++actor) {
      for (int row = 0; row < 5; ++row)
        append_mutation(mutations, {MutationType::set, make_key(actor, row), std::string(value_size, 'v')});
    }
    commit_mutations(std::move(mutations));
    wait_until([&] { return !has_pending_write_; });
  }

  // Commits random mutations of the first kActorCount actors, one commit after another.
  void start_writes() {
    is_writing_ = true;
    commit_random_mutations();
  }

  // Requires that all ranges reach the last commit.
  void expect_current_ranges(Duration timeout = 10s) {
    is_writing_ = false;
    wait_until([&] { return !has_pending_write_; }, 120s);
    const Version version = expect_commit();
    wait_until(
        [&] {
          return std::ranges::all_of(
              ranges_, [&](const CachedRange* range) { return range->is_usable() && range->get_version() >= version; });
        },
        timeout);
    observe_ranges();
  }

  void observe_ranges() {
    for (const CachedRange* range : ranges_) observe_range(*range);
  }

  void run_and_observe(Duration duration) {
    for (const Duration end_time = get_time() + duration; get_time() < end_time; run_for(20ms)) observe_ranges();
  }

  static ClusterOptions get_sharded_options(int table_count) {
    ClusterOptions options = get_default_options();
    options.table_count = table_count;
    options.table.shard.version_retention = 500ms;
    options.table.shard.pin_duration = 1s;
    options.node.store.management.min_split_bytes = 500;
    options.node.store.management.max_shard_bytes = 2'000;
    return options;
  }

  void drain_server(const std::string& name) {
    proto::AdminRequest request;
    request.set_drain_server(name);
    get_monitor().send_admin_request(get_follower(), request, [](const Result<void>& reply) { require_value(reply); });
    const Duration deadline = get_time() + 120s;
    while (find_server(get_monitor().get_topology(), name)) {
      if (get_time() > deadline) throw std::runtime_error("no progress: the drain did not end");
      run_and_observe(100ms);
    }
  }

  std::vector<CachedRange*> ranges_;
  std::shared_ptr<client::ClientCore> core_;
  Machine* subscribed_table_ = nullptr;  // Of the last subscription.
  int read_range_count_ = 0;             // In the requests of the caching client.
  int read_request_count_ = 0;
  int update_count_ = 0;    // Messages to the caching client.
  int unusable_count_ = 0;  // Changes to another state than `usable`.

 private:
  struct Observation {
    KeyRange bounds;
    std::size_t rows_hash;
  };

  void observe_frame(const SimulatedFrame& frame) {
    if (frame.get_type() == Message::kSubscriptionRequest && frame.target_address.starts_with("table") &&
        !frame.decode_message().subscription_request().subscriptions().empty()) {
      subscribed_table_ = get_cluster().find_machine(frame.target_address);
    }
    if (frame.get_type() == Message::kReadRequest && frame.source_address == kCacheAddress) {
      read_range_count_ += frame.decode_message().read_request().ranges_size();
      ++read_request_count_;
    }
    update_count_ += frame.get_type() == Message::kSubscriptionReply && frame.target_address == kCacheAddress;
  }

  void handle_range_change(CachedRange& range) override {
    unusable_count_ += !range.is_usable();
    observe_range(range);
  }

  void observe_range(const CachedRange& range) {
    if (!range.is_usable()) return;
    Version& last_version = last_versions_[range.get_bounds().begin + range.get_bounds().end];
    EXPECT_GE(range.get_version(), std::exchange(last_version, range.get_version()));
    std::string rows;
    range.scan_rows("", kKeySpaceEnd, /*is_reverse=*/false, [&](std::string_view key, std::string_view value) {
      EXPECT_EQ(range.find_value(key), value);
      append_row(rows, key, value);
      return true;
    });
    observations_.emplace(range.get_version(), Observation{range.get_bounds(), std::hash<std::string>()(rows)});
  }

  void commit_random_mutations() {
    std::string mutations;
    for (int count = 1 + static_cast<int>(random_() % 3); count > 0; --count) {
      const int actor = static_cast<int>(random_() % kActorCount);
      const std::string key = make_key(actor, static_cast<int>(random_() % 8));
      if (const auto choice = random_() % 100; choice < 60) {
        append_mutation(mutations,
                        {MutationType::set, key, std::to_string(random_()) + std::string(random_() % 200, 'v')});
      } else if (choice < 90) {
        append_mutation(mutations, {MutationType::add, key, "12345678"});
      } else if (choice < 99) {
        append_mutation(mutations, {MutationType::clear, key, ""});
      } else {
        append_mutation(mutations, {MutationType::clear_range, key, make_key(actor + 2, 2)});
      }
    }
    commit_mutations(std::move(mutations));
  }

  void commit_mutations(std::string mutations) {
    const Transaction transaction = writer_->begin({.timeout = 120s});
    visit_mutations(mutations, [&](const Mutation& mutation) {
      const auto& [type, key, operand] = mutation;
      if (type == MutationType::set) require_value(transaction.set(key, operand));
      if (type == MutationType::clear) require_value(transaction.clear(key));
      if (type == MutationType::clear_range) require_value(transaction.clear_range(key, operand));
      if (type == MutationType::add)
        require_value(transaction.add(key, static_cast<std::int64_t>(ByteReader(operand).read_fixed64())));
    });
    has_pending_write_ = true;
    transaction.commit().then([this, mutations = std::move(mutations)](const Result<Version>& version) {
      has_pending_write_ = false;
      ASSERT_TRUE(is_success(version));
      commits_[*version] = mutations;
      if (is_writing_) commit_random_mutations();
    });
  }

  void check_observations() {
    std::map<std::string, std::string> model;
    const auto apply_mutation = [&](const Mutation& mutation) {
      const std::string key(mutation.key);
      if (mutation.type == MutationType::set) model[key] = mutation.operand;
      if (mutation.type == MutationType::add) model[key] = apply_add(model[key], mutation.operand);
      if (mutation.type == MutationType::clear) model.erase(key);
      if (mutation.type == MutationType::clear_range)
        model.erase(model.lower_bound(key), model.lower_bound(std::string(mutation.operand)));
    };
    auto commit = commits_.begin();
    for (const auto& [version, observation] : observations_) {
      for (; commit != commits_.end() && commit->first <= version; ++commit)
        visit_mutations(commit->second, apply_mutation);
      std::string rows;
      for (const auto& [key, value] : std::ranges::subrange(model.lower_bound(observation.bounds.begin),
                                                            model.lower_bound(observation.bounds.end))) {
        append_row(rows, key, value);
      }
      ASSERT_EQ(observation.rows_hash, std::hash<std::string>()(rows))
          << observation.bounds.begin << " at version " << version;
    }
  }

  std::optional<SimulatedHost> host_;
  std::optional<Database> writer_;
  std::mt19937 random_{1};
  bool is_writing_ = false;
  bool has_pending_write_ = false;
  std::map<Version, std::string> commits_;
  std::multimap<Version, Observation> observations_;
  std::map<std::string, Version> last_versions_;
};

TEST_F(RangeCacheTest, FollowsEveryKindOfWriteWithoutReads) {
  start_cluster();
  start_cache(get_follower());
  fill_actors(0, kActorCount, 100);
  add_actor_ranges();
  expect_current_ranges();
  read_range_count_ = update_count_ = 0;
  start_writes();
  run_and_observe(1s);
  EXPECT_THAT(update_count_, testing::AllOf(testing::Gt(100), testing::Lt(220)));
  expect_current_ranges();
  EXPECT_EQ(read_range_count_, 0);
}

TEST_F(RangeCacheTest, AppliesWritesThatArriveDuringTheLoad) {
  start_cluster();
  start_cache(get_follower());
  start_writes();
  intercept_frames(FrameAction::postpone, [](const SimulatedFrame& frame) {
    return frame.get_type() == Message::kReadReply && frame.target_address == kCacheAddress;
  });
  add_actor_ranges();
  run_and_observe(100ms);
  EXPECT_EQ(ranges_.front()->get_state(), State::loading);
  release_frames();
  run_and_observe(100ms);
  expect_current_ranges();
}

TEST_F(RangeCacheTest, VersionAdvancesWithoutWrites) {
  start_cluster();
  start_cache(get_follower());
  add_actor_ranges();
  run_for(500ms);
  read_range_count_ = update_count_ = 0;
  run_for(2s);
  EXPECT_LE(update_count_, 26);
  const Version version = expect_commit();
  run_for(250ms);
  EXPECT_EQ(std::min(ranges_.front()->get_version(), version), version);
  EXPECT_EQ(read_range_count_, 0);
}

TEST_F(RangeCacheTest, IdlePeriodEmptiesNoCache) {
  ClusterOptions options = get_default_options();
  options.table.shard.version_retention = 500ms;
  start_cluster(options, /*has_workload=*/false);
  start_cache(get_follower());
  fill_actors(0, kActorCount, 100);
  add_actor_ranges();
  expect_current_ranges();
  read_range_count_ = 0;
  // Longer than every timeout and retention period.
  run_for(70s);
  start_writes();
  run_and_observe(100ms);
  expect_current_ranges();
  EXPECT_EQ(read_range_count_ + unusable_count_, 0);
}

TEST_F(RangeCacheTest, LossOfLeaderThatIsItsNodeEmptiesNoCache) {
  start_cluster();
  start_cache(get_leader());
  fill_actors(0, kActorCount, 100);
  add_actor_ranges();
  expect_current_ranges();
  read_range_count_ = 0;
  get_cluster().kill_process(get_leader());
  run_and_observe(1s);
  expect_current_ranges();
  EXPECT_EQ(read_range_count_ + unusable_count_, 0);
  EXPECT_EQ(probe_counts["cached_range_resumed"], ranges_.size());
}

TEST_F(RangeCacheTest, ReloadsOnlyRangesThatWereWrittenWhileItsReplicaWasSilent) {
  start_cluster();
  start_cache(get_follower());
  fill_actors(0, kActorCount, 100);
  add_actor_ranges();
  expect_current_ranges();
  read_range_count_ = 0;
  subscribed_table_->host->set_paused(true);
  fill_actors(3, 2, 50);
  expect_current_ranges();
  EXPECT_EQ(probe_counts["cached_range_reloaded"], 3);
}

TEST_F(RangeCacheTest, LeavesPausedReplicaBeforeIdleTimeoutButNotItsReplacement) {
  start_cluster(get_default_options(), /*has_workload=*/false);
  start_cache(get_follower());
  add_actor_ranges();
  expect_current_ranges();
  Machine* const first_table = subscribed_table_;

  first_table->host->set_paused(true);
  expect_current_ranges(/*timeout=*/400ms);
  first_table->host->set_paused(false);
  run_for(1s);
  Machine* const replacement = subscribed_table_;
  replacement->host->set_paused(true);
  run_for(700ms);

  EXPECT_NE(replacement, first_table);
  EXPECT_EQ(subscribed_table_, replacement);
  expect_current_ranges();
}

TEST_F(RangeCacheTest, SurvivesCrashedStalledAndReopenedReplicaUnderWrites) {
  start_cluster();
  start_cache(get_follower());
  add_actor_ranges();
  expect_current_ranges();

  start_writes();
  Machine* table = subscribed_table_;
  get_cluster().kill_process(*table);
  run_and_observe(300ms);
  get_cluster().start_process(*table);
  expect_current_ranges();
  run_for(3s);

  start_writes();
  subscribed_table_->row_faults.io_error_count = 1;
  run_and_observe(1s);
  expect_current_ranges();
  EXPECT_GT(probe_counts["subscription_revoked"], 0);

  start_writes();
  subscribed_table_->row_faults.is_write_stalled = true;
  run_and_observe(300ms);
  expect_current_ranges();
  EXPECT_GT(probe_counts["watch_replica_stalled"], 0);
}

TEST_F(RangeCacheTest, LeavesReplicaThatAdvancesButFallsBehind) {
  start_cluster(get_default_options(), /*has_workload=*/false);
  const Machine& node = get_follower();
  start_cache(node);
  add_range(get_actor_range(0));
  expect_current_ranges();
  const Machine* slow_table = subscribed_table_;
  for (const Machine* machine : get_cluster().get_machines()) {
    if (machine != &node && machine != slow_table)
      get_network().set_bandwidth(machine->address, slow_table->address, 60e3);
  }
  start_writes();
  run_and_observe(6s);
  EXPECT_NE(subscribed_table_, slow_table);
  EXPECT_GT(probe_counts["watch_replica_stalled"], 0);
  for (const Machine* machine : get_cluster().get_machines())
    get_network().set_bandwidth(machine->address, slow_table->address, 0);
  expect_current_ranges();
}

TEST_F(RangeCacheTest, EmptyRangesCountAgainstTheLimit) {
  start_cluster();
  start_cache(get_follower(), /*limit_bytes=*/2'000);
  add_actor_ranges();
  run_for(200ms);
  EXPECT_EQ(ranges_.front()->get_state(), State::usable);
  EXPECT_EQ(ranges_.back()->get_state(), State::uncached);
  EXPECT_LE(get_cache().get_used_bytes(), 2'000);
}

TEST_F(RangeCacheTest, SurvivesConnectionResetsAndNodeChangesUnderWrites) {
  start_cluster();
  start_cache(get_follower());
  add_actor_ranges();
  start_writes();
  for (int round = 0; round < 30; ++round) {
    run_and_observe(round % 5 * 10ms);
    run_for(round * 100us);
    get_network().reset_connections(round % 3 == 0 ? get_table(round / 3 % 3).address : kCacheAddress, "", 0.7);
  }
  expect_current_ranges();
  EXPECT_GT(probe_counts["cached_range_resumed"], 0);
  EXPECT_GT(probe_counts["cached_range_reloaded"], 0);
}

TEST_F(RangeCacheTest, SpansShardsThroughSplitsAndMoves) {
  start_cluster(get_sharded_options(5), /*has_workload=*/false);
  start_cache(get_follower());
  add_actor_ranges();
  fill_actors(0, kActorCount, 100);
  wait_until([&] { return get_monitor().get_topology().shards_size() > 3; }, 120s);
  expect_current_ranges();
  start_writes();
  drain_server(subscribed_table_->name);
  run_and_observe(200ms);
  expect_current_ranges();
}

TEST_F(RangeCacheTest, RangeOnSeveralReplicasShowsOneVersion) {
  start_cluster(get_sharded_options(6), /*has_workload=*/false);
  start_cache(get_follower());
  fill_actors(0, kActorCount, 400);
  run_for(30s);
  add_range(get_prefix_range("cached/"));
  expect_current_ranges();
  ASSERT_GT(probe_counts["cached_range_split"], 0);
  start_writes();
  for (int round = 0; round < 4; ++round) {
    intercept_frames(FrameAction::hold, [this](const SimulatedFrame& frame) {
      return frame.get_type() == Message::kSubscriptionReply && frame.source_address == subscribed_table_->address;
    });
    run_and_observe(100ms);
    if (round % 2 == 1) get_network().reset_connections(subscribed_table_->address);
    release_frames();
    run_and_observe(100ms);
  }
  expect_current_ranges();
}

TEST_F(RangeCacheTest, EvictsRangeThatDoesNotFitAndReadmitsItWhenMemoryIsFree) {
  constexpr std::size_t kLimitBytes = 100'000;
  start_cluster();
  start_cache(get_follower(), kLimitBytes);
  fill_actors(0, 1, 14'000);
  fill_actors(1, 1, 30'000);
  CachedRange& large = add_range(get_actor_range(0));
  CachedRange& oversized = add_range(get_actor_range(1));
  CachedRange& growing = add_range(get_actor_range(2));
  run_for(200ms);
  EXPECT_EQ(large.get_state(), State::usable);
  EXPECT_EQ(oversized.get_state(), State::uncached);
  EXPECT_EQ(growing.get_state(), State::usable);

  fill_actors(2, 1, 8'000);
  run_for(200ms);
  EXPECT_EQ(large.get_state(), State::usable);
  EXPECT_EQ(growing.get_state(), State::uncached);
  EXPECT_LE(get_cache().get_used_bytes(), kLimitBytes);

  remove_range(large);
  remove_range(oversized);
  expect_current_ranges();
  remove_range(growing);
  EXPECT_EQ(get_cache().get_used_bytes(), 0);
  run_for(100ms);
  update_count_ = 0;
  fill_actors(0, 3, 10);
  run_for(500ms);
  EXPECT_EQ(update_count_, 0);
}

TEST_F(RangeCacheTest, RetriesEvictedRangeWithBackoffUntilItHasShrunk) {
  start_cluster(get_default_options(), /*has_workload=*/false);
  start_cache(get_follower(), /*limit_bytes=*/100'000);
  fill_actors(0, 1, 30'000);
  const CachedRange& range = add_range(get_actor_range(0));
  run_for(50s);
  EXPECT_EQ(range.get_state(), State::uncached);
  EXPECT_LE(probe_counts["cached_range_evicted"], 3);
  fill_actors(0, 1, 10);
  run_for(10s);
  ASSERT_EQ(range.get_state(), State::usable);
  expect_current_ranges();
}

TEST_F(RangeCacheTest, LoadsLargeRangeInPagesAndReloadsAfterMoreWritesThanAMessageHolds) {
  start_cluster(get_default_options(), /*has_workload=*/false);
  start_cache(get_follower());
  fill_actors(0, 10, 60'000);
  for (int count = 0; count < 7; ++count) add_range(extend_range(get_prefix_range("cached/"), count));
  expect_current_ranges();
  EXPECT_GE(read_request_count_, 7 * 3'000'000 / (kReadReplyBytes + 61'000));
  fill_actors(0, 10, 61'000);
  expect_current_ranges();
  EXPECT_GT(probe_counts["subscription_write_not_sent"], 0);
}

TEST_F(RangeCacheTest, LoadsAndResumesManyRangesInBatches) {
  constexpr int kRangeCount = 5'000;
  start_cluster(get_default_options(), /*has_workload=*/false);
  start_cache(get_follower());
  fill_actors(0, kRangeCount, 10);
  for (int actor = 0; actor < kRangeCount; ++actor) add_range(get_actor_range(actor));
  expect_current_ranges();
  EXPECT_LT(read_request_count_, kRangeCount / 50);
  read_range_count_ = update_count_ = 0;
  get_cluster().kill_process(*subscribed_table_);
  expect_current_ranges();
  EXPECT_EQ(read_range_count_, 0);
  EXPECT_LT(update_count_, 50);
}

TEST_F(RangeCacheTest, NewRangeLoadsBeforeThoseThatRecover) {
  constexpr int kRangeCount = 5'000;
  start_cluster(get_default_options(), /*has_workload=*/false);
  start_cache(get_follower());
  for (int actor = 0; actor < kRangeCount; ++actor) add_range(get_actor_range(actor));
  expect_current_ranges();
  subscribed_table_->host->set_paused(true);
  fill_actors(0, kRangeCount, 10);
  wait_until([&] { return probe_counts["cached_range_reloaded"] >= 1'000; });
  const CachedRange& range = add_range(get_actor_range(kRangeCount));
  wait_until([&] { return range.is_usable(); });
  EXPECT_LT(read_range_count_, kRangeCount + kRangeCount * 3 / 4);
  expect_current_ranges();
}

TEST_F(RangeCacheTest, SlowClientLosesItsStreamAndRecovers) {
  start_cluster(get_default_options(), /*has_workload=*/false);
  const Machine& node = get_follower();
  start_cache(node);
  for (int count = 0; count < 4; ++count) add_range(extend_range(get_prefix_range("cached/"), count));
  expect_current_ranges();
  get_network().set_bandwidth(node.address, kCacheAddress, 20e6);
  for (int round = 0; round < 12; ++round) fill_actors(0, 2, 90'000 + round);
  run_for(20ms);
  EXPECT_GT(probe_counts["subscription_client_too_slow"], 0);
  get_network().set_bandwidth(node.address, kCacheAddress, 0);
  expect_current_ranges();
}

TEST_F(RangeCacheTest, RangeWithoutReplicaBecomesUncachedUntilOneReturns) {
  start_cluster();
  start_cache(get_follower());
  intercept_frames(FrameAction::reset, [](const SimulatedFrame& frame) { return frame.service == Service::watch; });
  const CachedRange& range = add_range(get_actor_range(0));
  run_for(500ms);
  EXPECT_EQ(range.get_state(), State::uncached);
  release_frames();
  expect_current_ranges();
}

TEST_F(RangeCacheTest, ReloadsWhenEveryResumptionStalls) {
  start_cluster(get_default_options(), /*has_workload=*/false);
  start_cache(get_follower());
  add_actor_ranges();
  expect_current_ranges();
  // A replica is silent from each request to resume until the next request to load.
  const auto is_silent = std::make_shared<bool>(true);
  intercept_frames(FrameAction::hold, [is_silent](const SimulatedFrame& frame) {
    if (frame.get_type() == Message::kSubscriptionRequest) {
      visit_subscriptions(frame.decode_message().subscription_request().subscriptions(),
                          [&](const Subscription& subscription) { *is_silent = subscription.version != 0; });
    }
    return *is_silent && frame.service == Service::watch && frame.source_address.starts_with("table");
  });
  fill_actors(0, kActorCount, 100);
  expect_current_ranges(20s);
}

class SlowLoadTest : public RangeCacheTest {
 protected:
  // Loads a range of several pages, each of which arrives `reply_delay` late, while other keys are written.
  const CachedRange& run_load(Duration reply_delay, Duration version_retention, Duration duration) {
    ClusterOptions options = get_default_options();
    options.table.shard.version_retention = version_retention;
    start_cluster(options, /*has_workload=*/false);
    start_cache(get_follower());
    fill_actors(0, 6, 90'000);
    intercept_frames(FrameAction::drop, [this](const SimulatedFrame& frame) {
      return drops_pins_ && frame.get_type() == Message::kPinRequest;
    });
    intercept_frames(FrameAction::postpone, [this, reply_delay](const SimulatedFrame& frame) {
      if (frame.get_type() != Message::kReadReply || frame.target_address != kCacheAddress) return false;
      const Message message = frame.decode_message();
      if (message.ByteSizeLong() < 50'000) return false;
      const bool is_node_probe = message.read_reply().id() >> 63 != 0;
      if (!is_node_probe) load_versions_.insert(message.read_reply().version());
      return get_time() < arrival_times_.try_emplace(message.read_reply().id(), get_time() + reply_delay).first->second;
    });
    const CachedRange& range = add_range(get_prefix_range("cached/"));
    for (const Duration end_time = get_time() + duration; get_time() < end_time; run_for(200ms)) {
      expect_commit();
      get_network().retry_held_frames();
    }
    return range;
  }

  bool drops_pins_ = false;
  std::set<Version> load_versions_;
  std::map<std::uint64_t, Duration> arrival_times_;  // By request ID.
};

TEST_F(SlowLoadTest, EndsAlthoughEachReplyTakesManySeconds) { EXPECT_TRUE(run_load(7s, 60s, 240s).is_usable()); }
TEST_F(SlowLoadTest, OutlastsVersionRetention) { EXPECT_TRUE(run_load(2s, 500ms, 10s).is_usable()); }

TEST_F(SlowLoadTest, BacksOffWhileItsVersionsExpire) {
  drops_pins_ = true;
  EXPECT_EQ(run_load(2s, 500ms, 60s).get_state(), State::uncached);
  // Three attempts at once, one after 8 s, and one after 16 s more.
  EXPECT_LE(load_versions_.size(), 5);
}

TEST_F(SlowLoadTest, EndsAlthoughLargeRepliesBreakTheConnection) {
  start_cluster(get_default_options(), /*has_workload=*/false);
  start_cache(get_follower());
  fill_actors(0, 20, 10'000);
  std::optional<Duration> reset_time;
  intercept_frames(FrameAction::drop, [&](const SimulatedFrame& frame) {
    if (frame.target_address != kCacheAddress || frame.decode_message().ByteSizeLong() < 100'000) return false;
    reset_time = reset_time.value_or(get_time() + 2s);
    return true;
  });
  const CachedRange& range = add_range(get_prefix_range("cached/"));
  for (int count = 0; count < 100; ++count, run_for(100ms)) {
    if (!reset_time || get_time() < *reset_time) continue;
    reset_time.reset();
    get_network().reset_connections(kCacheAddress);
  }
  release_frames();
  EXPECT_TRUE(range.is_usable());
  EXPECT_FALSE(reset_time);
}

TEST_F(RangeCacheTest, SlowClientsShareOneLimitOfUnsentUpdates) {
  start_cluster(get_default_options(), /*has_workload=*/false);
  const Machine& node = get_follower();
  start_cache(node);
  struct IdleListener final : client::CachedRange::Listener {
    void handle_range_change(CachedRange& /*range*/) override {}
  } listener;
  std::vector<std::shared_ptr<client::ClientCore>> clients;
  for (int count = 0; count < 10; ++count) {
    clients.push_back(
        client::ClientCore::create_core(core_->get_loop(), core_->get_loop(), nullptr, {node.address}, {}));
    for (int index = 0; index < 10; ++index)
      clients.back()->get_range_cache().add_range(extend_range(get_actor_range(0), index), 0, listener);
  }
  run_for(1s);
  get_network().set_bandwidth(node.address, kCacheAddress, 20e6);
  // Each client gets 20 MB, which is below the limit for one.
  for (int round = 0; round < 20; ++round) fill_actors(0, 1, 20'000 + round);
  run_for(20ms);
  EXPECT_GT(probe_counts["subscription_client_too_slow"], 0);
  for (const auto& client : clients) client->close();
}

TEST_F(RangeCacheTest, NodeRefusesSystemKeys) {
  start_cluster();
  Message request;
  append_subscription(*request.mutable_subscription_request()->mutable_subscriptions(), {1, 0, "", kKeySpaceEnd});
  EXPECT_EQ(get_result_name(wait_for(send_request(get_follower(), request))), "invalid_argument");
}

}  // namespace
}  // namespace tillerkv::simulation
