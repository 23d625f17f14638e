#pragma once

#include <boost/context/fiber.hpp>
#include <cstddef>

#include "runtime/event_loop.h"

namespace tillerkv {

// A call stack that can be suspended, so that a simulated blocking call lets other loops run.
class SimulatedFiber {
 public:
  // `body` starts at the first resume. It must have returned before destruction.
  explicit SimulatedFiber(Task body);
  ~SimulatedFiber();

  // Runs the fiber until it suspends or returns.
  void resume();
  // Called on the fiber: returns control to the caller of resume.
  void suspend();

 private:
  void announce_entry();
  void announce_exit();

  Task body_;
  char* stack_;
  boost::context::fiber fiber_;
  boost::context::fiber caller_;
  // Sanitizer state.
  [[maybe_unused]] void* sanitizer_fiber_ = nullptr;
  [[maybe_unused]] void* sanitizer_caller_ = nullptr;
  [[maybe_unused]] const void* caller_stack_ = nullptr;
  [[maybe_unused]] std::size_t caller_stack_bytes_ = 0;
};

}  // namespace tillerkv
