// Replaces src/protocol/release.cpp in the upgrade tests. At cluster version 6, log records have another checksum, so
// the current release cannot read any of them.
#include <xxhash.h>

#include "protocol/release.h"

namespace tillerkv {

ClusterVersion get_max_cluster_version() { return 6; }

std::uint64_t compute_record_checksum(ClusterVersion version, std::string_view bytes) {
  return version < 6 ? XXH3_64bits(bytes.data(), bytes.size()) : XXH64(bytes.data(), bytes.size(), /*seed=*/0);
}

}  // namespace tillerkv
