#include <gtest/gtest-spi.h>

#include <deque>
#include <set>

#include "common/test_hooks.h"
#include "import/part_importer.h"
#include "protocol/published_parts.h"
#include "protocol/rows.h"
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

// Each part has one row.
class ImportTest : public Scenario {
 protected:
  static std::string format_key(std::size_t part_index) { return fmt::format("p/{:02}", part_index); }

  void begin_parts(int table_count, std::uint32_t part_count, Duration timeout = 20s) {
    ClusterOptions options = get_default_options();
    options.table_count = table_count;
    options.node.store.management.dead_server_timeout = dead_server_timeout_;
    start_cluster(options, has_workload_);
    database_ = connect_client(get_follower());
    for (std::uint32_t index = 0; index < part_count; ++index) {
      const ImportPlan plan{
          .job_name = "job", .range = get_prefix_range("p/"), .part_index = index, .part_count = part_count};
      require_value(wait_for(importers_.emplace_back(*database_, plan, timeout).begin_part()));
    }
  }

  Future<void> stage_part(std::size_t index) {
    std::string rows;
    append_row(rows, format_key(index), "imported");
    Result<RowTotals> totals = co_await importers_[index].stage_sorted_run(0, rows);
    CO_RETURN_IF_ERROR(totals);
    CO_RETURN_IF_ERROR(co_await importers_[index].finish_part(*totals));
    co_return {};
  }

  // Stages `run_count` runs of part 0 in turn, whose key ranges all overlap.
  Future<void> stage_overlapping_runs(int run_count) {
    RowTotals part_totals;
    for (int run_number = 0; run_number < run_count; ++run_number) {
      std::string rows;
      for (const char letter : {'a', 'z'}) append_row(rows, fmt::format("p/{}{}", letter, run_number), "imported");
      Result<RowTotals> totals = co_await importers_.front().stage_sorted_run(run_number, rows);
      CO_RETURN_IF_ERROR(totals);
      part_totals += *totals;
    }
    CO_RETURN_IF_ERROR(co_await importers_.front().finish_part(part_totals));
    co_return {};
  }

  Result<Version> publish_job() {
    return wait_for(importers_.front().publish_job([](std::string_view /*reason*/) {}));
  }

  void clear_key(const std::string& key) {
    const Transaction transaction = database_->begin();
    require_value(transaction.clear(key));
    require_value(wait_for(transaction.commit()));
  }

  // Returns once the request for the commit is held on its way to a node.
  Future<Version> start_held_publication() {
    const auto is_held = std::make_shared<bool>();
    intercept_frames(FrameAction::hold, [is_held](const SimulatedFrame& frame) {
      const bool is_publication =
          frame.service == Service::client &&
          frame.decode_message().commit_request().admin().import_step().step() == proto::ImportRequest::PUBLISH;
      *is_held |= is_publication;
      return is_publication;
    });
    Future<Version> version = importers_.front().publish_job([](std::string_view /*reason*/) {});
    wait_until([&] { return *is_held; });
    return version;
  }

  // Holds the import steps on their way to a node, as if there were no leader.
  void hold_steps() {
    intercept_frames(FrameAction::postpone, [](const SimulatedFrame& frame) {
      return frame.service == Service::client && frame.decode_message().commit_request().admin().has_import_step();
    });
  }

  Future<RowTotals> stage_row(int run_number) {
    std::string rows;
    append_row(rows, format_key(run_number), "imported");
    return importers_.front().stage_sorted_run(run_number, rows);
  }

  // The other machines still reach `table`.
  void disconnect_importers(const Machine& table) {
    intercept_frames(FrameAction::reset, [this, address = table.address](const SimulatedFrame& frame) {
      return frame.service == Service::staging && frame.target_address == address &&
             std::ranges::count(get_cluster().get_tables(), frame.source_address, &Machine::address) == 0;
    });
  }

  void TearDown() override {
    for (PartImporter& importer : importers_) require_value(wait_for(importer.close_importer()));
    Scenario::TearDown();
  }

  Duration dead_server_timeout_ = ManagementOptions().dead_server_timeout;
  bool has_workload_ = true;
  std::optional<Database> database_;
  std::deque<PartImporter> importers_;
};

TEST_F(ImportTest, FilesBeyondSlotsAreNotSentAndOutlastTimeout) {
  constexpr std::uint32_t kPartCount = 40;
  begin_parts(3, kPartCount, /*timeout=*/2s);
  std::set<std::string> sent_names;
  intercept_frames(FrameAction::hold, [&](const SimulatedFrame& frame) {
    const proto::StagingRequest request =
        frame.service == Service::staging ? frame.decode_message().staging_request() : proto::StagingRequest();
    if (!request.rows().empty()) sent_names.insert(request.file_name());
    return !request.rows().empty();
  });
  std::vector<Future<void>> parts;
  parts.reserve(kPartCount);
  for (std::uint32_t index = 0; index < kPartCount; ++index) parts.push_back(stage_part(index));
  run_for(6s);
  EXPECT_EQ(sent_names.size(), 24);
  release_frames();
  require_value(wait_for(wait_for_all(std::move(parts))));
  require_value(publish_job());
  EXPECT_EQ(get_value(*database_, format_key(kPartCount - 1)), "imported");
}

TEST_F(ImportTest, WatchFiresAtPublication) {
  begin_parts(3, 1);
  auto watch = require_value(wait_for(database_->snapshot())).watch(format_key(0));
  require_value(wait_for(stage_part(0)));
  run_for(1s);
  EXPECT_FALSE(watch.await_ready());
  const Version version = require_value(publish_job());
  EXPECT_GE(require_value(wait_for(std::move(watch))), version);
}

TEST_F(ImportTest, KeepsPartWhileAllItsReplicasAreDrained) {
  begin_parts(6, 1);
  require_value(wait_for(stage_part(0)));
  const proto::Topology topology = get_monitor().get_topology();
  for (const std::string& name : topology.shards(find_shard_index(topology, "p/")).replicas()) {
    proto::AdminRequest request;
    request.set_drain_server(name);
    require_value(execute_admin(request));
    wait_until([&] { return contains_name(get_monitor().get_topology().retired_names(), name); }, 120s);
  }
  EXPECT_TRUE(is_success(publish_job()));
  require_value(wait_for(stage_part(0)));
  require_value(publish_job());
  EXPECT_EQ(get_value(*database_, format_key(0)), "imported");
}

TEST_F(ImportTest, FailedListingOnEveryReplicaLosesNoPublishedRow) {
  begin_parts(3, 1);
  require_value(wait_for(stage_part(0)));
  Future<Version> version = start_held_publication();
  for (Machine& table : get_cluster().get_tables()) table.row_faults.fails_next_staged_listing = true;
  release_frames();
  require_value(wait_for(std::move(version)));
  run_for(5s);
  for (const Machine& table : get_cluster().get_tables()) EXPECT_FALSE(table.row_faults.fails_next_staged_listing);
  EXPECT_EQ(get_value(*database_, format_key(0)), "imported");
}

TEST_F(ImportTest, DelayedPublicationIsRefusedAfterEveryReplicaHasRestartedWithoutItsFiles) {
  begin_parts(3, 1);
  require_value(wait_for(stage_part(0)));
  Future<Version> version = start_held_publication();
  for (Machine& table : get_cluster().get_tables()) {
    get_cluster().kill_process(table);
    table.rows.staged_files.clear();
    get_cluster().start_process(table);
    run_for(2s);
  }
  release_frames();
  ASSERT_EQ(get_result_name(wait_for(std::move(version))), "range_lost");
  require_value(wait_for(stage_part(0)));
  require_value(publish_job());
  EXPECT_EQ(get_value(*database_, format_key(0)), "imported");
}

TEST_F(ImportTest, PublishesPartsThatEachMissedAnotherReplica) {
  begin_parts(3, 3);
  for (int index = 0; index < 3; ++index) {
    get_cluster().kill_process(get_table(index));
    require_value(wait_for(stage_part(index)));
    get_cluster().start_process(get_table(index));
    run_for(3s);
    EXPECT_EQ(get_table(index).rows.staged_files.size(), index);
  }
  require_value(publish_job());
  for (int index = 0; index < 3; ++index) EXPECT_EQ(get_value(*database_, format_key(index)), "imported");
}

TEST_F(ImportTest, MergeThatKeepsFailingEndsAtTimeout) {
  begin_parts(3, 1, /*timeout=*/15s);
  require_value(wait_for(stage_overlapping_runs(3)));
  for (Machine& table : get_cluster().get_tables()) table.row_faults.lacks_staging_space = true;
  const Duration start_time = get_time();
  EXPECT_EQ(get_result_name(publish_job()), "timeout");
  EXPECT_LT(get_time() - start_time, 20s);
  for (Machine& table : get_cluster().get_tables()) table.row_faults.lacks_staging_space = false;
  require_value(publish_job());
}

// It cannot know whether the batch after the publication is in the log.
TEST_F(ImportTest, NextLeaderRecordsPublishedParts) {
  begin_parts(3, 1);
  require_value(wait_for(stage_part(0)));
  require_value(publish_job());
  run_for(1s);
  const auto has_recorded_parts = std::make_shared<bool>();
  intercept_frames(FrameAction::drop, [has_recorded_parts](const SimulatedFrame& frame) {
    *has_recorded_parts |=
        has_records(frame) && frame.decode_message().SerializeAsString().contains(kPublishedPartPrefix);
    return false;
  });
  run_for(1s);
  EXPECT_FALSE(*has_recorded_parts);
  get_cluster().kill_process(get_leader());
  wait_until([&] { return *has_recorded_parts; });
}

TEST_F(ImportTest, RecognizesRepetitionAfterManyLaterImports) {
  has_workload_ = false;
  begin_parts(3, 1);
  require_value(wait_for(stage_part(0)));
  const Version version = require_value(publish_job());
  ImportPlan plan{.job_name = "later", .range = get_prefix_range("q/")};
  std::string rows;
  append_row(rows, "q/row", "");
  for (plan.fingerprint = 1; plan.fingerprint <= 100; ++plan.fingerprint) {
    PartImporter importer(*database_, plan, 20s);
    require_value(wait_for(importer.begin_part()));
    require_value(wait_for(importer.finish_part(require_value(wait_for(importer.stage_sorted_run(0, rows))))));
    require_value(wait_for(importer.publish_job([](std::string_view /*reason*/) {})));
    require_value(wait_for(importer.close_importer()));
    clear_key("q/row");
  }
  ASSERT_EQ(find_job(get_monitor().get_topology(), 1), nullptr);
  const auto repeat_import = [&] {
    const ImportPlan first_plan{.job_name = "job", .range = get_prefix_range("p/")};
    return wait_for(importers_.emplace_back(*database_, first_plan, 20s).begin_part());
  };
  EXPECT_EQ(require_value(repeat_import()).version, version);
  clear_key(format_key(0));
  EXPECT_EQ(get_result_name(repeat_import()), "invalid_argument");
}

// A restore that is resumed after the archive's row files have changed has other sorted runs.
TEST_F(ImportTest, SurplusRowsOfEarlierAttemptAreInvalidInput) {
  begin_parts(3, 1);
  require_value(wait_for(stage_row(1)));
  require_value(wait_for(stage_part(0)));
  EXPECT_EQ(get_result_name(publish_job()), "invalid_argument");
  require_value(wait_for(importers_.front().abort_job("the test has ended it")));
}

TEST_F(ImportTest, StalledMoveEndsPublicationAtTimeout) {
  begin_parts(4, 1, /*timeout=*/10s);
  require_value(wait_for(stage_part(0)));
  intercept_frames(FrameAction::postpone,
                   [](const SimulatedFrame& frame) { return frame.get_type() == proto::Message::kCopyRequest; });
  const auto get_shard = [&] {
    const proto::Topology topology = get_monitor().get_topology();
    return topology.shards(find_shard_index(topology, "p/"));
  };
  wait_until([&] { return get_shard().begin() == "p/"; });
  proto::AdminRequest request;
  request.set_drain_server(get_shard().replicas(0));
  require_value(execute_admin(request));
  wait_until([&] { return !get_shard().incoming().empty(); });
  const Duration start_time = get_time();
  EXPECT_EQ(get_result_name(publish_job()), "timeout");
  EXPECT_LT(get_time() - start_time, 20s);
  release_frames();
  require_value(publish_job());
}

// The parameter is the time after which a server's report on a new topology can arrive.
class ContinuousImportTest : public ImportTest, public testing::WithParamInterface<Duration> {};
INSTANTIATE_TEST_SUITE_P(ReportDelays, ContinuousImportTest, testing::Values(0ms, 600ms));

TEST_P(ContinuousImportTest, DeadServerIsReplacedDuringContinuousImportSteps) {
  constexpr int kImporterCount = 8;
  dead_server_timeout_ = 3s;
  begin_parts(4, 0);
  const auto first_times = std::make_shared<std::map<std::uint64_t, Duration>>();
  intercept_frames(FrameAction::drop, [this, first_times](const SimulatedFrame& frame) {
    if (frame.get_type() != proto::Message::kShardStatus) return false;
    const proto::ShardStatus status = frame.decode_message().shard_status();
    const Duration first_time = first_times->try_emplace(status.topology_index(), get_time()).first->second;
    return status.has_shards() && get_time() < first_time + GetParam();
  });
  bool is_stopping = false;
  int job_count = 0;
  const auto repeat_jobs = [&](ImportPlan plan) -> Future<void> {
    while (!is_stopping) {
      PartImporter importer(*database_, plan, 20s);
      job_count += (co_await importer.begin_part()).has_value();
      std::ignore = co_await importer.abort_job("the test has ended it");
      std::ignore = co_await importer.close_importer();
    }
    co_return {};
  };
  const proto::Topology topology = get_monitor().get_topology();
  const std::string name = topology.shards(0).replicas(0);
  std::vector<Future<void>> importers;
  for (int index = 0; index < kImporterCount; ++index) {
    const std::string prefix = fmt::format("p/{}", index);
    importers.push_back(repeat_jobs({.job_name = prefix, .range = get_prefix_range(prefix), .replaces_rows = true}));
  }
  run_for(300ms);
  get_cluster().kill_process(*std::ranges::find(get_cluster().get_tables(), name, &Machine::name));
  const auto is_replaced = [&] { return !is_shard_assigned(get_monitor().get_topology().shards(0), name); };
  const Duration deadline = get_time() + 20s;
  while (!is_replaced() && get_time() < deadline) run_for(100ms);
  EXPECT_TRUE(is_replaced());
  EXPECT_GT(job_count, 100);
  is_stopping = true;
  release_frames();
  require_value(wait_for(wait_for_all(std::move(importers))));
}

TEST_F(ImportTest, AbsentReplicaCopiesPublishedRowsBeforeItServesThem) {
  begin_parts(3, 1);
  get_cluster().kill_process(get_table(0));
  require_value(wait_for(stage_part(0)));
  const Version version = require_value(publish_job());
  get_cluster().start_process(get_table(0));
  run_for(20s);
  for (const int index : {1, 2}) get_cluster().kill_process(get_table(index));
  auto snapshot = require_value(wait_for(database_->snapshot({.allow_stale = true})));
  EXPECT_EQ(require_value(wait_for(snapshot.get(format_key(0)))), "imported");
  EXPECT_GE(snapshot.get_version(), version);
}

// The parameter is whether the second import has a row. Each empty replica replays both publications without files.
class RepeatedImportTest : public ImportTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    ClusterOptions options = get_default_options();
    options.cluster_version = kClusterVersion4;
    options.table.log.retention_bytes = std::size_t{1} << 30;
    start_cluster(options, /*has_workload=*/false);
    database_ = connect_client(get_follower());
    begin_import("first", /*replaces_rows=*/false);
    finish_import(/*has_row=*/true);
  }

  void begin_import(std::string job_name, bool replaces_rows) {
    if (!replaces_rows) {
      const Transaction transaction = database_->begin();
      require_value(transaction.clear_range("p/", "p0"));
      require_value(wait_for(transaction.commit()));
    }
    const ImportPlan plan{
        .job_name = std::move(job_name), .range = get_prefix_range("p/"), .replaces_rows = replaces_rows};
    require_value(wait_for(importers_.emplace_front(*database_, plan, 20s).begin_part()));
  }

  void finish_import(bool has_row) {
    if (has_row) {
      require_value(wait_for(stage_part(0)));
    } else {
      require_value(wait_for(importers_.front().finish_part({})));
    }
    require_value(publish_job());
  }

  void expect_second_import() {
    EXPECT_EQ(get_value(*database_, format_key(0)), GetParam() ? std::optional<std::string>("imported") : std::nullopt);
  }

  // The snapshot precedes the second import.
  Result<std::optional<std::string>> read_snapshot_after_replacing_disks() {
    const Snapshot snapshot = require_value(wait_for(database_->snapshot()));
    begin_import("second", /*replaces_rows=*/!GetParam());
    finish_import(GetParam());
    for (Machine& table : get_cluster().get_tables()) {
      run_for(10s);
      EXPECT_EQ(require_value(wait_for(snapshot.get(format_key(0)))), "imported");
      get_cluster().replace_disk(table, {});
      get_cluster().start_process(table);
    }
    run_for(10s);
    expect_second_import();
    return wait_for(snapshot.get(format_key(0)));
  }
};

TEST_P(RepeatedImportTest, SnapshotBetweenTwoImportsSurvivesReplacedDisks) {
  EXPECT_EQ(require_value(read_snapshot_after_replacing_disks()), "imported");
}

TEST_P(RepeatedImportTest, SecondImportCompletesShardThatNoReplicaHolds) {
  run_for(10s);
  begin_import("second", /*replaces_rows=*/true);
  // The log remains, and the rows of the first import are not in it.
  for (Machine& table : get_cluster().get_tables()) get_cluster().kill_process(table);
  for (Machine& table : get_cluster().get_tables()) {
    table.rows = {};
    get_cluster().start_process(table);
  }
  run_for(10s);
  finish_import(GetParam());
  expect_second_import();
}

INSTANTIATE_TEST_SUITE_P(HasRow, RepeatedImportTest, testing::Bool());

class EmptyImportTest : public RepeatedImportTest {};

// Known issue: the publication lacks has_copy_sources, so it completes the empty shard without its earlier versions.
TEST_P(EmptyImportTest, ExpectedFailureSnapshotSurvivesEmptyImportWithoutCopySources) {
  const Snapshot snapshot = require_value(wait_for(database_->snapshot()));
  begin_import("second", /*replaces_rows=*/true);
  intercept_frames(FrameAction::hold,
                   [](const SimulatedFrame& frame) { return frame.get_type() == proto::Message::kCopyRequest; });
  for (const int index : {1, 2}) {
    get_cluster().kill_process(get_table(index));
    get_table(index).rows = {};
    get_cluster().start_process(get_table(index));
    run_for(2s);
  }
  finish_import(/*has_row=*/false);
  release_frames();
  run_for(10s);
  EXPECT_EQ(require_value(wait_for(snapshot.get(format_key(0)))), "imported");
  get_cluster().replace_disk(get_table(0), {});
  get_cluster().start_process(get_table(0));
  run_for(10s);
  const auto value = wait_for(snapshot.get(format_key(0)));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_success(value)), "transaction_too_old");
}

INSTANTIATE_TEST_SUITE_P(HasRow, EmptyImportTest, testing::Values(false));

TEST_F(ImportTest, ContinuesWithoutSlowReplicaWhichThenCopiesPublishedRows) {
  begin_parts(3, 1);
  DelayDistribution& latency = get_table(0).disk.get_faults().sync_latency;
  const DelayDistribution normal_latency = std::exchange(latency, {.minimum = 500ms, .maximum = 500ms});
  const Duration start_time = get_time();
  require_value(wait_for(stage_overlapping_runs(200)));
  require_value(publish_job());
  // At the speed of the slow replica, it would take 100 s.
  EXPECT_LT(get_time() - start_time, 15s);
  latency = normal_latency;
  run_for(10s);
  for (const int index : {1, 2}) get_cluster().kill_process(get_table(index));
  auto snapshot = require_value(wait_for(database_->snapshot({.allow_stale = true})));
  EXPECT_EQ(require_value(wait_for(snapshot.get("p/z199"))), "imported");
}

TEST_F(ImportTest, ContinuesWithoutReplicaWhoseDiskHangs) {
  begin_parts(3, 1);
  get_table(0).row_faults.is_flush_stalled = true;
  Future<void> part = stage_part(0);
  run_for(15s);
  EXPECT_TRUE(part.await_ready());
  get_table(0).row_faults.is_flush_stalled = false;
  require_value(wait_for(std::move(part)));
  require_value(publish_job());
}

TEST_F(ImportTest, PublishesWithoutReplicaWhoseDiskHangsDuringMerge) {
  begin_parts(3, 1);
  require_value(wait_for(stage_overlapping_runs(3)));
  get_table(0).row_faults.is_flush_stalled = true;
  const Duration start_time = get_time();
  require_value(publish_job());
  EXPECT_LT(get_time() - start_time, 15s);
  get_table(0).row_faults.is_flush_stalled = false;
  EXPECT_EQ(get_value(*database_, "p/z2"), "imported");
}

TEST_F(ImportTest, WaitsWhileAllDisksHang) {
  begin_parts(3, 1, /*timeout=*/5s);
  for (Machine& table : get_cluster().get_tables()) table.row_faults.is_flush_stalled = true;
  Future<void> part = stage_part(0);
  run_for(50s);
  for (Machine& table : get_cluster().get_tables()) table.row_faults.is_flush_stalled = false;
  require_value(wait_for(std::move(part)));
  require_value(publish_job());
  EXPECT_EQ(get_value(*database_, format_key(0)), "imported");
}

TEST_F(ImportTest, ContinuesWithoutReplicaWhoseWritesFail) {
  begin_parts(3, 1);
  get_table(0).row_faults.fails_staged_writes = true;
  require_value(wait_for(stage_part(0)));
  require_value(publish_job());
  EXPECT_EQ(get_value(*database_, format_key(0)), "imported");
}

TEST_F(ImportTest, PublishesWithoutReplicaThatCannotStoreCopiedFiles) {
  begin_parts(3, 1);
  require_value(wait_for(stage_part(0)));
  get_table(0).rows.staged_files.clear();
  get_table(0).row_faults.fails_staged_writes = true;
  require_value(publish_job());
  EXPECT_EQ(get_value(*database_, format_key(0)), "imported");
}

TEST_F(ImportTest, ContinuesWithoutReplicaThatOnlyImporterCannotReach) {
  begin_parts(3, 1);
  disconnect_importers(get_table(0));
  require_value(wait_for(stage_part(0)));
  require_value(publish_job());
  EXPECT_EQ(get_value(*database_, format_key(0)), "imported");
}

TEST_F(ImportTest, PublishesWithoutReplicaThatOnlyImporterCannotReach) {
  begin_parts(3, 1);
  require_value(wait_for(stage_part(0)));
  disconnect_importers(get_table(0));
  require_value(publish_job());
  EXPECT_EQ(get_value(*database_, format_key(0)), "imported");
}

TEST_F(ImportTest, KeepsAllReplicasAfterImporterHasReachedNone) {
  begin_parts(3, 1);
  for (const Machine& table : get_cluster().get_tables()) disconnect_importers(table);
  Future<void> part = stage_part(0);
  run_for(15s);
  release_frames();
  require_value(wait_for(std::move(part)));
  for (const Machine& table : get_cluster().get_tables()) EXPECT_EQ(table.rows.staged_files.size(), 1);
  require_value(publish_job());
}

TEST_F(ImportTest, RefusedFileIsStagedWhileLeaderDoesNotAnswer) {
  begin_parts(3, 1, /*timeout=*/5s);
  hold_steps();
  get_table(0).row_faults.lacks_staging_space = true;
  Future<RowTotals> file = stage_row(0);
  run_for(1s);
  get_table(0).row_faults.lacks_staging_space = false;
  const RowTotals totals = require_value(wait_for(std::move(file)));
  run_for(6s);
  release_frames();
  require_value(wait_for(importers_.front().finish_part(totals)));
  require_value(publish_job());
  EXPECT_EQ(get_value(*database_, format_key(0)), "imported");
}

TEST_F(ImportTest, ReportOfSlowReplicaDelaysNoFileWhileLeaderDoesNotAnswer) {
  begin_parts(3, 1, /*timeout=*/60s);
  hold_steps();
  get_table(0).disk.get_faults().sync_latency = {.minimum = 500ms, .maximum = 500ms};
  for (int run_number = 0; run_number < 30; ++run_number) {
    const Duration start_time = get_time();
    require_value(wait_for(stage_row(run_number)));
    ASSERT_LT(get_time() - start_time, 5s);
  }
  release_frames();
  wait_until([&] { return probe_counts["import_slow_server_reported"] > 0; });
  require_value(wait_for(importers_.front().abort_job("the test has ended it")));
}

TEST_F(ImportTest, FirstFailedFileEndsAllOthers) {
  begin_parts(3, 1, /*timeout=*/10s);
  for (Machine& table : get_cluster().get_tables()) table.row_faults.lacks_staging_space = true;
  Future<RowTotals> first_file = stage_row(0);
  run_for(9s);
  Future<RowTotals> second_file = stage_row(1);
  EXPECT_EQ(get_result_name(wait_for(std::move(first_file))), "timeout");
  const Duration failure_time = get_time();
  EXPECT_EQ(get_result_name(wait_for(std::move(second_file))), "timeout");
  EXPECT_LT(get_time() - failure_time, 2s);
  require_value(wait_for(importers_.front().abort_job("the test has ended it")));
}

TEST_F(ImportTest, EmptinessCheckOutlastsVersionRetention) {
  ClusterOptions options = get_default_options();
  options.table.shard.version_retention = options.table.shard.pin_duration = 500ms;
  start_cluster(options);
  database_ = connect_client(get_follower());
  intercept_frames(FrameAction::postpone, [](const SimulatedFrame& frame) {
    const proto::ReadRequest read =
        frame.service == Service::client ? frame.decode_message().read_request() : proto::ReadRequest();
    return read.ranges_size() == 1 && read.ranges(0).begin() == "p/";
  });
  const ImportPlan plan{.job_name = "job", .range = get_prefix_range("p/")};
  auto status = importers_.emplace_back(*database_, plan, 20s).begin_part();
  run_for(8s);
  release_frames();
  require_value(wait_for(std::move(status)));
  require_value(wait_for(stage_part(0)));
  require_value(publish_job());
}

TEST_F(ImportTest, KeepsReplicasThatAreEquallySlow) {
  begin_parts(3, 1);
  for (Machine& table : get_cluster().get_tables()) {
    table.disk.get_faults().sync_latency = {.minimum = 50ms, .maximum = 200ms};
  }
  require_value(wait_for(stage_overlapping_runs(100)));
  for (const Machine& table : get_cluster().get_tables()) EXPECT_GE(table.rows.staged_files.size(), 100);
  require_value(publish_job());
}

// Expected to fail: a replica merges the files of a shard only once all parts are staged.
TEST_F(ImportTest, ExpectedFailureBoundsFileCountOfUnsortedInput) {
  begin_parts(3, 1);
  require_value(wait_for(stage_overlapping_runs(300)));
  run_for(2s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(get_table(0).rows.staged_files.size(), 150), "staged_files");
  require_value(publish_job());
}

TEST_F(ImportTest, UnflushedPublicationSurvivesPowerLoss) {
  begin_parts(3, 1);
  require_value(wait_for(stage_part(0)));
  for (Machine& table : get_cluster().get_tables()) table.row_faults.is_flush_stalled = true;
  require_value(publish_job());
  // The staged files must outlast their job until the flush.
  run_for(3s);
  for (Machine& table : get_cluster().get_tables()) get_cluster().cut_power(table);
  for (Machine& table : get_cluster().get_tables()) {
    table.row_faults = {};
    get_cluster().start_process(table);
  }
  expect_commit();
  EXPECT_EQ(get_value(*database_, format_key(0)), "imported");
}

}  // namespace
}  // namespace tillerkv::simulation
