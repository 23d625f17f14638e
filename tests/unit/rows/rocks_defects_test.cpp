// The workarounds for defects of RocksDB 7.8.3; see journal/library-assumptions.md.
#include <rocksdb/listener.h>
#include <rocksdb/sst_file_reader.h>

#include <fstream>

#include "common/bytes.h"
#include "row_store_fixture.h"
#include "table/rows/layered_scan.h"
#include "table/rows/rocksdb/flush_files.h"

namespace tillerkv {
namespace {

namespace fs = std::filesystem;

constexpr int kRowCount = 2000;

std::string make_row_key(int index) { return fmt::format("key/{:06}", index); }

class RocksDefectsTest : public RowStoreTest {
 protected:
  void reopen_database() {
    database_.reset();
    rocksdb::Options options = make_rows_options(/*block_cache_bytes=*/1 << 20, /*write_buffer_bytes=*/1 << 20);
    options.compaction_style = rocksdb::kCompactionStyleUniversal;  // For CompactRange.
    options.target_file_size_base = 8192;
    auto database = open_database(options, options_.directory, /*is_read_only=*/false);
    require_success(database);
    database_ = std::move(*database);
  }

  void put_rows(int first_index, int end_index, int stride) {
    std::string row;
    for (int index = first_index; index < end_index; index += stride) {
      encode_row({1, make_compressible_value(100, index)}, row);
      require_success(convert_status(database_->Put({}, make_row_key(index), row)));
    }
    require_success(convert_status(database_->Flush({})));
  }

  // Writes kRowCount rows as one sorted run, and returns its files in key order.
  std::vector<rocksdb::SstFileMetaData> write_sorted_run() {
    reopen_database();
    for (const int first_index : {0, 1}) put_rows(first_index, kRowCount, /*stride=*/2);
    require_success(convert_status(database_->CompactRange({}, nullptr, nullptr)));
    rocksdb::ColumnFamilyMetaData metadata;
    database_->GetColumnFamilyMetaData(&metadata);
    reopen_database();
    return metadata.levels.back().files;
  }

  void corrupt_file(const rocksdb::SstFileMetaData& file, std::uint64_t offset) {
    std::fstream(options_.directory + file.name).seekp(static_cast<std::streamoff>(offset)) << "corrupt";
  }

  void expect_corruption(bool is_reverse) {
    const RocksLayer layer([this](rocksdb::ReadOptions& options) { return database_->NewIterator(options); });
    ReadBudget budget{.reply_bytes = 1 << 20, .key_count = 1 << 20};
    proto::RangeReply reply;
    const auto omit_value = [](std::string_view /*key*/) -> Result<std::string> { return {}; };
    const Result<void> result =
        scan_layers(RowLayers{&layer}, {"a", "z", is_reverse, 1}, /*limit=*/0, omit_value, budget, reply);
    ASSERT_FALSE(result) << "the scan returned " << reply.row_count() << " rows without an error";
    EXPECT_EQ(result.error().code, ErrorCode::corruption);
  }

  std::unique_ptr<rocksdb::DB> database_;
};

TEST_F(RocksDefectsTest, ScanReportsDamagedFirstBlockOfLaterFile) {
  corrupt_file(write_sorted_run().at(1), /*offset=*/50);
  expect_corruption(/*is_reverse=*/false);
  expect_corruption(/*is_reverse=*/true);
}

TEST_F(RocksDefectsTest, ScanReportsFileThatCannotBeOpened) {
  // Opening the database opens only 16 of its files. The footer of the others is read by the scan.
  const std::vector<rocksdb::SstFileMetaData> files = write_sorted_run();
  ASSERT_GT(files.size(), 18);
  for (const auto& file : std::span(files).subspan(1, files.size() - 2)) corrupt_file(file, file.size - 7);
  expect_corruption(/*is_reverse=*/false);
  expect_corruption(/*is_reverse=*/true);
}

TEST_F(RocksDefectsTest, LastReadOfCompactedFileDoesNotDeleteIt) {
  struct DeletionListener : rocksdb::EventListener {
    void OnTableFileDeleted(const rocksdb::TableFileDeletionInfo& /*file*/) override {
      thread_id = std::this_thread::get_id();
    }
    std::atomic<std::thread::id> thread_id;
  };
  const auto listener = std::make_shared<DeletionListener>();
  rocksdb::Options options = make_rows_options(/*block_cache_bytes=*/1 << 20, /*write_buffer_bytes=*/1 << 20);
  options.compaction_style = rocksdb::kCompactionStyleUniversal;  // For CompactRange.
  options.listeners.push_back(listener);
  const auto database = open_database(options, options_.directory, /*is_read_only=*/false).value();
  for (const char* value : {"first", "second"})
    ASSERT_TRUE(database->Put({}, "key", value).ok() && database->Flush({}).ok());
  std::unique_ptr<rocksdb::Iterator> iterator(database->NewIterator({}));
  ASSERT_TRUE(database->CompactRange({}, nullptr, nullptr).ok());
  ASSERT_EQ(listener->thread_id.load(), std::thread::id());

  iterator.reset();
  ASSERT_TRUE(wait_until([&] { return listener->thread_id.load() != std::thread::id(); }));
  EXPECT_NE(listener->thread_id.load(), std::this_thread::get_id());
}

TEST_F(RocksDefectsTest, HashIndexFlagInPropertiesBlockIsCorruption) {
  const rocksdb::Options options = make_rows_options(/*block_cache_bytes=*/1 << 20, /*write_buffer_bytes=*/1 << 20);
  const std::string path = directory_ + "/rows";
  const RocksLayer no_rows([](rocksdb::ReadOptions& /*options*/) { return rocksdb::NewEmptyIterator(); });
  require_success(write_rows_file(options, path, {}, {}, no_rows, "state", /*starts_generation=*/false));
  std::ifstream stream(path);
  std::string bytes(std::istreambuf_iterator<char>(stream), {});
  // The last 52 bytes start with the offset of the metaindex block, which follows the properties and a 5-byte trailer.
  const std::uint64_t block_end = ByteReader(std::string_view(bytes).substr(bytes.size() - 52)).read_varint() - 5;
  // The block ends with its restart count, whose highest bit declares a hash index.
  ASSERT_EQ(bytes.substr(block_end - 4, 4), std::string("\1\0\0\0", 4));
  bytes[block_end - 1] = '\x80';
  std::ofstream(path) << bytes;

  const rocksdb::Status status = rocksdb::SstFileReader(options).Open(path);
  EXPECT_TRUE(status.IsCorruption()) << status.ToString();
}

TEST_F(RocksDefectsTest, DeletesOnlyObsoleteManifests) {
  reopen_database();
  reopen_database();
  std::vector<fs::path> manifests;
  // A background thread deletes the previous one.
  ASSERT_TRUE(wait_until([&] {
    manifests.clear();
    for (const fs::directory_entry& entry : fs::directory_iterator(options_.directory)) {
      if (entry.path().filename().string().starts_with("MANIFEST-")) manifests.push_back(entry.path());
    }
    return manifests.size() == 1;
  }));
  EXPECT_FALSE(database_->GetEnv()->DeleteFile(manifests.front()).ok());
  EXPECT_TRUE(fs::exists(manifests.front()));
}

}  // namespace
}  // namespace tillerkv
