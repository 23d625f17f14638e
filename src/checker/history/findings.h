// Counts checks and violations, and describes events for counterexamples.
#pragma once

#include <sstream>
#include <string>
#include <string_view>

#include "checker/history/checker.h"

namespace tillerkv::checker {

inline constexpr std::size_t kMaxCounterexamples = 5;

// Returns `bytes` escaped, quoted and abbreviated.
std::string quote_bytes(std::string_view bytes);
std::ostream& operator<<(std::ostream& output, const Event& event);
std::ostream& operator<<(std::ostream& output, const CommittedRecord& record);

inline void count_check(Report& report, Promise promise) { ++report.get_verdict(promise).check_count; }

inline void add_violations(const Verdict& part, Verdict& total) {
  total.violation_count += part.violation_count;
  for (const std::string& counterexample : part.counterexamples) {
    if (total.counterexamples.size() < kMaxCounterexamples) total.counterexamples.push_back(counterexample);
  }
}

// The counterexample is the concatenation of `parts`.
template <typename... Parts>
void add_violation(Report& report, Promise promise, const Parts&... parts) {
  Verdict& verdict = report.get_verdict(promise);
  if (++verdict.violation_count > kMaxCounterexamples) return;
  std::ostringstream text;
  (text << ... << parts);
  verdict.counterexamples.push_back(text.str());
}

}  // namespace tillerkv::checker
