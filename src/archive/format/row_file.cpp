#include "archive/format/row_file.h"

#include "archive/format/framed_file.h"
#include "archive/format/log_file.h"

namespace tillerkv {
namespace {

// One key range costs a block, so a small file has smaller blocks.
constexpr std::size_t kMinBlockBytes = 4096;
constexpr std::size_t kMaxBlockBytes = 65536;
constexpr std::size_t kMinBlockCount = 256;

Result<void> read_unindexed_file(Target& target, const proto::BackupFile& file, const KeyRange& range,
                                 const ArchiveReader::RowVisitor& visit_row) {
  Result<FramedFile> content = read_framed_file(target, get_file_name(file));
  RETURN_IF_ERROR(content);
  if (content->checksum != file.checksum()) return make_damage_error(target, file, "it has another checksum");
  for (ByteReader rows(content->payload); !rows.is_at_end();) {
    const std::string_view key = rows.read_string();
    const std::string_view value = rows.read_string();
    if (!rows.is_valid()) return make_damage_error(target, file, "a row is malformed");
    if (range.begin <= key && key < range.end) RETURN_IF_ERROR(visit_row(key, value));
  }
  return {};
}

}  // namespace

std::string encode_row_file(std::string_view rows, proto::BackupFile& file) {
  SortedFileBuilder builder(std::clamp(rows.size() / kMinBlockCount, kMinBlockBytes, kMaxBlockBytes));
  std::uint64_t row_count = 0;
  for (ByteReader reader(rows); !reader.is_at_end(); ++row_count) {
    builder.add_entry({.key = reader.read_string(), .value = reader.read_string()});
  }
  file.set_row_count(row_count);
  file.set_payload_bytes(rows.size());
  return builder.finish_file(file);
}

Result<void> read_row_file(Target& target, const proto::BackupFile& file, const KeyRange& range,
                           const ArchiveReader::RowVisitor& visit_row) {
  if (file.root_bytes() == 0) return read_unindexed_file(target, file, range, visit_row);
  for (SortedFileCursor cursor(target, file, range);;) {
    Result<const SortedEntry*> entry = cursor.read_entry();
    RETURN_IF_ERROR(entry);
    if (*entry == nullptr) return {};
    RETURN_IF_ERROR(visit_row((*entry)->key, (*entry)->value));
  }
}

// A log file has the same container as a row file.
Result<void> verify_file(Target& target, const proto::BackupFile& file) {
  return read_row_file(target, file, {"", std::string(kLogFileKeyEnd)},
                       [](std::string_view, std::string_view) { return Result<void>(); });
}

}  // namespace tillerkv
