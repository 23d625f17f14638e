#include "client/subscription/range_table.h"

#include "common/cache_line.h"
#include "common/logging.h"

namespace tillerkv::client {
namespace {

std::uint32_t hash_bounds(const KeyRange& bounds) {
  const std::hash<std::string> hash_key;
  return static_cast<std::uint32_t>(hash_key(bounds.begin) * 31 + hash_key(bounds.end));
}

}  // namespace

RangeState& RangeTable::add_range(KeyRange bounds, Version min_version) {
  if (free_slot_ == kNoSlot) add_free_slot();
  const std::uint32_t index = std::exchange(free_slot_, links_[free_slot_].next_slot);
  links_[index].hash = hash_bounds(bounds);
  link_slot(index);
  Slot& slot = get_slot(index);
  slot.range.emplace(std::move(bounds), min_version).attempt_id = slot.last_id += kIdStep;
  return *slot.range;
}

// Every slot is in use.
void RangeTable::add_free_slot() {
  CHECK_LT(slot_count_, kIdStep);
  if (slot_count_ == buckets_.size()) {
    buckets_.assign(2 * buckets_.size(), kNoSlot);
    for (std::uint32_t slot = 0; slot < slot_count_; ++slot) link_slot(slot);
  }
  if (slot_count_ % kSlotsPerChunk == 0) chunks_.push_back(std::make_unique<std::array<Slot, kSlotsPerChunk>>());
  links_.push_back({.hash = 0, .next_slot = kNoSlot});
  free_slot_ = slot_count_++;
  get_slot(free_slot_).last_id = free_slot_;
}

void RangeTable::link_slot(std::uint32_t slot) {
  links_[slot].next_slot = std::exchange(buckets_[links_[slot].hash & (buckets_.size() - 1)], slot);
}

void RangeTable::remove_range(RangeState& range) {
  const auto index = static_cast<std::uint32_t>(range.attempt_id % kIdStep);
  std::uint32_t* link = &buckets_[links_[index].hash & (buckets_.size() - 1)];
  while (*link != index) link = &links_[*link].next_slot;
  *link = std::exchange(links_[index].next_slot, std::exchange(free_slot_, index));
  get_slot(index).range.reset();
}

RangeState* RangeTable::find_equal_range(const KeyRange& bounds) const {
  const std::uint32_t hash = hash_bounds(bounds);
  for (std::uint32_t slot = buckets_[hash & (buckets_.size() - 1)]; slot != kNoSlot; slot = links_[slot].next_slot) {
    if (links_[slot].hash == hash && find_slot_range(slot)->bounds == bounds) return find_slot_range(slot);
  }
  return nullptr;
}

void RangeTable::prefetch_range(std::uint64_t id) const {
  if (id % kIdStep < slot_count_) prefetch_bytes(&get_slot(id), sizeof(Slot));
}

}  // namespace tillerkv::client
