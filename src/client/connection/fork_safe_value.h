#pragma once

#include <array>
#include <atomic>
#include <cstddef>

namespace tillerkv::client {

// A value of one thread that a forked child can read, even if that thread was in set_value at the fork.
template <typename T>
class ForkSafeValue {
 public:
  const T& get_value() const { return values_[index_.load(std::memory_order_acquire)]; }

  void set_value(const T& value) {
    const std::size_t next_index = 1 - index_.load(std::memory_order_relaxed);
    values_[next_index] = value;
    index_.exchange(next_index, std::memory_order_acq_rel);  // No write of either element moves across this.
  }

 private:
  std::array<T, 2> values_;
  std::atomic<std::size_t> index_ = 0;
};

}  // namespace tillerkv::client
