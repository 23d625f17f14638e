#include "leader/pipeline/resolver.h"

#include <gtest/gtest.h>

namespace tillerkv {
namespace {

using Request = proto::CommitRequest;

constexpr RecordHeader kBase{.epoch = 2, .index = 10, .last_version = 100};

// Reads `key` at `snapshot_version` and writes it.
Request make_commit(const std::string& client_id, std::uint64_t sequence, Version snapshot_version,
                    std::string_view key, std::string_view value = "value") {
  Request request;
  request.set_client_id(client_id);
  request.set_sequence(sequence);
  request.set_snapshot_version(snapshot_version);
  append_read_range(*request.mutable_reads(), {key, ""});
  append_mutation(*request.mutable_mutations(), {MutationType::set, key, value});
  return request;
}

Request make_request(Request::Kind kind, const std::string& client_id, std::uint64_t sequence) {
  Request request;
  request.set_kind(kind);
  request.set_client_id(client_id);
  request.set_sequence(sequence);
  return request;
}

// Treats a client that the cache misses as unused.
proto::CommitReply decide_request(Resolver& resolver, const Request& request) {
  proto::CommitReply reply;
  if (resolver.decide_request(view_request(request), nullptr, reply)) {
    resolver.add_client_row(request.client_id(), {});
    EXPECT_FALSE(resolver.decide_request(view_request(request), nullptr, reply));
  }
  return reply;
}

ErrorCode get_error_code(const proto::CommitReply& reply) { return static_cast<ErrorCode>(reply.error().code()); }

class ResolverTest : public testing::Test {
 protected:
  LogRecordPtr commit_batch(std::uint64_t history_time_ms = 0) {
    const Resolver::Batch batch = resolver.seal_batch(history_time_ms);
    resolver.set_committed_version(batch.last_version);
    return LogRecord::create({kBase.epoch, ++last_index, batch.last_version, history_time_ms}, batch.entries, nullptr);
  }

  // Opens the session of client "a" after `generation`, and returns its first sequence.
  std::uint64_t open_session(std::uint64_t generation) {
    Request request = make_request(Request::OPEN_SESSION, "a", 0);
    request.set_generation(generation);
    request.set_session_token(generation + 1);
    return decide_request(resolver, request).first_sequence();
  }

  // Commits a blind write of client "a".
  proto::CommitReply commit_write(std::uint64_t generation, std::uint64_t sequence) {
    Request request = make_commit("a", sequence, 0, "key");
    request.clear_reads();
    request.set_generation(generation);
    return decide_request(resolver, request);
  }

  LeaderOptions options;
  Resolver resolver{options, kBase};
  std::uint64_t last_index = kBase.index;
};

TEST_F(ResolverTest, CacheMissIsNeverUndecided) {
  proto::CommitReply reply;
  EXPECT_TRUE(resolver.decide_request(view_request(make_commit("a", 1, 100, "key")), nullptr, reply));
  EXPECT_EQ(resolver.get_batch_bytes(), 0);
}

TEST_F(ResolverTest, ConflictsWithWriteInSameBatch) {
  EXPECT_EQ(decide_request(resolver, make_commit("a", 1, 100, "key")).version(), 101);
  const auto reply = decide_request(resolver, make_commit("b", 1, 100, "key"));
  EXPECT_EQ(get_error_code(reply), ErrorCode::conflict);
  EXPECT_EQ(reply.version(), 101);
  EXPECT_EQ(reply.conflict_range().begin(), "key");
}

TEST_F(ResolverTest, CopyInSameBatchReturnsOriginalOutcome) {
  const Request request = make_commit("a", 1, 100, "key");
  decide_request(resolver, request);
  const std::size_t batch_bytes = resolver.get_batch_bytes();
  const auto reply = decide_request(resolver, request);
  EXPECT_FALSE(reply.has_error());
  EXPECT_EQ(reply.version(), 101);
  EXPECT_EQ(resolver.get_batch_bytes(), batch_bytes);
}

TEST_F(ResolverTest, OtherMutationsUnderSameSequenceAreRefused) {
  decide_request(resolver, make_commit("a", 1, 100, "key"));
  const auto reply = decide_request(resolver, make_commit("a", 1, 100, "key", "other"));
  EXPECT_EQ(get_error_code(reply), ErrorCode::sequence_reused);
  EXPECT_EQ(reply.version(), 101);
}

TEST_F(ResolverTest, DelayedCopyCannotCommitAfterGetOutcome) {
  EXPECT_EQ(get_error_code(decide_request(resolver, make_request(Request::GET_OUTCOME, "a", 1))), ErrorCode::aborted);
  EXPECT_EQ(get_error_code(decide_request(resolver, make_commit("a", 1, 100, "key"))), ErrorCode::aborted);
}

TEST_F(ResolverTest, DeduplicationPrecedesAgeCheck) {
  const Request request = make_commit("a", 1, 100, "key");
  decide_request(resolver, request);
  commit_batch();
  commit_batch(to_milliseconds(options.conflict_retention) + 1);
  EXPECT_EQ(decide_request(resolver, request).version(), 101);
  EXPECT_EQ(get_error_code(decide_request(resolver, make_commit("b", 1, 100, "other"))),
            ErrorCode::transaction_too_old);
}

TEST_F(ResolverTest, StandbyHasSameHistoryAndOutcomes) {
  const Request request = make_commit("a", 1, 100, "key");
  decide_request(resolver, request);
  Resolver standby(options, kBase);
  standby.replay_record(*commit_batch());

  proto::CommitReply reply;
  ASSERT_FALSE(standby.decide_request(view_request(request), nullptr, reply));
  EXPECT_EQ(reply.version(), 101);
  EXPECT_EQ(get_error_code(decide_request(standby, make_commit("b", 1, 100, "key"))), ErrorCode::conflict);
  EXPECT_FALSE(decide_request(standby, make_commit("c", 1, 100, "other")).has_error());
}

TEST_F(ResolverTest, DelayedOpenDoesNotFenceNewerSession) {
  Request first = make_request(Request::OPEN_SESSION, "a", 0);
  first.set_session_token(1);
  Request second = first;
  second.set_session_token(2);
  second.set_generation(1);
  EXPECT_EQ(decide_request(resolver, first).generation(), 1);
  EXPECT_EQ(decide_request(resolver, second).generation(), 2);

  const auto reply = decide_request(resolver, first);
  EXPECT_EQ(get_error_code(reply), ErrorCode::conflict);
  EXPECT_EQ(reply.generation(), 2);
  Request stale = make_commit("a", 1, 100, "key");
  stale.set_generation(1);
  EXPECT_EQ(get_error_code(decide_request(resolver, stale)), ErrorCode::session_fenced);
}

TEST_F(ResolverTest, OvertakenAutomaticSequenceIsAbortedAndCallerOwnedOneIsNot) {
  const std::uint64_t first = open_session(0);
  EXPECT_FALSE(commit_write(1, first + 1).has_error());
  EXPECT_EQ(get_error_code(commit_write(1, first)), ErrorCode::aborted);
  EXPECT_FALSE(commit_write(1, 9).has_error());
  EXPECT_FALSE(commit_write(1, 8).has_error());
}

TEST_F(ResolverTest, OutcomeOfNewerSessionFencesRequest) {
  open_session(0);
  open_session(1);
  const Version version = commit_write(2, 5).version();
  EXPECT_EQ(get_error_code(commit_write(1, 5)), ErrorCode::session_fenced);
  EXPECT_EQ(commit_write(0, 5).version(), version);
}

TEST_F(ResolverTest, ResendOutsideItsSessionAbortsOriginal) {
  const std::uint64_t first = open_session(0);
  EXPECT_EQ(get_error_code(commit_write(0, first)), ErrorCode::aborted);
  EXPECT_EQ(get_error_code(commit_write(1, first)), ErrorCode::aborted);
}

TEST_F(ResolverTest, SuccessorCannotCommitUnderSequenceOfOlderSession) {
  const std::uint64_t first = open_session(0);
  open_session(1);
  EXPECT_EQ(get_error_code(commit_write(2, first)), ErrorCode::aborted);
}

TEST_F(ResolverTest, SequenceOfFutureSessionIsRefusedAndStaysUsable) {
  EXPECT_EQ(get_error_code(commit_write(0, kSessionSequenceBase + 1)), ErrorCode::invalid_argument);
  EXPECT_FALSE(commit_write(1, open_session(0)).has_error());
}

TEST_F(ResolverTest, AcknowledgementOfUnassignedSequenceDiscardsNothing) {
  std::uint64_t sequence = open_session(0);
  ASSERT_FALSE(commit_write(1, sequence).has_error());
  for (const std::uint64_t distance : {2 * kSessionSequenceGap, std::uint64_t{1} << 52}) {
    EXPECT_FALSE(decide_request(resolver, make_request(Request::ACKNOWLEDGE, "a", sequence + distance)).has_error());
    EXPECT_FALSE(decide_request(resolver, make_request(Request::GET_OUTCOME, "a", sequence)).has_error());
    EXPECT_FALSE(commit_write(1, ++sequence).has_error());
  }
}

// A restored cluster without a sequence floor has given two commits the same ID before its upgrade.
TEST_F(ResolverTest, SequenceReusedBeforeUpgradeHasOutcomeOfLaterCommit) {
  Resolver lost_resolver(options, kBase);
  const std::uint64_t lost_sequence =
      decide_request(lost_resolver, make_request(Request::OPEN_SESSION, "a", 0)).first_sequence();
  ASSERT_FALSE(commit_write(1, open_session(0)).has_error());
  resolver.set_session_floors({.session_sequence_floor = kSessionSequenceBase + (std::uint64_t{1} << 52)});
  const bool is_committed =
      !decide_request(resolver, make_request(Request::GET_OUTCOME, "a", lost_sequence)).has_error();
  EXPECT_TRUE(is_committed);
}

TEST_F(ResolverTest, RepeatedConflictHasItsRangeAndVersion) {
  decide_request(resolver, make_commit("a", 1, 100, "key"));
  Request request = make_commit("b", 1, 100, "other");
  append_read_range(*request.mutable_reads(), {"k", "l"});
  decide_request(resolver, request);
  const auto reply = decide_request(resolver, request);
  EXPECT_EQ(reply.version(), 101);
  EXPECT_EQ(reply.conflict_range().begin(), "k");
  EXPECT_EQ(reply.conflict_range().end(), "l");
}

TEST_F(ResolverTest, UnknownGenerationIsRefusedOnlyWithNewBatch) {
  Request request = make_commit("a", 1, 100, "key");
  request.set_generation(1);
  EXPECT_EQ(get_error_code(decide_request(resolver, request)), ErrorCode::session_fenced);
  EXPECT_GT(resolver.get_batch_bytes(), 0);
}

}  // namespace
}  // namespace tillerkv
