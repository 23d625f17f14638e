// P4: a newer session of a client ID fences the older ones.
#include <algorithm>
#include <map>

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

}  // namespace

void check_sessions(const History& history, const Decisions& decisions, Report& report) {
  std::map<std::string_view, ClientSessions> clients;
  for (const Event& event : history.events) {
    if (event.kind != EventKind::open_session || event.outcome != Outcome::succeeded) continue;
    clients[event.client_id].openings.push_back(&event);
    clients[event.client_id].openings_by_id[event.session_id] = &event;
  }
  for (auto& [client_id, sessions] : clients) sessions.build_index();

  for (const Commit& commit : decisions.commits) {
    const Event& transaction = *commit.first_copy;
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
