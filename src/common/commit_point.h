#pragma once

#include <cstdint>

#include "tillerkv/error.h"

namespace tillerkv {

// A committed log record and the newest version at it. Points are ordered by `index`.
struct CommitPoint {
  Version version = 0;
  std::uint64_t epoch = 0;
  std::uint64_t index = 0;

  // Replaces this point if `other` is newer.
  void advance_to(const CommitPoint& other) {
    if (other.index > index) *this = other;
  }
};

}  // namespace tillerkv
