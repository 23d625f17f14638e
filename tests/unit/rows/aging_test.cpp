// Costs that must not grow with the number of earlier deletions. A request examines at most 100,000 keys and passes at
// most 20,000 adjacent tombstones in a file, so a scan that takes one request has not visited the deleted rows.
#include <rocksdb/sst_file_reader.h>

#include <map>
#include <random>

#include "tests/unit/rows/row_store_fixture.h"

namespace tillerkv {
namespace {

class AgingTest : public RowStoreTest {
 protected:
  // An old run that is too large to be compacted during the test, with rows before, inside and after the scanned range.
  AgingTest() {
    options_.cache_bytes = 0;
    reopen_store();
    std::string mutations = pack_mutations({{MutationType::set, "rank/5", "old"}});
    for (int index = 0; index < 100; ++index) {
      append_mutation(mutations, {MutationType::set, fmt::format("{}/{}", index % 2 == 0 ? 'a' : 'z', index),
                                  make_random_value(1 << 20)});
    }
    write_version(++version_, mutations);
    require_success(store_->flush_writes());
  }

  // Gives each player a new random key, and clears the previous one.
  void replace_keys(int player_count) {
    std::string mutations;
    keys_.resize(player_count);
    for (std::string& key : keys_) {
      if (!key.empty()) append_mutation(mutations, {MutationType::clear, key, ""});
      key = fmt::format("rank/{:016x}", random_());
      append_mutation(mutations, {MutationType::set, key, ""});
    }
    write_version(++version_, mutations);
  }

  Rows list_expected_rows() const {
    std::map<std::string, std::string> rows{{"rank/5", "old"}};
    for (const std::string& key : keys_) rows[key];
    return {rows.begin(), rows.end()};
  }

  void expect_scans_in_one_request(Version version, Rows expected_rows) {
    for (const bool is_reverse : {false, true}) {
      const ScanResult result = scan_range(*store_, get_prefix_range("rank/"), version, is_reverse);
      EXPECT_EQ(result.request_count, 1);
      EXPECT_EQ(result.rows, expected_rows);
      std::ranges::reverse(expected_rows);
    }
  }

  rocksdb::TableProperties sum_table_properties() const {
    rocksdb::TableProperties sum;
    for (const auto& entry : std::filesystem::directory_iterator(options_.directory + "/newest")) {
      rocksdb::SstFileReader file({});
      if (entry.path().extension() == ".sst" && file.Open(entry.path()).ok()) sum.Add(*file.GetTableProperties());
    }
    return sum;
  }

  Version version_ = 0;
  std::mt19937_64 random_{1};
  std::vector<std::string> keys_;
};

TEST_F(AgingTest, ScansSkipReplacedKeysInBufferAndAfterFlush) {
  for (int count = 0; count < 2500; ++count) replace_keys(100);
  const Rows earlier_rows = list_expected_rows();
  replace_keys(100);
  expect_scans_in_one_request(version_, list_expected_rows());
  expect_scans_in_one_request(version_ - 1, earlier_rows);

  require_success(store_->flush_writes());
  reopen_store();
  expect_scans_in_one_request(version_, list_expected_rows());
  EXPECT_LT(sum_table_properties().num_deletions, 100);
}

TEST_F(AgingTest, CompactionAboveOldestRunDropsOnlyTombstonesThatHideNoRow) {
  constexpr int kRowCount = 20'000;
  const auto flush_padding = [&](int run_count) {
    for (int count = 0; count < run_count; ++count) {
      write_version(++version_, pack_mutations({{MutationType::set, "padding", make_random_value(1 << 20)}}));
      require_success(store_->flush_writes());
    }
  };
  // The first compaction moves the old run out of level 0.
  flush_padding(7);
  ASSERT_TRUE(wait_until([&] { return sum_table_properties().num_entries == 103; }));
  replace_keys(kRowCount);
  require_success(store_->flush_writes());
  std::string clears = pack_mutations({{MutationType::clear, "rank/5", ""}});
  for (const std::string& key : keys_) append_mutation(clears, {MutationType::clear, key, ""});
  write_version(++version_, clears);
  require_success(store_->flush_writes());
  ASSERT_GT(sum_table_properties().num_deletions, kRowCount);

  flush_padding(5);
  ASSERT_TRUE(wait_until([&] { return sum_table_properties().num_deletions < 100; }));
  reopen_store();
  EXPECT_GT(sum_table_properties().num_deletions, 0) << "the oldest run was compacted";
  expect_scans_in_one_request(version_, {});
}

TEST_F(AgingTest, StoresRangeTombstonesOnlyForRangesOfManyRows) {
  std::string sets;
  std::string clears;
  for (int index = 0; index < 1000; ++index) {
    const KeyRange range = get_prefix_range(fmt::format("match/{:04}/", index));
    for (int row_index = 0; row_index < (index == 0 ? 1000 : index % 4); ++row_index) {
      append_mutation(sets, {MutationType::set, range.begin + std::to_string(row_index), ""});
    }
    append_mutation(clears, {MutationType::clear_range, range.begin, range.end});
  }
  append_mutation(clears, {MutationType::set, "match/0003/1", "later"});
  for (const std::string& mutations : {sets, clears}) {
    write_version(++version_, mutations);
    require_success(store_->flush_writes());
  }
  reopen_store();
  EXPECT_EQ(sum_table_properties().num_range_deletions, 1);
  EXPECT_EQ(scan_range(*store_, get_prefix_range("match/"), version_).rows, (Rows{{"match/0003/1", "later"}}));
  EXPECT_EQ(scan_range(*store_, get_prefix_range("match/"), version_ - 1).rows.size(), 2500);
}

}  // namespace
}  // namespace tillerkv
