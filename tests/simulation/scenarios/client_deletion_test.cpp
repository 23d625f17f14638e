#include "client/raw_client.h"
#include "protocol/conversions.h"
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr const char* kClientId = "player-alice";

// The parameter is max_cached_clients.
class ClientDeletionTest : public Scenario, public testing::WithParamInterface<std::size_t> {
 protected:
  void SetUp() override {
    ClusterOptions options = get_default_options();
    options.node.leader.max_cached_clients = GetParam();
    start_cluster(options);
  }

  std::string read_system_rows(const Database& database) {
    const client::RawClient client(database, kDefaultTimeout);
    const Version version = require_value(wait_for(client.confirm_version()));
    std::string rows;
    for (KeyRange range{std::string(kSystemKeyBegin), std::string(kKeySpaceEnd)};;) {
      const proto::RangeReply page = require_value(wait_for(client.read_page(version, range)));
      rows += page.rows();
      if (!page.has_resume_key()) return rows;
      range.begin = page.resume_key();
    }
  }

  Result<Version> commit_increment(const auto& source, const CommitOptions& options = {}) {
    const Transaction transaction = source.begin();
    require_value(transaction.add("count", 1));
    return wait_for(transaction.commit(options));
  }

  proto::CommitReply send_copy(const proto::CommitRequest& request) {
    proto::Message message;
    *message.mutable_commit_request() = request;
    message.mutable_commit_request()->set_client_id(kClientId);
    return require_value(wait_for(send_request(get_leader(), message))).commit_reply();
  }

  void restart_all_nodes() {
    for (Machine& node : get_cluster().get_nodes()) get_cluster().kill_process(node);
    for (Machine& node : get_cluster().get_nodes()) get_cluster().start_process(node);
    expect_commit();
  }
};

TEST_P(ClientDeletionTest, NoSystemRowNamesTheClientEvenAfterItsLateRequests) {
  const Database database = connect_client(get_follower());
  const OwnerLease lease = require_value(wait_for(database.open_lease("engine", {.ttl = 60s})));
  const Session session = require_value(wait_for(database.open_session(kClientId, SessionOptions{.lease = lease})));
  require_value(commit_increment(session));
  // These overflow the client row.
  for (std::uint64_t sequence = 100; sequence <= 900; sequence += 100)
    require_value(commit_increment(session, {.client_id = kClientId, .sequence = sequence}));
  ASSERT_THAT(read_system_rows(database), HasSubstr(kClientId));

  require_value(wait_for(database.delete_client(kClientId)));
  restart_all_nodes();

  EXPECT_EQ(get_result_name(commit_increment(session)), "session_fenced");
  EXPECT_EQ(get_result_name(commit_increment(database, {.client_id = kClientId, .sequence = 100})),
            "outcome_discarded");
  EXPECT_EQ(get_result_name(commit_increment(database, {.client_id = kClientId, .sequence = 901})), "aborted");
  EXPECT_FALSE(require_value(wait_for(database.get_outcome(kClientId, 902))).is_committed);
  require_value(wait_for(database.acknowledge_outcomes(kClientId, 1000)));
  require_value(wait_for(session.close()));
  EXPECT_THAT(read_system_rows(database), Not(HasSubstr(kClientId)));
  EXPECT_EQ(get_counter(database, "count"), 10);
}

TEST_P(ClientDeletionTest, DelayedDeletionFencesNoLaterSession) {
  const Database database = connect_client(get_follower());
  proto::CommitRequest deletion;
  deletion.set_kind(proto::CommitRequest::DELETE_CLIENT);
  deletion.set_session_token(7);
  deletion.set_snapshot_version(expect_commit());
  ASSERT_FALSE(send_copy(deletion).has_error());
  const Session session = require_value(wait_for(database.open_session(kClientId)));
  restart_all_nodes();

  EXPECT_EQ(decode_error(send_copy(deletion).error()).code, ErrorCode::conflict);
  EXPECT_TRUE(is_success(commit_increment(session)));
}

TEST_P(ClientDeletionTest, DelayedOpeningOrClaimDoesNotUndoDeletion) {
  const Database database = connect_client(get_follower());
  const OwnerLease lease = require_value(wait_for(database.open_lease("engine", {.ttl = 60s})));
  proto::CommitRequest opening;
  opening.set_kind(proto::CommitRequest::OPEN_SESSION);
  opening.set_session_token(7);
  opening.set_snapshot_version(expect_commit());
  proto::CommitRequest claim = opening;
  claim.mutable_ownership()->set_lease_id(lease.get_id());

  require_value(wait_for(database.delete_client(kClientId)));

  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(decode_error(send_copy(opening).error()).code, ErrorCode::conflict);
    EXPECT_EQ(decode_error(send_copy(claim).error()).code, ErrorCode::conflict);
    restart_all_nodes();
  }
  EXPECT_THAT(read_system_rows(database), Not(HasSubstr(kClientId)));
}

TEST_P(ClientDeletionTest, DeletionInsidePipelineLeavesNoRowAndReportsNoLandedCommitAsFenced) {
  const Database database = connect_client(get_follower());
  const Session session =
      require_value(wait_for(database.open_session(kClientId, SessionOptions{.cache_ranges = {{"a", "b"}}})));
  const auto increment = [](Transaction& transaction) -> Future<void> { co_return transaction.add("count", 1); };
  std::deque<Future<void>> calls;
  for (int index = 0; index < 1000; ++index) calls.push_back(session.run(increment));
  wait_until([&] { return calls[20].await_ready(); });

  require_value(wait_for(database.delete_client(kClientId)));

  const std::int64_t landed_count = get_counter(database, "count");
  ASSERT_LT(landed_count, std::ssize(calls));
  for (std::int64_t index = 0; index < std::ssize(calls); ++index) {
    const std::string_view result = get_result_name(wait_for(std::move(calls[index])));
    EXPECT_EQ(result == "session_fenced", index >= landed_count) << index << ": " << result;
  }
  EXPECT_EQ(get_counter(database, "count"), landed_count);
  EXPECT_THAT(read_system_rows(database), Not(HasSubstr(kClientId)));
}

INSTANTIATE_TEST_SUITE_P(CacheSizes, ClientDeletionTest, testing::Values(1, 100'000));

}  // namespace
}  // namespace tillerkv::simulation
