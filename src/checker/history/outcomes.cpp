// P4: one final outcome per (client ID, sequence).
#include <algorithm>
#include <map>
#include <span>

#include "checker/history/findings.h"
#include "checker/history/stages.h"

namespace tillerkv::checker {
namespace {

std::vector<Operation> get_writes(const Event& event) {
  std::vector<Operation> operations = event.operations.parse_operations();
  std::erase_if(operations, [](const Operation& operation) { return !operation.is_write(); });
  return operations;
}

bool is_commit_reported(const Event& event) {
  return event.outcome == Outcome::succeeded || (event.outcome == Outcome::reused && event.version != 0);
}

bool is_rejection_reported(const Event& event) {
  return event.outcome == Outcome::rejected || (event.outcome == Outcome::reused && event.version == 0);
}

// The library acknowledges a sequence that a session has assigned, unless it has reported its outcome as unknown.
bool is_delivered_by_session(std::span<const Event* const> events) {
  return is_session_sequence(events.front()->sequence) && std::ranges::none_of(events, [](const Event* event) {
           return event->kind == EventKind::transaction && event->outcome == Outcome::unknown;
         });
}

bool covers_sequence(const Event& acknowledgement, const Event& event) {
  return is_pooled_id(event.client_id) ? acknowledgement.sequence == event.sequence
                                       : acknowledgement.sequence >= event.sequence;
}

class OutcomeChecker {
 public:
  OutcomeChecker(const History& history, Report& report) : history_(history), report_(report) {}

  Decisions check_events() {
    std::map<std::pair<std::string_view, std::uint64_t>, std::vector<const Event*>> groups;
    for (const Event& event : history_.events) {
      if (event.kind == EventKind::acknowledge_outcomes) acknowledgements_[event.client_id].push_back(&event);
      if (event.kind == EventKind::transaction) {
        const std::vector<Operation> operations = event.operations.parse_operations();
        if (event.outcome == Outcome::abandoned) continue;
        if (std::ranges::none_of(operations, &Operation::is_write)) {
          if (event.outcome == Outcome::succeeded) decisions_.read_only_transactions.push_back(&event);
          continue;
        }
        report_.rejection_count += event.outcome == Outcome::rejected;
        report_.unknown_count += event.outcome == Outcome::unknown;
      } else if (event.kind != EventKind::get_outcome) {
        continue;
      }
      if (event.sequence == 0) {
        check_group(std::array{&event});
      } else {
        groups[{event.client_id, event.sequence}].push_back(&event);
      }
    }
    for (const auto& [identity, events] : groups) check_group(events);
    sort_commits();
    return std::move(decisions_);
  }

 private:
  // `events` are all commit calls and outcome queries for one (client ID, sequence).
  void check_group(std::span<const Event* const> events) {
    const Event* commit_report = nullptr;
    const Event* rejection_report = nullptr;
    for (const Event* event : events) {
      count_check(report_, Promise::exactly_once);
      if (event->outcome == Outcome::discarded && !is_delivered_by_session(events)) check_discard(*event);
      if (is_rejection_reported(*event)) rejection_report = event;
      if (!is_commit_reported(*event)) continue;
      if (commit_report && commit_report->version != event->version) {
        add_violation(report_, Promise::exactly_once, "one sequence has two commit versions: ", *commit_report, " and ",
                      *event);
      }
      if (!commit_report || event->completion < commit_report->completion) commit_report = event;
    }
    if (commit_report && rejection_report) {
      add_violation(report_, Promise::exactly_once, "one sequence is both committed and rejected: ", *commit_report,
                    " and ", *rejection_report);
    }
    if (commit_report) {
      add_commit(events, *commit_report);
    } else if (!rejection_report) {
      for (const Event* event : select_copies(events, Outcome::unknown)) {
        if (find_earlier_acknowledgement(*event)) continue;
        decisions_.unresolved_transactions.push_back(event);
        add_violation(report_, Promise::exactly_once, "the client never learned the outcome of ", *event);
      }
    }
  }

  static std::vector<const Event*> select_copies(std::span<const Event* const> events, Outcome outcome) {
    std::vector<const Event*> copies;
    for (const Event* event : events) {
      if (event->kind == EventKind::transaction && event->outcome == outcome) copies.push_back(event);
    }
    return copies;
  }

  void add_commit(std::span<const Event* const> events, const Event& acknowledgement) {
    Commit commit{.version = acknowledgement.version,
                  .copies = select_copies(events, Outcome::succeeded),
                  .acknowledgement = &acknowledgement};
    std::vector<const Event*> unknown_copies = select_copies(events, Outcome::unknown);
    if (!unknown_copies.empty()) {
      // A copy that was sent after the commit was reported is not the one that took effect.
      const Event* first_copy = std::ranges::min(unknown_copies, {}, &Event::invocation);
      std::erase_if(unknown_copies, [&](const Event* copy) {
        return copy->invocation >= acknowledgement.completion && get_writes(*copy) != get_writes(*first_copy);
      });
    }
    if (commit.copies.empty()) commit.copies.swap(unknown_copies);
    if (commit.copies.empty()) {
      add_violation(report_, Promise::exactly_once, "no copy can have taken effect, but a commit is reported by ",
                    acknowledgement);
      return;
    }
    if (events.size() > 1) {
      const std::vector<Operation> writes = get_writes(*commit.copies.front());
      const auto has_same_writes = [&](const Event* copy) { return get_writes(*copy) == writes; };
      if (const auto other = std::ranges::find_if_not(commit.copies, has_same_writes); other != commit.copies.end()) {
        add_violation(report_, Promise::exactly_once,
                      "one commit stands for two different sets of writes: ", *commit.copies.front(), " and ", **other);
        std::ranges::copy(commit.copies, std::back_inserter(decisions_.unresolved_transactions));
        return;
      }
      std::ranges::copy_if(unknown_copies, std::back_inserter(commit.copies), has_same_writes);
    }
    commit.first_copy = std::ranges::min(commit.copies, {}, &Event::invocation);
    if (const Event* discard = find_earlier_acknowledgement(*commit.first_copy)) {
      add_violation(report_, Promise::exactly_once, *commit.first_copy, " was executed after ", *discard);
    }
    decisions_.commits.push_back(std::move(commit));
  }

  std::span<const Event* const> get_acknowledgements(const Event& event) const {
    const auto found = acknowledgements_.find(event.client_id);
    if (event.sequence == 0 || found == acknowledgements_.end()) return {};
    return found->second;
  }

  // Returns a call that discarded the sequence of `event` before `event` was invoked, or null.
  const Event* find_earlier_acknowledgement(const Event& event) const {
    for (const Event* call : get_acknowledgements(event)) {
      if (call->outcome == Outcome::succeeded && covers_sequence(*call, event) &&
          call->completion + history_.clock_uncertainty < event.invocation) {
        return call;
      }
    }
    return nullptr;
  }

  void check_discard(const Event& event) {
    for (const Event* call : get_acknowledgements(event)) {
      if (covers_sequence(*call, event) && call->invocation <= event.completion + history_.clock_uncertainty) return;
    }
    add_violation(report_, Promise::exactly_once, "an outcome was discarded before its acknowledgement: ", event);
  }

  void sort_commits() {
    std::vector<Commit>& commits = decisions_.commits;
    std::ranges::sort(commits, {}, &Commit::version);
    for (std::size_t index = 0; index < commits.size(); ++index) {
      const Commit& commit = commits[index];
      if (commit.version == 0) {
        add_violation(report_, Promise::serializability, "a commit has no version: ", *commit.acknowledgement);
      } else if (index > 0 && commits[index - 1].version == commit.version) {
        add_violation(report_, Promise::serializability,
                      "two commits have one version: ", *commits[index - 1].acknowledgement, " and ",
                      *commit.acknowledgement);
      }
    }
    report_.commit_count = commits.size();
  }

  const History& history_;
  Report& report_;
  std::map<std::string_view, std::vector<const Event*>> acknowledgements_;
  Decisions decisions_;
};

}  // namespace

Decisions check_outcomes(const History& history, Report& report) {
  return OutcomeChecker(history, report).check_events();
}

}  // namespace tillerkv::checker
