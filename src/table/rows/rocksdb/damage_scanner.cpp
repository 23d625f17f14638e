#include "table/rows/rocksdb/damage_scanner.h"

#include <rocksdb/sst_file_reader.h>

#include <deque>

#include "protocol/rows.h"
#include "table/rows/layered_scan.h"
#include "table/rows/rocksdb/block_cache.h"

namespace tillerkv {
namespace {

// Of one call.
constexpr std::uint32_t kMaxKeyCount = 256;
constexpr std::int64_t kMaxExaminedKeyCount = 100'000;

// Has an empty row of version 0 for each key.
class KeyListLayer final : public RowLayer {
 public:
  explicit KeyListLayer(std::span<const std::string> keys) : keys_(keys) {}

  std::unique_ptr<LayerCursor> create_cursor(const Scan& scan) const override {
    return std::make_unique<Cursor>(keys_, scan);
  }

 private:
  class Cursor final : public LayerCursor {
   public:
    Cursor(std::span<const std::string> keys, const Scan& scan)
        : keys_(std::ranges::lower_bound(keys, scan.begin), std::ranges::lower_bound(keys, scan.end)),
          is_reverse_(scan.is_reverse) {}

    Result<void> seek_key(std::string_view bound) override {
      return move_to_index(std::ranges::lower_bound(keys_, bound) - keys_.begin() - (is_reverse_ ? 1 : 0));
    }
    Result<void> advance_key() override { return move_to_index(index_ + (is_reverse_ ? -1 : 1)); }

   private:
    Result<void> move_to_index(std::ptrdiff_t index) {
      index_ = index;
      position_ = {};
      if (index < 0 || index >= std::ssize(keys_)) return {};
      position_ = {.is_at_end = false, .key = keys_[index], .row = RowVersion{.value = ""}};
      return {};
    }

    const std::span<const std::string> keys_;
    const bool is_reverse_;
    std::ptrdiff_t index_ = 0;
  };

  std::span<const std::string> keys_;
};

bool is_same_table(const rocksdb::TableProperties& left, const rocksdb::TableProperties& right) {
  return left.db_session_id == right.db_session_id && left.orig_file_number == right.orig_file_number &&
         left.user_collected_properties == right.user_collected_properties;
}

Result<std::string> omit_value(std::string_view /*key*/) { return {}; }

}  // namespace

Result<proto::RangeReply> DamageScanner::scan_rows(rocksdb::DB& database, const ReadView& view, const Scan& scan,
                                                   std::uint32_t limit, ValueReader read_value) {
  if (scan.version < view.flushed->version) {
    return make_error(ErrorCode::unavailable, "version {} needs the history", scan.version);
  }
  const Result<proto::RangeReply> keys = list_keys(database, view, scan);
  RETURN_IF_ERROR(keys);
  proto::RangeReply reply;
  if (keys->has_resume_key()) reply.set_resume_key(keys->resume_key());
  for (ByteReader reader(keys->rows()); !reader.is_at_end(); reader.read_string()) {
    const std::string_view key = reader.read_string();
    std::string values;
    if (const Result<void> result = read_value(key, values); !result || reply.rows().size() > kReadReplyBytes) {
      reply.set_resume_key(scan.is_reverse ? get_successor_key(key) : std::string(key));
      if (reply.resume_key() == (scan.is_reverse ? scan.end : scan.begin)) RETURN_IF_ERROR(result);
      break;
    }
    ByteReader value_reader(values);
    const std::optional<std::string_view> value = read_optional_value(value_reader);
    if (!value) continue;
    append_row(*reply.mutable_rows(), key, *value);
    reply.set_row_count(reply.row_count() + 1);
    if (reply.row_count() != limit) continue;
    reply.clear_resume_key();
    break;
  }
  return reply;
}

Result<proto::RangeReply> DamageScanner::list_keys(rocksdb::DB& database, const ReadView& view, Scan scan) {
  const Scan whole_scan = scan;
  std::vector<DamagedTablePtr> tables;
  // It also lacks the deletions of `tables`, which only adds keys.
  const RocksLayer other_rows(
      [&](rocksdb::ReadOptions& options) {
        options.snapshot = view.flushed->snapshot.get();
        options.table_filter = [&](const rocksdb::TableProperties& properties) {
          return std::ranges::none_of(tables,
                                      [&](const auto& table) { return is_same_table(*table->properties, properties); });
        };
        return database.NewIterator(options);
      },
      view.flushed->ingested_version);
  std::deque<KeyListLayer> key_layers;
  RowLayers layers;
  view.append_buffer_layers(scan, layers);
  layers.push_back(&other_rows);
  proto::RangeReply reply;
  while (true) {
    ReadBudget budget{kReadReplyBytes, kMaxExaminedKeyCount, std::numeric_limits<std::int64_t>::max()};
    const Result<void> result = scan_layers(layers, scan, kMaxKeyCount, omit_value, budget, reply);
    if (result || reply.row_count() != 0) break;
    reply.Clear();
    const Result<DamagedTablePtr> table = load_table(database, *view.flushed, result.error());
    RETURN_IF_ERROR(table);
    const KeyRange& range = (*table)->recovered.range;
    scan.begin = std::max<std::string_view>(scan.begin, range.begin);
    scan.end = std::min<std::string_view>(scan.end, range.end);
    const bool has_start = scan.is_reverse ? scan.end == whole_scan.end : scan.begin == whole_scan.begin;
    if (!has_start || scan.begin >= scan.end || std::ranges::count(tables, *table) != 0) {
      return std::unexpected(result.error());
    }
    tables.push_back(*table);
    layers.push_back(&key_layers.emplace_back((*table)->recovered.keys));
  }
  if (reply.has_resume_key()) return reply;
  std::string bound(scan.is_reverse ? scan.begin : scan.end);
  if (reply.row_count() == kMaxKeyCount) {
    for (ByteReader reader(reply.rows()); !reader.is_at_end(); reader.read_string()) bound = reader.read_string();
    if (!scan.is_reverse) bound = get_successor_key(bound);
  }
  if (bound != (scan.is_reverse ? whole_scan.begin : whole_scan.end)) reply.set_resume_key(std::move(bound));
  return reply;
}

Result<DamageScanner::DamagedTablePtr> DamageScanner::load_table(rocksdb::DB& database, const FlushedState& state,
                                                                 const Error& damage) {
  std::vector<rocksdb::LiveFileMetaData> files;
  database.GetLiveFilesMetaData(&files);
  // The name starts with a slash.
  const auto file = std::ranges::find_if(files, [&](const auto& entry) { return damage.message.contains(entry.name); });
  // A deletion after the snapshot would remove its key from the parity.
  if (file == files.end() || file->largest_seqno > state.snapshot->GetSequenceNumber()) return std::unexpected(damage);
  const std::lock_guard lock(mutex_);
  if (const auto entry = tables_.find(file->name); entry != tables_.end()) return entry->second;
  const ScopedBlockCacheBypass bypass(/*is_enabled=*/true);
  rocksdb::SstFileReader reader(database.GetOptions());
  RETURN_IF_ERROR(convert_status(reader.Open(file->directory + file->name)));
  const RocksLayer rows([&](rocksdb::ReadOptions& options) {
    options.fill_cache = false;
    return reader.NewIterator(options);
  });
  Result<RecoveredKeys> recovered = recover_table_keys(rows, *reader.GetTableProperties());
  if (!recovered && recovered.error().code != ErrorCode::corruption) return std::unexpected(recovered.error());
  if (!recovered) return tables_[file->name] = std::unexpected(recovered.error());
  return tables_[file->name] =
             std::make_shared<DamagedTable>(DamagedTable{reader.GetTableProperties(), std::move(*recovered)});
}

}  // namespace tillerkv
