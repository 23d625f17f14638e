#include <gmock/gmock.h>

#include <sstream>

#include "checker/history/checker.h"
#include "checker/history/history_file.h"

namespace tillerkv::checker {
namespace {

using testing::HasSubstr;
using testing::Not;

// Each added event follows the previous one. The host with lease 1 has committed the request "r" at version 1.
class ActorHostCheckerTest : public testing::Test {
 protected:
  ActorHostCheckerTest() { add_request(/*has_write=*/true); }

  Event& add_event(EventKind kind) {
    const auto count = static_cast<Time>(history.events.size()) + 1;
    return history.events.emplace_back(Event{.kind = kind,
                                             .outcome = Outcome::succeeded,
                                             .invocation = 20 * count - 10,
                                             .completion = 20 * count,
                                             .version = static_cast<std::uint64_t>(count),
                                             .lease_id = 1,
                                             .actor_id = "actor"});
  }

  Event& add_request(bool has_write) {
    Event& call = add_event(EventKind::transaction);
    call.has_cached_reads = true;
    call.request_id = "r";
    call.request_result = "result";
    if (has_write) call.operations.append_operation({.kind = OperationKind::add, .key = "key", .delta = 1});
    return call;
  }

  std::string check_stored_history() const {
    std::stringstream file;
    write_history(history, file);
    History stored;
    merge_history(file, stored);
    return format_verdicts(check_history(stored));
  }

  History history;
};

TEST_F(ActorHostCheckerTest, RequiresThatTheDirectoryNamesTheCommittingHost) {
  Event& owner = add_event(EventKind::actor_owner);
  owner.version = 1;
  EXPECT_THAT(check_stored_history(), Not(HasSubstr("VIOLATED")));
  owner.lease_id = 2;
  EXPECT_THAT(check_stored_history(), HasSubstr("a host that did not own it"));
}

TEST_F(ActorHostCheckerTest, RefusesASecondCommitOfARequest) {
  Event& second = add_request(/*has_write=*/true);
  EXPECT_THAT(check_stored_history(), HasSubstr("one request took effect twice"));
  second.actor_id = "other";
  EXPECT_THAT(check_stored_history(), Not(HasSubstr("VIOLATED")));
}

TEST_F(ActorHostCheckerTest, RequiresTheStoredResultInARepetition) {
  Event& repetition = add_request(/*has_write=*/false);
  EXPECT_THAT(check_stored_history(), Not(HasSubstr("VIOLATED")));
  repetition.request_result = "";
  EXPECT_THAT(check_stored_history(), HasSubstr("no earlier commit has stored the result"));
}

}  // namespace
}  // namespace tillerkv::checker
