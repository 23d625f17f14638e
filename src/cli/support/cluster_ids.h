// The sources of a cluster ID: a new random number, or a table server's data.
#pragma once

#include <string>
#include <string_view>

#include "common/result.h"

namespace tillerkv::cli {

std::string generate_cluster_id(std::string_view name);

// Returns the ID of the cluster to which the log in `log_directory` belongs. Writes nothing, so its server may run.
Result<std::string> read_cluster_id(const std::string& log_directory);

}  // namespace tillerkv::cli
