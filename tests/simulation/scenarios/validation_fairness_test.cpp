#include <deque>

#include "protocol/link.h"
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

// The parameter is the number of keys of 4,000 bytes in each validation.
class ValidationFairnessTest : public Scenario, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(KeyCounts, ValidationFairnessTest, testing::Values(1, 50));

TEST_P(ValidationFairnessTest, ValidationsOfManyConnectionsDelayNoOtherClient) {
  constexpr int kConnectionCount = 20;
  const int requests_per_connection = 250 / GetParam();
  start_cluster(get_default_options(), /*has_workload=*/false);
  const Database database = connect_client(get_follower());
  get_network().set_bandwidth(get_follower().address, get_leader().address, 1e7);
  proto::Message message;
  proto::CommitRequest& request = *message.mutable_commit_request();
  request.set_kind(proto::CommitRequest::VALIDATE);
  request.set_timeout_ms(10'000);
  request.set_snapshot_version(require_value(wait_for(set_value(database, "row", "value"))));
  for (int index = 0; index < GetParam(); ++index) {
    append_string(*request.mutable_reads(), fmt::format("{:04000}", index));
    append_string(*request.mutable_reads(), "");
  }

  int success_count = 0;
  SimulatedHost host(get_network(), "raw-client:1");
  EventLoop& loop = host.create_loop("client");
  std::deque<Link> links;
  for (int index = 0; index < kConnectionCount; ++index) {
    const auto send_requests = [&, index] {
      for (int count = 0; count < requests_per_connection; ++count) links[index].send_message(message);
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
  EXPECT_LT(latency_ms, 200);

  // This validation exceeds the bytes that each connection is guaranteed.
  const Transaction transaction = database.begin();
  require_value(wait_for(transaction.get(std::string(8000, 'k'))));
  const Duration commit_time = get_time();
  require_value(wait_for(transaction.commit()));
  EXPECT_LT(to_milliseconds(get_time() - commit_time), 200);
  wait_until([&] { return success_count == kConnectionCount * requests_per_connection; });
}

}  // namespace
}  // namespace tillerkv::simulation
