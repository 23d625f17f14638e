#include <gmock/gmock.h>

#include <sstream>

#include "checker/history/checker.h"
#include "checker/history/history_file.h"

namespace tillerkv::checker {
namespace {

using testing::HasSubstr;
using testing::Not;
using Fact = LeaseFact::Kind;

// Each added event or fact follows the previous one. Lease 1 owns the session with the ID 1.
class OwnershipCheckerTest : public testing::Test {
 protected:
  OwnershipCheckerTest() { add_claim(1); }

  Event& add_event(EventKind kind, std::uint64_t session_id) {
    time += 20;
    return history.events.emplace_back(Event{.kind = kind,
                                             .outcome = Outcome::succeeded,
                                             .invocation = time - 10,
                                             .completion = time,
                                             .client_id = "actor",
                                             .session_id = session_id});
  }
  Event& add_claim(std::uint64_t lease_id) {
    Event& claim = add_event(EventKind::open_session, lease_id);
    claim.lease_id = claim.generation = lease_id;
    return claim;
  }
  void add_fact(Fact kind) { history.lease_facts.push_back({kind, time += 10, 1, 1, "label"}); }

  std::string check_stored_history(const CheckOptions& options = {}) const {
    std::stringstream file;
    write_history(history, file);
    History stored;
    merge_history(file, stored);
    return format_verdicts(check_history(stored, options));
  }

  History history;
  Time time = 0;
};

TEST_F(OwnershipCheckerTest, DetectsCallAfterEndOfLease) {
  add_fact(Fact::has_ended);
  EXPECT_THAT(check_stored_history(), Not(HasSubstr("VIOLATED")));
  add_event(EventKind::transaction, 1).has_cached_reads = true;
  EXPECT_THAT(check_stored_history(), HasSubstr("but was live after"));
}

TEST_F(OwnershipCheckerTest, DetectsClaimFromLiveLeaseThatItDoesNotName) {
  Event& claim = add_claim(2);
  add_fact(Fact::is_live);
  EXPECT_THAT(check_stored_history(), HasSubstr("from the live lease 1"));
  claim.expected_owner_id = 1;
  EXPECT_THAT(check_stored_history(), Not(HasSubstr("VIOLATED")));
}

TEST_F(OwnershipCheckerTest, AcceptsClaimAfterRelease) {
  add_fact(Fact::may_release);
  add_claim(2);
  add_fact(Fact::is_live);
  EXPECT_THAT(check_stored_history(), Not(HasSubstr("VIOLATED")));
}

TEST_F(OwnershipCheckerTest, DetectsFenceUnderLiveLease) {
  add_fact(Fact::is_live);
  add_event(EventKind::wait_until_fenced, 1).is_fenced = true;
  EXPECT_THAT(check_stored_history(), Not(HasSubstr("VIOLATED")));
  add_fact(Fact::is_live);
  EXPECT_THAT(check_stored_history(), HasSubstr("no newer session explains"));
}

TEST_F(OwnershipCheckerTest, DetectsEndOfHealthyLease) {
  add_fact(Fact::is_live);
  add_fact(Fact::has_ended);
  add_fact(Fact::may_end);
  EXPECT_THAT(check_stored_history({.expects_healthy_leases = true}), HasSubstr("although its holder was renewing it"));
}

TEST_F(OwnershipCheckerTest, FastClockExcusesOnlyLeasesThatExistedInItsInterval) {
  add_fact(Fact::is_live);
  add_fact(Fact::has_ended);
  const Time begin = history.lease_facts.end()[-2].time;
  const Time end = history.lease_facts.back().time;
  const auto check_with_interval = [&](Time first, Time last) {
    return check_stored_history({.expects_healthy_leases = true, .fast_clock_intervals = {{first, last}}});
  };
  EXPECT_THAT(check_with_interval(begin, end), Not(HasSubstr("VIOLATED")));
  EXPECT_THAT(check_with_interval(end + 1, end + 2), HasSubstr("although its holder was renewing it"));
  EXPECT_THAT(check_with_interval(-2, -1), HasSubstr("although its holder was renewing it"));
}

}  // namespace
}  // namespace tillerkv::checker
