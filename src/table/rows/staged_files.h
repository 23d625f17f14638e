#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/keys.h"
#include "common/result.h"

namespace tillerkv {

struct StagedFile {
  bool operator==(const StagedFile&) const = default;

  std::string name;
  std::string first_key;
  std::string last_key;
  std::uint64_t row_count = 0;
};

// Reads one file in key order. It must not outlive the store, and may fail once the file is removed or replaced.
class StagedFileReader {
 public:
  virtual ~StagedFileReader() = default;

  // Returns the next packed rows, through the first that reaches `max_bytes`; an empty string after the last row.
  virtual Result<std::string> read_rows(std::size_t max_bytes) = 0;
};

// Sorted row files on the disk of a RowStore, which no read sees before RowStore::ingest_files. They survive restarts
// and erasures. Thread-safe; all calls may block. No error affects the store.
class StagedFiles {
 public:
  virtual ~StagedFiles() = default;

  // Creates or replaces a file, atomically and durably. `rows` are packed as by append_row.
  // Returns invalid_argument if describe_staged_rows does.
  virtual Result<void> write_file(std::string_view name, std::string_view rows) = 0;
  // Appends a result of CopyableFiles::read_file to a new file, which counts as damaged until it has all `file_bytes`.
  // The last part makes it durable, or fails if any checksum is wrong.
  virtual Result<void> write_file_part(std::string_view name, std::uint64_t offset, std::string_view content,
                                       std::uint64_t file_bytes) = 0;
  // Returns `corruption` if the file is missing or damaged.
  virtual Result<std::unique_ptr<StagedFileReader>> open_file(std::string_view name) = 0;
  // In order of name. A file that is too damaged to open has the keys "" and kKeySpaceEnd, and a row_count of 0.
  virtual Result<std::vector<StagedFile>> list_files() = 0;
  // Ignores a missing file, and does not affect an earlier ingestion. A crash may undo it.
  virtual Result<void> remove_file(std::string_view name) = 0;
};

// At `version`, the rows of `ranges` are replaced with those of the staged files.
struct Ingestion {
  Version version = 0;
  std::vector<KeyRange> ranges;  // Ascending, disjoint, not empty, and below kKeySpaceEnd.
  // In key order, and disjoint. Each file lies within one range, or within adjacent ones. There may be none.
  std::vector<std::string> file_names;
  // Whether the files may hold values that were overwritten long ago. Each purge of the ranges then starts again.
  bool has_outdated_rows = false;
};

// Returns invalid_argument unless `name` has 1 to 200 characters of [A-Za-z0-9._-].
Result<void> validate_staged_name(std::string_view name);
// Returns invalid_argument for an invalid name, and unless `rows` holds at least one row and its keys ascend strictly.
Result<StagedFile> describe_staged_rows(std::string_view name, std::string_view rows);
// Returns `ranges` with the adjacent ones joined, or invalid_argument if the requirements of Ingestion are violated.
Result<std::vector<KeyRange>> join_ingested_ranges(std::span<const KeyRange> ranges, std::span<const StagedFile> files);

}  // namespace tillerkv
