// What the log holds about a commit, and what each follower receives of it.
#include "protocol/log_record.h"
#include "tests/simulation/scenarios/scenario.h"
#include "tillerkv/limits.h"

namespace tillerkv::simulation {
namespace {

class CommitMetadataTest : public Scenario {
 protected:
  struct LoggedCommit {
    Duration time{};  // On the scheduler's clock.
    std::string client_id;
    std::string annotation;
  };

  void start_observed_cluster() {
    start_cluster();
    intercept_frames(FrameAction::drop, [this](const SimulatedFrame& frame) {
      if (has_records(frame)) record_commits(frame.decode_message().append_request());
      return false;
    });
  }

  // Returns by how much the time of a new commit is ahead of the true time.
  double measure_error_seconds() {
    const Version version = expect_commit();
    return to_seconds(commits.at(version).time - get_time());
  }

  std::map<Version, LoggedCommit> commits;

 private:
  void record_commits(const proto::AppendRequest& request) {
    for (const std::string& bytes : request.records()) {
      const LogRecordPtr record = require_value(LogRecord::parse(bytes));
      const Duration time = std::chrono::milliseconds(record->get_header().commit_time_ms) - kInitialUnixTime;
      const auto add_commit = [&](const CommitEntry& commit) {
        commits[commit.version] = {time, std::string(commit.client_id), std::string(commit.annotation)};
      };
      decode_entries(record->get_entries(), add_commit, [](const Mutation& /*mutation*/) {});
    }
  }
};

TEST_F(CommitMetadataTest, WrongClocksOfNodesAndOfOneMemberDoNotAffectCommitTime) {
  start_observed_cluster();
  for (const Duration error : {24h, -24h}) {
    for (Machine& node : get_cluster().get_nodes()) node.host->set_wall_clock_error(error);
    get_table(0).host->set_wall_clock_error(error);
    run_for(200ms);
    EXPECT_NEAR(measure_error_seconds(), 0, 0.2);
  }
}

TEST_F(CommitMetadataTest, CommitTimeDoesNotDecreaseAcrossLeadersWhenAllClocksStepBack) {
  start_observed_cluster();
  const Duration first_time = commits.at(expect_commit()).time;
  for (Machine* machine : get_cluster().get_machines()) {
    if (machine->host) machine->host->set_wall_clock_error(-1h);
  }
  run_for(200ms);
  get_cluster().kill_process(get_leader());
  EXPECT_GE(commits.at(expect_commit()).time, first_time);
}

TEST_F(CommitMetadataTest, LogHoldsLastAnnotationAndClientIdOfCachedSession) {
  start_observed_cluster();
  const Database database = connect_client(get_leader());
  const Session session = require_value(wait_for(database.open_session("player", {.cache_ranges = {{"s", "t"}}})));
  ASSERT_TRUE(is_success(wait_for(session.run([](Transaction transaction) -> Future<void> {
    std::ignore = transaction.set_annotation("draft");
    std::ignore = transaction.set_annotation("trade:17");
    co_return transaction.set_max("score", -5);
  }))));
  EXPECT_EQ(get_counter(database, "score"), -5);
  const auto commit = std::ranges::find(commits, "player", [](const auto& entry) { return entry.second.client_id; });
  ASSERT_NE(commit, commits.end());
  EXPECT_EQ(commit->second.annotation, "trade:17");
}

TEST_F(CommitMetadataTest, OversizedAnnotationFailsTheCommit) {
  start_cluster();
  const Database database = connect_client(get_leader());
  const Transaction transaction = database.begin();
  ASSERT_TRUE(transaction.set("key", "value"));
  EXPECT_EQ(get_result_name(transaction.set_annotation(std::string(kMaxAnnotationBytes + 1, 'a'))), "too_large");
  EXPECT_EQ(get_result_name(wait_for(transaction.commit())), "too_large");
  EXPECT_EQ(get_value(database, "key"), std::nullopt);
}

}  // namespace
}  // namespace tillerkv::simulation
