#pragma once

#include <memory>

#include "store/row_reader.h"

namespace tillerkv {

// Reads rows for an owner that its reads may outlive. No callback runs after the reader's destruction.
class ScopedReader {
 public:
  explicit ScopedReader(RowReader& rows) : rows_(rows) {}
  ScopedReader(const ScopedReader&) = delete;

  void read_rows(RowQuery query, RowReader::Callback callback) {
    rows_.read_rows(std::move(query), [lifetime = std::weak_ptr(lifetime_),
                                       callback = std::move(callback)](Result<RowSet>& rows) mutable {
      if (!lifetime.expired()) callback(rows);
    });
  }

 private:
  RowReader& rows_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace tillerkv
