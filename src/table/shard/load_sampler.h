#pragma once

#include <cstdint>
#include <mutex>
#include <string>
#include <utility>
#include <vector>

#include "runtime/event_loop.h"

namespace tillerkv {

// A bounded uniform sample of the keys that are read and written. Thread-safe.
class LoadSampler {
 public:
  static constexpr std::uint64_t kSampleInterval = 64;
  // A row counts as one more operation for each this many bytes.
  static constexpr std::size_t kBytesPerOperation = 1024;

  // Selects one operation in kSampleInterval, at random, on one loop.
  class Selector {
   public:
    explicit Selector(EventLoop& loop) : loop_(loop) {}
    bool should_sample() { return count_samples(1) > 0; }
    int count_row_samples(std::size_t value_bytes) { return count_samples(1 + value_bytes / kBytesPerOperation); }
    // Returns how many of the next `operation_count` operations are selected.
    int count_samples(std::uint64_t operation_count) {
      int sample_count = 0;
      for (; operation_count >= countdown_; ++sample_count) {
        operation_count -= std::exchange(countdown_, 1 + loop_.draw_random() % (2 * kSampleInterval - 1));
      }
      countdown_ -= operation_count;
      return sample_count;
    }

   private:
    EventLoop& loop_;
    std::uint64_t countdown_ = kSampleInterval;
  };

  struct Sample {
    std::vector<std::string> keys;
    std::uint64_t operation_count = 0;  // An estimate of all the operations that `keys` represent.
  };

  // Adds a key of a selected operation.
  void add_key(std::string_view key, std::uint64_t random_value) {
    key = key.substr(0, kMaxSampledKeyBytes);
    const std::lock_guard lock(mutex_);
    const std::uint64_t index = random_value % ++key_count_;
    if (keys_.size() < kMaxKeyCount) {
      keys_.emplace_back(key);
    } else if (index < kMaxKeyCount) {
      keys_[index] = key;
    }
  }

  // Returns the sample since the previous call.
  Sample take_sample() {
    const std::lock_guard lock(mutex_);
    return {std::exchange(keys_, {}), std::exchange(key_count_, 0) * kSampleInterval};
  }

 private:
  static constexpr std::size_t kMaxKeyCount = 4096;
  static constexpr std::size_t kMaxSampledKeyBytes = 512;

  std::mutex mutex_;
  std::vector<std::string> keys_;
  std::uint64_t key_count_ = 0;
};

}  // namespace tillerkv
