#pragma once

#include <optional>
#include <span>
#include <vector>

#include "leader/conflict/hashed_keys.h"
#include "leader/conflict/unsorted_run.h"

namespace tillerkv::conflict {

// The newest writes, in a ring of segments in version order. A hash table links each write to the previous one with
// the same hash, for its key and for its first 8, 16 and 24 bytes. A search follows one such chain back to the
// snapshot: that of the key, or that of a prefix that all keys of the range share. Nothing is ever removed from the
// table.
class RecentWrites {
 public:
  // Numbers the entries of the ring consecutively, without wrapping.
  using Sequence = std::uint64_t;

  static constexpr std::size_t kMinCapacity = 1024;
  static constexpr std::size_t kMaxCapacity = std::size_t{1} << 18;
  static constexpr std::size_t kBytesPerEntry = 72;

  // The size of `buffer` is kBytesPerEntry times a power of two within the limits above.
  // The ring will get every write after `last_version`.
  RecentWrites(Buffer buffer, Version last_version);

  bool has_space(std::size_t key_size, Version version) const {
    return is_segment_empty() ||
           (next_sequence_ - segment_sequence_ < segment_size_ && next_key_offset_ + key_size <= key_offset_limit_ &&
            version - get_entry(segment_sequence_).version <= kMaxRunSpan);
  }
  // Let the cache misses of several calls to add_write and to search_chain overlap. `hash` is from hash_range.
  void prefetch_slots(const HashedWrite& write) const {
    prefetch_slot(write.hash);
    for (const std::uint32_t hash : write.get_prefix_hashes()) prefetch_slot(hash);
  }
  void prefetch_slot(std::uint64_t hash) const { __builtin_prefetch(&get_slot(hash)); }
  // Requires has_space. `write` is the result of hash_write for `key`.
  void add_write(std::string_view key, const HashedWrite& write, Version version);

  bool is_segment_empty() const { return next_sequence_ == segment_sequence_; }
  Sequence get_segment_sequence() const { return segment_sequence_; }
  // Requires: !is_segment_empty().
  UnsortedRun copy_segment() const;
  // Starts an empty segment, which replaces the oldest one if the ring is full.
  void start_segment();
  bool is_in_last_segment() const { return (segment_sequence_ + segment_size_) % capacity_ == 0; }

  // The ring holds every write after this version.
  Version get_floor() const { return floor_; }
  Sequence get_oldest_sequence() const { return oldest_sequence_; }
  // Returns the last version of the segment that ended about `entry_count` entries before the current one, or 0.
  Version get_earlier_version(std::size_t entry_count) const {
    return segment_versions_[(segment_sequence_ - entry_count - 1) % capacity_ / segment_size_];
  }
  // Returns a lower bound for the sequences of the ring's writes after `snapshot_version`.
  Sequence find_first_sequence(Version snapshot_version) const;
  // If false, no write from `first_sequence` on has `hash`, which is from hash_range.
  bool may_have_write(std::uint64_t hash, Sequence first_sequence) const {
    return get_slot(hash) - static_cast<Link>(first_sequence * kLinkCount) <
           (next_sequence_ - first_sequence) * kLinkCount;
  }
  // Searches the whole ring. Returns a version above `snapshot_version` at which a key of `range` was written, 0 if
  // there is none, or std::nullopt if the range has no chain or its chain is too long.
  std::optional<Version> search_chain(const ReadRange& range, Version snapshot_version, Sequence first_sequence,
                                      Work& work) const;
  // Searches only the current segment, for any range.
  Version scan_segment(const ReadRange& range, Version snapshot_version, Sequence first_sequence, Work& work) const;

  std::size_t get_capacity() const { return capacity_; }

 private:
  // The low bits of sequence * kLinkCount + i. It refers to a write, and to its link i, which continues the chain.
  using Link = std::uint32_t;
  static constexpr std::size_t kLinkCount = kMaxPrefixWords + 1;
  static_assert(std::has_single_bit(kLinkCount));

  struct Entry {
    Version version;
    std::uint32_t key_offset;
    std::uint16_t key_size;
    std::uint16_t key_tag;  // The top bits of the hash of the key. A mismatch avoids the load of the key.
    // Link 0 is for the whole key, and link i for its first i words.
    std::array<Link, kLinkCount> links;
  };

  const Entry& get_entry(Sequence sequence) const { return entries_[sequence & (capacity_ - 1)]; }
  std::string_view get_key(const Entry& entry) const { return {keys_ + entry.key_offset, entry.key_size}; }
  Link& get_slot(std::uint64_t hash) const { return slots_[hash & (slots_.size() - 1)]; }
  std::uint32_t& get_version_slot(Version version) const {
    return version_slots_[version & (version_slots_.size() - 1)];
  }

  std::size_t capacity_;
  std::size_t segment_size_;
  Buffer buffer_;
  Entry* entries_;
  // The start of each chain.
  std::span<Link> slots_;
  // For the latest versions: the low bits of the first sequence after that version.
  std::span<std::uint32_t> version_slots_;
  char* keys_;

  Sequence oldest_sequence_;
  Sequence segment_sequence_;
  Sequence next_sequence_;
  std::size_t next_key_offset_ = 0;
  std::size_t key_offset_limit_ = 0;
  Version floor_;
  Version last_version_;
  // The last version of each finished segment, by its index in the ring.
  std::vector<Version> segment_versions_;
};

}  // namespace tillerkv::conflict
