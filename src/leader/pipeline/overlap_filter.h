#pragma once

#include <cstdint>
#include <vector>

#include "leader/conflict/key_hash.h"

namespace tillerkv {

// Proves for most ranges that they overlap none of a changing set of narrow ranges, without a search. Two ranges can
// overlap only if the prefix that all keys of one share starts with that of the other, so it counts prefix hashes.
class OverlapFilter {
 public:
  void add_range(const ReadRange& range) { update_counts(range, 1); }
  // Requires that `range` was added.
  void remove_range(const ReadRange& range) { update_counts(range, -1); }

  bool may_overlap(const ReadRange& range) const {
    bool has_wider_range = false;
    const std::uint64_t hash = conflict::visit_shared_prefixes(range, [&](std::uint64_t shorter_hash) {
      has_wider_range |= slots_[shorter_hash % kSlotCount].equal_count > 0;
    });
    const Slot& slot = slots_[hash % kSlotCount];
    return has_wider_range || slot.equal_count > 0 || slot.longer_count > 0;
  }

 private:
  static constexpr std::size_t kSlotCount = 8192;

  // Counts the added ranges whose shared prefix equals this prefix, and those whose shared prefix extends it.
  struct Slot {
    std::int32_t equal_count = 0;
    std::int32_t longer_count = 0;
  };

  void update_counts(const ReadRange& range, int delta) {
    const std::uint64_t hash = conflict::visit_shared_prefixes(
        range, [&](std::uint64_t shorter_hash) { slots_[shorter_hash % kSlotCount].longer_count += delta; });
    slots_[hash % kSlotCount].equal_count += delta;
  }

  std::vector<Slot> slots_{kSlotCount};
};

}  // namespace tillerkv
