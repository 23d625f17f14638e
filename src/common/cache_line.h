#pragma once

#include <cstddef>

namespace tillerkv {

inline constexpr std::size_t kCacheLineBytes = 64;

// Starts to load the bytes into this core's cache. It may omit the last line of an unaligned range.
inline void prefetch_bytes(const void* data, std::size_t size) {
  for (std::size_t offset = 0; offset < size; offset += kCacheLineBytes) {
    __builtin_prefetch(static_cast<const char*>(data) + offset);
  }
}

}  // namespace tillerkv
