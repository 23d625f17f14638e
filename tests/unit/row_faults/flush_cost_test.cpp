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

using ClearCostTest = ModelledStoreTest;

TEST_F(ClearCostTest, FlushOfEmptyRangesReadsFollowingRowOnce) {
  constexpr std::size_t kValueBytes = 1'000'000;
  options_.cache_bytes = std::size_t{1} << 20;
  reopen_store();
  write_version(1, pack_mutations({{MutationType::set, "a", "small"}}));
  write_version(1, pack_mutations({{MutationType::set, "z", make_random_value(kValueBytes)}}));
  require_success(store_->flush_writes());
  for (int index = 0; index < 200; ++index) {
    write_version(
        2, pack_mutations({{MutationType::clear_range, fmt::format("k{:03}/", index), fmt::format("k{:03}0", index)}}));
  }
  std::uint64_t read_bytes = 0;
  {
    const ScopedFileFaults recorder(options_.directory, [&](const FileCall& call) {
      if (call.function == "pread") read_bytes += call.size;
      return 0;
    });
    require_success(store_->flush_writes());
  }
  EXPECT_LT(read_bytes, 20 * kValueBytes);
}

}  // namespace
}  // namespace tillerkv
