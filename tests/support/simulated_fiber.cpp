#include "tests/support/simulated_fiber.h"

#include <sys/mman.h>

#include <vector>

#include "common/logging.h"

#if __has_feature(address_sanitizer)
#include <sanitizer/asan_interface.h>

// A fake stack per fiber could not be released: Boost's frames still use it after the last switch is announced.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" const char* __asan_default_options() { return "detect_stack_use_after_return=0"; }
#endif
#if __has_feature(thread_sanitizer)
#include <sanitizer/tsan_interface.h>
#endif

namespace tillerkv {
namespace {

constexpr std::size_t kStackBytes = std::size_t{1} << 20;
constexpr std::size_t kGuardBytes = 4096;

// Stacks are reused, because mapping one costs more than a simulated process does.
thread_local std::vector<char*> free_stacks;

char* acquire_stack() {
  if (free_stacks.empty()) {
    void* mapping =
        mmap(nullptr, kGuardBytes + kStackBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    CHECK(mapping != MAP_FAILED && mprotect(mapping, kGuardBytes, PROT_NONE) == 0);
    return static_cast<char*>(mapping) + kGuardBytes;
  }
  char* stack = free_stacks.back();
  free_stacks.pop_back();
  return stack;
}

// Boost's StackAllocator concept, for a stack that the caller owns.
struct BorrowedStack {
  char* stack;

  boost::context::stack_context allocate() const { return {.size = kStackBytes, .sp = stack + kStackBytes}; }
  void deallocate(boost::context::stack_context& /*context*/) const {}
};

}  // namespace

SimulatedFiber::SimulatedFiber(Task body)
    : body_(std::move(body)),
      stack_(acquire_stack()),
      fiber_(std::allocator_arg, BorrowedStack{stack_}, [this](boost::context::fiber&& caller) {
        caller_ = std::move(caller);
        announce_entry();
        body_();
        announce_exit();
        return std::move(caller_);
      }) {
#if __has_feature(thread_sanitizer)
  sanitizer_fiber_ = __tsan_create_fiber(0);
#endif
}

SimulatedFiber::~SimulatedFiber() {
  CHECK(!fiber_);
#if __has_feature(address_sanitizer)
  constexpr std::size_t kEntryFrameBytes = 16384;
  ASAN_UNPOISON_MEMORY_REGION(stack_ + kStackBytes - kEntryFrameBytes, kEntryFrameBytes);
#endif
#if __has_feature(thread_sanitizer)
  __tsan_destroy_fiber(sanitizer_fiber_);
#endif
  free_stacks.push_back(stack_);
}

void SimulatedFiber::resume() {
#if __has_feature(address_sanitizer)
  __sanitizer_start_switch_fiber(&sanitizer_caller_, stack_, kStackBytes);
#endif
#if __has_feature(thread_sanitizer)
  sanitizer_caller_ = __tsan_get_current_fiber();
  __tsan_switch_to_fiber(sanitizer_fiber_, 0);
#endif
  fiber_ = std::move(fiber_).resume();
#if __has_feature(address_sanitizer)
  __sanitizer_finish_switch_fiber(sanitizer_caller_, nullptr, nullptr);
#endif
#if __has_feature(thread_sanitizer)
  __tsan_switch_to_fiber(sanitizer_caller_, 0);
#endif
}

void SimulatedFiber::suspend() {
  announce_exit();
  caller_ = std::move(caller_).resume();
  announce_entry();
}

void SimulatedFiber::announce_entry() {
#if __has_feature(address_sanitizer)
  __sanitizer_finish_switch_fiber(sanitizer_fiber_, &caller_stack_, &caller_stack_bytes_);
#endif
}

void SimulatedFiber::announce_exit() {
#if __has_feature(address_sanitizer)
  __sanitizer_start_switch_fiber(&sanitizer_fiber_, caller_stack_, caller_stack_bytes_);
#endif
}

}  // namespace tillerkv
