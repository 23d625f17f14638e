#include <gtest/gtest-spi.h>

#include <set>

#include "tests/unit/row_faults/modelled_store.h"

namespace tillerkv {
namespace {

using HistoryReadCostTest = ModelledStoreTest;

// See journal/bug-history-reads-saturate-readers.md. As in a copy with an open snapshot, each flush holds a row at
// version 1.
TEST_F(HistoryReadCostTest, ExpectedFailureScanSkipsFlushesOfUnrelatedCopy) {
  constexpr std::size_t kFlushCount = 40;
  reopen_store();
  write_version(1, pack_mutations({{MutationType::set, "a", "old"}}));
  for (Version index = 0; index < kFlushCount; ++index) {
    write_version(1, pack_mutations({{MutationType::set, fmt::format("copied/{}", index), "old"}}));
    write_version(2 + index, pack_mutations({{MutationType::set, "a", "new"}}));
    require_success(store_->flush_writes());
  }
  std::set<std::string> read_paths;
  {
    const ScopedFileFaults recorder(options_.directory, [&](const FileCall& call) {
      if (call.function == "pread" && call.path.ends_with(".rows")) read_paths.insert(call.path);
      return 0;
    });
    ASSERT_EQ(scan_range(*store_, {"a", "b"}, 1).rows, (Rows{{"a", "old"}}));
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(read_paths.size(), kFlushCount / 2), "read_paths");
}

}  // namespace
}  // namespace tillerkv
