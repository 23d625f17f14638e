// Conversions between Python and C++ values that the parts of the module share.
#pragma once

#include <pybind11/stl.h>

#include <algorithm>
#include <limits>

#include "common/result.h"
#include "operation.h"
#include "tillerkv/tillerkv.h"

namespace tillerkv::python {

namespace py = pybind11;

inline constexpr double kMaxTimeoutSeconds = 1e9;

// The view is valid until Python code runs again.
inline std::string_view parse_bytes(py::handle object, std::string_view name) {
  PyObject* pointer = object.ptr();
  if (PyBytes_Check(pointer)) return {PyBytes_AS_STRING(pointer), static_cast<std::size_t>(PyBytes_GET_SIZE(pointer))};
  throw py::type_error(fmt::format("{} must be bytes, not {}", name, Py_TYPE(pointer)->tp_name));
}

template <typename T>
T parse_integer(py::handle object, std::string_view name) {
  if (!PyIndex_Check(object.ptr())) {
    throw py::type_error(fmt::format("{} must be int, not {}", name, Py_TYPE(object.ptr())->tp_name));
  }
  try {
    return object.cast<T>();
  } catch (const py::cast_error&) {
    raise_error(format_error(ErrorCode::invalid_argument, "{} {} is outside {} to {}", name,
                             std::string(py::str(object)), std::numeric_limits<T>::min(),
                             std::numeric_limits<T>::max()));
  }
}

inline Timeout parse_timeout(double seconds, std::string_view name = "timeout") {
  if (!(seconds > 0)) {
    raise_error(format_error(ErrorCode::invalid_argument, "{} {} is not a positive number of seconds", name, seconds));
  }
  return std::chrono::duration_cast<Timeout>(std::chrono::duration<double>(std::min(seconds, kMaxTimeoutSeconds)));
}

inline void check_result(const Result<void>& result) {
  if (!result) raise_error(result.error());
}

template <typename T>
std::shared_ptr<Operation> wrap_future(Future<T> future) {
  return Operation::create(std::move(future), [](const T& value) { return py::cast(value); });
}

inline std::shared_ptr<Operation> wrap_future(Future<void> future) {
  return Operation::create(std::move(future), [] { return py::none(); });
}

inline std::vector<CacheRange> parse_cache_ranges(const py::list& ranges) {
  std::vector<CacheRange> parsed;
  for (const py::handle range : ranges) {
    const auto [begin, end] = range.cast<std::tuple<py::handle, py::handle>>();
    parsed.push_back({std::string(parse_bytes(begin, "begin")), std::string(parse_bytes(end, "end"))});
  }
  return parsed;
}

// Python owns the only reference, so garbage collection cancels the watch.
struct Watch {
  // `start(const WatchOptions&)` returns the watch's future.
  template <typename Start>
  Watch(double timeout, Start start) {
    operation = wrap_future(start(WatchOptions{parse_timeout(timeout), stop_source.get_token()}));
  }
  ~Watch() { stop_source.request_stop(); }

  std::stop_source stop_source;
  std::shared_ptr<Operation> operation;
};

// An operation whose value the library takes back unless Python accepts it. Its methods require the GIL.
class Handover {
 public:
  // `start(std::stop_token)` returns a Future<T>, `wrap(Future<T>)` its Operation, and `discard(T)` takes the value
  // back.
  template <typename Start, typename Wrap, typename Discard>
  Handover(Start start, Wrap wrap, const Discard& discard) {
    auto future = start(stop_source_.get_token());
    using T = decltype(future)::ValueType;
    const Promise<T> original;
    const Promise<T> copy;
    operation_ = wrap(original.get_future());
    future.then([original, copy](Result<T> result) {
      copy.set_result(Result<T>(result));
      original.set_result(std::move(result));
    });
    discard_value_ = [copy, discard] {
      copy.get_future().then([discard](Result<T> result) {
        if (result) discard(std::move(*result));
      });
    };
  }
  Handover(const Handover&) = delete;
  Handover& operator=(const Handover&) = delete;
  ~Handover() { cancel(); }

  const std::shared_ptr<Operation>& get_operation() const { return operation_; }
  void accept() { discard_value_ = nullptr; }
  // The operation then ends with ErrorCode::cancelled, or with its value.
  void interrupt() const { stop_source_.request_stop(); }
  // Does nothing after `accept`.
  void cancel() {
    if (!discard_value_) return;
    interrupt();
    std::exchange(discard_value_, nullptr)();
  }

 private:
  std::stop_source stop_source_;
  std::shared_ptr<Operation> operation_;
  std::function<void()> discard_value_;
};

// Opens a session, a lease or a host, and closes it unless Python accepts it. The lease would otherwise stay live, or
// keep the session's client ID.
template <typename Start>
std::unique_ptr<Handover> start_opening(Start start) {
  return std::make_unique<Handover>(
      start, [](auto future) { return wrap_future(std::move(future)); },
      [](const auto& opened) { std::ignore = opened.close(); });
}

inline SessionOptions parse_session_options(double timeout, py::handle pipeline_depth, py::handle lease,
                                            py::handle expected_owner) {
  SessionOptions options{.timeout = parse_timeout(timeout)};
  if (!pipeline_depth.is_none()) options.pipeline_depth = parse_integer<std::size_t>(pipeline_depth, "pipeline_depth");
  if (!lease.is_none()) options.lease = lease.cast<OwnerLease>();
  if (!expected_owner.is_none())
    options.expected_owner = parse_integer<std::uint64_t>(expected_owner, "expected_owner");
  return options;
}

// In actor_hosts.cpp.
void define_actor_hosts(py::module_& module);
// In change_feed.cpp.
void define_change_feed(py::module_& module);
// In ownership.cpp.
void define_ownership(py::module_& module);

}  // namespace tillerkv::python
