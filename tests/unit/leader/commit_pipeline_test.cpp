#include <gtest/gtest-spi.h>

#include <numeric>
#include <random>

#include "tests/unit/leader/leader_fixture.h"

namespace tillerkv {
namespace {

class CommitPipelineTest : public LeaderFixture {
 protected:
  std::uint64_t read_applied_count() const {
    return ByteReader(database.get_value("count", database.get_commit_point().version).value_or("")).read_fixed64();
  }

  TestLeader& leader = elect_leader();
  std::mt19937 random{1};
};

TEST_F(CommitPipelineTest, UnorderedSequencesAndTheirCopiesShareReads) {
  std::vector<std::uint64_t> sequences(2000);
  std::iota(sequences.begin(), sequences.end(), 1);
  std::ranges::shuffle(sequences, random);
  for (const std::uint64_t sequence : sequences) {
    for (int copy = 0; copy < 2; ++copy) leader.submit_request(make_request(Request::COMMIT, sequence));
  }
  ASSERT_TRUE(scheduler.run_until([&] { return leader.replies.size() == 2 * sequences.size(); }));
  for (std::uint64_t id = 2; id <= leader.replies.size(); id += 2) {
    ASSERT_EQ(get_reply_name(leader, id), "success");
    ASSERT_EQ(leader.replies.at(id).version(), leader.replies.at(id - 1).version());
  }
  EXPECT_EQ(read_applied_count(), sequences.size());
  EXPECT_LT(leader.hooks.read_count, sequences.size() / 20);
}

TEST_F(CommitPipelineTest, ConcurrentRequestsGetTheRepliesOfSequentialOnes) {
  std::vector<Request> requests;
  for (int count = 0; count < 1500; ++count) {
    const std::uint64_t sequence = 20 + random() % 600;
    Request& request =
        requests.emplace_back(make_request(random() % 5 == 0 ? Request::GET_OUTCOME : Request::COMMIT, sequence));
    if (random() % 10 != 0) continue;
    request.set_delivered_first(sequence - 10);
    request.set_delivered_last(sequence - 5);
  }
  for (const Request& request : requests) leader.submit_request(request);
  ASSERT_TRUE(scheduler.run_until([&] { return leader.replies.size() == requests.size(); }));
  std::uint64_t id = 0;
  for (Request& request : requests) {
    request.set_client_id("sequential");
    ASSERT_EQ(get_reply_name(leader, ++id), execute_request(leader, request)) << "request " << id;
  }
}

TEST_F(CommitPipelineTest, NewestVersionIsValidAfterRollbackWithoutWrites) {
  ASSERT_EQ(execute_request(leader, make_request(Request::COMMIT, 1)), "success");
  ++database.epoch;
  ASSERT_EQ(execute_request(leader, make_request(Request::COMMIT, 2)), "no reply");
  leader.hooks.reports_fencing = true;
  database.expire_lease();
  leader.submit_request(make_request(Request::VALIDATE, 0));
  ASSERT_TRUE(scheduler.run_until([&] { return leader.is_serving(database.epoch); }));
  scheduler.run_for(10ms);
  Request validation = make_request(Request::VALIDATE, 0);
  validation.set_snapshot_version(database.get_commit_point().version);
  append_read_range(*validation.mutable_reads(), {"count", ""});
  EXPECT_EQ(execute_request(leader, validation), "success");
}

TEST_F(CommitPipelineTest, ExpectedFailureValidatesSessionWhileLogIsFull) {
  ASSERT_EQ(execute_request(leader, make_request(Request::OPEN_SESSION, 0)), "success");
  const Request session_validation = make_request(Request::VALIDATE, 0, /*generation=*/1);
  ASSERT_EQ(execute_request(leader, session_validation), "success");
  leader.hooks.has_log_space = false;
  for (std::uint64_t sequence = 1; sequence <= options.max_batches_in_flight; ++sequence) {
    ASSERT_EQ(execute_request(leader, make_request(Request::COMMIT, sequence, /*generation=*/1)), "no reply");
  }
  EXPECT_EQ(execute_request(leader, make_request(Request::VALIDATE, 0)), "success");
  const std::string_view reply_name = execute_request(leader, session_validation);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(reply_name, "success"), "reply_name");
}

class RollbackTest : public LeaderFixture {
 protected:
  // `leader` learns that it was deposed, rolls back, and wins the next election.
  void elect_again(TestLeader& leader) {
    leader.hooks.reports_fencing = true;
    database.expire_lease();
    leader.submit_request(make_request(Request::VALIDATE, 0));
    ASSERT_TRUE(scheduler.run_until([&] { return leader.is_serving(database.epoch); }));
  }
};

TEST_F(RollbackTest, CachedTombstoneIsWritableAfterRollbackOfAnotherDeletion) {
  for (const Request::Kind kind : {Request::ACKNOWLEDGE, Request::GET_OUTCOME, Request::COMMIT}) {
    Request deletion = make_request(Request::DELETE_CLIENT, 0);
    deletion.set_client_id(fmt::format("deleted-{}", std::to_underlying(kind)));
    ASSERT_EQ(execute_request(elect_leader(), deletion), "success");
    TestLeader& leader = elect_leader();
    ASSERT_EQ(execute_request(leader, deletion), "success");
    ++database.epoch;
    ASSERT_EQ(execute_request(leader, make_request(Request::DELETE_CLIENT, 0)), "no reply");
    elect_again(leader);

    Request request = make_request(kind, 1);
    request.set_client_id(deletion.client_id());
    EXPECT_NE(execute_request(leader, request), "no reply");
    leader.hooks.reports_fencing = false;
  }
}

TEST_F(RollbackTest, UndoneVersionAdvanceLeavesLaterHistoryExact) {
  options.replay_tail_bytes = 1 << 20;
  TestLeader& leader = elect_leader();
  ASSERT_EQ(execute_request(leader, make_request(Request::COMMIT, 1)), "success");
  ++database.epoch;
  Request advance = make_request(Request::ADMIN, 0);
  advance.mutable_admin()->mutable_restore()->set_step(proto::AdminRequest::Restore::ADVANCE_VERSION);
  advance.mutable_admin()->mutable_restore()->set_backup_version(1'000'000'000);
  leader.submit_request(advance);
  ASSERT_EQ(execute_request(leader, make_request(Request::COMMIT, 2)), "no reply");
  ASSERT_EQ(execute_request(elect_leader(), make_request(Request::COMMIT, 3)), "success");
  Request validation = make_request(Request::VALIDATE, 0);
  validation.set_snapshot_version(database.get_commit_point().version);
  append_read_range(*validation.mutable_reads(), {"count", ""});

  elect_again(leader);

  EXPECT_EQ(execute_request(leader, validation), "success");
}

TEST_F(CommitPipelineTest, FullQueueRefusesNewCommitButNotRequestForOutcome) {
  options.total_credit_count = 1;
  TestLeader& leader = elect_leader();
  std::uint64_t last_id = 0;
  for (std::uint64_t sequence = 1; sequence <= 1025; ++sequence) {
    last_id = leader.submit_request(make_request(Request::COMMIT, sequence));
  }
  Request resend = make_request(Request::COMMIT, 1024);
  resend.set_is_repeated(true);
  const std::uint64_t resend_id = leader.submit_request(resend);
  const std::uint64_t query_id = leader.submit_request(make_request(Request::GET_OUTCOME, 1024));
  scheduler.run_for(1s);

  EXPECT_EQ(get_reply_name(leader, last_id), "overloaded");
  EXPECT_EQ(get_reply_name(leader, resend_id), "success");
  EXPECT_EQ(get_reply_name(leader, query_id), "success");
}

}  // namespace
}  // namespace tillerkv
