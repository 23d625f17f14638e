#include <xxhash.h>

#include <algorithm>
#include <atomic>
#include <filesystem>
#include <random>
#include <thread>

#include "runtime/posix_file_system.h"
#include "table/log/storage/frame_format.h"
#include "table/log/storage/segment_handle.h"
#include "tests/support/simulated_file_system.h"
#include "tests/unit/log_storage/test_log.h"

namespace tillerkv {
namespace {

constexpr std::uint64_t kBlockBits = kBlockBytes * 8;

// Segments have four blocks, and append_range writes one block for each record.
class LogStorageTest : public testing::Test {
 protected:
  LogStorageTest() { reopen_log(); }

  void reopen_log() {
    log_ = {};
    disk_.lose_power(PowerLossMode::drop_all);
    log_ = open_log(disk_, options_).value();
  }

  Result<void> append_record(const LogRecordPtr& record) { return log_.storage->append_records({&record, 1}, {}); }

  void append_range(std::uint64_t first_index, std::uint64_t last_index) {
    for (std::uint64_t index = first_index; index <= last_index; ++index) {
      ASSERT_TRUE(log_.storage->prepare_segment());
      ASSERT_TRUE(append_record(create_record(index)));
    }
  }

  void edit_image(const std::function<void(SimulatedFileSystem::Image&)>& edit) {
    log_ = {};
    auto image = disk_.copy_image();
    edit(image);
    disk_.restore_image(image);
  }

  std::ptrdiff_t count_files(std::string_view prefix) {
    return std::ranges::count_if(disk_.list_directory("/log").value(),
                                 [&](auto& name) { return name.starts_with(prefix); });
  }

  static std::string get_segment_path(int number) { return fmt::format("/log/segment-{:08}", number); }

  SimulatedScheduler scheduler_;
  SimulatedFileSystem disk_{scheduler_};
  LogStorageOptions options_{.directory = "/log", .segment_bytes = 4 * kBlockBytes};
  OpenedLog log_;
};

TEST_F(LogStorageTest, NewDirectoryIsEmptyAndUndamaged) {
  reopen_log();
  EXPECT_FALSE(log_.recovery.is_damaged);
  EXPECT_EQ(log_.recovery.state, "");
  EXPECT_EQ(log_.storage->get_write_count(), 0);
  EXPECT_EQ(log_.storage->read_records(1, 1).error().code, ErrorCode::unavailable);
}

TEST_F(LogStorageTest, RecoversCommitPointAtEveryOffsetAroundBlockBoundary) {
  for (std::uint64_t index = 1; index <= 200; ++index) {
    const LogRecordPtr record = create_record(index, kBlockBytes - index);
    ASSERT_TRUE(log_.storage->append_records({&record, 1}, {.version = 9, .epoch = 7, .index = index}));
    reopen_log();
    ASSERT_FALSE(log_.recovery.is_damaged);
    ASSERT_EQ(log_.records.size(), index);
    ASSERT_EQ(log_.recovery.commit_point.epoch, 7);
    ASSERT_EQ(log_.recovery.commit_point.index, index);
  }
}

// Earlier releases wrote only such frames.
TEST_F(LogStorageTest, RecoversFrameWithoutCommitPointAtEveryOffsetAroundBlockBoundary) {
  for (std::uint64_t index = 1; index <= 200; ++index)
    ASSERT_TRUE(append_record(create_record(index, kBlockBytes - index)));
  reopen_log();
  EXPECT_EQ(log_.records.size(), 200);
  EXPECT_EQ(log_.recovery.commit_point.index, 0);
}

TEST_F(LogStorageTest, StoresRecordAndStateThatExceedThePreallocation) {
  const LogRecordPtr record = create_record(2, 32 << 20);
  const std::string state(2 << 20, 's');
  append_range(1, 1);
  ASSERT_TRUE(append_record(record));
  ASSERT_TRUE(log_.storage->save_state(state));
  append_range(3, 3);
  reopen_log();
  EXPECT_EQ(log_.records.size(), 3);
  EXPECT_TRUE(log_.recovery.state == state);
  EXPECT_TRUE(log_.storage->read_records(2, 1).value().at(0)->get_bytes() == record->get_bytes());
}

TEST_F(LogStorageTest, DiscardsTornLastFrame) {
  append_range(1, 1);
  ASSERT_TRUE(append_record(create_record(2, 2 * kBlockBytes)));
  edit_image([](auto& image) { image.at(get_segment_path(1)).replace(kBlockBytes, 512, 512, '\0'); });
  reopen_log();
  EXPECT_FALSE(log_.recovery.is_damaged);
  EXPECT_EQ(log_.get_last_index(), 1);

  // The remaining blocks of the torn frame are not evidence of a later append.
  append_range(2, 2);
  reopen_log();
  EXPECT_FALSE(log_.recovery.is_damaged);
  EXPECT_EQ(log_.get_last_index(), 2);
}

TEST_F(LogStorageTest, ReportsBitFlipInEveryFrameBeforeTheLast) {
  append_range(1, 11);
  const auto image = disk_.copy_image();
  for (int block = 0; block < 10; ++block) {
    log_ = {};
    disk_.restore_image(image);
    disk_.flip_bit(get_segment_path(1 + block / 4),
                   block % 4 * kBlockBits + scheduler_.get_random().draw_index(kBlockBits));
    reopen_log();
    EXPECT_TRUE(log_.recovery.is_damaged) << "block=" << block;
    EXPECT_EQ(log_.get_last_index(), block);
    EXPECT_EQ(count_files("damaged-"), 2 - block / 4);
  }
}

TEST_F(LogStorageTest, ReportsBitFlipInLastFrameBeforeStateSave) {
  append_range(1, 2);
  ASSERT_TRUE(log_.storage->save_state("state"));
  disk_.flip_bit(get_segment_path(1), kBlockBits);
  reopen_log();
  EXPECT_TRUE(log_.recovery.is_damaged);
  EXPECT_EQ(log_.recovery.state, "state");
}

TEST_F(LogStorageTest, ReportsUnreadableSectorThatMayHoldASyncedFrame) {
  append_range(1, 1);
  ASSERT_TRUE(append_record(create_record(2, kBlockBytes)));
  log_ = {};
  const auto image = disk_.copy_image();
  for (std::uint64_t block = 0; block < 4; ++block) {
    log_ = {};
    disk_.restore_image(image);
    disk_.get_faults().unreadable_sector = {get_segment_path(1), block * kBlockBytes};
    reopen_log();
    // Block 3 is where a third frame would begin.
    EXPECT_TRUE(log_.recovery.is_damaged) << block;
    EXPECT_EQ(log_.get_last_index(), block == 0 ? 0 : block < 3 ? 1 : 2);
  }
}

TEST_F(LogStorageTest, AvoidsUnreadableSectorInUnusedPartOfSegment) {
  append_range(1, 1);
  disk_.get_faults().unreadable_sector = {get_segment_path(1), 3 * kBlockBytes};
  reopen_log();
  EXPECT_FALSE(log_.recovery.is_damaged);
  append_range(2, 6);
  reopen_log();
  EXPECT_FALSE(log_.recovery.is_damaged);
  EXPECT_EQ(log_.records.size(), 6);
}

TEST_F(LogStorageTest, UsesOtherManifestCopyAfterUnreadableSector) {
  ASSERT_TRUE(log_.storage->save_state("state"));
  for (const char* const path : {"/log/manifest-0", "/log/manifest-1"}) {
    disk_.get_faults().unreadable_sector = {path, 0};
    reopen_log();
    EXPECT_FALSE(log_.recovery.is_damaged);
    EXPECT_EQ(log_.recovery.state, "state");
  }
}

TEST_F(LogStorageTest, NeverTakesTransientReadErrorsForDamage) {
  append_range(1, 6);
  for (const int error_count : {1, 2, 5, 30, 65, 66, 1000}) {
    log_ = {};
    disk_.get_faults().read_error_count = error_count;
    const bool is_opened = open_log(disk_, options_).has_value();
    EXPECT_TRUE(is_opened || error_count > 64);
    disk_.get_faults().read_error_count = 0;
    reopen_log();
    EXPECT_FALSE(log_.recovery.is_damaged);
    EXPECT_EQ(log_.records.size(), 6);
  }
}

TEST_F(LogStorageTest, NeverTakesIntermittentReadErrorsForDamage) {
  append_range(1, 6);
  std::mt19937 generator(1);
  unsigned read_count = 0;
  std::vector<std::function<bool()>> patterns;
  for (const unsigned percentage : {5, 10, 20, 25, 50, 80}) {
    patterns.emplace_back([&, percentage] { return generator() % 100 < percentage; });
  }
  for (const unsigned period : {2, 3, 5, 7}) {
    patterns.emplace_back([&, period] { return ++read_count % period == 0; });
    patterns.emplace_back([&, period] { return ++read_count % period != 0; });
  }
  for (std::size_t index = 0; index < patterns.size(); ++index) {
    log_ = {};
    for (int attempt = 0; attempt < 100; ++attempt) {
      // The first reads are those of the manifests.
      disk_.get_faults().should_fail_read = [&, spared_count = attempt % 4]() mutable {
        return --spared_count < 0 && patterns[index]();
      };
      std::ignore = open_log(disk_, options_);
    }
    disk_.get_faults().should_fail_read = nullptr;
    reopen_log();
    ASSERT_FALSE(log_.recovery.is_damaged) << "index=" << index;
    ASSERT_EQ(log_.records.size(), 6);
  }
}

TEST_F(LogStorageTest, SectorThatIsUnreadableThroughoutOneStartLosesNoRecord) {
  append_range(1, 6);
  RecordMap expected_records;
  for (std::uint64_t index = 1; index <= 6; ++index) apply_record(expected_records, *create_record(index));
  const auto image = disk_.copy_image();
  for (int block = 0; block <= 6; ++block) {
    SCOPED_TRACE(block);
    log_ = {};
    disk_.restore_image(image);
    disk_.get_faults().unreadable_sector = {get_segment_path(1 + block / 4), block % 4 * kBlockBytes};
    for (const char* state : {"first", "second"}) {
      reopen_log();
      ASSERT_EQ(log_.get_last_index(), block);
      ASSERT_TRUE(append_record(create_record(block + 1, 100, /*epoch=*/9)));
      ASSERT_TRUE(log_.storage->save_state(state));
      ASSERT_TRUE(log_.storage->trim_records(block + 1));
      ASSERT_TRUE(log_.storage->prepare_segment());
    }
    disk_.get_faults().unreadable_sector.reset();
    reopen_log();
    EXPECT_FALSE(log_.recovery.is_damaged);
    EXPECT_TRUE(log_.records == expected_records);
    EXPECT_EQ(log_.recovery.state, "second");
    EXPECT_EQ(log_.storage->get_write_count(), 6);
    append_range(7, 13);
    reopen_log();
    EXPECT_FALSE(log_.recovery.is_damaged);
    EXPECT_EQ(log_.records.size(), 13);
  }
}

TEST_F(LogStorageTest, CommitOfTruncationIsAtomicDespitePowerCuts) {
  append_range(1, 6);
  const auto image = disk_.copy_image();
  for (const int block : {0, 1, 4}) {
    bool is_committed = false;
    for (int operation_count = 0; !is_committed; ++operation_count) {
      ASSERT_LT(operation_count, 25);
      log_ = {};
      disk_.restore_image(image);
      disk_.get_faults().unreadable_sector = {get_segment_path(1 + block / 4), block % 4 * kBlockBytes};
      reopen_log();
      ASSERT_TRUE(log_.recovery.is_truncation_provisional);
      const LogRecordPtr record = create_record(block + 1, 100, /*epoch=*/9);
      ASSERT_TRUE(append_record(record));
      disk_.get_faults().operations_until_power_cut = operation_count;
      is_committed = log_.storage->commit_truncation().has_value();
      log_ = {};
      disk_.lose_power();
      disk_.get_faults().unreadable_sector.reset();
      reopen_log();
      const bool is_truncated = is_committed || log_.recovery.is_damaged;
      ASSERT_EQ(log_.records.size(), is_truncated ? block + 1 : 6);
      EXPECT_EQ(log_.records.at(block + 1) == record->get_bytes(), is_truncated);
    }
  }
}

TEST_F(LogStorageTest, RepeatsFailedCommitOfTruncationAndThenIgnoresBadSector) {
  append_range(1, 6);
  disk_.get_faults().unreadable_sector = {get_segment_path(1), kBlockBytes};
  reopen_log();
  append_range(2, 8);
  disk_.get_faults().sync_error_count = 1;
  ASSERT_FALSE(log_.storage->commit_truncation());
  ASSERT_TRUE(log_.storage->commit_truncation());
  ASSERT_TRUE(log_.storage->save_state("verified"));
  reopen_log();
  EXPECT_FALSE(log_.recovery.is_damaged);
  EXPECT_EQ(log_.records.size(), 8);
  EXPECT_EQ(count_files("damaged-"), 1);
}

TEST_F(LogStorageTest, DoesNotOpenWhileOnlyManifestCopyIsUnreadable) {
  append_range(1, 6);
  edit_image([](auto& image) { image.erase("/log/manifest-1"); });
  disk_.get_faults().unreadable_sector = {"/log/manifest-0", 0};
  EXPECT_FALSE(open_log(disk_, options_));
  disk_.get_faults().unreadable_sector.reset();
  reopen_log();
  EXPECT_FALSE(log_.recovery.is_damaged);
  EXPECT_EQ(log_.records.size(), 6);
}

TEST_F(LogStorageTest, OpensWithUnreadableSegmentOfOneBlock) {
  ASSERT_TRUE(append_record(create_record(1)));
  append_range(2, 3);
  ASSERT_EQ(disk_.copy_image().at(get_segment_path(1)).size(), kBlockBytes);
  disk_.get_faults().unreadable_sector = {get_segment_path(1), 0};
  reopen_log();
  EXPECT_TRUE(log_.recovery.is_truncation_provisional);
  disk_.get_faults().unreadable_sector.reset();
  reopen_log();
  EXPECT_EQ(log_.records.size(), 3);
}

TEST_F(LogStorageTest, ReportsMissingAndTruncatedSegments) {
  append_range(1, 11);
  const auto original = disk_.copy_image();
  for (int number = 1; number <= 3; ++number) {
    edit_image([&](auto& image) { (image = original).erase(get_segment_path(number)); });
    reopen_log();
    EXPECT_TRUE(log_.recovery.is_damaged) << "number=" << number;
    EXPECT_EQ(log_.get_last_index(), 4 * (number - 1));

    edit_image([&](auto& image) { (image = original).at(get_segment_path(number)).resize(kBlockBytes + 10); });
    reopen_log();
    EXPECT_TRUE(log_.recovery.is_damaged) << "number=" << number;
    EXPECT_EQ(log_.get_last_index(), 4 * (number - 1) + 1);
  }
}

TEST_F(LogStorageTest, ReportsDamageUntilStateIsSavedDespitePowerCutsDuringRecovery) {
  append_range(1, 11);
  disk_.flip_bit(get_segment_path(1), kBlockBits);
  const auto image = disk_.copy_image();
  for (int operation_count = 0; operation_count < 25; ++operation_count) {
    log_ = {};
    disk_.restore_image(image);
    disk_.get_faults().operations_until_power_cut = operation_count;
    std::ignore = open_log(disk_, options_);
    disk_.lose_power();
    reopen_log();
    ASSERT_TRUE(log_.recovery.is_damaged) << "operation_count=" << operation_count;
    ASSERT_EQ(log_.get_last_index(), 1);
  }
  append_range(2, 3);
  reopen_log();
  EXPECT_TRUE(log_.recovery.is_damaged);
  ASSERT_TRUE(log_.storage->save_state("repaired"));
  reopen_log();
  EXPECT_FALSE(log_.recovery.is_damaged);
  EXPECT_EQ(log_.get_last_index(), 3);
}

TEST_F(LogStorageTest, RepairsEitherManifestCopyWithoutLosingTheNewestState) {
  append_range(1, 2);
  ASSERT_TRUE(log_.storage->save_state("old"));
  ASSERT_TRUE(log_.storage->save_state("new"));
  for (const char* path : {"/log/manifest-0", "/log/manifest-1", "/log/manifest-0"}) {
    disk_.flip_bit(path, 100);
    reopen_log();
    EXPECT_FALSE(log_.recovery.is_damaged);
    EXPECT_EQ(log_.recovery.state, "new");
  }
}

TEST_F(LogStorageTest, QuarantinesBoundedNumberOfSegmentsWhenBothManifestsAreLost) {
  append_range(1, 60);
  edit_image([](auto& image) { std::erase_if(image, [](auto& file) { return file.first.contains("manifest"); }); });
  reopen_log();
  EXPECT_TRUE(log_.recovery.is_damaged);
  EXPECT_TRUE(log_.records.empty());
  EXPECT_EQ(count_files("damaged-"), 8);
  EXPECT_EQ(count_files("segment-"), 0);
}

TEST_F(LogStorageTest, RefusesUnknownFormatVersion) {
  edit_image([](auto& image) {
    const std::string body = "\x06";
    std::string bytes;
    append_fixed64(bytes, XXH3_64bits(body.data(), body.size()));
    append_string(bytes, body);
    image.at("/log/manifest-0").replace(0, bytes.size(), bytes);
  });
  EXPECT_EQ(open_log(disk_, options_).error().message,
            "/log/manifest-0 has cluster version 6, and this release supports at most 5; install a newer release");
}

TEST_F(LogStorageTest, RefusesRecordsOfNewerClusterVersionInsteadOfDiscardingThem) {
  ASSERT_TRUE(append_record(LogRecord::create({.epoch = 1, .index = 1, .cluster_version = 6}, "", nullptr)));
  ASSERT_TRUE(log_.storage->save_state("state"));
  EXPECT_EQ(open_log(disk_, options_).error().code, ErrorCode::invalid_argument);
}

TEST_F(LogStorageTest, RecyclesSegmentsWithoutRecoveringTheirOldRecords) {
  for (std::uint64_t index = 1; index <= 101; ++index) {
    append_range(index, index);
    ASSERT_TRUE(log_.storage->trim_records(index - 1));
  }
  EXPECT_EQ(count_files("segment-"), 2);
  EXPECT_EQ(log_.storage->read_records(100, 1).error().code, ErrorCode::unavailable);
  reopen_log();
  EXPECT_FALSE(log_.recovery.is_damaged);
  EXPECT_TRUE(log_.records == RecordMap({{101, create_record(101)->get_bytes()}}));
}

TEST_F(LogStorageTest, RemovesSurplusSegments) {
  append_range(1, 100);
  ASSERT_TRUE(log_.storage->trim_records(100));
  ASSERT_TRUE(log_.storage->prepare_segment());
  EXPECT_EQ(count_files("segment-"), 1 + 8);
}

TEST_F(LogStorageTest, NeverWritesToSegmentAfterFailedSync) {
  append_range(1, 1);
  disk_.get_faults().sync_error_count = 1;
  ASSERT_EQ(append_record(create_record(2, 100, /*epoch=*/9)).error().code, ErrorCode::io_error);
  const std::string content = disk_.copy_image().at(get_segment_path(1));
  reopen_log();
  // The truncation below would hide a write after the first block, and the recovery of the failed frame.
  EXPECT_TRUE(disk_.copy_image().at(get_segment_path(1)) == content);
  EXPECT_FALSE(log_.records.contains(2));
  append_range(2, 3);
  reopen_log();
  EXPECT_FALSE(log_.recovery.is_damaged);
  EXPECT_TRUE(log_.records.at(2) == create_record(2)->get_bytes());
  EXPECT_TRUE(disk_.copy_image().at(get_segment_path(1)) == content.substr(0, kBlockBytes));
}

TEST_F(LogStorageTest, FailedAppendsAndRewritesKeepNoPreallocatedSpace) {
  constexpr std::uint64_t kRecordCount = 20;
  for (std::uint64_t index = 1; index <= kRecordCount; ++index) {
    append_range(index, index);
    ASSERT_TRUE(log_.storage->prepare_segment());
    DiskFaults& faults = disk_.get_faults();
    (index % 2 == 0 ? faults.sync_error_count : faults.write_error_count) = 1;
    ASSERT_FALSE(append_record(create_record(index + 1)));
    if (index % 3 == 0) reopen_log();
  }
  append_range(kRecordCount + 1, kRecordCount + 1);
  ASSERT_TRUE(log_.storage->prepare_segment());
  ASSERT_TRUE(log_.storage->rewrite_segment({1, 1}, std::vector{create_record(1)}, /*trimmed_index=*/0));
  ASSERT_TRUE(log_.storage->prepare_segment());
  std::uint64_t segment_bytes = 0;
  for (const auto& [path, content] : disk_.copy_image()) {
    if (path.starts_with("/log/segment-")) segment_bytes += content.size();
  }
  // Only the last segment and one spare have unused blocks.
  EXPECT_EQ(segment_bytes, kRecordCount * kBlockBytes + 2 * options_.segment_bytes);
  reopen_log();
  EXPECT_FALSE(log_.recovery.is_damaged);
  EXPECT_EQ(log_.records.size(), kRecordCount + 1);
}

TEST_F(LogStorageTest, VerifiesReplacedRecordsAndSizeOfSegments) {
  const auto list_damage = [this] { return log_.storage->verify_files().value().damaged_indexes; };
  append_range(1, 4);
  ASSERT_TRUE(log_.storage->prepare_segment());
  ASSERT_TRUE(append_record(create_record(4, 100, /*epoch=*/2)));
  EXPECT_TRUE(list_damage().empty());
  disk_.flip_bit(get_segment_path(1), 3 * kBlockBits);
  ASSERT_FALSE(log_.storage->verify_records(1, 1 << 20).is_damaged);
  EXPECT_EQ(list_damage(), std::vector<std::uint64_t>{3});
  const std::vector records{create_record(1), create_record(2), create_record(3)};
  ASSERT_TRUE(log_.storage->rewrite_segment({1, 3}, records, /*trimmed_index=*/0));
  EXPECT_TRUE(list_damage().empty());
  reopen_log();
  EXPECT_FALSE(log_.recovery.is_damaged);
  ASSERT_TRUE(disk_.open_file(get_segment_path(2), /*is_direct=*/false).value()->set_size(kBlockBytes));
  EXPECT_EQ(list_damage(), std::vector<std::uint64_t>{4});
}

TEST(SegmentHandleTest, RemovalDuringOpeningLeavesNoFile) {
  struct RemovingFileSystem : SimulatedFileSystem {
    using SimulatedFileSystem::SimulatedFileSystem;

    Result<std::unique_ptr<File>> open_file(const std::string& path, bool is_direct) override {
      handle->mark_removed();
      RETURN_IF_ERROR(remove_file(path));
      return SimulatedFileSystem::open_file(path, is_direct);
    }

    SegmentHandle* handle = nullptr;
  };
  SimulatedScheduler scheduler;
  RemovingFileSystem disk(scheduler);
  ASSERT_TRUE(disk.create_directories("/log"));
  SegmentHandle handle(disk, "/log/segment", /*is_direct=*/false, /*file=*/nullptr);
  disk.handle = &handle;
  EXPECT_FALSE(handle.get_size());
  EXPECT_TRUE(disk.list_directory("/log").value().empty());
}

TEST_F(LogStorageTest, FailedAppendsKeepNoFileOpen) {
  constexpr std::uint64_t kRecordCount = 30;
  // Two manifests, the last segment and a spare.
  constexpr std::int64_t kMaxOpenFileCount = 4;
  for (std::uint64_t index = 1; index <= kRecordCount; ++index) {
    append_range(index, index);
    disk_.get_faults().sync_error_count = 1;
    ASSERT_FALSE(append_record(create_record(index + 1)));
  }
  for (int count = 0; count < 2; ++count) {
    for (std::uint64_t index = 1; index <= kRecordCount; ++index) {
      EXPECT_EQ(log_.storage->read_records(index, 0).value().front()->get_bytes(), create_record(index)->get_bytes());
    }
    EXPECT_LE(disk_.count_open_files(), kMaxOpenFileCount);
    reopen_log();
  }
  ASSERT_TRUE(log_.storage->trim_records(kRecordCount));
  ASSERT_TRUE(log_.storage->prepare_segment());
  EXPECT_EQ(count_files("segment-"), 1);
}

TEST_F(LogStorageTest, OpensSavesAndTrimsOnFullDisk) {
  append_range(1, 8);
  disk_.get_faults().is_full = true;
  std::uint64_t index = 9;
  while (append_record(create_record(index))) ++index;
  EXPECT_EQ(append_record(create_record(index)).error().code, ErrorCode::out_of_space);
  reopen_log();
  EXPECT_EQ(log_.get_last_index(), index - 1);
  EXPECT_TRUE(log_.storage->save_state(std::string(1 << 20, 's')));
  ASSERT_TRUE(log_.storage->trim_records(4));
  EXPECT_TRUE(append_record(create_record(index)));
}

TEST_F(LogStorageTest, ReadReportsCorruptRecord) {
  append_range(1, 2);
  disk_.flip_bit(get_segment_path(1), 8 * (sizeof(BlockHeader) + 50));
  EXPECT_EQ(log_.storage->read_records(1, 1).error().code, ErrorCode::corruption);
  EXPECT_TRUE(log_.storage->read_records(2, 1));
}

TEST(LogStorageOnDiskTest, ReadsDuringRecyclingReturnTheRecordOrUnavailable) {
  PosixFileSystem file_system;
  std::string directory = testing::TempDir() + "log_storage_XXXXXX";
  ASSERT_NE(mkdtemp(directory.data()), nullptr);
  const LogStorageOptions options{.directory = directory, .segment_bytes = 4 * kBlockBytes, .is_direct = false};
  constexpr std::uint64_t kRecordCount = 200;
  {
    const OpenedLog log = open_log(file_system, options).value();
    std::atomic<std::uint64_t> trim_index = 0;
    const std::jthread reader([&](const std::stop_token& token) {
      while (!token.stop_requested()) {
        EXPECT_TRUE(log.storage->prepare_segment());
        const std::uint64_t index = trim_index;
        const auto records = log.storage->read_records(index, 1);
        EXPECT_TRUE(records ? records->at(0)->get_bytes() == create_record(index)->get_bytes()
                            : records.error().code == ErrorCode::unavailable);
      }
    });
    for (std::uint64_t index = 1; index <= kRecordCount; ++index) {
      const LogRecordPtr record = create_record(index);
      EXPECT_TRUE(log.storage->append_records({&record, 1}, {}));
      EXPECT_TRUE(log.storage->trim_records(trim_index = index - 1));
    }
  }
  EXPECT_EQ(open_log(file_system, options).value().get_last_index(), kRecordCount);
  std::filesystem::remove_all(directory);
}

}  // namespace
}  // namespace tillerkv
