#include "cli/admin/cluster_state.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "protocol/channel_server.h"
#include "runtime/posix_host.h"

namespace tillerkv::cli {
namespace {

proto::Topology create_topology(std::uint64_t index, const std::string& member_name) {
  proto::Topology topology;
  topology.set_index(index);
  topology.add_servers()->set_name(member_name);
  topology.add_log_members(member_name);
  return topology;
}

// Queries a mock node that knows an earlier topology than the log of a mock table server holds.
proto::Topology collect_topology(bool has_leader) {
  const auto host = PosixHost::create({.listen_address = "127.0.0.1:0"}).value();
  EventLoop& loop = host->create_loop("mock");
  const std::string address = fmt::format("127.0.0.1:{}", host->get_listen_port());
  const ChannelServer::Handlers handlers{
      .handle_message = [&](ChannelId, Channel& channel, proto::Message& request) -> Result<void> {
        proto::Message reply;
        if (request.has_node_status_request()) {
          *reply.mutable_node_status()->mutable_topology() = create_topology(1, "former");
          if (has_leader) reply.mutable_node_status()->set_leader_address(address);
        } else if (request.has_vote_request()) {
          *reply.mutable_log_status()->mutable_topology() = create_topology(9, "current");
          reply.mutable_log_status()->set_last_index(9);
        } else {
          reply.mutable_shard_status();
        }
        channel.send_message(reply);
        return {};
      }};
  std::vector<std::unique_ptr<ChannelServer>> servers;
  for (const Service service : {Service::client, Service::log, Service::shard}) {
    servers.push_back(std::make_unique<ChannelServer>(*host, loop, service, Identity{"cluster", "current", address},
                                                      60s, Role::admin, handlers));
  }
  host->start();
  const ClusterState state = collect_cluster_state({address}, {address}, 60s);
  host->stop();
  return state.topology;
}

TEST(ClusterStateTest, TakesMembersFromHighestLogOnlyWithoutLeader) {
  EXPECT_THAT(collect_topology(/*has_leader=*/false).log_members(), testing::ElementsAre("current"));
  EXPECT_THAT(collect_topology(/*has_leader=*/true).log_members(), testing::ElementsAre("former"));
}

}  // namespace
}  // namespace tillerkv::cli
