// P2: a conflict names a commit that overwrote one of the rejected transaction's reads.
#include <algorithm>

#include "checker/history/findings.h"
#include "checker/history/model_store.h"
#include "checker/history/stages.h"

namespace tillerkv::checker {
namespace {

bool has_overwritten_read(const Commit& winner, const Event& rejected) {
  const std::vector<Operation> reads = rejected.operations.parse_operations();
  return std::ranges::any_of(winner.first_copy->operations.parse_operations(), [&](const Operation& write) {
    const auto written_range = get_key_range(write, winner.version);
    return write.is_write() && std::ranges::any_of(reads, [&](const Operation& read) {
             const auto read_range = get_key_range(read, 0);
             return !read.is_write() && read_range.first < written_range.second &&
                    written_range.first < read_range.second;
           });
  });
}

}  // namespace

void check_conflicts(const History& history, const Decisions& decisions, Report& report) {
  // An unresolved transaction may be the winner, and is a violation already.
  if (!decisions.unresolved_transactions.empty()) return;
  for (const Event& event : history.events) {
    if (event.kind != EventKind::transaction || event.outcome != Outcome::rejected || event.version == 0) continue;
    count_check(report, Promise::serializability);
    const auto winner = std::ranges::lower_bound(decisions.commits, event.version, {}, &Commit::version);
    if (winner == decisions.commits.end() || winner->version != event.version ||
        event.version <= event.snapshot_version || !has_overwritten_read(*winner, event)) {
      add_violation(report, Promise::serializability, "needless conflict: no commit at version ", event.version,
                    " overwrote a read of ", event);
    }
  }
}

}  // namespace tillerkv::checker
