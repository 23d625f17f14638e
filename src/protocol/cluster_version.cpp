#include "protocol/cluster_version.h"

#include <cstdlib>

#include "common/logging.h"

namespace tillerkv {

Result<void> validate_cluster_version(std::uint64_t version, std::string_view subject) {
  if (version <= get_max_cluster_version()) return {};
  return make_error(ErrorCode::invalid_argument,
                    "{} has cluster version {}, and this release supports at most {}; install a newer release", subject,
                    version, get_max_cluster_version());
}

void require_cluster_version(const proto::Topology& topology, std::string_view subject) {
  const Result<void> result = validate_cluster_version(topology.cluster_version(), subject);
  if (result) return;
  write_fatal_log(result.error().message);
  // The systemd units do not restart a server after this code.
  constexpr int kInvalidInputExitCode = 2;
  std::_Exit(kInvalidInputExitCode);
}

Error make_rolling_upgrade_refusal(std::string_view address) {
  return format_error(
      ErrorCode::invalid_argument,
      "the server at {} runs an earlier release below cluster version {}. Upgrade the cluster to "
      "release 0.4.0 and run `tillerkv upgrade` first, or stop all servers before you start this release",
      address, kClusterVersion4);
}

}  // namespace tillerkv
