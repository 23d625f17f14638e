// RocksDB's settings, and the encoding of single-version rows.
#pragma once

#include <rocksdb/db.h>

#include <filesystem>
#include <functional>

#include "table/rows/rocksdb/rocks_errors.h"
#include "table/rows/row_layer.h"
#include "table/rows/row_store.h"

namespace tillerkv {

// Above all rows. In a rows file it holds the state record, and in a versions file the cleared ranges.
inline constexpr std::string_view kReservedKey = kRowKeyLimit;
// Before compression. A block ends with the row that reaches this size.
inline constexpr std::size_t kRowBlockBytes = 4096;

Result<void> sync_directory(const std::filesystem::path& directory);
Result<void> link_file(const std::filesystem::path& source_path, const std::filesystem::path& link_path);

// For the database, its checkpoints and rows files.
rocksdb::Options make_rows_options(std::size_t block_cache_bytes, std::size_t write_buffer_bytes);

// Opens the database in `directory`. A read-only database modifies no file.
Result<std::unique_ptr<rocksdb::DB>> open_database(const rocksdb::Options& options,
                                                   const std::filesystem::path& directory, bool is_read_only);
// Like open_database, but a table whose footer or metadata blocks are unreadable fails only the reads of its key range.
Result<std::unique_ptr<rocksdb::DB>> open_damaged_database(rocksdb::Options options,
                                                           const std::filesystem::path& directory, bool is_read_only);

// For a reader of one rows file, whose deltas lack their bases: it skips them.
rocksdb::Options make_history_options(rocksdb::Options rows_options);

// Replaces `output`. Requires: `row` has a value or a delta. A delta without its base becomes a merge operand.
void encode_row(const RowVersion& row, std::string& output);
// A staged file is written before its version is known, so its rows hold version 0. They get `ingested_version`.
RowVersion decode_row(std::string_view bytes, Version ingested_version = 0);

// Single-version rows: a database snapshot, a checkpoint or a rows file.
class RocksLayer final : public RowLayer {
 public:
  // Returns an iterator that the caller owns.
  using IteratorFactory = std::function<rocksdb::Iterator*(rocksdb::ReadOptions&)>;

  explicit RocksLayer(IteratorFactory create_iterator, Version ingested_version = 0)
      : create_iterator_(std::move(create_iterator)), ingested_version_(ingested_version) {}

  std::unique_ptr<LayerCursor> create_cursor(const Scan& scan) const override;

 private:
  IteratorFactory create_iterator_;
  Version ingested_version_;
};

}  // namespace tillerkv
