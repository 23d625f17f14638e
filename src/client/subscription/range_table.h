#pragma once

#include <array>
#include <memory>
#include <optional>
#include <vector>

#include "client/subscription/range_state.h"

namespace tillerkv::client {

// Owns the ranges of a cache, in slots whose addresses never change. The low bits of an attempt's or a subscription's
// ID are its range's slot, so a lookup loads nothing but the range. Deferred work names a range by its attempt ID, and
// therefore needs no cancellation.
class RangeTable {
 public:
  // The difference between consecutive IDs of one slot, and the maximum number of ranges.
  static constexpr std::uint64_t kIdStep = std::uint64_t{1} << 28;

  // Requires that no range has these bounds.
  RangeState& add_range(KeyRange bounds, Version min_version);
  void remove_range(RangeState& range);
  // No ID is returned twice.
  std::uint64_t allocate_id(const RangeState& range) { return get_slot(range.attempt_id).last_id += kIdStep; }

  // These return null if there is no such range.
  RangeState* find_equal_range(const KeyRange& bounds) const;
  RangeState* find_range(AttemptId id) const {
    RangeState* range = find_slot_range(id);
    return range && range->attempt_id == id ? range : nullptr;
  }
  // The range that now has the slot of `id`.
  RangeState* find_slot_range(std::uint64_t id) const {
    return id % kIdStep < slot_count_ && get_slot(id).range ? &*get_slot(id).range : nullptr;
  }

  // Accepts any `id`.
  void prefetch_range(std::uint64_t id) const;
  std::uint32_t get_slot_count() const { return slot_count_; }

 private:
  static constexpr std::uint32_t kNoSlot = ~std::uint32_t{0};
  static constexpr std::size_t kSlotsPerChunk = 64;

  struct Slot {
    std::optional<RangeState> range;
    std::uint64_t last_id = 0;
  };
  // The hash table by bounds is apart from the slots, so that a search and a rehash load no range.
  struct Link {
    std::uint32_t hash;
    std::uint32_t next_slot;  // In the same bucket, or in the list of free slots.
  };

  Slot& get_slot(std::uint64_t id) const { return (*chunks_[id % kIdStep / kSlotsPerChunk])[id % kSlotsPerChunk]; }
  void add_free_slot();
  void link_slot(std::uint32_t slot);

  std::vector<std::unique_ptr<std::array<Slot, kSlotsPerChunk>>> chunks_;
  std::vector<Link> links_;                      // By slot.
  std::vector<std::uint32_t> buckets_{kNoSlot};  // The first slot of each. The size is a power of 2.
  std::uint32_t slot_count_ = 0;
  std::uint32_t free_slot_ = kNoSlot;
};

}  // namespace tillerkv::client
