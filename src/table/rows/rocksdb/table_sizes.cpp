#include "table/rows/rocksdb/table_sizes.h"

#include <lz4.h>

namespace tillerkv {
namespace {

constexpr std::uint64_t kSampleCount = 8;

}  // namespace

void FileSizeEstimator::add_row(std::string_view key, std::string_view value) {
  block_.append(key).append(value);
  if (block_.size() >= kRowBlockBytes) compress_block();
}

std::uint64_t FileSizeEstimator::compute_total_bytes() {
  if (!block_.empty()) compress_block();
  return bytes_;
}

// As in RocksDB, a block stays uncompressed unless LZ4 saves an eighth of it.
void FileSizeEstimator::compress_block() {
  compressed_block_.resize(block_.size() - block_.size() / 8);
  const int bytes = LZ4_compress_default(block_.data(), compressed_block_.data(), static_cast<int>(block_.size()),
                                         static_cast<int>(compressed_block_.size()));
  bytes_ += bytes > 0 ? bytes : block_.size();
  block_.clear();
}

Result<TableContentSizes> estimate_content_sizes(rocksdb::DB& database) {
  std::vector<rocksdb::LiveFileMetaData> tables;
  database.GetLiveFilesMetaData(&tables);
  std::uint64_t total_bytes = 0;
  for (const rocksdb::LiveFileMetaData& table : tables) total_bytes += table.size;
  // Each sampled table stands for an equal share of the bytes.
  const std::uint64_t share_bytes = total_bytes / kSampleCount + 1;
  TableContentSizes sizes;
  std::uint64_t offset = share_bytes / 2;
  for (const rocksdb::LiveFileMetaData& table : tables) {
    const std::uint64_t share_count = (offset + table.size) / share_bytes - offset / share_bytes;
    offset += table.size;
    if (share_count == 0) continue;
    const rocksdb::Range range(table.smallestkey, table.smallestkey);
    rocksdb::TablePropertiesCollection collection;
    RETURN_IF_ERROR(
        convert_status(database.GetPropertiesOfTablesInRange(database.DefaultColumnFamily(), &range, 1, &collection)));
    const auto entry = collection.find(table.directory + table.name);
    if (entry == collection.end()) return make_error(ErrorCode::unavailable, "table {} was compacted", table.name);
    const rocksdb::TableProperties& properties = *entry->second;
    const auto scale_bytes = [&](std::uint64_t bytes) {
      return static_cast<std::uint64_t>(static_cast<double>(bytes) / static_cast<double>(table.size) *
                                        static_cast<double>(share_count * share_bytes));
    };
    sizes.row_bytes += scale_bytes(properties.raw_key_size + properties.raw_value_size);
    sizes.index_bytes += scale_bytes(properties.index_size + properties.filter_size);
  }
  return sizes;
}

}  // namespace tillerkv
