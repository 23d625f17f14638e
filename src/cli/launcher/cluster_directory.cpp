#include "cli/launcher/cluster_directory.h"

#include <fstream>
#include <random>

#include "cli/support/output.h"
#include "runtime/posix_file_system.h"
#include "runtime/small_file.h"

namespace tillerkv::cli {
namespace {

constexpr int kFormatVersion = 1;
constexpr const char* kRecordName = "cluster.json";

Result<void> save_json(const std::string& directory, const std::string& name, const Json& json) {
  return replace_file(directory, name, json.dump(2) + "\n");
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
    std::random_device random;
    return ClusterRecord{.cluster_id = fmt::format("{:08x}{:08x}", random(), random())};
  }
  try {
    const Json json = Json::parse(std::ifstream(path));
    if (json.at("format_version") != kFormatVersion) {
      return make_error(ErrorCode::invalid_argument, "{} has format_version {}, and this program reads {}", path,
                        json.at("format_version").dump(), kFormatVersion);
    }
    return ClusterRecord{json.at("cluster_id"), json.at("table_count"), json.at("is_initialized"),
                         json.value("zone_count", 0)};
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
