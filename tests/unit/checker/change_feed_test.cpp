#include <gmock/gmock.h>

#include <sstream>

#include "checker/history/checker.h"
#include "checker/history/history_file.h"

namespace tillerkv::checker {
namespace {

using testing::HasSubstr;

OperationList pack_operations(std::initializer_list<Operation> operations) {
  OperationList list;
  for (const Operation& operation : operations) list.append_operation(operation);
  return list;
}

// The feed of ["b", "d") is correct until a test changes it.
class FeedCheckTest : public testing::Test {
 protected:
  std::string check_feed() {
    History history{.feed_batches = {{.begin = "b", .end = "d", .after_version = 1, .version = 4, .changes = changes}}};
    const Operation outside{.kind = OperationKind::set, .key = "d", .value = "1"};
    const Operation wide_clear{.kind = OperationKind::clear_range, .key = "a", .end = "z"};
    for (const OperationList& writes :
         {pack_operations({add}), pack_operations({add, outside}), pack_operations({outside}),
          pack_operations({wide_clear}), pack_operations({add})}) {
      history.events.push_back({.outcome = Outcome::succeeded,
                                .version = history.events.size() + 1,
                                .client_id = "client",
                                .operations = writes});
    }
    std::stringstream file;
    write_history(history, file);
    History stored;
    merge_history(file, stored);
    const Report report = check_history(stored);
    return report.has_violation() ? format_verdicts(report) : std::to_string(report.feed_change_count) + " changes";
  }

  const Operation add{.kind = OperationKind::add, .key = "b", .delta = 1};
  std::vector<FeedChange> changes = {
      {2, 100, "client", "", pack_operations({add})},
      {4, 100, "client", "", pack_operations({{.kind = OperationKind::clear_range, .key = "b", .end = "d"}})}};
};

TEST_F(FeedCheckTest, AcceptsClippedCommitsBetweenTheCursors) { EXPECT_EQ(check_feed(), "2 changes"); }

TEST_F(FeedCheckTest, DetectsOmittedCommit) {
  changes.erase(changes.begin());
  EXPECT_THAT(check_feed(), HasSubstr("omits"));
}

TEST_F(FeedCheckTest, DetectsRepeatedCommit) {
  changes.push_back(changes.back());
  EXPECT_THAT(check_feed(), HasSubstr("unexpected change at version 4"));
}

TEST_F(FeedCheckTest, DetectsOtherMutations) {
  changes[0].writes.append_operation(add);
  EXPECT_THAT(check_feed(), HasSubstr("other mutations"));
}

TEST_F(FeedCheckTest, DetectsOtherAnnotation) {
  changes[0].annotation = "trade";
  EXPECT_THAT(check_feed(), HasSubstr("other metadata"));
}

TEST_F(FeedCheckTest, DetectsDecreasingCommitTime) {
  changes[1].commit_time_ms = 99;
  EXPECT_THAT(check_feed(), HasSubstr("decreases at version 4"));
}

}  // namespace
}  // namespace tillerkv::checker
