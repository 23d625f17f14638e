#pragma once

#include <cstddef>

#include "common/time.h"
#include "table/placement/management_options.h"

namespace tillerkv {

struct StoreOptions {
  // Sets the interval of the renewals. The log replicas learn it from them. Safety does not depend on it.
  Duration lease_duration = 300ms;
  // An election without a verified quorum waits this long after it has reached the log members, so that a process that
  // knows a newer history can connect to them.
  Duration recovery_delay = 2s;
  // The same while a known table server is unreachable.
  Duration absent_server_delay = 5s;
  // Committed records that the lease holder keeps in memory for a lagging log replica.
  std::size_t retained_log_bytes = std::size_t{32} << 20;
  // Unacknowledged bytes to one log replica.
  std::size_t replica_window_bytes = std::size_t{8} << 20;
  // The part of them that may be committed already, which is what a replica receives to catch up. It is small, so that
  // no burst delays the quorum on a shared link or disk, and doubles every 0.5 s while it is the limit.
  std::size_t catch_up_window_bytes = std::size_t{512} << 10;
  // From this rate of the log on, the members beyond a quorum get their records from other members. Below it,
  // the fastest quorum of all members has the lower latency. A 4-core leader must reach it while it sends every copy.
  // See journal/leader-link.md.
  double min_relay_bytes_per_second = 32e6;
  // From this size on, records are compressed for the links to the log replicas. Records are this large only at a high
  // rate, behind a backlog or with large values. See journal/log-compression.md.
  std::size_t min_compressed_record_bytes = std::size_t{16} << 10;
  ManagementOptions management;
};

}  // namespace tillerkv
