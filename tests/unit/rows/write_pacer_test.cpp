#include "table/rows/rocksdb/write_pacer.h"

#include <gtest/gtest.h>

#include <thread>
#include <vector>

#include "common/time.h"

namespace tillerkv {
namespace {

TEST(WritePacerTest, FollowsBufferedRateUnlessCompactionsAreBehind) {
  constexpr std::int64_t kMebibyte = 1 << 20;
  WritePacer::Clock::time_point now;
  WritePacer pacer(now);
  const auto get_rate_mib = [&] { return pacer.get_limiter()->GetBytesPerSecond() / kMebibyte; };
  pacer.record_buffered_bytes(200 * kMebibyte, now += 1s);
  EXPECT_EQ(get_rate_mib(), 600);
  pacer.record_buffered_bytes(20 * kMebibyte, now += 10s);
  EXPECT_EQ(get_rate_mib(), 100);

  pacer.set_compactions_behind(true);
  EXPECT_GT(get_rate_mib(), 10'000);
  pacer.set_compactions_behind(false);
  EXPECT_EQ(get_rate_mib(), 100);
  pacer.stop_pacing();
  pacer.set_compactions_behind(false);
  EXPECT_GT(get_rate_mib(), 10'000);
}

// With RocksDB's own limiter, a request whose predecessor was the last of its thread could wait for ever.
TEST(WritePacerTest, GrantsEveryConcurrentRequestAtItsRate) {
  const auto start_time = WritePacer::Clock::now();
  WritePacer pacer(start_time);
  rocksdb::RateLimiter& limiter = *pacer.get_limiter();
  for (int round = 0; round < 100; ++round) {
    std::vector<std::jthread> writers;
    for (const auto priority : {rocksdb::Env::IO_HIGH, rocksdb::Env::IO_LOW, rocksdb::Env::IO_LOW}) {
      writers.emplace_back([&, priority, round] {
        limiter.Request(limiter.GetSingleBurstBytes() / (1 + round % 3), priority, nullptr);
      });
    }
  }
  EXPECT_EQ(limiter.GetTotalRequests(), 300);
  const std::chrono::duration<double> duration = WritePacer::Clock::now() - start_time;
  EXPECT_LT(limiter.GetTotalBytesThrough() / duration.count(), 1.1 * limiter.GetBytesPerSecond());
}

}  // namespace
}  // namespace tillerkv
