#include "table/rows/rocksdb/flush_files.h"

#include <rocksdb/sst_file_writer.h>
#include <rocksdb/table.h>

#include "protocol/rows.h"
#include "table/rows/compaction/tombstone_filter.h"
#include "tillerkv/limits.h"

namespace tillerkv {
namespace {

constexpr std::uint64_t kFormatVersion = 4;
// Version 3 has no ingestions, and version 2 no deltas either.
constexpr std::uint64_t kMinFormatVersion = 2;
// A group of versions of one key ends when it reaches this size.
constexpr std::size_t kVersionGroupBytes = 2048;

// Takes the position of an optional value's length, and exceeds every length.
constexpr std::uint64_t kDeltaTag = std::uint64_t{1} << 27;
static_assert(kDeltaTag > kMaxValueBytes + 1);

void append_version(std::string& group, const RowVersion& row) {
  append_varint(group, row.version);
  if (!row.delta) return append_optional_value(group, row.value);
  append_varint(group, kDeltaTag);
  append_varint(group, row.version - row.delta->first_version);
  append_fixed64(group, row.delta->sum);
}

RowVersion read_version(ByteReader& group) {
  const Version version = group.read_varint();
  if (ByteReader(group).read_varint() != kDeltaTag) return {version, read_optional_value(group)};
  group.read_varint();
  const Version first_version = version - group.read_varint();
  return {version, std::nullopt, Delta{group.read_fixed64(), first_version}};
}

void encode_group_key(std::string_view key, Version oldest_version, std::string& output) {
  output = key;
  append_fixed64(output, oldest_version);
}

std::string_view get_row_key(const rocksdb::Slice& group_key) {
  return {group_key.data(), group_key.size() - sizeof(Version)};
}

Version get_oldest_version(const rocksdb::Slice& group_key) {
  return ByteReader(group_key.ToStringView().substr(group_key.size() - sizeof(Version))).read_fixed64();
}

// Ascending by row key, then descending by version.
class GroupKeyComparator final : public rocksdb::Comparator {
 public:
  const char* Name() const override { return "tillerkv.VersionGroup.1"; }
  void FindShortSuccessor(std::string* /*key*/) const override {}
  void FindShortestSeparator(std::string* /*start*/, const rocksdb::Slice& /*limit*/) const override {}

  int Compare(const rocksdb::Slice& left, const rocksdb::Slice& right) const override {
    if (const int order = get_row_key(left).compare(get_row_key(right)); order != 0) return order;
    if (get_oldest_version(left) == get_oldest_version(right)) return 0;
    return get_oldest_version(left) > get_oldest_version(right) ? -1 : 1;
  }
};

rocksdb::Options make_unfiltered_options(rocksdb::Options options, std::size_t block_bytes) {
  auto table = *options.table_factory->GetOptions<rocksdb::BlockBasedTableOptions>();
  table.filter_policy = nullptr;
  table.partition_filters = false;
  table.block_size = block_bytes;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  return options;
}

rocksdb::Options make_versions_options(const rocksdb::Options& rows_options) {
  static const GroupKeyComparator comparator;
  rocksdb::Options options = make_unfiltered_options(rows_options, std::size_t{16} << 10);
  options.comparator = &comparator;
  options.table_properties_collector_factories.clear();
  return options;
}

// The file stays in level 0, where its index and filter are pinned, so partitions would only add a search.
rocksdb::Options make_ingested_options(rocksdb::Options options) {
  auto table = *options.table_factory->GetOptions<rocksdb::BlockBasedTableOptions>();
  table.index_type = rocksdb::BlockBasedTableOptions::kBinarySearch;
  table.partition_filters = false;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  return options;
}

// Adds kStartsGenerationProperty to a table.
class GenerationMarker final : public rocksdb::TablePropertiesCollectorFactory {
 public:
  const char* Name() const override { return kStartsGenerationProperty; }
  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context /*context*/) override {
    return new Collector();
  }

 private:
  struct Collector final : rocksdb::TablePropertiesCollector {
    const char* Name() const override { return kStartsGenerationProperty; }
    rocksdb::UserCollectedProperties GetReadableProperties() const override { return {}; }
    rocksdb::Status AddUserKey(const rocksdb::Slice& /*key*/, const rocksdb::Slice& /*value*/,
                               rocksdb::EntryType /*type*/, rocksdb::SequenceNumber /*sequence*/,
                               std::uint64_t /*file_size*/) override {
      return {};
    }
    rocksdb::Status Finish(rocksdb::UserCollectedProperties* properties) override {
      properties->emplace(kStartsGenerationProperty, "");
      return {};
    }
  };
};

// Ignores all entries after the first error.
class TableWriter {
 public:
  TableWriter(const rocksdb::Options& options, const std::filesystem::path& path)
      : writer_(rocksdb::EnvOptions(options), options, nullptr, /*invalidate_page_cache=*/false, rocksdb::Env::IO_HIGH),
        status_(writer_.Open(path)) {}

  void put_value(std::string_view key, std::string_view value) {
    if (status_.ok()) status_ = writer_.Put(key, value);
  }
  void merge_value(std::string_view key, std::string_view operand) {
    if (status_.ok()) status_ = writer_.Merge(key, operand);
  }
  void delete_key(std::string_view key) {
    if (status_.ok()) status_ = writer_.Delete(key);
  }
  // Covers only the keys of older files.
  void delete_range(const KeyRange& range) {
    if (status_.ok()) status_ = writer_.DeleteRange(range.begin, range.end);
  }

  Result<std::uint64_t> finish_file() {
    rocksdb::ExternalSstFileInfo file;
    if (status_.ok()) status_ = writer_.Finish(&file);
    RETURN_IF_ERROR(convert_status(status_));
    return file.file_size;
  }

 private:
  rocksdb::SstFileWriter writer_;
  rocksdb::Status status_;
};

class VersionsCursor final : public LayerCursor {
 public:
  VersionsCursor(rocksdb::SstFileReader& file, const Scan& scan) : scan_(scan), iterator_(file.NewIterator({})) {}

  Result<void> seek_key(std::string_view bound) override {
    // No group has kNewestVersion, so the target is between the groups of `bound` and those of all lower keys.
    encode_group_key(bound, kNewestVersion, target_);
    scan_.is_reverse ? iterator_->SeekForPrev(target_) : iterator_->Seek(target_);
    return update_position();
  }

  Result<void> advance_key() override {
    if (scan_.is_reverse) return seek_key(key_);
    if (is_at_key()) iterator_->Next();
    return is_at_key() ? seek_key(get_successor_key(key_)) : update_position();
  }

 private:
  bool is_at_key() const { return iterator_->Valid() && get_row_key(iterator_->key()) == key_; }

  Result<void> update_position() {
    position_ = {};
    if (!iterator_->Valid()) return convert_status(iterator_->status());
    key_ = get_row_key(iterator_->key());
    if (key_ < scan_.begin || key_ >= scan_.end) return {};
    position_ = {.is_at_end = false, .key = key_};
    if (scan_.is_reverse || get_oldest_version(iterator_->key()) > scan_.version) {
      encode_group_key(key_, scan_.version, target_);
      iterator_->Seek(target_);
      if (!is_at_key()) return convert_status(iterator_->status());
    }
    for (ByteReader group(iterator_->value().ToStringView()); !group.is_at_end() && !position_.row;) {
      const RowVersion row = read_version(group);
      if (row.version <= scan_.version) position_.row = row;
    }
    return {};
  }

  const Scan scan_;
  const std::unique_ptr<rocksdb::Iterator> iterator_;
  std::string key_;
  std::string target_;
};

class VersionsLayer final : public RowLayer {
 public:
  VersionsLayer(std::unique_ptr<rocksdb::SstFileReader> file, ClearedRanges cleared_ranges)
      : file_(std::move(file)), cleared_ranges_(std::move(cleared_ranges)) {}

  std::unique_ptr<LayerCursor> create_cursor(const Scan& scan) const override {
    return std::make_unique<VersionsCursor>(*file_, scan);
  }

  Result<void> visit_writes(const WriteScan& scan, WriteVisitor visit) const override {
    const std::unique_ptr<rocksdb::Iterator> iterator(file_->NewIterator({}));
    std::string key;
    encode_group_key(scan.begin, kNewestVersion, key);
    std::string groups;
    std::vector<RowVersion> rows;
    for (iterator->Seek(key); iterator->Valid() && get_row_key(iterator->key()) < scan.end; groups.clear()) {
      key = get_row_key(iterator->key());
      for (bool has_base = false; iterator->Valid() && get_row_key(iterator->key()) == key; iterator->Next()) {
        if (!has_base) groups += iterator->value().ToStringView();
        has_base = get_oldest_version(iterator->key()) <= scan.base_version;
      }
      RETURN_IF_ERROR(convert_status(iterator->status()));
      for (ByteReader reader(groups); !reader.is_at_end();) rows.push_back(read_version(reader));
      for (; !rows.empty(); rows.pop_back()) {
        if (!visit(key, rows.back())) return {};
      }
    }
    return convert_status(iterator->status());
  }

  void visit_cleared_ranges(const WriteScan& scan, ClearVisitor visit) const override {
    cleared_ranges_.visit_ranges(scan.begin, scan.end, visit);
  }

  std::optional<KeyRange> find_cleared_range(std::string_view key, Version version) const override {
    return cleared_ranges_.find_range(key, version);
  }

 private:
  const std::unique_ptr<rocksdb::SstFileReader> file_;
  const ClearedRanges cleared_ranges_;
};

}  // namespace

std::string encode_state_record(const StateRecord& record) {
  std::string bytes;
  for (const auto field : {kFormatVersion, record.generation, record.version, record.deleted_bytes,
                           record.ingestion_count, record.ingested_version}) {
    append_varint(bytes, field);
  }
  return bytes + record.metadata;
}

Result<StateRecord> decode_state_record(std::string_view bytes, const std::filesystem::path& path) {
  ByteReader reader(bytes);
  const std::uint64_t format_version = reader.read_varint();
  if (format_version < kMinFormatVersion || format_version > kFormatVersion) {
    return make_error(ErrorCode::invalid_argument, "{} has row format version {}; the supported ones are {} to {}",
                      path.string(), format_version, kMinFormatVersion, kFormatVersion);
  }
  StateRecord record{reader.read_varint(), reader.read_varint(), reader.read_varint()};
  if (format_version == kFormatVersion) {
    record.ingestion_count = reader.read_varint();
    record.ingested_version = reader.read_varint();
  }
  record.metadata = reader.get_remaining();
  return record;
}

Result<StateRecord> read_state_record(rocksdb::DB& database) {
  std::string bytes;
  const rocksdb::Status status = database.Get({}, kReservedKey, &bytes);
  if (status.IsNotFound()) return StateRecord{};
  RETURN_IF_ERROR(convert_status(status));
  return decode_state_record(bytes, database.GetName());
}

Result<std::uint64_t> write_rows_file(const rocksdb::Options& rows_options, const std::filesystem::path& path,
                                      KeyNodes nodes, const RangeDeletions& deletions, const RowLayer& older_rows,
                                      std::string_view state_record, bool starts_generation,
                                      const BaseReader& read_base) {
  rocksdb::Options options = make_ingested_options(rows_options);
  if (starts_generation) options.table_properties_collector_factories.push_back(std::make_shared<GenerationMarker>());
  TableWriter writer(options, path);
  std::string encoded_row;
  const auto older_cursor = older_rows.create_cursor({.begin = "", .end = kRowKeyLimit});
  TombstoneFilter tombstones([&](std::string_view key) { return find_next_row(*older_cursor, key); });
  // Writes the deleted keys below `key`, and returns whether `key` is one too.
  auto delete_keys_below = [&, next = deletions.keys.begin()](std::string_view key) mutable {
    for (; next != deletions.keys.end() && *next < key; ++next) writer.delete_key(*next);
    const bool is_deleted = next != deletions.keys.end() && *next == key;
    if (is_deleted) ++next;
    return is_deleted;
  };
  visit_key_nodes(nodes, [&](const WriteBuffer::KeyNode& node) {
    const bool is_deleted = delete_keys_below(node.get_key());
    if (RowVersion row = node.get_newest()->get_row(); row.value || row.delta) {
      tombstones.count_row();
      const std::optional<std::string> base = read_base && row.needs_base() ? read_base(node.get_key()) : std::nullopt;
      if (base) row.value = *base;
      encode_row(row, encoded_row);
      row.value ? writer.put_value(node.get_key(), encoded_row) : writer.merge_value(node.get_key(), encoded_row);
    } else if (is_deleted || deletions.keeps_all_tombstones || !tombstones.can_drop_tombstone(node.get_key())) {
      writer.delete_key(node.get_key());
    }
  });
  delete_keys_below(kReservedKey);
  writer.put_value(kReservedKey, state_record);
  for (const KeyRange& range : deletions.ranges) writer.delete_range(range);
  return writer.finish_file();
}

Result<std::uint64_t> write_state_file(const rocksdb::Options& rows_options, const std::filesystem::path& path,
                                       std::string_view state_record) {
  TableWriter writer(make_ingested_options(rows_options), path);
  writer.put_value(kReservedKey, state_record);
  return writer.finish_file();
}

Result<std::uint64_t> write_versions_file(const rocksdb::Options& rows_options, const std::filesystem::path& path,
                                          KeyNodes nodes, const ClearedRanges& cleared_ranges) {
  TableWriter writer(make_versions_options(rows_options), path);
  std::string group_key;
  std::string group;
  visit_key_nodes(nodes, [&](const WriteBuffer::KeyNode& node) {
    const WriteBuffer::VersionNode* next = node.get_newest();
    for (bool is_in_rows_file = next->get_row().value.has_value(); next != nullptr; is_in_rows_file = false) {
      const RowVersion row = next->get_row();
      // Of several writes at one version only the last is visible.
      while (next != nullptr && next->version == row.version) next = next->older;
      if (is_in_rows_file) continue;
      append_version(group, row);
      if (next != nullptr && group.size() < kVersionGroupBytes) continue;
      encode_group_key(node.get_key(), row.version, group_key);
      writer.put_value(group_key, group);
      group.clear();
    }
  });
  encode_group_key(kReservedKey, 0, group_key);
  writer.put_value(group_key, cleared_ranges.encode_ranges());
  return writer.finish_file();
}

Result<void> write_staged_file(const rocksdb::Options& rows_options, const std::filesystem::path& path,
                               const StagedFile& file, std::string_view rows) {
  // The file hides all older rows, so it needs no filter; see make_rows_options.
  rocksdb::Options options = make_unfiltered_options(rows_options, kRowBlockBytes);
  // The WritePacer follows the rate of the write buffers. The caller has its own limit.
  options.rate_limiter = nullptr;
  TableWriter writer(options, path);
  std::string encoded_row;
  for (ByteReader reader(rows); !reader.is_at_end();) {
    const std::string_view key = reader.read_string();
    encode_row({0, reader.read_string()}, encoded_row);
    writer.put_value(key, encoded_row);
  }
  if (file.row_count > 1) writer.delete_range({file.first_key, file.last_key});
  RETURN_IF_ERROR(writer.finish_file());
  return {};
}

Result<std::unique_ptr<RowLayer>> open_rows_file(const rocksdb::Options& rows_options,
                                                 const std::filesystem::path& path, Version ingested_version) {
  auto file = std::make_shared<rocksdb::SstFileReader>(make_history_options(rows_options));
  RETURN_IF_ERROR(convert_status(file->Open(path)));
  return std::make_unique<RocksLayer>([file](rocksdb::ReadOptions& options) { return file->NewIterator(options); },
                                      ingested_version);
}

Result<std::unique_ptr<RowLayer>> open_versions_file(const rocksdb::Options& rows_options,
                                                     const std::filesystem::path& path) {
  auto file = std::make_unique<rocksdb::SstFileReader>(make_versions_options(rows_options));
  RETURN_IF_ERROR(convert_status(file->Open(path)));
  const std::unique_ptr<rocksdb::Iterator> iterator(file->NewIterator({}));
  iterator->SeekToLast();
  RETURN_IF_ERROR(convert_status(iterator->status()));
  std::optional<ClearedRanges> cleared_ranges;
  if (iterator->Valid()) cleared_ranges = ClearedRanges::decode_ranges(iterator->value().ToStringView());
  if (!cleared_ranges) return make_error(ErrorCode::corruption, "cleared ranges in {} are malformed", path.string());
  return std::make_unique<VersionsLayer>(std::move(file), std::move(*cleared_ranges));
}

}  // namespace tillerkv
