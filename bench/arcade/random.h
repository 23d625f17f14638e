#pragma once

#include <xxhash.h>

#include <cmath>
#include <cstdint>
#include <string>

#include "common/bytes.h"

namespace tillerkv::bench {

// A counter-based generator with 16 bytes of state, so that every action can have its own.
class Random {
 public:
  explicit Random(std::uint64_t seed, std::uint64_t skipped_draw_count = 0)
      : seed_(seed), counter_(skipped_draw_count) {}

  std::uint64_t draw_bits() {
    ++counter_;
    return XXH3_64bits_withSeed(&counter_, sizeof(counter_), seed_);
  }

  // Returns an integer in [minimum, maximum].
  std::uint32_t draw_integer(std::uint32_t minimum, std::uint32_t maximum) {
    return minimum + draw_bits() % (std::uint64_t{maximum} - minimum + 1);
  }

  // Returns a number in [0, 1).
  double draw_fraction() { return static_cast<double>(draw_bits() >> 11) * 0x1p-53; }
  double draw_exponential(double mean) { return -mean * std::log1p(-draw_fraction()); }

  void append_bytes(std::string& output, std::size_t byte_count) {
    const std::size_t size = output.size() + byte_count;
    output.reserve(size + sizeof(std::uint64_t));
    while (output.size() < size) append_fixed64(output, draw_bits());
    output.resize(size);
  }

 private:
  std::uint64_t seed_;
  std::uint64_t counter_ = 0;
};

}  // namespace tillerkv::bench
