// Classifies the errors of RocksDB and of file operations.
//
//   Failure                             Class             Reaction
//   -------                             -----             --------
//   ENOSPC, including exhausted         out_of_space      See disk_budget.h
//   inodes; EDQUOT; EFBIG
//   A wrong checksum, a missing file,   corruption        See damage_repairer.h
//   a damaged inode, a manifest that
//   ends before SEQUENCE or an
//   unreadable sector that fails
//   twice, while a new file can be
//   written and read
//   The same in history/ only                             Other replicas serve the read. Unless only a system call
//                                                         failed, the GC watermark rises to the highest flushed version
//   A newer format of the state         invalid_argument  The store is refused and left in place
//   record, a table or the manifest
//   Any other                           io_error          The server reopens the store and applies the log again
#pragma once

#include <rocksdb/status.h>

#include <filesystem>

#include "common/result.h"

namespace tillerkv {

// `corruption` means that a file is invalid, missing or unreadable in this attempt; DamageDetector confirms it.
// A manifest that only a newer RocksDB supports is invalid_argument.
Result<void> convert_status(const rocksdb::Status& status);
// Whether the `message` of an error reports a failed system call for reading, and so says nothing of the stored bytes.
bool is_failed_read_call(std::string_view message);
// Returns invalid_argument if a newer RocksDB wrote a table in `directory`. RocksDB's status does not tell that from
// damage to a table's format_version, which has no checksum.
Result<void> check_table_formats(const std::filesystem::path& directory);
// Returns out_of_space or io_error.
Result<void> convert_file_error(const std::error_code& error, const std::filesystem::path& path);

}  // namespace tillerkv
