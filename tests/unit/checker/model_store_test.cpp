#include "checker/history/model_store.h"

#include <gtest/gtest.h>

#include <ctime>

namespace tillerkv::checker {
namespace {

// A search through all removals would make 2,500 million comparisons.
TEST(ModelStoreTest, ChecksOldReadsWithoutVisitingUnrelatedRemovals) {
  constexpr std::uint64_t kRemovalCount = 50'000;
  ModelStore store;
  const std::clock_t start_time = std::clock();
  for (std::uint64_t version = 1; version <= kRemovalCount; ++version) {
    const std::string key = "removed/" + std::to_string(version);
    store.apply_writes(std::vector<Operation>{{.kind = OperationKind::set, .key = key, .value = ""},
                                              {.kind = OperationKind::clear, .key = key}},
                       version);
  }
  const std::clock_t write_end_time = std::clock();
  for (std::uint64_t index = 0; index < kRemovalCount; index += 2) {
    const std::string key = "removed/" + std::to_string(index) + "/";
    const std::vector<Operation> reads{{.kind = OperationKind::get, .key = key},
                                       {.kind = OperationKind::get_range, .key = key, .end = key + "z"}};
    ASSERT_FALSE(store.find_mismatch(reads, /*max_write_version=*/0));
  }
  EXPECT_LT(std::clock() - write_end_time, CLOCKS_PER_SEC + 30 * (write_end_time - start_time));
}

// Each scan covers all keys that the queue has ever had, and precedes the removal of an unrelated row.
TEST(ModelStoreTest, ChecksScansOfQueueWithoutVisitingOldRemovals) {
  constexpr std::uint64_t kRemovalCount = 50'000;
  ModelStore store;
  const std::clock_t start_time = std::clock();
  for (std::uint64_t version = 1; version <= kRemovalCount + 1; ++version) {
    const std::string key = (version > kRemovalCount ? "other/" : "queue/") + std::to_string(version);
    store.apply_writes(std::vector<Operation>{{.kind = OperationKind::set, .key = key, .value = ""},
                                              {.kind = OperationKind::clear, .key = key}},
                       version);
  }
  const std::clock_t write_end_time = std::clock();
  const std::vector<Operation> reads{{.kind = OperationKind::get_range, .key = "queue/", .end = "queue0"}};
  for (std::uint64_t index = 0; index < kRemovalCount; ++index) ASSERT_FALSE(store.find_mismatch(reads, kRemovalCount));
  EXPECT_LT(std::clock() - write_end_time, CLOCKS_PER_SEC + 3 * (write_end_time - start_time));
  EXPECT_EQ(store.find_mismatch(reads, kRemovalCount - 1).value().key, "queue/50000");
}

}  // namespace
}  // namespace tillerkv::checker
