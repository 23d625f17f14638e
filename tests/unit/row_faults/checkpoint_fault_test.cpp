// Checkpoints and flushes beside RocksDB's background work, and after a failed change of its manifest.
#include <future>

#include "table/rows/rocksdb/rocks_defects.h"
#include "table/rows/rocksdb/rocks_support.h"
#include "tests/unit/row_faults/modelled_store.h"

namespace tillerkv {
namespace {

using CheckpointFaultTest = ModelledStoreTest;

// RocksDB can omit the signal that ends this wait, so a flush must never enter it.
TEST_F(CheckpointFaultTest, FlushDoesNotWaitForDeletionOfObsoleteFiles) {
  static std::atomic<bool> is_pool_blocked;
  is_pool_blocked = true;
  // The only thread of this pool deletes obsolete files. Each open schedules such a deletion.
  get_rocks_environment()->SetBackgroundThreads(1, rocksdb::Env::HIGH);
  get_rocks_environment()->Schedule([](void* /*argument*/) { wait_until([] { return !is_pool_blocked; }); }, nullptr,
                                    rocksdb::Env::HIGH);
  reopen_store();
  require_success(apply_version(1));
  auto flush = std::async(std::launch::async, [&] { return store_->flush_writes(); });
  EXPECT_EQ(flush.wait_for(60s), std::future_status::ready);
  EXPECT_GT(get_rocks_environment()->GetThreadPoolQueueLen(rocksdb::Env::HIGH), 0);
  is_pool_blocked = false;
  EXPECT_TRUE(flush.get());
}

// RocksDB's recovery thread writes a new manifest, and fails an assertion if an ingestion or a compaction does so
// first.
TEST_F(CheckpointFaultTest, OnlyReopeningReplacesManifestAfterFullDisk) {
  reopen_store();
  std::atomic<int> new_manifest_count = 0;
  {
    const ScopedFileFaults faults(options_.directory, [&, sync_count = 0](const FileCall& call) mutable {
      if (!call.path.contains("/newest/MANIFEST-")) return 0;
      if (call.is_creation) ++new_manifest_count;
      // The first sync of an ingestion only reserves a file number.
      return call.function == "fdatasync" && ++sync_count == 2 ? ENOSPC : 0;
    });
    require_success(apply_version(1));
    EXPECT_FALSE(store_->flush_writes());
    std::this_thread::sleep_for(1s);
    EXPECT_EQ(new_manifest_count, 0);
  }
  reopen_store();
  flush_versions(get_durable_version() + 1, 2);
  EXPECT_TRUE(check_version(2));
}

// After each of these failures, RocksDB would give a checkpoint a manifest that CURRENT does not name.
TEST_F(CheckpointFaultTest, FailedReplacementOfManifestMakesItUncertain) {
  rocksdb::Options options = make_rows_options(/*block_cache_bytes=*/1 << 20, /*write_buffer_bytes=*/1 << 20);
  options.max_manifest_file_size = 1;
  for (const char* name : {".dbtmp", "/MANIFEST-"}) {
    for (const char* function : {"open", "write", "fdatasync"}) {
      std::filesystem::remove_all(options_.directory);
      const auto database = open_database(options, options_.directory, /*is_read_only=*/false).value();
      ASSERT_TRUE(database->Put({}, "key", "value").ok());
      const ScopedFileFaults faults(options_.directory, [&](const FileCall& call) {
        return call.function == function && call.path.contains(name) ? EIO : 0;
      });
      EXPECT_FALSE(database->Flush({}).ok());
      EXPECT_TRUE(is_manifest_uncertain(options_.directory)) << function << " failed for " << name;
    }
  }
}

}  // namespace
}  // namespace tillerkv
