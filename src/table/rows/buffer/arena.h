#pragma once

#include <cstddef>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

namespace tillerkv {

// Maps memory in huge pages, and keeps up to `max_spare_bytes` for reuse, which avoids page faults. Thread-safe.
class MappingPool {
 public:
  explicit MappingPool(std::size_t max_spare_bytes) : max_spare_bytes_(max_spare_bytes) {}
  ~MappingPool();

  std::span<char> acquire_mapping(std::size_t min_size);
  void release_mapping(std::span<char> mapping);

 private:
  const std::size_t max_spare_bytes_;
  std::mutex mutex_;
  std::vector<std::span<char>> spare_mappings_;
};

// Allocates from a pool, which must outlive it, and frees everything at once. Not thread-safe.
class Arena {
 public:
  explicit Arena(MappingPool& pool) : pool_(pool) {}
  Arena(const Arena&) = delete;
  Arena& operator=(const Arena&) = delete;
  ~Arena();

  // The result is aligned to 8 bytes; the first one is aligned to a page.
  void* allocate_bytes(std::size_t size) {
    size = (size + 7) & ~std::size_t{7};
    if (size > unused_.size()) unused_ = mappings_.emplace_back(pool_.acquire_mapping(size));
    void* memory = unused_.data();
    const std::size_t end_offset = std::min(kPrefetchDistance + std::min(size, kPrefetchDistance), unused_.size());
    for (std::size_t offset = kPrefetchDistance; offset < end_offset; offset += 64) {
      __builtin_prefetch(&unused_[offset], /*is_write=*/1);
    }
    unused_ = unused_.subspan(size);
    allocated_bytes_ += size;
    return memory;
  }

  template <typename T>
  std::span<T> allocate_array(std::size_t count) {
    const std::span<T> array(static_cast<T*>(allocate_bytes(count * sizeof(T))), count);
    std::ranges::uninitialized_value_construct(array);
    return array;
  }

  std::size_t get_allocated_bytes() const { return allocated_bytes_; }

 private:
  static constexpr std::size_t kPrefetchDistance = 2048;

  MappingPool& pool_;
  std::vector<std::span<char>> mappings_;
  std::span<char> unused_;
  std::size_t allocated_bytes_ = 0;
};

}  // namespace tillerkv
