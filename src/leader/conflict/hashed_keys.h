// The hashes of a request's keys. An I/O thread computes them, so that the thread that decides parses no list.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "leader/conflict/key_hash.h"
#include "tillerkv/error.h"

namespace tillerkv::conflict {

// A longer list is parsed by the conflict index, which can divide that work into steps.
inline constexpr std::size_t kMaxHashedCount = 32;
inline constexpr std::size_t kMaxHashedBytes = 4096;

struct HashedRead {
  std::uint64_t hash = 0;  // From hash_range; kInitialHash if the range has none.
  Version snapshot_version = 0;
};

// The write of a single key.
struct HashedWrite {
  std::span<const std::uint32_t> get_prefix_hashes() const {
    return {prefix_hashes.data(), std::min(kMaxPrefixWords, key_size / kWordBytes)};
  }

  std::uint64_t hash = 0;
  std::array<std::uint32_t, kMaxPrefixWords> prefix_hashes{};  // Their low bits.
  std::uint16_t key_offset = 0;                                // In the packed mutations.
  std::uint16_t key_size = 0;
};

inline HashedWrite hash_write(std::string_view key, std::uint16_t key_offset = 0) {
  HashedWrite write{.key_offset = key_offset, .key_size = static_cast<std::uint16_t>(key.size())};
  write.hash = hash_key(key, [&](std::size_t word_count, std::uint64_t hash) {
    write.prefix_hashes[word_count - 1] = static_cast<std::uint32_t>(hash);
  });
  return write;
}

// Appends the hashes of the packed `reads`.
inline void hash_reads(std::string_view reads, Version snapshot_version, std::vector<HashedRead>& hashes) {
  visit_read_ranges(reads, [&](const ReadRange& range) {
    hashes.push_back({hash_range(range).value_or(kInitialHash), snapshot_version});
  });
}

// Replaces `hashes` by those of the packed `mutations`. The result is empty if they exceed the limits above, clear a
// range or have a versionstamp.
inline void hash_writes(std::string_view mutations, std::vector<HashedWrite>& hashes) {
  hashes.clear();
  if (mutations.size() > kMaxHashedBytes) return;
  bool has_only_keys = true;
  visit_mutations(mutations, [&](const Mutation& mutation) {
    has_only_keys &=
        mutation.type != MutationType::clear_range && mutation.type != MutationType::set_versionstamped_key;
    hashes.push_back(hash_write(mutation.key, static_cast<std::uint16_t>(mutation.key.data() - mutations.data())));
  });
  if (!has_only_keys || hashes.size() > kMaxHashedCount) hashes.clear();
}

}  // namespace tillerkv::conflict
