#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/keys.h"
#include "common/result.h"

namespace tillerkv {

// A file that holds most rows of a prefix of some range, and no row outside that prefix.
struct CopyableFile {
  std::string name;  // Empty if there is no such file. No other open store accepts it.
  std::uint64_t bytes = 0;
  // The end of the prefix. Without a file, where the next such prefix starts, or the end of the range.
  std::string end;
};

// The parts of a prefix of some range in which the rows of a file may be outdated, deleted or incomplete.
struct FileDifferences {
  std::vector<KeyRange> ranges;  // Ascending and disjoint.
  std::string end;               // Of the prefix, which is not empty.
};

// The files of a RowStore that another one can ingest unparsed; see StagedFiles::write_file_part. Thread-safe; all
// calls may block. Those with a `name` return `conflict` once the store has replaced that file. See
// journal/file-copies.md.
class CopyableFiles {
 public:
  virtual ~CopyableFiles() = default;

  // Files that are written from now on preferably end before each of the ascending `keys`.
  virtual void set_boundary_keys(std::vector<std::string> keys) = 0;
  // Ignores files smaller than `min_bytes`.
  virtual Result<CopyableFile> find_file(const KeyRange& range, std::uint64_t min_bytes) = 0;
  // Returns about kReadReplyBytes, or the rest of the file.
  virtual Result<std::string> read_file(const std::string& name, std::uint64_t offset) = 0;
  // Compares the file with the rows at `version`. Its requirements and other errors are those of
  // RowStore::read_changes. `range` ends where the prefix of the file does.
  virtual Result<FileDifferences> list_differences(const std::string& name, const KeyRange& range, Version version) = 0;
};

}  // namespace tillerkv
