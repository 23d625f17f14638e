// A sequence of results that arrive over time.
#pragma once

#include <memory>
#include <vector>

#include "tillerkv/reader.h"

namespace tillerkv {

namespace detail {

template <typename T>
class StreamSource {
 public:
  virtual ~StreamSource() = default;
  virtual Future<std::vector<T>> read_batch(const WatchOptions& options) = 0;
  virtual void return_batch(std::vector<T> batch) = 0;
  virtual void close() = 0;
};

}  // namespace detail

// A thread-safe handle. Destroying its last copy closes it.
template <typename T>
class Stream {
 public:
  explicit Stream(const std::shared_ptr<detail::StreamSource<T>>& source)
      : source_(source.get(), [source](detail::StreamSource<T>* /*same*/) { source->close(); }),
        unguarded_source_(source) {}

  // Waits for an element, and yields it with those that are ready behind it. An empty batch is the end of the stream.
  // A timeout or a cancellation loses no element.
  Future<std::vector<T>> read_batch(const WatchOptions& options = {.timeout = Timeout::max()}) const {
    return source_->read_batch(options);
  }
  // For language bindings: returns a function that undoes the last read, whose batch the application has not received.
  // Unlike a copy of this handle, it does not keep the stream open.
  auto get_batch_sink() const {
    return [source = unguarded_source_](std::vector<T> batch) { source->return_batch(std::move(batch)); };
  }
  // Ends the stream, and drops the elements that have not been read.
  void close() const { source_->close(); }

 private:
  std::shared_ptr<detail::StreamSource<T>> source_;
  std::shared_ptr<detail::StreamSource<T>> unguarded_source_;
};

}  // namespace tillerkv
