#pragma once

#include <functional>

#include "runtime/event_loop.h"

namespace tillerkv {

// Runs a task later, usually on another thread. It may be called from any thread.
using Executor = std::function<void(Task)>;

inline Executor make_executor(EventLoop& loop) {
  return [&loop](Task task) { loop.post(std::move(task)); };
}

}  // namespace tillerkv
