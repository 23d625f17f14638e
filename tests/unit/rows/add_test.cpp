#include "tests/unit/rows/row_store_fixture.h"
#include "tillerkv/limits.h"

namespace tillerkv {
namespace {

using AddTest = RowStoreTest;

// A copy of the value for each add would take 100 GB.
TEST_F(AddTest, CopiesLargeValueOncePerTransaction) {
  const std::string suffix(kMaxValueBytes - sizeof(std::int64_t), 's');
  reopen_store();
  write_version(1, pack_mutations({{MutationType::set, "counter", encode_number(5) + suffix}}));
  std::string mutations;
  for (std::size_t index = 0; index < kMaxMutationCount; ++index) {
    append_mutation(mutations, {MutationType::add, "counter", encode_number(1)});
  }
  write_version(2, mutations);
  write_version(3, pack_mutations({{MutationType::truncating_add, "counter", encode_number(1)}}));
  EXPECT_TRUE(read_value(*store_, "counter", 1) == encode_number(5) + suffix);
  EXPECT_TRUE(read_value(*store_, "counter", 2) == encode_number(5 + kMaxMutationCount) + suffix);
  EXPECT_EQ(read_value(*store_, "counter", 3), encode_number(6 + kMaxMutationCount));
}

std::string make_key(int index) { return fmt::format("counter/{:03}", index); }

// The flushes may write the sums, but not the rest of the values again.
TEST_F(AddTest, StoresNoCopyOfFlushedOrBufferedLargeValues) {
  constexpr int kKeyCount = 20;
  constexpr Version kLastVersion = 300;
  const std::string suffix(kMaxValueBytes - sizeof(std::int64_t), 's');
  reopen_store();
  std::string adds;
  for (int index = 0; index < kKeyCount; ++index) {
    if (index == kKeyCount - 1) require_success(store_->flush_writes());
    write_version(1, pack_mutations({{MutationType::set, make_key(index), encode_number(1) + suffix}}));
    append_mutation(adds, {MutationType::add, make_key(index), encode_number(1)});
  }
  for (Version version = 2; version <= kLastVersion; ++version) {
    write_version(version, adds);
    if (version % 100 == 0) require_success(store_->flush_writes());
  }
  EXPECT_LT(store_->get_statistics().written_bytes, (kKeyCount + 2) * kMaxValueBytes);

  reopen_store();
  for (const Version version : {Version{1}, Version{2}, Version{100}, Version{150}, kLastVersion}) {
    const std::string expected = encode_number(version) + suffix;
    EXPECT_TRUE(read_value(*store_, make_key(0), version) == expected) << version;
    const Rows rows = scan_range(*store_, {make_key(kKeyCount - 2), "d"}, version).rows;
    EXPECT_TRUE(rows == Rows({{make_key(kKeyCount - 2), expected}, {make_key(kKeyCount - 1), expected}})) << version;
  }
}

// A flush adds to the cached row while reads still see the delta in the buffer.
TEST_F(AddTest, CountsEachAddOnceDuringFlushes) {
  reopen_store();
  std::atomic<Version> written_version = 0;
  const std::jthread reader([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested() && !HasFailure()) {
      const Version version = written_version;
      if (version == 0) continue;
      EXPECT_EQ(read_value(*store_, "counter", version), encode_number(version));
      EXPECT_EQ(scan_range(*store_, {"c", "d"}, version).rows, Rows({{"counter", encode_number(version)}}));
    }
  });
  for (Version version = 1; version <= 30; ++version) {
    write_version(version, pack_mutations({{MutationType::add, "counter", encode_number(1)}}));
    written_version = version;
    if (version % 2 == 0) require_success(store_->flush_writes());
  }
}

}  // namespace
}  // namespace tillerkv
