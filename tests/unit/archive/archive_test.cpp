#include <random>

#include "tests/unit/archive/archive_fixture.h"

namespace tillerkv {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

class ArchiveTest : public testing::Test, protected ArchiveFixture {
 protected:
  void archive_writes(int count) {
    for (int index = 0; index < count; ++index) {
      time_ms += 100;
      set_row(fmt::format("key/{}", version), "value");
      ASSERT_EQ(describe_result(flush_log()), "ok");
    }
  }
};

TEST_F(ArchiveTest, SecondWriterFencesTheFirstEvenAfterItHasRemovedTheNextManifest) {
  ASSERT_TRUE(start_archive());
  for (const int write_count : {0, 1, 50}) {
    const std::unique_ptr<ArchiveWriter> first_writer = std::move(writer);
    ASSERT_TRUE(open_writer());
    archive_writes(write_count);
    EXPECT_THAT(describe_result(first_writer->skip_log(version + 100)), StartsWith("session_fenced"));
    EXPECT_TRUE(first_writer->remove_orphaned_files());
    archive_writes(1);
    EXPECT_EQ(restore_rows(*open_reader(), version).value(), compute_rows(get_whole_key_space(), version));
  }
}

TEST_F(ArchiveTest, FencedWriterDoesNotResume) {
  ASSERT_TRUE(start_archive() && open_writer());
  const WriterIdentity identity{.writer_id = 1, .is_resuming = true};
  EXPECT_THAT(describe_result(ArchiveWriter(*target, policy).open_archive(identity, [&] { return get_history(); })),
              StartsWith("session_fenced"));
  archive_writes(1);
}

TEST_F(ArchiveTest, RefusesAnotherClusterAndAnEarlierVersionWithoutAWrite) {
  ASSERT_TRUE(start_archive());
  archive_writes(2);
  const auto objects = target->objects;
  EXPECT_THAT(describe_result(open_writer("other")), StartsWith("wrong_cluster"));
  --version;
  EXPECT_THAT(describe_result(open_writer()), StartsWith("wrong_cluster"));
  EXPECT_EQ(target->objects, objects);
}

TEST_F(ArchiveTest, RefusesTargetWithOtherFilesOrWithoutConditionalWrites) {
  target->objects["notes"] = "";
  EXPECT_THAT(describe_result(open_writer()), HasSubstr("is not empty"));
  target->objects.clear();
  target->detects_conflicts = false;
  EXPECT_THAT(describe_result(open_writer()), HasSubstr("ignores conditional writes"));
}

TEST_F(ArchiveTest, WriterNoticesRemovalOfTheArchive) {
  ASSERT_TRUE(start_archive());
  target->objects.clear();
  EXPECT_THAT(describe_result(flush_log()), HasSubstr("have been removed"));
}

TEST_F(ArchiveTest, AbsentOrOlderArchiveIsAnOutage) {
  ASSERT_TRUE(start_archive());
  const auto older_objects = target->objects;
  archive_writes(2);
  const auto objects = target->objects;
  const std::unique_ptr<ArchiveReader> reader = open_reader();
  for (const auto& visible_objects : {decltype(objects)(), older_objects}) {
    target->objects = visible_objects;
    EXPECT_THAT(describe_result(reader->refresh_summary()), StartsWith("unavailable"));
  }
  target->objects.clear();
  EXPECT_THAT(describe_result(resume_writer()), StartsWith("unavailable"));
  EXPECT_TRUE(target->objects.empty());
  target->objects = objects;
  ASSERT_TRUE(resume_writer());
  archive_writes(1);
  EXPECT_EQ(reader->refresh_summary().value().intervals.back().max_version, version);
}

// A mount replaces the writer's archive by one with fewer, as many, or more manifests.
TEST_F(ArchiveTest, WriterChangesNoFileOfAnotherArchiveAtItsLocation) {
  ASSERT_TRUE(start_archive());
  archive_writes(20);
  const auto mounted_objects = target->objects;
  for (int write_count = 0; write_count < 40; ++write_count) {
    target->objects.clear();
    ASSERT_TRUE(start_archive() && open_writer());
    archive_writes(write_count);
    const std::unique_ptr<ArchiveReader> reader = open_reader();
    target->objects = mounted_objects;
    target->detects_conflicts = false;
    EXPECT_THAT(describe_result(reader->refresh_summary()), StartsWith("wrong_cluster"));
    EXPECT_FALSE(writer->remove_orphaned_files());
    set_row("key", "value");
    EXPECT_FALSE(flush_log());
    EXPECT_THAT(target->objects, testing::IsSupersetOf(mounted_objects));
    EXPECT_EQ(describe_result(open_reader()->verify_files(1)), "ok");
    target->detects_conflicts = true;
  }
}

TEST_F(ArchiveTest, DelayedWriteOfItsOwnManifestDoesNotFenceTheWriter) {
  ASSERT_TRUE(start_archive());
  const auto objects = target->objects;
  archive_writes(1);
  auto delayed_objects = std::exchange(target->objects, objects);
  target->inject_fault = [&] {
    target->objects.merge(delayed_objects);
    delayed_objects.clear();
    return Result<void>();
  };
  EXPECT_EQ(describe_result(resume_writer()), "ok");
  archive_writes(1);
}

TEST_F(ArchiveTest, DamageOrLossOfAnyManifestCostsNoVersion) {
  ASSERT_TRUE(start_archive());
  archive_writes(20);
  const auto objects = target->objects;
  const ModelRows expected_rows = compute_rows(get_whole_key_space(), version);
  for (const auto& [name, content] : objects) {
    if (!name.starts_with("manifests/")) continue;
    for (const bool is_removed : {false, true}) {
      target->objects = objects;
      target->objects[name][content.size() / 2] ^= 1;
      if (is_removed) target->objects.erase(name);
      const auto reader = ArchiveReader::open_archive(target);
      ASSERT_EQ(describe_result(reader), "ok");
      EXPECT_EQ(restore_rows(**reader, version), expected_rows) << name;
      EXPECT_EQ(describe_result(open_writer()), "ok") << name;
    }
  }
}

TEST_F(ArchiveTest, ImportIsRestorableOnlyWithItsRows) {
  ASSERT_TRUE(start_archive());
  import_rows({"a", "b"}, {{"a1", "imported"}});
  const Version import_version = version;
  archive_writes(1);
  // A concurrent copy of stale rows must not replace the import's copy.
  ASSERT_TRUE(copy_range(get_whole_key_space(), version));
  EXPECT_THAT(describe_result(restore_rows(*open_reader(), import_version)), HasSubstr("is not restorable"));
  ASSERT_TRUE(copy_range({"a", "b"}, import_version));
  EXPECT_EQ(restore_rows(*open_reader(), import_version).value(), (ModelRows{{"a1", "imported"}}));
  EXPECT_EQ(open_reader()->get_summary().intervals.size(), 1);
}

TEST_F(ArchiveTest, ReadContinuesAfterItsFilesAreMerged) {
  ASSERT_TRUE(start_archive());
  archive_writes(50);
  const std::unique_ptr<ArchiveReader> reader = open_reader();
  Version next_version = 2;
  const auto merge_during_read = [&](const ArchivedCommit& commit) {
    EXPECT_EQ(commit.version, next_version++);
    EXPECT_TRUE(commit.version != 5 || writer->merge_log().value());
    return Result<void>();
  };
  EXPECT_TRUE(reader->read_commits(get_whole_key_space(), 1, version, OutsideMutations::none, merge_during_read));
  EXPECT_EQ(next_version, version + 1);
  ASSERT_TRUE(writer->merge_log().value());
  EXPECT_EQ(restore_rows(*reader, version).value().size(), 50);
}

TEST_F(ArchiveTest, WriterClockThatIsAheadExpiresNothing) {
  ASSERT_TRUE(start_archive());
  archive_writes(3);
  ASSERT_TRUE(copy_range(get_whole_key_space(), version));
  archive_writes(3);
  EXPECT_FALSE(writer->expire_files(time_ms + 10 * writer->get_policy().retention_ms).value());
  archive_writes(1);
  EXPECT_EQ(open_reader()->get_summary().intervals.at(0).min_version, 1);
}

TEST_F(ArchiveTest, WriterWithoutRetentionPeriodKeepsThatOfTheArchive) {
  ASSERT_TRUE(open_writer());
  EXPECT_EQ(std::chrono::milliseconds(writer->get_policy().retention_ms), std::chrono::days(30));
  for (const std::uint64_t retention_ms : {5000, 0}) {
    policy.retention_ms = retention_ms;
    ASSERT_TRUE(open_writer());
    EXPECT_EQ(writer->get_policy().retention_ms, 5000);
  }
}

TEST_F(ArchiveTest, DetectsEveryDamagedByteOfAFile) {
  set_row("row", "value");
  ASSERT_TRUE(start_archive());
  archive_writes(1);
  for (auto& [name, content] : target->objects) {
    if (name.starts_with("manifests/")) continue;
    for (char& byte : content) {
      byte ^= 1;
      EXPECT_THAT(describe_result(restore_rows(*open_reader(), version)), StartsWith("corruption")) << name;
      EXPECT_THAT(describe_result(open_reader()->verify_files(1)), HasSubstr(name));
      byte ^= 1;
    }
  }
}

TEST_F(ArchiveTest, HistoryAndRowsOfOnePlayerReadUnderOnePercent) {
  ASSERT_TRUE(start_archive());
  std::mt19937_64 random(version);
  const auto write_player = [&] {
    const KeyRange items = get_prefix_range(fmt::format("player/{}/item/", random() % 10'000));
    std::string value;
    for (int index = 0; index < 16; ++index) append_fixed64(value, random());
    return pack_mutation(MutationType::clear_range, items.begin, items.end) +
           pack_mutation(MutationType::set, items.begin, value);
  };
  for (int index = 1; index <= 40'000; ++index) {
    commit_batch({write_player() + write_player()});
    ASSERT_TRUE(index % 5000 != 0 || flush_log());
  }
  const KeyRange player = get_prefix_range("player/17/");
  std::unique_ptr<ArchiveReader> reader = open_reader();
  int commit_count = 0;
  ASSERT_TRUE(reader->read_commits(player, 1, version, OutsideMutations::keys_and_values, [&](const ArchivedCommit&) {
    ++commit_count;
    return Result<void>();
  }));
  EXPECT_GT(commit_count, 2);
  EXPECT_LT(reader->get_fetched_bytes(), reader->get_stored_bytes() / 100);
  reader = open_reader();
  EXPECT_EQ(restore_rows(*reader, version, player).value(), compute_rows(player, version));
  EXPECT_LT(reader->get_fetched_bytes(), reader->get_stored_bytes() / 100);
}

}  // namespace
}  // namespace tillerkv
