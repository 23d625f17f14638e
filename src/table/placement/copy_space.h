#pragma once

#include <cstdint>

#include "shard.pb.h"

namespace tillerkv {

// Free bytes that a server needs for each byte that it copies: the rows, and their first compaction.
inline constexpr std::uint64_t kCopySpaceFactor = 2;

// A copy that fills its target's disk would take all of that server's shards out of service.
inline bool has_copy_space(const proto::ShardStatus& status, std::uint64_t copied_bytes) {
  return status.free_disk_bytes() == 0 || status.free_disk_bytes() > kCopySpaceFactor * copied_bytes;
}

}  // namespace tillerkv
