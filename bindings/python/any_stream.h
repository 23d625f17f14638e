#pragma once

#include "conversions.h"

namespace tillerkv::python {

// A Stream of any element type. A batch is a list.
struct AnyStream {
  template <typename T, typename Convert>
  AnyStream(const Stream<T>& stream, Convert convert)
      : read_batch([stream, convert](Timeout timeout) {
          const auto convert_batch = [convert](const std::vector<T>& batch) {
            py::list elements;
            for (const T& element : batch) elements.append(convert(element));
            return elements;
          };
          return std::make_unique<Handover>(
              [&](const std::stop_token& stop_token) { return stream.read_batch({timeout, stop_token}); },
              [&](Future<std::vector<T>> batch) { return Operation::create(std::move(batch), convert_batch); },
              stream.get_batch_sink());
        }),
        close([stream] { stream.close(); }) {}

  std::function<std::unique_ptr<Handover>(Timeout)> read_batch;
  std::function<void()> close;
};

}  // namespace tillerkv::python
