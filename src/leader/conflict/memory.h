// The index keeps its data in huge pages. The kernel frees a killed process's memory before it closes the sockets, so
// the number of pages delays the detection of a leader's crash.
#pragma once

#include <cstddef>
#include <cstdlib>
#include <future>
#include <memory>
#include <mutex>
#include <vector>

namespace tillerkv::conflict {

// Uninitialized memory, in huge pages if it is large enough. The first write to a huge page can take 10 ms on a virtual
// machine, so a short-lived thread maps them: create a buffer some time before its use. That changes no content.
class Buffer {
 public:
  explicit Buffer(std::size_t size);
  Buffer(Buffer&&) = default;

  char* get_data() const { return data_.get(); }
  std::size_t get_size() const { return size_; }

 private:
  struct Deleter {
    void operator()(char* data) const { std::free(data); }
  };

  std::size_t size_;
  std::unique_ptr<char, Deleter> data_;
  // Its destructor waits for the thread.
  std::future<void> population_;
};

inline constexpr std::size_t kPageBytes = std::size_t{32} << 10;

// Allocates blocks of kPageBytes. It reuses released ones, and frees memory only on destruction. Thread-safe.
class PagePool {
 public:
  char* acquire_page();
  void release_page(char* page);

 private:
  std::mutex mutex_;
  // The last one is not in use yet.
  std::vector<Buffer> buffers_;
  std::vector<char*> free_pages_;
};

}  // namespace tillerkv::conflict
