#pragma once

#include <mutex>
#include <utility>

namespace tillerkv {

// A value that is copied under a mutex.
template <typename T>
class Guarded {
 public:
  T get_value() const {
    const std::lock_guard lock(mutex_);
    return value_;
  }
  void set_value(T value) {
    const std::lock_guard lock(mutex_);
    std::swap(value_, value);
  }

 private:
  mutable std::mutex mutex_;
  T value_{};
};

}  // namespace tillerkv
