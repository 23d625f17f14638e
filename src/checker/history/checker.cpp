#include "checker/history/checker.h"

#include <algorithm>
#include <sstream>

#include "checker/history/stages.h"

namespace tillerkv::checker {

bool Report::has_violation() const {
  return std::ranges::any_of(verdicts, [](const Verdict& verdict) { return verdict.violation_count > 0; });
}

Report check_history(const History& history, const CheckOptions& options) {
  Report report;
  const Decisions decisions = check_outcomes(history, report);
  check_sessions(history, decisions, check_ownership(history, decisions, options, report), report);
  check_actor_hosts(history, decisions, report);
  check_reads(history, decisions, check_real_time_order(history, decisions, report), report);
  check_conflicts(history, decisions, report);
  check_conflict_history(history, decisions, options, report);
  check_log(history, report);
  check_commit_metadata(history, decisions, report);
  check_change_feeds(history, decisions, report);
  if (options.checks_availability) check_availability(history, decisions, options, report);
  return report;
}

std::string format_verdicts(const Report& report) {
  std::ostringstream text;
  for (std::size_t index = 0; index < kPromiseCount; ++index) {
    const Verdict& verdict = report.verdicts[index];
    text << kPromiseNames[index] << ": ";
    if (verdict.violation_count > 0) {
      text << "VIOLATED (" << verdict.violation_count << " violations)\n";
    } else if (verdict.check_count > 0) {
      text << "held (" << verdict.check_count << " checks)\n";
    } else {
      text << "not checked\n";
    }
    for (const std::string& counterexample : verdict.counterexamples) text << "  - " << counterexample << '\n';
  }
  return text.str();
}

}  // namespace tillerkv::checker
