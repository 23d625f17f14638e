#pragma once

#include <memory>

#include "store/store.h"

namespace tillerkv {

// Reads from a Store for an owner that its reads may outlive. No callback runs after the reader's destruction.
class ScopedReader {
 public:
  explicit ScopedReader(Store& store) : store_(store) {}
  ScopedReader(const ScopedReader&) = delete;

  void read_rows(proto::ReadRequest request, Store::ReadCallback callback) {
    store_.read_rows(std::move(request), [lifetime = std::weak_ptr(lifetime_),
                                          callback = std::move(callback)](proto::ReadReply& reply) mutable {
      if (!lifetime.expired()) callback(reply);
    });
  }

 private:
  Store& store_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace tillerkv
