#include "table/shard/version_retention.h"

#include <gtest/gtest.h>

namespace tillerkv {
namespace {

constexpr Version kNewestVersion = 1'000'000;

class VersionRetentionTest : public testing::Test {
 protected:
  proto::ShardStatus create_status() const {
    proto::ShardStatus status;
    retention_.describe_watermarks(status);
    return status;
  }

  // Logs the reported pin, as the leader does.
  void append_record(Duration time, Version gc_watermark = 0) {
    const RecordHeader header{.index = ++index_,
                              .last_version = kNewestVersion,
                              .history_time_ms = static_cast<std::uint64_t>(to_milliseconds(time)),
                              .gc_state = {gc_watermark, create_status().unlogged_pin_version()}};
    const LogRecordPtr record = LogRecord::create(header, "", nullptr);
    retention_.add_records({&record, 1});
    retention_.release_versions(Instant(time));
  }

  void add_pins(Version first_version, Version count, Duration time) {
    for (Version offset = 0; offset < count; ++offset)
      retention_.add_pins({first_version + offset}, "node", Instant(time));
  }

  VersionRetention retention_{ShardOptions{}};
  std::uint64_t index_ = 0;
};

TEST_F(VersionRetentionTest, LogsLowestPinBeyondLimit) {
  add_pins(100, 2 * VersionRetention::kMaxPinCount, 0s);
  add_pins(50, 1, 0s);
  EXPECT_EQ(create_status().unlogged_pin_version(), 50);
  EXPECT_LE(retention_.list_retained_versions().pinned_versions.size(), VersionRetention::kMaxPinCount + 1);
}

TEST_F(VersionRetentionTest, PinBeyondLimitOutlastsLowerOnes) {
  add_pins(1, VersionRetention::kMaxPinCount, 0s);
  append_record(0s);
  add_pins(10'000, 1, 10s);
  append_record(10s);
  append_record(69s);
  EXPECT_EQ(create_status().proposed_gc_watermark(), 10'000);
  append_record(70s);
  EXPECT_EQ(create_status().proposed_gc_watermark(), kNewestVersion);
}

TEST_F(VersionRetentionTest, ExpiredVersionsDisplaceNoPin) {
  append_record(0s, /*gc_watermark=*/9000);
  add_pins(1, 9000, 0s);
  EXPECT_EQ(create_status().unlogged_pin_version(), 9000);
}

TEST_F(VersionRetentionTest, ClosedPinsExpireAtHighRate) {
  constexpr Version kPinsPerSecond = 2000;
  for (int second = 0; second <= 150; ++second) {
    add_pins(1 + second * kPinsPerSecond, kPinsPerSecond, second * 1s);
    append_record(second * 1s);
  }
  EXPECT_EQ(create_status().proposed_gc_watermark(), 1 + 91 * kPinsPerSecond);
}

}  // namespace
}  // namespace tillerkv
