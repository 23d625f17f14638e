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
  Duration lease_duration = 300ms;
  // Committed records that stay in memory for followers.
  std::size_t cache_bytes = std::size_t{64} << 20;
};

}  // namespace tillerkv
