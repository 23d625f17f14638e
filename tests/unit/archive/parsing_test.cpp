#include <gmock/gmock.h>

#include "archive/target/s3_messages.h"
#include "archive/timestamps.h"

namespace tillerkv {
namespace {

TEST(TimestampsTest, ParsesZonesAndFractions) {
  EXPECT_EQ(format_time(parse_time("2027-01-09T15:02:00.2509+01:00").value()), "2027-01-09T14:02:00.250Z");
  EXPECT_EQ(parse_time("1970-01-01T00:00:01Z").value(), 1000);
  for (const char* text :
       {"", "14:02", "2027-01-09T14:02:00", "2027-02-30T00:00:00Z", "1969-01-01T00:00:00Z", "infinite-future"}) {
    EXPECT_FALSE(parse_time(text)) << text;
  }
}

TEST(S3MessagesTest, ParsesLocations) {
  EXPECT_EQ(parse_s3_location("s3://bucket").value().prefix, "");
  EXPECT_EQ(parse_s3_location("s3://bucket/a/b").value().prefix, "a/b/");
  EXPECT_EQ(parse_s3_location("s3://bucket/a/").value().bucket, "bucket");
  for (const char* text : {"s3://", "s3:///a", "s3://user@bucket/a", "s3://bucket//a", "s3://bucket/a/.."}) {
    EXPECT_FALSE(parse_s3_location(text)) << text;
  }
}

TEST(S3MessagesTest, ParsesListingsAndErrors) {
  const std::string xml =
      "<ListBucketResult><Prefix>p/</Prefix><NextContinuationToken>t=</NextContinuationToken>"
      "<Contents><Key>p/a&amp;b</Key></Contents><CommonPrefixes><Prefix>p/d/</Prefix></CommonPrefixes>";
  EXPECT_FALSE(parse_s3_document(xml).is_listing);
  const S3Document page = parse_s3_document(xml + "</ListBucketResult>");
  EXPECT_THAT(page.keys, testing::ElementsAre("p/a&b", "p/d/"));
  EXPECT_EQ(page.continuation_token, "t=");
  EXPECT_EQ(parse_s3_document("<Error><Code>NoSuchKey</Code></Error>").error_code, "NoSuchKey");
}

}  // namespace
}  // namespace tillerkv
