#pragma once

#include <string>

#include "bench/arcade/random.h"
#include "bench/arcade/schema.h"

namespace tillerkv::bench {

inline constexpr std::size_t kMinJsonBytes = 16;

// Appends exactly `byte_count` bytes, which depend only on `random`. With ValueKind::json they are an array of game
// records, and `byte_count` must be at least kMinJsonBytes.
void append_value(std::string& output, ValueKind kind, std::size_t byte_count, Random& random);

}  // namespace tillerkv::bench
