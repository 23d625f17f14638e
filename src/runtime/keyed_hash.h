#pragma once

#include <cstdint>
#include <functional>
#include <string_view>

namespace tillerkv {

// Returns SipHash-2-4 under a key that is derived from `secret`. The result and its copies are for one thread.
std::function<std::uint64_t(std::string_view)> create_keyed_hash(std::string_view secret);

}  // namespace tillerkv
