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

// Returns the codec's own reply to `encoded`, which has no error if the request is valid.
proto::CommitReply get_reply(std::string encoded) {
  proto::Message message;
  message.set_encoded_commit(std::move(encoded));
  EXPECT_TRUE(PeerCodec().decode_message(message));
  return message.commit_reply();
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
