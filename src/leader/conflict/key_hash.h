// Hashes one word at a time, so that the hashes of a key's prefixes are intermediate results of its own.
#pragma once

#include <optional>

#include "leader/conflict/key_words.h"
#include "protocol/operations.h"

namespace tillerkv::conflict {

inline constexpr std::size_t kWordBytes = 8;
inline constexpr std::size_t kMaxPrefixWords = 3;
inline constexpr std::uint64_t kInitialHash = 0x243f6a8885a308d3;

inline std::uint64_t extend_hash(std::uint64_t hash, std::uint64_t word) {
  const auto product = static_cast<unsigned __int128>(hash ^ word) * 0x9e3779b97f4a7c15;
  return static_cast<std::uint64_t>(product) ^ static_cast<std::uint64_t>(product >> 64);
}

// Calls `visit_prefix(word_count, hash)` for each of the first kMaxPrefixWords whole words, and returns the hash of the
// key.
template <typename Visitor>
std::uint64_t hash_key(std::string_view key, Visitor visit_prefix) {
  std::uint64_t hash = kInitialHash;
  std::uint64_t last_word = 0;
  if (key.size() >= kWordBytes) {
    for (std::size_t index = 0; index < key.size() / kWordBytes; ++index) {
      hash = extend_hash(hash, load_integer<std::uint64_t>(key.data() + index * kWordBytes));
      if (index < kMaxPrefixWords) visit_prefix(index + 1, hash);
    }
    last_word = load_integer<std::uint64_t>(key.end() - kWordBytes);
  } else {
    for (const char byte : key) last_word = (last_word << 8) | static_cast<unsigned char>(byte);
  }
  return extend_hash(hash + key.size(), last_word);
}

// Returns the hash of the first words, at most kMaxPrefixWords, that all keys of `range` share, after calling
// `visit_shorter_prefix(hash)` for each smaller number of words. No words have kInitialHash.
template <typename Visitor>
std::uint64_t visit_shared_prefixes(const ReadRange& range, Visitor visit_shorter_prefix) {
  const std::string_view end = range.end.empty() ? range.begin : range.end;
  const std::size_t word_count = std::min(kMaxPrefixWords, std::min(range.begin.size(), end.size()) / kWordBytes);
  std::uint64_t hash = kInitialHash;
  for (std::size_t offset = 0; offset < word_count * kWordBytes; offset += kWordBytes) {
    const auto word = load_integer<std::uint64_t>(range.begin.data() + offset);
    if (word != load_integer<std::uint64_t>(end.data() + offset)) break;
    visit_shorter_prefix(hash);
    hash = extend_hash(hash, word);
  }
  return hash;
}

// Returns a hash that hash_key computes for every key of `range`, as its result or for a prefix, if there is one.
inline std::optional<std::uint64_t> hash_range(const ReadRange& range) {
  if (range.end.empty()) return hash_key(range.begin, [](std::size_t, std::uint64_t) {});
  const std::uint64_t hash = visit_shared_prefixes(range, [](std::uint64_t) {});
  return hash == kInitialHash ? std::nullopt : std::optional(hash);
}

}  // namespace tillerkv::conflict
