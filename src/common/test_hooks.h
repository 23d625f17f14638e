// Hooks for the simulator. Without TILLERKV_TEST_HOOKS they compile to nothing. With it they are not thread-safe.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

namespace tillerkv {

#ifdef TILLERKV_TEST_HOOKS

// The name of the safeguard that this process omits, to show that a check detects its absence.
inline std::string disabled_safeguard;
// Execution counts of rare branches, by probe name.
inline std::map<std::string_view, std::uint64_t> probe_counts;

inline bool is_safeguard_enabled(std::string_view name) { return name != disabled_safeguard; }
// `name` must be a string literal.
inline void count_probe(std::string_view name) { ++probe_counts[name]; }

#else

constexpr bool is_safeguard_enabled(std::string_view /*name*/) { return true; }
constexpr void count_probe(std::string_view /*name*/) {}

#endif

}  // namespace tillerkv
