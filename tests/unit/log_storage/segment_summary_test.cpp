#include <random>

#include "tests/support/simulated_file_system.h"
#include "tests/unit/log_storage/test_log.h"

namespace tillerkv {
namespace {

// Segments have four blocks, and each record takes one.
class SegmentSummaryTest : public testing::Test {
 protected:
  SegmentSummaryTest() {
    reopen_log();
    EXPECT_TRUE(log_.storage->prepare_segment());
  }

  void reopen_log() {
    log_ = {};
    log_ = open_log(disk_, options_).value();
  }

  void append_record(std::uint64_t index, std::uint64_t commit_index, std::uint64_t epoch = 1) {
    const LogRecordPtr record = create_record(index, 100, epoch);
    ASSERT_TRUE(log_.storage->append_records({&record, 1}, {.epoch = 1, .index = commit_index}));
    ASSERT_TRUE(log_.storage->prepare_segment());
    apply_record(expected_records_, *record);
  }

  void append_committed_records(std::uint64_t count) {
    for (std::uint64_t index = 1; index <= count; ++index) append_record(index, index - 1);
  }

  void check_records() {
    EXPECT_FALSE(log_.recovery.is_damaged);
    EXPECT_EQ(log_.get_last_index(), expected_records_.rbegin()->first);
    for (const auto& [index, bytes] : expected_records_) {
      ASSERT_EQ(log_.storage->read_records(index, 1).value().front()->get_bytes(), bytes);
    }
  }

  void edit_image(const std::function<void(SimulatedFileSystem::Image&)>& edit) {
    log_ = {};
    auto image = disk_.copy_image();
    edit(image);
    disk_.restore_image(image);
    reopen_log();
  }

  SimulatedScheduler scheduler_;
  SimulatedFileSystem disk_{scheduler_};
  LogStorageOptions options_{
      .directory = "/log", .segment_bytes = 4 * kBlockBytes, .scanned_tail_bytes = 4 * kBlockBytes};
  OpenedLog log_;
  RecordMap expected_records_;
};

TEST_F(SegmentSummaryTest, RestartScansOnlyNewestSegments) {
  append_committed_records(400);
  reopen_log();
  EXPECT_GE(log_.summarized_count, 388);
  check_records();
}

TEST_F(SegmentSummaryTest, RestartScansUncommittedRecords) {
  for (std::uint64_t index = 1; index <= 40; ++index) append_record(index, std::min<std::uint64_t>(index - 1, 9));
  reopen_log();
  EXPECT_EQ(log_.summarized_count, 8);
}

TEST_F(SegmentSummaryTest, DamagedSummariesAreWrittenAgain) {
  append_committed_records(40);
  edit_image([](auto& image) {
    for (auto& [path, bytes] : image) {
      if (path.contains("summary-")) bytes.pop_back();
    }
  });
  EXPECT_EQ(log_.summarized_count, 0);
  check_records();
  ASSERT_TRUE(log_.storage->prepare_segment());
  reopen_log();
  EXPECT_EQ(log_.summarized_count, 32);
  check_records();
}

TEST_F(SegmentSummaryTest, RestartKeepsRecordsAfterDamageThatVerificationFinds) {
  append_committed_records(40);
  edit_image([](auto& image) { image.at("/log/segment-00000002")[kBlockBytes + 100] ^= 1; });
  EXPECT_EQ(log_.storage->read_records(6, 1).error().code, ErrorCode::corruption);
  ASSERT_TRUE(log_.storage->prepare_segment());
  reopen_log();
  EXPECT_EQ(log_.get_last_index(), 40);
  EXPECT_FALSE(log_.storage->verify_records(1, 1 << 20).is_damaged);
  const LogStorage::Verification verification = log_.storage->verify_records(5, 1 << 20);
  EXPECT_TRUE(verification.is_damaged);
  EXPECT_EQ(verification.last_index, 8);
}

TEST_F(SegmentSummaryTest, RewriteOfSegmentSurvivesPowerLossOrErrorAtEveryStep) {
  append_committed_records(40);
  const SimulatedFileSystem::Image original_image = disk_.copy_image();
  std::vector<LogRecordPtr> records;
  for (std::uint64_t index = 5; index <= 8; ++index) records.push_back(*LogRecord::parse(expected_records_.at(index)));
  bool is_complete = false;
  for (int operation_count = 0; !is_complete; ++operation_count) {
    edit_image([&](auto& image) { image = original_image; });
    disk_.get_faults().operations_until_power_cut = operation_count;
    is_complete = log_.storage->rewrite_segment({5, 8}, records, /*trimmed_index=*/0).has_value();
    log_ = {};
    disk_.lose_power();
    disk_.get_faults().operations_until_power_cut.reset();
    reopen_log();
    check_records();
  }
  disk_.get_faults().sync_error_count = 2;
  while (!log_.storage->rewrite_segment({5, 8}, records, /*trimmed_index=*/0)) check_records();
  reopen_log();
  check_records();
}

// Records 7 and 8 of the second segment, and all later ones, are replaced from every offset in the next segments.
TEST_F(SegmentSummaryTest, RewriteLeavesNoGapBeforeReplacedRecords) {
  for (std::uint64_t replaced_last_index = 8; replaced_last_index <= 17; ++replaced_last_index) {
    SCOPED_TRACE(replaced_last_index);
    expected_records_.clear();
    edit_image([](auto& image) { image.clear(); });
    ASSERT_TRUE(log_.storage->prepare_segment());
    for (std::uint64_t index = 1; index <= replaced_last_index; ++index) append_record(index, 0);
    for (std::uint64_t index = 7; index <= 40; ++index) append_record(index, index - 1, /*epoch=*/2);
    if (replaced_last_index % 2 == 0) reopen_log();
    const IndexRange range = log_.storage->find_rewrite_range(5).value();
    std::vector<LogRecordPtr> records;
    for (std::uint64_t index = range.first; index <= range.last; ++index) {
      records.push_back(*LogRecord::parse(expected_records_.at(index)));
    }
    ASSERT_TRUE(log_.storage->rewrite_segment(range, records, /*trimmed_index=*/0));
    reopen_log();
    check_records();
  }
}

TEST_F(SegmentSummaryTest, RewrittenSegmentStaysRetired) {
  append_committed_records(4);
  const RetiredSegments segments = log_.storage->retire_segments().value();
  ASSERT_TRUE(log_.storage->rewrite_segment({1, 4}, log_.storage->read_records(1, 1 << 20).value(), 0));
  EXPECT_FALSE(log_.storage->remove_retired_segments(segments));
  ASSERT_TRUE(log_.storage->trim_records(4));
  EXPECT_TRUE(log_.storage->remove_retired_segments(segments));
}

TEST_F(SegmentSummaryTest, RestartFindsReplacedSegment) {
  append_committed_records(40);
  edit_image([](auto& image) { image.at("/log/segment-00000002") = image.at("/log/segment-00000001"); });
  EXPECT_TRUE(log_.recovery.is_damaged);
}

TEST_F(SegmentSummaryTest, TrimRemovesSummaries) {
  append_committed_records(40);
  ASSERT_TRUE(log_.storage->trim_records(36));
  ASSERT_TRUE(log_.storage->prepare_segment());
  for (const auto& [path, bytes] : disk_.copy_image()) EXPECT_FALSE(path.contains("summary-")) << path;
}

TEST_F(SegmentSummaryTest, MatchesModelAfterReplacementsTrimsAndPowerLosses) {
  std::mt19937_64 random(1);
  std::uint64_t commit_index = 0;
  std::uint64_t last_index = 0;
  std::size_t summarized_count = 0;
  for (std::uint64_t step = 1; step <= 3000; ++step) {
    if (random() % 10 == 0) last_index = commit_index + random() % (last_index - commit_index + 1);
    if (random() % 5 == 0) commit_index = last_index;
    append_record(++last_index, commit_index, step);
    if (random() % 100 == 0 && commit_index > 30) {
      ASSERT_TRUE(log_.storage->trim_records(commit_index - 30));
      expected_records_.erase(expected_records_.begin(), expected_records_.upper_bound(commit_index - 30));
    }
    if (random() % 30 != 0) continue;
    log_ = {};
    if (random() % 4 == 0) disk_.lose_power(PowerLossMode::drop_all);
    reopen_log();
    check_records();
    summarized_count += log_.summarized_count;
  }
  EXPECT_GT(summarized_count, 1000);
}

}  // namespace
}  // namespace tillerkv
