#include <gtest/gtest-spi.h>

#include <deque>
#include <set>

#include "import/part_importer.h"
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
    start_cluster(options);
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

  void TearDown() override {
    for (PartImporter& importer : importers_) require_value(wait_for(importer.close_importer()));
    Scenario::TearDown();
  }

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

TEST_F(ImportTest, PartIsSentAgainAfterAllItsReplicasAreDrained) {
  begin_parts(6, 1);
  require_value(wait_for(stage_part(0)));
  const proto::Topology topology = get_monitor().get_topology();
  for (const std::string& name : topology.shards(find_shard_index(topology, "p/")).replicas()) {
    proto::AdminRequest request;
    request.set_drain_server(name);
    require_value(execute_admin(request));
    wait_until([&] { return contains_name(get_monitor().get_topology().retired_names(), name); }, 120s);
  }
  EXPECT_EQ(get_result_name(publish_job()), "range_lost");
  require_value(wait_for(stage_part(0)));
  require_value(publish_job());
  EXPECT_EQ(get_value(*database_, format_key(0)), "imported");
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
