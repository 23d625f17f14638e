#include "operation.h"

#include <sys/eventfd.h>
#include <unistd.h>

namespace tillerkv::python {
namespace {

namespace py = pybind11;

constexpr std::chrono::milliseconds kSignalCheckInterval{50};

}  // namespace

void raise_error(const Error& error) {
  const py::object exception =
      py::module_::import("tillerkv._errors")
          .attr("create_error")(get_error_name(error.code), py::bytes(error.message), error.is_retryable,
                                py::bytes(error.client_id), error.sequence, error.version,
                                py::bytes(error.conflict_begin), py::bytes(error.conflict_end));
  PyErr_SetObject(py::type::handle_of(exception).ptr(), exception.ptr());
  throw py::error_already_set();
}

CompletionQueue::CompletionQueue() : descriptor_(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  if (descriptor_ >= 0) return;
  PyErr_SetFromErrno(PyExc_OSError);
  throw py::error_already_set();
}

CompletionQueue::~CompletionQueue() { ::close(descriptor_); }

void CompletionQueue::push_token(std::uint64_t token) {
  const std::lock_guard lock(mutex_);
  if (tokens_.empty()) ::eventfd_write(descriptor_, 1);
  tokens_.push_back(token);
}

std::vector<std::uint64_t> CompletionQueue::take_tokens() {
  const std::lock_guard lock(mutex_);
  eventfd_t count = 0;
  ::eventfd_read(descriptor_, &count);
  return std::exchange(tokens_, {});
}

py::object Operation::wait() {
  while (!is_finished_) {
    // Not gil_scoped_release: at interpreter exit, taking the GIL unwinds a daemon thread, which aborts the process if
    // it happens inside a destructor.
    PyThreadState* thread_state = PyEval_SaveThread();
    const bool has_result = wait_for_result(kSignalCheckInterval);
    PyEval_RestoreThread(thread_state);
    if (!has_result && PyErr_CheckSignals() != 0) throw py::error_already_set();
  }
  return converter_();
}

bool Operation::subscribe(std::shared_ptr<CompletionQueue> queue, std::uint64_t token) {
  const std::lock_guard lock(mutex_);
  if (!is_finished_) subscribers_.emplace_back(std::move(queue), token);
  return !is_finished_;
}

void Operation::finish(Converter converter) {
  {
    const std::lock_guard lock(mutex_);
    converter_ = std::move(converter);
    is_finished_ = true;
    for (const auto& [queue, token] : subscribers_) queue->push_token(token);
  }
  finished_.notify_all();
}

bool Operation::wait_for_result(std::chrono::milliseconds timeout) {
  std::unique_lock lock(mutex_);
  return finished_.wait_for(lock, timeout, [this] { return is_finished_.load(); });
}

}  // namespace tillerkv::python
