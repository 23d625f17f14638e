#include "table/rows/buffer/arena.h"

#include <sys/mman.h>

#include <algorithm>

#include "common/logging.h"

namespace tillerkv {
namespace {

constexpr std::size_t kMappingBytes = std::size_t{32} << 20;

}  // namespace

MappingPool::~MappingPool() {
  for (const std::span<char> mapping : spare_mappings_) munmap(mapping.data(), mapping.size());
}

std::span<char> MappingPool::acquire_mapping(std::size_t min_size) {
  const std::size_t size = std::max(min_size, kMappingBytes);
  if (const std::lock_guard lock(mutex_); size == kMappingBytes && !spare_mappings_.empty()) {
    const std::span<char> mapping = spare_mappings_.back();
    spare_mappings_.pop_back();
    return mapping;
  }
  void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  CHECK(memory != MAP_FAILED);
  madvise(memory, size, MADV_HUGEPAGE);
  return {static_cast<char*>(memory), size};
}

void MappingPool::release_mapping(std::span<char> mapping) {
  if (const std::lock_guard lock(mutex_);
      mapping.size() == kMappingBytes && spare_mappings_.size() * kMappingBytes < max_spare_bytes_) {
    spare_mappings_.push_back(mapping);
    return;
  }
  munmap(mapping.data(), mapping.size());
}

Arena::~Arena() {
  for (const std::span<char> mapping : mappings_) pool_.release_mapping(mapping);
}

}  // namespace tillerkv
