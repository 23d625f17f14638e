// Tables have LZ4 blocks, so the size of rows in memory says little about their size in a file. These convert between
// the two. See journal/row-compression.md.
#pragma once

#include "table/rows/rocksdb/rocks_support.h"

namespace tillerkv {

// Estimates the file bytes of rows, by compressing them in blocks as a table does.
class FileSizeEstimator {
 public:
  void add_row(std::string_view key, std::string_view value);
  // A lower bound of compute_total_bytes, which omits the last block.
  std::uint64_t get_block_bytes() const { return bytes_; }
  // Ends the last block, and returns the file bytes of all rows.
  std::uint64_t compute_total_bytes();

 private:
  void compress_block();

  std::string block_;
  std::string compressed_block_;
  std::uint64_t bytes_ = 0;
};

// Of all tables together.
struct TableContentSizes {
  std::uint64_t row_bytes = 0;    // The keys and values, uncompressed.
  std::uint64_t index_bytes = 0;  // The indexes and filters.
};

// Extrapolates from the properties of a few tables, and reads no other block.
Result<TableContentSizes> estimate_content_sizes(rocksdb::DB& database);

}  // namespace tillerkv
