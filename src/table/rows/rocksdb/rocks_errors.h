// Classifies the errors of RocksDB and of file operations; see "Errors" in docs/row-format.md.
#pragma once

#include <rocksdb/status.h>

#include <filesystem>

#include "common/result.h"

namespace tillerkv {

// `corruption` means that a file is invalid, missing or unreadable in this attempt; DamageDetector confirms it.
// A format that only a newer RocksDB supports is invalid_argument.
Result<void> convert_status(const rocksdb::Status& status);
// Returns out_of_space or io_error.
Result<void> convert_file_error(const std::error_code& error, const std::filesystem::path& path);

}  // namespace tillerkv
