#include "leader/pipeline/request_decoder.h"

#include <gtest/gtest.h>

#include "protocol/operations.h"

namespace tillerkv {
namespace {

proto::CommitRequest make_commit(std::size_t value_bytes) {
  proto::CommitRequest request;
  request.set_id(value_bytes);
  request.set_client_id(fmt::format("client-{}", value_bytes));
  request.set_sequence(1);
  append_read_range(*request.mutable_reads(), {fmt::format("key-{}", value_bytes), ""});
  append_mutation(*request.mutable_mutations(), {MutationType::set, "key", std::string(value_bytes, 'v')});
  return request;
}

PendingRequest decode_request(RequestDecoder& decoder, const proto::CommitRequest& request) {
  return decoder.decode_request(encode_commit_request(request)).value();
}

bool is_accepted(std::string_view encoded) { return RequestDecoder().decode_request(encoded).has_value(); }

TEST(RequestDecoderTest, RequestsOfEverySizeOutliveMessageAndDecoder) {
  std::vector<PendingRequest> requests;
  {
    RequestDecoder decoder;
    for (std::size_t size = 0; size < 5000; ++size) requests.push_back(decode_request(decoder, make_commit(size)));
  }
  for (PendingRequest& pending : requests) {
    if (pending.request->id % 3 == 0) pending.unshare_storage();
    const proto::CommitRequest expected = make_commit(pending.request->id);
    ASSERT_EQ(pending.request->client_id, expected.client_id());
    ASSERT_EQ(pending.request->reads, expected.reads());
    ASSERT_EQ(pending.request->mutations, make_commit(0).mutations());
    ASSERT_EQ(pending.request->mutation_hash, view_request(expected).mutation_hash);
    std::string mutations;
    WriteListDecoder().visit_writes(pending.request->writes,
                                    [&](const Mutation& write) { append_mutation(mutations, write); });
    ASSERT_EQ(mutations, expected.mutations());
    pending = {};
  }
}

TEST(RequestDecoderTest, UnsharedRequestDoesNotRetainBlock) {
  auto decoder = std::make_unique<RequestDecoder>();
  PendingRequest pending = decode_request(*decoder, make_commit(10));
  const std::weak_ptr<const void> block = pending.request;
  decoder.reset();
  ASSERT_FALSE(block.expired());

  pending.unshare_storage();

  EXPECT_TRUE(block.expired());
}

TEST(RequestDecoderTest, RejectsInvalidContent) {
  proto::CommitRequest request = make_commit(10);
  request.set_sequence(0);
  EXPECT_EQ(RequestDecoder().decode_request(encode_commit_request(request)).error().code, ErrorCode::invalid_argument);
}

TEST(RequestDecoderTest, RejectsTruncatedRequest) {
  const std::string encoded = encode_commit_request(make_commit(10));
  ASSERT_TRUE(is_accepted(encoded));
  for (std::size_t size = 0; size < encoded.size(); ++size) EXPECT_FALSE(is_accepted(encoded.substr(0, size)));
}

// The node checks the role, counts the credits and admits deletions to a full disk by the header alone.
TEST(RequestDecoderTest, RejectsHeaderThatMisrepresentsRequest) {
  const std::string encoded = encode_commit_request(make_commit(10));
  ASSERT_EQ(validate_commit_header(encoded, Role::read_only).error().code, ErrorCode::permission_denied);
  std::vector<CommitHeader> headers(4, read_commit_header(encoded));
  headers[0].required_role = static_cast<std::uint8_t>(Role::read_only);
  headers[1].flags |= CommitHeader::is_deletion;
  headers[2].flags |= CommitHeader::is_membership_change;
  --headers[3].list_bytes;
  for (const CommitHeader& header : headers) {
    std::string changed = encoded;
    std::memcpy(changed.data(), &header, CommitHeader::kBytes);
    EXPECT_FALSE(is_accepted(changed));
  }
}

TEST(RequestDecoderTest, ReadsOfOneRangeDoNotRepeatTheirPrefix) {
  proto::CommitRequest request;
  for (int index = 10; index < 30; ++index) {
    append_read_range(*request.mutable_reads(), {fmt::format("actor/000001f4/state/{}", index), ""});
  }
  EXPECT_LT(encode_commit_request(request).size(), request.reads().size() / 3);
}

}  // namespace
}  // namespace tillerkv
