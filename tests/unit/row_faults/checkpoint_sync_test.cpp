#include <atomic>

#include "tests/unit/row_faults/modelled_store.h"

namespace tillerkv {
namespace {

using CheckpointSyncTest = ModelledStoreTest;

// Recovery trusts the final name, so a power loss must not keep the rename without the links.
TEST_F(CheckpointSyncTest, DirectoryIsSyncedBeforeItGetsItsFinalName) {
  reopen_store();
  std::atomic<int> sync_count = 0;
  const ScopedFileFaults counter(options_.directory, [&](const FileCall& call) {
    if (call.function == "fsync" && call.path.ends_with(".checkpoint.tmp")) ++sync_count;
    return 0;
  });
  flush_versions(1, 1);
  EXPECT_EQ(sync_count, 1);
}

}  // namespace
}  // namespace tillerkv
