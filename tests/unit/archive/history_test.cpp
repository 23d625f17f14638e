#include "archive/history.h"

#include <gtest/gtest-spi.h>

#include "protocol/fork_detection.h"
#include "tests/unit/archive/archive_fixture.h"

namespace tillerkv {
namespace {

using enum HistoryRelation;
using testing::StartsWith;

class HistoryTest : public testing::Test, protected ArchiveFixture {
 protected:
  HistoryTest() { recover_log(/*epoch=*/2, /*previous_epoch=*/1); }

  // A recovery election that adopts a log through `version`.
  void recover_log(std::uint64_t epoch, std::uint64_t previous_epoch) {
    auto& points = *history_description.mutable_recovery_points();
    if (points.size() == kMaxRecoveryPointCount) points.DeleteSubrange(0, 1);
    proto::CommitPoint& point = *points.Add();
    point.set_version(version);
    point.set_epoch(epoch);
    point.set_previous_epoch(previous_epoch);
    point.set_tag(++tag_count_);
    history_description.set_epoch(epoch);
  }

  HistoryRelation compare_point(const HistoryPoint& point) const {
    return compare_history(get_history().instance_id, point, get_history());
  }

 private:
  std::uint64_t tag_count_ = 0;
};

TEST_F(HistoryTest, ElectionsThatKeepTheLogKeepThePoint) {
  version = 100;
  const HistoryPoint point = get_history().get_point();
  for (std::uint64_t epoch = 3; epoch < 2 + kMaxRecoveryPointCount; ++epoch) {
    recover_log(epoch, epoch - 1);
    EXPECT_EQ(compare_point(point), own);
  }
  recover_log(100, 99);
  EXPECT_EQ(compare_point(point), unknown);
}

TEST_F(HistoryTest, OlderDisksAbandonThePointAtEveryLaterVersionAndEpoch) {
  const proto::HistoryDescription old_description = history_description;
  for (const bool has_recovery_before_point : {false, true}) {
    for (const std::uint64_t epoch : {3, 4, 5}) {
      history_description = old_description;
      version = 50;
      if (has_recovery_before_point) recover_log(3, 2);
      history_description.set_epoch(4);
      version = 100;
      const HistoryPoint point = get_history().get_point();
      // At 100, the older disks hold uncommitted records of epoch 2.
      for (const Version adopted_version : {50, 100}) {
        history_description = old_description;
        version = adopted_version;
        recover_log(epoch, 2);
        for (; version < 300; version += 50) EXPECT_EQ(compare_point(point), abandoned);
      }
    }
  }
}

TEST_F(HistoryTest, BackupOfAnEarlierReleaseIsComparedByInstanceAndVersion) {
  version = 100;
  EXPECT_EQ(compare_point({.version = 100}), own);
  EXPECT_EQ(compare_point({.version = 101}), abandoned);
  EXPECT_EQ(compare_history(0, {}, get_history()), unknown);
  EXPECT_EQ(compare_history(get_history().instance_id + 1, {}, get_history()), other_cluster);
}

// Expected to fail: a backup of the cluster's present history has the same manifest.
TEST_F(HistoryTest, ExpectedFailureRefusesAbandonedBackupOfAnEarlierRelease) {
  version = 50;
  recover_log(3, 2);
  version = 200;
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(compare_point({.version = 100}), own), "compare_point");
}

TEST_F(HistoryTest, WriterStaysRefusedAfterTheClusterHasPassedTheArchive) {
  ASSERT_TRUE(start_archive());
  for (int index = 0; index < 3; ++index) set_row("key", "value");
  recover_log(3, 2);
  ASSERT_TRUE(flush_log() && open_writer());
  const auto objects = target->objects;
  --version;
  recover_log(4, 3);
  version += 10;
  EXPECT_THAT(describe_result(flush_log()), StartsWith("wrong_cluster"));
  EXPECT_THAT(describe_result(open_writer()), StartsWith("wrong_cluster"));
  EXPECT_EQ(target->objects, objects);
}

TEST_F(HistoryTest, GuardCoversRecordsThatArriveDuringAConfirmation) {
  HistoryGuard guard("target");
  version = 100;
  const HistoryPoint point = get_history().get_point();
  guard.reset_point(get_history().instance_id, point);
  EXPECT_FALSE(guard.accept_record(/*epoch=*/3, 110));
  EXPECT_TRUE(guard.accept_record(/*epoch=*/2, 110));
  version = 105;
  recover_log(3, 2);
  version = 200;
  EXPECT_THAT(describe_result(guard.accept_history(point, get_history())), StartsWith("wrong_cluster"));
}

}  // namespace
}  // namespace tillerkv
