#include "table/rows/copy/copy_properties.h"

#include "common/bytes.h"

namespace tillerkv {
namespace {

constexpr const char* kRangeTombstonesProperty = "tillerkv.range_tombstones.1";
// RocksDB's SstFileWriter sets these two, to the 32-bit value 2 and the 64-bit value 0.
constexpr const char* kExternalVersionProperty = "rocksdb.external_sst_file.version";
constexpr const char* kExternalSequenceProperty = "rocksdb.external_sst_file.global_seqno";

class CopyPropertiesCollector final : public rocksdb::TablePropertiesCollector {
 public:
  explicit CopyPropertiesCollector(bool is_compaction) : should_mark_external_(is_compaction) {}

  const char* Name() const override { return kRangeTombstonesProperty; }
  rocksdb::UserCollectedProperties GetReadableProperties() const override { return {}; }

  rocksdb::Status AddUserKey(const rocksdb::Slice& key, const rocksdb::Slice& value, rocksdb::EntryType type,
                             rocksdb::SequenceNumber sequence, std::uint64_t /*file_size*/) override {
    // replay_flushes would take an external table with the state record for a flush.
    should_mark_external_ &= type == rocksdb::kEntryPut && sequence == 0 && key.ToStringView() < kKeySpaceEnd;
    if (type == rocksdb::kEntryRangeDeletion) {
      append_string(range_tombstones_, key.ToStringView());
      append_string(range_tombstones_, value.ToStringView());
    }
    return {};
  }

  rocksdb::Status Finish(rocksdb::UserCollectedProperties* properties) override {
    if (!range_tombstones_.empty()) properties->emplace(kRangeTombstonesProperty, range_tombstones_);
    if (should_mark_external_) {
      properties->emplace(kExternalVersionProperty, std::string("\2\0\0\0", sizeof(std::uint32_t)));
      properties->emplace(kExternalSequenceProperty, std::string(sizeof(std::uint64_t), '\0'));
    }
    return {};
  }

 private:
  bool should_mark_external_;
  std::string range_tombstones_;
};

class CopyPropertiesCollectorFactory final : public rocksdb::TablePropertiesCollectorFactory {
 public:
  const char* Name() const override { return kRangeTombstonesProperty; }
  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context context) override {
    return new CopyPropertiesCollector(/*is_compaction=*/context.level_at_creation > 0);
  }
};

}  // namespace

std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> create_copy_properties_collector_factory() {
  return std::make_shared<CopyPropertiesCollectorFactory>();
}

bool can_ingest_table(const rocksdb::TableProperties& properties) {
  return properties.user_collected_properties.contains(kExternalVersionProperty);
}

std::vector<KeyRange> list_range_tombstones(const rocksdb::TableProperties& properties) {
  if (properties.num_range_deletions == 0) return {};
  const auto property = properties.user_collected_properties.find(kRangeTombstonesProperty);
  if (property == properties.user_collected_properties.end()) return {{"", std::string(kRowKeyLimit)}};
  std::vector<KeyRange> ranges;
  for (ByteReader reader(property->second); !reader.is_at_end();) {
    ranges.push_back({std::string(reader.read_string()), std::string(reader.read_string())});
  }
  return ranges;
}

}  // namespace tillerkv
