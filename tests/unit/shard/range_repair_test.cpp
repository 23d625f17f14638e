// Scrubs, repairs of damaged ranges, and catch-up by digest.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "protocol/import_jobs.h"
#include "table/shard/shard_format.h"
#include "tests/unit/shard/shard_cluster.h"

namespace tillerkv {
namespace {

constexpr int kRowCount = 900;
constexpr std::size_t kRowBytes = 26;
constexpr std::string_view kDistrustedKey = "\xff\xff/distrusted";

class RangeRepairTest : public testing::TestWithParam<int> {
 protected:
  explicit RangeRepairTest(const ShardOptions& options = get_test_options(), std::uint64_t seed = 1)
      : cluster({{"", "abc"}, {"k500", "abc"}}, options, seed) {
    cluster.commit_rows(kRowCount, std::string(20, 'v'));
    trim_log();
  }

  void trim_log() {
    cluster.scheduler.run_for(2s);
    cluster.log.trim_through(cluster.log.get_point().index);
  }

  void restart_server(char name, const std::function<void(MemoryRowState&)>& change_disk = {}) {
    cluster.stop_server(name);
    if (change_disk) change_disk(cluster.get_server(name).disk);
    cluster.start_server(name);
  }

  // Changes a row without a checksum failure.
  void falsify_row(char name, const std::string& key, const std::optional<std::string>& value) {
    restart_server(name, [&](MemoryRowState& disk) { disk.rows[key] = {{1, value}}; });
    ASSERT_TRUE(cluster.wait_until_durable(name));
  }

  proto::ScrubReport scrub_server(char name, const KeyRange& range = {"", std::string(kKeySpaceEnd)}) {
    proto::Message request;
    request.mutable_scrub_request()->set_begin(range.begin);
    request.mutable_scrub_request()->set_end(range.end);
    std::optional<proto::ScrubReport> report;
    Link link(cluster.node.loop, {}, ShardCluster::get_address(name), Service::repair, 1s,
              {.handle_open = [&] { link.send_message(request); },
               .handle_message =
                   [&](proto::Message& message) {
                     report = message.scrub_report();
                     return Result<void>();
                   }});
    for (int second = 0; second < 120 && !report; ++second) cluster.scheduler.run_for(1s);
    cluster.scheduler.run_for(1s);
    return report.value();
  }

  // The cluster compares each reply with its model.
  void expect_intact_replicas(int row_count = kRowCount) {
    for (const char name : {'a', 'b', 'c'}) {
      ASSERT_TRUE(cluster.wait_until_durable(name));
      EXPECT_EQ(cluster.scan_server(name), row_count) << name;
    }
  }

  // Returns the newest durable value.
  std::optional<std::string> find_stored_value(char name, std::string_view key) {
    const auto& rows = cluster.get_server(name).disk.rows;
    const auto row = rows.find(key);
    return row == rows.end() ? std::nullopt : row->second.rbegin()->second;
  }

  bool has_stored_value(char name, std::string_view key) { return find_stored_value(name, key).has_value(); }
  const proto::ShardStatus& get_status(char name) { return cluster.get_server(name).status; }
  std::vector<KeyRange>& get_damage(char name) { return cluster.get_server(name).disk.damaged_ranges; }

  ShardCluster cluster;
};

TEST_F(RangeRepairTest, ScrubOfEqualReplicasCopiesNothing) {
  const proto::ScrubReport report = scrub_server('a');
  EXPECT_FALSE(report.has_error());
  EXPECT_EQ(report.counts().compared_bytes(), kRowCount * kRowBytes);
  EXPECT_EQ(get_status('a').copied_bytes(), 0);
  EXPECT_EQ(scrub_server('a', {"k490", "k510"}).counts().compared_bytes(), 20 * kRowBytes);
}

TEST_F(RangeRepairTest, ScrubRepairsOnlyDamagedRange) {
  get_damage('a') = {{"k498", "k503"}};
  const proto::ScrubReport report = scrub_server('a');
  EXPECT_EQ(report.error().message(), "");
  EXPECT_EQ(report.counts().damaged_file_count(), 1);
  EXPECT_EQ(get_status('a').copied_bytes(), 5 * kRowBytes);
  EXPECT_EQ(get_status('a').scrub_counts().damaged_file_count(), 1);
  expect_intact_replicas();
}

TEST_F(RangeRepairTest, ReadStartsRepairThatKeepsHistoryOfOtherKeys) {
  const Version version = cluster.commit_rows(1, "new") - 1;
  get_damage('a') = {{"k100", "k103"}};
  EXPECT_EQ(get_error_code(cluster.read_direct('a', request_keys({"k101"}))), ErrorCode::unavailable);
  cluster.scheduler.run_for(5s);
  expect_intact_replicas();
  EXPECT_FALSE(cluster.read_direct('a', request_keys({"k000", "k103"}, version)).has_error());
  EXPECT_FALSE(cluster.read_routed(request_keys({"k000", "k101"}, version)).has_error());
}

TEST_F(RangeRepairTest, KeepsSnapshotThroughRepairsOfAllReplicas) {
  const Version version = cluster.commit_rows(1, "new") - 1;
  cluster.node.loop.post([&] { cluster.node.router.pin_version(version); });
  for (const char name : {'a', 'b', 'c'}) {
    get_damage(name) = {{"k100", "k103"}};
    ASSERT_FALSE(scrub_server(name).has_error());
  }
  ASSERT_FALSE(cluster.read_routed(request_keys({"k000"}, version)).has_error());
  const bool is_readable = !cluster.read_routed(request_keys({"k101"}, version)).has_error();
  EXPECT_TRUE(is_readable);
}

TEST_F(RangeRepairTest, RewritesNoHistoryBeforeClusterVersion4) {
  const Version version = cluster.commit_rows(1, "new") - 1;
  cluster.node.loop.post([&] { cluster.node.router.pin_version(version); });
  cluster.cluster_version = kMinClusterVersion;
  cluster.change_shards({{"", "abc"}, {"k500", "abc"}});
  get_damage('a') = {{"k100", "k103"}};
  ASSERT_FALSE(scrub_server('a').has_error());
  EXPECT_TRUE(cluster.read_direct('a', request_keys({"k101"}, version)).lacks_version());
  expect_intact_replicas();
}

TEST_F(RangeRepairTest, RepairsOverlappingDamageOfAllReplicas) {
  get_damage('a') = {{"k100", "k120"}};
  get_damage('b') = {{"k110", "k130"}};
  get_damage('c') = {{"k100", "k110"}, {"k120", "k130"}};
  for (const char name : {'a', 'b', 'c'}) cluster.read_direct(name, request_keys({"k105", "k115"}));
  cluster.run_commits(5s);
  expect_intact_replicas();
}

// The parameter is the seed. The damaged blocks of all replicas span the same keys, and hold different rows.
class OverlappingBlockTest : public RangeRepairTest {
 protected:
  OverlappingBlockTest() : RangeRepairTest(get_test_options(), GetParam()) {
    for (const char name : {'a', 'b', 'c'}) cluster.get_server(name).disk.block_range = {"k100", "k110"};
  }
};

TEST_P(OverlappingBlockTest, RepairsReplicasInTurn) {
  get_damage('a') = {{"k101", "k103"}};
  get_damage('b') = {{"k102", "k104"}};
  get_damage('c') = {{"k101", "k102"}, {"k104", "k105"}};
  for (const char name : {'a', 'b', 'c'}) cluster.read_direct(name, request_keys({"k101", "k102"}));
  cluster.run_commits(20s);
  for (const char name : {'a', 'b', 'c'}) EXPECT_THAT(get_damage(name), testing::IsEmpty()) << name;
  expect_intact_replicas();
}

TEST_P(OverlappingBlockTest, KeepsLastCopyOfEachRow) {
  get_damage('a') = {{"k102", "k104"}};
  get_damage('b') = {{"k101", "k102"}, {"k103", "k104"}};
  get_damage('c') = {{"k101", "k103"}};
  for (const char name : {'a', 'b', 'c'}) cluster.read_direct(name, request_keys({"k101", "k102"}));
  cluster.run_commits(20s);
  for (const std::string key : {"k101", "k102", "k103"}) {
    EXPECT_FALSE(cluster.read_routed(request_keys({key})).has_error()) << key;
  }
}

// Known issue: a replica erases the range of its block only if the others hold every row of it.
TEST_P(OverlappingBlockTest, ExpectedFailureRepairsReplicasThatEachHoldLastCopyOfRow) {
  get_damage('a') = {{"k102", "k104"}};
  get_damage('b') = {{"k101", "k102"}, {"k103", "k104"}};
  get_damage('c') = {{"k101", "k103"}};
  for (const char name : {'a', 'b', 'c'}) cluster.read_direct(name, request_keys({"k101", "k102"}));
  cluster.run_commits(20s);
  const bool is_repaired = get_damage('a').empty();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_repaired), "is_repaired");
}

INSTANTIATE_TEST_SUITE_P(Seeds, OverlappingBlockTest, testing::Range(1, 5));

TEST_F(RangeRepairTest, KeepsDamagedRowsUntilOnlyOtherCopyIsDurable) {
  cluster.stop_server('c');
  restart_server('b', [](MemoryRowState& disk) { disk = {}; });
  cluster.get_server('b').inject_error = [](RowStoreOperation operation) -> Result<void> {
    if (operation != RowStoreOperation::flush) return {};
    return make_error(ErrorCode::out_of_space, "injected");
  };
  cluster.run_commits(3s);
  ASSERT_EQ(cluster.scan_server('b'), kRowCount);
  get_damage('a') = {{"k100", "k101"}};
  cluster.get_server('a').disk.block_range = {"k100", "k110"};
  cluster.read_direct('a', request_keys({"k100"}));
  cluster.run_commits(3s);
  EXPECT_EQ(get_damage('a').size(), 1);
  EXPECT_EQ(get_status('a').copied_bytes(), 0);
  cluster.get_server('b').inject_error = nullptr;
  cluster.start_server('c');
  cluster.run_commits(5s);
  expect_intact_replicas();
}

TEST_F(RangeRepairTest, KeepsDamagedRowsThatNoOtherReplicaHolds) {
  for (const char name : {'a', 'b', 'c'}) get_damage(name) = {{"k100", "k103"}};
  for (const char name : {'a', 'b', 'c'}) {
    EXPECT_EQ(decode_error(scrub_server(name).error()).code, ErrorCode::corruption);
    EXPECT_TRUE(cluster.get_server(name).disk.rows.contains("k101"));
  }
  EXPECT_FALSE(cluster.read_routed(request_keys({"k103"})).has_error());
}

TEST_F(RangeRepairTest, WaitsForSourceInsteadOfErasingStore) {
  // A restarted source does not know the pins yet, so the repair copies all retained versions.
  cluster.expire_history();
  for (const char name : {'b', 'c'}) cluster.stop_server(name);
  get_damage('a') = {{"k100", "k103"}};
  EXPECT_TRUE(scrub_server('a').has_error());
  for (const char name : {'b', 'c'}) cluster.start_server(name);
  cluster.scheduler.run_for(10s);
  expect_intact_replicas();
  EXPECT_EQ(get_status('a').copied_bytes(), 3 * kRowBytes);
}

TEST_F(RangeRepairTest, KeepsStoreWhileSlowReadDelaysItsReopening) {
  get_damage('a') = {{"k100", "k103"}};
  ASSERT_TRUE(cluster.read_direct('a', request_keys({"k101"})).has_error());
  bool has_blocked = false;
  cluster.get_server('a').inject_error = [&](RowStoreOperation operation) {
    if (operation == RowStoreOperation::read && !std::exchange(has_blocked, true)) block_running_loop(5s);
    return Result<void>();
  };
  // That scrub reads from "a".
  for (int count = 0; count < 20 && !has_blocked; ++count) scrub_server('b');
  ASSERT_TRUE(has_blocked);
  cluster.scheduler.run_for(10s);
  expect_intact_replicas();
  EXPECT_EQ(get_status('a').copied_bytes(), 3 * kRowBytes);
}

TEST_F(RangeRepairTest, ErasesStoreIfDamageOutlastsRepairs) {
  for (int count = 0; count < 5; ++count) {
    EXPECT_LT(get_status('a').copied_bytes(), 100 * kRowBytes);
    get_damage('a') = {{"k100", "k103"}};
    scrub_server('a');
  }
  expect_intact_replicas();
  EXPECT_GT(get_status('a').copied_bytes(), kRowCount * kRowBytes);
}

// A compaction or a flush can remove a damaged file before its repair begins.
class RemovedDamageTest : public RangeRepairTest {
 protected:
  void fail_one_read(const std::string& file_name) {
    TestServer& server = cluster.get_server('a');
    server.disk.is_damaged_file_gone = true;
    server.inject_error = [file_name, &server](RowStoreOperation operation) -> Result<void> {
      if (operation != RowStoreOperation::read) return {};
      server.inject_error = nullptr;
      return make_error(ErrorCode::corruption, "block checksum mismatch in {}", file_name);
    };
    ASSERT_TRUE(cluster.read_direct('a', request_keys({"k100"})).has_error());
    cluster.scheduler.run_for(5s);
    expect_intact_replicas();
  }
};

TEST_F(RemovedDamageTest, KeepsStoreAfterDamageOfDifferentFiles) {
  for (int number = 0; number < 6; ++number) fail_one_read(fmt::format("{}.sst", number));
  EXPECT_EQ(get_status('a').copied_bytes(), 0);
}

TEST_F(RemovedDamageTest, ErasesStoreIfSameErrorOutlastsReopening) {
  for (int count = 0; count < 5; ++count) fail_one_read("1.sst");
  EXPECT_GE(get_status('a').copied_bytes(), kRowCount * kRowBytes);
}

TEST_F(RangeRepairTest, RepairsReplicasThatAtomicMutationsOfDamagedRowsHaveStopped) {
  const std::vector<std::pair<char, std::string>> damaged_keys{{'a', "k100"}, {'b', "k400"}, {'c', "k700"}};
  for (const auto& [name, key] : damaged_keys) get_damage(name) = {{key, get_successor_key(key)}};
  const std::string operand(8, 'w');
  cluster.commit_mutations({{MutationType::set_max, "k100", operand},
                            {MutationType::set_max, "k400", operand},
                            {MutationType::set_max, "k700", operand}});
  cluster.run_commits(30s);
  expect_intact_replicas();
}

TEST_F(RangeRepairTest, RepairEndsAlthoughFurtherDamageStopsStoreBeforeItsFlush) {
  for (const std::string key : {"k100", "k400"}) {
    get_damage('a').push_back({key, get_successor_key(key)});
    cluster.commit_mutations({{MutationType::set_max, key, "wwwwwwww"}});
    // The store has been reopened, and its erasure of the range is not yet durable.
    cluster.scheduler.run_for(500ms);
  }
  cluster.run_commits(30s);
  EXPECT_THAT(get_damage('a'), testing::IsEmpty());
  expect_intact_replicas();
}

TEST_F(RangeRepairTest, RepairRevivesNoRowOfUnassignedRange) {
  cluster.commit_mutations({{MutationType::clear_range, "k500", "l"}});
  cluster.change_shards({{"", "abc"}, {"k500", "bc"}});
  ASSERT_TRUE(cluster.wait_until_durable('a'));
  cluster.scheduler.run_for(1s);
  get_damage('a') = {{"k490", "k510"}};
  EXPECT_EQ(scrub_server('a').error().message(), "");
  EXPECT_FALSE(has_stored_value('a', "k505"));
  EXPECT_EQ(find_stored_value('a', kDistrustedKey), "");
}

// Release 0.3.0 left such a mark forever, which also kept an import from making the range available.
TEST_F(RangeRepairTest, ErasesUnassignedRangeThatEarlierReleaseDistrusted) {
  cluster.change_shards({{"", "abc"}, {"k500", "bc"}});
  cluster.run_commits(1s);
  AvailableRanges distrusted;
  distrusted.fill_range({"k500", "k510"});
  restart_server('a', [&](MemoryRowState& disk) {
    disk.rows["k505"] = {{1, "revived"}};
    disk.rows[std::string(kDistrustedKey)] = {{1, distrusted.encode_ranges()}};
  });
  cluster.run_commits(2s);
  EXPECT_FALSE(has_stored_value('a', "k505"));
  EXPECT_EQ(find_stored_value('a', kDistrustedKey), "");
}

// With such a mark on every replica, release 0.3.0 ingested a refill, left its range missing, and skipped its writes.
class MissingRefillTest : public RangeRepairTest {
 protected:
  // It publishes the rows that the range has already, so the model of the cluster stays valid. Its second shard is
  // empty.
  explicit MissingRefillTest(const ShardOptions& options = get_test_options()) : RangeRepairTest(options) {
    cluster.change_shards({{"", "abc"}, {"k500", "abc"}, {"m", "abc"}});
    std::array<RowTotals, 2> totals;
    for (int index = 500; index < kRowCount; ++index) totals[0].add_row(fmt::format("k{}", index), value_);
    proto::Topology topology = cluster.log.get_topology();
    proto::ImportJob& job = *topology.add_imports();
    job.set_id(1);
    job.set_name("refill");
    job.set_begin("k500");
    job.set_end(std::string(kKeySpaceEnd));
    job.set_part_count(1);
    job.set_state(proto::ImportJob::PUBLISHED);
    job.set_version(version_);
    job.set_publication_index(cluster.log.get_point().index + 1);
    job.set_shard_totals(encode_shard_totals(totals));
    std::string mutations;
    append_mutation(mutations, {MutationType::clear_range, job.begin(), job.end()});
    cluster.log.append_record(mutations, topology);
    cluster.commit_mutations({{MutationType::add, "k600", "12345678"},
                              {MutationType::clear_range, "k490", "k510"},
                              {MutationType::set, "m1", "later"}});
    cluster.run_commits(5s);
  }

  // Gives the replicas the state that release 0.3.0 left, with the first `row_count` rows of the refill.
  void upgrade_replicas(int row_count, Duration run_duration = 5s) {
    AvailableRanges distrusted;
    distrusted.fill_range({"k700", "n"});
    for (const char name : {'a', 'b', 'c'}) {
      restart_server(name, [&](MemoryRowState& disk) {
        for (int index = 500; index < 500 + row_count; ++index)
          disk.rows[fmt::format("k{}", index)] = {{version_, value_}};
        disk.rows[std::string(kDistrustedKey)] = {{1, distrusted.encode_ranges()}};
        disk.metadata.pop_back();
      });
    }
    cluster.run_commits(run_duration);
    ASSERT_EQ(has_stored_value('a', "k600"), row_count > 100);
    ASSERT_FALSE(cluster.read_routed(request_keys({"k100"})).has_error());
  }

  // Returns once server `name` serves `key`.
  void wait_for_key(char name, const std::string& key) {
    for (int count = 0; cluster.read_direct(name, request_keys({key})).has_error(); ++count) {
      ASSERT_LT(count, 10'000);
      cluster.scheduler.run_for(1ms);
    }
  }

  bool is_refill_readable() { return !cluster.read_routed(request_keys({"k600"})).has_error(); }

  const std::string value_ = std::string(20, 'v');
  const Version version_ = cluster.log.get_point().version + 1;
};

TEST_F(MissingRefillTest, ServesRefillThatEarlierReleaseLeftMissing) {
  upgrade_replicas(kRowCount - 500);
  ASSERT_TRUE(is_refill_readable());
  expect_intact_replicas(kRowCount - 19);
}

TEST_F(MissingRefillTest, ServesRefillOnlyOnceItIsDurable) {
  upgrade_replicas(kRowCount - 500, /*run_duration=*/10ms);
  for (const char name : {'b', 'c'}) cluster.stop_server(name);
  for (int count = 0; count < 500 && cluster.read_direct('a', request_keys({"k600"})).has_error(); ++count) {
    cluster.scheduler.run_for(10ms);
  }
  EXPECT_NE(find_stored_value('a', "k600"), value_);
}

TEST_F(MissingRefillTest, ServesNoRefillThatDiffersFromItsPublication) {
  upgrade_replicas(kRowCount - 501);
  EXPECT_FALSE(is_refill_readable());
}

TEST_F(MissingRefillTest, TakesNoShardWithoutItsRowsForEmptyShard) {
  upgrade_replicas(0);
  EXPECT_FALSE(is_refill_readable());
  EXPECT_FALSE(cluster.read_routed(request_keys({"m1"})).has_error());
}

TEST_F(MissingRefillTest, ServesNoRefillWithoutItsLaterWrites) {
  trim_log();
  upgrade_replicas(kRowCount - 500);
  EXPECT_FALSE(is_refill_readable());
}

// Each write of the recovery holds a few records, and a copy takes seconds.
class SlowRefillTest : public MissingRefillTest {
 protected:
  SlowRefillTest() : MissingRefillTest(get_slow_options()) {
    // An `add` that is skipped or repeated changes its row.
    for (int count = 0; count < 100; ++count) {
      cluster.commit_mutations({{MutationType::add, fmt::format("k{}", 520 + count % 7 * 50), "12345678"}});
    }
    cluster.run_commits(5s);
  }

  static ShardOptions get_slow_options() {
    ShardOptions options = get_test_options();
    options.refill_write_bytes = 64;
    options.max_single_refill_write_bytes = 512;
    options.copy_rows_per_second = 100;
    return options;
  }

  // Leaves server "a" stopped, with a durable part of the later writes.
  void interrupt_replay() {
    upgrade_replicas(kRowCount - 500, /*run_duration=*/10ms);
    for (const char name : {'b', 'c'}) cluster.stop_server(name);
    ASSERT_TRUE(cluster.scheduler.run_until([this] { return find_stored_value('a', "k820") != value_; }));
    ASSERT_TRUE(cluster.read_direct('a', request_keys({"k600"})).has_error());
    cluster.stop_server('a');
  }

  // Only server "a" has recovered the refill when `name` starts.
  void start_after_recovery(char name) {
    upgrade_replicas(kRowCount - 500, /*run_duration=*/10ms);
    for (const char stopped_name : {'b', 'c'}) cluster.stop_server(stopped_name);
    wait_for_key('a', "k600");
    cluster.start_server(name);
  }

  void replace_disk(char name) {
    restart_server(name, [](MemoryRowState& disk) { disk = {}; });
    cluster.run_commits(30s);
  }
};

TEST_F(SlowRefillTest, ReplaysWritesInPartsAcrossRestarts) {
  ASSERT_NO_FATAL_FAILURE(interrupt_replay());
  for (int count = 0; count < 4; ++count) {
    cluster.start_server('a');
    cluster.run_commits(900ms);
    cluster.commit_mutations({{MutationType::add, "k600", "12345678"}});
    cluster.stop_server('a');
  }
  cluster.start_server('a');
  cluster.run_commits(10s);
  ASSERT_TRUE(is_refill_readable());
  EXPECT_EQ(cluster.scan_server('a'), kRowCount - 19);
}

TEST_F(SlowRefillTest, WritesNoPartWhileRollbackIsPossible) {
  const auto set_cluster_version = [this](ClusterVersion version) {
    cluster.cluster_version = version;
    cluster.change_shards({{"", "abc"}, {"k500", "abc"}, {"m", "abc"}});
    cluster.run_commits(2s);
  };
  set_cluster_version(kMinClusterVersion);
  upgrade_replicas(kRowCount - 500);
  for (const char name : {'a', 'b', 'c'}) EXPECT_EQ(find_stored_value(name, "k600"), value_) << name;
  EXPECT_FALSE(cluster.read_routed(request_keys({"m1"})).has_error());
  set_cluster_version(kClusterVersion4);
  cluster.run_commits(10s);
  expect_intact_replicas(kRowCount - 19);
}

TEST_F(SlowRefillTest, ContinuesNoReplayWithoutItsStoredIndex) {
  ASSERT_NO_FATAL_FAILURE(interrupt_replay());
  std::string& metadata = cluster.get_server('a').disk.metadata;
  ShardPosition position = decode_position(metadata).value();
  ASSERT_TRUE(std::exchange(position.refill_replay, std::nullopt));
  metadata = encode_position(position);
  cluster.start_server('a');
  cluster.run_commits(10s);
  EXPECT_FALSE(is_refill_readable());
  cluster.start_server('b');
  cluster.run_commits(30s);
  EXPECT_EQ(cluster.scan_server('a'), kRowCount - 19);
}

TEST_F(SlowRefillTest, SurvivesLossOfFirstRecoveredDisk) {
  start_after_recovery('b');
  wait_for_key('b', "k500");
  replace_disk('a');
  ASSERT_FALSE(cluster.read_routed(request_keys({"k899"})).has_error());
  EXPECT_EQ(cluster.scan_server('a'), kRowCount - 19);
}

// Known issue: nothing shows which replicas have a row from a repair by release 0.3.0, or from a copy of it.
TEST_F(RangeRepairTest, ExpectedFailureKeepsRowDeletedThatTwoReplicasHaveRevived) {
  for (const char name : {'a', 'b', 'c'}) {
    restart_server(name, [name](MemoryRowState& disk) {
      if (name != 'c') disk.rows["k700+"] = {{1, "revived"}};
      disk.metadata.pop_back();
    });
  }
  cluster.run_commits(30s);
  const bool is_revived = has_stored_value('a', "k700+") || has_stored_value('c', "k700+");
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_revived), "is_revived");
}

TEST_F(RangeRepairTest, ScrubsStoreOfEarlierReleaseOnceAtStart) {
  restart_server('a', [](MemoryRowState& disk) {
    disk.rows["k700+"] = {{1, "revived"}};
    // The last varint is the one that release 0.3.0 omits.
    disk.metadata.pop_back();
  });
  cluster.run_commits(10s);
  expect_intact_replicas();
  restart_server('a');
  cluster.run_commits(10s);
  EXPECT_EQ(get_status('a').scrub_counts().compared_bytes(), 0);
}

TEST_F(RangeRepairTest, RepeatsScrubOfEarlierReleaseUntilItIsConfirmed) {
  cluster.stop_server('c');
  restart_server('a', [](MemoryRowState& disk) {
    disk.rows["k700+"] = {{1, "revived"}};
    disk.metadata.pop_back();
  });
  cluster.run_commits(5s);
  ASSERT_EQ(get_status('a').scrub_counts().disputed_range_count(), 1);
  cluster.start_server('c');
  cluster.run_commits(15s);
  expect_intact_replicas();
  const std::uint64_t compared_bytes = get_status('a').scrub_counts().compared_bytes();
  cluster.scheduler.run_for(60s);
  EXPECT_EQ(get_status('a').scrub_counts().compared_bytes(), compared_bytes);
}

TEST_F(RangeRepairTest, ScrubsRowsThatWereCopiedFromUnconfirmedReplica) {
  for (const char name : {'b', 'c'}) cluster.stop_server(name);
  restart_server('a', [](MemoryRowState& disk) {
    disk.rows["k700+"] = {{1, "revived"}};
    disk.metadata.pop_back();
  });
  cluster.change_shards({{"", "abc", "d"}, {"k500", "abc", "d"}});
  cluster.run_commits(30s);
  ASSERT_TRUE(has_stored_value('d', "k700+"));
  for (const char name : {'b', 'c'}) cluster.start_server(name);
  cluster.run_commits(60s);
  EXPECT_FALSE(has_stored_value('d', "k700+"));
}

TEST_F(RangeRepairTest, ScrubReportsRepairOnlyOnceItIsDurable) {
  falsify_row('a', "k100", "wrong");
  cluster.get_server('a').inject_error = [](RowStoreOperation operation) {
    if (operation == RowStoreOperation::flush) block_running_loop(5s);
    return Result<void>();
  };
  const proto::ScrubReport report = scrub_server('a');
  EXPECT_FALSE(report.has_error());
  EXPECT_EQ(report.counts().divergent_range_count(), 1);
  EXPECT_EQ(find_stored_value('a', "k100"), std::string(20, 'v'));
}

TEST_F(RangeRepairTest, TwoAgreeingReplicasRepairThird) {
  falsify_row('a', "k100", "wrong");
  falsify_row('a', "k300", std::nullopt);
  falsify_row('a', "k700+", "extra");
  EXPECT_EQ(scrub_server('b').counts().compared_bytes(), kRowCount * kRowBytes);
  EXPECT_EQ(scrub_server('a').counts().divergent_range_count(), 3);
  EXPECT_EQ(get_status('a').copied_bytes(), 2 * kRowBytes);
  expect_intact_replicas();
}

TEST_F(RangeRepairTest, OverwritesNothingWithoutAgreeingPair) {
  falsify_row('a', "k100", "wrong");
  cluster.stop_server('b');
  EXPECT_EQ(scrub_server('c').counts().disputed_range_count(), 1);
  falsify_row('b', "k100", "different");
  for (const char name : {'a', 'b', 'c'}) {
    EXPECT_EQ(scrub_server(name).counts().disputed_range_count(), 1);
    EXPECT_EQ(get_status(name).copied_bytes(), 0);
  }
}

TEST_F(RangeRepairTest, ReportsShardsWithoutReachableReplica) {
  for (const char name : {'b', 'c'}) cluster.stop_server(name);
  EXPECT_EQ(scrub_server('a').counts().skipped_range_count(), 2);
}

TEST_F(RangeRepairTest, CatchUpCopiesOnlyChangedRowsAndServesNoVersionOfGap) {
  // One page then holds a whole shard, so the comparison descends several levels.
  cluster.reply_bytes = kReadReplyBytes;
  for (const char name : {'b', 'c'}) restart_server(name);
  cluster.stop_server('a');
  cluster.run_commits(5s);
  const Version version = cluster.commit_mutations({{MutationType::set, "k200", "temporary"}});
  const std::string value(20, 'v');
  cluster.commit_mutations({{MutationType::set, "k200", value},
                            {MutationType::clear_range, "k300", "k400"},
                            {MutationType::set, "k60+", value}});
  trim_log();
  std::size_t message_bytes = 0;
  cluster.network.set_filter([&](const SimulatedFrame& frame) {
    if (frame.service == Service::repair) message_bytes += frame.payload.size();
    return FrameAction::deliver;
  });
  cluster.start_server('a');
  cluster.scheduler.run_for(3s);
  cluster.network.set_filter(nullptr);
  expect_intact_replicas(kRowCount - 99);
  EXPECT_LE(get_status('a').copied_bytes(), 2 * kRowBytes);
  EXPECT_LT(message_bytes, kRowCount * kRowBytes / 2);
  EXPECT_TRUE(cluster.read_direct('a', request_keys({"k200"}, version)).lacks_version());
}

// The parameter is the number of flushes and file writes of the target that fail.
class FileCopyTest : public RangeRepairTest {
 protected:
  FileCopyTest()
      : RangeRepairTest(
            {.read_thread_count = 1, .version_retention = 2s, .flush_interval = 500ms, .min_copy_file_bytes = 1}) {}
};

TEST_P(FileCopyTest, CopiesRowsOnceWithHistoryAndLeavesNoStagedFile) {
  cluster.expire_history();
  const Version version = cluster.commit_rows(10, "new") - 1;
  cluster.scheduler.run_for(1500ms);
  restart_server('d', [](MemoryRowState& disk) { append_row(disk.staged_files["copy-old"], "k", "v"); });
  int failure_count = 0;
  cluster.get_server('d').inject_error = [&](RowStoreOperation operation) -> Result<void> {
    if (operation != RowStoreOperation::flush || failure_count++ >= GetParam()) return {};
    return make_error(ErrorCode::out_of_space, "injected");
  };
  cluster.change_shards({{"", "abc", "d"}});
  ASSERT_TRUE(cluster.wait_until_durable('d'));
  EXPECT_EQ(cluster.scan_server('d'), kRowCount);
  EXPECT_FALSE(cluster.read_direct('d', request_keys({"k000"}, version)).has_error());
  EXPECT_LT(get_status('d').copied_bytes(), (kRowCount + 20) * kRowBytes);
  EXPECT_TRUE(cluster.get_server('d').disk.staged_files.empty());
}

TEST_P(FileCopyTest, CopiesWholeFilesOnlyFromClusterVersion5) {
  int file_request_count = 0;
  cluster.network.set_filter([&](const SimulatedFrame& frame) {
    file_request_count += frame.get_type() == proto::Message::kCopyRequest &&
                          frame.decode_message().copy_request().kind() >= proto::CopyRequest::FILE;
    return FrameAction::deliver;
  });
  cluster.change_shards({{"", "abc", "d"}});
  ASSERT_TRUE(cluster.wait_until_durable('d'));
  EXPECT_EQ(file_request_count, 0);

  const Version version = cluster.commit_mutations({{MutationType::clear_range, "k100", "k110"}});
  cluster.commit_rows(10, "new");
  int failure_count = 0;
  cluster.get_server('e').inject_error = [&](RowStoreOperation operation) -> Result<void> {
    if (operation != RowStoreOperation::write_staged_file || failure_count++ >= GetParam()) return {};
    return make_error(ErrorCode::out_of_space, "injected");
  };
  cluster.cluster_version = kClusterVersion5;
  cluster.change_shards({{"", "abc", "e"}});
  ASSERT_TRUE(cluster.wait_until_durable('e'));
  cluster.network.set_filter(nullptr);
  EXPECT_GT(file_request_count, 0);
  EXPECT_EQ(cluster.scan_server('e'), kRowCount - 10);
  EXPECT_FALSE(cluster.read_direct('e', request_keys({"k000", "k105"}, version)).has_error());
  EXPECT_TRUE(cluster.get_server('e').disk.staged_files.empty());
}

INSTANTIATE_TEST_SUITE_P(FailureCounts, FileCopyTest, testing::Values(0, 3));

// The rows of a file keep the versions of its source, which may exceed the base version. Only the patch hides those,
// so a comparison of values must not accept them. The parameter is 1 for a restart of the target.
class InterruptedFileCopyTest : public FileCopyTest {};

TEST_P(InterruptedFileCopyTest, RewritesRowsOfFileWithoutItsPatch) {
  std::optional<KeyRange> file_range;
  cluster.network.set_filter([&](const SimulatedFrame& frame) {
    if (file_range || frame.get_type() != proto::Message::kCopyRequest) return FrameAction::deliver;
    const proto::CopyRequest request = frame.decode_message().copy_request();
    if (request.kind() != proto::CopyRequest::FILE_PATCH) return FrameAction::deliver;
    file_range = {request.begin(), request.end()};
    return FrameAction::drop;
  });
  cluster.cluster_version = kClusterVersion5;
  cluster.change_shards({{"", "abc", "d"}});
  cluster.scheduler.run_for(3s);
  if (GetParam() == 1) restart_server('d');
  ASSERT_TRUE(cluster.wait_until_durable('d'));
  cluster.network.set_filter(nullptr);
  AvailableRanges rewritten;
  for (const KeyRange& range : cluster.get_server('d').disk.erased_ranges) rewritten.fill_range(range);
  const KeyRange range = file_range.value_or(KeyRange{"", "z"});
  EXPECT_TRUE(rewritten.find_range(range.begin, range.end));
  EXPECT_EQ(cluster.scan_server('d'), kRowCount);
}

INSTANTIATE_TEST_SUITE_P(Restarts, InterruptedFileCopyTest, testing::Values(0, 1));

class BackgroundScrubTest : public RangeRepairTest {
 protected:
  explicit BackgroundScrubTest(std::uint64_t seed = 1) : RangeRepairTest(get_scrub_options(), seed) {}

  static ShardOptions get_scrub_options() {
    ShardOptions options = get_test_options();
    options.scrub_interval = 10s;
    return options;
  }
};

TEST_F(BackgroundScrubTest, SpreadsPassOverIntervalAndRepairsUnreadRows) {
  EXPECT_EQ(get_status('b').scrub_counts().compared_bytes(), 0);
  falsify_row('a', "k100", "wrong");
  get_damage('b') = {{"k700", "k701"}};
  cluster.run_commits(25s);
  EXPECT_EQ(get_status('a').scrub_counts().divergent_range_count(), 1);
  EXPECT_EQ(get_status('b').scrub_counts().damaged_file_count(), 1);
  EXPECT_LE(get_status('c').scrub_counts().compared_bytes(), 3 * kRowCount * kRowBytes);
  expect_intact_replicas();
}

// The parameter selects the store operation of the repair at which the fault occurs.
class InterruptedRepairTest : public RangeRepairTest {
 protected:
  void expect_repair_after_fault(const std::function<Result<void>()>& inject_fault) {
    cluster.commit_rows(40, "second");
    get_damage('a') = {{"k000", "k030"}};
    int operation_count = 0;
    cluster.get_server('a').inject_error = [&](RowStoreOperation) {
      const Result<void> result = operation_count++ == GetParam() ? inject_fault() : Result<void>();
      block_running_loop(1ms);
      return result;
    };
    scrub_server('a');
    cluster.get_server('a').inject_error = nullptr;
    EXPECT_GT(operation_count, GetParam());
    cluster.run_commits(1s);
    EXPECT_EQ(scrub_server('a').counts().divergent_range_count(), 0);
    EXPECT_LT(get_status('a').copied_bytes(), 100 * kRowBytes);
    expect_intact_replicas();
  }

  Result<void> schedule_restart(char name) {
    cluster.scheduler.schedule_task(0s, [=, this] { restart_server(name); });
    return {};
  }
};

TEST_P(InterruptedRepairTest, ContinuesAfterCrashOfTarget) {
  expect_repair_after_fault([&] { return schedule_restart('a'); });
}

TEST_P(InterruptedRepairTest, ContinuesAfterCrashOfBothSources) {
  expect_repair_after_fault([&]() -> Result<void> {
    RETURN_IF_ERROR(schedule_restart('b'));
    return schedule_restart('c');
  });
}

TEST_P(InterruptedRepairTest, ContinuesAfterDiskError) {
  expect_repair_after_fault([] { return make_error(ErrorCode::io_error, "injected"); });
}

INSTANTIATE_TEST_SUITE_P(Steps, InterruptedRepairTest, testing::Range(0, 32));

}  // namespace
}  // namespace tillerkv
