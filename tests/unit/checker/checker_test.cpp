#include "checker/history/checker.h"

#include <gmock/gmock.h>

#include <sstream>

#include "checker/history/history_file.h"
#include "checker/history/model_store.h"

namespace tillerkv::checker {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr Time kSecond = 1'000'000'000;

Operation make_get(std::string key, std::optional<std::string> value) {
  return {.kind = OperationKind::get, .key = std::move(key), .value = std::move(value)};
}
Operation make_set(std::string key, std::string value) {
  return {.kind = OperationKind::set, .key = std::move(key), .value = std::move(value)};
}
Operation make_add(std::string key, std::int64_t delta) {
  return {.kind = OperationKind::add, .key = std::move(key), .delta = delta};
}
Operation make_clear_range(std::string begin, std::string end) {
  return {.kind = OperationKind::clear_range, .key = std::move(begin), .end = std::move(end)};
}
Operation make_scan(Rows rows, std::uint32_t limit = 0, bool is_reverse = false) {
  return {.kind = OperationKind::get_range,
          .key = "a",
          .end = "z",
          .limit = limit,
          .is_reverse = is_reverse,
          .rows = std::move(rows)};
}

// Each added event starts after the previous one has completed.
class CheckerTest : public testing::Test {
 protected:
  Event& add_event(Event event, const std::vector<Operation>& operations = {}) {
    event.invocation = time += 10;
    event.completion = time += 10;
    for (const Operation& operation : operations) event.operations.append_operation(operation);
    return history.events.emplace_back(std::move(event));
  }
  Event& add_commit(std::uint64_t snapshot_version, std::uint64_t version, const std::vector<Operation>& operations) {
    return add_event({.outcome = Outcome::succeeded, .snapshot_version = snapshot_version, .version = version},
                     operations);
  }
  Event& add_snapshot(std::uint64_t version, const std::vector<Operation>& operations,
                      EventKind kind = EventKind::strict_snapshot) {
    return add_event({.kind = kind, .outcome = Outcome::succeeded, .snapshot_version = version}, operations);
  }
  // Adds a call for ("client", 1).
  Event& add_call(EventKind kind, Outcome outcome, std::uint64_t version,
                  const std::vector<Operation>& operations = {}) {
    return add_event({.kind = kind, .outcome = outcome, .version = version, .client_id = "client", .sequence = 1},
                     operations);
  }
  Event& add_session(std::uint64_t session_id) {
    Event& event = add_call(EventKind::open_session, Outcome::succeeded, 0);
    event.sequence = 0;
    event.session_id = session_id;
    return event;
  }
  // Adds a call of the cached session 1. All such calls are concurrent.
  Event& add_cached_call(std::uint64_t call_index, std::uint64_t version, const std::vector<Operation>& operations) {
    Event& event = add_event({.outcome = Outcome::succeeded,
                              .version = version,
                              .client_id = "client",
                              .session_id = 1,
                              .call_index = call_index,
                              .has_cached_reads = true},
                             operations);
    event.completion = kSecond;
    return event;
  }

  void expect_no_violation() {
    const Report report = check_history(history, options);
    EXPECT_FALSE(report.has_violation()) << format_verdicts(report);
  }
  void expect_only_violation(Promise promise, const std::string& text) {
    const Report report = check_history(history, options);
    for (const Verdict& verdict : report.verdicts) {
      if (&verdict == &report.get_verdict(promise)) {
        EXPECT_THAT(verdict.counterexamples, ElementsAre(HasSubstr(text)));
      } else {
        EXPECT_THAT(verdict.counterexamples, IsEmpty());
      }
    }
  }

  History history;
  CheckOptions options;
  Time time = 0;
};

TEST_F(CheckerTest, AcceptsReadYourWritesInLimitedAndReverseScans) {
  add_commit(0, 10, {make_set("a", "1"), make_set("b", "2"), make_set("c", "3"), make_set("z", "outside")});
  add_commit(15, 20,
             {make_clear_range("b", "c"), make_set("d", "4"), make_scan({{"a", "1"}, {"c", "3"}}, 2),
              make_scan({{"d", "4"}, {"c", "3"}}, 2, true), make_get("b", std::nullopt)});
  add_snapshot(10, {make_scan({{"a", "1"}, {"b", "2"}, {"c", "3"}})}, EventKind::leaderless_snapshot);
  add_snapshot(20, {make_scan({{"a", "1"}, {"c", "3"}, {"d", "4"}})});
  expect_no_violation();
}

TEST_F(CheckerTest, PadsAndWrapsCountersAndKeepsSuffix) {
  add_commit(0, 10, {make_set("short", "\x01"), make_set("long", encode_counter(INT64_MAX) + "tail")});
  add_commit(0, 11, {make_add("short", 1), make_add("long", 1), make_add("absent", -3)});
  add_snapshot(11, {make_get("short", encode_counter(2)), make_get("long", encode_counter(INT64_MIN) + "tail"),
                    make_get("absent", encode_counter(-3))});
  expect_no_violation();
}

TEST_F(CheckerTest, ComparesSignedIntegersAndGivesAbsentKeyTheOperand) {
  add_commit(0, 10, {make_set("empty", ""), make_set("long", encode_counter(3) + "tail")});
  add_commit(0, 11,
             {{.kind = OperationKind::set_max, .key = "empty", .delta = -1},
              {.kind = OperationKind::set_min, .key = "long", .delta = -1},
              {.kind = OperationKind::set_max, .key = "absent", .delta = -3}});
  add_snapshot(11, {make_get("empty", encode_counter(0)), make_get("long", encode_counter(-1) + "tail"),
                    make_get("absent", encode_counter(-3))});
  expect_no_violation();
}

TEST_F(CheckerTest, DetectsMissingAcknowledgedCommit) {
  add_commit(0, 10, {make_set("a", "1")});
  add_commit(0, 11, {make_set("a", "2")});
  add_snapshot(12, {make_scan({{"a", "1"}})});
  expect_only_violation(Promise::durability, R"(key "a" was read as "1", expected "2" from version 11)");
}

TEST_F(CheckerTest, DetectsRowSkippedByReverseScan) {
  add_commit(0, 10, {make_set("a", "1"), make_set("b", "2")});
  add_snapshot(10, {make_scan({{"a", "1"}}, 1, true)});
  expect_only_violation(Promise::durability, R"(key "b" was read as absent)");
}

TEST_F(CheckerTest, DetectsScanBeyondLimit) {
  add_commit(0, 10, {make_set("a", "1"), make_set("b", "2")});
  add_snapshot(10, {make_scan({{"a", "1"}, {"b", "2"}}, 1)});
  expect_only_violation(Promise::durability, R"(key "b")");
}

TEST_F(CheckerTest, DetectsWrongReadOfRejectedTransaction) {
  add_commit(0, 10, {make_set("a", "1")});
  add_event({.outcome = Outcome::rejected, .snapshot_version = 9}, {make_get("a", "1"), make_set("b", "2")});
  expect_only_violation(Promise::serializability, "later version 10");
}

TEST_F(CheckerTest, DetectsConflictWithoutOverwrittenRead) {
  add_commit(0, 10, {make_set("a", "1"), make_set("c", "1")});
  add_commit(0, 11, {make_set("b", "1")});
  add_commit(0, 12, {make_set("d", "1")});
  Event& rejected = add_event({.outcome = Outcome::rejected, .snapshot_version = 10, .version = 11},
                              {make_scan({{"a", "1"}, {"c", "1"}}, 2), make_set("d", "2")});
  expect_no_violation();
  // Within the snapshot, beyond the scanned rows, and no commit.
  for (const std::uint64_t version : {10, 12, 13}) {
    rejected.version = version;
    expect_only_violation(Promise::serializability, "needless conflict");
  }
}

// Epoch 2 starts at version 9, and contains the commits before and after a rejection.
class ConflictHistoryTest : public CheckerTest {
 protected:
  void SetUp() override {
    options.min_conflict_history = kSecond;
    add_commit(0, 10, {make_set("a", "1")});
    add_event({.outcome = Outcome::rejected, .snapshot_version = 10, .is_too_old = true},
              {make_get("a", "1"), make_set("a", "2")});
    add_commit(0, 12, {make_set("b", "1")});
    history.records = {{"first", 2, 1, 100, 9}, {"first", 2, 2, 101, 10}, {"first", 2, 5, 102, 12}};
  }
};

TEST_F(ConflictHistoryTest, DetectsRejectionOfRecentSnapshot) {
  expect_only_violation(Promise::serializability, "needless transaction_too_old");
}

TEST_F(ConflictHistoryTest, AcceptsRejectionOfOldSnapshot) {
  options.min_conflict_history = history.events[1].completion - history.events[0].invocation;
  expect_no_violation();
}

TEST_F(ConflictHistoryTest, AcceptsRejectionOfSnapshotFromEarlierEpoch) {
  history.records.front().epoch = 1;
  expect_no_violation();
}

TEST_F(ConflictHistoryTest, AcceptsRejectionThatLaterLeaderMayHaveDecided) {
  history.records.back().epoch = 3;
  expect_no_violation();
}

TEST_F(ConflictHistoryTest, AcceptsRejectionConcurrentWithLastCommitOfEpoch) {
  history.clock_uncertainty = history.events[2].invocation - history.events[1].completion;
  expect_no_violation();
}

TEST_F(ConflictHistoryTest, AcceptsRejectionWithoutRecordedVersions) {
  history.records.front().last_version = 0;
  expect_no_violation();
  history.records.clear();
  expect_no_violation();
}

TEST_F(CheckerTest, DetectsLostUpdate) {
  add_commit(5, 10, {make_get("a", std::nullopt), make_set("a", "1")});
  add_commit(5, 11, {make_get("a", std::nullopt), make_set("a", "2")});
  expect_only_violation(Promise::serializability, "overwritten");
}

TEST_F(CheckerTest, DetectsOverwriteWithEqualValue) {
  add_commit(0, 10, {make_set("a", "1")});
  add_commit(0, 11, {make_set("a", "1")});
  add_commit(10, 12, {make_get("a", "1"), make_set("b", "2")});
  expect_only_violation(Promise::serializability, "from version 11");
}

TEST_F(CheckerTest, DetectsPhantom) {
  add_commit(5, 10, {make_scan({}), make_set("a", "1")});
  add_commit(5, 11, {make_scan({}), make_set("b", "2")});
  expect_only_violation(Promise::serializability, "in get_range");
}

TEST_F(CheckerTest, AcceptsWriteBeyondScannedPartOfLimitedScan) {
  add_commit(0, 10, {make_set("a", "1")});
  add_commit(0, 11, {make_set("b", "2")});
  add_commit(10, 12, {make_scan({{"a", "1"}}, 1), make_set("c", "3")});
  expect_no_violation();
}

TEST_F(CheckerTest, DetectsCommitAgainstRealTimeOrderBeyondClockUncertainty) {
  add_commit(0, 11, {make_set("a", "1")});
  add_commit(0, 10, {make_set("b", "2")});
  expect_only_violation(Promise::serializability, "real-time order");
  history.clock_uncertainty = 10;
  expect_no_violation();
}

TEST_F(CheckerTest, DetectsStaleStrictSnapshot) {
  add_commit(0, 10, {make_set("a", "1")});
  add_snapshot(9, {make_get("a", std::nullopt)});
  expect_only_violation(Promise::serializability, "real-time order");
}

TEST_F(CheckerTest, DetectsStaleReadOnlyTransaction) {
  add_commit(0, 10, {make_set("a", "1")});
  add_commit(9, 9, {make_get("a", std::nullopt)});
  expect_only_violation(Promise::serializability, "real-time order");
}

TEST_F(CheckerTest, DetectsApplicationErrorOnStaleReads) {
  add_commit(0, 10, {make_set("a", "1")});
  add_commit(9, 0, {make_get("b", std::nullopt)});
  expect_no_violation();
  add_commit(9, 0, {make_get("a", std::nullopt)});
  expect_only_violation(Promise::serializability, "must hold at version 10");
}

TEST_F(CheckerTest, DetectsTwoCommitsWithOneVersion) {
  add_commit(0, 10, {make_set("a", "1")});
  add_commit(0, 10, {make_set("b", "2")}).invocation = 0;
  expect_only_violation(Promise::serializability, "one version");
}

TEST_F(CheckerTest, DetectsVisibleWriteOfRetryableError) {
  add_event({.outcome = Outcome::rejected}, {make_set("a", "1")});
  add_snapshot(10, {make_get("a", "1")});
  expect_only_violation(Promise::exactly_once, "uncommitted");
}

TEST_F(CheckerTest, AppliesDuplicatesOnceAndDetectsSecondApplication) {
  add_call(EventKind::transaction, Outcome::unknown, 0, {make_add("a", 5)});
  add_call(EventKind::get_outcome, Outcome::succeeded, 10);
  add_call(EventKind::transaction, Outcome::succeeded, 10, {make_add("a", 5)});
  add_call(EventKind::transaction, Outcome::reused, 10, {make_add("a", 7)});
  add_snapshot(20, {make_get("a", encode_counter(5))});
  expect_no_violation();
  add_snapshot(20, {make_get("a", encode_counter(10))});
  expect_only_violation(Promise::exactly_once, "applied twice");
}

TEST_F(CheckerTest, IgnoresOtherWritesSentAfterTheOutcomeWasKnown) {
  add_call(EventKind::transaction, Outcome::unknown, 0, {make_set("a", "1")});
  add_call(EventKind::get_outcome, Outcome::succeeded, 10);
  add_call(EventKind::transaction, Outcome::unknown, 0, {make_set("a", "2")});
  add_snapshot(20, {make_get("a", "1")});
  expect_no_violation();
}

TEST_F(CheckerTest, DetectsTwoVersionsForOneSequence) {
  add_call(EventKind::transaction, Outcome::succeeded, 10, {make_set("a", "1")});
  add_call(EventKind::transaction, Outcome::succeeded, 11, {make_set("a", "1")});
  expect_only_violation(Promise::exactly_once, "two commit versions");
}

TEST_F(CheckerTest, DetectsUnreportedSequenceReuse) {
  add_call(EventKind::transaction, Outcome::succeeded, 10, {make_set("a", "1")});
  add_call(EventKind::transaction, Outcome::succeeded, 10, {make_set("a", "2")});
  expect_only_violation(Promise::exactly_once, "different sets of writes");
}

TEST_F(CheckerTest, DetectsCommitAfterAbort) {
  add_call(EventKind::get_outcome, Outcome::rejected, 0);
  add_call(EventKind::transaction, Outcome::succeeded, 10, {make_set("a", "1")});
  expect_only_violation(Promise::exactly_once, "both committed and rejected");
}

TEST_F(CheckerTest, DetectsCommitThatWasNeverSent) {
  add_call(EventKind::get_outcome, Outcome::succeeded, 10);
  expect_only_violation(Promise::exactly_once, "no copy");
}

TEST_F(CheckerTest, ReportsUnresolvedCommitWithoutBlamingItsReaders) {
  add_call(EventKind::transaction, Outcome::unknown, 0, {make_set("a", "1")});
  add_snapshot(10, {make_get("a", "1")});
  expect_only_violation(Promise::exactly_once, "never learned");
}

TEST_F(CheckerTest, DetectsDiscardBeforeAcknowledgement) {
  add_call(EventKind::transaction, Outcome::succeeded, 10, {make_set("a", "1")});
  add_call(EventKind::get_outcome, Outcome::discarded, 0);
  add_call(EventKind::acknowledge_outcomes, Outcome::succeeded, 0);
  add_call(EventKind::get_outcome, Outcome::discarded, 0);
  expect_only_violation(Promise::exactly_once, "discarded before");
}

TEST_F(CheckerTest, DetectsExecutionBelowWatermark) {
  add_call(EventKind::acknowledge_outcomes, Outcome::succeeded, 0);
  add_call(EventKind::transaction, Outcome::succeeded, 10, {make_set("a", "1")});
  expect_only_violation(Promise::exactly_once, "executed after");
}

TEST_F(CheckerTest, DetectsCommitOfFencedSession) {
  add_session(1);
  add_session(2);
  Event& transaction = add_call(EventKind::transaction, Outcome::succeeded, 10, {make_set("a", "1")});
  transaction.session_id = 2;
  expect_no_violation();
  transaction.session_id = 1;
  expect_only_violation(Promise::exactly_once, "fenced session");
}

TEST_F(CheckerTest, DetectsCommitAboveLastCommittedSequence) {
  add_session(1);
  add_call(EventKind::transaction, Outcome::succeeded, 10, {make_set("a", "1")}).session_id = 1;
  Event& successor = add_session(2);
  expect_only_violation(Promise::exactly_once, "last_committed_sequence");
  successor.sequence = 1;
  expect_no_violation();
}

TEST_F(CheckerTest, DetectsFenceWithoutNewerSession) {
  add_session(1);
  Event& successor = add_session(2);
  Event& transaction = add_call(EventKind::transaction, Outcome::rejected, 0, {make_set("a", "1")});
  transaction.session_id = 1;
  transaction.is_fenced = true;
  expect_no_violation();
  successor.outcome = Outcome::rejected;
  expect_only_violation(Promise::exactly_once, "no newer session");
}

TEST_F(CheckerTest, DetectsSessionCommitsOutOfOrder) {
  constexpr std::uint64_t kSessionSequence = (std::uint64_t{1} << 63) + 5;
  add_call(EventKind::transaction, Outcome::succeeded, 10, {make_set("a", "1")}).sequence = kSessionSequence;
  Event& second = add_call(EventKind::transaction, Outcome::succeeded, 20, {make_set("a", "2")});
  second.sequence = kSessionSequence + 1;
  expect_no_violation();
  second.sequence = kSessionSequence - 1;
  expect_only_violation(Promise::exactly_once, "session order");
}

TEST_F(CheckerTest, DetectsFenceByOlderSession) {
  add_session(1);
  add_session(2);
  add_event({.kind = EventKind::wait_until_fenced, .client_id = "client", .session_id = 2, .is_fenced = true});
  expect_only_violation(Promise::exactly_once, "no newer session");
}

TEST_F(CheckerTest, ReplaysVersionstampedKeyAndHidesItFromItsTransaction) {
  const Operation write{.kind = OperationKind::set_versionstamped_key, .key = "m00000000!", .value = "1", .offset = 1};
  add_commit(5, 0x0102, {write, make_scan({})});
  add_snapshot(0x0102, {make_scan({{"m" + std::string(6, '\0') + "\x01\x02!", "1"}})});
  expect_no_violation();
  add_snapshot(0x0102, {make_scan({})});
  expect_only_violation(Promise::durability, "was read as absent");
}

TEST_F(CheckerTest, ChecksCachedReadsOnlyOfAttemptThatTookEffect) {
  add_cached_call(1, 10, {make_set("a", "1")});
  add_cached_call(2, 0, {make_get("a", "discarded"), make_set("b", "1")}).outcome = Outcome::rejected;
  add_cached_call(2, 12, {make_get("a", "1"), make_set("b", "2")});
  expect_no_violation();
  add_commit(0, 11, {make_set("a", "2")});
  expect_only_violation(Promise::serializability, "cached read was not current");
}

TEST_F(CheckerTest, DetectsStaleResultOfReadOnlyCachedCall) {
  add_cached_call(1, 10, {make_set("a", "1")});
  add_cached_call(2, 11, {make_get("a", std::nullopt)});
  expect_only_violation(Promise::serializability, "cached read was not current");
}

TEST_F(CheckerTest, DetectsCachedCallsOutOfCallOrder) {
  add_cached_call(1, 10, {make_set("a", "1")});
  Event& reader = add_cached_call(2, 10, {make_get("b", std::nullopt)});
  Event& writer = add_cached_call(3, 12, {make_set("c", "1")});
  expect_no_violation();
  reader.version = 9;
  expect_only_violation(Promise::exactly_once, "call order");
  reader.version = writer.version;
  expect_only_violation(Promise::exactly_once, "call order");
}

TEST_F(CheckerTest, DetectsCachedCallThatTookEffectTwice) {
  add_cached_call(1, 10, {make_set("a", "1")});
  add_cached_call(1, 11, {make_set("a", "2")});
  expect_only_violation(Promise::exactly_once, "took effect twice");
}

TEST_F(CheckerTest, DetectsEmptyCallOfFencedCachedSession) {
  add_session(1);
  add_cached_call(1, 10, {});
  add_session(2);
  expect_no_violation();
  add_cached_call(2, 11, {});
  expect_only_violation(Promise::exactly_once, "fenced session");
}

TEST_F(CheckerTest, DetectsWatchThatEndsWithoutChange) {
  add_commit(0, 10, {make_set("a", "1")});
  Event& watch = add_snapshot(9, {make_get("a", std::nullopt)}, EventKind::watch);
  watch.version = 10;
  expect_no_violation();
  watch.version = 9;
  expect_only_violation(Promise::serializability, "has not changed");
}

TEST_F(CheckerTest, DetectsDivergentReplicas) {
  history.records = {{"first", 2, 7, 100}, {"second", 2, 7, 100}, {"second", 3, 8, 101}};
  expect_no_violation();
  history.records.push_back({"third", 2, 7, 999});
  expect_only_violation(Promise::fencing, "one index");
}

TEST_F(CheckerTest, DetectsDecreasingCommitTime) {
  history.records = {{.epoch = 2, .index = 7, .commit_time_ms = 50}, {.epoch = 3, .index = 8, .commit_time_ms = 49}};
  expect_only_violation(Promise::fencing, "commit time");
}

TEST_F(CheckerTest, DetectsMissingAnnotation) {
  add_commit(0, 10, {make_set("a", "1")}).annotation = "trade";
  history.records = {{.index = 7, .last_version = 9},
                     {.index = 8, .last_version = 10, .annotated_commits = {{10, "client", "trade"}}}};
  expect_no_violation();
  history.records.back().annotated_commits.clear();
  expect_only_violation(Promise::durability, "annotation");
}

TEST_F(CheckerTest, DetectsRecordOfDeposedEpoch) {
  history.records = {{"first", 2, 9, 102}, {"first", 2, 7, 100}, {"second", 3, 8, 101}};
  expect_only_violation(Promise::fencing, "deposed");
}

TEST_F(CheckerTest, DetectsLongOutageOutsideExcessFault) {
  options.checks_availability = true;
  add_commit(0, 10, {make_set("a", "1")});
  time += 11 * kSecond;
  add_commit(0, 11, {make_set("a", "2")});
  expect_only_violation(Promise::availability, "11000 ms");
  history.events.push_back({.kind = EventKind::excess_fault, .invocation = 30, .completion = 2 * kSecond});
  expect_no_violation();
}

TEST_F(CheckerTest, LateReportOfEarlierCommitDoesNotDivideOutage) {
  options.checks_availability = true;
  add_commit(0, 10, {make_set("a", "1")});
  Event& commit = add_call(EventKind::transaction, Outcome::unknown, 0, {make_set("a", "2")});
  time += 7 * kSecond;
  add_call(EventKind::get_outcome, Outcome::succeeded, 11);
  time += 7 * kSecond;
  add_commit(0, 12, {make_set("a", "3")});
  expect_only_violation(Promise::availability, "14000 ms");
  commit.invocation += 7 * kSecond;
  commit.completion += 7 * kSecond;
  expect_no_violation();
}

TEST_F(CheckerTest, ExcludedSnapshotIsReportedAndCountsAsNoCheck) {
  options.checks_availability = true;
  add_event({.kind = EventKind::leaderless_snapshot, .outcome = Outcome::unknown});
  history.events.push_back({.kind = EventKind::excess_fault, .completion = kSecond});
  const Report report = check_history(history, options);
  EXPECT_EQ(report.get_verdict(Promise::availability).check_count, 0);
  EXPECT_THAT(report.exclusions, ElementsAre(testing::Field(&Exclusion::end, kSecond)));
}

TEST_F(CheckerTest, DetectsMissedConflictWithRowThatWasSetAndCleared) {
  add_commit(0, 5, {make_set("b", "1")});
  add_commit(0, 10, {make_set("c", "1")});
  add_commit(0, 11, {make_clear_range("c", "d")});
  add_commit(5, 12, {make_scan({{"b", "1"}}, 1), make_get("d", std::nullopt), make_set("z", "1")});
  add_commit(5, 13, {make_clear_range("c", "d"), make_scan({{"b", "1"}})});
  expect_no_violation();
  for (const Operation& read :
       {make_get("c", std::nullopt), make_scan({{"b", "1"}}), make_scan({{"b", "1"}}, 1, true)}) {
    add_commit(5, 14, {read, make_set("z", "2")});
    expect_only_violation(Promise::serializability, "from version 11");
    history.events.pop_back();
  }
}

TEST_F(CheckerTest, DetectsFailedLeaderlessSnapshot) {
  options.checks_availability = true;
  add_event({.kind = EventKind::leaderless_snapshot, .outcome = Outcome::unknown});
  expect_only_violation(Promise::availability, "needs no leader");
}

TEST_F(CheckerTest, DetectsSnapshotsThatWaitForTheElection) {
  options.checks_availability = true;
  add_commit(0, 10, {make_set("a", "1")});
  Event& snapshot = add_snapshot(10, {make_get("a", "1")}, EventKind::leaderless_snapshot);
  time += 3 * kSecond;
  add_commit(0, 11, {make_set("a", "2")});
  expect_no_violation();
  snapshot.completion = time + 1;
  expect_only_violation(Promise::availability, "no snapshot read completed");
}

TEST_F(CheckerTest, FileRoundTripKeepsEveryFieldAndRejectsTruncation) {
  add_event({.outcome = Outcome::reused,
             .snapshot_version = 3,
             .version = 4,
             .client_id = "client",
             .sequence = 5,
             .session_id = 6,
             .label = "label",
             .is_fenced = true,
             .call_index = 7,
             .has_cached_reads = true,
             .is_too_old = true},
            {make_scan({{"a", "1"}}, 2, true), make_add("b", -1)});
  history.records = {{"first", 2, 7, UINT64_MAX, 8}};
  history.errors = {"the final read failed"};
  std::stringstream file;
  write_history(history, file);

  History merged;
  merge_history(file, merged);
  std::stringstream copy;
  write_history(merged, copy);
  EXPECT_EQ(copy.str(), file.str());
  EXPECT_EQ(merged.errors, history.errors);
  EXPECT_EQ(merged.events.at(0).call_index, 7);
  EXPECT_TRUE(merged.events.at(0).has_cached_reads);
  EXPECT_TRUE(merged.events.at(0).is_too_old);
  EXPECT_EQ(merged.records.at(0).last_version, 8);
  EXPECT_THAT(merged.events.at(0).operations.parse_operations(),
              ElementsAre(make_scan({{"a", "1"}}, 2, true), make_add("b", -1)));
  for (std::size_t size = 0; size < file.str().size(); ++size) {
    std::istringstream prefix(file.str().substr(0, size));
    EXPECT_THROW(merge_history(prefix, merged), std::runtime_error) << "size=" << size;
  }
}

// The parameter is the key that an unresolved transaction writes. The violation concerns both "b" and "c".
class UncertainKeyTest : public CheckerTest, public testing::WithParamInterface<const char*> {
 protected:
  std::uint64_t count_violations(Promise promise) {
    add_call(EventKind::transaction, Outcome::unknown, 0, {make_set(GetParam(), "unresolved")});
    return check_history(history, options).get_verdict(promise).violation_count;
  }
};

TEST_P(UncertainKeyTest, HidesNoConflictWithRemovedRow) {
  add_commit(0, 2, {make_set("b", "1"), make_set("c", "1")});
  add_commit(0, 3, {make_clear_range("b", "d")});
  add_commit(1, 4, {make_scan({}), make_set("zz", "1")});
  EXPECT_EQ(count_violations(Promise::serializability), 1);
}

TEST_P(UncertainKeyTest, HidesNoConflictOfAnotherPointRead) {
  add_commit(0, 2, {make_set("b", "1"), make_set("c", "1")});
  add_commit(1, 3, {make_get("b", std::nullopt), make_get("c", std::nullopt), make_set("zz", "1")});
  EXPECT_EQ(count_violations(Promise::serializability), 1);
}

TEST_P(UncertainKeyTest, HidesNoLostRowOfSameScan) {
  add_commit(0, 2, {make_set("b", "1"), make_set("c", "1")});
  add_snapshot(2, {make_scan({})});
  EXPECT_EQ(count_violations(Promise::durability), 1);
}

TEST_P(UncertainKeyTest, AcceptsLimitedScanWithOrWithoutUncertainRow) {
  add_commit(0, 2, {make_set("d", "1")});
  add_snapshot(3, {make_scan({{"d", "1"}}, 1), make_scan({{GetParam(), "unresolved"}}, 1)});
  EXPECT_EQ(count_violations(Promise::durability), 0);
}

INSTANTIATE_TEST_SUITE_P(Keys, UncertainKeyTest, testing::Values("b", "c"));

// Each odd commit misses a conflict. The history is long enough for several partitions.
TEST_F(CheckerTest, ChecksEachCommitOfLongHistoryOnce) {
  constexpr std::uint64_t kLastVersion = 300'006;
  add_commit(0, 2, {make_set("a", "2")});
  for (std::uint64_t version = 3; version <= kLastVersion; ++version) {
    const std::uint64_t snapshot_version = version == 3 ? 2 : version - 1 - version % 2;
    add_commit(snapshot_version, version,
               {make_get("a", std::to_string(snapshot_version)), make_set("a", std::to_string(version)),
                make_set("b" + std::to_string(version), "")});
  }
  const Report report = check_history(history, options);
  EXPECT_EQ(report.get_verdict(Promise::serializability).violation_count, (kLastVersion - 4) / 2);
  EXPECT_EQ(report.get_verdict(Promise::durability).check_count, kLastVersion - 2);
  EXPECT_EQ(report.get_verdict(Promise::durability).violation_count, 0);
}

TEST_F(CheckerTest, ChecksScansAcrossPartitionsOfLongHistory) {
  constexpr std::uint64_t kRowCount = 200'000;
  Rows rows;
  for (std::uint64_t version = 1; version <= kRowCount; ++version) {
    add_commit(0, version, {make_set(rows.emplace_back("b" + std::to_string(kRowCount + version), "").first, "")});
  }
  add_snapshot(kRowCount, {make_scan(rows), make_scan({rows.front()}, 1), make_scan({rows.back()}, 1, true)});
  expect_no_violation();
  rows.erase(rows.begin() + kRowCount * 3 / 5);
  add_snapshot(kRowCount, {make_scan(rows)});
  expect_only_violation(Promise::durability, "b320001");
}

}  // namespace
}  // namespace tillerkv::checker
