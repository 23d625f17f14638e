// Keeps every version in RocksDB, as a user-defined timestamp.
#include "table/rows/rocks_row_store.h"

#include <rocksdb/cache.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/table.h>

#include <atomic>
#include <filesystem>
#include <mutex>

#include "protocol/operations.h"
#include "protocol/rows.h"

namespace tillerkv {
namespace {

using rocksdb::Slice;

constexpr std::string_view kStateKey = "\xff\xff/state";
constexpr std::uint64_t kFormatVersion = 1;

Result<void> convert_status(const rocksdb::Status& status) {
  if (status.ok()) return {};
  return make_error(status.IsCorruption() ? ErrorCode::corruption : ErrorCode::io_error, "RocksDB: {}",
                    status.ToString());
}

Slice to_timestamp(const Version& version) { return {reinterpret_cast<const char*>(&version), sizeof(version)}; }

class VersionComparator final : public rocksdb::Comparator {
 public:
  VersionComparator() : Comparator(sizeof(Version)) {}
  const char* Name() const override { return "tillerkv.version"; }
  void FindShortSuccessor(std::string*) const override {}
  void FindShortestSeparator(std::string*, const Slice&) const override {}
  int Compare(const Slice& left, const Slice& right) const override {
    if (const int order = CompareWithoutTimestamp(left, true, right, true)) return order;
    return CompareTimestamp({right.data() + right.size() - 8, 8}, {left.data() + left.size() - 8, 8});
  }
  int CompareWithoutTimestamp(const Slice& left, bool has_left, const Slice& right, bool has_right) const override {
    return Slice(left.data(), left.size() - (has_left ? 8 : 0))
        .compare({right.data(), right.size() - (has_right ? 8 : 0)});
  }
  int CompareTimestamp(const Slice& left, const Slice& right) const override {
    const Version first = ByteReader(left.ToStringView()).read_fixed64();
    const Version second = ByteReader(right.ToStringView()).read_fixed64();
    return first < second ? -1 : first > second;
  }
};

class RocksRowStore final : public RowStore {
 public:
  Result<void> open(const RocksRowStoreOptions& options) {
    rocksdb::BlockBasedTableOptions table;
    table.block_cache = rocksdb::NewLRUCache(options.cache_bytes);
    table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
    table.checksum = rocksdb::kXXH3;
    rocksdb::Options settings;
    settings.create_if_missing = true;
    settings.comparator = &comparator_;
    settings.compression = rocksdb::kNoCompression;
    settings.write_buffer_size = options.write_buffer_bytes;
    settings.max_write_buffer_number = 3;
    settings.max_background_jobs = 4;
    settings.memtable_whole_key_filtering = true;
    settings.memtable_prefix_bloom_size_ratio = 0.02;
    settings.compaction_style = rocksdb::kCompactionStyleUniversal;
    settings.avoid_flush_during_shutdown = true;
    settings.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
    rocksdb::DB* database = nullptr;
    RETURN_IF_ERROR(convert_status(rocksdb::DB::Open(settings, options.directory, &database)));
    database_.reset(database);
    std::string state;
    const auto is_found = read_value(kStateKey, ~Version{0}, state);
    RETURN_IF_ERROR(is_found);
    if (!*is_found) return {};
    ByteReader reader(state);
    if (reader.read_varint() != kFormatVersion) return make_error(ErrorCode::io_error, "row format is unsupported");
    state_version_ = reader.read_varint();
    horizon_ = written_horizon_ = reader.read_varint();
    durable_metadata_ = metadata_ = reader.get_remaining();
    return {};
  }

  Result<void> write_mutations(std::span<const VersionedMutations> entries, std::string_view metadata) override {
    // Flushes are atomic per batch only, so `add` must see the batch's earlier mutations without writing them.
    rocksdb::WriteBatch batch;
    auto* family = database_->DefaultColumnFamily();
    std::vector<Mutation> earlier;
    std::unordered_map<std::string_view, std::pair<std::size_t, std::string>> sums;
    Result<void> result;
    for (const auto& entry : entries) {
      state_version_ = std::max(state_version_, entry.version);
      const Slice timestamp = to_timestamp(entry.version);
      visit_mutations(entry.mutations, [&](const Mutation& mutation) {
        if (mutation.type == MutationType::set) {
          batch.Put(family, mutation.key, timestamp, mutation.operand);
        } else if (mutation.type == MutationType::clear) {
          batch.Delete(family, mutation.key, timestamp);
        } else if (mutation.type == MutationType::clear_range) {
          if (mutation.key < mutation.operand) batch.DeleteRange(family, mutation.key, mutation.operand, timestamp);
        } else {
          auto [sum, is_new] = sums.try_emplace(mutation.key);
          auto& [index, value] = sum->second;
          if (is_new) {
            if (auto is_found = read_value(mutation.key, ~Version{0}, value); !is_found) {
              result = std::unexpected(is_found.error());
            }
          }
          for (; index < earlier.size(); ++index) {
            const Mutation& other = earlier[index];
            if (other.type == MutationType::clear_range) {
              if (other.key <= mutation.key && mutation.key < other.operand) value.clear();
            } else if (other.key == mutation.key) {
              value = other.operand;
            }
          }
          value = apply_add(value, mutation.operand);
          batch.Put(family, mutation.key, timestamp, value);
          return;
        }
        earlier.push_back(mutation);
      });
    }
    RETURN_IF_ERROR(result);
    const Version horizon = horizon_;
    state_version_ = std::max(state_version_, horizon);
    std::string state;
    for (const std::uint64_t field : {kFormatVersion, state_version_, horizon}) append_varint(state, field);
    state += metadata;
    batch.Put(family, kStateKey, to_timestamp(state_version_), state);
    rocksdb::WriteOptions options;
    options.disableWAL = true;
    RETURN_IF_ERROR(convert_status(database_->Write(options, &batch)));
    const std::lock_guard lock(mutex_);
    metadata_ = metadata;
    written_horizon_ = horizon;
    return {};
  }

  Result<void> flush_writes() override {
    const std::lock_guard flush_lock(flush_mutex_);
    const auto [metadata, horizon] = [&] {
      const std::lock_guard lock(mutex_);
      return std::pair(metadata_, written_horizon_);
    }();
    RETURN_IF_ERROR(convert_status(database_->Flush({})));
    if (horizon > 0) {
      RETURN_IF_ERROR(convert_status(
          database_->IncreaseFullHistoryTsLow(database_->DefaultColumnFamily(), to_timestamp(horizon).ToString())));
    }
    const std::lock_guard lock(mutex_);
    durable_metadata_ = metadata;
    return {};
  }

  std::string get_durable_metadata() const override {
    const std::lock_guard lock(mutex_);
    return durable_metadata_;
  }

  Result<void> raise_horizon(Version horizon) override {
    horizon_ = std::max(horizon_.load(), horizon);
    return {};
  }

  Version get_horizon() const override { return horizon_; }

  Result<void> read_rows(const proto::ReadRequest& request, Version version, proto::ReadReply& reply) override {
    RETURN_IF_ERROR(check_horizon(version));
    auto result = fill_reply(request, version, reply);
    RETURN_IF_ERROR(check_horizon(version));
    return result;
  }

  std::uint64_t estimate_size(const KeyRange& range) override {
    if (range.begin >= range.end) return 0;
    const rocksdb::Range bounds(range.begin, range.end);
    std::uint64_t size = 0;
    database_->GetApproximateSizes(&bounds, 1, &size);
    return size;
  }

  std::string find_split_key(const KeyRange& /*range*/) override { return {}; }

  RowStoreStatistics get_statistics() override {
    RowStoreStatistics statistics;
    database_->GetIntProperty("rocksdb.total-sst-files-size", &statistics.disk_bytes);
    return statistics;
  }

 private:
  Result<void> check_horizon(Version version) const {
    if (version >= horizon_) return {};
    return make_error(ErrorCode::transaction_too_old, "version {} is below horizon {}", version, horizon_.load());
  }

  Result<bool> read_value(std::string_view key, Version version, std::string& value) {
    const Slice timestamp = to_timestamp(version);
    rocksdb::ReadOptions options;
    options.timestamp = &timestamp;
    const auto status = database_->Get(options, key, &value);
    if (status.IsNotFound()) return false;
    RETURN_IF_ERROR(convert_status(status));
    return true;
  }

  Result<void> fill_reply(const proto::ReadRequest& request, Version version, proto::ReadReply& reply) {
    std::string& values = *reply.mutable_values();
    values.clear();
    reply.clear_ranges();
    std::string value;
    for (ByteReader keys(request.keys()); !keys.is_at_end() && values.size() <= kReadReplyBytes;) {
      const auto is_found = read_value(keys.read_string(), version, value);
      RETURN_IF_ERROR(is_found);
      append_optional_value(values, *is_found ? std::optional<std::string_view>(value) : std::nullopt);
    }
    std::size_t reply_bytes = values.size();
    const Slice timestamp = to_timestamp(version);
    for (const auto& range : request.ranges()) {
      auto& output = *reply.add_ranges();
      if (range.begin() >= range.end()) continue;
      const Slice begin = range.begin();
      const Slice end = range.end();
      rocksdb::ReadOptions options;
      options.timestamp = &timestamp;
      options.iterate_lower_bound = &begin;
      options.iterate_upper_bound = &end;
      const std::unique_ptr<rocksdb::Iterator> rows(database_->NewIterator(options));
      range.is_reverse() ? rows->SeekForPrev(end) : rows->Seek(begin);
      for (; rows->Valid(); range.is_reverse() ? rows->Prev() : rows->Next()) {
        const std::string_view key = rows->key().ToStringView();
        if (key >= range.end()) continue;
        if (reply_bytes + output.rows().size() > kReadReplyBytes) {
          output.set_resume_key(range.is_reverse() ? get_successor_key(key) : std::string(key));
          break;
        }
        append_row(*output.mutable_rows(), key, rows->value().ToStringView());
        output.set_row_count(output.row_count() + 1);
        if (output.row_count() == range.limit()) break;
      }
      RETURN_IF_ERROR(convert_status(rows->status()));
      reply_bytes += output.rows().size();
    }
    return {};
  }

  VersionComparator comparator_;
  std::unique_ptr<rocksdb::DB> database_;
  Version state_version_ = 0;
  std::atomic<Version> horizon_ = 0;
  std::mutex flush_mutex_;
  mutable std::mutex mutex_;
  Version written_horizon_ = 0;
  std::string metadata_;
  std::string durable_metadata_;
};

}  // namespace

RowStoreFactory make_rocks_row_store_factory(RocksRowStoreOptions options) {
  return [options = std::move(options)](bool should_erase) -> Result<std::unique_ptr<RowStore>> {
    std::error_code error;
    if (should_erase) std::filesystem::remove_all(options.directory, error);
    if (!error) std::filesystem::create_directories(options.directory, error);
    if (error) return make_error(ErrorCode::io_error, "directory {}: {}", options.directory, error.message());
    auto store = std::make_unique<RocksRowStore>();
    RETURN_IF_ERROR(store->open(options));
    return store;
  };
}

}  // namespace tillerkv
