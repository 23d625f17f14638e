#include "restore/row_import.h"
#include "tests/unit/archive/archive_fixture.h"

namespace tillerkv {
namespace {

using testing::HasSubstr;

class LostPartitionsTest : public testing::Test, protected ArchiveFixture {
 protected:
  void SetUp() override { ASSERT_TRUE(start_archive()); }

  // Returns the version of an import into range_, which the cluster loses before its copy if `is_lost`.
  Version archive_import(bool is_lost) {
    import_rows(range_, {{"b", "imported"}});
    EXPECT_TRUE(flush_log());
    if (!is_lost) {
      EXPECT_TRUE(copy_range(range_, version));
      return version;
    }
    proto::BackupFile file;
    file.set_begin(range_.begin);
    file.set_end(range_.end);
    file.set_version(version);
    file.set_is_lost(true);
    EXPECT_TRUE(writer->add_row_file(file, ""));
    EXPECT_TRUE(writer->publish_row_files());
    return version;
  }

  void archive_commits(int commit_count) {
    for (int index = 0; index < commit_count; ++index) set_row("z", "value");
    ASSERT_TRUE(flush_log());
  }

  const KeyRange range_{"b", "c"};
};

TEST_F(LostPartitionsTest, ReadOfLostRangeFails) {
  archive_commits(1);
  archive_import(/*is_lost=*/true);
  EXPECT_THAT(describe_result(restore_rows(*open_reader(), version)), HasSubstr("range_lost"));
  EXPECT_EQ(restore_rows(*open_reader(), version, {"c", "\xff"}).value(), (ModelRows{{"z", "value"}}));
}

TEST_F(LostPartitionsTest, ListsVersionsThatLackALostRange) {
  archive_commits(2);
  const Version first_version = archive_import(/*is_lost=*/true);
  archive_commits(2);
  const Version refill_version = archive_import(/*is_lost=*/false);
  archive_commits(2);
  const Version second_version = archive_import(/*is_lost=*/true);
  archive_commits(2);
  EXPECT_THAT(open_reader()->list_lost_versions(),
              testing::ElementsAre(std::pair(first_version, refill_version - 1), std::pair(second_version, version)));
}

TEST_F(LostPartitionsTest, ReadOfImportFailsWithoutItsVisitor) {
  archive_import(/*is_lost=*/false);
  const auto visit_commit = [](const ArchivedCommit& /*commit*/) { return Result<void>(); };
  EXPECT_THAT(describe_result(open_reader()->read_commits(range_, 1, version, OutsideMutations::none, visit_commit)),
              HasSubstr("is an import"));
}

TEST_F(LostPartitionsTest, FindsNewestIntactVersionAfterTwoLosses) {
  archive_commits(3);
  archive_import(/*is_lost=*/true);
  archive_commits(50);
  archive_import(/*is_lost=*/false);
  archive_commits(1);
  const Version lost_version = archive_import(/*is_lost=*/true);
  archive_commits(3);
  const std::unique_ptr<ArchiveReader> reader = open_reader();
  EXPECT_EQ(find_intact_version(*reader, range_).value(), lost_version - 1);
  EXPECT_EQ(find_intact_version(*reader, {"c", "d"}).value(), version);
  EXPECT_THAT(describe_result(list_intact_partitions(*reader, get_whole_key_space(), version)),
              HasSubstr(fmt::format("the newest intact version is {}", lost_version - 1)));
}

TEST_F(LostPartitionsTest, DividesRangeAtBoundsOfLostPartition) {
  archive_commits(3);
  const Version lost_version = archive_import(/*is_lost=*/true);
  archive_commits(3);
  std::vector<std::tuple<std::string, std::string, std::optional<Version>>> parts;
  const Result<std::vector<IntactRange>> ranges = divide_by_intact_version(*open_reader(), {"a", "d"});
  for (const IntactRange& part : ranges.value()) parts.emplace_back(part.range.begin, part.range.end, part.version);
  EXPECT_EQ(parts, (decltype(parts){{"a", "b", version}, {"b", "c", lost_version - 1}, {"c", "d", version}}));
}

TEST_F(LostPartitionsTest, DamagedFileAffectsOnlyTheRangesThatNeedIt) {
  const auto first_objects = target->objects;
  archive_commits(1);
  const Version last_intact_version = version;
  archive_commits(1);
  const BackupFilePtr log_file = writer->inspect_manifest(&ArchiveManifest::get_log_files).at(version);
  archive_import(/*is_lost=*/false);
  archive_commits(1);
  const auto list_versions = [&] {
    EXPECT_FALSE(writer->mark_missing_files().value().empty());
    std::vector<std::optional<Version>> versions;
    const Result<std::vector<IntactRange>> parts = divide_by_intact_version(*open_reader(), {"a", "d"});
    for (const IntactRange& part : parts.value()) {
      versions.push_back(part.version);
      if (!part.version) continue;
      EXPECT_EQ(restore_rows(*open_reader(), *part.version, part.range), compute_rows(part.range, *part.version));
    }
    return versions;
  };
  target->objects.erase(get_file_name(*log_file));
  EXPECT_THAT(list_versions(), testing::ElementsAre(last_intact_version, version, last_intact_version));

  for (const auto& [name, content] : first_objects) {
    if (name.ends_with(".rows")) target->objects.erase(name);
  }
  EXPECT_THAT(list_versions(), testing::ElementsAre(std::nullopt, version, std::nullopt));
}

}  // namespace
}  // namespace tillerkv
