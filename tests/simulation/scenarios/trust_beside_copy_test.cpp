// `tillerkv trust` while table 0 runs on both its disk and a copy of it.
#include "tests/simulation/scenarios/identity_fixture.h"

namespace tillerkv::simulation {
namespace {

class TrustBesideCopyTest : public IdentityTest {
 protected:
  void SetUp() override {
    start_idle_cluster(3, 0);
    skip_final_checks();
    write_item("old");
    run_for(2s);
    kill_nodes();
    get_table(0).host->set_paused(true);
    copy_ = &copy_table(0);
    get_cluster().start_process(*copy_);
  }

  void resume_original() {
    get_cluster().kill_process(*copy_);
    run_for(4s);
    get_table(0).host->set_paused(false);
  }

  // The copy and table 2 have committed "confirmed" after a recovery in which table 1 voted.
  void expect_no_quorum_of_trusted_voter_and_original() {
    kill_nodes();
    kill_tables({2});
    get_cluster().cut_power(get_table(1));
    get_table(1).disk.get_faults().unreadable_sector.reset();
    resume_original();
    release_frames();
    start_tables({1});
    trust_table(get_table(1));
    start_nodes();

    ASSERT_EQ(read_item(), "no_leader");
    EXPECT_THAT(get_node_status(get_node()).election_failure_reason(),
                testing::HasSubstr("table0 may have been replaced"));
    start_tables({2});
    EXPECT_EQ(read_item(), "confirmed");
  }

  Machine* copy_ = nullptr;
};

TEST_F(TrustBesideCopyTest, TrustedVoterOfRecoveryFormsNoQuorumWithOriginal) {
  get_cluster().cut_power(get_table(1));
  start_tables({1});
  drop_records_to(get_table(1));
  start_nodes();
  write_item("confirmed");
  expect_no_quorum_of_trusted_voter_and_original();
}

TEST_F(TrustBesideCopyTest, TrustedVoterWithUndoneCatchUpFormsNoQuorumWithOriginal) {
  Machine& voter = get_table(1);
  kill_tables({1});
  for (const auto& [path, content] : voter.disk.copy_image()) {
    if (path.contains("/segment-") && content.contains("item")) {
      voter.disk.get_faults().unreadable_sector = {path, content.find("item")};
    }
  }
  start_tables({1});
  intercept_frames(FrameAction::drop, [&voter](const SimulatedFrame& frame) {
    return frame.target_address == voter.address && frame.get_type() == proto::Message::kAppendRequest &&
           frame.decode_message().append_request().verify_index() != 0;
  });
  start_nodes();
  write_item("confirmed");
  run_for(200ms);
  const proto::LogStatus status = get_monitor().get_log_status(voter);
  ASSERT_TRUE(status.has_lost_state());
  ASSERT_EQ(status.commit_index(), get_monitor().get_commit_index());
  expect_no_quorum_of_trusted_voter_and_original();
}

// The parameter says whether the original reboots.
class ReplacedOriginalTest : public TrustBesideCopyTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(Reboots, ReplacedOriginalTest, testing::Bool());

TEST_P(ReplacedOriginalTest, IsNotIntactInElectionByAllMembers) {
  get_cluster().cut_power(get_table(1));
  start_tables({1});
  drop_records_to(get_table(1));
  start_nodes();
  write_item("confirmed");
  kill_nodes();
  for (const int index : {1, 2}) get_cluster().cut_power(get_table(index));
  get_cluster().replace_disk(get_table(2), {});
  if (GetParam()) get_cluster().cut_power(get_table(0));
  GetParam() ? get_cluster().kill_process(*copy_) : resume_original();
  release_frames();
  start_tables({0, 1, 2});
  start_nodes();
  run_for(6s);

  ASSERT_EQ(read_item(), "no_leader");
  EXPECT_THAT(get_node_status(get_node()).election_failure_reason(),
              testing::HasSubstr("table0 may have been replaced"));
  kill_tables({0});
  get_cluster().replace_disk(get_table(0), SimulatedCluster::copy_disk(*copy_));
  get_cluster().cut_power(get_table(0));
  start_tables({0});
  run_for(6s);
  trust_intact_tables({0, 1});
  EXPECT_EQ(read_item(), "confirmed");
}

// Outside the failure model: `trust` lets the copy and its original each form a quorum.
TEST_F(TrustBesideCopyTest, OriginalOfTrustedCopyKeepsQuorum) {
  kill_tables({2});
  trust_table(*copy_);
  start_nodes();
  write_item("confirmed");
  kill_nodes();
  kill_tables({1});
  resume_original();
  start_tables({2});
  start_nodes();
  EXPECT_EQ(read_item(), "old");
}

TEST_F(IdentityTest, TrustedVoterOfInterruptedRecoveryFormsQuorumWithVerifiedVoter) {
  start_idle_cluster(3, 0);
  skip_final_checks();
  write_item("confirmed");
  kill_nodes();
  for (const int index : {1, 2}) get_cluster().cut_power(get_table(index));
  start_tables({1, 2});
  intercept_frames(FrameAction::drop, has_records);
  start_nodes();
  wait_until([&] { return get_monitor().get_log_status(get_table(1)).promised_epoch() > 1000; });
  kill_nodes();
  kill_tables({2});
  release_frames();
  trust_table(get_table(1));
  start_nodes();
  EXPECT_EQ(read_item(), "confirmed");
}

TEST_F(IdentityTest, VotersOfInterruptedRecoveryStayIntactBesideEmptyDisk) {
  start_idle_cluster(3, 0);
  write_item("confirmed");
  cut_all_power();
  start_tables({0, 1, 2});
  intercept_frames(FrameAction::drop, has_records);
  start_nodes();
  wait_until([&] { return get_monitor().get_log_status(get_table(1)).bindings_size() == 3; });
  run_for(100ms);
  cut_all_power();
  release_frames();
  get_cluster().replace_disk(get_table(2), {});
  start_tables({0, 1, 2});
  start_nodes();
  run_for(6s);
  trust_intact_tables({0, 1});
  EXPECT_EQ(read_item(), "confirmed");
}

TEST_F(IdentityTest, VoteOfSpareForLosingRecoveryDoesNotBlockTrust) {
  start_idle_cluster(4, 0);
  skip_final_checks();
  write_item("confirmed");
  proto::Message message;
  proto::VoteRequest& request = *message.mutable_vote_request();
  request.set_phase(proto::VoteRequest::GRANT);
  request.set_epoch(50'000);
  request.set_observed_epoch(request.epoch());
  proto::DiskBinding& binding = *request.add_bindings();
  binding.set_name(get_table(0).name);
  binding.set_epoch(request.epoch());
  binding.set_disk_id(find_server(get_monitor().get_topology(), binding.name())->disk_id());
  ASSERT_EQ(require_value(wait_for(send_request(get_table(3), message))).log_status().bindings().at(0).epoch(), 50'000);
  kill_nodes();
  kill_tables({2});
  get_cluster().cut_power(get_table(1));
  start_tables({1});
  trust_table(get_table(1));
  start_nodes();
  // The spare answers each pre-vote before the trusted member does.
  for (int count = 0; count < 200; ++count) {
    intercept_frames(FrameAction::hold, [this](const SimulatedFrame& frame) {
      return frame.target_address == get_table(1).address && frame.get_type() == proto::Message::kVoteRequest;
    });
    run_for(20ms);
    release_frames();
    run_for(200us);
  }
  EXPECT_NE(get_node_status(get_node()).leader_address(), "");
}

}  // namespace
}  // namespace tillerkv::simulation
