#pragma once

#include "archive/target/target.h"

namespace tillerkv {

// The first write creates `path`. create_object needs a file system with hard links.
std::shared_ptr<Target> create_directory_target(std::string path);

}  // namespace tillerkv
