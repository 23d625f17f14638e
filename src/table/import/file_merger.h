#pragma once

#include <deque>

#include "common/bytes.h"
#include "table/rows/staged_files.h"

namespace tillerkv {

// Reads overlapping staged files in key order. It removes a file that is damaged, so that it is sent again.
class FileMerger {
 public:
  FileMerger(StagedFiles& staged_files, std::span<const StagedFile> files);

  // Returns the next packed rows, as many as fit in `max_bytes` and at least one; an empty string after the last.
  // Fails with invalid_argument if a key occurs twice.
  Result<std::string> read_rows(std::size_t max_bytes);

 private:
  struct Cursor {
    std::string name;
    std::string buffer;  // Holds the file's first key until the file is opened.
    std::unique_ptr<StagedFileReader> reader;
    std::string_view key;
    std::string_view rows;  // From the row of `key` to the end of the buffer.
  };

  Result<void> fill_buffer(Cursor& cursor);

  StagedFiles& staged_files_;
  std::deque<Cursor> cursors_;
  std::vector<Cursor*> heap_;
};

}  // namespace tillerkv
