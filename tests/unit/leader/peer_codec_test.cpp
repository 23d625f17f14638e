#include "leader/pipeline/peer_codec.h"

#include <gtest/gtest.h>

#include "protocol/operations.h"

namespace tillerkv {
namespace {

proto::Message make_commit(std::size_t value_bytes) {
  proto::Message message;
  proto::CommitRequest& request = *message.mutable_commit_request();
  request.set_id(value_bytes);
  request.set_client_id(fmt::format("client-{}", value_bytes));
  request.set_sequence(1);
  append_read_range(*request.mutable_reads(), {fmt::format("key-{}", value_bytes), ""});
  append_mutation(*request.mutable_mutations(), {MutationType::set, "key", std::string(value_bytes, 'v')});
  return message;
}

PendingRequest decode_request(PeerCodec& codec, proto::Message message) {
  message.set_encoded_commit(encode_commit_request(message.commit_request()));
  return std::get<PendingRequest>(codec.decode_message(message).value().value());
}

// Returns the codec's own reply to `encoded`, which has no error if the request is valid.
proto::CommitReply get_reply(std::string encoded) {
  proto::Message message;
  message.set_encoded_commit(std::move(encoded));
  EXPECT_TRUE(PeerCodec().decode_message(message));
  return message.commit_reply();
}

TEST(PeerCodecTest, RequestsOfEverySizeOutliveMessageAndCodec) {
  std::vector<PendingRequest> requests;
  {
    PeerCodec codec;
    for (std::size_t size = 0; size < 5000; ++size) requests.push_back(decode_request(codec, make_commit(size)));
  }
  for (PendingRequest& pending : requests) {
    if (pending.request.id % 3 == 0) pending.unshare_storage();
    const proto::CommitRequest expected = make_commit(pending.request.id).commit_request();
    ASSERT_EQ(pending.request.client_id, expected.client_id());
    ASSERT_EQ(pending.request.reads, expected.reads());
    ASSERT_EQ(pending.request.mutations, make_commit(0).commit_request().mutations());
    ASSERT_EQ(pending.request.mutation_hash, view_request(expected).mutation_hash);
    std::string mutations;
    WriteListDecoder().visit_writes(pending.request.writes,
                                    [&](const Mutation& write) { append_mutation(mutations, write); });
    ASSERT_EQ(mutations, expected.mutations());
    pending = {};
  }
}

TEST(PeerCodecTest, UnsharedRequestDoesNotRetainBlock) {
  auto codec = std::make_unique<PeerCodec>();
  PendingRequest pending = decode_request(*codec, make_commit(10));
  const std::weak_ptr<const void> block = pending.storage;
  codec.reset();
  ASSERT_FALSE(block.expired());

  pending.unshare_storage();

  EXPECT_TRUE(block.expired());
}

TEST(PeerCodecTest, RejectsOtherMessages) {
  proto::Message message;
  EXPECT_FALSE(PeerCodec().decode_message(message));
}

TEST(PeerCodecTest, AnswersInvalidRequestWithoutClosingTheNodesConnection) {
  proto::CommitRequest request = make_commit(10).commit_request();
  request.set_sequence(0);
  const proto::CommitReply reply = get_reply(encode_commit_request(request));
  EXPECT_EQ(reply.id(), 10);
  EXPECT_TRUE(reply.is_invalid());
  EXPECT_EQ(decode_error(reply.error()).code, ErrorCode::invalid_argument);
}

TEST(PeerCodecTest, RejectsTruncatedRequest) {
  const std::string encoded = encode_commit_request(make_commit(10).commit_request());
  ASSERT_FALSE(get_reply(encoded).is_invalid());
  for (std::size_t size = 0; size < encoded.size(); ++size)
    EXPECT_TRUE(get_reply(encoded.substr(0, size)).is_invalid());
}

// The node checks the role, counts the credits and admits deletions to a full disk by the header alone.
TEST(PeerCodecTest, RejectsHeaderThatMisrepresentsRequest) {
  const std::string encoded = encode_commit_request(make_commit(10).commit_request());
  ASSERT_EQ(validate_commit_header(encoded, Role::read_only).error().code, ErrorCode::permission_denied);
  std::vector<CommitHeader> headers(4, read_commit_header(encoded));
  headers[0].required_role = static_cast<std::uint8_t>(Role::read_only);
  headers[1].flags |= CommitHeader::is_deletion;
  headers[2].flags |= CommitHeader::is_membership_change;
  --headers[3].list_bytes;
  for (const CommitHeader& header : headers) {
    std::string changed = encoded;
    std::memcpy(changed.data(), &header, CommitHeader::kBytes);
    EXPECT_TRUE(get_reply(changed).is_invalid());
  }
}

TEST(PeerCodecTest, ReadsOfOneRangeDoNotRepeatTheirPrefix) {
  proto::CommitRequest request;
  for (int index = 10; index < 30; ++index) {
    append_read_range(*request.mutable_reads(), {fmt::format("actor/000001f4/state/{}", index), ""});
  }
  EXPECT_LT(encode_commit_request(request).size(), request.reads().size() / 3);
}

TEST(PeerCodecTest, ReplyKeepsNoFieldOfPreviousReply) {
  PeerCodec codec;
  for (const bool has_error : {false, true, false}) {
    proto::CommitReply expected;
    expected.set_id(7);
    expected.set_version(has_error ? 0 : 9);
    expected.mutable_known_point()->set_version(11);
    if (has_error) encode_error({.code = ErrorCode::conflict}, *expected.mutable_error());
    proto::CommitReply reply = expected;
    PeerCodec::Output output = make_pending_reply({.id = 7}, reply);
    std::get<PendingReply>(output).known_point.version = 11;

    EXPECT_EQ(codec.encode_message(output).commit_reply().SerializeAsString(), expected.SerializeAsString());
  }
}

}  // namespace
}  // namespace tillerkv
