#include "leader/pipeline/restore.h"

#include <gtest/gtest.h>

#include "protocol/validation.h"

namespace tillerkv {
namespace {

using Restore = proto::AdminRequest::Restore;

constexpr RecordHeader kBase{.epoch = 2, .index = 10, .last_version = 100};
// Beyond the span of versions that one run of the conflict index can hold.
constexpr Version kBackupVersion = Version{1} << 40;

proto::CommitRequest make_step(Restore::Step step) {
  proto::CommitRequest request;
  request.set_kind(proto::CommitRequest::ADMIN);
  Restore& restore = *request.mutable_admin()->mutable_restore();
  restore.set_step(step);
  restore.set_backup_id(7);
  restore.set_backup_version(kBackupVersion);
  restore.set_empty_version(kBase.last_version);
  return request;
}

std::string_view get_result_name(const Result<void>& result) {
  return result ? "success" : get_error_name(result.error().code);
}

class RestoreTest : public testing::Test {
 protected:
  std::string_view execute_step(const proto::CommitRequest& request, bool is_loading_clients = false) {
    return get_result_name(execute_restore_step(view_request(request), state, is_loading_clients, leader, replay,
                                                [&](const RestoreState& next) {
                                                  state = next;
                                                  return Result<void>();
                                                }));
  }

  Version commit_batch() {
    const Resolver::Batch batch = leader.seal_batch(0);
    leader.set_committed_version(batch.last_version);
    standby.replay_record(*LogRecord::create({kBase.epoch, ++last_index, batch.last_version}, batch.entries, nullptr));
    return batch.last_version;
  }

  LeaderOptions options;
  Resolver leader{options, kBase};
  Resolver standby{options, kBase};
  ArchiveReplay replay{leader};
  RestoreState state;
  std::uint64_t last_index = kBase.index;
};

TEST_F(RestoreTest, BeginFailsAfterWriteThatEmptinessCheckMissed) {
  EXPECT_EQ(execute_step(make_step(Restore::BEGIN), /*is_loading_clients=*/true), "conflict");
  leader.publish_range("job", get_prefix_range("key"));
  EXPECT_EQ(execute_step(make_step(Restore::BEGIN)), "conflict");
  commit_batch();
  EXPECT_EQ(execute_step(make_step(Restore::BEGIN)), "conflict");
  EXPECT_TRUE(standby.has_writes_after(kBase.last_version));
  EXPECT_EQ(state.backup_id, 0);
}

TEST_F(RestoreTest, FinishNeedsBegin) {
  EXPECT_EQ(execute_step(make_step(Restore::FINISH)), "invalid_argument");
  EXPECT_EQ(commit_batch(), kBase.last_version + 1);
}

TEST_F(RestoreTest, LeaderAndStandbySeeRestoredRowsAboveBackupVersion) {
  ASSERT_EQ(execute_step(make_step(Restore::BEGIN)), "success");
  const Version begin_version = commit_batch();
  EXPECT_GT(begin_version, kBackupVersion);
  leader.publish_range("job", {"", std::string(kKeySpaceEnd)});
  const Version write_version = commit_batch();

  std::string reads;
  append_read_range(reads, {"key", ""});
  for (const Resolver* resolver : {&leader, &standby}) {
    EXPECT_TRUE(resolver->get_conflict_index().find_conflict(reads, kBase.last_version));
    EXPECT_TRUE(resolver->get_conflict_index().find_conflict(reads, begin_version));
    EXPECT_FALSE(resolver->get_conflict_index().find_conflict(reads, write_version));
  }
  EXPECT_EQ(execute_step(make_step(Restore::FINISH)), "overloaded");
}

TEST_F(RestoreTest, DelayedCopiesChangeNothingAfterFinish) {
  for (const auto& request :
       {make_step(Restore::BEGIN), make_step(Restore::BEGIN), make_step(Restore::FINISH), make_step(Restore::FINISH)}) {
    ASSERT_EQ(execute_step(request), "success");
    commit_batch();
  }
  EXPECT_EQ(execute_step(make_step(Restore::BEGIN)), "invalid_argument");
  EXPECT_EQ(leader.get_batch_bytes(), 0);
  EXPECT_TRUE(state.is_complete);
}

TEST_F(RestoreTest, ResumedRestoreOfEarlierReleaseGetsOneSkippedCount) {
  state = {.backup_id = 7, .backup_version = kBackupVersion};
  leader.publish_range("job", get_prefix_range("key"));
  commit_batch();
  for (const std::uint64_t skipped_count : {kMinSkippedCount, kMaxSkippedCount}) {
    proto::CommitRequest request = make_step(Restore::BEGIN);
    request.mutable_admin()->mutable_restore()->set_skipped_count(skipped_count);
    ASSERT_EQ(execute_step(request), "success");
    EXPECT_EQ(state.skipped_count, kMinSkippedCount);
    EXPECT_GT(commit_batch(), kBackupVersion + kMinSkippedCount);
  }
  ASSERT_EQ(execute_step(make_step(Restore::FINISH)), "success");
  EXPECT_GT(state.generation_floor, kBackupVersion + kMinSkippedCount);
}

TEST_F(RestoreTest, RestoreWithoutVersionRefusesClientsUntilAnyRestoreReplacesIt) {
  const auto remove_version = [](proto::CommitRequest request) {
    request.mutable_admin()->mutable_restore()->clear_backup_version();
    return request;
  };
  ASSERT_EQ(execute_step(remove_version(make_step(Restore::BEGIN))), "success");
  EXPECT_TRUE(state.refuses_commits());
  EXPECT_EQ(execute_step(remove_version(make_step(Restore::FINISH))), "invalid_argument");
  proto::CommitRequest begin = make_step(Restore::BEGIN);
  begin.mutable_admin()->mutable_restore()->clear_empty_version();
  begin.mutable_admin()->mutable_restore()->set_backup_id(8);
  ASSERT_EQ(execute_step(begin), "success");
  EXPECT_EQ(execute_step(remove_version(begin)), "success");
  EXPECT_EQ(execute_step(remove_version(make_step(Restore::BEGIN))), "invalid_argument");
  EXPECT_EQ(state.backup_id, 8);
  EXPECT_EQ(state.backup_version, kBackupVersion);
}

TEST_F(RestoreTest, AdvanceVersionKeepsConflictHistoryAcrossAnyGap) {
  leader.publish_range("job", get_prefix_range("key"));
  const Version write_version = commit_batch();
  proto::CommitRequest request = make_step(Restore::ADVANCE_VERSION);
  request.mutable_admin()->mutable_restore()->set_backup_version(kMaxRestoredVersion);
  ASSERT_EQ(execute_step(request), "success");
  EXPECT_GT(commit_batch(), kMaxRestoredVersion);
  EXPECT_EQ(state.backup_id, 0);
  ASSERT_EQ(execute_step(make_step(Restore::ADVANCE_VERSION)), "success");
  leader.publish_range("job", get_prefix_range("later"));
  EXPECT_GT(commit_batch(), kMaxRestoredVersion);

  const auto has_conflict = [&](const Resolver& resolver, std::string_view key, Version snapshot_version) {
    std::string reads;
    append_read_range(reads, {key, ""});
    return resolver.get_conflict_index().find_conflict(reads, snapshot_version).has_value();
  };
  for (const Resolver* resolver : {&leader, &standby}) {
    EXPECT_TRUE(has_conflict(*resolver, "key", kBase.last_version));
    EXPECT_FALSE(has_conflict(*resolver, "key", write_version));
    EXPECT_TRUE(has_conflict(*resolver, "later", write_version));
  }
}

TEST_F(RestoreTest, SuccessorSkipsVersionsThatItsPredecessorHasRecorded) {
  proto::CommitRequest request = make_step(Restore::ADVANCE_VERSION);
  request.mutable_admin()->mutable_restore()->set_backup_version(kMaxSkippedCount);
  ASSERT_EQ(execute_step(request), "success");
  complete_version_advance(state, standby);
  EXPECT_EQ(standby.get_assigned_version(), leader.get_assigned_version());
  EXPECT_FALSE(state.check_version(kMinSkippedCount));
  for (const Version version : {kBase.last_version, kBase.last_version + 1, kMaxSkippedCount, commit_batch()}) {
    EXPECT_TRUE(state.check_version(version)) << version;
  }
}

class StandbyClusterTest : public RestoreTest {
 protected:
  void SetUp() override {
    for (const Restore::Step step : {Restore::BEGIN, Restore::FINISH}) {
      proto::CommitRequest request = make_step(step);
      request.mutable_admin()->mutable_restore()->set_skipped_count(kMinSkippedCount);
      request.mutable_admin()->mutable_restore()->set_is_standby(true);
      ASSERT_EQ(execute_step(request), "success");
      first_version = commit_batch();
    }
  }

  // Moves the cursor to the version after `cursor_version`.
  static proto::CommitRequest make_replay(Version cursor_version, Version read_version = 0) {
    proto::CommitRequest request = make_step(Restore::REPLAY);
    request.mutable_admin()->mutable_restore()->mutable_cursor()->set_version(cursor_version + 1);
    request.mutable_admin()->mutable_cursor_condition()->set_cursor_version(cursor_version);
    request.mutable_admin()->mutable_cursor_condition()->set_read_version(read_version);
    return request;
  }

  Version first_version = 0;
};

TEST_F(StandbyClusterTest, ReplayIsConditionalOnCursorAndFencedByPromotion) {
  EXPECT_GT(first_version, kBackupVersion + kMinSkippedCount);
  EXPECT_EQ(execute_step(make_replay(kBackupVersion + 1)), "aborted");
  EXPECT_EQ(execute_step(make_replay(kBackupVersion, first_version)), "success");
  EXPECT_EQ(execute_step(make_replay(kBackupVersion, first_version)), "aborted");
  EXPECT_EQ(execute_step(make_replay(kBackupVersion + 2)), "aborted");
  EXPECT_EQ(execute_step(make_replay(kBackupVersion + 1)), "success");
  const Version version = commit_batch();

  ArchiveReplay successor(standby);
  EXPECT_FALSE(successor.replay_mutations(view_request(make_replay(kBackupVersion, first_version)), state));
  EXPECT_TRUE(successor.replay_mutations(view_request(make_replay(kBackupVersion + 2, version)), state));

  EXPECT_EQ(execute_step(make_step(Restore::PROMOTE)), "success");
  proto::CommitRequest delayed_finish = make_step(Restore::FINISH);
  delayed_finish.mutable_admin()->mutable_restore()->set_is_standby(true);
  EXPECT_EQ(execute_step(delayed_finish), "success");
  EXPECT_EQ(execute_step(make_replay(kBackupVersion + 2, version)), "invalid_argument");
}

TEST_F(StandbyClusterTest, EarlierReleaseCannotPromoteWithSkippedRanges) {
  proto::CommitRequest crossing = make_replay(kBackupVersion, first_version);
  crossing.mutable_admin()->mutable_restore()->mutable_cursor()->add_skipped_ranges()->set_end("p");
  ASSERT_EQ(execute_step(crossing), "success");
  commit_batch();
  proto::CommitRequest promotion = make_step(Restore::PROMOTE);
  EXPECT_EQ(execute_step(promotion), "invalid_argument");
  promotion.mutable_admin()->mutable_restore()->mutable_cursor();
  EXPECT_EQ(execute_step(promotion), "success");
}

TEST_F(StandbyClusterTest, EarlierReleaseCannotPromoteWhileCursorIsUnknown) {
  proto::CommitRequest crossing = make_replay(kBackupVersion, first_version);
  crossing.mutable_admin()->mutable_restore()->mutable_cursor()->add_skipped_ranges()->set_end("p");
  ArchiveReplay predecessor(standby);
  ASSERT_TRUE(predecessor.replay_mutations(view_request(crossing), state));
  commit_batch();
  proto::CommitRequest promotion = make_step(Restore::PROMOTE);
  EXPECT_EQ(execute_step(promotion), "invalid_argument");
  promotion.mutable_admin()->mutable_restore()->mutable_cursor();
  EXPECT_EQ(execute_step(promotion), "success");
}

TEST_F(StandbyClusterTest, PublicationIsConditionalOnCursorAndFencedByPromotion) {
  const auto check_publication = [&](proto::AdminRequest request) {
    request.mutable_import_step()->set_step(proto::ImportRequest::PUBLISH);
    return get_result_name(replay.check_import_step(request, state));
  };
  const proto::CommitRequest first_replay = make_replay(kBackupVersion, first_version);
  EXPECT_EQ(check_publication({}), "invalid_argument");
  EXPECT_EQ(check_publication(first_replay.admin()), "success");
  ASSERT_EQ(execute_step(first_replay), "success");
  EXPECT_EQ(check_publication(first_replay.admin()), "aborted");
  ASSERT_EQ(execute_step(make_step(Restore::PROMOTE)), "success");
  EXPECT_EQ(check_publication(make_replay(kBackupVersion + 1).admin()), "invalid_argument");
  EXPECT_EQ(check_publication({}), "success");
}

TEST(RestoreValidationTest, ReplayNeedsAdminRoleAndLoggedMutations) {
  const auto validate_replay = [](const Mutation& mutation, Role role = Role::admin) {
    proto::CommitRequest request = make_step(Restore::REPLAY);
    append_mutation(*request.mutable_mutations(), mutation);
    return get_result_name(validate_commit_request(request, role));
  };
  EXPECT_EQ(validate_replay({MutationType::set, "\xff/c/actor", "row"}), "success");
  EXPECT_EQ(validate_replay({MutationType::set, "key", "value"}, Role::read_write), "permission_denied");
  EXPECT_EQ(validate_replay({MutationType::set, "\xff\xff/position", ""}), "invalid_argument");
  EXPECT_EQ(validate_replay({MutationType::clear_range, "key", kKeySpaceEnd}), "invalid_argument");
  EXPECT_EQ(validate_replay({MutationType::set_versionstamped_key, std::string(12, 0), ""}), "invalid_argument");
}

TEST(RestoreValidationTest, ImportOfSystemRowsNeedsAdminRole) {
  const auto validate_end = [](std::string_view end, Role role) {
    proto::CommitRequest request;
    request.set_kind(proto::CommitRequest::ADMIN);
    proto::ImportRequest& step = *request.mutable_admin()->mutable_import_step();
    step.set_step(proto::ImportRequest::RESERVE);
    step.mutable_job()->set_part_count(1);
    step.mutable_job()->set_end(std::string(end));
    return get_result_name(validate_commit_request(request, role));
  };
  EXPECT_EQ(validate_end(kKeySpaceEnd, Role::admin), "success");
  EXPECT_EQ(validate_end(kKeySpaceEnd, Role::read_write), "permission_denied");
  EXPECT_EQ(validate_end(kSystemKeyBegin, Role::read_write), "success");
  EXPECT_EQ(validate_end(kSystemKeyBegin, Role::read_only), "permission_denied");
  EXPECT_EQ(validate_end("\xff\xff/position", Role::admin), "invalid_argument");
}

}  // namespace
}  // namespace tillerkv
