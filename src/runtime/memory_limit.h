#pragma once

#include <cstddef>
#include <filesystem>

namespace tillerkv {

// Returns the machine's memory, or the lowest limit of this process's control group and its ancestors if that is less.
// `root` contains `proc` and `sys`.
std::size_t read_memory_limit_bytes(const std::filesystem::path& root = "/");

}  // namespace tillerkv
