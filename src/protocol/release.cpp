#include "protocol/release.h"

#include <xxhash.h>

namespace tillerkv {

ClusterVersion get_max_cluster_version() { return kClusterVersion5; }

std::uint64_t compute_record_checksum(ClusterVersion /*version*/, std::string_view bytes) {
  return XXH3_64bits(bytes.data(), bytes.size());
}

}  // namespace tillerkv
