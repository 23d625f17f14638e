#include <gtest/gtest-spi.h>

#include <random>

#include "table/client/purge_progress.h"
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

constexpr std::string_view kKey = "purged/email";
constexpr std::string_view kFragment = "8c1f4e7ab2d95036";

class PurgeTest : public Scenario {
 protected:
  void write_value(int table_count, bool has_workload = true) {
    ClusterOptions options = get_default_options();
    options.table_count = table_count;
    options.table.shard.version_retention = 2s;
    options.table.shard.pin_duration = pin_duration_;
    options.table.log.retention_bytes = std::size_t{1} << 30;
    start_cluster(options, has_workload);
    database_ = connect_client(get_follower());
    // A block header of the log divides at most one of the two fragments.
    require_value(wait_for(set_value(*database_, kKey, fmt::format("{0}{0}", kFragment))));
    run_for(1s);
    ASSERT_EQ(count_tables_with_value(), 3);
  }

  void start_purge() {
    progress_.emplace(get_prefix_range("purged/"), require_value(wait_for(set_value(*database_, kKey, "deleted"))));
    start_time_ = get_time();
  }

  int count_tables_with_value() {
    return static_cast<int>(std::ranges::count_if(get_cluster().get_tables(), [](const Machine& table) {
      for (const auto& [key, versions] : table.rows.rows) {
        for (const auto& [version, value] : versions) {
          if (value && value->contains(kFragment)) return true;
        }
      }
      return std::ranges::any_of(table.disk.copy_image(),
                                 [](const auto& file) { return file.second.contains(kFragment); });
    }));
  }

  Result<proto::PurgeReply> send_purge_request(const Machine& table, Service service) {
    proto::Message request;
    *request.mutable_purge_request() = progress_->get_request();
    const Promise<proto::Message> promise;
    get_monitor().send_request(
        table, request, [promise](Result<proto::Message> reply) { promise.set_result(std::move(reply)); }, service);
    const Result<proto::Message> reply = wait_for(promise.get_future());
    RETURN_IF_ERROR(reply);
    return reply->purge_reply();
  }

  // Returns whether the purge has completed within `duration`.
  bool run_purge(Duration duration) {
    for (const Duration deadline = get_time() + duration; get_time() < deadline; run_for(200ms)) {
      // As if the command were repeated with --end-snapshots after 30 s.
      progress_->allow_revocation(get_time() >= start_time_ + 30s);
      for (const Machine& table : get_cluster().get_tables()) {
        progress_->add_rows_reply(table.name, send_purge_request(table, Service::repair));
        progress_->add_log_reply(table.name, send_purge_request(table, Service::log));
      }
      if (progress_->finish_round().empty()) return true;
    }
    return false;
  }

  void expect_complete_purge() {
    ASSERT_TRUE(run_purge(60s));
    EXPECT_EQ(count_tables_with_value(), 0);
    EXPECT_EQ(get_value(*database_, kKey), "deleted");
  }

  std::optional<Database> database_;
  std::optional<PurgeProgress> progress_;
  Duration start_time_{};
  Duration pin_duration_ = 2s;
};

TEST_F(PurgeTest, CompletesInIdleClusterAndSurvivesPowerLoss) {
  write_value(4, /*has_workload=*/false);
  start_purge();
  ASSERT_TRUE(run_purge(60s));
  for (Machine& table : get_cluster().get_tables()) get_cluster().cut_power(table, PowerLossMode::drop_all);
  EXPECT_EQ(count_tables_with_value(), 0);
  for (Machine& table : get_cluster().get_tables()) get_cluster().start_process(table);
  expect_commit();
  EXPECT_EQ(get_value(*database_, kKey), "deleted");
}

TEST_F(PurgeTest, WaitsForOpenSnapshot) {
  write_value(3);
  {
    const Snapshot snapshot = require_value(wait_for(database_->snapshot()));
    start_purge();
    EXPECT_FALSE(run_purge(8s));
    EXPECT_EQ(require_value(wait_for(snapshot.get(kKey))), fmt::format("{0}{0}", kFragment));
  }
  expect_complete_purge();
}

TEST_F(PurgeTest, CompletesBesideSnapshotThatNeverCloses) {
  write_value(3, /*has_workload=*/false);
  {
    const Snapshot snapshot = require_value(wait_for(database_->snapshot()));
    require_value(wait_for(snapshot.get("other/key")));
    start_purge();
    const bool is_complete = run_purge(60s);
    EXPECT_TRUE(is_complete);
  }
  expect_complete_purge();
}

// Known issue: no message releases a pin, so it lasts until it expires.
TEST_F(PurgeTest, ExpectedFailureCompletesSoonAfterSnapshotIsClosed) {
  pin_duration_ = ShardOptions().pin_duration;
  write_value(3, /*has_workload=*/false);
  {
    const Snapshot snapshot = require_value(wait_for(database_->snapshot()));
    start_purge();
    ASSERT_FALSE(run_purge(3s));
  }
  const bool is_complete = run_purge(20s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_complete), "is_complete");
}

TEST_F(PurgeTest, WaitsForServerThatMissedTheWrite) {
  write_value(3);
  get_cluster().kill_process(get_table(0));
  start_purge();
  EXPECT_FALSE(run_purge(8s));
  get_cluster().start_process(get_table(0));
  expect_complete_purge();
}

TEST_F(PurgeTest, CompletesWhileLaterPurgesStart) {
  write_value(3, /*has_workload=*/false);
  start_purge();
  bool is_complete = false;
  for (int count = 0; count < 40 && !is_complete; ++count) {
    is_complete = run_purge(400ms);
    const std::optional<PurgeProgress> first_progress = progress_;
    start_purge();
    run_purge(1ms);
    progress_ = first_progress;
  }
  EXPECT_TRUE(is_complete);
  EXPECT_EQ(count_tables_with_value(), 0);
}

TEST_F(PurgeTest, EmptiesLogOfFormerMemberWhichCanJoinAgain) {
  write_value(4);
  replace_log_member(get_table(0), get_table(3));
  start_purge();
  expect_complete_purge();
  replace_log_member(get_table(1), get_table(0));
}

class PurgeFaultTest : public PurgeTest, public testing::WithParamInterface<int> {};

TEST_P(PurgeFaultTest, CompletesThroughCrashesAndMemberChange) {
  std::mt19937_64 random(GetParam());
  write_value(4);
  start_purge();
  const std::uint64_t replacement_step = random() % 8;
  for (std::uint64_t step = 0; step < 8; ++step) {
    if (run_purge(static_cast<int>(1 + random() % 1500) * 1ms)) ASSERT_EQ(count_tables_with_value(), 0);
    if (step == replacement_step) replace_log_member(get_table(0), get_table(3));
    Machine& machine = random() % 3 == 0 ? get_leader() : get_table(static_cast<int>(random() % 4));
    random() % 2 == 0 ? get_cluster().cut_power(machine) : get_cluster().kill_process(machine);
    get_cluster().start_process(machine);
    run_for(500ms);
    expect_commit();
  }
  expect_complete_purge();
}

INSTANTIATE_TEST_SUITE_P(Seeds, PurgeFaultTest, testing::Range(0, 6));

}  // namespace
}  // namespace tillerkv::simulation
