#pragma once

#include <string>

#include "common/time.h"
#include "table/log/storage/log_storage.h"

namespace tillerkv {

struct LogOptions {
  LogStorageOptions storage;
  // Holds the restart marker. It must be outside the data directory.
  std::string marker_directory = "/dev/shm";
  // Differs after every boot of the machine. A marker that was written under another boot_id is ignored.
  std::string boot_id;
  // Differs between the log's directory and every copy of it on this machine. A start with another value is unverified.
  std::string directory_id;
  // A holder whose deciding thread renews nothing for this long, or for its own lease duration if that is longer, loses
  // the lease.
  Duration lease_duration = 300ms;
  // Bounds on the silence after which a holder's process is suspected. The lease duration bounds it too.
  Duration min_suspicion = 10ms;
  Duration max_suspicion = Duration::max();
  // Committed records that stay in memory for followers.
  std::size_t cache_bytes = std::size_t{64} << 20;
  // What a replica relays at once for another one's catch-up. Its own acknowledgements wait behind that.
  std::size_t relayed_chunk_bytes = std::size_t{1} << 20;
  // The log's share of its disk: the newest records of this size stay, even if no server needs them.
  std::size_t retention_bytes = 0;
};

}  // namespace tillerkv
