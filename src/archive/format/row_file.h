#pragma once

#include "archive/archive_reader.h"
#include "archive/format/sorted_file.h"

namespace tillerkv {

// Returns the content of a file with the packed, ascending `rows`, and sets the counts and the checksum of `file`.
std::string encode_row_file(std::string_view rows, proto::BackupFile& file);
// Visits the rows inside `range` in key order. Accepts format 1.
Result<void> read_row_file(Target& target, const proto::BackupFile& file, const KeyRange& range,
                           const ArchiveReader::RowVisitor& visit_row);
// Checks every byte of a row file or a log file.
Result<void> verify_file(Target& target, const proto::BackupFile& file);

}  // namespace tillerkv
