// The leader's rules for owner leases (I16).
#include <gmock/gmock.h>

#include "leader/pipeline/activation_queue.h"
#include "protocol/validation.h"
#include "tests/unit/leader/leader_fixture.h"
#include "tillerkv/limits.h"

namespace tillerkv {
namespace {

using Request = proto::CommitRequest;

Request make_lease_opening(std::string name, std::uint64_t token, Version version) {
  Request request;
  request.set_kind(Request::OPEN_LEASE);
  request.set_snapshot_version(version);
  request.mutable_ownership()->set_name(std::move(name));
  request.mutable_ownership()->set_token(token);
  request.mutable_ownership()->set_ttl_ms(500);
  return request;
}

class OwnershipTest : public LeaderFixture {
 protected:
  Version get_version() const { return database.get_commit_point().version; }
  std::string_view execute(const Request& request) {
    EXPECT_TRUE(validate_commit_request(request, Role::read_write));
    return execute_request(*leader, request);
  }
  const proto::CommitReply& get_last_reply() const { return leader->replies.rbegin()->second; }
  bool has_row(const std::string& key) const { return database.get_value(key, get_version()).has_value(); }

  std::uint64_t open_lease(const Request& request) {
    EXPECT_EQ(execute(request), "success");
    return decode_lease_record(get_last_reply().lease_row()).value().id;
  }
  std::uint64_t open_lease(const char* name) { return open_lease(make_lease_opening(name, ++token, get_version())); }
  void end_lease(std::uint64_t lease_id) {
    Request request;
    request.set_kind(Request::END_LEASE);
    request.mutable_ownership()->set_lease_id(lease_id);
    EXPECT_EQ(execute(request), "success");
  }

  Request make_claim(std::uint64_t lease_id, std::uint64_t expected_owner_id = 0) {
    Request request = make_request(Request::OPEN_SESSION, 0);
    request.set_session_token(++token);
    request.set_snapshot_version(get_version());
    request.mutable_ownership()->set_lease_id(lease_id);
    request.mutable_ownership()->set_expected_owner_id(expected_owner_id);
    return request;
  }
  static Request make_release(std::uint64_t lease_id) {
    Request request = make_request(Request::ACKNOWLEDGE, kFirstSequence, 1);
    request.mutable_ownership()->set_lease_id(lease_id);
    return request;
  }

  static constexpr std::uint64_t kFirstSequence = kSessionSequenceBase + 1;
  TestLeader* leader = &elect_leader();
  std::uint64_t token = 100;
};

TEST_F(OwnershipTest, EndFencesNewCommitsAndKeepsStoredOutcomesAtColdLeader) {
  const std::uint64_t lease_id = open_lease("first");
  ASSERT_EQ(execute(make_claim(lease_id)), "success");
  ASSERT_EQ(execute(make_request(Request::COMMIT, kFirstSequence, 1)), "success");
  leader = &elect_leader();
  ASSERT_EQ(execute(make_request(Request::COMMIT, kFirstSequence + 1, 1)), "success");

  end_lease(lease_id);
  leader = &elect_leader();

  EXPECT_EQ(execute(make_request(Request::COMMIT, kFirstSequence + 2, 1)), "session_fenced");
  EXPECT_EQ(execute(make_request(Request::COMMIT, kFirstSequence, 1)), "success");
  EXPECT_EQ(execute(make_claim(lease_id)), "lease_ended");
}

TEST_F(OwnershipTest, OneOfTwoClaimsInOneBatchSucceeds) {
  const std::uint64_t first_id = open_lease("first");
  const std::uint64_t second_id = open_lease("second");

  const std::uint64_t first_request = leader->submit_request(make_claim(first_id));
  EXPECT_EQ(execute(make_claim(second_id)), "session_owned");

  EXPECT_EQ(decode_lease_record(get_last_reply().lease_row())->name, "first");
  EXPECT_EQ(get_reply_name(*leader, first_request), "success");
  EXPECT_EQ(execute(make_claim(second_id, first_id)), "success");
  EXPECT_FALSE(has_row(make_session_index_key(first_id, "shop")));
  EXPECT_TRUE(has_row(make_session_index_key(second_id, "shop")));
}

TEST_F(OwnershipTest, CopyOfRefusedClaimFailsAfterEndOrReleaseOfOwner) {
  const std::uint64_t first_id = open_lease("first");
  const std::uint64_t second_id = open_lease("second");
  for (const bool is_release : {true, false}) {
    ASSERT_EQ(execute(make_claim(first_id)), "success");
    const Request claim = make_claim(second_id);
    ASSERT_EQ(execute(claim), "session_owned");

    is_release ? static_cast<void>(execute(make_release(first_id))) : end_lease(first_id);
    leader = &elect_leader();

    EXPECT_EQ(execute(claim), "conflict");
  }
}

TEST_F(OwnershipTest, EndedLeasesThatOwnIdsAreLimited) {
  constexpr int kExpectedCount = (64 << 20) / (256 + 4 + kMaxLeaseValueBytes);
  const auto submit_and_wait = [&](const Request& request) {
    const std::uint64_t id = leader->submit_request(request);
    EXPECT_TRUE(scheduler.run_until([&] { return leader->replies.contains(id); }));
    return get_reply_name(*leader, id);
  };
  const auto replace_lease = [&] {
    Request request = make_lease_opening("name", ++token, get_version());
    request.mutable_ownership()->set_value(std::string(kMaxLeaseValueBytes, 'v'));
    return submit_and_wait(request);
  };
  const auto claim_id = [&](std::uint64_t lease_id, int index) {
    Request claim = make_claim(lease_id);
    claim.set_client_id(std::to_string(index));
    return submit_and_wait(claim);
  };
  std::uint64_t lease_id = 0;
  int count = 0;
  for (; count < kExpectedCount + 10 && replace_lease() == "success"; ++count) {
    lease_id = decode_lease_record(get_last_reply().lease_row()).value().id;
    ASSERT_EQ(claim_id(lease_id, count), "success");
  }
  EXPECT_NEAR(count, kExpectedCount, 2);
  EXPECT_GT(count, kMaxLeaseCount);
  leader = &elect_leader();
  EXPECT_EQ(replace_lease(), "too_large");

  ASSERT_EQ(claim_id(lease_id, 0), "success");

  EXPECT_EQ(replace_lease(), "success");
}

TEST_F(OwnershipTest, ReleaseFencesItsSession) {
  const std::uint64_t lease_id = open_lease("first");
  const Request claim = make_claim(lease_id);
  ASSERT_EQ(execute(claim), "success");

  ASSERT_EQ(execute(make_release(lease_id)), "success");

  EXPECT_FALSE(has_row(make_session_index_key(lease_id, "shop")));
  EXPECT_EQ(execute(make_request(Request::COMMIT, kFirstSequence, 1)), "session_fenced");
  EXPECT_EQ(execute(claim), "conflict");
}

TEST_F(OwnershipTest, EndedLeaseKeepsItsSessionUntilAnotherOpening) {
  const std::uint64_t lease_id = open_lease("first");
  ASSERT_EQ(execute(make_claim(lease_id)), "success");
  end_lease(lease_id);

  ASSERT_EQ(execute(make_release(lease_id)), "success");
  EXPECT_TRUE(has_row(make_session_index_key(lease_id, "shop")));
  EXPECT_TRUE(has_row(make_numbered_key(kLeaseRowPrefix, lease_id)));

  leader = &elect_leader();
  ASSERT_EQ(execute(make_request(Request::OPEN_SESSION, 0, 1)), "success");
  EXPECT_FALSE(has_row(make_session_index_key(lease_id, "shop")));
  EXPECT_FALSE(has_row(make_numbered_key(kLeaseRowPrefix, lease_id)));
}

TEST_F(OwnershipTest, CopyOfLeaseOpeningReturnsOriginalOrFails) {
  const Request opening = make_lease_opening("engine", 1, get_version());
  const std::uint64_t first_id = open_lease(opening);
  EXPECT_EQ(open_lease(opening), first_id);

  const std::uint64_t second_id = open_lease("engine");
  EXPECT_GT(second_id, first_id);
  EXPECT_EQ(execute(make_claim(first_id)), "lease_ended");
  EXPECT_EQ(execute(opening), "conflict");

  end_lease(second_id);
  leader = &elect_leader();
  EXPECT_EQ(execute(opening), "conflict");
}

TEST_F(OwnershipTest, DeposedLeaderRefusesNoClaim) {
  const std::uint64_t first_id = open_lease("first");
  const std::uint64_t second_id = open_lease("second");
  ASSERT_EQ(execute(make_claim(first_id)), "success");
  TestLeader& deposed = *std::exchange(leader, &elect_leader());
  end_lease(first_id);

  EXPECT_EQ(execute_request(deposed, make_claim(second_id)), "no reply");
}

TEST(OwnershipValidationTest, RefusesInvalidRequests) {
  const Request opening = make_lease_opening("engine", 1, 0);
  EXPECT_EQ(validate_commit_request(opening, Role::read_only).error().code, ErrorCode::permission_denied);
  const auto get_code = [&](const std::function<void(Request&)>& modify) {
    Request request = opening;
    modify(request);
    return validate_commit_request(request, Role::admin).error().code;
  };
  EXPECT_EQ(get_code([](Request& request) { request.clear_ownership(); }), ErrorCode::protocol_error);
  EXPECT_EQ(get_code([](Request& request) { request.set_kind(Request::COMMIT); }), ErrorCode::protocol_error);
  EXPECT_EQ(get_code([](Request& request) { request.mutable_ownership()->set_ttl_ms(1); }),
            ErrorCode::invalid_argument);
  EXPECT_EQ(
      get_code([](Request& request) { request.mutable_ownership()->mutable_value()->resize(kMaxLeaseValueBytes + 1); }),
      ErrorCode::too_large);
}

class LeaseTableTest : public testing::Test {
 protected:
  LeaseTableTest() { table.finish_load(); }

  std::uint64_t open_lease(std::uint64_t token, Version version) {
    return table.open_lease(make_lease_opening(std::to_string(token), token, 0).ownership(), version, mutations)
        .row.id();
  }
  static void replay_mutations(LeaseTable& target, std::string_view packed, Version version) {
    visit_mutations(packed, [&](const Mutation& mutation) {
      if (mutation.key.starts_with(kLeaseTablePrefix)) target.replay_mutation(mutation, version);
    });
  }

  LeaseTable table;
  std::string mutations;
};

TEST_F(LeaseTableTest, RollbackUndoesOnlyUncommittedChanges) {
  const std::uint64_t first_id = open_lease(1, 10);
  table.set_committed_version(10);
  open_lease(2, 11);
  table.end_lease(first_id, 12, mutations);
  table.finish_batch(12, mutations);

  table.roll_back();

  EXPECT_THAT(table.get_live_ids(), testing::ElementsAre(first_id));
}

TEST_F(LeaseTableTest, ReplayedRemovalOverridesOlderStoredRow) {
  const std::uint64_t lease_id = open_lease(1, 10);
  const std::string stored_row = table.find_lease(lease_id)->row.SerializeAsString();
  mutations.clear();
  table.end_lease(lease_id, 11, mutations);
  table.finish_batch(11, mutations);

  LeaseTable standby;
  replay_mutations(standby, mutations, 11);
  standby.set_committed_version(11);
  standby.add_stored_row(make_numbered_key(kLeaseRowPrefix, lease_id), stored_row);
  standby.finish_load();

  EXPECT_EQ(standby.find_lease(lease_id), nullptr);
}

TEST_F(LeaseTableTest, RestoreEndsLeasesAndSkipsIds) {
  const std::uint64_t lease_id = open_lease(1, 10);
  table = LeaseTable();
  table.finish_load();

  visit_mutations(mutations, [&](const Mutation& mutation) {
    const std::string value = convert_restored_lease_row(mutation.key, mutation.operand, kMinSkippedCount);
    table.replay_mutation({MutationType::set, mutation.key, value}, 20);
  });

  EXPECT_FALSE(table.find_lease(lease_id)->is_live());
  EXPECT_GT(open_lease(2, 21), lease_id + 1'000'000'000);
}

class LeaseExpiryTest : public LeaseTableTest {
 protected:
  // The first `heard_count` of three nodes send heartbeats. Returns whether the lease has expired.
  bool run_heartbeats(Duration duration, int heard_count) {
    for (const Instant end = now + duration; now < end;) {
      now += ContactClock::kHeartbeatInterval;
      for (int index = 0; index < heard_count; ++index) {
        if (const auto step = clock.record_heartbeat(std::to_string(index), now)) expiry.advance_clock(*step);
      }
    }
    return expiry.take_expired_lease() == lease_id;
  }
  static proto::SilentLeases make_silent_leases(Duration counted_duration) {
    proto::SilentLeases silent_leases;
    proto::SilentLeases::Lease& lease = *silent_leases.add_leases();
    lease.set_token(1);
    lease.set_counted_ms(to_milliseconds(counted_duration));
    return silent_leases;
  }
  void SetUp() override { clock.handle_tick(3, /*reaches_leader=*/true, now); }

  Instant now{48h};
  const std::uint64_t lease_id = open_lease(1, 10);
  ContactClock clock;
  LeaseExpiry expiry{table, now};
};

TEST_F(LeaseExpiryTest, ExpiresOneTtlAfterLastRenewal) {
  EXPECT_FALSE(run_heartbeats(400ms, 2));
  expiry.renew_lease(1, now);
  EXPECT_FALSE(run_heartbeats(400ms, 2));
  EXPECT_TRUE(run_heartbeats(100ms, 2));
}

TEST_F(LeaseExpiryTest, CountsOnlyStartOfShortOutage) {
  EXPECT_FALSE(run_heartbeats(400ms, 1));
  EXPECT_FALSE(run_heartbeats(400ms, 3));
  EXPECT_TRUE(run_heartbeats(100ms, 3));
}

TEST_F(LeaseExpiryTest, WaitsAfterOutageLongerThanTtl) {
  EXPECT_FALSE(run_heartbeats(5s, 1));
  EXPECT_FALSE(run_heartbeats(3s, 3));
  EXPECT_TRUE(run_heartbeats(100ms, 3));
}

TEST_F(LeaseExpiryTest, SuccessorContinuesWaitAfterOutage) {
  EXPECT_FALSE(run_heartbeats(5s, 1));
  EXPECT_FALSE(run_heartbeats(1s, 3));
  LeaseExpiry successor(table, now);
  successor.inherit_silent_leases(expiry.get_silent_leases());

  for (const Instant end_time = now + 2100ms; now < end_time; now += 100ms) {
    EXPECT_FALSE(successor.has_expired_leases());
    successor.advance_clock({now, now + 100ms});
  }

  EXPECT_EQ(successor.take_expired_lease(), lease_id);
}

TEST_F(LeaseExpiryTest, ContinuesInheritedTtlAfterTwoRenewalIntervals) {
  expiry.inherit_silent_leases(make_silent_leases(500ms));
  EXPECT_FALSE(run_heartbeats(100ms, 3));
  EXPECT_TRUE(run_heartbeats(100ms, 3));
}

TEST_F(LeaseExpiryTest, LateCopyOfRenewalDiscardsInheritedTimeButKeepsOwnCount) {
  expiry.inherit_silent_leases(make_silent_leases(400ms));
  EXPECT_FALSE(run_heartbeats(100ms, 3));
  expiry.repeat_renewal(1);
  EXPECT_FALSE(run_heartbeats(300ms, 3));
  EXPECT_TRUE(run_heartbeats(100ms, 3));
}

TEST_F(LeaseExpiryTest, RenewalDiscardsInheritedTime) {
  expiry.inherit_silent_leases(make_silent_leases(400ms));
  expiry.renew_lease(1, now);
  EXPECT_FALSE(run_heartbeats(100ms, 3));
  EXPECT_EQ(expiry.get_silent_leases().leases_size(), 0);
  EXPECT_FALSE(run_heartbeats(300ms, 3));
  EXPECT_EQ(expiry.get_silent_leases().SerializeAsString(), make_silent_leases(400ms).SerializeAsString());
}

PendingRequest make_queued_request(proto::CommitRequest::Kind kind, const std::string& mutations = {}) {
  proto::CommitRequest request;
  request.set_kind(kind);
  request.set_mutations(mutations);
  return make_pending_request(request);
}

TEST(ActivationQueueTest, KeepsBatchesSmallOnlyWhileCommitsArrive) {
  ActivationQueue activations;
  for (int index = 0; index < 10'000; ++index) {
    PendingRequest opening = make_queued_request(Request::OPEN_SESSION_IN_BULK);
    ASSERT_TRUE(activations.try_hold_request(opening));
  }
  PendingRequest commit = make_queued_request(Request::COMMIT);
  ASSERT_FALSE(activations.try_hold_request(commit));
  const auto fill_batch = [&] {
    activations.start_batch();
    for (std::size_t request_count = 0;;) {
      std::deque<PendingRequest> queue;
      activations.release_requests(queue);
      if (queue.empty()) return request_count;
      request_count += queue.size();
    }
  };

  for (int index = 0; index < 32; ++index) {
    EXPECT_EQ(fill_batch(), 256U);
    EXPECT_TRUE(activations.needs_next_batch());
  }

  EXPECT_EQ(fill_batch(), 10'000U - 32 * 256);
  EXPECT_FALSE(activations.needs_next_batch());
}

TEST(ActivationQueueTest, GivesFifthOfDecisionsToBacklogWithUrgentOpeningsFirst) {
  ActivationQueue activations;
  std::deque<PendingRequest> queue;
  for (const auto& [kind, count] : {std::pair(Request::OPEN_SESSION_IN_BULK, 10'000),
                                    std::pair(Request::COMMIT, 10'000), std::pair(Request::OPEN_SESSION, 10)}) {
    for (int index = 0; index < count; ++index) {
      PendingRequest pending = make_queued_request(kind);
      if (!activations.try_hold_request(pending)) queue.push_back(std::move(pending));
    }
  }

  std::map<Request::Kind, int> counts;
  for (int index = 0; index < 10'000; ++index, queue.pop_front()) {
    activations.release_requests(queue);
    ++counts[queue.front().request->kind];
  }

  EXPECT_NEAR(counts[Request::COMMIT], 8000, 64);
  EXPECT_EQ(counts[Request::OPEN_SESSION], 10);
}

TEST(ActivationQueueTest, OverdueOpeningsGetHalfOfDecisionsOrBytes) {
  for (const auto& [commit_bytes, expected_commit_count] : {std::pair(100, 5000), std::pair(4000, 600)}) {
    const std::string mutations(commit_bytes, 'm');
    ActivationQueue activations;
    std::deque<PendingRequest> queue;
    for (int index = 0; index < 10'000; ++index) {
      queue.push_back(make_queued_request(Request::COMMIT, mutations));
      PendingRequest opening = make_queued_request(Request::OPEN_SESSION_IN_BULK);
      ASSERT_TRUE(activations.try_hold_request(opening));
    }
    activations.start_batch(Instant(1s));
    activations.start_batch(Instant(1s) + kActivationOverdueDelay);

    int commit_count = 0;
    for (int index = 0; index < 10'000; ++index, queue.pop_front()) {
      activations.release_requests(queue);
      commit_count += queue.front().request->kind == Request::COMMIT;
    }

    EXPECT_NEAR(commit_count, expected_commit_count, 64);
  }
}

}  // namespace
}  // namespace tillerkv
