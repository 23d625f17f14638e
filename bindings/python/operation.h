// Passes results from the client's thread to Python. That thread never takes the GIL.
//
// At interpreter exit, Python ends a daemon thread with pthread_exit when it takes the GIL, which any Python code may
// do. The unwinding would run this module's destructors without the GIL. So while the module owns a Python object, it
// runs Python code only through operation.cpp's call_interpreter, and creates containers only in a
// GarbageCollectionPause.
#pragma once

#include <pybind11/pybind11.h>

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "tillerkv/future.h"

namespace tillerkv::python {

// Keeps allocations from running finalizers. The GIL must be held throughout.
class GarbageCollectionPause {
 public:
  GarbageCollectionPause() = default;
  GarbageCollectionPause(const GarbageCollectionPause&) = delete;
  GarbageCollectionPause& operator=(const GarbageCollectionPause&) = delete;
  ~GarbageCollectionPause() {
    if (was_enabled_) PyGC_Enable();
  }

 private:
  bool was_enabled_ = PyGC_Disable() != 0;
};

// Returns the fields of a tillerkv.LeaseRecord. Requires a GarbageCollectionPause.
pybind11::object convert_lease_record(const LeaseRecord& lease);
// Returns the arguments of create_error.
pybind11::tuple convert_error_fields(const Error& error);
// Raises the tillerkv.Error subclass for `error`.
[[noreturn]] void raise_error(const Error& error);
// `function` must not throw.
void call_without_gil(const std::function<void()>& function);

// Collects the tokens of finished operations for an asyncio loop, which polls the descriptor.
class CompletionQueue {
 public:
  CompletionQueue();
  ~CompletionQueue();

  int get_descriptor() const { return descriptor_; }
  void push_token(std::uint64_t token);
  std::vector<std::uint64_t> list_tokens();
  // Removes the oldest `token_count` tokens. The descriptor is readable while any remain.
  void discard_tokens(std::size_t token_count);

 private:
  int descriptor_;
  std::mutex mutex_;
  std::vector<std::uint64_t> tokens_;
};

class Operation {
 public:
  // `convert(T&)` returns the Python value of a successful result; it runs with the GIL.
  template <typename T, typename Convert>
  static std::shared_ptr<Operation> create(Future<T> future, Convert convert) {
    auto operation = std::make_shared<Operation>();
    future.then([operation, convert](Result<T> result) {
      operation->finish([result = std::move(result), convert]() mutable -> pybind11::object {
        if (!result) raise_error(result.error());
        const GarbageCollectionPause pause;
        if constexpr (std::is_void_v<T>) {
          return convert();
        } else {
          return convert(*result);
        }
      });
    });
    return operation;
  }

  bool is_finished() const { return is_finished_ || is_inherited(); }
  // Returns or raises the result. Until there is one, releases the GIL and runs signal handlers.
  pybind11::object wait();
  // Returns false if the result is already available. Otherwise `queue` will receive `token`. A watch may have several
  // subscribers.
  bool subscribe(std::shared_ptr<CompletionQueue> queue, std::uint64_t token);

 private:
  using Converter = std::move_only_function<pybind11::object()>;

  void finish(Converter converter);
  // The thread that would finish the operation, and that may have held `mutex_`, exists only in the parent process.
  bool is_inherited() const { return initial_fork_count_ != detail::fork_count; }
  bool wait_for_result(std::chrono::milliseconds timeout);

  std::mutex mutex_;
  std::condition_variable finished_;
  std::atomic<bool> is_finished_ = false;
  Converter converter_;
  const std::uint32_t initial_fork_count_ = detail::fork_count;
  std::vector<std::pair<std::shared_ptr<CompletionQueue>, std::uint64_t>> subscribers_;
};

}  // namespace tillerkv::python
