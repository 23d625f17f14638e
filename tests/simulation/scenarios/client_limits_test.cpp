// What one connection can take from a node, and so from the node's other clients.
#include <set>

#include "protocol/link.h"
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

Future<void> rewrite_row(Transaction& transaction, std::string key) {
  const auto value = co_await transaction.get(key);
  if (!value) co_return std::unexpected(value.error());
  co_return transaction.set(key, "value");
}

Future<void> rewrite_row_until(Session session, std::string key, std::shared_ptr<bool> should_stop) {
  const auto function = [key](Transaction& transaction) { return rewrite_row(transaction, key); };
  while (!*should_stop) {
    if (auto result = co_await session.run(function); !result) co_return std::unexpected(result.error());
  }
  co_return Result<void>();
}

class ClientLimitsTest : public Scenario {
 protected:
  void TearDown() override {
    link_.reset();
    host_.reset();
    Scenario::TearDown();
  }

  // Sends `count` copies of `message` to the follower, on one connection.
  void send_copies(const proto::Message& message, int count) {
    EventLoop& loop = host_.emplace(get_network(), "raw-client:1").create_loop("client");
    link_.emplace(loop, Identity{}, get_follower().address, Service::client, 30s,
                  Channel::Handlers{.handle_open =
                                        [this, message, count]() mutable {
                                          for (; count > 0; --count) link_->send_message(message);
                                        },
                                    .handle_message =
                                        [this](proto::Message& reply) {
                                          ++reply_counts[reply.body_case()];
                                          commit_error_count += reply.commit_reply().has_error();
                                          return Result<void>();
                                        },
                                    .handle_close = [this](const Error& error) { close_error = error; }});
  }

  Duration measure_transaction(const Database& database) {
    const Duration start_time = get_time();
    require_value(wait_for(database.run([](Transaction& transaction) { return rewrite_row(transaction, "row"); }, 5s)));
    return get_time() - start_time;
  }

  // Sends validations of 4 kB each to the follower, whose link to the leader passes 2,500 of them a second.
  void send_validations(const Database& database, int count, Duration timeout = 10s) {
    get_network().set_bandwidth(get_follower().address, get_leader().address, 1e7);
    proto::Message message;
    proto::CommitRequest& request = *message.mutable_commit_request();
    request.set_kind(proto::CommitRequest::VALIDATE);
    request.set_timeout_ms(to_milliseconds(timeout));
    request.set_snapshot_version(require_value(wait_for(set_value(database, "row", "value"))));
    append_string(*request.mutable_reads(), std::string(4000, 'k'));
    append_string(*request.mutable_reads(), "");
    send_copies(message, count);
  }

  std::uint64_t get_follower_counter(const std::string& name) {
    return get_node_status(get_follower()).counters().at(name);
  }

  ClusterOptions options = get_default_options();
  std::map<proto::Message::BodyCase, int> reply_counts;
  int commit_error_count = 0;
  Error close_error;

 private:
  std::optional<SimulatedHost> host_;
  std::optional<Link> link_;
};

TEST_F(ClientLimitsTest, BurstOfStatusRequestsClosesConnection) {
  start_cluster(options, /*has_workload=*/false);
  proto::Message message;
  message.mutable_node_status_request();
  send_copies(message, 1000);
  run_for(1s);
  EXPECT_LT(reply_counts[proto::Message::kNodeStatus], 100);
  EXPECT_THAT(close_error.message, testing::HasSubstr("status requests"));
}

TEST_F(ClientLimitsTest, PipelinedStatusRequestsAreAllAnswered) {
  start_cluster(options, /*has_workload=*/false);
  proto::Message message;
  message.mutable_node_status_request();
  send_copies(message, 10);
  wait_until([&] { return reply_counts[proto::Message::kNodeStatus] == 10; });
}

TEST_F(ClientLimitsTest, FrameWithManyFieldsIsRefusedBeforeParsing) {
  start_cluster(options, /*has_workload=*/false);
  proto::Message message;
  for (int count = 0; count < 100'000; ++count) message.mutable_read_request()->add_ranges();
  send_copies(message, 1);
  run_for(100ms);
  EXPECT_THAT(close_error.message, testing::HasSubstr("fields"));
}

TEST_F(ClientLimitsTest, ProbesBeyondLimitNeedCreditsAndLeaveSpaceForOtherClients) {
  options.node.leader.total_credit_count = 300;
  start_cluster(options, /*has_workload=*/false);
  intercept_frames(FrameAction::drop, [](const SimulatedFrame& frame) {
    return frame.service == Service::peer && frame.get_type() == proto::Message::kCommitRequest;
  });
  proto::Message message;
  message.mutable_commit_request()->set_kind(proto::CommitRequest::VALIDATE);
  message.mutable_commit_request()->set_is_probe(true);
  send_copies(message, 40'000);
  run_for(50ms);
  EXPECT_LT(get_follower_counter("commit_sends_total"), 1000);
  EXPECT_LT(get_follower_counter("held_commits"), 34'000);
  get_cluster().kill_process(get_follower());
}

TEST_F(ClientLimitsTest, ValidationBacklogDelaysNoOtherClient) {
  start_cluster(options, /*has_workload=*/false);
  const Database database = connect_client(get_follower());
  send_validations(database, 5000);
  run_for(20ms);
  const Duration start_time = get_time();
  require_value(wait_for(database.snapshot()));
  EXPECT_LT(get_time() - start_time, 200ms);
  wait_until([&] { return reply_counts[proto::Message::kCommitReply] == 5000; });
  EXPECT_EQ(commit_error_count, 0);
}

TEST_F(ClientLimitsTest, ValidationBacklogSucceedsAfterElection) {
  start_cluster(options, /*has_workload=*/false);
  const Database database = connect_client(get_follower());
  send_validations(database, 2000);
  run_for(200ms);
  get_cluster().kill_process(get_leader());
  wait_until([&] { return reply_counts[proto::Message::kCommitReply] == 2000; });
  EXPECT_EQ(commit_error_count, 0);
}

TEST_F(ClientLimitsTest, ExpiredValidationBacklogIsAnsweredOnceAndNotSent) {
  start_cluster(options, /*has_workload=*/false);
  const Database database = connect_client(get_follower());
  send_validations(database, 5000, 200ms);
  run_for(1s);
  EXPECT_EQ(reply_counts[proto::Message::kCommitReply], 5000);
  EXPECT_LT(get_follower_counter("commit_sends_total"), 1500);
  EXPECT_EQ(get_follower_counter("held_commits"), 0);
}

TEST_F(ClientLimitsTest, ReadsOfFutureVersionDelayNoOtherClient) {
  options.node.leader.total_credit_count = 300;
  start_cluster(options, /*has_workload=*/false);
  const Database database = connect_client(get_follower());
  proto::Message message;
  message.mutable_read_request()->set_starts_transaction(true);
  message.mutable_read_request()->set_version(Version{1} << 40);
  send_copies(message, 3000);
  run_for(10ms);
  EXPECT_LT(measure_transaction(database), 100ms);
}

TEST_F(ClientLimitsTest, UnansweredReadsOfOneClientAreLimitedInBytes) {
  start_cluster(options, /*has_workload=*/false);
  const auto read_ids = std::make_shared<std::set<std::uint64_t>>();
  intercept_frames(FrameAction::drop, [read_ids](const SimulatedFrame& frame) {
    if (frame.service != Service::shard || frame.payload.size() < 1'000'000) return false;
    read_ids->insert(frame.decode_message().read_request().id());
    return true;
  });
  proto::Message message;
  for (int count = 0; count < 100; ++count) {
    append_string(*message.mutable_read_request()->mutable_keys(), std::string(10'000, 'k'));
  }
  send_copies(message, 30);
  run_for(500ms);
  EXPECT_THAT(read_ids->size(), testing::AllOf(testing::Gt(0), testing::Lt(10)));
}

TEST_F(ClientLimitsTest, TransactionsThatWaitForLargeRepliesDelayNoOtherClient) {
  options.node.leader.total_credit_count = 300;
  start_cluster(options, /*has_workload=*/false);
  const Database database = connect_client(get_follower());
  require_value(wait_for(set_value(database, "large", std::string(1 << 20, 'v'))));
  get_network().set_bandwidth(get_follower().address, "raw-client:1", 1e6);
  for (const Machine& table : get_cluster().get_tables()) {
    get_network().set_bandwidth(table.address, get_follower().address, 1e8);
  }
  proto::Message message;
  message.mutable_read_request()->set_starts_transaction(true);
  append_string(*message.mutable_read_request()->mutable_keys(), "large");
  send_copies(message, 3000);
  run_for(10ms);
  EXPECT_LT(measure_transaction(database), 800ms);
}

TEST_F(ClientLimitsTest, TransactionsStartWhileCachedSessionsUseAllCredits) {
  options.node.leader.total_credit_count = 90;
  options.sync_latency = {.minimum = 30ms, .maximum = 30ms};
  options.node_count = 1;
  start_cluster(options, /*has_workload=*/false);
  const Database database = connect_client(get_leader());
  const auto should_stop = std::make_shared<bool>(false);
  std::vector<Session> sessions;
  for (int index = 0; index < 20; ++index) {
    const std::string name = fmt::format("actor/{}/", index);
    sessions.push_back(require_value(wait_for(database.open_session(name, {.cache_ranges = {{name, name + "z"}}}))));
  }
  std::vector<Future<void>> writers;
  for (std::size_t index = 0; index < 16 * sessions.size(); ++index) {
    const std::size_t actor = index % sessions.size();
    writers.push_back(rewrite_row_until(sessions[actor], fmt::format("actor/{}/{}", actor, index), should_stop));
  }
  run_for(500ms);
  for (int count = 0; count < 3; ++count) EXPECT_LT(measure_transaction(database), 2s);
  *should_stop = true;
  for (Future<void>& writer : writers) require_value(wait_for(std::move(writer)));
}

}  // namespace
}  // namespace tillerkv::simulation
