#include "runtime/memory_limit.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>

namespace tillerkv {

std::size_t read_memory_limit_bytes(const std::filesystem::path& root) {
  std::size_t limit_bytes = ::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE);
  std::ifstream groups(root / "proc/self/cgroup");
  // Each line is ID:CONTROLLERS:PATH. Version 2 of control groups names no controller.
  for (std::string id, controllers, path;
       std::getline(groups, id, ':') && std::getline(groups, controllers, ':') && std::getline(groups, path);) {
    if (!controllers.empty() && controllers != "memory") continue;
    // A container may see its own group at the root of the mount, which is the last ancestor.
    for (auto group = std::filesystem::path(path).relative_path();; group = group.parent_path()) {
      std::ifstream file(root / "sys/fs/cgroup" / controllers / group /
                         (controllers.empty() ? "memory.max" : "memory.limit_in_bytes"));
      if (std::size_t bytes = 0; file >> bytes) limit_bytes = std::min(limit_bytes, bytes);
      if (group.empty()) break;
    }
  }
  return limit_bytes;
}

}  // namespace tillerkv
