#include "node/admission_queue.h"

#include <gtest/gtest.h>

namespace tillerkv {
namespace {

TEST(AdmissionQueueTest, StaleReadYieldsToNewerReadsAndExpiresAtItsDeadline) {
  constexpr ChannelId kStaleChannelId = 1;
  constexpr ChannelId kFreshChannelId = 2;
  proto::ReadRequest request;
  request.set_timeout_ms(2000);
  const Instant start_time;
  AdmissionQueue queue;
  queue.push_read(kStaleChannelId, request, start_time);
  for (Instant now = start_time + 500ms; now < start_time + 2s; now += 100ms) {
    queue.push_read(kFreshChannelId, request, now);
    EXPECT_FALSE(queue.pop_expired_read(now));
    const auto read = queue.pop_admitted_read(now, [](Duration) { return true; });
    EXPECT_EQ(read.value_or(AdmissionQueue::Read()).channel_id, kFreshChannelId);
  }
  EXPECT_EQ(queue.pop_expired_read(start_time + 2s).value_or(AdmissionQueue::Read()).channel_id, kStaleChannelId);
  EXPECT_EQ(queue.get_byte_count(), 0);
}

TEST(AdmissionQueueTest, FullQueueDisplacesNewestReadOfOtherConnection) {
  AdmissionQueue queue;
  proto::ReadRequest request;
  for (request.set_id(1); queue.push_read(1, request, Instant()).empty();) request.set_id(request.id() + 1);
  const std::vector<AdmissionQueue::Read> excess_reads = queue.push_read(2, request, Instant());
  ASSERT_EQ(excess_reads.size(), 1);
  EXPECT_EQ(excess_reads[0].channel_id, 1);
  EXPECT_EQ(excess_reads[0].request.id(), request.id() - 1);
}

}  // namespace
}  // namespace tillerkv
