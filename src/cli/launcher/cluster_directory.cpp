#include "cli/launcher/cluster_directory.h"

#include <fstream>
#include <random>

#include "cli/support/cluster_ids.h"
#include "cli/support/log_location.h"
#include "cli/support/output.h"
#include "protocol/cluster_id.h"
#include "runtime/posix_file_system.h"
#include "runtime/small_file.h"

namespace tillerkv::cli {
namespace {

constexpr int kFormatVersion = 1;
constexpr const char* kRecordName = "cluster.json";

Result<void> save_json(const std::string& directory, const std::string& name, const Json& json) {
  return replace_file(directory, name, json.dump(2) + "\n");
}

// Releases before 0.3.0 stored only the name of the cluster.
Result<ClusterRecord> upgrade_record(const std::string& directory, ClusterRecord record) {
  if (parse_random_id(record.cluster_id)) return record;
  for (int index = 0; index < record.table_count; ++index) {
    // The lowest ID is the provisional one, which a server keeps if it was down while the others replaced it.
    const Result<std::string> stored_id =
        read_cluster_id(find_log_directory(fmt::format("{}/table-{}", directory, index)));
    record.cluster_id = std::max(record.cluster_id, stored_id.value_or(""));
  }
  if (parse_random_id(record.cluster_id)) return record;
  if (record.is_initialized)
    return make_error(ErrorCode::corruption, "no table server in {} has a readable log", directory);
  record.cluster_id = generate_cluster_id(record.cluster_id);
  return record;
}

}  // namespace

Result<ClusterRecord> load_cluster_record(const std::string& directory) {
  auto names = PosixFileSystem().list_directory(directory);
  RETURN_IF_ERROR(names);
  const std::string path = directory + "/" + kRecordName;
  if (!std::ranges::binary_search(*names, kRecordName)) {
    if (std::ranges::any_of(*names, [](const std::string& name) { return name.starts_with("table-"); })) {
      return make_error(ErrorCode::invalid_argument, "{} holds table data, but {} is missing", directory, path);
    }
    // The name selects the restart markers, which all clusters of a machine keep in one directory.
    std::random_device random;
    return ClusterRecord{.cluster_id = generate_cluster_id(fmt::format("local-{:08x}", random()))};
  }
  try {
    const Json json = Json::parse(std::ifstream(path));
    if (json.at("format_version") != kFormatVersion) {
      return make_error(ErrorCode::invalid_argument, "{} has format_version {}, and this program reads {}", path,
                        json.at("format_version").dump(), kFormatVersion);
    }
    return upgrade_record(directory, {json.at("cluster_id"), json.at("table_count"), json.at("is_initialized"),
                                      json.value("zone_count", 0)});
  } catch (const Json::exception& error) {
    return make_error(ErrorCode::corruption, "cannot read {}: {}", path, error.what());
  }
}

Result<void> save_cluster_record(const std::string& directory, const ClusterRecord& record) {
  return save_json(directory, kRecordName,
                   {{"format_version", kFormatVersion},
                    {"cluster_id", record.cluster_id},
                    {"table_count", record.table_count},
                    {"zone_count", record.zone_count},
                    {"is_initialized", record.is_initialized}});
}

Result<void> save_process_list(const std::string& directory, const std::vector<ChildProcess>& children) {
  Json list = Json::array();
  for (const ChildProcess& child : children) {
    list.push_back({{"role", child.role},
                    {"name", child.name},
                    {"address", child.address},
                    {"zone", child.zone.empty() ? Json() : Json(child.zone)},
                    {"metrics_address", child.metrics_address.empty() ? Json() : Json(child.metrics_address)},
                    {"pid", child.pid},
                    {"data_dir", child.data_directory.empty() ? Json() : Json(child.data_directory)},
                    {"log_file", child.log_path},
                    {"argv", child.arguments}});
  }
  return save_json(directory, "processes.json", list);
}

}  // namespace tillerkv::cli
