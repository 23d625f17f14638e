// The hashes of a request's keys. An I/O thread computes them, so that the thread that decides parses no list.
#pragma once

#include <array>
#include <span>
#include <utility>
#include <vector>

#include "leader/conflict/key_hash.h"

namespace tillerkv::conflict {

struct HashedRead {
  std::uint64_t hash = 0;    // From hash_range; kInitialHash if the range has none.
  std::uint32_t offset = 0;  // Of the read, in the packed reads of its group.
  bool is_range = false;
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

// Appends the hashes of one group of packed `reads`.
inline void hash_reads(std::string_view reads, std::vector<HashedRead>& hashes) {
  for (ByteReader reader(reads); !reader.is_at_end();) {
    const auto offset = static_cast<std::uint32_t>(reads.size() - reader.get_remaining().size());
    const ReadRange range{reader.read_string(), reader.read_string()};
    hashes.push_back({hash_range(range).value_or(kInitialHash), offset, !range.end.empty()});
  }
}

// Replaces `hashes` by those of the packed `mutations`, which have less than 64 KiB. The result is empty if one of them
// clears a range or has a versionstamp.
inline void hash_writes(std::string_view mutations, std::vector<HashedWrite>& hashes) {
  hashes.clear();
  bool has_only_keys = true;
  visit_mutations(mutations, [&](const Mutation& mutation) {
    has_only_keys &=
        mutation.type != MutationType::clear_range && mutation.type != MutationType::set_versionstamped_key;
    hashes.push_back(hash_write(mutation.key, static_cast<std::uint16_t>(mutation.key.data() - mutations.data())));
  });
  if (!has_only_keys) hashes.clear();
}

// Removes the reads of the first group from `reads`, and returns them.
inline std::span<const HashedRead> take_read_group(std::span<const HashedRead>& reads) {
  std::size_t count = std::min<std::size_t>(1, reads.size());
  while (count < reads.size() && reads[count].offset != 0) ++count;
  return std::exchange(reads, reads.subspan(count)).first(count);
}

}  // namespace tillerkv::conflict
