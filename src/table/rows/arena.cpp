#include "table/rows/arena.h"

#include <sys/mman.h>

#include <algorithm>

#include "common/logging.h"

namespace tillerkv {

Arena::~Arena() {
  for (const std::span<char> mapping : mappings_) munmap(mapping.data(), mapping.size());
}

void Arena::add_mapping(std::size_t min_size) {
  constexpr std::size_t kMappingBytes = std::size_t{64} << 20;
  const std::size_t size = std::max(min_size, kMappingBytes);
  void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  CHECK(memory != MAP_FAILED);
  madvise(memory, size, MADV_HUGEPAGE);
  unused_ = mappings_.emplace_back(static_cast<char*>(memory), size);
}

}  // namespace tillerkv
