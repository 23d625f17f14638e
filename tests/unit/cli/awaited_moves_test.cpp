#include "cli/admin/awaited_moves.h"

#include <gmock/gmock.h>

#include "protocol/topology.h"

namespace tillerkv::cli {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

// One shard on "a", "b" and "c". "d" and "e" are empty.
class AwaitedMovesTest : public testing::Test {
 protected:
  AwaitedMovesTest() {
    std::vector<proto::Server> servers;
    for (const char* name : {"a", "b", "c", "d", "e"}) {
      servers.emplace_back().set_name(name);
      TableState& table = state.tables[name] = {fmt::format("{}:1", name), proto::LogStatus(), proto::ShardStatus()};
      table.log->set_is_verified(true);
      table.shard->set_copied_bytes(1);
    }
    state.topology = create_initial_topology(servers, 3);
    for (const char* name : {"a", "b", "c"}) {
      state.tables[name].shard->add_shards()->set_end(std::string(kKeySpaceEnd));
      finish_copy(name);
    }
    proto::NodeStatus& node = *state.nodes["node:1"];
    node.set_role("leader");
    node.set_epoch(2);
    node.set_leader_address("node:1");
  }

  proto::ShardReport& get_report(const std::string& name) { return *state.tables[name].shard->mutable_shards(0); }

  void start_move(const std::string& source, const std::string& target) {
    state.topology.mutable_shards(0)->add_outgoing(source);
    state.topology.mutable_shards(0)->add_incoming(target);
    state.tables[target].shard->add_shards()->set_end(std::string(kKeySpaceEnd));
  }

  void finish_copy(const std::string& name) {
    get_report(name).set_readable_from(1);
    get_report(name).set_is_durable(true);
  }

  std::vector<std::string> poll_problems() { return moves.list_awaited_problems(state); }

  // Polls during a copy to "d", and then starts one to "e".
  void start_overlapping_moves() {
    start_move("a", "d");
    EXPECT_THAT(poll_problems(), Contains(HasSubstr("table d is copying")));
    start_move("b", "e");
  }

  ClusterState state{.cluster_id = "test"};
  AwaitedMoves moves;
};

TEST_F(AwaitedMovesTest, AwaitsEarlierBalancingMoveAndIgnoresLaterOne) {
  start_overlapping_moves();
  EXPECT_THAT(poll_problems(), Contains(HasSubstr("table d is copying")));
  get_report("d").set_readable_from(1);
  EXPECT_THAT(poll_problems(), Contains(HasSubstr("table d has not yet flushed")));
  finish_copy("d");
  EXPECT_THAT(poll_problems(), IsEmpty());
  EXPECT_THAT(list_problems(state), Contains(HasSubstr("table e is copying")));
}

TEST_F(AwaitedMovesTest, AwaitsBothPartsOfSplitShard) {
  start_overlapping_moves();
  *state.topology.add_shards() = state.topology.shards(0);
  state.topology.mutable_shards(1)->set_begin("m");
  proto::ShardReport& second_part = *state.tables["d"].shard->add_shards() = get_report("d");
  second_part.set_begin("m");
  get_report("d").set_end("m");
  finish_copy("d");
  EXPECT_THAT(poll_problems(), Contains(HasSubstr("table d is copying 1 of its 2")));
}

TEST_F(AwaitedMovesTest, AwaitsMoveThatStartsDuringAnotherProblem) {
  state.tables["c"].are_rows_behind = true;
  start_overlapping_moves();
  state.tables["c"].are_rows_behind = false;
  finish_copy("d");
  for (int count = 0; count < 2; ++count) EXPECT_THAT(poll_problems(), Contains(HasSubstr("table e is copying")));
}

TEST_F(AwaitedMovesTest, AwaitsLaterDrain) {
  start_overlapping_moves();
  finish_copy("d");
  state.topology.mutable_servers(1)->set_is_draining(true);
  EXPECT_THAT(poll_problems(), Contains(HasSubstr("table e is copying")));
}

TEST_F(AwaitedMovesTest, AwaitsReplicaThatLosesItsRowsLater) {
  start_overlapping_moves();
  finish_copy("d");
  get_report("c").set_readable_from(0);
  EXPECT_THAT(poll_problems(), Contains(HasSubstr("table c is copying")));
}

}  // namespace
}  // namespace tillerkv::cli
