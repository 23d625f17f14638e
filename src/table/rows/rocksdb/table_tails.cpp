#include "table/rows/rocksdb/table_tails.h"

#include <rocksdb/sst_file_reader.h>
#include <xxhash.h>

#include <charconv>

#include "common/bytes.h"
#include "common/logging.h"
#include "table/rows/rocksdb/rocks_defects.h"

namespace tillerkv {
namespace {

namespace fs = std::filesystem;
using Table = rocksdb::LiveFileMetaData;

constexpr std::uint64_t kTailFormatVersion = 1;
constexpr std::size_t kHeaderBytes = 16;
// Covers the block in which the local rows begin, and their encoding.
constexpr std::uint64_t kMarginBytes = std::uint64_t{8} << 10;
// The file system reads a block before it overwrites a part of it, which fails for an unreadable sector.
constexpr std::uint64_t kBlockBytes = 4096;

std::vector<Table> list_tables(rocksdb::DB& database) {
  std::vector<Table> tables;
  database.GetLiveFilesMetaData(&tables);
  return tables;
}

fs::path get_table_path(const Table& table) { return fs::path(table.directory) / table.relative_filename; }

fs::path get_copy_path(const Table& table) {
  return fs::path(table.directory) /
         fmt::format("{}{}-{}-{}", kTailPrefix, table.file_number, table.size, table.largest_seqno);
}

fs::path get_marker_path(const Table& table) { return get_copy_path(table) += ".restored"; }

bool has_local_rows(const Table& table) { return table.largestkey > kKeySpaceEnd; }

std::string encode_header(std::string_view tail) {
  std::string header;
  append_fixed64(header, kTailFormatVersion);
  append_fixed64(header, XXH3_64bits(tail.data(), tail.size()));
  return header;
}

// Fails unless `table` opens and its local rows are readable.
Result<std::uint64_t> find_tail_offset(const rocksdb::Options& options, const Table& table) {
  rocksdb::SstFileReader reader(options);
  RETURN_IF_ERROR(convert_status(reader.Open(get_table_path(table))));
  const Result<std::uint64_t> row_bytes = read_local_rows([&](rocksdb::ReadOptions& read_options) {
    // Includes the state record.
    read_options.iterate_upper_bound = nullptr;
    return reader.NewIterator(read_options);
  });
  RETURN_IF_ERROR(row_bytes);
  const std::uint64_t data_bytes = std::min(reader.GetTableProperties()->data_size, table.size);
  return (data_bytes - std::min(data_bytes, *row_bytes + kMarginBytes)) / kBlockBytes * kBlockBytes;
}

Result<std::string> read_copy(const Table& table) {
  const fs::path path = get_copy_path(table);
  std::string bytes;
  RETURN_IF_ERROR(convert_status(rocksdb::ReadFileToString(rocksdb::Env::Default(), path, &bytes)));
  const std::string header = bytes.substr(0, kHeaderBytes);
  bytes.erase(0, kHeaderBytes);
  if (header == encode_header(bytes) && bytes.size() <= table.size) return bytes;
  return make_error(ErrorCode::corruption, "{} has a wrong format version, checksum or size", path.string());
}

Result<std::string> read_tail(const Table& table, std::uint64_t offset) {
  std::unique_ptr<rocksdb::RandomAccessFile> file;
  RETURN_IF_ERROR(convert_status(rocksdb::Env::Default()->NewRandomAccessFile(get_table_path(table), &file, {})));
  std::string buffer(table.size - offset, '\0');
  rocksdb::Slice tail;
  RETURN_IF_ERROR(convert_status(file->Read(offset, buffer.size(), &tail, buffer.data())));
  if (tail.size() != buffer.size()) return make_error(ErrorCode::corruption, "table {} is truncated", table.name);
  return tail.ToString();
}

Result<void> write_copy(const rocksdb::Options& options, const Table& table) {
  const Result<std::uint64_t> offset = find_tail_offset(options, table);
  RETURN_IF_ERROR(offset);
  const Result<std::string> tail = read_tail(table, *offset);
  RETURN_IF_ERROR(tail);
  return convert_status(
      rocksdb::WriteStringToFile(rocksdb::Env::Default(), encode_header(*tail) + *tail, get_copy_path(table)));
}

// Keeps the content of an existing file.
Result<void> create_file(const fs::path& path) {
  std::unique_ptr<rocksdb::WritableFile> file;
  RETURN_IF_ERROR(convert_status(rocksdb::Env::Default()->ReopenWritableFile(path, &file, {})));
  return sync_directory(path.parent_path());
}

// Writes in place, which also repairs the links in the history.
Result<void> restore_tail(const Table& table) {
  Result<std::string> tail = read_copy(table);
  RETURN_IF_ERROR(tail);
  const std::uint64_t offset = table.size - tail->size();
  tail->append((kBlockBytes - table.size % kBlockBytes) % kBlockBytes, '\0');
  RETURN_IF_ERROR(create_file(get_marker_path(table)));
  std::unique_ptr<rocksdb::RandomRWFile> file;
  RETURN_IF_ERROR(convert_status(rocksdb::Env::Default()->NewRandomRWFile(get_table_path(table), &file, {})));
  RETURN_IF_ERROR(convert_status(file->Write(offset, *tail)));
  std::error_code error;
  fs::resize_file(get_table_path(table), table.size, error);
  RETURN_IF_ERROR(convert_file_error(error, get_table_path(table)));
  return convert_status(file->Fsync());
}

// A writable open deletes the unlisted tables with `numbers`. They are the output of an interrupted compaction or
// flush, unless the manifest has lost the record of a compaction. A link keeps each, in case the mirror has lost that
// record too.
Result<void> preserve_unlisted_tables(const fs::path& directory, const std::set<std::uint64_t>& numbers) {
  if (read_sequence_file(directory).value_or(0) == 0 || !is_manifest_mirrored(directory)) {
    return make_error(ErrorCode::corruption, "unlisted table {} may hold the rows of a missing table",
                      *numbers.begin());
  }
  for (const std::uint64_t number : numbers) {
    const fs::path link_path = directory / fmt::format("{}{}", kUnlistedPrefix, number);
    std::error_code error;
    fs::create_hard_link(directory / fmt::format("{:06}.sst", number), link_path, error);
    if (error != std::errc::file_exists) RETURN_IF_ERROR(convert_file_error(error, link_path));
  }
  return sync_directory(directory);
}

// A checkpoint needs a file for each table.
Result<void> create_missing_tables(const fs::path& directory, const std::vector<Table>& tables) {
  std::set<std::uint64_t> unlisted_numbers;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error), end; !error && entry != end; entry.increment(error)) {
    const std::string name = entry->path().filename();
    std::uint64_t number = 0;
    std::from_chars(name.data(), name.data() + name.size(), number);
    if (name.ends_with(".sst")) unlisted_numbers.insert(number);
  }
  RETURN_IF_ERROR(convert_file_error(error, directory));
  std::vector<const Table*> missing_tables;
  for (const Table& table : tables) {
    if (unlisted_numbers.erase(table.file_number) == 0) missing_tables.push_back(&table);
  }
  if (missing_tables.empty()) return {};
  const std::uint64_t min_missing_number = std::ranges::min(missing_tables, {}, &Table::file_number)->file_number;
  unlisted_numbers.erase(unlisted_numbers.begin(), unlisted_numbers.upper_bound(min_missing_number));
  if (!unlisted_numbers.empty()) RETURN_IF_ERROR(preserve_unlisted_tables(directory, unlisted_numbers));
  for (const Table* table : missing_tables) RETURN_IF_ERROR(create_file(get_table_path(*table)));
  return {};
}

}  // namespace

void TailWriter::update_copies(rocksdb::DB& database) {
  std::set<fs::path> paths;
  for (const Table& table : list_tables(database)) {
    if (!has_local_rows(table)) continue;
    const fs::path& path = *paths.insert(get_copy_path(table)).first;
    const bool is_copied = copy_paths_ ? copy_paths_->contains(path) : read_copy(table).has_value();
    if (!is_copied) std::ignore = write_copy(database.GetOptions(), table);
  }
  const bool has_obsolete_copies = !copy_paths_ || !std::ranges::includes(paths, *copy_paths_);
  copy_paths_ = paths;
  if (!has_obsolete_copies) return;
  std::error_code error;
  for (fs::directory_iterator entry(database.GetName(), error), end; !error && entry != end; entry.increment(error)) {
    const fs::path& path = entry->path();
    if (path.filename().string().starts_with(kTailPrefix) && !paths.contains(fs::path(path).replace_extension())) {
      fs::remove(path, error);
    }
  }
}

Result<void> restore_table_tails(rocksdb::Options options, const fs::path& directory) {
  options.create_if_missing = options.paranoid_checks = false;
  const auto database = open_database(options, directory, /*is_read_only=*/true);
  RETURN_IF_ERROR(database);
  const std::vector<Table> tables = list_tables(**database);
  RETURN_IF_ERROR(create_missing_tables(directory, tables));
  Result<void> space_result;
  for (const Table& table : tables) {
    if (!has_local_rows(table) || find_tail_offset(options, table)) continue;
    const Result<void> result = restore_tail(table);
    LOG_WARNING("restoring the tail of table {}: {}", table.relative_filename,
                result ? "done" : result.error().message);
    if (!result && result.error().code == ErrorCode::out_of_space) space_result = result;
  }
  return space_result;
}

Result<void> restore_damaged_tail(const Table& table) {
  if (!has_local_rows(table)) return {};
  const Result<std::string> copy = read_copy(table);
  RETURN_IF_ERROR(copy);
  return read_tail(table, table.size - copy->size()).value_or("") == *copy ? Result<void>() : restore_tail(table);
}

Result<void> verify_restored_tables(rocksdb::DB& database) {
  for (const Table& table : list_tables(database)) {
    std::error_code error;
    if (!has_local_rows(table) || (!fs::exists(get_marker_path(table), error) && !error)) continue;
    rocksdb::SstFileReader reader(database.GetOptions());
    RETURN_IF_ERROR(convert_status(reader.Open(get_table_path(table))));
    RETURN_IF_ERROR(convert_status(reader.VerifyChecksum()));
    fs::remove(get_marker_path(table), error);
  }
  return {};
}

Result<std::uint64_t> read_local_rows(RocksLayer::IteratorFactory create_iterator) {
  const RocksLayer rows(std::move(create_iterator));
  const auto cursor = rows.create_cursor({.begin = kKeySpaceEnd, .end = kRowKeyLimit, .version = kNewestVersion});
  const LayerCursor::Position& position = cursor->get_position();
  RETURN_IF_ERROR(cursor->seek_key(kKeySpaceEnd));
  std::uint64_t bytes = 0;
  while (position.row) {
    bytes += position.key.size() + position.row->value.value_or("").size();
    RETURN_IF_ERROR(cursor->advance_key());
  }
  return bytes;
}

}  // namespace tillerkv
