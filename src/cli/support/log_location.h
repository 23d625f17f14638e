// `log-location` in the data directory holds the line `1` (its format version), then the path of the log directory,
// relative if it is inside the data directory. The server writes it after it has opened the log.
#pragma once

#include <filesystem>
#include <string>

#include "common/result.h"

namespace tillerkv::cli {

// The file in a table server's data directory that names its log directory. It distinguishes a replaced log disk, which
// is empty at the same path, from a changed --log-dir, which abandons the log.
class LogLocation {
 public:
  LogLocation(const std::string& data_directory, const std::string& log_directory);

  bool has_log() const;
  // Fails unless the log directory holds a log or is the recorded one. Requires that the server has run before.
  Result<void> check_log_follows_move() const;
  // A failure is only logged, so that a full disk does not prevent a restart.
  void record_location() const;

 private:
  std::string encode_record() const;
  // Returns an empty string if there is no readable record.
  std::string read_record() const;

  std::filesystem::path data_directory_;
  std::filesystem::path log_directory_;
};

// Returns the log directory that `data_directory` records, or else the default one.
std::string find_log_directory(const std::filesystem::path& data_directory);

}  // namespace tillerkv::cli
