#include "operation.h"

#include <sys/eventfd.h>
#include <unistd.h>

#include <algorithm>

namespace tillerkv::python {
namespace {

namespace py = pybind11;

constexpr std::chrono::milliseconds kSignalCheckInterval{50};

// Calls `function`, which uses only the C API. If Python ends the thread meanwhile, the thread sleeps until the process
// exits, as it does from Python 3.14 on.
template <typename Function>
void call_interpreter(Function function) {
  struct UnwindBarrier {
    ~UnwindBarrier() {
      while (!has_returned) ::pause();
    }
    bool has_returned = false;
  } barrier;
  function();
  barrier.has_returned = true;
}

}  // namespace

py::object convert_lease_record(const LeaseRecord& lease) {
  return py::make_tuple(lease.id, py::bytes(lease.name), py::bytes(lease.value), lease.is_live);
}

py::tuple convert_error_fields(const Error& error) {
  const GarbageCollectionPause pause;
  return py::make_tuple(get_error_name(error.code), py::bytes(error.message), error.is_retryable,
                        py::bytes(error.client_id), error.sequence, error.version, py::bytes(error.conflict_begin),
                        py::bytes(error.conflict_end), error.owner ? convert_lease_record(*error.owner) : py::none());
}

void raise_error(const Error& error) {
  const py::tuple fields = convert_error_fields(error);
  call_interpreter([&] {
    PyObject* module = PyImport_ImportModule("tillerkv._errors");
    // The format "O" with a tuple passes the tuple's elements as the arguments.
    PyObject* exception = module ? PyObject_CallMethod(module, "create_error", "O", fields.ptr()) : nullptr;
    if (exception) PyErr_SetObject(PyExceptionInstance_Class(exception), exception);
    Py_XDECREF(exception);
    Py_XDECREF(module);
  });
  throw py::error_already_set();
}

void call_without_gil(const std::function<void()>& function) {
  PyThreadState* thread_state = PyEval_SaveThread();
  function();
  call_interpreter([thread_state] { PyEval_RestoreThread(thread_state); });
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

std::vector<std::uint64_t> CompletionQueue::list_tokens() {
  const std::lock_guard lock(mutex_);
  return tokens_;
}

void CompletionQueue::discard_tokens(std::size_t token_count) {
  const std::lock_guard lock(mutex_);
  tokens_.erase(tokens_.begin(), tokens_.begin() + static_cast<std::ptrdiff_t>(std::min(token_count, tokens_.size())));
  eventfd_t count = 0;
  if (tokens_.empty()) ::eventfd_read(descriptor_, &count);
}

py::object Operation::wait() {
  while (!is_finished_) {
    if (is_inherited()) raise_error(detail::make_fork_error());
    bool has_result = false;
    call_without_gil([&] { has_result = wait_for_result(kSignalCheckInterval); });
    // Only the main thread runs signal handlers.
    if (!has_result && PyErr_CheckSignals() != 0) throw py::error_already_set();
  }
  return converter_();
}

bool Operation::subscribe(std::shared_ptr<CompletionQueue> queue, std::uint64_t token) {
  if (is_inherited()) return false;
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
