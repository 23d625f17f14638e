#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "tests/unit/rows/row_store_fixture.h"

namespace tillerkv {
namespace {

namespace fs = std::filesystem;

class IngestionTest : public RowStoreTest {
 protected:
  IngestionTest() { reopen_store(); }

  static std::string make_key(int index) { return fmt::format("m/{:08}", index); }

  static std::string pack_rows(int first_index, int row_count, char letter = 'v') {
    std::string rows;
    for (int index = 0; index < row_count; ++index)
      append_row(rows, make_key(first_index + index), std::string(100, letter));
    return rows;
  }

  // Replaces the prefix `m/` with 100 files of 500 rows.
  void ingest_many_files(Version version, char letter) {
    Ingestion ingestion{version, {get_prefix_range("m/")}};
    for (int index = 0; index < 100; ++index) {
      const std::string& name = ingestion.file_names.emplace_back(std::to_string(index));
      require_success(store_->get_staged_files().write_file(name, pack_rows(500 * index, 500, letter)));
    }
    require_success(store_->ingest_files(ingestion, {}, std::to_string(version)));
  }

  void flush_rows_around_prefix(Version version) {
    write_version(version, pack_mutations({{MutationType::set, "a", "1"}, {MutationType::set, "z", "2"}}));
    require_success(store_->flush_writes());
  }
};

TEST_F(IngestionTest, StagedFilesSurviveRestartAndErasure) {
  const std::string rows = pack_rows(10, 5000);
  require_success(store_->get_staged_files().write_file("job.1", rows));
  require_success(store_->get_staged_files().write_file("..", pack_rows(3, 1)));
  reopen_store(/*should_erase=*/true);

  EXPECT_THAT(store_->get_staged_files().list_files().value(),
              testing::ElementsAre(StagedFile{"..", make_key(3), make_key(3), 1},
                                   StagedFile{"job.1", make_key(10), make_key(5009), 5000}));
  const auto reader = store_->get_staged_files().open_file("job.1").value();
  std::string read_rows;
  for (std::string part; !(part = reader->read_rows(1000).value()).empty(); read_rows += part)
    ASSERT_LT(part.size(), 1200);
  EXPECT_EQ(read_rows, rows);
  EXPECT_EQ(read_value(*store_, make_key(10), 1), std::nullopt);
}

TEST_F(IngestionTest, RefusesInvalidNamesAndRows) {
  StagedFiles& files = store_->get_staged_files();
  const std::string row = pack_rows(0, 1);
  for (const std::string& rows : {std::string(), row + row, row.substr(0, 20)}) {
    EXPECT_EQ(files.write_file("name", rows).error().code, ErrorCode::invalid_argument);
  }
  for (const char* name : {"", "a/b"}) EXPECT_EQ(files.write_file(name, row).error().code, ErrorCode::invalid_argument);
  EXPECT_THAT(files.list_files().value(), testing::IsEmpty());
}

TEST_F(IngestionTest, StoreStaysUsableAfterRefusedIngestion) {
  for (const char* name : {"intact", "truncated"})
    require_success(store_->get_staged_files().write_file(name, pack_rows(0, 10)));
  fs::resize_file(options_.directory + "/staged/truncated.staged", 100);
  reopen_store();
  const auto ingest = [&](const std::string& prefix, std::vector<std::string> names) {
    return store_->ingest_files({1, {get_prefix_range(prefix)}, std::move(names)}, {}, "1");
  };

  EXPECT_EQ(ingest("m/", {"missing"}).error().code, ErrorCode::corruption);
  EXPECT_EQ(ingest("m/", {"truncated"}).error().code, ErrorCode::corruption);
  EXPECT_EQ(ingest("n/", {"intact"}).error().code, ErrorCode::invalid_argument);
  EXPECT_EQ(ingest("m/", {"intact", "intact"}).error().code, ErrorCode::invalid_argument);
  require_success(ingest("m/", {"intact"}));
  EXPECT_EQ(scan_range(*store_, {"", "z"}, 1).rows.size(), 10);
}

TEST_F(IngestionTest, FilesOfEmptyRangeAreNotRewritten) {
  flush_rows_around_prefix(1);
  ingest_many_files(2, 'v');
  for (Version version = 3; version < 6; ++version) flush_rows_around_prefix(version);

  EXPECT_LT(store_->get_statistics().written_bytes, 100'000);
  reopen_store();
  EXPECT_EQ(scan_range(*store_, get_prefix_range("m/"), 1).rows.size(), 0);
  EXPECT_EQ(scan_range(*store_, get_prefix_range("m/"), 2).rows.size(), 50'000);
  EXPECT_EQ(scan_range(*store_, get_prefix_range("m/"), 5, /*is_reverse=*/true).rows.size(), 50'000);
}

// Known issue: files that overlap recently flushed rows go to level 0, and later flushes wait for their compaction.
TEST_F(IngestionTest, ExpectedFailureFilesOverRecentRowsAreNotRewritten) {
  std::string mutations;
  for (int index = 0; index < 50'000; index += 100)
    append_mutation(mutations, {MutationType::set, make_key(index), "old"});
  write_version(1, mutations);
  ingest_many_files(2, 'v');
  for (Version version = 3; version < 6; ++version) flush_rows_around_prefix(version);

  EXPECT_EQ(read_value(*store_, make_key(100), 5), std::string(100, 'v'));
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(store_->get_statistics().written_bytes, 100'000), "written_bytes");
}

}  // namespace
}  // namespace tillerkv
