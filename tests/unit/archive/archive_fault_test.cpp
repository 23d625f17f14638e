// Damaged and missing files, uncopied imports and full targets.
#include <filesystem>

#include "runtime/posix_file_system.h"
#include "tests/unit/archive/archive_fixture.h"

namespace tillerkv {
namespace {

using testing::StartsWith;

class ArchiveFaultTest : public testing::Test, protected ArchiveFixture {
 protected:
  void archive_writes(int count) {
    for (int index = 0; index < count; ++index) {
      time_ms += 100;
      set_row(fmt::format("key/{}", version), "value");
      ASSERT_EQ(describe_result(flush_log()), "ok");
    }
  }

  void copy_missing_rows() const {
    for (const auto state = writer->inspect_manifest(&ArchiveManifest::get_state); const auto& gap : state.gaps()) {
      const auto list_ranges = [&](const ArchiveManifest& manifest) {
        return list_missing_ranges(manifest, gap, UINT64_MAX);
      };
      for (const KeyRange& range : writer->inspect_manifest(list_ranges)) ASSERT_TRUE(copy_range(range, version));
    }
  }

  void check_restorable_versions() const {
    const std::unique_ptr<ArchiveReader> reader = open_reader();
    for (const RestorableInterval& interval : reader->get_summary().intervals) {
      for (Version read_version = interval.min_version; read_version <= interval.max_version; ++read_version) {
        ASSERT_EQ(restore_rows(*reader, read_version), compute_rows(get_whole_key_space(), read_version));
      }
    }
  }
};

TEST_F(ArchiveFaultTest, ScrubReachesEveryFileThroughRestartsAndNewFiles) {
  ASSERT_TRUE(start_archive());
  archive_writes(5);
  const std::vector<BackupFilePtr> files = writer->inspect_manifest(&ArchiveManifest::list_files);
  const std::string damaged_name = get_file_name(*files.front());
  target->objects.at(damaged_name).back() ^= 1;
  for (std::size_t count = 0; count < files.size(); ++count) {
    const BackupFilePtr file = writer->scrub_file().value();
    EXPECT_EQ(file->is_damaged(), get_file_name(*file) == damaged_name);
    archive_writes(2);
    ASSERT_TRUE(open_writer());
  }
  EXPECT_TRUE(open_reader()->get_summary().intervals.empty());
  copy_missing_rows();
  EXPECT_EQ(open_reader()->get_summary().intervals.size(), 1);
  check_restorable_versions();
}

TEST_F(ArchiveFaultTest, WriterStartsAfterErrorAtAnyStep) {
  for (int failing_step = 1;; ++failing_step) {
    int step = 0;
    target = std::make_shared<MemoryTarget>();
    target->inject_fault = [&]() -> Result<void> {
      if (++step == failing_step) return make_error(ErrorCode::unavailable, "injected");
      return {};
    };
    const auto open_archive = [&] {
      return ArchiveWriter(*target, policy).open_archive({.writer_id = 1}, [&] { return get_history(); });
    };
    if (open_archive()) break;
    EXPECT_EQ(describe_result(open_archive()), "ok") << "step " << failing_step;
  }
}

TEST_F(ArchiveFaultTest, EachMissingFileBecomesAGapThatANewCopyEnds) {
  ASSERT_TRUE(start_archive());
  archive_writes(3);
  import_rows({"a", "b"}, {{"a1", "imported"}});
  ASSERT_TRUE(flush_log() && copy_range({"a", "b"}, version));
  archive_writes(2);
  ASSERT_TRUE(copy_range({"", "key/5"}, version) && copy_range({"key/5", std::string(kKeySpaceEnd)}, version));
  archive_writes(2);
  ASSERT_TRUE(copy_range({"", "key/5"}, version));
  const auto objects = target->objects;
  for (const auto& [name, content] : objects) {
    if (name.starts_with("manifests/")) continue;
    SCOPED_TRACE(name);
    target->objects = objects;
    target->objects.erase(name);
    ASSERT_TRUE(open_writer());
    EXPECT_EQ(writer->mark_missing_files(), std::vector{name});
    check_restorable_versions();
    copy_missing_rows();
    check_restorable_versions();
    EXPECT_EQ(open_reader()->get_summary().intervals.back().max_version, version);
    EXPECT_EQ(describe_result(open_reader()->verify_files(1)), "ok");
    EXPECT_TRUE(writer->mark_missing_files().value().empty());
  }
}

TEST_F(ArchiveFaultTest, MissingLogFileCostsNoEarlierVersionTimeOrOtherCommit) {
  ASSERT_TRUE(start_archive());
  archive_writes(7);
  const auto files = writer->inspect_manifest(&ArchiveManifest::get_log_files);
  for (const Version file_version : {4, 7}) target->objects.erase(get_file_name(*files.at(file_version)));
  const auto check_earlier_version = [&] {
    EXPECT_EQ(open_reader()->find_batch_end(3), 3);
    EXPECT_EQ(open_reader()->find_version_at_time(commits[4].time_ms - 1), 3);
    EXPECT_EQ(open_reader()->find_version_at_time(commits[4].time_ms), 4);
    EXPECT_THAT(describe_result(restore_rows(*open_reader(), 4)), StartsWith("corruption"));
  };
  check_earlier_version();
  ASSERT_TRUE(writer->mark_missing_files());
  copy_missing_rows();
  check_earlier_version();

  const std::unique_ptr<ArchiveReader> reader = open_reader();
  std::vector<Version> versions;
  for (const LogInterval& interval : reader->get_summary().log_intervals) {
    ASSERT_TRUE(reader->read_commits(get_whole_key_space(), interval.after_version, interval.last_version,
                                     OutsideMutations::none, [&](const ArchivedCommit& commit) {
                                       versions.push_back(commit.version);
                                       return Result<void>();
                                     }));
  }
  EXPECT_THAT(versions, testing::ElementsAre(2, 3, 5, 6, 8));
}

TEST_F(ArchiveFaultTest, AbsentTargetMarksNoFile) {
  ASSERT_TRUE(start_archive());
  archive_writes(1);
  const auto objects = std::exchange(target->objects, {});
  EXPECT_THAT(describe_result(writer->mark_missing_files()), StartsWith("unavailable"));
  target->objects = objects;
  EXPECT_EQ(open_reader()->get_summary().intervals.at(0).max_version, version);
}

TEST_F(ArchiveFaultTest, BriefAbsenceOfTargetMarksNoFile) {
  ASSERT_TRUE(start_archive());
  archive_writes(30);
  const auto objects = target->objects;
  for (int first_index = 0; first_index < 8; ++first_index) {
    for (int absent_count = 1; absent_count < 40; ++absent_count) {
      target->objects = objects;
      ASSERT_TRUE(open_writer());
      target->is_mounted = [&, index = -first_index] mutable {
        ++index;
        return index <= 0 || index > absent_count;
      };
      std::ignore = first_index % 2 == 0 && writer->mark_missing_files();
      std::ignore = writer->merge_log();
      target->is_mounted = [] { return true; };
      ASSERT_EQ(open_reader()->get_summary().intervals.at(0).max_version, version)
          << "first_index=" << first_index << " absent_count=" << absent_count;
    }
  }
}

TEST_F(ArchiveFaultTest, WriterReopensGapThatEarlierReleaseClosedWithoutCopy) {
  ASSERT_TRUE(start_archive());
  archive_writes(2);
  target->objects.erase(get_file_name(*writer->inspect_manifest(&ArchiveManifest::list_files).front()));
  ASSERT_EQ(writer->mark_missing_files().value().size(), 1);
  // Release 0.3.0 takes the marked file for the copy that ends the gap.
  ManifestStore store(*target);
  ASSERT_TRUE(store.load_updates());
  proto::BackupManifest update = store.get_manifest().get_header();
  update.mutable_state()->clear_gaps();
  ASSERT_TRUE(store.append_update(update));

  ASSERT_TRUE(open_writer());
  copy_missing_rows();
  EXPECT_EQ(open_reader()->get_summary().intervals.back().max_version, version);
  check_restorable_versions();
}

TEST_F(ArchiveFaultTest, ReaderExcludesMissingLogFileThatNoWriterHasMarked) {
  ASSERT_TRUE(start_archive());
  archive_writes(4);
  const std::unique_ptr<ArchiveReader> reader = open_reader();
  EXPECT_EQ(reader->exclude_missing_log_files(), false);
  target->objects.erase(get_file_name(*writer->inspect_manifest(&ArchiveManifest::get_log_files).at(4)));
  EXPECT_EQ(reader->exclude_missing_log_files(), true);
  archive_writes(1);
  const ArchiveSummary summary = reader->refresh_summary().value();
  EXPECT_EQ(summary.intervals.back().max_version, 3);
  ASSERT_EQ(summary.log_intervals.size(), 2);
  EXPECT_EQ(summary.log_intervals[1].after_version, 4);
  EXPECT_EQ(summary.log_intervals[1].last_version, version);
}

TEST_F(ArchiveFaultTest, MergesContinueAfterADamagedLogFile) {
  ASSERT_TRUE(start_archive());
  archive_writes(60);
  const BackupFilePtr file = writer->inspect_manifest(&ArchiveManifest::get_log_files).at(5);
  target->objects.at(get_file_name(*file))[0] ^= 1;
  EXPECT_THAT(describe_result(writer->merge_log()), StartsWith("corruption"));
  EXPECT_EQ(open_reader()->get_summary().intervals.back().max_version, 4);
  EXPECT_TRUE(writer->merge_log().value());
  copy_missing_rows();
  archive_writes(1);
  check_restorable_versions();
  EXPECT_EQ(open_reader()->get_summary().intervals.back().max_version, version);
}

TEST_F(ArchiveFaultTest, OtherRangesAreRestorableAfterAnUncopiedImport) {
  set_row("a0", "replaced");
  ASSERT_TRUE(start_archive());
  import_rows({"a", "b"}, {{"a1", "imported"}, {"a5", "imported"}});
  const Version import_version = version;
  archive_writes(2);
  ASSERT_TRUE(copy_range({"a", "a3"}, import_version));
  const std::unique_ptr<ArchiveReader> reader = open_reader();
  EXPECT_EQ(reader->get_summary().intervals.back().max_version, import_version - 1);
  EXPECT_EQ(reader->get_summary().partial_intervals.back().max_version, version);
  std::vector<KeyRange> lost_ranges;
  for (const auto partitions = reader->list_partitions(get_whole_key_space(), version);
       const auto& partition : *partitions) {
    const Result<ModelRows> rows = restore_rows(*reader, version, partition.range);
    if (partition.is_lost) {
      lost_ranges.push_back(partition.range);
      EXPECT_EQ(partition.lost_version, import_version);
      EXPECT_THAT(describe_result(rows), StartsWith("range_lost"));
    } else {
      EXPECT_EQ(rows, compute_rows(partition.range, version));
    }
  }
  EXPECT_EQ(lost_ranges, (std::vector<KeyRange>{{"a", "b"}}));
}

TEST_F(ArchiveFaultTest, ReadContinuesAfterAnIoErrorOfAMergedFile) {
  ASSERT_TRUE(start_archive());
  archive_writes(30);
  const std::unique_ptr<ArchiveReader> reader = open_reader();
  ASSERT_TRUE(writer->merge_log().value());
  target->absent_error_code = ErrorCode::io_error;
  EXPECT_EQ(restore_rows(*reader, version), compute_rows(get_whole_key_space(), version));
}

TEST_F(ArchiveFaultTest, FailedRemovalsAreRepeated) {
  ASSERT_TRUE(start_archive());
  archive_writes(30);
  target->fails_removals = true;
  EXPECT_THAT(describe_result(writer->merge_log()), StartsWith("unavailable"));
  target->fails_removals = false;
  ASSERT_TRUE(writer->expire_files(time_ms));
  EXPECT_EQ(target->list_objects("", "")->size(), writer->inspect_manifest(&ArchiveManifest::list_files).size() + 1);
}

TEST_F(ArchiveFaultTest, ShorterRetentionFreesAFullTarget) {
  ASSERT_TRUE(start_archive());
  archive_writes(10);
  ASSERT_TRUE(copy_range(get_whole_key_space(), version));
  archive_writes(10);
  target->max_object_count = target->objects.size();
  EXPECT_THAT(describe_result(open_writer()), StartsWith("out_of_space"));
  policy.retention_ms = 500;
  ASSERT_EQ(describe_result(open_writer()), "ok");
  archive_writes(1);
  check_restorable_versions();
  EXPECT_EQ(describe_result(open_reader()->verify_files(1)), "ok");
}

TEST_F(ArchiveFaultTest, ShorterRetentionReleasesTheReserveOfADirectory) {
  std::string directory = testing::TempDir() + "tillerkv-archive-XXXXXX";
  ASSERT_NE(::mkdtemp(directory.data()), nullptr);
  const std::shared_ptr<Target> directory_target = open_target(directory).value();
  const auto has_reserve = [&] { return directory_target->read_object("reserve", 0, 1).has_value(); };
  for (const std::uint64_t retention_ms : {5000, 0, 6000, 1000}) {
    ArchiveWriter directory_writer(*directory_target, {.retention_ms = retention_ms});
    ASSERT_TRUE(directory_writer.open_archive({.writer_id = ++writer_count}, [this] { return get_history(); }));
    EXPECT_EQ(has_reserve(), retention_ms == 0 || retention_ms == 6000);
    ASSERT_TRUE(directory_writer.create_reserve() && has_reserve());
  }
  std::filesystem::remove_all(directory);
}

// procfs answers the fsync of a directory with EINVAL, as some network file systems do.
TEST(DirectorySyncTest, AcceptsAFileSystemWithoutThatOperation) {
  EXPECT_EQ(describe_result(PosixFileSystem().sync_directory("/proc")), "ok");
}

}  // namespace
}  // namespace tillerkv
