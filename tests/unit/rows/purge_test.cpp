#include <cstring>
#include <fstream>
#include <map>
#include <random>
#include <sstream>

#include "tests/unit/rows/row_store_fixture.h"

namespace tillerkv {
namespace {

class PurgeTest : public RowStoreTest {
 protected:
  // Returns the content of all files. It holds the get_literal_part of each stored value.
  std::string read_all_files() const {
    std::ostringstream stream;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(directory_)) {
      if (!entry.is_regular_file() || entry.path().parent_path().filename() == "reserve") continue;
      if (entry.file_size() > 0) stream << std::ifstream(entry.path(), std::ios::binary).rdbuf();
    }
    return stream.str();
  }
};

TEST_F(PurgeTest, RemovesHiddenValuesOfRangeAndKeepsAllRows) {
  options_.write_buffer_bytes = 256 << 10;
  const auto format_key = [](std::uint64_t index) { return fmt::format("key/{:05}", index); };
  std::map<std::string, std::string> rows;
  std::map<std::string, std::string> keys_by_literal;
  std::uint64_t version = 0;
  for (int seed = 0; seed < get_seed_count(); ++seed) {
    std::mt19937_64 random(seed);
    reopen_store();
    for (std::uint64_t batch_count = 1 + random() % 16; batch_count > 0; --batch_count) {
      std::string mutations;
      for (int count = 0; count < 400; ++count) {
        const std::uint64_t index = random() % 3000;
        const std::string key = format_key(index);
        if (random() % 400 == 0) {
          const std::string end_key = format_key(index + 1 + random() % 500);
          append_mutation(mutations, {MutationType::clear_range, key, end_key});
          rows.erase(rows.lower_bound(key), rows.lower_bound(end_key));
        } else if (random() % 5 == 0) {
          append_mutation(mutations, {MutationType::clear, key, ""});
          rows.erase(key);
        } else {
          rows[key] = make_compressible_value(1000, random());
          keys_by_literal.emplace(get_literal_part(rows[key]), key);
          append_mutation(mutations, {MutationType::set, key, rows[key]});
        }
      }
      write_version(Version{++version}, mutations);
    }
    const std::uint64_t first_index = random() % 2500;
    const KeyRange range{format_key(first_index), format_key(first_index + 500)};
    require_success(store_->raise_gc_watermark(Version{version}));
    ASSERT_TRUE(wait_until([&] { return store_->purge_rows(range, Version{version}).has_value(); }));
    EXPECT_TRUE(scan_range(*store_, {"key/", "key0"}, Version{version}).rows == Rows(rows.begin(), rows.end()));
    store_.reset();
    const std::string content = read_all_files();
    for (const auto& [literal, key] : keys_by_literal) {
      if (key < range.begin || key >= range.end) continue;
      const bool is_stored = memmem(content.data(), content.size(), literal.data(), literal.size()) != nullptr;
      ASSERT_EQ(is_stored, rows.contains(key) && get_literal_part(rows[key]) == literal) << key << ", seed " << seed;
    }
  }
}

TEST_F(PurgeTest, WaitsForHistoryThatLinksToReplacedTables) {
  reopen_store();
  const std::string value = make_compressible_value(100, 1);
  write_version(Version{1}, pack_mutations({{MutationType::set, "a", value}}));
  require_success(store_->flush_writes());
  write_version(Version{2}, pack_mutations({{MutationType::clear, "a", ""}}));
  require_success(store_->flush_writes());
  write_version(Version{3}, pack_mutations({{MutationType::set, "c", "later"}}));
  require_success(store_->raise_gc_watermark(Version{2}));
  Result<void> status;
  ASSERT_TRUE(wait_until([&] {
    status = store_->purge_rows({"a", "b"}, Version{2});
    return status || status.error().message.contains("replaced row files");
  }));
  EXPECT_FALSE(status.has_value());
  EXPECT_TRUE(read_all_files().contains(get_literal_part(value)));
  EXPECT_EQ(read_value(*store_, "c", Version{2}), std::nullopt);
  require_success(store_->raise_gc_watermark(Version{3}));
  ASSERT_TRUE(wait_until([&] { return store_->purge_rows({"a", "b"}, Version{2}).has_value(); }));
  store_.reset();
  EXPECT_FALSE(read_all_files().contains(get_literal_part(value)));
}

TEST_F(PurgeTest, WaitsForRemovalOfUnlistedTable) {
  reopen_store();
  write_version(1, pack_mutations({{MutationType::set, "key", "row"}}));
  require_success(store_->raise_gc_watermark(1));
  const std::string path = options_.directory + "/newest/UNLISTED-99";
  std::ofstream(path) << "row";
  const auto is_waiting_for_files = [&](const KeyRange& range) {
    const Result<void> result = store_->purge_rows(range, 1);
    return !result && result.error().message.contains("row files");
  };
  // The purges run in order, so the first one has been examined when the second has compacted its range.
  for (const KeyRange& range : {KeyRange{"a", "z"}, KeyRange{"b", "z"}}) {
    ASSERT_TRUE(wait_until([&] { return is_waiting_for_files(range) || store_->purge_rows(range, 1); }));
  }
  EXPECT_TRUE(is_waiting_for_files({"a", "z"}));
  std::filesystem::remove(path);
  EXPECT_TRUE(wait_until([&] { return store_->purge_rows({"a", "z"}, 1).has_value(); }));
}

// A purge waits for each listed file that may overlap its range, and the end of an import removes the listed files.
TEST_F(PurgeTest, ListsUnreadableStagedFileWithAllKeys) {
  reopen_store();
  std::string rows;
  append_row(rows, "key", "row");
  require_success(store_->get_staged_files().write_file("part", rows));
  std::fstream(options_.directory + "/staged/part.staged").seekp(-1, std::ios::end) << '!';
  reopen_store();
  const std::vector<StagedFile> expected_files{{"part", "", std::string(kKeySpaceEnd)}};
  EXPECT_TRUE(store_->get_staged_files().list_files().value() == expected_files);
}

}  // namespace
}  // namespace tillerkv
