#include <atomic>

#include "tests/unit/row_faults/modelled_store.h"

namespace tillerkv {
namespace {

using FlushCostTest = ModelledStoreTest;

TEST_F(FlushCostTest, FlushMakesNoSystemCallForOlderHistoryFiles) {
  reopen_store();
  flush_versions(1, 4);
  const std::string first_flush_prefix = (std::filesystem::path(options_.directory) / "history" / "1-1.").string();
  ASSERT_TRUE(std::filesystem::exists(first_flush_prefix + "rows"));
  std::atomic<int> call_count = 0;
  const ScopedFileFaults counter(first_flush_prefix, [&](const FileCall& /*call*/) {
    ++call_count;
    return 0;
  });
  flush_versions(5, 10);
  EXPECT_EQ(call_count, 0);
}

}  // namespace
}  // namespace tillerkv
