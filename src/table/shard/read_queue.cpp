#include "table/shard/read_queue.h"

namespace tillerkv {
namespace {

// The limits of each class.
constexpr std::size_t kMaxReadCount = 65'536;
constexpr std::size_t kMaxRequestBytes = std::size_t{32} << 20;
// While both classes wait, one read in this many starts a transaction.
constexpr std::uint64_t kTransactionStartInterval = 5;
constexpr std::size_t kBulkClassIndex = 2;
constexpr int kMinBulkRangeCount = 4;
// A scan of an actor's rows takes about as long as this many other reads.
constexpr int kReadsPerRange = 2;

std::size_t get_class_index(const proto::ReadRequest& request) {
  return request.ranges_size() >= kMinBulkRangeCount ? kBulkClassIndex : request.starts_transaction();
}

}  // namespace

bool ReadQueue::has_room(const proto::ReadRequest& request) const {
  const PriorityClass& target = classes_[get_class_index(request)];
  return target.reads.size() < kMaxReadCount && target.request_bytes < kMaxRequestBytes;
}

void ReadQueue::push_read(Read read) {
  PriorityClass& target = classes_[get_class_index(read.request)];
  target.request_bytes += read.request_bytes;
  target.reads.push_back(std::move(read));
}

ReadQueue::Read ReadQueue::pop_read(Instant now) {
  PriorityClass& source = select_class(now);
  Read read = std::move(source.reads.front());
  source.reads.pop_front();
  source.request_bytes -= read.request_bytes;
  return read;
}

ReadQueue::PriorityClass& ReadQueue::select_class(Instant now) {
  for (PriorityClass& candidate : classes_) {
    if (!candidate.reads.empty() && candidate.reads.front().deadline <= now) return candidate;
  }
  PriorityClass& bulk = classes_[kBulkClassIndex];
  const bool has_small_reads = !classes_[0].reads.empty() || !classes_[1].reads.empty();
  if (!bulk.reads.empty() && (reads_before_bulk_count_ == 0 || !has_small_reads)) {
    reads_before_bulk_count_ = kReadsPerRange * bulk.reads.front().request.ranges_size();
    return bulk;
  }
  if (reads_before_bulk_count_ > 0) --reads_before_bulk_count_;
  const bool starts_transaction = ++selection_count_ % kTransactionStartInterval == 0;
  return classes_[starts_transaction].reads.empty() ? classes_[!starts_transaction] : classes_[starts_transaction];
}

}  // namespace tillerkv
