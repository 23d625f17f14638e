#include "table/rows/copy/copyable_tables.h"

#include <charconv>

#include "protocol/rows.h"
#include "table/rows/copy/copy_properties.h"
#include "table/rows/rocksdb/rocks_defects.h"

namespace tillerkv {
namespace {

// A table is copied only if it has this many times the bytes of all other tables in its prefix.
constexpr std::uint64_t kMinSizeFactor = 4;
// One call of list_differences takes this many keys from the tables, and from each other layer.
constexpr std::size_t kMaxKeyCount = 1024;
// RocksDB returns the entries with their values, of up to 1 MiB each.
constexpr std::size_t kEntryBatchSize = 128;

// The tables that overlap a range.
struct OverlappingTables {
  std::shared_ptr<const rocksdb::TableProperties> copied_table;
  ClearedRanges range_tombstones;  // Of the others.
};

Result<OverlappingTables> read_overlapping_tables(rocksdb::DB& database, const KeyRange& range,
                                                  const std::string& copied_path) {
  const rocksdb::Range bounds(range.begin, range.end);
  rocksdb::TablePropertiesCollection collection;
  RETURN_IF_ERROR(
      convert_status(database.GetPropertiesOfTablesInRange(database.DefaultColumnFamily(), &bounds, 1, &collection)));
  const auto copied = collection.extract(copied_path);
  if (!copied) return make_error(ErrorCode::conflict, "a compaction has replaced {}", copied_path);
  OverlappingTables tables{copied.mapped()};
  for (const auto& [path, properties] : collection) {
    for (const KeyRange& tombstone : list_range_tombstones(*properties)) {
      tables.range_tombstones.add_range(tombstone.begin, tombstone.end, /*version=*/0);
    }
  }
  return tables;
}

// Unites keys and ranges. A source with too many keys shortens the prefix.
class DifferenceCollector {
 public:
  explicit DifferenceCollector(KeyRange range) : prefix_(std::move(range)) {}

  void add_range(std::string_view begin, std::string_view end) {
    begin = std::max<std::string_view>(begin, prefix_.begin);
    if (begin < end) ranges_.add_range(begin, end, /*version=*/0);
  }

  // Adds the writes from `min_version` on.
  Result<void> add_layer(const RowLayer& layer, Version min_version) {
    const KeyRange range = prefix_;
    const WriteScan scan{range.begin, range.end, /*base_version=*/kNewestVersion, /*last_version=*/kNewestVersion};
    layer.visit_cleared_ranges(scan, [&](std::string_view begin, std::string_view end, Version version) {
      if (version >= min_version) add_range(begin, end);
    });
    key_count_ = 0;
    return layer.visit_writes(
        scan, [&](std::string_view key, const RowVersion& row) { return row.version < min_version || add_key(key); });
  }

  Result<void> add_tables(rocksdb::DB& database, const rocksdb::TableProperties& excluded_table) {
    rocksdb::ReadOptions options;
    options.fill_cache = false;
    options.table_filter = [&](const rocksdb::TableProperties& table) {
      return table.db_session_id != excluded_table.db_session_id ||
             table.orig_file_number != excluded_table.orig_file_number;
    };
    key_count_ = 0;
    for (std::string begin = prefix_.begin;;) {
      std::vector<rocksdb::KeyVersion> entries;
      RETURN_IF_ERROR(
          convert_status(list_table_entries(database, options, {begin, prefix_.end}, kEntryBatchSize, entries)));
      const bool has_added_all =
          std::ranges::all_of(entries, [&](const auto& entry) { return add_key(entry.user_key); });
      if (!has_added_all || entries.size() < kEntryBatchSize) return {};
      begin = get_successor_key(entries.back().user_key);
    }
  }

  FileDifferences build_differences() const {
    FileDifferences differences{ranges_.list_ranges(), prefix_.end};
    std::erase_if(differences.ranges, [&](const KeyRange& range) { return range.begin >= prefix_.end; });
    if (!differences.ranges.empty())
      differences.ranges.back().end = std::min(differences.ranges.back().end, prefix_.end);
    return differences;
  }

 private:
  // The keys of one source ascend. Returns false if `key` and all later ones are outside the prefix.
  bool add_key(std::string_view key) {
    if (key >= prefix_.end) return false;
    const std::string successor_key = get_successor_key(key);
    add_range(key, successor_key);
    if (++key_count_ == kMaxKeyCount) prefix_.end = successor_key;
    return true;
  }

  KeyRange prefix_;
  ClearedRanges ranges_;
  std::size_t key_count_ = 0;  // Of the current source.
};

}  // namespace

Result<CopyableFile> CopyableTables::find_file(const KeyRange& range, std::uint64_t min_bytes) {
  using Table = rocksdb::LiveFileMetaData;
  std::vector<Table> tables;
  database_.get_tables().GetLiveFilesMetaData(&tables);
  std::erase_if(tables, [&](const Table& table) {
    return table.size < min_bytes || table.smallestkey < range.begin || table.largestkey >= range.end;
  });
  std::ranges::sort(tables, {}, &Table::smallestkey);
  for (const Table& table : tables) {
    const std::string end = get_successor_key(table.largestkey);
    const auto can_copy_from = [&](const std::string& begin) {
      if (database_.estimate_size(begin, end) > table.size + table.size / kMinSizeFactor) return false;
      const auto overlapping =
          read_overlapping_tables(database_.get_tables(), {begin, end}, table.directory + table.name);
      return overlapping && can_ingest_table(*overlapping->copied_table) &&
             !overlapping->range_tombstones.overlaps_range(table.smallestkey, end);
    };
    if (!can_copy_from(table.smallestkey)) continue;
    if (range.begin != table.smallestkey && !can_copy_from(range.begin)) return CopyableFile{.end = table.smallestkey};
    return CopyableFile{format_name(table.file_number), table.size, end};
  }
  return CopyableFile{.end = range.end};
}

// A failed read is left to the read of the same rows, with which the copy continues.
Result<std::string> CopyableTables::read_file(const std::string& name, std::uint64_t offset) {
  const Result<std::string> path = get_path(name);
  RETURN_IF_ERROR(path);
  std::unique_ptr<rocksdb::RandomAccessFile> file;
  rocksdb::Status status = rocksdb::Env::Default()->NewRandomAccessFile(*path, &file, {});
  std::string buffer(kReadReplyBytes, '\0');
  rocksdb::Slice content;
  if (status.ok()) status = file->Read(offset, buffer.size(), &content, buffer.data());
  if (!status.ok()) return make_error(ErrorCode::conflict, "{}", status.ToString());
  buffer.resize(content.size());
  return buffer;
}

// The snapshot of `view` keeps compactions from dropping any entry that the buffers of `view` lack.
Result<FileDifferences> CopyableTables::list_differences(const std::string& name, const KeyRange& range,
                                                         Version version) {
  const Result<std::string> path = get_path(name);
  RETURN_IF_ERROR(path);
  const Result<std::shared_ptr<const ReadView>> view = get_view_(version);
  RETURN_IF_ERROR(view);
  rocksdb::DB& database = database_.get_tables();
  Result<OverlappingTables> tables = read_overlapping_tables(database, range, *path);
  RETURN_IF_ERROR(tables);
  DifferenceCollector collector(range);
  RETURN_IF_ERROR(collector.add_tables(database, *tables->copied_table));
  // Meanwhile a compaction may have merged entries into the file's successor, or a new range tombstone hidden them.
  tables = read_overlapping_tables(database, range, *path);
  RETURN_IF_ERROR(tables);
  for (const KeyRange& tombstone : tables->range_tombstones.list_ranges()) {
    collector.add_range(tombstone.begin, tombstone.end);
  }
  const Scan scan{.begin = range.begin, .end = range.end, .version = kNewestVersion};
  RowLayers layers;
  (*view)->append_buffer_layers(scan, layers);
  for (const RowLayer* layer : layers) RETURN_IF_ERROR(collector.add_layer(*layer, /*min_version=*/0));
  // The file may hold later writes, and no table need hold a row that a later write has deleted.
  if (const FlushedState& flushed = *(*view)->flushed; version < flushed.version) {
    layers.clear();
    RETURN_IF_ERROR(flushed.history.append_flush_layers(database_.get_rows_options(), scan, version, layers));
    for (const RowLayer* layer : layers) RETURN_IF_ERROR(collector.add_layer(*layer, version + 1));
  }
  return collector.build_differences();
}

std::string CopyableTables::format_name(std::uint64_t file_number) const {
  std::string session_id;
  std::ignore = database_.get_tables().GetDbSessionId(session_id);
  return fmt::format("{}-{}", file_number, session_id);
}

Result<std::string> CopyableTables::get_path(const std::string& name) const {
  std::uint64_t file_number = 0;
  std::from_chars(name.data(), name.data() + name.size(), file_number);
  if (name != format_name(file_number)) {
    return make_error(ErrorCode::conflict, "{} names no table of the open store", quote_key(name));
  }
  return fmt::format("{}/{:06}.sst", database_.get_tables().GetName(), file_number);
}

}  // namespace tillerkv
