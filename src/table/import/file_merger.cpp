#include "table/import/file_merger.h"

#include <algorithm>

namespace tillerkv {
namespace {

constexpr std::size_t kTotalBufferBytes = std::size_t{64} << 20;
constexpr std::size_t kMaxBufferBytes = std::size_t{256} << 10;

}  // namespace

FileMerger::FileMerger(StagedFiles& staged_files, std::span<const StagedFile> files) : staged_files_(staged_files) {
  for (const StagedFile& file : files) {
    Cursor& cursor = cursors_.emplace_back(file.name, file.first_key);
    cursor.key = cursor.buffer;
    heap_.push_back(&cursor);
  }
  std::ranges::make_heap(heap_, std::greater(), &Cursor::key);
}

Result<void> FileMerger::fill_buffer(Cursor& cursor) {
  if (!cursor.reader) {
    auto reader = staged_files_.open_file(cursor.name);
    RETURN_IF_ERROR(reader);
    cursor.reader = std::move(*reader);
  }
  Result<std::string> rows = cursor.reader->read_rows(std::min(kTotalBufferBytes / cursors_.size(), kMaxBufferBytes));
  RETURN_IF_ERROR(rows);
  cursor.buffer.swap(*rows);
  cursor.rows = cursor.buffer;
  if (cursor.rows.empty()) cursor.reader.reset();
  return {};
}

Result<std::string> FileMerger::read_rows(std::size_t max_bytes) {
  std::string rows;
  std::size_t last_row_offset = 0;
  while (!heap_.empty()) {
    Cursor& cursor = *heap_.front();
    if (!rows.empty() && cursor.key == ByteReader(std::string_view(rows).substr(last_row_offset)).read_string()) {
      return make_error(ErrorCode::invalid_argument, "duplicate key {} in the input", quote_key(cursor.key));
    }
    if (!cursor.rows.empty()) {
      ByteReader reader(cursor.rows);
      reader.read_string();
      reader.read_string();
      const std::size_t row_bytes = cursor.rows.size() - reader.get_remaining().size();
      if (!rows.empty() && rows.size() + row_bytes > max_bytes) break;
      last_row_offset = rows.size();
      rows += cursor.rows.substr(0, row_bytes);
      cursor.rows.remove_prefix(row_bytes);
    }
    std::ranges::pop_heap(heap_, std::greater(), &Cursor::key);
    if (Result<void> result = cursor.rows.empty() ? fill_buffer(cursor) : Result<void>(); !result) {
      if (result.error().code == ErrorCode::corruption) RETURN_IF_ERROR(staged_files_.remove_file(cursor.name));
      return std::unexpected(std::move(result.error()));
    }
    if (cursor.rows.empty()) {
      heap_.pop_back();
    } else {
      cursor.key = ByteReader(cursor.rows).read_string();
      std::ranges::push_heap(heap_, std::greater(), &Cursor::key);
    }
  }
  return rows;
}

}  // namespace tillerkv
