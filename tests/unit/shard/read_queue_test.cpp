#include "table/shard/read_queue.h"

#include <gmock/gmock.h>

namespace tillerkv {
namespace {

const Instant kNow = Instant() + 1s;

ReadQueue::Read make_read(std::uint64_t id, bool starts_transaction, Instant deadline = Instant::max()) {
  ReadQueue::Read read{.deadline = deadline, .request_bytes = 1};
  read.request.set_id(id);
  read.request.set_starts_transaction(starts_transaction);
  return read;
}

std::vector<std::uint64_t> pop_ids(ReadQueue& queue) {
  std::vector<std::uint64_t> ids;
  while (!queue.is_empty()) ids.push_back(queue.pop_read(kNow).request.id());
  return ids;
}

TEST(ReadQueueTest, PrefersOtherReadsWithoutStarvingTransactionStarts) {
  ReadQueue queue;
  for (const int id : {11, 12, 13}) queue.push_read(make_read(id, true));
  for (const int id : {1, 2, 3, 4, 5}) queue.push_read(make_read(id, false));
  EXPECT_THAT(pop_ids(queue), testing::ElementsAre(1, 2, 3, 4, 11, 5, 12, 13));
}

TEST(ReadQueueTest, BulkReadsStarveNoOtherReadsAndAreNotStarved) {
  ReadQueue queue;
  for (const int id : {21, 22, 23}) {
    ReadQueue::Read read = make_read(id, false);
    for (int count = 0; count < 4; ++count) read.request.add_ranges();
    queue.push_read(std::move(read));
  }
  for (int id = 1; id <= 10; ++id) queue.push_read(make_read(id, true));
  EXPECT_THAT(pop_ids(queue), testing::ElementsAre(21, 1, 2, 3, 4, 5, 6, 7, 8, 22, 9, 10, 23));
}

TEST(ReadQueueTest, ReturnsExpiredReadsFirst) {
  ReadQueue queue;
  queue.push_read(make_read(1, false));
  for (const int id : {11, 12}) queue.push_read(make_read(id, true, kNow));
  EXPECT_THAT(pop_ids(queue), testing::ElementsAre(11, 12, 1));
}

TEST(ReadQueueTest, BoundsEachClassSeparately) {
  ReadQueue queue;
  ReadQueue::Read large_read = make_read(11, true);
  large_read.request_bytes = std::size_t{32} << 20;
  queue.push_read(large_read);
  EXPECT_FALSE(queue.has_room(large_read.request));
  EXPECT_TRUE(queue.has_room(make_read(1, false).request));
  queue.pop_read(kNow);
  EXPECT_TRUE(queue.has_room(large_read.request));
}

}  // namespace
}  // namespace tillerkv
