#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <string_view>

namespace tillerkv {

inline std::size_t get_common_prefix_size(std::string_view left, std::string_view right) {
  return std::ranges::mismatch(left, right).in1 - left.begin();
}

// Returns the first bytes of `key` as big-endian words, padded with zeros. Unequal results order like their keys.
template <std::size_t kWordCount>
std::array<std::uint64_t, kWordCount> load_key_words(std::string_view key) {
  std::array<std::uint64_t, kWordCount> words{};
  key.copy(reinterpret_cast<char*>(words.data()), sizeof(words));
  for (std::uint64_t& word : words) word = std::byteswap(word);
  return words;
}

// An ordered index stores this in each entry, so that most comparisons do not load the key.
using KeyPrefix = std::array<std::uint64_t, 3>;

struct PrefixedKey {
  explicit PrefixedKey(std::string_view key) : prefix(load_key_words<3>(key)), key(key) {}
  std::string_view get_key() const { return key; }

  KeyPrefix prefix;
  std::string_view key;
};

// Orders objects that have `prefix` and `get_key()`.
struct PrefixedKeyOrder {
  using is_transparent = void;

  bool operator()(const auto& left, const auto& right) const {
    for (std::size_t index = 0; index < left.prefix.size(); ++index) {
      if (left.prefix[index] != right.prefix[index]) return left.prefix[index] < right.prefix[index];
    }
    return left.get_key() < right.get_key();
  }
};

}  // namespace tillerkv
