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

}  // namespace
}  // namespace tillerkv
