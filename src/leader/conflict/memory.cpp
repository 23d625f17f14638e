#include "leader/conflict/memory.h"

#include <sys/mman.h>

#include <algorithm>

#include "common/logging.h"

namespace tillerkv::conflict {
namespace {

constexpr std::size_t kHugePageBytes = std::size_t{2} << 20;
constexpr std::size_t kCacheLineBytes = 64;
constexpr std::size_t kMaxPagesPerBuffer = (std::size_t{64} << 20) / kPageBytes;

}  // namespace

Buffer::Buffer(std::size_t size) {
  const std::size_t alignment = size >= kHugePageBytes ? kHugePageBytes : kCacheLineBytes;
  size = (size + alignment - 1) / alignment * alignment;
  data_.reset(static_cast<char*>(std::aligned_alloc(alignment, size)));
  CHECK(data_ != nullptr);
  // Fails on a kernel without transparent huge pages, which costs only speed.
  if (alignment == kHugePageBytes) ::madvise(data_.get(), size, MADV_HUGEPAGE);
}

char* PagePool::acquire_page() {
  if (free_pages_.empty()) {
    const std::size_t added_count = std::clamp<std::size_t>(page_count_, 1, kMaxPagesPerBuffer);
    char* data = buffers_.emplace_back(added_count * kPageBytes).get_data();
    for (std::size_t index = added_count; index-- > 0;) free_pages_.push_back(data + index * kPageBytes);
    page_count_ += added_count;
  }
  char* page = free_pages_.back();
  free_pages_.pop_back();
  return page;
}

}  // namespace tillerkv::conflict
