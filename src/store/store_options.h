#pragma once

#include <cstddef>

#include "common/time.h"
#include "store/management/management_options.h"

namespace tillerkv {

struct StoreOptions {
  // Must equal the log replicas' value for a prompt failover. Safety does not depend on it.
  Duration lease_duration = 300ms;
  // Committed records that the lease holder keeps in memory for a lagging log replica.
  std::size_t retained_log_bytes = std::size_t{32} << 20;
  // Unacknowledged bytes to one log replica.
  std::size_t replica_window_bytes = std::size_t{8} << 20;
  ManagementOptions management;
};

}  // namespace tillerkv
