// A store that has lost its manifest and the mirror opens with every flush, or keeps its tables.

#include <gtest/gtest-spi.h>

#include <set>

#include "table/rows/rocksdb/row_database.h"
#include "tests/unit/row_faults/modelled_store.h"

namespace tillerkv {
namespace {

namespace fs = std::filesystem;

class FlushReplayTest : public ModelledStoreTest {
 protected:
  FlushReplayTest() {
    options_.cache_bytes = options_.write_buffer_bytes = std::size_t{1} << 20;
    reopen_store();
  }

  std::set<fs::path> list_files(std::string_view name_part) const {
    std::set<fs::path> paths;
    for (const fs::directory_entry& entry : fs::directory_iterator(options_.directory + "/newest")) {
      if (entry.path().filename().string().contains(name_part)) paths.insert(entry.path());
    }
    return paths;
  }

  std::uintmax_t get_manifest_size() const { return fs::file_size(*list_files("MANIFEST-").rbegin()); }

  void truncate_manifests(std::uintmax_t size) const {
    for (const std::string_view prefix : {"MANIFEST-", "MIRROR-"}) {
      for (const fs::path& path : list_files(prefix)) fs::resize_file(path, size);
    }
  }

  // Flushes versions 1 to 10. A compaction replaces the first tables.
  void flush_and_compact_versions() {
    flush_uncompacted_versions(1);
    const fs::path first_table = *list_files(".sst").begin();
    reopen_store();
    flush_versions(2, 8);
    ASSERT_TRUE(wait_until([&] { return !fs::exists(first_table); }));
    flush_versions(9, 10);
  }

  // Closes the store, and flushes each version and then no rows. Unlike the store, it starts no compaction.
  // Returns the size of the manifest after the first flush.
  std::uintmax_t flush_uncompacted_versions(Version last_version) {
    store_.reset();
    RowDatabase database(options_);
    FlushedState state = database.recover_state(/*is_read_only=*/false).value();
    MappingPool pool(0);
    std::uintmax_t first_size = 0;
    for (Version version = 1; version <= last_version; ++version) {
      WriteBuffer buffer(pool, options_.write_buffer_bytes);
      visit_mutations(make_mutations(version), [&](const Mutation& mutation) {
        const HashedKey key(mutation.key);
        if (mutation.type == MutationType::clear_range) buffer.clear_range(mutation.key, mutation.operand, version);
        if (mutation.type == MutationType::clear) buffer.write_row(key, {version, std::nullopt});
        if (mutation.type == MutationType::set) buffer.write_row(key, {version, mutation.operand});
        if (mutation.type == MutationType::add) buffer.add_to_row(key, version, version);
      });
      buffer.update_index();
      state = database.flush_buffer(state, buffer, std::to_string(version), 0).value();
      if (version == 1) first_size = get_manifest_size();
      const WriteBuffer empty_buffer(pool, options_.write_buffer_bytes);
      state = database.flush_buffer(state, empty_buffer, fmt::format("{} without rows", version), 0).value();
    }
    return first_size;
  }

  // Closes the store, and flushes a clear_range without rows, whose table has only the state record.
  void flush_empty_clear(Version version, bool keeps_history) {
    store_.reset();
    RowDatabase database(options_);
    const FlushedState state = database.recover_state(/*is_read_only=*/false).value();
    MappingPool pool(0);
    WriteBuffer buffer(pool, options_.write_buffer_bytes);
    buffer.clear_range("~absent", "~absent0", version);
    require_success(database.flush_buffer(state, buffer, fmt::format("{} cleared", version), 0, keeps_history));
  }

  void compact_all_tables() const {
    const auto database =
        open_database(make_rows_options(1 << 20, 1 << 20), options_.directory + "/newest", /*is_read_only=*/false)
            .value();
    std::vector<std::string> names;
    for (const fs::path& path : list_files(".sst")) names.push_back(path.filename());
    require_success(convert_status(database->CompactFiles({}, names, database->NumberLevels() - 1)));
  }

  void expect_corruption_and_unchanged_tables() {
    const std::set<fs::path> table_paths = list_files(".sst");
    const Result<void> result = open_store();
    EXPECT_TRUE(!result && result.error().code == ErrorCode::corruption);
    EXPECT_EQ(list_files(".sst"), table_paths);
  }

  void save_image() {
    store_.reset();
    fs::copy(options_.directory, directory_ + "/image", fs::copy_options::recursive);
  }

  void load_image() {
    store_.reset();
    fs::remove_all(options_.directory);
    fs::copy(directory_ + "/image", options_.directory, fs::copy_options::recursive);
  }

  void remove_history() const { fs::remove_all(options_.directory + "/history"); }

  void expect_recovered_version(Version version) {
    const Result<void> result = open_store();
    ASSERT_TRUE(result) << result.error().message;
    EXPECT_EQ(get_durable_version(), version);
    EXPECT_TRUE(check_version(version));
    EXPECT_FALSE(store_->get_damage());
  }
};

TEST_F(FlushReplayTest, RecoversCompactedFlushesFromHistory) {
  ASSERT_NO_FATAL_FAILURE(flush_and_compact_versions());
  save_image();
  const std::uintmax_t manifest_size = get_manifest_size();
  for (std::uintmax_t size = 0; size < manifest_size; size += 67) {
    SCOPED_TRACE(size);
    load_image();
    truncate_manifests(size);
    ASSERT_NO_FATAL_FAILURE(expect_recovered_version(10));
    EXPECT_TRUE(check_version(5));
  }
  flush_versions(11, 11);
  expect_recovered_version(11);
}

TEST_F(FlushReplayTest, RecoversFromCheckpointWithRows) {
  flush_versions(1, 3);
  store_.reset();
  remove_history();
  reopen_store();
  flush_versions(4, 5);
  store_.reset();
  truncate_manifests(0);
  expect_recovered_version(5);
}

TEST_F(FlushReplayTest, OpensWithoutHistoryOnlyIfNoFlushIsMissing) {
  const std::uintmax_t earlier_size = flush_uncompacted_versions(4);
  remove_history();
  save_image();
  const std::set<fs::path> table_paths = list_files(".sst");
  for (const std::uintmax_t size : {std::uintmax_t{0}, earlier_size}) {
    for (const fs::path& missing_path : table_paths) {
      load_image();
      truncate_manifests(size);
      fs::rename(missing_path, directory_ + "/table");
      const Result<void> result = open_store();
      ASSERT_TRUE(!result && result.error().code == ErrorCode::corruption) << missing_path;
      fs::rename(directory_ + "/table", missing_path);
      ASSERT_EQ(list_files(".sst"), table_paths);
      ASSERT_NO_FATAL_FAILURE(expect_recovered_version(4));
      EXPECT_EQ(store_->get_durable_metadata(), "4 without rows");
    }
  }
}

TEST_F(FlushReplayTest, InterruptedRecoveryLosesNoFlush) {
  const std::uintmax_t earlier_size = flush_uncompacted_versions(2);
  remove_history();
  truncate_manifests(earlier_size);
  save_image();
  // The higher count models a crash.
  for (const int error_count : {3, 1'000'000}) {
    for (int first_error = 0, call_count = 1; first_error < call_count; first_error += 3) {
      SCOPED_TRACE(fmt::format("first_error={} error_count={}", first_error, error_count));
      load_image();
      call_count = 0;
      {
        const ScopedFileFaults faults(options_.directory, [&](const FileCall& /*call*/) {
          ++call_count;
          return call_count > first_error && call_count <= first_error + error_count ? EIO : 0;
        });
        std::ignore = open_store();
        store_.reset();
      }
      ASSERT_NO_FATAL_FAILURE(expect_recovered_version(2));
    }
  }
}

TEST_F(FlushReplayTest, OpensAfterCompactedFlushWithoutRows) {
  flush_uncompacted_versions(2);
  compact_all_tables();
  truncate_manifests(0);
  ASSERT_NO_FATAL_FAILURE(expect_recovered_version(2));
  EXPECT_EQ(store_->get_durable_metadata(), "2 without rows");
  flush_versions(3, 3);
  expect_recovered_version(3);
}

TEST_F(FlushReplayTest, CompactedStateRecordReplacesNoFlushWithRows) {
  flush_uncompacted_versions(3);
  compact_all_tables();
  truncate_manifests(0);
  // It holds the rows of generation 1 too.
  ASSERT_GT(fs::remove_all(options_.directory + "/history/1-1.checkpoint"), 0);
  save_image();
  for (const int generation : {1, 2, 3}) {
    SCOPED_TRACE(generation);
    load_image();
    ASSERT_TRUE(fs::remove(fmt::format("{0}/history/{1}-{1}.rows", options_.directory, generation)));
    expect_corruption_and_unchanged_tables();
  }
}

TEST_F(FlushReplayTest, OpensAfterClearWithoutRows) {
  flush_uncompacted_versions(2);
  remove_history();
  save_image();
  for (const bool keeps_history : {false, true}) {
    SCOPED_TRACE(keeps_history);
    load_image();
    flush_empty_clear(2, keeps_history);
    remove_history();
    truncate_manifests(0);
    expect_recovered_version(2);
    EXPECT_TRUE(store_ && store_->get_durable_metadata() == "2 cleared");
  }
}

TEST_F(FlushReplayTest, InterruptedFlushReplacesNoMissingFlush) {
  flush_uncompacted_versions(2);
  const std::set<fs::path> table_paths = list_files(".sst");
  fs::copy_file(options_.directory + "/newest/SEQUENCE", directory_ + "/SEQUENCE");
  flush_empty_clear(2, /*keeps_history=*/true);
  fs::rename(directory_ + "/SEQUENCE", options_.directory + "/newest/SEQUENCE");
  remove_history();
  truncate_manifests(0);
  // The rows of version 2.
  fs::remove(*std::next(table_paths.begin(), 2));
  expect_corruption_and_unchanged_tables();
}

TEST_F(FlushReplayTest, UsesSequenceFileOfEarlierRelease) {
  flush_uncompacted_versions(2);
  fs::resize_file(options_.directory + "/newest/SEQUENCE", 3 * sizeof(std::uint64_t));
  truncate_manifests(0);
  expect_recovered_version(2);
}

TEST_F(FlushReplayTest, OpensAfterCompactionAndClearWithoutRows) {
  flush_uncompacted_versions(2);
  compact_all_tables();
  flush_empty_clear(2, /*keeps_history=*/true);
  ASSERT_TRUE(fs::remove(options_.directory + "/history/3-2.rows"));
  fs::remove_all(options_.directory + "/history/2-2.checkpoint");
  truncate_manifests(0);
  ASSERT_NO_FATAL_FAILURE(expect_recovered_version(2));
  EXPECT_EQ(store_->get_durable_metadata(), "2 cleared");
}

// Known issue: only the manifest has the inputs and the level of a compaction.
TEST_F(FlushReplayTest, ExpectedFailureOpensAfterLostCompactionWithoutHistory) {
  ASSERT_NO_FATAL_FAILURE(flush_and_compact_versions());
  store_.reset();
  remove_history();
  truncate_manifests(0);
  const std::set<fs::path> table_paths = list_files(".sst");
  const bool is_open = open_store().has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_open), "is_open");
  EXPECT_EQ(list_files(".sst"), table_paths);
}

}  // namespace
}  // namespace tillerkv
