// P4: a newer session of a client ID fences the older ones, nothing else does, and a session's commits land in order.
// The calls of a cached session take effect at most once, in call order.
#include <algorithm>
#include <map>
#include <tuple>

#include "checker/history/findings.h"
#include "checker/history/stages.h"

namespace tillerkv::checker {
namespace {

struct ClientSessions {
  std::vector<const Event*> openings;  // Ascending by invocation.
  // Element i is the opening with the earliest completion among openings[i] and the later ones.
  std::vector<const Event*> earliest_completions;
  std::map<std::uint64_t, const Event*> openings_by_id;

  void build_index() {
    std::ranges::sort(openings, {}, &Event::invocation);
    earliest_completions = openings;
    for (std::size_t index = openings.size(); index > 1; --index) {
      earliest_completions[index - 2] =
          std::ranges::min(earliest_completions[index - 2], earliest_completions[index - 1], {}, &Event::completion);
    }
  }

  // Returns the first session to finish opening among those that started to open after `time`, or null.
  const Event* find_successor(Time time) const {
    const auto first = std::ranges::upper_bound(openings, time, {}, &Event::invocation);
    return first == openings.end() ? nullptr : earliest_completions[first - openings.begin()];
  }
};

void check_fence_reports(const History& history, const std::set<const Event*>& explained_fences, Report& report) {
  // The openings that may have taken effect, by client ID.
  std::map<std::string_view, std::vector<const Event*>> openings;
  for (const Event& event : history.events) {
    if (event.kind != EventKind::open_session || event.outcome == Outcome::rejected) continue;
    openings[event.client_id].push_back(&event);
  }
  for (const Event& event : history.events) {
    if (!event.is_fenced || explained_fences.contains(&event)) continue;
    count_check(report, Promise::exactly_once);
    const std::vector<const Event*>& candidates = openings[event.client_id];
    const auto own = std::ranges::find(candidates, event.session_id, &Event::session_id);
    const auto may_have_fenced = [&](const Event* opening) {
      const bool is_older = opening->outcome == Outcome::succeeded &&
                            opening->completion + history.clock_uncertainty < (*own)->invocation;
      return opening != *own && !is_older && opening->invocation <= event.completion + history.clock_uncertainty;
    };
    if (own == candidates.end() || std::ranges::none_of(candidates, may_have_fenced)) {
      add_violation(report, Promise::exactly_once, "no newer session explains session_fenced in ", event);
    }
  }
}

void check_commit_order(const Decisions& decisions, Report& report) {
  std::map<std::string_view, const Event*> last_commits;  // By client ID.
  for (const Commit& commit : decisions.commits) {
    if (!is_session_sequence(commit.first_copy->sequence)) continue;
    count_check(report, Promise::exactly_once);
    const Event* previous = std::exchange(last_commits[commit.first_copy->client_id], commit.first_copy);
    if (previous != nullptr && previous->sequence > commit.first_copy->sequence) {
      add_violation(report, Promise::exactly_once, "session order: ", *commit.first_copy, " took effect after ",
                    *previous);
    }
  }
}

void check_call_order(const Decisions& decisions, Report& report) {
  struct Effect {
    const Event* call;
    std::uint64_t version;
    bool is_write;
  };
  std::vector<Effect> effects;
  for (const Commit& commit : decisions.commits) {
    if (commit.first_copy->call_index != 0) effects.push_back({commit.first_copy, commit.version, true});
  }
  for (const Event* call : decisions.read_only_transactions) {
    if (call->call_index != 0 && call->version != 0) effects.push_back({call, call->version, false});
  }
  report.cached_call_count = effects.size();
  std::ranges::sort(effects, {}, [](const Effect& effect) {
    return std::tie(effect.call->session_id, effect.call->call_index, effect.version);
  });
  for (std::size_t index = 1; index < effects.size(); ++index) {
    const Effect& previous = effects[index - 1];
    const Effect& next = effects[index];
    if (previous.call->session_id != next.call->session_id) continue;
    count_check(report, Promise::exactly_once);
    if (previous.call->call_index == next.call->call_index) {
      add_violation(report, Promise::exactly_once, "one call took effect twice: ", *previous.call, " and ", *next.call);
    } else if (next.version < previous.version + next.is_write) {
      add_violation(report, Promise::exactly_once, "call order: ", *next.call, " took effect at version ", next.version,
                    ", before ", *previous.call, " at version ", previous.version);
    }
  }
}

}  // namespace

void check_sessions(const History& history, const Decisions& decisions, const std::set<const Event*>& explained_fences,
                    Report& report) {
  check_fence_reports(history, explained_fences, report);
  check_commit_order(decisions, report);
  check_call_order(decisions, report);
  std::map<std::string_view, ClientSessions> clients;
  for (const Event& event : history.events) {
    if (event.kind != EventKind::open_session || event.outcome != Outcome::succeeded) continue;
    clients[event.client_id].openings.push_back(&event);
    clients[event.client_id].openings_by_id[event.session_id] = &event;
  }
  for (auto& [client_id, sessions] : clients) sessions.build_index();

  std::vector<const Event*> transactions;
  transactions.reserve(decisions.commits.size());
  for (const Commit& commit : decisions.commits) transactions.push_back(commit.first_copy);
  std::ranges::copy_if(decisions.read_only_transactions, std::back_inserter(transactions), &Event::has_cached_reads);
  for (const Event* event : transactions) {
    const Event& transaction = *event;
    const auto client = clients.find(transaction.client_id);
    if (transaction.session_id == 0 || client == clients.end()) continue;
    const auto opening = client->second.openings_by_id.find(transaction.session_id);
    if (opening == client->second.openings_by_id.end()) continue;
    count_check(report, Promise::exactly_once);
    const Event* successor = client->second.find_successor(opening->second->completion + history.clock_uncertainty);
    if (!successor) continue;
    if (successor->completion + history.clock_uncertainty < transaction.invocation) {
      add_violation(report, Promise::exactly_once, "a fenced session committed ", transaction, " after ", *successor);
    } else if (transaction.sequence > successor->sequence) {
      add_violation(report, Promise::exactly_once, transaction, " committed above the last_committed_sequence of ",
                    *successor);
    }
  }
}

}  // namespace tillerkv::checker
