#pragma once

#include <bitset>
#include <cstdint>
#include <vector>

#include "leader/conflict/hashed_keys.h"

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
    const std::uint64_t hash = conflict::visit_shared_prefixes(
        range, [&](std::uint64_t shorter_hash) { has_wider_range |= shared_prefixes_.may_contain_hash(shorter_hash); });
    return has_wider_range || shared_prefixes_.may_contain_hash(hash) || shorter_prefixes_.may_contain_hash(hash);
  }

  // The same for the key of `write`.
  bool may_overlap(const conflict::HashedWrite& write) const {
    std::uint64_t hash = conflict::kInitialHash;
    bool has_range = shared_prefixes_.may_contain_hash(hash);
    for (const std::uint32_t prefix_hash : write.get_prefix_hashes()) {
      has_range |= shared_prefixes_.may_contain_hash(hash = prefix_hash);
    }
    return has_range || shorter_prefixes_.may_contain_hash(hash);
  }

  // The same for a read of a range that contains a key for which may_overlap is false.
  bool may_overlap(const conflict::HashedRead& read) const { return shorter_prefixes_.may_contain_hash(read.hash); }

 private:
  // A lookup reads only one bit for each counter, so that its memory stays in the first-level cache.
  class CountingFilter {
   public:
    void update_count(std::uint64_t hash, int delta) {
      const std::size_t index = hash % kSlotCount;
      counts_[index] += delta;
      is_positive_[index] = counts_[index] > 0;
    }
    bool may_contain_hash(std::uint64_t hash) const { return is_positive_[hash % kSlotCount]; }

   private:
    static constexpr std::size_t kSlotCount = 32768;

    std::bitset<kSlotCount> is_positive_;
    std::vector<std::int32_t> counts_ = std::vector<std::int32_t>(kSlotCount);
  };

  void update_counts(const ReadRange& range, int delta) {
    const std::uint64_t hash = conflict::visit_shared_prefixes(
        range, [&](std::uint64_t shorter_hash) { shorter_prefixes_.update_count(shorter_hash, delta); });
    shared_prefixes_.update_count(hash, delta);
  }

  CountingFilter shared_prefixes_;   // The longest shared prefix of each added range.
  CountingFilter shorter_prefixes_;  // The proper prefixes of those.
};

}  // namespace tillerkv
