#include "common/test_hooks.h"
#include "import/part_importer.h"
#include "protocol/lost_ranges.h"
#include "protocol/rows.h"
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

using testing::HasSubstr;

class LostRangeTest : public Scenario {
 protected:
  static constexpr int kRowCount = 200;

  static std::string format_key(int index) { return fmt::format("row/{:03}", index); }

  void SetUp() override {
    ClusterOptions options = get_default_options();
    options.table_count = 9;
    options.table.shard.version_retention = 500ms;
    options.table.shard.pin_duration = 1s;
    options.table.log.cache_bytes = 1;
    options.node.store.management.min_split_bytes = 500;
    options.node.store.management.shards_per_server = 3;
    options.node.store.management.dead_server_timeout = 5s;
    start_cluster(options, /*has_workload=*/false);
    skip_final_checks();
    database_ = connect_client(get_follower());
    for (int index = 0; index < kRowCount; ++index)
      require_value(wait_for(set_value(*database_, format_key(index), value_)));
    run_for(20s);
    ASSERT_GE(get_topology().shards_size(), 6);
  }

  const proto::Topology& get_topology() { return get_monitor().get_topology(); }

  // Moves the log off the replicas of the shard that holds `key`, and kills them.
  void kill_replicas(std::string_view key) {
    const proto::Shard shard = get_topology().shards(find_shard_index(get_topology(), key));
    for (const std::string& name : shard.replicas()) {
      replicas_.push_back(get_cluster().find_machine(name));
      if (!contains_name(get_topology().log_members(), name)) continue;
      replace_log_member(*replicas_.back(),
                         *std::ranges::find_if(get_cluster().get_tables(), [&](const Machine& table) {
                           return !is_log_assigned(get_topology(), table.name) && !is_shard_assigned(shard, table.name);
                         }));
      run_for(500ms);
    }
    for (Machine* table : replicas_) get_cluster().kill_process(*table);
    run_for(3s);
  }

  void drain_table(const Machine& table, bool is_forced) {
    proto::AdminRequest request;
    is_forced ? request.set_force_drain(table.name) : request.set_drain_server(table.name);
    require_value(execute_admin(request));
  }

  void declare_replicas_lost() {
    for (const Machine* table : replicas_) drain_table(*table, /*is_forced=*/true);
    wait_until([&] { return !list_lost_ranges(get_topology()).empty(); });
    run_for(200ms);
  }

  bool is_lost(std::string_view key) { return get_topology().shards(find_shard_index(get_topology(), key)).is_lost(); }

  Result<std::optional<std::string>> read_value(std::string_view key) {
    return wait_for(require_value(wait_for(database_->snapshot())).get(key));
  }

  Result<Version> commit_with_id(std::string_view key, std::uint64_t sequence) {
    const Transaction transaction = database_->begin(2s);
    require_value(transaction.set(key, value_));
    return wait_for(transaction.commit({"caller", sequence}));
  }

  // Replaces the first lost range by one row, through `node`.
  void refill_lost_range(const Machine& node, const std::string& key) {
    import_row(node, {.job_name = "refill", .range = list_lost_ranges(get_topology()).front(), .replaces_rows = true},
               key);
  }

  void import_row(const Machine& node, const ImportPlan& plan, const std::string& key) {
    PartImporter importer(connect_client(node, /*has_one_address=*/true), plan, 20s);
    std::string rows;
    append_row(rows, key, "restored");
    require_value(wait_for(importer.begin_part()));
    require_value(wait_for(importer.finish_part(require_value(wait_for(importer.stage_sorted_run(0, rows))))));
    require_value(wait_for(importer.publish_job([](std::string_view /*reason*/) {})));
    require_value(wait_for(importer.close_importer()));
  }

  void expect_other_rows() {
    for (int index = 0; index < kRowCount; ++index) {
      const auto value = read_value(format_key(index));
      ASSERT_EQ(get_result_name(value), is_lost(format_key(index)) ? "range_lost" : "success");
      if (value) EXPECT_EQ(*value, value_);
    }
  }

  const std::string value_ = std::string(100, 'x');
  std::optional<Database> database_;
  std::vector<Machine*> replicas_;
};

TEST_F(LostRangeTest, NeitherTimeoutNorPartialDeclarationLosesShard) {
  kill_replicas(format_key(0));
  drain_table(*replicas_[0], /*is_forced=*/true);
  drain_table(*replicas_[1], /*is_forced=*/true);
  run_for(20s);
  get_cluster().start_process(*replicas_[2]);
  run_for(2s);
  // A working copy outweighs the declaration.
  drain_table(*replicas_[2], /*is_forced=*/true);
  wait_until([&] { return get_topology().retired_names_size() == 3; }, 30s);
  EXPECT_EQ(probe_counts["shard_lost"], 0);
  expect_other_rows();
}

TEST_F(LostRangeTest, WriteIsStoredRejectionAndEarlierCommitKeepsItsOutcome) {
  const std::string key = format_key(0);
  kill_replicas(key);
  const Version version = require_value(commit_with_id(key, 1));
  declare_replicas_lost();

  const Result<Version> rejection = commit_with_id(key, 2);
  ASSERT_EQ(get_result_name(rejection), "range_lost");
  EXPECT_THAT(rejection.error().message, HasSubstr(quote_range(list_lost_ranges(get_topology()).front())));
  get_cluster().kill_process(get_leader());
  EXPECT_EQ(require_value(commit_with_id(key, 1)), version);
  EXPECT_EQ(get_result_name(commit_with_id(key, 2)), "range_lost");
  EXPECT_EQ(get_result_name(commit_with_id(format_key(kRowCount - 1), 2)), "sequence_reused");
  EXPECT_FALSE(require_value(wait_for(database_->get_outcome("caller", 2))).is_committed);
  EXPECT_EQ(get_result_name(commit_with_id(key, 3)), "range_lost");
  expect_other_rows();
}

TEST_F(LostRangeTest, RunRejectsEveryKindOfWriteWholeAndWithoutRetry) {
  kill_replicas(format_key(100));
  declare_replicas_lost();
  const KeyRange range = list_lost_ranges(get_topology()).front();
  const std::vector<std::function<Result<void>(Transaction&)>> writes{
      [&](Transaction& transaction) { return transaction.add(range.begin, 1); },
      [&](Transaction& transaction) { return transaction.clear(range.begin); },
      [&](Transaction& transaction) { return transaction.clear_range("", "z"); },
      [&](Transaction& transaction) {
        return transaction.set_versionstamped_key(range.begin + "12345678", range.begin.size(), "");
      }};
  for (const auto& write : writes) {
    int attempt_count = 0;
    const Result<void> result = wait_for(database_->run([&](Transaction& transaction) -> Future<void> {
      ++attempt_count;
      require_value(transaction.set("witness", ""));
      co_return write(transaction);
    }));
    ASSERT_EQ(get_result_name(result), "range_lost");
    EXPECT_FALSE(result.error().is_retryable);
    EXPECT_EQ(attempt_count, 1);
  }
  EXPECT_EQ(get_value(*database_, "witness"), std::nullopt);
  const Transaction transaction = database_->begin(2s);
  require_value(transaction.clear_range("", range.begin));
  require_value(transaction.set(range.end, value_));
  EXPECT_TRUE(is_success(wait_for(transaction.commit())));
}

TEST_F(LostRangeTest, ReadAfterRefillWaitsForShardMapOfItsVersion) {
  kill_replicas(format_key(0));
  declare_replicas_lost();
  const Database database = connect_client(get_follower(), /*has_one_address=*/true);
  intercept_frames(FrameAction::hold, [&, address = get_follower().address](const SimulatedFrame& frame) {
    return frame.target_address == address && frame.get_type() == proto::Message::kLogNotice;
  });
  refill_lost_range(get_leader(), format_key(0));
  auto value = require_value(wait_for(database.snapshot())).get(format_key(0));
  run_for(100ms);
  release_frames();
  EXPECT_EQ(require_value(wait_for(std::move(value))), "restored");
}

TEST_F(LostRangeTest, ReadsAndWatchesOfRefilledRangeFailAtEarlierVersion) {
  const Snapshot intact_snapshot = require_value(wait_for(database_->snapshot()));
  kill_replicas(format_key(0));
  declare_replicas_lost();
  const KeyRange range = list_lost_ranges(get_topology()).front();
  const Snapshot lost_snapshot = require_value(wait_for(database_->snapshot()));
  refill_lost_range(get_leader(), format_key(0));
  ASSERT_EQ(get_value(*database_, format_key(0)), "restored");
  for (const Snapshot& snapshot : {intact_snapshot, lost_snapshot}) {
    EXPECT_EQ(get_result_name(wait_for(snapshot.get(format_key(0)))), "transaction_too_old");
    EXPECT_EQ(get_result_name(wait_for(snapshot.get_range("", "z"))), "transaction_too_old");
    EXPECT_EQ(get_result_name(wait_for(snapshot.watch(format_key(0)))), "transaction_too_old");
  }
  EXPECT_TRUE(is_success(wait_for(lost_snapshot.get(range.end))));
}

// The topology lists the last 32 ended jobs, and so forgets the refill.
TEST_F(LostRangeTest, ReadBeforeRefillFailsAfterManyImports) {
  kill_replicas(format_key(0));
  declare_replicas_lost();
  const Snapshot snapshot = require_value(wait_for(database_->snapshot()));
  refill_lost_range(get_leader(), format_key(0));
  for (int index = 0; index < 34; ++index) {
    const std::string prefix = fmt::format("zone/{}/", index);
    import_row(get_leader(), {.job_name = prefix, .range = get_prefix_range(prefix), .replaces_rows = true}, prefix);
  }
  EXPECT_EQ(get_result_name(wait_for(snapshot.get(format_key(0)))), "transaction_too_old");
}

TEST_F(LostRangeTest, ErasedServersRetireAndRestOfClusterDrainsAndTrimsAfterRefill) {
  kill_replicas(format_key(0));
  for (Machine* table : replicas_) {
    get_cluster().replace_disk(*table, {});
    get_cluster().start_process(*table);
  }
  run_for(3s);
  declare_replicas_lost();
  wait_until([&] { return get_topology().retired_names_size() == 3; }, 30s);
  const std::uint64_t commit_index = get_monitor().get_commit_index();
  drain_table(*get_cluster().find_machine(get_topology().servers(0).name()), /*is_forced=*/false);
  wait_until([&] { return get_topology().retired_names_size() == 4; }, 30s);
  const Machine& member = *get_cluster().find_machine(get_topology().log_members(0));
  expect_other_rows();
  run_for(10s);
  EXPECT_LE(get_monitor().get_log_status(member).base_index(), commit_index);
  while (!list_lost_ranges(get_topology()).empty()) {
    refill_lost_range(get_leader(), list_lost_ranges(get_topology()).front().begin);
    run_for(200ms);
  }
  wait_until([&] { return get_monitor().get_log_status(member).base_index() > commit_index; });
}

TEST_F(LostRangeTest, StaleAndVersionedSnapshotsReadOtherKeysWhileFirstShardIsLost) {
  kill_replicas("");
  declare_replicas_lost();
  const std::string key = list_lost_ranges(get_topology()).front().end;
  const Version version = require_value(wait_for(set_value(*database_, key, "later")));
  for (const SnapshotOptions& options : {SnapshotOptions{.allow_stale = true}, SnapshotOptions{.version = version}}) {
    const Snapshot snapshot = require_value(wait_for(database_->snapshot(options)));
    EXPECT_EQ(require_value(wait_for(snapshot.get(key))), "later");
    EXPECT_EQ(get_result_name(wait_for(snapshot.get(""))), "range_lost");
  }
}

TEST_F(LostRangeTest, ImportAcceptsEveryShardBoundAsBoundAndSampleKey) {
  const std::string longest_bound = get_successor_key(std::string(kMaxKeyBytes, 'b'));
  for (const KeyRange& range : {KeyRange{"a", longest_bound}, KeyRange{longest_bound, "c"}, KeyRange{"a", "c"}}) {
    ImportPlan plan{.job_name = "refill",
                    .range = range,
                    .replaces_rows = true,
                    .first_key = range.begin,
                    .last_key = range.end,
                    .sample_keys = {range.begin},
                    .sampled_bytes = 100'000};
    if (longest_bound < range.end) plan.sample_keys.push_back(longest_bound);
    const std::string key = range.end == "c" ? "bz" : "a";
    import_row(get_leader(), plan, key);
    EXPECT_EQ(get_value(*database_, key), "restored");
    const Transaction transaction = database_->begin(2s);
    require_value(transaction.clear(key));
    require_value(wait_for(transaction.commit()));
  }
}

TEST_F(LostRangeTest, LeaseDoesNotEndWhileSystemRowsAreLost) {
  const OwnerLease lease = require_value(wait_for(database_->open_lease("engine", {.ttl = 4s})));
  kill_replicas(kSystemRowPrefix);
  declare_replicas_lost();
  intercept_frames(FrameAction::drop,
                   [](const SimulatedFrame& frame) { return frame.get_type() == proto::Message::kCommitRequest; });
  run_for(20s);
  EXPECT_EQ(probe_counts["owner_lease_expired"], 0);
}

TEST_F(LostRangeTest, LostSystemRowsStopCommitsWithoutRejectingEarlierOne) {
  require_value(commit_with_id(format_key(0), 1));
  kill_replicas(kSystemRowPrefix);
  declare_replicas_lost();
  ASSERT_FALSE(is_lost(format_key(0)));
  for (const std::uint64_t sequence : {1, 2}) {
    const Result<Version> result = commit_with_id(format_key(0), sequence);
    ASSERT_EQ(get_result_name(result), "unknown_outcome");
    EXPECT_THAT(result.error().message, HasSubstr("are lost"));
  }
  EXPECT_FALSE(wait_for(set_value(*database_, format_key(0), "other")));
  expect_other_rows();
}

}  // namespace
}  // namespace tillerkv::simulation
