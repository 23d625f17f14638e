#include <gtest/gtest.h>

#include "table/shard/status_publisher.h"

namespace tillerkv {
namespace {

TEST(StatusSizeTest, KeepsSplitKeysOfLargestShardsWithinFrame) {
  const std::string key(9900, 'k');
  proto::ShardStatus status;
  for (int size_bytes = 3000; size_bytes > 0; --size_bytes) {
    proto::ShardReport& report = *status.add_shards();
    report.set_begin(key);
    report.set_end(key);
    report.set_size_split_key(key);
    report.set_size_bytes(size_bytes);
  }
  limit_status_size(status);
  EXPECT_LT(status.ByteSizeLong(), kMaxFrameBytes);
  EXPECT_EQ(status.shards(500).size_split_key(), key);
}

}  // namespace
}  // namespace tillerkv
