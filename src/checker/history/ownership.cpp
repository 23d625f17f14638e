// Checks owner leases (I16). A lease may expire at any time, so each check needs evidence that it was live or had
// ended.
#include <algorithm>
#include <map>

#include "checker/history/findings.h"
#include "checker/history/stages.h"

namespace tillerkv::checker {
namespace {

constexpr Time kNever = std::numeric_limits<Time>::max();

struct LeaseEvidence {
  Time first_live_time = kNever;  // At or before its opening.
  Time last_live_time = std::numeric_limits<Time>::min();
  std::string last_live_label;
  Time first_end_time = kNever;
  Time first_cause_time = kNever;
};

class OwnershipChecker {
 public:
  OwnershipChecker(const History& history, Report& report) : history_(history), report_(report) {}

  void collect_evidence(const Decisions& decisions) {
    for (const LeaseFact& fact : history_.lease_facts) add_fact(fact);
    for (const Event& event : history_.events) {
      if (event.kind != EventKind::open_session || event.outcome != Outcome::succeeded) continue;
      openings_[{event.client_id, event.generation}] = &event;
      if (event.lease_id == 0) continue;
      claims_[event.session_id] = &event;
      add_success(event);
    }
    for (const Commit& commit : decisions.commits) add_success(*commit.first_copy);
    for (const Event* call : decisions.read_only_transactions) {
      if (call->has_cached_reads) add_success(*call);
    }
  }

  // O1, O6 and O7.
  void check_ends(const CheckOptions& options) {
    report_.owner_lease_count = leases_.size();
    for (const auto& [lease_id, lease] : leases_) {
      count_check(report_, Promise::exactly_once);
      if (is_live_after(lease_id, lease.first_end_time)) {
        add_violation(report_, Promise::exactly_once, "lease ", lease_id,
                      " had ended at time_ns=", lease.first_end_time,
                      ", but was live after time_ns=", lease.last_live_time, " for ", lease.last_live_label);
      }
      // Nobody renews a lease whose opening has failed.
      if (!options.expects_healthy_leases || lease.last_live_label.empty()) continue;
      const auto overlaps_lease = [&](const std::pair<Time, Time>& interval) {
        return lease.first_live_time <= interval.second && interval.first <= lease.first_end_time;
      };
      if (std::ranges::any_of(options.fast_clock_intervals, overlaps_lease)) continue;
      count_check(report_, Promise::availability);
      if (lease.first_end_time < lease.first_cause_time - history_.clock_uncertainty) {
        add_violation(report_, Promise::availability, "lease ", lease_id,
                      " had ended at time_ns=", lease.first_end_time, ", although its holder was renewing it");
      }
    }
  }

  // O3.
  void check_claims() {
    for (const auto& [session_id, claim] : claims_) {
      const auto previous = openings_.find({claim->client_id, claim->generation - 1});
      if (previous == openings_.end()) continue;
      count_check(report_, Promise::exactly_once);
      const std::uint64_t owner_id = previous->second->lease_id;
      if (owner_id == 0 || owner_id == claim->lease_id || owner_id == claim->expected_owner_id) continue;
      if (!may_be_disowned(*previous->second, claim->completion)) {
        add_violation(report_, Promise::exactly_once, *claim, " took the session of ", *previous->second,
                      " from the live lease ", owner_id);
      }
    }
  }

  std::set<const Event*> find_explained_fences() {
    std::set<const Event*> events;
    for (const Event& event : history_.events) {
      const auto claim = event.is_fenced ? claims_.find(event.session_id) : claims_.end();
      if (claim != claims_.end() && may_be_disowned(*claim->second, event.completion)) events.insert(&event);
    }
    return events;
  }

 private:
  void add_fact(const LeaseFact& fact) {
    LeaseEvidence& lease = leases_[fact.lease_id];
    if (fact.kind == LeaseFact::Kind::may_end) lease.first_cause_time = std::min(lease.first_cause_time, fact.time);
    if (fact.kind == LeaseFact::Kind::has_ended) lease.first_end_time = std::min(lease.first_end_time, fact.time);
    if (fact.kind == LeaseFact::Kind::may_release) release_times_.emplace(fact.session_id, fact.time);
    if (fact.kind == LeaseFact::Kind::is_live) lease.first_live_time = std::min(lease.first_live_time, fact.time);
    if (fact.kind == LeaseFact::Kind::is_live && fact.time > lease.last_live_time) {
      lease.last_live_time = fact.time;
      lease.last_live_label = fact.label;
    }
  }

  // A call of a session or an actor host that succeeds shows that its lease was live after its invocation.
  void add_success(const Event& event) {
    if (!event.actor_id.empty())
      return add_fact({LeaseFact::Kind::is_live, event.invocation, event.lease_id, 0, event.label});
    const auto claim = claims_.find(event.session_id);
    if (claim == claims_.end()) return;
    add_fact({LeaseFact::Kind::is_live, event.invocation, claim->second->lease_id, 0, event.label});
  }

  bool is_live_after(std::uint64_t lease_id, Time time) {
    return time != kNever && leases_[lease_id].last_live_time > time + history_.clock_uncertainty;
  }

  // Whether the session of `claim` may have been released by `time`, or its lease may have ended.
  bool may_be_disowned(const Event& claim, Time time) {
    const auto release = release_times_.find(claim.session_id);
    return !is_live_after(claim.lease_id, time) ||
           (release != release_times_.end() && release->second <= time + history_.clock_uncertainty);
  }

  const History& history_;
  Report& report_;
  std::map<std::uint64_t, LeaseEvidence> leases_;
  std::map<std::pair<std::string_view, std::uint64_t>, const Event*> openings_;  // By client ID and generation.
  std::map<std::uint64_t, const Event*> claims_;                                 // By session ID.
  std::map<std::uint64_t, Time> release_times_;                                  // By session ID.
};

}  // namespace

std::set<const Event*> check_ownership(const History& history, const Decisions& decisions, const CheckOptions& options,
                                       Report& report) {
  if (history.lease_facts.empty()) return {};
  OwnershipChecker checker(history, report);
  checker.collect_evidence(decisions);
  checker.check_ends(options);
  checker.check_claims();
  return checker.find_explained_fences();
}

}  // namespace tillerkv::checker
