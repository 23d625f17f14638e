// A table that cannot be opened costs only the rows of its key range.
#include <gtest/gtest-spi.h>

#include <fstream>

#include "table/rows/rocksdb/rocks_support.h"
#include "tests/unit/rows/row_store_fixture.h"

namespace tillerkv {
namespace {

namespace fs = std::filesystem;

constexpr int kRowCount = 200;

void overwrite_tail(const fs::path& path, std::size_t byte_count) {
  std::fstream(path).seekp(-static_cast<std::streamoff>(byte_count), std::ios::end) << std::string(byte_count, '\0');
}

class DamagedTableTest : public RowStoreTest {
 protected:
  // Creates one sorted run of a few tables, all of which RocksDB opens with the database.
  void SetUp() override {
    reopen_store();
    for (int index = 0; index < kRowCount; ++index) {
      write_version(1, pack_mutations({{MutationType::set, format_key(index), value_}}));
    }
    require_success(store_->flush_writes());
    store_.reset();
    const auto database =
        open_database(make_rows_options(1 << 20, 1 << 20), database_path_, /*is_read_only=*/false).value();
    database->GetLiveFilesMetaData(&tables_);
    rocksdb::CompactionOptions options;
    options.compression = rocksdb::kNoCompression;
    options.output_file_size_limit = 40'000;
    require_success(
        convert_status(database->CompactFiles(options, {tables_.at(0).name}, database->NumberLevels() - 1)));
    tables_.clear();
    database->GetLiveFilesMetaData(&tables_);
    ASSERT_GE(tables_.size(), 3);
  }

  static std::string format_key(int index) { return fmt::format("row/{:03}", index); }

  Result<void> read_key(std::string_view key) {
    proto::ReadRequest request;
    append_string(*request.mutable_keys(), key);
    proto::ReadReply reply;
    return store_->read_rows(request, /*version=*/2, reply);
  }

  const std::string value_ = std::string(1000, 'v');
  const fs::path database_path_ = options_.directory + "/newest";
  std::vector<rocksdb::LiveFileMetaData> tables_;  // In key order.
};

TEST_F(DamagedTableTest, OpensReportsDamageAndServesOtherTables) {
  const fs::path path = database_path_ / tables_[1].relative_filename;
  fs::copy_file(path, directory_ + "/table");
  const std::vector<std::function<void()>> faults = {
      [&] { overwrite_tail(path, 1); }, [&] { overwrite_tail(path, 4096); },
      [&] { fs::resize_file(path, tables_[1].size - 1); }, [&] { fs::resize_file(path, 0); }};
  for (const auto& damage_table : faults) {
    store_.reset();
    fs::copy_file(directory_ + "/table", path, fs::copy_options::overwrite_existing);
    damage_table();
    reopen_store();
    EXPECT_TRUE(store_->get_damage());
    for (int index = 0; index < kRowCount; ++index) {
      const std::string key = format_key(index);
      if (key < tables_[1].smallestkey || key > tables_[1].largestkey) {
        ASSERT_EQ(read_value(*store_, key, 1), value_);
      } else {
        const Result<void> result = read_key(key);
        ASSERT_TRUE(!result && result.error().code == ErrorCode::corruption) << key;
      }
    }
  }
  write_version(2, pack_mutations({{MutationType::set, tables_[1].largestkey, "new"}}));
  require_success(store_->flush_writes());
  reopen_store();
  EXPECT_EQ(read_value(*store_, tables_[1].largestkey, 2), "new");
}

TEST_F(DamagedTableTest, ReturnsToErasedRowsWithDamagedFooter) {
  reopen_store();
  overwrite_tail(database_path_ / tables_[1].relative_filename, 4096);
  EXPECT_TRUE(store_->can_reopen_files());
  reopen_store(/*should_erase=*/true);
  ASSERT_EQ(store_->get_erased_metadata(), "1");
  require_success(store_->restore_erased_rows());
  reopen_store();
  EXPECT_EQ(read_value(*store_, format_key(0), 1), value_);
}

// The open store has the table's footer and its block with the state record in memory.
TEST_F(DamagedTableTest, CannotReopenFilesWithUnreadableStateRecord) {
  reopen_store();
  overwrite_tail(database_path_ / tables_.back().relative_filename, 1);
  EXPECT_FALSE(store_->can_reopen_files());
  EXPECT_EQ(read_value(*store_, format_key(0), 1), value_);
}

TEST_F(DamagedTableTest, KeepsUnlistedTableIfListedTableIsMissing) {
  const fs::path unlisted_path = database_path_ / "000999.sst";
  fs::rename(database_path_ / tables_[1].relative_filename, unlisted_path);
  const auto store = make_rocks_row_store_factory(options_)(/*should_erase=*/false);
  EXPECT_TRUE(!store && store.error().code == ErrorCode::corruption);
  EXPECT_TRUE(fs::exists(unlisted_path));
}

TEST_F(DamagedTableTest, ExpectedFailureOpensWithDamagedFooterOfTableWithStateRecord) {
  overwrite_tail(database_path_ / tables_.back().relative_filename, 1);
  const bool is_open = make_rocks_row_store_factory(options_)(/*should_erase=*/false).has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_open), "is_open");
}

}  // namespace
}  // namespace tillerkv
