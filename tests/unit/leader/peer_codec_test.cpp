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
  return std::get<PendingRequest>(codec.decode_message(message).value());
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
    ASSERT_EQ(pending.request.mutations, expected.mutations());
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

TEST(PeerCodecTest, RejectsInvalidRequestAndOtherMessages) {
  proto::Message message;
  EXPECT_FALSE(PeerCodec().decode_message(message));
  message = make_commit(10);
  message.mutable_commit_request()->mutable_mutations()->pop_back();
  EXPECT_FALSE(PeerCodec().decode_message(message));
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
