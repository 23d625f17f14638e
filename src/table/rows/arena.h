#pragma once

#include <cstddef>
#include <span>
#include <vector>

namespace tillerkv {

// Allocates zeroed memory in huge pages and frees it all at once. Not thread-safe.
class Arena {
 public:
  Arena() = default;
  Arena(const Arena&) = delete;
  Arena& operator=(const Arena&) = delete;
  ~Arena();

  // The result is aligned to 8 bytes; the first one is aligned to a page.
  void* allocate_bytes(std::size_t size) {
    size = (size + 7) & ~std::size_t{7};
    if (size > unused_.size()) add_mapping(size);
    void* memory = unused_.data();
    unused_ = unused_.subspan(size);
    allocated_bytes_ += size;
    return memory;
  }

  template <typename T>
  std::span<T> allocate_array(std::size_t count) {
    return {static_cast<T*>(allocate_bytes(count * sizeof(T))), count};
  }

  std::size_t get_allocated_bytes() const { return allocated_bytes_; }

 private:
  void add_mapping(std::size_t min_size);

  std::vector<std::span<char>> mappings_;
  std::span<char> unused_;
  std::size_t allocated_bytes_ = 0;
};

}  // namespace tillerkv
