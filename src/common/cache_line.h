#pragma once

#include <cstddef>

namespace tillerkv {

inline constexpr std::size_t kCacheLineBytes = 64;

// Starts to load the bytes into this core's cache.
inline void prefetch_bytes(const void* data, std::size_t size) {
  const char* bytes = static_cast<const char*>(data);
  for (std::size_t offset = 0; offset < size; offset += kCacheLineBytes) __builtin_prefetch(bytes + offset);
  if (size > 0) __builtin_prefetch(bytes + size - 1);
}

}  // namespace tillerkv
