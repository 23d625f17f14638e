// Only table 2 stores the bindings of interrupted recovery elections, and it misses the election after `trust`.
#include "tests/simulation/scenarios/identity_fixture.h"

namespace tillerkv::simulation {
namespace {

class StaleBindingTest : public IdentityTest {
 protected:
  void interrupt_recovery_election() {
    start_tables({0, 1, 2});
    run_for(1s);
    const auto get_promised_epoch = [this] { return get_monitor().get_log_status(get_table(2)).promised_epoch(); };
    const std::uint64_t previous_epoch = get_promised_epoch();
    intercept_frames(FrameAction::drop, [this](const SimulatedFrame& frame) {
      return frame.target_address != get_table(2).address && frame.get_type() == proto::Message::kVoteRequest &&
             frame.decode_message().vote_request().phase() == proto::VoteRequest::GRANT;
    });
    start_nodes();
    wait_until([&] { return get_promised_epoch() > previous_epoch; });
    run_for(100ms);
    cut_all_power();
    release_frames();
  }

  // Returns the result of read_item() after the last power loss.
  std::string read_after_trust_and_power_loss(int interrupted_election_count) {
    start_idle_cluster(3, 0);
    skip_final_checks();
    write_item("old");
    cut_all_power();
    for (int count = 0; count < interrupted_election_count; ++count) interrupt_recovery_election();
    start_tables({0, 1});
    for (const int index : {0, 1}) trust_table(get_table(index));
    start_nodes();
    write_item("confirmed");
    run_for(2s);

    cut_all_power();
    start_tables({0, 1, 2});
    start_nodes();
    run_for(6s);
    return read_item();
  }
};

TEST_F(StaleBindingTest, RecoversAfterFifteenInterruptedElections) {
  EXPECT_EQ(read_after_trust_and_power_loss(15), "confirmed");
}

TEST_F(StaleBindingTest, BindingsBeyondEpochGapBlockNoRecovery) {
  EXPECT_EQ(read_after_trust_and_power_loss(60), "confirmed");
}

}  // namespace
}  // namespace tillerkv::simulation
