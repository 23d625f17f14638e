#include "table/rows/rocksdb/write_pacer.h"

#include <gtest/gtest.h>

#include "common/time.h"

namespace tillerkv {
namespace {

TEST(WritePacerTest, FollowsBufferedRateUnlessMergesAreBehind) {
  constexpr std::int64_t kMebibyte = 1 << 20;
  WritePacer::Clock::time_point now;
  WritePacer pacer(now);
  const auto get_rate_mib = [&] { return pacer.get_limiter()->GetBytesPerSecond() / kMebibyte; };
  pacer.record_buffered_bytes(200 * kMebibyte, now += 1s);
  EXPECT_EQ(get_rate_mib(), 600);
  pacer.record_buffered_bytes(20 * kMebibyte, now += 10s);
  EXPECT_EQ(get_rate_mib(), 100);

  pacer.set_merges_behind(true);
  EXPECT_GT(get_rate_mib(), 10'000);
  pacer.set_merges_behind(false);
  EXPECT_EQ(get_rate_mib(), 100);
  pacer.stop_pacing();
  pacer.set_merges_behind(false);
  EXPECT_GT(get_rate_mib(), 10'000);
}

}  // namespace
}  // namespace tillerkv
