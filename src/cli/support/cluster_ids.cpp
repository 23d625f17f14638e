#include "cli/support/cluster_ids.h"

#include <random>

#include "protocol/cluster_id.h"
#include "runtime/posix_file_system.h"
#include "table/log/log_recovery.h"
#include "table/log/storage/manifest.h"

namespace tillerkv::cli {

std::string generate_cluster_id(std::string_view name) {
  std::random_device random;
  // Data without an instance ID accepts the lower values.
  return format_cluster_id(name, std::uniform_int_distribution<std::uint64_t>(kMinInitialInstanceId)(random));
}

Result<std::string> read_cluster_id(const std::string& log_directory) {
  const Result<Manifest> manifest = inspect_manifest(log_directory, PosixFileSystem::open_for_reading);
  RETURN_IF_ERROR(manifest);
  proto::LogState state;
  if (!state.ParseFromString(manifest->state)) {
    return make_error(ErrorCode::corruption, "the log state in {} is malformed", log_directory);
  }
  std::string cluster_id = get_stored_cluster_id(state);
  if (parse_random_id(cluster_id)) return cluster_id;
  return make_error(ErrorCode::invalid_argument, "the server of {} has joined no cluster", log_directory);
}

}  // namespace tillerkv::cli
