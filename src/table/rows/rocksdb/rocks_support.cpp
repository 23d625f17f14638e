#include "table/rows/rocksdb/rocks_support.h"

#include <rocksdb/cache.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/merge_operator.h>
#include <rocksdb/perf_context.h>
#include <rocksdb/table.h>

#include "common/bytes.h"
#include "table/rows/compaction/compactor.h"
#include "table/rows/copy/copy_properties.h"
#include "table/rows/rocksdb/block_cache.h"
#include "table/rows/rocksdb/key_parity.h"
#include "table/rows/rocksdb/rocks_defects.h"

namespace tillerkv {
namespace {

// Far above the number of entries that one key can have in all sorted runs, so a suspended cursor has made progress.
constexpr std::uint64_t kMaxSkippedEntries = 20'000;

// An operand is encoded as the row that it yields for an absent key.
class AddOperator final : public rocksdb::MergeOperator {
 public:
  explicit AddOperator(bool should_hide_rows) : should_hide_rows_(should_hide_rows) {}

  const char* Name() const override { return "tillerkv.Add.1"; }

  bool FullMergeV2(const MergeOperationInput& input, MergeOperationOutput* output) const override {
    RowVersion row = sum_operands(input.operand_list);
    if (input.existing_value != nullptr) row.value = decode_row(input.existing_value->ToStringView()).value;
    if (should_hide_rows_) row.version = kNewestVersion;
    encode_row(row, output->new_value);
    return true;
  }

  bool PartialMergeMulti(const rocksdb::Slice& /*key*/, const std::deque<rocksdb::Slice>& operands, std::string* output,
                         rocksdb::Logger* /*logger*/) const override {
    encode_row(sum_operands(operands), *output);
    return true;
  }

 private:
  // `operands` are oldest first.
  static RowVersion sum_operands(const auto& operands) {
    Delta delta;
    Version version = 0;
    for (const rocksdb::Slice& operand : operands) {
      ByteReader reader(operand.ToStringView());
      version = reader.read_varint();
      delta.sum += reader.read_fixed64();
    }
    return {version, std::nullopt, delta};
  }

  const bool should_hide_rows_;
};

class RocksCursor final : public LayerCursor {
 public:
  RocksCursor(const RocksLayer::IteratorFactory& create_iterator, const Scan& scan, Version ingested_version)
      : scan_(scan), ingested_version_(ingested_version), begin_(scan.begin), end_(scan.end) {
    rocksdb::ReadOptions options;
    options.iterate_lower_bound = &begin_;
    options.iterate_upper_bound = &end_;
    options.max_skippable_internal_keys = kMaxSkippedEntries;
    options.fill_cache = !scan.is_bulk;
    start_move();
    iterator_.reset(create_iterator(options));
    read_error_ = take_read_error();
    rocksdb::SetPerfLevel(rocksdb::PerfLevel::kEnableCount);
  }

  Result<void> seek_key(std::string_view bound) override {
    if (scan_.is_reverse ? bound <= scan_.begin : bound >= scan_.end) {
      position_ = {};
      return {};
    }
    start_move();
    if (scan_.is_reverse) {
      iterator_->SeekForPrev(bound);
      if (iterator_->Valid() && iterator_->key() == bound) iterator_->Prev();
    } else {
      iterator_->Seek(bound);
    }
    return update_position();
  }

  Result<void> advance_key() override {
    start_move();
    scan_.is_reverse ? iterator_->Prev() : iterator_->Next();
    return update_position();
  }

 private:
  // Counts this thread's steps over point tombstones, and its seeks past range tombstones.
  static std::uint64_t count_skipped_entries() {
    const rocksdb::PerfContext& context = *rocksdb::get_perf_context();
    return context.internal_delete_skipped_count + context.internal_range_del_reseek_count;
  }

  // Other RocksDB calls share the thread's counters and error.
  void start_move() {
    skipped_count_before_move_ = count_skipped_entries();
    take_read_error();
  }

  Result<void> update_position() {
    if (read_error_.ok()) read_error_ = take_read_error();
    RETURN_IF_ERROR(convert_status(read_error_));
    position_ = {.skipped_count = count_skipped_entries() - skipped_count_before_move_};
    if (iterator_->Valid()) {
      position_.key = iterator_->key().ToStringView();
      const RowVersion row = decode_row(iterator_->value().ToStringView(), ingested_version_);
      if (row.version <= scan_.version) position_.row = row;
    } else if (iterator_->status().IsIncomplete()) {
      // The last key that the iterator examined. All keys before it are deleted.
      RETURN_IF_ERROR(convert_status(iterator_->GetProperty("rocksdb.iterator.internal-key", &suspended_key_)));
      position_.key = suspended_key_;
      position_.is_suspended = true;
    } else {
      return convert_status(iterator_->status());
    }
    position_.is_at_end = false;
    return {};
  }

  const Scan scan_;
  const Version ingested_version_;
  const rocksdb::Slice begin_;
  const rocksdb::Slice end_;
  std::unique_ptr<rocksdb::Iterator> iterator_;
  rocksdb::Status read_error_;
  std::string suspended_key_;
  std::uint64_t skipped_count_before_move_ = 0;
};

}  // namespace

Result<void> sync_directory(const std::filesystem::path& directory) {
  std::unique_ptr<rocksdb::Directory> handle;
  RETURN_IF_ERROR(convert_status(rocksdb::Env::Default()->NewDirectory(directory, &handle)));
  return convert_status(handle->Fsync());
}

Result<void> link_file(const std::filesystem::path& source_path, const std::filesystem::path& link_path) {
  return convert_status(rocksdb::Env::Default()->LinkFile(source_path, link_path));
}

rocksdb::Options make_rows_options(std::size_t block_cache_bytes, std::size_t write_buffer_bytes) {
  rocksdb::BlockBasedTableOptions table;
  // The default rises with RocksDB's version, and an older one could then not read the files after a rollback.
  table.format_version = 5;
  table.checksum = rocksdb::kXXH3;
  table.block_size = kRowBlockBytes;
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  // Indexes and filters are partitioned and cached, so that their memory is bounded. Data blocks do not evict them.
  table.block_cache = create_bypassable_cache(rocksdb::NewLRUCache(block_cache_bytes, /*num_shard_bits=*/-1,
                                                                   /*strict_capacity_limit=*/false,
                                                                   /*high_pri_pool_ratio=*/0.875));
  // Index entries between restart points omit their common prefix and their offset.
  table.index_block_restart_interval = 16;
  table.enable_index_compression = false;
  table.cache_index_and_filter_blocks = true;
  table.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  table.partition_filters = true;
  table.pin_l0_filter_and_index_blocks_in_cache = true;

  rocksdb::Options options;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  options.merge_operator = std::make_shared<AddOperator>(/*should_hide_rows=*/false);
  options.table_properties_collector_factories = {create_key_parity_collector_factory(),
                                                  create_copy_properties_collector_factory()};
  options.create_if_missing = true;
  // No memtable is used, but RocksDB pins the index and filter of a level 0 file only up to 1.5 times this size.
  options.write_buffer_size = write_buffer_bytes;
  options.compression = rocksdb::kLZ4Compression;
  // A table with no older one below it gets no filter. Those would take most of the memory, and save only one block
  // read for an absent key.
  options.optimize_filters_for_hits = true;
  // One for each sorted run outside level 0.
  options.num_levels = 32;
  Compactor::configure_database(options);
  options.compaction_readahead_size = std::size_t{2} << 20;
  // A write of a commit log on the same disk waits behind at most this much of each file. See journal/compaction.md.
  options.bytes_per_sync = std::size_t{1} << 20;
  options.strict_bytes_per_sync = true;
  // Otherwise the last read of a compaction's inputs deletes them, which takes seconds for gigabytes.
  options.avoid_unnecessary_blocking_io = true;
  // Opening reads few files, whatever the size of the database.
  options.max_open_files = 32'768;
  // It reads at most 16. Several threads would also share a static of RocksDB's, whose guard ThreadSanitizer cannot
  // see.
  options.max_file_opening_threads = 1;
  options.skip_stats_update_on_db_open = true;
  // Each checkpoint copies the manifest.
  options.max_manifest_file_size = std::size_t{4} << 20;
  options.allow_fallocate = false;
  options.env = get_rocks_environment();
  options.info_log = create_rocks_logger();
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  return options;
}

rocksdb::Options make_history_options(rocksdb::Options rows_options) {
  rows_options.merge_operator = std::make_shared<AddOperator>(/*should_hide_rows=*/true);
  return rows_options;
}

Result<std::unique_ptr<rocksdb::DB>> open_database(const rocksdb::Options& options,
                                                   const std::filesystem::path& directory, bool is_read_only) {
  const Result<std::uint64_t> sequence = read_sequence_file(directory);
  RETURN_IF_ERROR(sequence);
  RETURN_IF_ERROR(convert_status(check_manifest_complete(options, directory, *sequence)));
  rocksdb::DB* database = nullptr;
  RETURN_IF_ERROR(convert_status(is_read_only ? rocksdb::DB::OpenForReadOnly(options, directory, &database)
                                              : rocksdb::DB::Open(options, directory, &database)));
  return std::unique_ptr<rocksdb::DB>(database);
}

Result<std::unique_ptr<rocksdb::DB>> open_damaged_database(rocksdb::Options options,
                                                           const std::filesystem::path& directory, bool is_read_only) {
  options.create_if_missing = options.paranoid_checks = false;
  auto database = open_database(options, directory, /*is_read_only=*/true);
  RETURN_IF_ERROR(database);
  // A manifest that lists a missing table may have lost the record of a compaction, whose output a writable open
  // deletes.
  std::vector<rocksdb::LiveFileMetaData> tables;
  (*database)->GetLiveFilesMetaData(&tables);
  for (const rocksdb::LiveFileMetaData& table : tables) {
    std::uint64_t bytes = 0;
    RETURN_IF_ERROR(convert_status(options.env->GetFileSize(directory / table.relative_filename, &bytes)));
  }
  if (is_read_only) return database;
  database->reset();
  return open_database(options, directory, /*is_read_only=*/false);
}

void encode_row(const RowVersion& row, std::string& output) {
  output.clear();
  append_varint(output, row.version);
  row.delta ? output += add_to_value(row.value, row.delta->sum) : output += row.value.value_or("");
}

RowVersion decode_row(std::string_view bytes, Version ingested_version) {
  ByteReader reader(bytes);
  const Version version = reader.read_varint();
  return {version == 0 ? ingested_version : version, reader.get_remaining()};
}

std::unique_ptr<LayerCursor> RocksLayer::create_cursor(const Scan& scan) const {
  return std::make_unique<RocksCursor>(create_iterator_, scan, ingested_version_);
}

}  // namespace tillerkv
