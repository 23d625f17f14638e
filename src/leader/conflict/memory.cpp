#include "leader/conflict/memory.h"

#include <sys/mman.h>

#include <algorithm>

#include "common/cache_line.h"
#include "common/logging.h"

namespace tillerkv::conflict {
namespace {

constexpr std::size_t kHugePageBytes = std::size_t{2} << 20;
constexpr std::size_t kMaxBufferBytes = std::size_t{8} << 20;

}  // namespace

Buffer::Buffer(std::size_t size) : size_(size) {
  const std::size_t alignment = size >= kHugePageBytes ? kHugePageBytes : kCacheLineBytes;
  size = (size + alignment - 1) / alignment * alignment;
  data_.reset(static_cast<char*>(std::aligned_alloc(alignment, size)));
  CHECK(data_ != nullptr);
  if (alignment != kHugePageBytes) return;
  // A kernel may refuse either advice, and the default launch policy may start no thread. That costs only speed.
  ::madvise(data_.get(), size, MADV_HUGEPAGE);
  population_ = std::async([data = data_.get(), size] {
    // Each call blocks the process's mmap calls.
    for (std::size_t offset = 0; offset < size; offset += kHugePageBytes) {
      ::madvise(data + offset, kHugePageBytes, MADV_POPULATE_WRITE);
    }
  });
}

char* PagePool::acquire_page() {
  const std::scoped_lock lock(mutex_);
  if (free_pages_.empty()) {
    if (buffers_.empty()) buffers_.emplace_back(kPageBytes);
    const std::size_t added_count = buffers_.back().get_size() / kPageBytes;
    char* data = buffers_.back().get_data();
    buffers_.emplace_back(std::min(2 * added_count * kPageBytes, kMaxBufferBytes));
    for (std::size_t index = added_count; index-- > 0;) free_pages_.push_back(data + index * kPageBytes);
  }
  char* page = free_pages_.back();
  free_pages_.pop_back();
  return page;
}

void PagePool::release_page(char* page) {
  const std::scoped_lock lock(mutex_);
  free_pages_.push_back(page);
}

}  // namespace tillerkv::conflict
