#include <gtest/gtest.h>

#include "table/import/shard_sealer.h"

namespace tillerkv {
namespace {

TEST(StagingSpaceTest, LeavesRoomForTheFilesOfAllWriters) {
  constexpr std::uint64_t kRequiredBytes = (std::uint64_t{256} << 20) + kStagingWriterCount * kMaxStagedFileBytes;
  EXPECT_TRUE(check_staging_space({.free_disk_bytes = kRequiredBytes}, kMaxStagedFileBytes));
  EXPECT_FALSE(check_staging_space({.free_disk_bytes = kRequiredBytes - 1}, kMaxStagedFileBytes));
}

}  // namespace
}  // namespace tillerkv
