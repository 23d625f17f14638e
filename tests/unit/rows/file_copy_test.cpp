// A second store ingests the tables of the first, patches them, and must then equal a model.
#include <fstream>
#include <map>
#include <random>

#include "tests/unit/rows/row_store_fixture.h"

namespace tillerkv {
namespace {

constexpr int kKeyCount = 6000;
const KeyRange kAllKeys{"key/", "key0"};

std::string format_key(std::uint64_t index) { return fmt::format("key/{:05}", index); }

class TableCopyTest : public RowStoreTest, public testing::WithParamInterface<int> {
 protected:
  using Model = std::map<std::string, std::string>;

  TableCopyTest() {
    options_.directory = directory_ + "/target";
    reopen_store();
    target_ = std::move(store_);
    options_.directory = directory_ + "/rows";
    options_.write_buffer_bytes = 512 << 10;
    reopen_store();
  }

  // Leaves the rows with even indexes in the files of one run.
  void write_compacted_rows() {
    for (int index = 0; index < kKeyCount; index += 2) {
      write_mutation(MutationType::set, format_key(index), make_compressible_value(600, index));
    }
    compact_rows();
  }

  void compact_rows() {
    require_success(store_->raise_gc_watermark(version_));
    ASSERT_TRUE(wait_until([&] { return store_->purge_rows(kAllKeys, version_).has_value(); }));
  }

  void write_mutation(MutationType type, const std::string& key, const std::string& operand = "") {
    write_version(++version_, pack_mutations({{type, key, operand}}));
    if (type == MutationType::clear_range) {
      model_.erase(model_.lower_bound(key), model_.lower_bound(operand));
    } else if (type == MutationType::clear) {
      model_.erase(key);
    } else {
      model_[key] = type == MutationType::set ? operand : apply_add(model_[key], operand);
    }
  }

  void write_random_mutations(int count) {
    for (; count > 0; --count) {
      const std::uint64_t index = random_() % kKeyCount;
      const std::uint64_t choice = random_() % 200;
      if (choice == 0)
        write_mutation(MutationType::clear_range, format_key(index), format_key(index + 1 + random_() % 200));
      if (choice == 1) require_success(store_->flush_writes());
      if (choice < 80) write_mutation(MutationType::clear, format_key(index));
      if (choice >= 60 && choice < 160) write_mutation(MutationType::set, format_key(index), std::to_string(random_()));
      if (choice >= 160) write_mutation(MutationType::add, format_key(index), encode_number(choice));
    }
  }

  CopyableFile find_file(const std::string& begin) {
    return store_->get_copyable_files().find_file({begin, kAllKeys.end}, /*min_bytes=*/1).value();
  }

  Result<void> stage_file(const CopyableFile& file) {
    for (std::uint64_t offset = 0; offset < file.bytes;) {
      const Result<std::string> content = store_->get_copyable_files().read_file(file.name, offset);
      RETURN_IF_ERROR(content);
      // Shorter parts than a copy has.
      const std::string part = content->substr(0, 100'000);
      RETURN_IF_ERROR(target_->get_staged_files().write_file_part(file.name, offset, part, file.bytes));
      offset += part.size();
    }
    return {};
  }

  void ingest_file(const CopyableFile& file, const std::string& begin, Version version) {
    require_success(
        target_->ingest_files({version, {{begin, file.end}}, {file.name}, /*has_outdated_rows=*/true}, {}, ""));
    require_success(target_->get_staged_files().remove_file(file.name));
  }

  void copy_rows(const KeyRange& range, Version version) {
    std::string mutations = pack_mutations({{MutationType::clear_range, range.begin, range.end}});
    for (const auto& [key, value] : scan_range(*store_, range, version).rows) {
      append_mutation(mutations, {MutationType::set, key, value});
      ++copied_row_count_;
    }
    const VersionedMutations entry{version, mutations};
    require_success(target_->write_mutations({&entry, 1}, ""));
  }

  // Returns the end of the prefix that the target now has. The source changes between any two calls.
  std::string copy_prefix(const std::string& begin, Version version) {
    const CopyableFile file = find_file(begin);
    write_random_mutations(20);
    std::string next_key = begin;
    if (!file.name.empty() && stage_file(file)) {
      ingest_file(file, begin, version);
      while (next_key < file.end) {
        write_random_mutations(20);
        const auto differences =
            store_->get_copyable_files().list_differences(file.name, {next_key, file.end}, version);
        if (!differences) {
          EXPECT_EQ(differences.error().code, ErrorCode::conflict);
          break;
        }
        for (const KeyRange& range : differences->ranges) copy_rows(range, version);
        next_key = differences->end;
      }
    }
    if (next_key < file.end) copy_rows({next_key, file.end}, version);
    return file.end;
  }

  std::mt19937_64 random_;
  std::unique_ptr<RowStore> target_;
  Model model_;
  Version version_ = 0;
  int copied_row_count_ = 0;
};

TEST_P(TableCopyTest, PatchedFilesEqualModelAtOldVersion) {
  random_.seed(GetParam());
  write_compacted_rows();
  write_random_mutations(GetParam() % 2 * 400);
  const Version version = version_;
  const Rows expected_rows(model_.begin(), model_.end());
  write_random_mutations(GetParam() % 3 * 400);
  for (std::string begin = kAllKeys.begin; begin < kAllKeys.end;) begin = copy_prefix(begin, version);
  EXPECT_LT(copied_row_count_, expected_rows.size());
  EXPECT_TRUE(scan_range(*target_, kAllKeys, version).rows == expected_rows);
  require_success(target_->flush_writes());
  store_ = std::move(target_);
  options_.directory = directory_ + "/target";
  reopen_store();
  EXPECT_TRUE(scan_range(*store_, kAllKeys, version).rows == expected_rows);
  for (const auto& [key, value] : expected_rows) ASSERT_EQ(read_value(*store_, key, version), value) << key;
}

INSTANTIATE_TEST_SUITE_P(Seeds, TableCopyTest, testing::Range(0, 2 * get_seed_count()));

TEST_F(TableCopyTest, ListsOnlyKeysOfOtherTablesAndBuffers) {
  write_compacted_rows();
  write_mutation(MutationType::clear, format_key(2));
  write_mutation(MutationType::add, format_key(5), encode_number(1));
  require_success(store_->flush_writes());
  write_mutation(MutationType::set, format_key(8), "buffered");
  const CopyableFile file = find_file(kAllKeys.begin);
  const auto differences = store_->get_copyable_files().list_differences(file.name, {"key/", file.end}, version_);
  std::vector<KeyRange> expected_ranges;
  for (const int index : {2, 5, 8})
    expected_ranges.push_back({format_key(index), get_successor_key(format_key(index))});
  EXPECT_TRUE(differences.value().ranges == expected_ranges);
}

TEST_F(TableCopyTest, ListsRowThatLaterWriteHasRemovedFromAllTables) {
  write_compacted_rows();
  write_mutation(MutationType::set, format_key(1), "temporary");
  const Version version = version_;
  write_mutation(MutationType::clear, format_key(1));
  require_success(store_->flush_writes());
  // The flushed buffer leaves the view before the next flush ends.
  write_mutation(MutationType::set, "later", "");
  require_success(store_->flush_writes());
  const CopyableFile file = find_file(kAllKeys.begin);
  const auto differences = store_->get_copyable_files().list_differences(file.name, {"key/", file.end}, version);
  EXPECT_EQ(differences.value().ranges.size(), 1);
}

TEST_F(TableCopyTest, ListsRangeTombstoneThatFollowsOffer) {
  write_compacted_rows();
  const CopyableFile file = find_file(kAllKeys.begin);
  const KeyRange range{format_key(10), format_key(200)};
  write_mutation(MutationType::clear_range, range.begin, range.end);
  require_success(store_->flush_writes());
  write_mutation(MutationType::set, "later", "");
  require_success(store_->flush_writes());
  const auto differences = store_->get_copyable_files().list_differences(file.name, {"key/", file.end}, version_);
  EXPECT_TRUE(differences.value().ranges == std::vector{range});
  EXPECT_EQ(find_file(kAllKeys.begin).name, "");
}

TEST_F(TableCopyTest, RefusesReplacedFileAndFileOfEarlierOpen) {
  write_compacted_rows();
  const CopyableFile replaced_file = find_file(kAllKeys.begin);
  write_mutation(MutationType::clear, format_key(0));
  compact_rows();
  const auto differences = store_->get_copyable_files().list_differences(replaced_file.name, kAllKeys, version_);
  EXPECT_EQ(differences.error().code, ErrorCode::conflict);
  const CopyableFile file = find_file(kAllKeys.begin);
  require_success(stage_file(file));
  reopen_store();
  for (const std::string& name : {file.name, std::string("../CURRENT")}) {
    EXPECT_EQ(store_->get_copyable_files().read_file(name, 0).error().code, ErrorCode::conflict);
  }
}

TEST_F(TableCopyTest, TargetRefusesDamagedFile) {
  write_compacted_rows();
  const CopyableFile file = find_file(kAllKeys.begin);
  std::fstream(fmt::format("{}/newest/{:06}.sst", options_.directory, std::stoi(file.name))).seekp(50'000) << "damage";
  EXPECT_EQ(stage_file(file).error().code, ErrorCode::corruption);
}

TEST_F(TableCopyTest, FilesOfLastLevelEndAtBoundaryKeys) {
  store_->get_copyable_files().set_boundary_keys({format_key(100), format_key(301)});
  write_compacted_rows();
  EXPECT_EQ(find_file(kAllKeys.begin).end, get_successor_key(format_key(98)));
  EXPECT_EQ(find_file(format_key(100)).end, get_successor_key(format_key(300)));
}

TEST_F(TableCopyTest, IngestionRestartsCompletePurge) {
  write_compacted_rows();
  require_success(target_->raise_gc_watermark(version_));
  ASSERT_TRUE(wait_until([&] { return target_->purge_rows(kAllKeys, version_).has_value(); }));
  const CopyableFile file = find_file(kAllKeys.begin);
  require_success(stage_file(file));
  ingest_file(file, kAllKeys.begin, version_);
  EXPECT_FALSE(target_->purge_rows(kAllKeys, version_));
}

}  // namespace
}  // namespace tillerkv
