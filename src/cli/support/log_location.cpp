#include "cli/support/log_location.h"

#include <algorithm>

#include "common/logging.h"
#include "runtime/posix_file_system.h"
#include "runtime/small_file.h"

namespace tillerkv::cli {
namespace {

namespace fs = std::filesystem;

constexpr const char* kFileName = "log-location";
constexpr std::string_view kVersionLine = "1\n";

// Symbolic links are not resolved: one that points to a new target is a replaced disk.
fs::path normalize_path(const fs::path& path) { return (fs::absolute(path) / "").lexically_normal().parent_path(); }

bool contains_log_files(const fs::path& directory) {
  const auto names = PosixFileSystem().list_directory(directory);
  return names && std::ranges::any_of(*names, [](const std::string& name) {
           return name.starts_with("manifest-") || name.starts_with("segment-");
         });
}

}  // namespace

LogLocation::LogLocation(const std::string& data_directory, const std::string& log_directory)
    : data_directory_(normalize_path(data_directory)), log_directory_(normalize_path(log_directory)) {}

bool LogLocation::has_log() const { return contains_log_files(log_directory_); }

Result<void> LogLocation::check_log_follows_move() const {
  const std::string record = read_record();
  if (has_log() || record == encode_record()) return {};
  std::string previous_directory = "its previous --log-dir";
  if (record.starts_with(kVersionLine)) {
    previous_directory = data_directory_ / record.substr(kVersionLine.size());
  } else if (contains_log_files(data_directory_ / "log")) {
    previous_directory = data_directory_ / "log";
  }
  return make_error(ErrorCode::invalid_argument,
                    "the log directory {} holds no log, and this server kept its log in {}. Move the files, or correct "
                    "--log-dir. If that log is lost, start once with --accept-empty-log",
                    log_directory_.string(), previous_directory);
}

void LogLocation::record_location() const {
  if (read_record() == encode_record()) return;
  if (const Result<void> result = replace_file(data_directory_, kFileName, encode_record()); !result) {
    LOG_WARNING("cannot record the log directory: {}", result.error().message);
  }
}

// A path inside the data directory is relative, so that the data directory can move.
std::string LogLocation::encode_record() const {
  const fs::path relative_path = log_directory_.lexically_relative(data_directory_);
  return std::string(kVersionLine) + (*relative_path.begin() == ".." ? log_directory_ : relative_path).string();
}

std::string LogLocation::read_record() const { return read_small_file(data_directory_ / kFileName).value_or(""); }

std::string find_log_directory(const fs::path& data_directory) {
  const std::string record = read_small_file(data_directory / kFileName).value_or("");
  return data_directory / (record.starts_with(kVersionLine) ? record.substr(kVersionLine.size()) : "log");
}

}  // namespace tillerkv::cli
