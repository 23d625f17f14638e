#include "common/test_hooks.h"
#include "import/part_importer.h"
#include "leader/outcomes/client_record.h"
#include "protocol/rows.h"
#include "protocol/sequences.h"
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

// A restore needs an empty cluster, which Scenario::start_cluster does not leave.
class PartialRestoreTest : public testing::Test {
 protected:
  using Restore = proto::AdminRequest::Restore;

  static constexpr Version kRestoredCommitVersion = 900;

  void SetUp() override {
    require_value(simulation.start_cluster());
    simulation.get_scheduler().run_for(5s);
    auto& nodes = simulation.get_cluster().get_nodes();
    leader = simulation.get_monitor().get_leader();
    ASSERT_NE(leader, nullptr);
    follower = leader == &nodes.front() ? &nodes.back() : &nodes.front();
  }

  void start_request(const Machine& node, const proto::Message& request, std::optional<proto::Message>& reply) {
    simulation.get_monitor().send_request(
        node, request, [&reply](Result<proto::Message> result) { reply = std::move(result).value(); });
  }

  proto::Message wait_for_reply(const std::optional<proto::Message>& reply) {
    EXPECT_TRUE(simulation.get_scheduler().run_until([&] { return reply.has_value(); }));
    return reply.value_or(proto::Message());
  }

  void execute_step(Restore::Step step, Version backup_version = 1000) {
    proto::Message message;
    proto::CommitRequest& request = *message.mutable_commit_request();
    request.set_kind(proto::CommitRequest::ADMIN);
    Restore& restore = *request.mutable_admin()->mutable_restore();
    restore.set_step(step);
    restore.set_backup_id(7);
    restore.set_backup_version(backup_version);
    restore.set_empty_version(100);
    std::optional<proto::Message> reply;
    start_request(*simulation.get_monitor().get_leader(), message, reply);
    ASSERT_EQ(wait_for_reply(reply).commit_reply().error().message(), "");
    simulation.get_scheduler().run_for(200ms);
  }

  template <typename T>
  Result<T> wait_for_result(Future<T> future) {
    EXPECT_TRUE(simulation.get_scheduler().run_until([&] { return future.await_ready(); }));
    return future.await_resume();
  }

  // Stages a user row, and the outcome of the first sequence of "caller".
  void stage_rows() {
    ClientRecord record = require_value(ClientRecord::decode_row(""));
    std::string buffer;
    record.add_outcome("caller", {.sequence = 1, .version = kRestoredCommitVersion}, buffer, /*is_pipelined=*/false);
    std::string rows;
    append_row(rows, "first", "row");
    append_row(rows, std::string(kClientRecordPrefix) + "caller", record.encode_row(buffer));
    importer.emplace(admin_database.emplace(simulation.connect_client(*leader)),
                     ImportPlan{"restore", {"", std::string(kKeySpaceEnd)}}, 20s);
    require_value(wait_for_result(importer->begin_part()));
    require_value(
        wait_for_result(importer->finish_part(require_value(wait_for_result(importer->stage_sorted_run(0, rows))))));
  }

  Future<void> publish_rows() {
    CO_RETURN_IF_ERROR(co_await importer->publish_job([](std::string_view /*reason*/) {}));
    CO_RETURN_IF_ERROR(co_await admin_database->sleep_for(2s));
    co_return co_await importer->close_importer();
  }

  void expect_restored_outcome() {
    const Outcome outcome =
        require_value(wait_for_result(simulation.connect_client(*follower).get_outcome("caller", 1)));
    EXPECT_TRUE(outcome.is_committed);
    EXPECT_EQ(outcome.version, kRestoredCommitVersion);
  }

  // The follower learns no topology, but reaches the shard replicas.
  void set_log_notices_held(bool is_held) {
    simulation.set_filter([this, is_held](const SimulatedFrame& frame) {
      const bool is_notice = frame.target_address == follower->address && frame.service == Service::log;
      return is_held && is_notice ? FrameAction::hold : FrameAction::deliver;
    });
    simulation.get_network().retry_held_frames();
  }

  void start_read() {
    proto::Message message;
    append_string(*message.mutable_read_request()->mutable_keys(), "first");
    read_reply.reset();
    start_request(*follower, message, read_reply);
  }

  std::string_view wait_for_read_result() {
    const proto::ReadReply reply = wait_for_reply(read_reply).read_reply();
    return reply.has_error() ? get_error_name(decode_error(reply.error()).code) : "success";
  }

  std::optional<proto::Message> read_reply;
  Simulation simulation{1, get_default_options()};
  Machine* leader = nullptr;
  Machine* follower = nullptr;
  std::optional<Database> admin_database;
  std::optional<PartImporter> importer;
};

TEST_F(PartialRestoreTest, ReadThatPrecedesFirstTopologyOfNodeIsRefused) {
  execute_step(Restore::BEGIN);
  stage_rows();
  require_value(wait_for_result(publish_rows()));
  simulation.get_cluster().kill_process(*follower);
  set_log_notices_held(true);
  simulation.get_cluster().start_process(*follower);
  start_read();
  simulation.get_scheduler().run_for(100ms);
  set_log_notices_held(false);
  EXPECT_EQ(wait_for_read_result(), "unavailable");
}

TEST_F(PartialRestoreTest, NodeThatMissedBeginOfRestoreRefusesReadsUntilItsEnd) {
  start_read();
  ASSERT_EQ(wait_for_read_result(), "success");
  set_log_notices_held(true);
  execute_step(Restore::BEGIN);
  stage_rows();
  require_value(wait_for_result(publish_rows()));
  start_read();
  EXPECT_EQ(wait_for_read_result(), "unavailable");
  execute_step(Restore::FINISH);
  start_read();
  EXPECT_EQ(wait_for_read_result(), "success");
}

TEST_F(PartialRestoreTest, NodeThatMissedAdvanceServesNoSkippedVersion) {
  constexpr Version kSkippedVersion = kMinSkippedCount;
  const auto commit_row = [&] {
    const Transaction transaction = simulation.connect_client(*follower, /*has_one_address=*/true).begin();
    require_value(transaction.set("first", "row"));
    return require_value(wait_for_result(transaction.commit()));
  };
  commit_row();
  set_log_notices_held(true);
  execute_step(Restore::ADVANCE_VERSION, 2 * kSkippedVersion);
  ASSERT_GT(commit_row(), kSkippedVersion);

  proto::Message read;
  append_string(*read.mutable_read_request()->mutable_keys(), "first");
  read.mutable_read_request()->set_version(kSkippedVersion);
  start_request(*follower, read, read_reply);
  EXPECT_EQ(wait_for_read_result(), "unavailable");

  proto::Message feed;
  feed.mutable_log_page_request()->mutable_range()->set_end("z");
  feed.mutable_log_page_request()->set_after_version(kSkippedVersion);
  feed.mutable_log_page_request()->set_until_version(UINT64_MAX);
  std::optional<proto::Message> page;
  start_request(*follower, feed, page);
  EXPECT_THAT(wait_for_reply(page).log_page_reply().error().message(), testing::HasSubstr("has skipped it"));
}

// By then, the leader and the standbys have preloaded the empty set of client rows.
TEST_F(PartialRestoreTest, EveryNodeFindsRestoredOutcome) {
  simulation.get_scheduler().run_for(get_default_options().node.leader.client_preload_delay);
  execute_step(Restore::BEGIN);
  stage_rows();
  require_value(wait_for_result(publish_rows()));
  execute_step(Restore::FINISH);
  for (std::size_t count = 0; count < simulation.get_cluster().get_nodes().size(); ++count) {
    expect_restored_outcome();
    Machine& old_leader = *simulation.get_monitor().get_leader();
    simulation.get_cluster().kill_process(old_leader);
    simulation.get_scheduler().run_for(1s);
    simulation.get_cluster().start_process(old_leader);
  }
}

TEST_F(PartialRestoreTest, StandbyThatAdoptsPublicationFindsRestoredOutcome) {
  simulation.get_scheduler().run_for(get_default_options().node.leader.client_preload_delay);
  execute_step(Restore::BEGIN);
  stage_rows();
  probe_counts.clear();
  simulation.set_filter([this](const SimulatedFrame& frame) {
    const bool is_reply = frame.target_address == leader->address && frame.service == Service::log;
    return is_reply && probe_counts["import_published"] > 0 ? FrameAction::hold : FrameAction::deliver;
  });
  Future<void> publication = publish_rows();
  ASSERT_TRUE(simulation.get_scheduler().run_until([] { return probe_counts["import_published"] > 0; }));
  simulation.get_scheduler().run_for(20ms);
  simulation.get_cluster().kill_process(*leader);
  require_value(wait_for_result(std::move(publication)));
  EXPECT_EQ(probe_counts["restored_rows_adopted"], 1);
  execute_step(Restore::FINISH);
  expect_restored_outcome();
}

// Like an earlier release, execute_step sends no session_sequence_floor.
TEST_F(PartialRestoreTest, RestoreWithoutSequenceFloorReusesNoSessionSequence) {
  execute_step(Restore::BEGIN);
  execute_step(Restore::FINISH);
  const Database database = simulation.connect_client(*follower);
  const auto describe_outcome = [&](std::uint64_t sequence) -> std::string_view {
    const Result<Outcome> outcome = wait_for_result(database.get_outcome("actor", sequence));
    return !outcome ? get_result_name(outcome) : outcome->is_committed ? "committed" : "not committed";
  };
  // The first sequences of two sessions that were opened after the backup.
  for (const std::uint64_t lost_sequence : {kSessionSequenceBase + 1, compute_session_end(kSessionSequenceBase) + 1}) {
    EXPECT_EQ(describe_outcome(lost_sequence), "not committed");
    const Session session = require_value(wait_for_result(database.open_session("actor")));
    const Transaction transaction = session.begin();
    require_value(transaction.set("login", "1"));
    require_value(wait_for_result(transaction.commit()));
    EXPECT_EQ(describe_outcome(lost_sequence), "not committed");
    EXPECT_EQ(describe_outcome(transaction.get_commit_id()->sequence), "committed");
    Machine& old_leader = *simulation.get_monitor().get_leader();
    simulation.get_cluster().kill_process(old_leader);
    simulation.get_cluster().start_process(old_leader);
    simulation.get_scheduler().run_for(2s);
  }
}

}  // namespace
}  // namespace tillerkv::simulation
