#pragma once

#include <pthread.h>

#include <array>
#include <atomic>

namespace tillerkv {

// A mutex that spins briefly before it sleeps, for critical sections that cost less than a context switch.
class AdaptiveMutex {
 public:
  AdaptiveMutex() = default;
  AdaptiveMutex(const AdaptiveMutex&) = delete;
  AdaptiveMutex& operator=(const AdaptiveMutex&) = delete;
  ~AdaptiveMutex() { pthread_mutex_destroy(&mutex_); }

  void lock() { pthread_mutex_lock(&mutex_); }
  void unlock() { pthread_mutex_unlock(&mutex_); }

 private:
  pthread_mutex_t mutex_ = PTHREAD_ADAPTIVE_MUTEX_INITIALIZER_NP;
};

// A shared mutex for rare writers. Readers on different threads seldom share a cache line, and cannot starve a writer.
class StripedMutex {
 public:
  void lock_shared() { get_own_stripe().mutex.lock(); }
  void unlock_shared() { get_own_stripe().mutex.unlock(); }
  void lock() {
    for (Stripe& stripe : stripes_) stripe.mutex.lock();
  }
  void unlock() {
    for (Stripe& stripe : stripes_) stripe.mutex.unlock();
  }

 private:
  struct alignas(64) Stripe {
    AdaptiveMutex mutex;
  };

  Stripe& get_own_stripe() {
    static std::atomic<std::size_t> thread_count = 0;
    thread_local const std::size_t thread_index = thread_count++;
    return stripes_[thread_index % stripes_.size()];
  }

  std::array<Stripe, 16> stripes_;
};

}  // namespace tillerkv
