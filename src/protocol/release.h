// What this release can read and write. The upgrade tests link another definition of these functions, which makes a
// second release: tests/compatibility/next_release.cpp.
#pragma once

#include <cstdint>
#include <string_view>

namespace tillerkv {

// The formats and rules that all servers of a cluster use. Releases 0.1.0 and 0.2.0 count as 1 and 2.
using ClusterVersion = std::uint32_t;

// That of release 0.3.0, and of all stored data without a version. Such data opens after a stop of the whole cluster,
// and its first leader raises it to kClusterVersion4. Raising this constant would misread the stored records.
inline constexpr ClusterVersion kMinClusterVersion = 3;
// That of release 0.4.0, and the lowest at which this release runs beside another. Its records have the layout of 3.
inline constexpr ClusterVersion kClusterVersion4 = 4;
// That of release 0.5.0.
inline constexpr ClusterVersion kClusterVersion5 = 5;
ClusterVersion get_max_cluster_version();

// The checksum of a log record that was written at `version`.
std::uint64_t compute_record_checksum(ClusterVersion version, std::string_view bytes);

}  // namespace tillerkv
