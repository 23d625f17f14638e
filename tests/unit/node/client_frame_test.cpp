#include "protocol/client_frame.h"

#include <gtest/gtest.h>

#include "protocol/pins.h"
#include "protocol/rows.h"
#include "wire.pb.h"

namespace tillerkv {
namespace {

TEST(ClientFrameTest, AcceptsLargestRequests) {
  proto::Message message;
  for (std::size_t count = 0; count < kMaxRangesPerRead; ++count) {
    message.mutable_read_request()->add_ranges()->set_end(std::string(10'000, 'z'));
  }
  EXPECT_TRUE(validate_client_frame(message.SerializeAsString()));
  message.mutable_pin_request()->mutable_versions()->Resize(kMaxPinsPerClient, ~Version{0});
  EXPECT_TRUE(validate_client_frame(message.SerializeAsString()));
}

TEST(ClientFrameTest, CountsPackedElements) {
  proto::Message message;
  message.mutable_pin_request()->mutable_versions()->Resize(100'000, 1);
  EXPECT_FALSE(validate_client_frame(message.SerializeAsString()));
}

TEST(ClientFrameTest, AcceptsOnlyFewUnknownFields) {
  // The second is declared with another wire type.
  for (const int number : {999, int{proto::CommitRequest::kSequenceFieldNumber}}) {
    proto::Message message;
    auto& fields = *proto::CommitRequest::GetReflection()->MutableUnknownFields(message.mutable_commit_request());
    fields.AddLengthDelimited(number);
    EXPECT_TRUE(validate_client_frame(message.SerializeAsString()));
    for (int count = 0; count < 100; ++count) fields.AddLengthDelimited(number);
    EXPECT_FALSE(validate_client_frame(message.SerializeAsString()));
  }
}

// The parsed string would keep the capacity of the first value.
TEST(ClientFrameTest, RefusesOverwrittenField) {
  proto::Message message;
  message.mutable_commit_request()->set_reads(std::string(100'000, 'r'));
  const std::string first = message.SerializeAsString();
  message.mutable_commit_request()->set_reads("r");
  EXPECT_FALSE(validate_client_frame(first + message.SerializeAsString()));
}

}  // namespace
}  // namespace tillerkv
