#pragma once

#include <string>

#include "leader/outcomes/scoped_reader.h"

namespace tillerkv {

// Tests whether this node can read a key that the leader cannot.
class KeyProbe {
 public:
  explicit KeyProbe(RowReader& rows) : reader_(rows) {}

  // Call periodically. Reads `key` at `point` or later, unless it is empty or a read is in flight.
  void probe_key(const std::string& key, const CommitPoint& point);
  // Returns the key if the recent reads of it have all succeeded, and otherwise an empty string.
  std::string get_readable_key() const;

 private:
  ScopedReader reader_;
  std::string key_;
  int success_count_ = 0;
  bool is_reading_ = false;
};

}  // namespace tillerkv
