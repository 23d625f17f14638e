#include "runtime/fork_guard.h"

#include <pthread.h>

#include <atomic>
#include <chrono>
#include <thread>

#include "common/logging.h"

namespace tillerkv {
namespace {

constexpr std::chrono::milliseconds kPollInterval{1};
constexpr int kMaxPollCount = 1000;

// Polled, because a child could not reset a mutex or a condition variable that other threads were using.
std::atomic<int> guard_count = 0;
std::atomic<int> pending_fork_count = 0;

void prepare_fork() {
  ++pending_fork_count;
  for (int count = 0; count < kMaxPollCount && guard_count > 0; ++count) std::this_thread::sleep_for(kPollInterval);
}

}  // namespace

void ForkGuard::register_fork_handlers() {
  static const int error_number =
      ::pthread_atfork(prepare_fork, [] { --pending_fork_count; }, [] { guard_count = pending_fork_count = 0; });
  CHECK(error_number == 0);
}

ForkGuard::ForkGuard() {
  for (++guard_count; pending_fork_count > 0; ++guard_count) {
    --guard_count;
    std::this_thread::sleep_for(kPollInterval);
  }
}

ForkGuard::~ForkGuard() { --guard_count; }

}  // namespace tillerkv
