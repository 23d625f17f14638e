#pragma once

#include <cstddef>
#include <span>
#include <vector>

namespace tillerkv {

// Divides `total` credits among nodes with the given demands, and returns at least 1 for each. The shares are equal
// unless a node needs more than that. Then they are max-min fair, and an idle node keeps a quarter of an equal share.
std::vector<std::size_t> allocate_credits(std::size_t total, std::span<const std::size_t> demands);

}  // namespace tillerkv
