#include <gmock/gmock.h>

#include "tests/unit/leader/leader_fixture.h"

namespace tillerkv {
namespace {

using testing::AnyOf;

constexpr std::uint64_t kSequence = kSessionSequenceBase + 1;

class DeposedLeaderTest : public LeaderFixture {
 protected:
  // The outcome of `commit` ends in an overflow row.
  void commit_and_fence_session(TestLeader& leader) {
    ASSERT_EQ(execute_request(leader, make_request(Request::OPEN_SESSION, 0)), "success");
    ASSERT_EQ(execute_request(leader, commit), "success");
    ASSERT_EQ(execute_request(leader, make_request(Request::OPEN_SESSION, 0, 1)), "success");
  }

  const Request commit = make_request(Request::COMMIT, kSequence, 1);
  TestLeader& deposed = elect_leader();
  const CommitPoint deposed_point = database.get_commit_point();
};

TEST_F(DeposedLeaderTest, CachedClientRowIsNotCombinedWithNewerOverflowRows) {
  commit_and_fence_session(deposed);
  ASSERT_EQ(execute_request(elect_leader(), make_request(Request::ACKNOWLEDGE, kSequence)), "success");
  EXPECT_THAT(execute_request(deposed, commit), AnyOf("no reply", "success", "outcome_discarded"));
}

TEST_F(DeposedLeaderTest, LoadedClientRowIsNotCombinedWithOlderOverflowRows) {
  commit_and_fence_session(elect_leader());
  deposed.hooks.read_points = {database.get_commit_point(), deposed_point};
  EXPECT_THAT(execute_request(deposed, commit), AnyOf("no reply", "success"));
}

TEST_F(DeposedLeaderTest, PreloadedClientRowIsNotCombinedWithOlderOverflowRows) {
  commit_and_fence_session(elect_leader());
  scheduler.run_for(options.client_preload_delay);
  ASSERT_GT(deposed.hooks.read_count, 0);
  deposed.hooks.read_points.assign(10, deposed_point);
  EXPECT_THAT(execute_request(deposed, commit), AnyOf("no reply", "success"));
}

TEST_F(DeposedLeaderTest, AdminRequestIsNotRejectedFromObsoleteTopology) {
  Request request = make_request(Request::ADMIN, 0);
  request.mutable_admin()->set_drain_server("table-9");
  EXPECT_EQ(execute_request(elect_leader(), request), "invalid_argument");
  EXPECT_EQ(execute_request(deposed, request), "no reply");
}

TEST_F(DeposedLeaderTest, RenewalOfOwnerLeaseIsNotConfirmed) {
  Request renewal = make_request(Request::RENEW_LEASE, 0);
  renewal.mutable_ownership()->set_token(1);
  EXPECT_EQ(execute_request(elect_leader(), renewal), "success");
  EXPECT_EQ(execute_request(deposed, renewal), "no reply");
}

}  // namespace
}  // namespace tillerkv
