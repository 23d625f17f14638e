#include "leader/conflict/write_filter.h"

#include <gtest/gtest.h>

#include "leader/conflict/key_hash.h"

namespace tillerkv::conflict {
namespace {

void add_write(WriteFilter& filter, std::string_view key, Version version) {
  filter.queue_segment(std::make_shared<UnsortedRun>(UnsortedRun{.writes = {{0, key, version}}}), version);
  filter.add_queued_segment();
}

bool may_have_write(const WriteFilter& filter, std::string_view key, Version snapshot_version) {
  return filter.may_have_write(*hash_range({key, ""}), snapshot_version);
}

TEST(WriteFilterTest, ExcludesNothingBeforeItsInitialization) {
  WriteFilter filter(4096);
  add_write(filter, "early", 1000);
  add_write(filter, "late", 5000);

  EXPECT_TRUE(may_have_write(filter, "early", 999));
  EXPECT_FALSE(may_have_write(filter, "early", 1000));
  EXPECT_TRUE(may_have_write(filter, "late", 4999));
}

TEST(WriteFilterTest, RetainsWriteWhenPeriodsWrapAround) {
  for (int exponent = 13; exponent < 40; ++exponent) {
    const Version boundary = Version{1} << exponent;
    WriteFilter filter(4096);
    add_write(filter, "first", 1);
    add_write(filter, "key", boundary + 10);
    for (const Version last_version : {boundary + 10, 2 * boundary - 300, 2 * boundary, 2 * boundary + 300}) {
      add_write(filter, "other", last_version);
      for (const Version snapshot_version : {Version{1}, boundary - 1000, boundary + 9}) {
        EXPECT_TRUE(may_have_write(filter, "key", snapshot_version)) << last_version << " " << snapshot_version;
      }
    }
  }
}

}  // namespace
}  // namespace tillerkv::conflict
