#include "leader/conflict/write_filter.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <vector>

#include "leader/conflict/key_hash.h"

namespace tillerkv::conflict {
namespace {

constexpr Version kVersionsPerPeriod = 256;
constexpr std::size_t kInitializationStepBytes = std::size_t{512} << 10;
constexpr std::size_t kPrefetchDistance = 16;

// Within a block of 32 cells. The low bits of `hash` select the block.
std::array<std::size_t, 3> get_cell_indexes(std::uint64_t hash) {
  return {hash >> 59, (hash >> 54) & 31, (hash >> 49) & 31};
}

}  // namespace

std::size_t WriteFilter::queue_segment(std::shared_ptr<const UnsortedRun> segment, std::uint64_t end_sequence) {
  last_version_ = segment->get_max_version();
  const std::scoped_lock lock(queue_mutex_);
  queue_.push_back({std::move(segment), end_sequence});
  return queue_.size();
}

bool WriteFilter::add_queued_segment() {
  const std::scoped_lock addition_lock(addition_mutex_);
  QueuedSegment next;
  {
    const std::scoped_lock queue_lock(queue_mutex_);
    if (queue_.empty()) return false;
    next = std::move(queue_.front());
    queue_.pop_front();
  }
  add_writes(*next.segment);
  end_sequence_.store(next.end_sequence, std::memory_order_release);
  return true;
}

void WriteFilter::add_writes(const UnsortedRun& segment) {
  if (initialized_bytes_ < buffer_.get_size()) {
    const std::size_t byte_count = std::min(kInitializationStepBytes, buffer_.get_size());
    std::memset(buffer_.get_data() + initialized_bytes_, 0, byte_count);
    initialized_bytes_ += byte_count;
    if (initialized_bytes_ == buffer_.get_size()) floor_.store(segment.get_max_version(), std::memory_order_release);
    return;
  }
  std::vector<std::pair<std::uint64_t, Cell>> updates;
  updates.reserve(segment.writes.size() * (kMaxPrefixWords + 1));
  for (const auto& write : segment.writes) {
    const auto add_update = [&](std::size_t /*word_count*/, std::uint64_t hash) {
      updates.emplace_back(hash, static_cast<Cell>(write.version / kVersionsPerPeriod));
    };
    add_update(0, hash_key(write.suffix, add_update));
  }
  for (std::size_t index = 0; index < updates.size(); ++index) {
    if (index + kPrefetchDistance < updates.size()) prefetch_block(updates[index + kPrefetchDistance].first);
    const auto [hash, period] = updates[index];
    for (const std::size_t cell_index : get_cell_indexes(hash)) {
      std::atomic_ref(get_block(hash)[cell_index]).store(period, std::memory_order_relaxed);
    }
  }
}

bool WriteFilter::may_have_write(std::uint64_t hash, Version snapshot_version) const {
  if (snapshot_version < floor_.load(std::memory_order_acquire)) return true;
  if (snapshot_version >= last_version_) return false;
  const Version last_period = last_version_ / kVersionsPerPeriod;
  const Version snapshot_age = last_period - snapshot_version / kVersionsPerPeriod;
  Cell* block = get_block(hash);
  return std::ranges::all_of(get_cell_indexes(hash), [&](std::size_t cell_index) {
    return static_cast<Cell>(last_period - std::atomic_ref(block[cell_index]).load(std::memory_order_relaxed)) <=
           snapshot_age;
  });
}

}  // namespace tillerkv::conflict
