#include "table/rows/rocksdb/damaged_blocks.h"

#include <rocksdb/cache.h>
#include <rocksdb/sst_file_reader.h>
#include <rocksdb/table.h>

#include <sstream>

#include "common/logging.h"
#include "table/rows/rocksdb/table_tails.h"

namespace tillerkv {
namespace {

using Table = rocksdb::LiveFileMetaData;

struct BlockHandle {
  std::uint64_t offset = 0;
  std::uint64_t size = 0;  // Without the trailer.
};

std::vector<Table> list_tables(rocksdb::DB& database) {
  std::vector<Table> tables;
  database.GetLiveFilesMetaData(&tables);
  return tables;
}

// Table::name starts with a slash.
std::optional<Table> find_named_table(rocksdb::DB& database, std::string_view text) {
  for (Table& table : list_tables(database)) {
    if (text.contains(table.name)) return std::move(table);
  }
  return std::nullopt;
}

// RocksDB reports the position of a block only in the text of its error.
Result<BlockHandle> parse_block_handle(const Error& error) {
  const std::size_t position = error.message.rfind(" offset ");
  if (!error.message.contains("block checksum mismatch") || position == std::string::npos) {
    return std::unexpected(error);
  }
  BlockHandle handle;
  std::string label;
  std::istringstream text(error.message.substr(position));
  if (!(text >> label >> handle.offset >> label >> handle.size)) return std::unexpected(error);
  return handle;
}

class TableExaminer {
 public:
  TableExaminer(rocksdb::DB& database, Table table)
      : table_(std::move(table)), path_(table_.directory + table_.name), options_(database.GetOptions()) {}

  Result<void> open_table() { return convert_status(reader_.Open(path_)); }
  // VerifyChecksum omits the filter partitions. An open reads them if it has a cache to put them in.
  Result<void> verify_checksums() {
    RETURN_IF_ERROR(convert_status(reader_.VerifyChecksum()));
    return convert_status(rocksdb::SstFileReader(replace_cache(options_, rocksdb::NewLRUCache(0))).Open(path_));
  }

  // Calls `handle_damage` for the first damaged block of each key range. If that returns true, the block is emptied.
  Result<void> visit_damage(absl::FunctionRef<Result<bool>(const KeyRange&)> handle_damage) {
    const bool has_intact_tail = restore_damaged_tail(table_).has_value();
    RETURN_IF_ERROR(open_table());
    for (std::string key = table_.smallestkey; key < kRowKeyLimit;) {
      const Result<void> result = scan_forward(key);
      if (result) break;
      const Result<BlockHandle> handle = parse_block_handle(result.error());
      RETURN_IF_ERROR(handle);
      const std::string end = find_damage_end(key);
      // No other server has the local rows.
      if (end > kKeySpaceEnd && !has_intact_tail) return result;
      const Result<bool> should_empty = handle_damage({key, std::min(end, std::string(kKeySpaceEnd))});
      RETURN_IF_ERROR(should_empty);
      if (*should_empty) {
        RETURN_IF_ERROR(empty_block(*handle));
      } else {
        key = end;
        has_remaining_damage_ = true;
      }
    }
    return has_remaining_damage_ ? Result<void>() : empty_damaged_filters();
  }

 private:
  static rocksdb::Options replace_cache(rocksdb::Options options, std::shared_ptr<rocksdb::Cache> cache) {
    auto table = *options.table_factory->GetOptions<rocksdb::BlockBasedTableOptions>();
    table.no_block_cache = cache == nullptr;
    table.block_cache = std::move(cache);
    table.cache_index_and_filter_blocks = false;
    options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
    return options;
  }

  // Advances `key` to the last readable key before the next damaged block, or before the end of the table.
  Result<void> scan_forward(std::string& key) const { return scan_keys({.begin = "", .end = kRowKeyLimit}, key); }

  // Sets `key` to each key of `scan` from that bound on.
  Result<void> scan_keys(const Scan& scan, std::string& key) const {
    const auto cursor = rows_.create_cursor(scan);
    RETURN_IF_ERROR(cursor->seek_key(key));
    for (const LayerCursor::Position& position = cursor->get_position(); !position.is_at_end;) {
      key = position.key;
      RETURN_IF_ERROR(position.is_suspended ? cursor->seek_key(key) : cursor->advance_key());
    }
    return {};
  }

  // Scans backward from ever more distant keys, until a scan starts beyond the damage that follows `last_key`.
  std::string find_damage_end(const std::string& last_key) const {
    for (std::size_t length = last_key.size();; --length) {
      const std::string prefix = last_key.substr(0, length);
      const bool is_last_prefix = prefix.find_first_not_of('\xff') == std::string::npos;
      const std::string start = is_last_prefix ? std::string(kRowKeyLimit) : get_prefix_range(prefix).end;
      std::string key = start;
      const Result<void> result = scan_keys({.begin = last_key, .end = kRowKeyLimit, .is_reverse = true}, key);
      if (!result && last_key < key && key < start) return get_successor_key(key);
      if (is_last_prefix) return get_successor_key(table_.largestkey);
    }
  }

  // A filter partition of zeros matches every key, so no row is lost. The partitions precede their index, which
  // filter_size includes.
  Result<void> empty_damaged_filters() {
    const auto properties = reader_.GetTableProperties();
    for (Result<void> result = verify_checksums(); !result; result = verify_checksums()) {
      const Result<BlockHandle> handle = parse_block_handle(result.error());
      RETURN_IF_ERROR(handle);
      if (handle->offset < properties->data_size ||
          handle->offset + handle->size >= properties->data_size + properties->filter_size) {
        return result;
      }
      RETURN_IF_ERROR(empty_block(*handle));
    }
    return {};
  }

  // Writes zeros; see intercept_create_block. The trailer is compression type 0 and the low half of its XXH3.
  Result<void> empty_block(const BlockHandle& handle) {
    if (handle.offset + handle.size >= table_.size || !emptied_offsets_.insert(handle.offset).second) {
      return make_error(ErrorCode::corruption, "cannot replace the block at offset {} of {}", handle.offset, path_);
    }
    LOG_WARNING("emptying the damaged block of {} bytes at offset {} of {}", handle.size, handle.offset, path_);
    std::string bytes(handle.size + 1, '\0');
    append_fixed64(bytes, XXH3_64bits(bytes.data(), handle.size));
    bytes.resize(handle.size + 1 + sizeof(std::uint32_t));
    std::unique_ptr<rocksdb::RandomRWFile> file;
    RETURN_IF_ERROR(convert_status(rocksdb::Env::Default()->NewRandomRWFile(path_, &file, {})));
    RETURN_IF_ERROR(convert_status(file->Write(handle.offset, bytes)));
    return convert_status(file->Fsync());
  }

  const Table table_;
  const std::string path_;
  const rocksdb::Options options_;
  rocksdb::SstFileReader reader_{replace_cache(options_, nullptr)};
  const RocksLayer rows_{[this](rocksdb::ReadOptions& options) { return reader_.NewIterator(options); }};
  std::set<std::uint64_t> emptied_offsets_;
  bool has_remaining_damage_ = false;
};

}  // namespace

std::vector<RowFile> list_table_files(rocksdb::DB& database, const KeyRange& range) {
  std::vector<RowFile> files;
  for (const Table& table : list_tables(database)) {
    if (table.smallestkey < range.end && range.begin <= table.largestkey) files.push_back({table.name, table.size});
  }
  return files;
}

std::optional<std::string> find_linked_table(rocksdb::DB& database, const Error& damage) {
  constexpr std::string_view kPathPrefix = "  in ";
  const std::size_t begin = damage.message.find(kPathPrefix);
  if (!parse_block_handle(damage) || begin == std::string::npos) return std::nullopt;
  const std::filesystem::path path =
      damage.message.substr(0, damage.message.rfind(" offset ")).substr(begin + kPathPrefix.size());
  for (Table& table : list_tables(database)) {
    if (std::error_code error; std::filesystem::equivalent(path, table.directory + table.name, error)) {
      return std::move(table.name);
    }
  }
  return std::nullopt;
}

Result<void> verify_table_file(rocksdb::DB& database, const std::string& name) {
  const std::optional<Table> table = find_named_table(database, name);
  if (!table) return {};
  TableExaminer examiner(database, *table);
  Result<void> result = examiner.open_table();
  if (result) result = examiner.verify_checksums();
  if (result || !find_named_table(database, name)) return {};
  return make_error(result.error().code, "table {}: {}", name, result.error().message);
}

Result<FileDamage> locate_damaged_blocks(rocksdb::DB& database, const Error& damage) {
  if (!damage.message.contains(".sst")) return std::unexpected(damage);
  const std::optional<Table> table = find_named_table(database, damage.message);
  if (!table) return {};
  FileDamage location{table->name};
  const Result<void> result = TableExaminer(database, *table).visit_damage([&](const KeyRange& range) {
    location.ranges.push_back(range);
    return false;
  });
  if (!find_named_table(database, table->name)) return {};
  RETURN_IF_ERROR(result);
  return location;
}

Result<void> empty_damaged_blocks(rocksdb::DB& database, const FileDamage& damage) {
  const std::optional<Table> table = find_named_table(database, damage.file_name);
  if (!table) return {};
  Result<void> result = TableExaminer(database, *table).visit_damage([&](const KeyRange& damaged) -> Result<bool> {
    const auto covers_block = [&](const KeyRange& range) {
      return range.begin <= damaged.begin && damaged.end <= range.end;
    };
    if (std::ranges::any_of(damage.ranges, covers_block)) return true;
    return make_error(ErrorCode::corruption, "table {} has further damage in {}", table->name, quote_range(damaged));
  });
  // A compaction may have deleted the file meanwhile.
  return find_named_table(database, table->name) ? result : Result<void>();
}

// The linker routes the constructor of RocksDB's Block through the following function. `contents` is the first member
// of its BlockContents. An empty block has exactly 8 bytes, so an emptied one is zeros, and is replaced here. It claims
// no restart point, which no written block does, and on which a lookup would use an uninitialized iterator.
// NOLINTBEGIN(misc-use-internal-linkage)
void create_block(void* block, rocksdb::Slice& contents, std::size_t bytes_per_bit,
                  void* statistics) asm("__real_" ROCKSDB_CREATE_BLOCK);
void intercept_create_block(void* block, rocksdb::Slice& contents, std::size_t bytes_per_bit,
                            void* statistics) asm("__wrap_" ROCKSDB_CREATE_BLOCK);
// NOLINTEND(misc-use-internal-linkage)

void intercept_create_block(void* block, rocksdb::Slice& contents, std::size_t bytes_per_bit, void* statistics) {
  static constexpr std::string_view kEmptyBlock("\0\0\0\0\1\0\0\0", 8);
  if (contents.ToStringView().ends_with(kEmptyBlock.substr(0, 4))) contents = kEmptyBlock;
  create_block(block, contents, bytes_per_bit, statistics);
}

}  // namespace tillerkv
