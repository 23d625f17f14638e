// The index keeps its data in huge pages. The kernel frees a killed process's memory before it closes the sockets, so
// the number of pages delays the detection of a leader's crash.
#pragma once

#include <cstddef>
#include <cstdlib>
#include <memory>
#include <vector>

namespace tillerkv::conflict {

// Uninitialized memory, in huge pages if it is large enough.
class Buffer {
 public:
  explicit Buffer(std::size_t size);
  char* get_data() const { return data_.get(); }

 private:
  struct Deleter {
    void operator()(char* data) const { std::free(data); }
  };

  std::unique_ptr<char, Deleter> data_;
};

inline constexpr std::size_t kPageBytes = std::size_t{32} << 10;

// Hands out blocks of kPageBytes. It reuses released ones, and frees memory only on destruction.
class PagePool {
 public:
  char* acquire_page();
  void release_page(char* page) { free_pages_.push_back(page); }
  std::size_t get_used_bytes() const { return (page_count_ - free_pages_.size()) * kPageBytes; }

 private:
  std::vector<Buffer> buffers_;
  std::vector<char*> free_pages_;
  std::size_t page_count_ = 0;
};

}  // namespace tillerkv::conflict
