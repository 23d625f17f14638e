// The output of `tillerkv chaos`.
#pragma once

#include "checker/history/checker.h"
#include "cli/chaos/chaos_faults.h"
#include "cli/support/output.h"

namespace tillerkv::cli {

// The shortest interval without an acknowledged write that is reported as an outage.
constexpr Duration kMinOutage = 5ms;

struct ChaosResult {
  checker::Report report;
  std::vector<InjectedFault> faults;  // Ascending by time.
  // Failures that the history does not show, such as a server that crashed.
  std::vector<std::string> errors;
  // Further fields of the output, such as the seed.
  Json details = Json::object();
  bool skips_availability = false;

  // Returns `errors`, and one message for each promise about which the history says nothing.
  std::vector<std::string> list_errors() const;
  bool has_passed() const { return !report.has_violation() && list_errors().empty(); }
};

ExitCode print_chaos_result(const ChaosResult& result, bool is_json);

}  // namespace tillerkv::cli
