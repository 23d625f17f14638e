// Turns a Future of the C++ client into a tillerkv_future.
#pragma once

#include <algorithm>
#include <condition_variable>

#include "handles.h"

namespace tillerkv::c_api {

// Builds a tillerkv_result, and owns the memory that it refers to.
struct ResultBuilder {
  template <typename T, typename... Arguments>
  T& create_value(Arguments&&... arguments) {
    return *static_cast<T*>(values.emplace_back(std::make_shared<T>(std::forward<Arguments>(arguments)...)).get());
  }

  // Returns an array with `convert(input)` for each of `inputs`.
  template <typename Inputs, typename Convert>
  auto* create_array(Inputs&& inputs, Convert convert) {
    using Element = decltype(convert(*std::begin(inputs)));
    const auto array = std::make_shared_for_overwrite<Element[]>(std::size(inputs));
    std::ranges::transform(inputs, array.get(), convert);
    values.emplace_back(array, array.get());
    return array.get();
  }

  template <typename Inputs>
  auto* create_views(const Inputs& inputs) {
    return create_array(inputs, [](const auto& input) { return make_view(input); });
  }

  void set_elements(const void* elements, std::size_t count) {
    result.elements = elements;
    result.element_count = count;
  }
  template <typename Element>
  void set_element(Element element) {
    set_elements(&create_value<Element>(element), 1);
  }
  void set_error(Error error) { result.error = &create_value<OwnedError>(std::move(error)); }

  // The default conversions.
  void set_value(std::uint64_t number) { result.number = number; }
  void set_value(HandleEntry::Object object) { result.number = create_handle({database, std::move(object)}); }
  void set_value(const std::string& bytes) { set_element(make_view(bytes)); }
  template <typename T>
  void set_value(const std::optional<T>& value) {
    set_element(make_view(value));
  }
  template <typename T>
  void set_value(const std::vector<T>& elements) {
    set_elements(create_views(elements), elements.size());
  }

  std::optional<Database> database;
  tillerkv_result result{};
  std::vector<std::shared_ptr<void>> values;
};

struct DefaultConversion {
  void operator()(ResultBuilder& builder, auto& value) const { builder.set_value(value); }
};

class Notifier;

// The part of a future that the client's thread uses.
class Completion {
 public:
  // Runs on the thread that first retrieves the result, and lives as long as the future.
  using BuildResult = std::move_only_function<void(ResultBuilder&)>;

  ~Completion();

  // Only the first call of these two has an effect.
  void complete_future(BuildResult build_result);
  void complete_as_cancelled();
  // Call before complete_future. Logs `error` at the destruction, unless the result has been built.
  void set_unseen_error(const Error& error) { unseen_error_ = std::make_unique<Error>(error); }
  bool request_notification(std::shared_ptr<Notifier> notifier, std::uint64_t token);
  bool is_complete() const { return is_complete_; }
  // True in a forked child, which lacks the thread that completes the future, and may have inherited a locked mutex.
  bool is_inherited() const { return initial_fork_count_ != detail::fork_count; }
  void wait_until_complete();
  // Requires is_complete or is_inherited. Call at most once.
  void build_result(ResultBuilder& builder);

  // If set, prevents the destruction.
  std::shared_ptr<Completion> self_reference;

 private:
  const std::uint32_t initial_fork_count_ = detail::fork_count;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::atomic<bool> is_complete_ = false;
  BuildResult build_result_;
  std::unique_ptr<Error> unseen_error_;
  std::shared_ptr<Notifier> notifier_;
  std::uint64_t token_ = 0;
};

}  // namespace tillerkv::c_api

struct tillerkv_future {  // NOLINT(readability-identifier-naming)
  tillerkv::c_api::ResultBuilder builder;
  std::shared_ptr<tillerkv::c_api::Completion> completion = std::make_shared<tillerkv::c_api::Completion>();
  std::once_flag build_flag;
  // If this is empty, a cancellation completes the future at once, and the operation continues unobserved.
  std::function<void()> cancel_operation;
  bool is_cancelled_when_freed = false;
  // Set for a page of an iterator, until it is retrieved. A further read would skip the rows of a freed page.
  tillerkv_handle reading_iterator = 0;
  // Set for a read of a transaction, until its result is retrieved.
  std::optional<tillerkv::c_api::TrackedTransaction> reading_transaction;
};

namespace tillerkv::c_api {

template <typename T, typename Convert>
Completion::BuildResult defer_conversion(Result<T> result, const Convert& convert) {
  return [result = std::move(result), convert](ResultBuilder& builder) mutable {
    if (!result) return builder.set_error(std::move(result.error()));
    if constexpr (std::is_void_v<T>) {
      std::ignore = convert;
    } else {
      convert(builder, *result);
    }
  };
}

// A conversion whose value goes to `discard(T)` if the future is freed before its result has been retrieved.
template <typename Convert, typename Discard>
struct Handover {
  Convert convert;
  Discard discard;
};

template <typename T, typename Convert, typename Discard>
Completion::BuildResult defer_conversion(Result<T> result, const Handover<Convert, Discard>& handover) {
  if (!result) return defer_conversion(std::move(result), handover.convert);
  struct Value {
    ~Value() {
      if (!is_retrieved) discard(std::move(value));
    }

    T value;
    Discard discard;
    bool is_retrieved = false;
  };
  return [owned = std::unique_ptr<Value>(new Value{std::move(*result), handover.discard}),
          convert = handover.convert](ResultBuilder& builder) {
    owned->is_retrieved = true;
    convert(builder, owned->value);
  };
}

// In these functions, `convert(ResultBuilder&, T&)` may create views of its second argument.
template <typename T, typename Convert = DefaultConversion>
tillerkv_future* wrap_result(Result<T> result, const Convert& convert = {}) {
  auto* future = new tillerkv_future;
  future->completion->complete_future(defer_conversion(std::move(result), convert));
  return future;
}

inline tillerkv_future* wrap_error(Error error) { return wrap_result<void>(std::unexpected(std::move(error))); }
inline tillerkv_future* wrap_object(HandleEntry::Object object) {
  return wrap_result<HandleEntry::Object>(std::move(object));
}

template <typename T, typename Convert = DefaultConversion>
tillerkv_future* wrap_future(Future<T> operation, const Convert& convert = {}, bool logs_unseen_error = false) {
  auto* future = new tillerkv_future;
  operation.then([completion = future->completion, convert, logs_unseen_error](Result<T> result) {
    if (logs_unseen_error && !result) completion->set_unseen_error(result.error());
    completion->complete_future(defer_conversion(std::move(result), convert));
  });
  return future;
}

inline tillerkv_future* set_cancellation(tillerkv_future* future, std::function<void()> cancel_operation) {
  future->cancel_operation = std::move(cancel_operation);
  return future;
}

// For an operation that may take effect, which the error `cancelled` would deny.
inline tillerkv_future* ignore_cancellation(tillerkv_future* future) {
  return set_cancellation(future, [] {});
}

// Wraps `start(WatchOptions)`, an operation that ends at a stop request.
template <typename Start, typename Convert = DefaultConversion>
tillerkv_future* wrap_wait(tillerkv_timeout timeout, Start start, const Convert& convert = {},
                           const std::stop_source& stop_source = {}) {
  tillerkv_future* future =
      wrap_future(start(WatchOptions{parse_timeout(timeout, Timeout::max()), stop_source.get_token()}), convert);
  future->is_cancelled_when_freed = true;
  return set_cancellation(future, [stop_source] { stop_source.request_stop(); });
}

// Wraps `start(std::stop_token)`, which opens a lease or an actor host.
template <typename Start, typename Convert>
tillerkv_future* wrap_lease_opening(Start start, const Convert& convert) {
  // The database would keep renewing a lease that the caller never receives.
  const Handover handover{convert, [](const auto& opened) { std::ignore = opened.close(); }};
  // The future ignores a cancellation, and requests the stop only when it is freed.
  const std::shared_ptr<std::stop_source> stop_source(new std::stop_source, [](std::stop_source* source) {
    std::unique_ptr<std::stop_source>(source)->request_stop();
  });
  return set_cancellation(wrap_future(start(stop_source->get_token()), handover), [stop_source] {});
}

// Returns `start(object)` if the object of `handle` has one of the `Types`, and otherwise a failed future.
template <typename... Types, typename Start>
tillerkv_future* start_operation(tillerkv_handle handle, Start start) {
  const Result<std::shared_ptr<const HandleEntry>> entry = find_entry(handle);
  if (!entry) return wrap_error(entry.error());
  const auto start_if_accepted = [&]<typename T>(const T& object) -> tillerkv_future* {
    if constexpr ((std::is_same_v<T, Types> || ...)) {
      return start(object);
    } else {
      return wrap_error(make_kind_error(handle, **entry));
    }
  };
  tillerkv_future* future = std::visit(start_if_accepted, (*entry)->object);
  future->builder.database = (*entry)->database;
  return future;
}

// Marks `future` as a read of `transaction`, if there is one.
inline tillerkv_future* track_read(tillerkv_future* future, std::optional<TrackedTransaction> transaction) {
  if (transaction) ++transaction->activity->unretrieved_read_count;
  future->reading_transaction = std::move(transaction);
  return future;
}

// `stream` is a Stream or a ChangeFeed.
template <typename Source, typename Convert = DefaultConversion>
tillerkv_future* wrap_stream(Source stream, const Convert& convert = {}) {
  return wrap_object(BatchReader([stream = std::move(stream), convert](tillerkv_timeout timeout) {
    return wrap_wait(
        timeout, [&](const WatchOptions& options) { return stream.read_batch(options); },
        Handover{convert, stream.get_batch_sink()});
  }));
}

}  // namespace tillerkv::c_api
