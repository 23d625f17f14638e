// Designs under comparison, selected by environment variables. See journal/design-alternatives.md.
#pragma once

#include <cstdlib>

namespace tillerkv {

inline const bool uses_node_cache = std::getenv("TILLERKV_NODE_CACHE") != nullptr;
inline const bool uses_log_relay = std::getenv("TILLERKV_LOG_RELAY") != nullptr;
inline const bool uses_io_uring = std::getenv("TILLERKV_IO_URING") != nullptr;

}  // namespace tillerkv
