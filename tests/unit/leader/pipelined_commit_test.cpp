// Rules L3 and L4 of I12, and the opening of a session in one request.
#include <gtest/gtest.h>

#include "leader/pipeline/resolver.h"
#include "protocol/validation.h"
#include "tillerkv/limits.h"

namespace tillerkv {
namespace {

using Request = proto::CommitRequest;

class PipelinedCommitTest : public testing::Test {
 protected:
  PipelinedCommitTest() {
    resolver.get_client_cache().finish_preload();
    first = decide_request(make_opening(/*token=*/1, /*known_version=*/0)).first_sequence();
    commit_batch();
  }

  static Request make_opening(std::uint64_t token, Version known_version) {
    Request request;
    request.set_kind(Request::OPEN_SESSION);
    request.set_client_id("actor");
    request.set_session_token(token);
    request.set_snapshot_version(known_version);
    return request;
  }

  // Writes `key` under the sequence first + `index`.
  Request make_commit(std::uint64_t index, bool is_pipelined, std::string_view key = "key") const {
    Request request;
    request.set_client_id("actor");
    request.set_generation(1);
    request.set_sequence(first + index);
    request.set_is_pipelined(is_pipelined);
    append_mutation(*request.mutable_mutations(), {MutationType::set, key, "value"});
    return request;
  }

  static Request add_group(Request request, ReadOrigin origin, std::string_view key) {
    const std::size_t offset = request.reads().size();
    append_read_range(*request.mutable_reads(), {key, ""});
    append_read_group(*request.mutable_read_groups(), request.sequence(), origin, request.reads().size() - offset);
    return request;
  }

  proto::CommitReply decide_request(const Request& request) {
    EXPECT_TRUE(validate_commit_request(request, Role::read_write));
    proto::CommitReply reply;
    EXPECT_FALSE(resolver.decide_request(view_request(request), nullptr, reply));
    return reply;
  }

  std::string_view get_decision(const Request& request) {
    const proto::CommitReply reply = decide_request(request);
    return reply.has_error() ? get_error_name(static_cast<ErrorCode>(reply.error().code())) : "success";
  }

  void commit_foreign_write(std::string_view key) {
    Request request = make_commit(0, false, key);
    request.set_client_id("other");
    request.set_generation(0);
    request.set_sequence(++foreign_count);
    EXPECT_EQ(get_decision(request), "success");
  }

  // Returns the size of the batch.
  std::size_t commit_batch() {
    const Resolver::Batch batch = resolver.seal_batch(0);
    resolver.set_committed_version(batch.last_version);
    return batch.entries.size();
  }

  LeaderOptions options;
  Resolver resolver{options, {.epoch = 2, .index = 10, .last_version = 100}};
  std::uint64_t first = 0;
  std::uint64_t foreign_count = 0;
};

TEST_F(PipelinedCommitTest, LandsOnlyDirectlyAfterItsPredecessor) {
  EXPECT_EQ(get_decision(make_commit(0, false)), "success");
  EXPECT_EQ(get_decision(make_commit(2, true)), "aborted");
  EXPECT_EQ(get_decision(make_commit(1, true)), "success");
  EXPECT_EQ(get_decision(make_commit(2, true)), "aborted");
  EXPECT_EQ(get_decision(make_commit(3, true)), "aborted");
  EXPECT_EQ(get_decision(make_commit(4, false)), "success");
}

TEST_F(PipelinedCommitTest, ValidatesEachGroupAgainstItsOwnVersion) {
  const Version cached_version = resolver.get_committed_version();
  EXPECT_EQ(get_decision(make_commit(0, false, "own")), "success");
  const auto make_reader = [&](std::uint64_t index) {
    return add_group(add_group(make_commit(index, true), {cached_version}, "cached"), {first, true}, "own");
  };
  EXPECT_EQ(get_decision(make_reader(1)), "success");
  commit_foreign_write("own");
  const proto::CommitReply reply = decide_request(make_reader(2));
  EXPECT_EQ(reply.conflict_range().begin(), "own");
  EXPECT_EQ(get_decision(add_group(make_commit(3, false), {cached_version}, "key")), "conflict");
  EXPECT_EQ(get_decision(add_group(make_commit(4, false), {cached_version + 1}, "cached")), "future_version");
  EXPECT_EQ(get_decision(add_group(make_commit(5, false), {99}, "cached")), "transaction_too_old");
}

TEST_F(PipelinedCommitTest, AbortsReadOfMissingOrRejectedSequence) {
  EXPECT_EQ(get_decision(add_group(make_commit(1, false), {first, true}, "key")), "aborted");
  EXPECT_EQ(get_decision(add_group(make_commit(2, false), {first + 1, true}, "key")), "aborted");
}

TEST_F(PipelinedCommitTest, DeepestPipelineStaysInlineAndWritesItsRowOncePerBatch) {
  EXPECT_EQ(get_decision(make_commit(0, false, "own")), "success");
  for (std::uint64_t index = 1; index < kMaxPipelineDepth; ++index) {
    ASSERT_EQ(get_decision(add_group(make_commit(index, true), {first, true}, "own")), "success");
  }
  EXPECT_LT(commit_batch(), 30 * kMaxPipelineDepth);
  EXPECT_EQ(get_decision(make_commit(0, false, "own")), "success");
}

TEST_F(PipelinedCommitTest, ReopensInOneRequestButDelayedCopyFencesNoLaterSession) {
  const Request opening = make_opening(/*token=*/2, resolver.get_committed_version());
  EXPECT_EQ(decide_request(opening).generation(), 2);
  EXPECT_EQ(get_decision(opening), "success");
  commit_batch();
  EXPECT_EQ(decide_request(make_opening(/*token=*/3, resolver.get_committed_version())).generation(), 3);
  EXPECT_EQ(get_decision(opening), "conflict");
}

TEST_F(PipelinedCommitTest, NodeRefusesMalformedGroups) {
  const Request valid = add_group(make_commit(1, true), {first, true}, "key");
  for (const std::string_view groups : {"\x7f\x01", "\x04\x01", "\x0b", "\x01\x01"}) {
    Request request = valid;
    request.set_read_groups(std::string(groups));
    EXPECT_FALSE(validate_commit_request(request, Role::read_write)) << escape_bytes(groups);
  }
  Request request = valid;
  request.set_generation(0);
  EXPECT_FALSE(validate_commit_request(request, Role::read_write));
  request = valid;
  for (std::size_t count = 0; count < kMaxReadGroupCount; ++count) request = add_group(request, {100}, "key");
  EXPECT_FALSE(validate_commit_request(request, Role::read_write));
}

}  // namespace
}  // namespace tillerkv
