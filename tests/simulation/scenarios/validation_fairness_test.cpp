#include <gtest/gtest-spi.h>

#include <deque>

#include "protocol/link.h"
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

using ValidationFairnessTest = Scenario;

// Expected to fail: each connection has up to 1 MiB of validations in the node's common FIFO queue.
TEST_F(ValidationFairnessTest, ValidationsOfManyConnectionsDelayNoOtherClient) {
  constexpr int kConnectionCount = 20;
  constexpr int kRequestsPerConnection = 250;
  start_cluster(get_default_options(), /*has_workload=*/false);
  const Database database = connect_client(get_follower());
  get_network().set_bandwidth(get_follower().address, get_leader().address, 1e7);
  proto::Message message;
  proto::CommitRequest& request = *message.mutable_commit_request();
  request.set_kind(proto::CommitRequest::VALIDATE);
  request.set_timeout_ms(10'000);
  request.set_snapshot_version(require_value(wait_for(set_value(database, "row", "value"))));
  append_string(*request.mutable_reads(), std::string(4000, 'k'));
  append_string(*request.mutable_reads(), "");

  int success_count = 0;
  SimulatedHost host(get_network(), "raw-client:1");
  EventLoop& loop = host.create_loop("client");
  std::deque<Link> links;
  for (int index = 0; index < kConnectionCount; ++index) {
    const auto send_requests = [&, index] {
      for (int count = 0; count < kRequestsPerConnection; ++count) links[index].send_message(message);
    };
    const auto count_reply = [&](proto::Message& reply) {
      success_count += reply.has_commit_reply() && !reply.commit_reply().has_error();
      return Result<void>();
    };
    links.emplace_back(
        loop, Identity{}, get_follower().address, Service::client, 30s,
        Channel::Handlers{
            .handle_open = send_requests, .handle_message = count_reply, .handle_close = [](const Error&) {}});
  }
  run_for(20ms);
  const Duration start_time = get_time();
  require_value(wait_for(database.snapshot()));
  const std::int64_t latency_ms = to_milliseconds(get_time() - start_time);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(latency_ms, 200), "latency_ms");
  wait_until([&] { return success_count == kConnectionCount * kRequestsPerConnection; });
}

}  // namespace
}  // namespace tillerkv::simulation
