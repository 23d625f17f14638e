// What many connections together can take from a node's other clients.
#include <deque>

#include "protocol/link.h"
#include "protocol/operations.h"
#include "table/client/reads/route_table.h"
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

class ManyConnectionsTest : public Scenario {
 protected:
  void SetUp() override { start_cluster(get_default_options(), /*has_workload=*/false); }

  void TearDown() override {
    links_.clear();
    host_.reset();
    get_cluster().kill_process(get_follower());
    Scenario::TearDown();
  }

  // Sends `copy_count` copies of `message` to the follower on each of `connection_count` connections.
  void send_copies(const proto::Message& message, int connection_count, int copy_count) {
    EventLoop& loop = host_.emplace(get_network(), "raw-client:1").create_loop("client");
    for (int index = 0; index < connection_count; ++index) {
      const auto send_messages = [=, this] {
        proto::Message copy = message;
        for (int count = 0; count < copy_count; ++count) {
          if (copy.has_watch_request()) copy.mutable_watch_request()->set_id(count + 1);
          links_[index].send_message(copy);
        }
      };
      links_.emplace_back(loop, Identity{}, get_follower().address, Service::client, 30s,
                          Channel::Handlers{.handle_open = send_messages,
                                            .handle_message = [](proto::Message&) { return Result<void>(); },
                                            .handle_close = [](const Error&) {}});
    }
    run_for(50ms);
  }

  // Returns the error message of another connection's `message`, which follows 66,000 copies that no leader has
  // received. Unlike the copies, it also sets `extra_value` unless that is empty.
  std::string submit_behind_backlog(proto::Message message, const std::string& extra_value = "") {
    intercept_frames(FrameAction::hold, [](const SimulatedFrame& frame) {
      return frame.service == Service::peer && frame.get_type() == proto::Message::kCommitRequest;
    });
    send_copies(message, 3, 22'000);
    if (!extra_value.empty()) {
      message.mutable_commit_request()->set_sequence(2);
      append_mutation(*message.mutable_commit_request()->mutable_mutations(),
                      {MutationType::set, "extra", extra_value});
    }
    Future<proto::Message> reply = send_request(get_follower(), message);
    run_for(10ms);
    release_frames();
    return require_value(wait_for(std::move(reply))).commit_reply().error().message();
  }

 private:
  std::optional<SimulatedHost> host_;
  std::deque<Link> links_;
};

TEST_F(ManyConnectionsTest, HeldValidationsLeaveSpaceForOtherClient) {
  proto::Message message;
  message.mutable_commit_request()->set_kind(proto::CommitRequest::VALIDATE);
  EXPECT_EQ(submit_behind_backlog(message), "");
}

TEST_F(ManyConnectionsTest, UnansweredReadsLeaveSpaceForOtherClient) {
  intercept_frames(FrameAction::drop, [](const SimulatedFrame& frame) {
    return frame.service == Service::shard && frame.payload.contains("unanswered");
  });
  proto::Message message;
  append_string(*message.mutable_read_request()->mutable_keys(), "unanswered");
  send_copies(message, 1030, 64);
  message.Clear();
  append_string(*message.mutable_read_request()->mutable_keys(), "row");
  EXPECT_EQ(require_value(wait_for(send_request(get_follower(), message))).read_reply().error().message(), "");
}

class ManyShardsTest : public ManyConnectionsTest {
 protected:
  void SetUp() override {
    ClusterOptions options = get_default_options();
    options.table_count = 5;
    options.node.store.management.min_split_bytes = 500;
    options.node.store.management.shards_per_server = 4;
    start_cluster(options, /*has_workload=*/false);
    const Database database = connect_client(get_leader());
    for (int index = 0; index < 100; ++index) {
      require_value(wait_for(set_value(database, fmt::format("row/{:03}", index), std::string(200, 'x'))));
    }
    database.close();
    run_for(30s);
  }
};

TEST_F(ManyShardsTest, UnansweredReadsOfSeveralShardsLeaveSpaceForOtherClient) {
  intercept_frames(FrameAction::drop, [](const SimulatedFrame& frame) {
    return frame.service == Service::shard && frame.payload.contains("unanswered");
  });
  const auto create_read = [&](const std::string& suffix) {
    proto::Message message;
    for (const proto::Shard& shard : get_monitor().get_topology().shards()) {
      append_string(*message.mutable_read_request()->mutable_keys(), shard.begin() + '\0' + suffix);
    }
    return message;
  };
  const int part_count = static_cast<int>(RouteTable(get_monitor().get_topology()).get_groups().size());
  ASSERT_GE(part_count, 3);
  send_copies(create_read("unanswered"), 1030 / part_count + 1, 64);
  const proto::Message reply = require_value(wait_for(send_request(get_follower(), create_read(""))));
  EXPECT_EQ(reply.read_reply().error().message(), "");
}

proto::Message create_commit_message() {
  proto::Message message;
  proto::CommitRequest& request = *message.mutable_commit_request();
  request.set_client_id("writer");
  request.set_sequence(1);
  append_mutation(*request.mutable_mutations(), {MutationType::set, "row", "value"});
  return message;
}

TEST_F(ManyConnectionsTest, HeldCommitsLeaveSpaceForOtherClient) {
  EXPECT_EQ(submit_behind_backlog(create_commit_message()), "");
}

TEST_F(ManyConnectionsTest, HeldCommitsLeaveSpaceForLargeCommit) {
  const std::string error_message = submit_behind_backlog(create_commit_message(), std::string(10'000, 'x'));
  EXPECT_EQ(error_message, "");
}

TEST_F(ManyConnectionsTest, WatchesLeaveSpaceForOtherClient) {
  proto::Message message;
  proto::WatchRequest& request = *message.mutable_watch_request();
  request.set_id(1);
  request.set_begin(std::string(8192, 'a'));
  request.set_end(std::string(8192, 'b'));
  send_copies(message, 32, 512);
  request.set_begin("a");
  request.set_end("b");
  const proto::Message reply = require_value(wait_for(send_request(get_follower(), message)));
  EXPECT_EQ(reply.watch_reply().error().message(), "");
}

}  // namespace
}  // namespace tillerkv::simulation
