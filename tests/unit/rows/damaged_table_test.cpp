// A table that cannot be opened costs only the rows of its key range.
#include <gtest/gtest-spi.h>

#include <fstream>
#include <map>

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
      write_version(1, pack_mutations({{MutationType::set, format_key(index), make_value(format_key(index))}}));
    }
    require_success(store_->flush_writes());
    store_.reset();
    const auto database =
        open_database(make_rows_options(1 << 20, 1 << 20), database_path_, /*is_read_only=*/false).value();
    database->GetLiveFilesMetaData(&tables_);
    rocksdb::CompactionOptions options;
    options.compression = database->GetOptions().compression;
    options.output_file_size_limit = 40'000;
    require_success(
        convert_status(database->CompactFiles(options, {tables_.at(0).name}, database->NumberLevels() - 1)));
    tables_.clear();
    database->GetLiveFilesMetaData(&tables_);
    ASSERT_GE(tables_.size(), 3);
  }

  static std::string format_key(int index) { return fmt::format("row/{:03}", index); }

  static std::string make_value(std::string_view key) {
    return make_compressible_value(1000, XXH3_64bits(key.data(), key.size()));
  }

  Result<void> read_key(std::string_view key, Version version = 2) {
    proto::ReadRequest request;
    append_string(*request.mutable_keys(), key);
    proto::ReadReply reply;
    return store_->read_rows(request, version, reply);
  }

  std::vector<fs::path> list_files(std::string_view prefix) const {
    std::vector<fs::path> paths;
    for (const fs::directory_entry& entry : fs::directory_iterator(database_path_)) {
      if (entry.path().filename().string().starts_with(prefix)) paths.push_back(entry.path());
    }
    return paths;
  }

  void remove_files(std::string_view prefix) const {
    for (const fs::path& path : list_files(prefix)) fs::remove(path);
  }

  // The history would replace the compacted tables.
  void remove_history() const { fs::remove_all(options_.directory + "/history"); }

  const fs::path database_path_ = options_.directory + "/newest";
  std::vector<rocksdb::LiveFileMetaData> tables_;  // In key order.
};

// The parameter says whether the store has its history, which replaces a missing table.
class DamagedTableHistoryTest : public DamagedTableTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(HasHistory, DamagedTableHistoryTest, testing::Bool());

TEST_P(DamagedTableHistoryTest, OpensReportsDamageAndServesOtherTables) {
  if (!GetParam()) remove_history();
  const fs::path path = database_path_ / tables_[1].relative_filename;
  fs::copy_file(path, directory_ + "/table");
  const std::vector<std::function<void()>> faults = {[&] { overwrite_tail(path, 1); },
                                                     [&] { overwrite_tail(path, 4096); },
                                                     [&] { fs::resize_file(path, tables_[1].size - 1); },
                                                     [&] { fs::resize_file(path, 0); }, [&] { fs::remove(path); }};
  for (const auto& damage_table : faults) {
    store_.reset();
    fs::copy_file(directory_ + "/table", path, fs::copy_options::overwrite_existing);
    damage_table();
    const bool is_replaced = GetParam() && !fs::exists(path);
    reopen_store();
    EXPECT_EQ(store_->get_damage().has_value(), !is_replaced);
    for (int index = 0; index < kRowCount; ++index) {
      const std::string key = format_key(index);
      if (is_replaced || key < tables_[1].smallestkey || key > tables_[1].largestkey) {
        ASSERT_EQ(read_value(*store_, key, 1), make_value(key));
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
  EXPECT_EQ(read_value(*store_, format_key(0), 1), make_value(format_key(0)));
}

// The open store has the table's footer and its block with the state record in memory.
TEST_F(DamagedTableTest, CannotReopenFilesWithUnreadableStateRecord) {
  reopen_store();
  overwrite_tail(database_path_ / tables_.back().relative_filename, 1);
  EXPECT_FALSE(store_->can_reopen_files());
  EXPECT_EQ(read_value(*store_, format_key(0), 1), make_value(format_key(0)));
}

// After each fault the manifest may lack the record of a compaction or a flush.
TEST_F(DamagedTableTest, KeepsUnlistedTableIfListedTableIsMissing) {
  reopen_store();
  store_.reset();
  const fs::path unlisted_path = database_path_ / "000999.sst";
  fs::rename(database_path_ / tables_[1].relative_filename, unlisted_path);
  fs::copy(database_path_, directory_ + "/image");
  remove_history();
  const std::vector<std::function<void()>> faults = {[&] { remove_files("SEQUENCE"); },
                                                     [&] { remove_files("MIRROR-"); },
                                                     [&] {
                                                       for (const fs::path& path : list_files("MIRROR-"))
                                                         std::ofstream(path, std::ios::app) << "damaged record";
                                                     }};
  for (const auto& damage_metadata : faults) {
    fs::remove_all(database_path_);
    fs::copy(directory_ + "/image", database_path_);
    damage_metadata();
    const auto store = make_rocks_row_store_factory(options_)(/*should_erase=*/false);
    EXPECT_TRUE(!store && store.error().code == ErrorCode::corruption);
    EXPECT_TRUE(fs::exists(unlisted_path));
  }
}

// A crash during a compaction leaves an unlisted table.
TEST_P(DamagedTableHistoryTest, OpensWithMissingTableBesideUnlistedTable) {
  if (!GetParam()) remove_history();
  reopen_store();
  store_.reset();
  fs::rename(database_path_ / tables_[1].relative_filename, database_path_ / "000999.sst");
  for (int count = 0; count < 2; ++count) {
    store_.reset();
    auto store = make_rocks_row_store_factory(options_)(/*should_erase=*/false);
    ASSERT_TRUE(store) << store.error().message;
    store_ = std::move(*store);
    EXPECT_EQ(store_->get_damage().has_value(), !GetParam());
    for (int index = 0; index < kRowCount; ++index) {
      const std::string key = format_key(index);
      if (GetParam() || key < tables_[1].smallestkey || key > tables_[1].largestkey) {
        ASSERT_EQ(read_value(*store_, key, 1), make_value(key));
      } else {
        ASSERT_FALSE(read_key(key)) << key;
      }
    }
  }
  store_.reset();
  if (!GetParam()) EXPECT_EQ(fs::file_size(database_path_ / "UNLISTED-999"), tables_[1].size);
}

TEST_F(DamagedTableTest, OpensWithDamagedFooterOfTableWithStateRecord) {
  // SetUp has compacted the tables outside the store, as an earlier release would.
  reopen_store();
  store_.reset();
  overwrite_tail(database_path_ / tables_.back().relative_filename, 1);
  reopen_store();
  EXPECT_EQ(scan_range(*store_, {"", "z"}, 1).rows.size(), kRowCount);
}

TEST_F(DamagedTableTest, HistoryReplacesCompactedTableWithoutTail) {
  overwrite_tail(database_path_ / tables_.back().relative_filename, std::min<std::size_t>(tables_.back().size, 4096));
  remove_files("TAIL-");
  reopen_store();
  EXPECT_EQ(store_->get_durable_metadata(), "1");
  EXPECT_EQ(scan_range(*store_, {"", "z"}, 1).rows.size(), kRowCount);
  EXPECT_FALSE(store_->get_damage());
}

// Known issue: no other file holds the state record, so the version of the remaining rows is unknown.
TEST_F(DamagedTableTest, ExpectedFailureOpensWithoutTailAndItsCopy) {
  reopen_store();
  store_.reset();
  remove_history();
  overwrite_tail(database_path_ / tables_.back().relative_filename, std::min<std::size_t>(tables_.back().size, 4096));
  remove_files("TAIL-");
  const bool is_open = make_rocks_row_store_factory(options_)(/*should_erase=*/false).has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_open), "is_open");
  for (const auto& table : tables_) EXPECT_EQ(fs::file_size(database_path_ / table.relative_filename), table.size);
}

TEST_F(DamagedTableTest, KeepsHistoryBesideDamagedTable) {
  overwrite_tail(database_path_ / tables_[1].relative_filename, 1);
  reopen_store();
  write_version(2, pack_mutations({{MutationType::set, format_key(0), "new"}}));
  require_success(store_->flush_writes());
  reopen_store();
  EXPECT_EQ(read_value(*store_, format_key(0), 1), make_value(format_key(0)));
}

// Each iteration is one replica.
TEST_F(RowStoreTest, ScansRowBetweenOverlappingDamagedBlocks) {
  bool has_point_read_succeeded = false;
  bool has_scan_succeeded = false;
  for (const char damaged_key : {'c', 'd'}) {
    options_.directory = directory_ + "/" + damaged_key;
    reopen_store();
    Version version = 0;
    for (const std::string_view table_keys : {"ac", "bd"}) {
      for (const char key : table_keys) {
        write_version(++version,
                      pack_mutations({{MutationType::set, std::string(1, key), make_compressible_value(10'000, key)}}));
      }
      require_success(store_->flush_writes());
    }
    store_.reset();
    for (const fs::directory_entry& entry : fs::directory_iterator(options_.directory + "/newest")) {
      std::string content;
      require_success(convert_status(rocksdb::ReadFileToString(rocksdb::Env::Default(), entry.path(), &content)));
      const std::size_t offset = content.find(get_literal_part(make_compressible_value(100, damaged_key)));
      if (offset != std::string::npos) std::fstream(entry.path()).seekp(static_cast<std::streamoff>(offset)) << "xx";
    }
    reopen_store();
    proto::ReadReply reply;
    proto::ReadRequest point_request;
    append_string(*point_request.mutable_keys(), "c");
    has_point_read_succeeded |= store_->read_rows(point_request, version, reply).has_value();
    proto::ReadRequest scan_request;
    scan_request.add_ranges()->set_begin("c");
    scan_request.mutable_ranges(0)->set_end("d");
    has_scan_succeeded |= store_->read_rows(scan_request, version, reply).has_value();
  }
  EXPECT_TRUE(has_point_read_succeeded);
  EXPECT_TRUE(has_scan_succeeded);
}

// Adds two tables of level 0. The parameter is the index of the damaged one.
class DamagedLevel0Test : public DamagedTableTest, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    DamagedTableTest::SetUp();
    reopen_store();
    for (int index = 0; index < kRowCount; ++index) expected_rows_[format_key(index)] = make_value(format_key(index));
    for (const int table_index : {0, 1}) {
      const Version version = 2 + table_index;
      const auto set_row = [&](const std::string& key, std::size_t size) {
        expected_rows_[key] =
            key < "z" ? make_compressible_value(size, table_index) : make_random_value(size, table_index);
        write_version(version, pack_mutations({{MutationType::set, key, expected_rows_[key]}}));
      };
      for (int index = table_index; index < 120; index += 4) set_row(format_key(index), 10'000);
      set_row(fmt::format("\xff\xff/local/{}", table_index), kLocalRowBytes);
      // Enough rows for a range tombstone, and too few for a compaction.
      if (table_index == GetParam()) {
        write_version(version, pack_mutations({{MutationType::clear_range, format_key(130), "z"}}));
        expected_rows_.erase(expected_rows_.find(format_key(130)), expected_rows_.lower_bound("z"));
      }
      require_success(store_->flush_writes());
      for (const fs::directory_entry& entry : fs::directory_iterator(database_path_)) {
        if (table_index == GetParam() && entry.path().extension() == ".sst") path_ = std::max(path_, entry.path());
      }
    }
    store_.reset();
    remove_history();
  }

  // Adds a test failure for each point read that succeeds with a wrong result.
  int count_unreadable_rows() {
    EXPECT_EQ(store_->get_durable_metadata(), "3");
    std::vector<std::string> keys = {"\xff\xff/local/0", "\xff\xff/local/1"};
    for (const std::string& key : keys) EXPECT_TRUE(read_key(key, 3));
    for (int index = 0; index < kRowCount; ++index) keys.push_back(format_key(index));
    return static_cast<int>(std::ranges::count_if(keys, [&](const std::string& key) {
      if (!read_key(key, 3)) return true;
      const auto row = expected_rows_.find(key);
      EXPECT_TRUE(read_value(*store_, key, 3) ==
                  (row == expected_rows_.end() ? std::nullopt : std::optional(row->second)))
          << key;
      return false;
    }));
  }

  static constexpr std::size_t kLocalRowBytes = 100'000;
  std::map<std::string, std::string> expected_rows_;
  fs::path path_;
};

TEST_P(DamagedLevel0Test, RepairsDamagedTail) {
  const std::uintmax_t size = fs::file_size(path_);
  const std::vector<std::function<void()>> faults = {
      [&] { overwrite_tail(path_, 1); }, [&] { overwrite_tail(path_, 8192); },
      [&] { fs::resize_file(path_, size - 8192); }, [&] { fs::resize_file(path_, size + 1); },
      [&] { std::fstream(path_).seekp(static_cast<std::streamoff>(size - kLocalRowBytes)) << "damage"; }};
  for (const auto& damage_table : faults) {
    store_.reset();
    damage_table();
    reopen_store();
    EXPECT_EQ(count_unreadable_rows(), 0);
    EXPECT_TRUE(scan_range(*store_, {"", "z"}, 3).rows ==
                Rows(expected_rows_.begin(), expected_rows_.lower_bound("z")));
    EXPECT_FALSE(store_->get_damage());
  }
}

TEST_P(DamagedLevel0Test, MissingTableCostsOnlyItsOwnRows) {
  fs::rename(path_, directory_ + "/table");
  for (int count = 0; count < 2; ++count) {
    reopen_store();
    EXPECT_TRUE(store_->get_damage());
    // The table had 30 rows. Its filter has about 1% false positives.
    EXPECT_NEAR(count_unreadable_rows(), 32, 3);
  }
  write_version(4, pack_mutations({{MutationType::add, format_key(GetParam()), encode_number(1)}}));
  require_success(store_->flush_writes());
  EXPECT_FALSE(read_key(format_key(GetParam()), 4));
  store_.reset();
  fs::rename(directory_ + "/table", path_);
  reopen_store();
  EXPECT_TRUE(read_key(format_key(GetParam()), 4));
  EXPECT_FALSE(store_->get_damage());
}

TEST_P(DamagedLevel0Test, ClearsDamageOfRestoredTableThatIsReadableAgain) {
  fs::rename(path_, directory_ + "/table");
  reopen_store();
  ASSERT_TRUE(store_->get_damage());
  std::fstream(path_) << std::ifstream(directory_ + "/table").rdbuf();
  ASSERT_TRUE(wait_until([&] { return !store_->get_damage(); }));
  EXPECT_EQ(count_unreadable_rows(), 0);
}

TEST_P(DamagedLevel0Test, NeverUsesDamagedCopyOfTail) {
  overwrite_tail(path_, 1);
  const auto write_time = fs::last_write_time(path_);
  for (const fs::directory_entry& entry : fs::directory_iterator(database_path_)) {
    if (entry.path().filename().string().starts_with("TAIL-")) std::fstream(entry.path()).seekp(100) << "damage";
  }
  if (auto store = make_rocks_row_store_factory(options_)(/*should_erase=*/false)) {
    store_ = std::move(*store);
    EXPECT_FALSE(read_key(format_key(GetParam()), 3));
  }
  EXPECT_EQ(fs::last_write_time(path_), write_time);
}

INSTANTIATE_TEST_SUITE_P(Tables, DamagedLevel0Test, testing::Values(0, 1));

}  // namespace
}  // namespace tillerkv
