// Key operations on 8 bytes at a time, for keys in the index's own storage.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <string_view>

namespace tillerkv::conflict {

// The index's buffers can be read and written this far beyond the end of a key.
inline constexpr std::size_t kKeyPaddingBytes = 32;
// Exceeds the length of every valid key and range bound.
inline constexpr std::size_t kMaxIndexedKeyBytes = 16'000;

template <typename Integer>
Integer load_integer(const char* address) {
  Integer value;
  std::memcpy(&value, address, sizeof(value));
  return value;
}

// Copies between padded buffers, and may overwrite the target's padding.
inline void copy_padded(char* target, const char* source, std::size_t size) {
  std::memcpy(target, source, kKeyPaddingBytes);
  if (size > kKeyPaddingBytes) [[unlikely]] {
    std::memcpy(target, source, size);
  }
}

// Returns the length of the common prefix of two padded keys.
inline std::size_t count_shared_bytes(std::string_view left, std::string_view right) {
  const std::size_t size = std::min(left.size(), right.size());
  for (std::size_t offset = 0; offset < size; offset += 8) {
    const std::uint64_t difference =
        load_integer<std::uint64_t>(left.data() + offset) ^ load_integer<std::uint64_t>(right.data() + offset);
    if (difference != 0) return std::min(size, offset + std::countr_zero(difference) / 8);
  }
  return size;
}

}  // namespace tillerkv::conflict
