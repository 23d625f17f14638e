#include "tests/unit/archive/archive_fixture.h"

namespace tillerkv {
namespace {

using testing::IsEmpty;
using testing::StartsWith;

class StagedRowsTest : public testing::Test, protected ArchiveFixture {
 protected:
  static constexpr std::uint64_t kJobId = 3;

  void SetUp() override {
    set_row("p/old", "value");
    ASSERT_TRUE(start_archive());
  }

  void stage_rows(const KeyRange& range, const ModelRows& rows) {
    std::string packed;
    for (const auto& [key, value] : rows) append_row(packed, key, value);
    ASSERT_TRUE(writer->add_staged_file(kJobId, range, packed) && writer->publish_staged_files());
  }

  const KeyRange range_{"p/", "p0"};
  const ModelRows rows_{{"p/1", "one"}, {"p/7", "seven"}};
};

TEST_F(StagedRowsTest, PublicationLeavesNoGapAfterRestartOfWriter) {
  stage_rows({"p/", "p/5"}, {{"p/1", "one"}});
  ASSERT_TRUE(open_writer() && writer->remove_orphaned_files());
  stage_rows({"p/5", "p0"}, {{"p/7", "seven"}});
  ASSERT_TRUE(open_writer() && writer->remove_orphaned_files());
  import_rows(range_, rows_, kJobId);
  set_row("p/1", "traded");
  ASSERT_TRUE(flush_log());

  const auto reader = open_reader();
  EXPECT_EQ(reader->get_summary().intervals.size(), 1);
  for (Version read_version = version - 2; read_version <= version; ++read_version) {
    EXPECT_EQ(restore_rows(*reader, read_version).value(), compute_rows(get_whole_key_space(), read_version));
  }
  EXPECT_THAT(writer->inspect_manifest(&ArchiveManifest::list_staged_job_ids), IsEmpty());
}

TEST_F(StagedRowsTest, PublicationUsesNoFilesWithOtherRows) {
  stage_rows(range_, {{"p/1", "one"}, {"p/7", "other"}});
  import_rows(range_, rows_, kJobId);
  ASSERT_TRUE(flush_log());
  EXPECT_THAT(describe_result(restore_rows(*open_reader(), version)), StartsWith("range_lost"));
}

TEST_F(StagedRowsTest, PublicationUsesNoFilesThatLackPartOfItsRange) {
  stage_rows({"p/", "p/8"}, rows_);
  import_rows(range_, rows_, kJobId);
  ASSERT_TRUE(flush_log());
  EXPECT_THAT(describe_result(restore_rows(*open_reader(), version)), StartsWith("range_lost"));
}

TEST_F(StagedRowsTest, UncopiedExactRefillKeepsItsRange) {
  import_rows(range_, {{"p/old", "value"}}, kJobId, proto::ImportJob::EXACT_REFILL);
  set_row("p/new", "value");
  ASSERT_TRUE(flush_log());
  EXPECT_EQ(restore_rows(*open_reader(), version).value(), compute_rows(get_whole_key_space(), version));
}

TEST_F(StagedRowsTest, ExactRefillOfRangeThatArchiveLacksIsAnUncopiedImport) {
  set_row("outside", "value");
  ASSERT_TRUE(flush_log());
  proto::BackupFile lost_file;
  lost_file.set_begin(range_.begin);
  lost_file.set_end(range_.end);
  lost_file.set_version(version);
  lost_file.set_is_lost(true);
  ASSERT_TRUE(writer->add_row_file(lost_file, "") && writer->publish_row_files());
  import_rows(range_, {{"p/old", "value"}}, kJobId, proto::ImportJob::EXACT_REFILL);
  const Version refill_version = version;
  commit_batch({pack_mutation(MutationType::clear, "outside") + pack_mutation(MutationType::set, "p/new", "value")});
  ASSERT_TRUE(flush_log());
  EXPECT_EQ(open_reader()->find_whole_commit_version(version).value(), refill_version);
}

TEST_F(StagedRowsTest, WholeCommitsEndBeforeTheBatchThatWritesToAnUncopiedImport) {
  import_rows(range_, rows_);
  set_row("outside", "value");
  const Version expected_version = version;
  commit_batch({pack_mutation(MutationType::set, "other", "value"), pack_mutation(MutationType::clear, "p/1")});
  import_rows({"q/", "q0"}, {});
  set_row("q/1", "value");
  ASSERT_TRUE(flush_log());
  EXPECT_EQ(open_reader()->find_whole_commit_version(version).value(), expected_version);
}

}  // namespace
}  // namespace tillerkv
