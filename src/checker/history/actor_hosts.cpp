// I22: an actor commits only on the host that the directory names, and a request ID takes effect at most once.
#include <map>

#include "checker/history/findings.h"
#include "checker/history/stages.h"

namespace tillerkv::checker {
namespace {

void check_owners(const History& history, const Decisions& decisions, Report& report) {
  std::map<std::pair<std::string_view, std::uint64_t>, const Event*> owners;  // By actor ID and version.
  for (const Event& event : history.events) {
    if (event.kind == EventKind::actor_owner) owners[{event.actor_id, event.version}] = &event;
  }
  for (const Commit& commit : decisions.commits) {
    const Event& call = *commit.first_copy;
    const auto owner = owners.find({call.actor_id, commit.version});
    if (owner == owners.end()) continue;
    count_check(report, Promise::exactly_once);
    ++report.hosted_commit_count;
    if (owner->second->lease_id != call.lease_id) {
      add_violation(report, Promise::exactly_once, "an actor committed on a host that did not own it: ", call,
                    " contradicts ", *owner->second);
    }
  }
}

void check_requests(const Decisions& decisions, Report& report) {
  std::map<std::pair<std::string_view, std::string_view>, const Commit*> commits;  // By actor ID and request ID.
  for (const Commit& commit : decisions.commits) {
    const Event& call = *commit.first_copy;
    if (call.request_id.empty()) continue;
    count_check(report, Promise::exactly_once);
    const auto [first, is_new] = commits.try_emplace({call.actor_id, call.request_id}, &commit);
    if (!is_new) {
      add_violation(report, Promise::exactly_once, "one request took effect twice: ", *first->second->first_copy,
                    " and ", call);
    }
  }
  // An unresolved transaction may have stored a result, and is a violation already.
  if (!decisions.unresolved_transactions.empty()) return;
  for (const Event* call : decisions.read_only_transactions) {
    if (!call->request_result) continue;
    count_check(report, Promise::exactly_once);
    const auto commit = commits.find({call->actor_id, call->request_id});
    if (commit == commits.end() || commit->second->version > call->version ||
        commit->second->first_copy->request_result != call->request_result) {
      add_violation(report, Promise::exactly_once, "no earlier commit has stored the result of ", *call);
    }
  }
}

}  // namespace

void check_actor_hosts(const History& history, const Decisions& decisions, Report& report) {
  check_owners(history, decisions, report);
  check_requests(decisions, report);
}

}  // namespace tillerkv::checker
