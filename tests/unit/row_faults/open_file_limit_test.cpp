#include <gtest/gtest-spi.h>
#include <sys/resource.h>

#include "tests/unit/row_faults/modelled_store.h"

namespace tillerkv {
namespace {

using OpenFileLimitTest = ModelledStoreTest;

// Expected to fail: each history file that a read has used stays open, so reads fail once they reach RLIMIT_NOFILE.
// A server leaves half of that limit to its connections.
TEST_F(OpenFileLimitTest, StoreUsesAtMostHalfOfLimit) {
  constexpr int kMaxOpenFileCount = 512;
  constexpr Version kFlushCount = 140;
  rlimit original_limit{};
  ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &original_limit), 0);
  const rlimit limit{.rlim_cur = kMaxOpenFileCount, .rlim_max = original_limit.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &limit), 0);
  options_.write_buffer_bytes = 4096;
  reopen_store();
  for (Version version = 1; version <= kFlushCount; ++version) require_success(apply_version(version));
  require_success(store_->flush_writes());
  for (Version version = 1; version <= kFlushCount; ++version) EXPECT_TRUE(check_version(version));
  const auto open_file_count = std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd"));
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &original_limit), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(open_file_count, kMaxOpenFileCount / 2), "open_file_count");
}

}  // namespace
}  // namespace tillerkv
