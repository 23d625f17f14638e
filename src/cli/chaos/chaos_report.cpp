#include "cli/chaos/chaos_report.h"

#include <cmath>
#include <utility>

#include "common/keys.h"

namespace tillerkv::cli {
namespace {

double convert_to_milliseconds(checker::Time duration) { return std::round(static_cast<double>(duration) / 1e5) / 10; }

Json describe_promises(const checker::Report& report) {
  Json promises = Json::object();
  for (std::size_t index = 0; index < checker::kPromiseCount; ++index) {
    const checker::Verdict& verdict = report.verdicts[index];
    const char* state = verdict.check_count > 0 ? "held" : "not_checked";
    promises[fmt::format("P{}", index + 1)] = {{"verdict", verdict.violation_count > 0 ? "violated" : state},
                                               {"checks", verdict.check_count},
                                               {"violations", verdict.violation_count},
                                               {"counterexamples", verdict.counterexamples}};
  }
  return promises;
}

Json describe_exclusions(const checker::Report& report) {
  Json exclusions = Json::array();
  for (const checker::Exclusion& exclusion : report.exclusions) {
    exclusions.push_back({{"fault", exclusion.label},
                          {"begin_unix_ms", convert_to_milliseconds(exclusion.begin)},
                          {"duration_ms", convert_to_milliseconds(exclusion.end - exclusion.begin)},
                          {"snapshot_delays_excused_for_ms", convert_to_milliseconds(exclusion.recovery_duration)}});
  }
  return exclusions;
}

// The outage of a fault is the longest one that ends after it and no later than the next fault.
Json describe_faults(const ChaosResult& result) {
  std::vector<checker::Time> longest_outages(result.faults.size());
  for (const checker::Outage& outage : result.report.outages) {
    const auto next = std::ranges::lower_bound(result.faults, outage.begin + outage.duration, {}, &InjectedFault::time);
    if (next == result.faults.begin()) continue;
    checker::Time& longest = longest_outages[next - result.faults.begin() - 1];
    longest = std::max(longest, outage.duration);
  }
  std::map<std::string_view, std::vector<checker::Time>> outages_by_kind;
  for (std::size_t index = 0; index < result.faults.size(); ++index) {
    outages_by_kind[result.faults[index].kind].push_back(longest_outages[index]);
  }
  Json faults = Json::object();
  for (auto& [kind, outages] : outages_by_kind) {
    std::ranges::sort(outages);
    faults[std::string(kind)] = {{"count", outages.size()},
                                 {"median_outage_ms", convert_to_milliseconds(outages[outages.size() / 2])},
                                 {"max_outage_ms", convert_to_milliseconds(outages.back())}};
  }
  return faults;
}

}  // namespace

std::vector<std::string> ChaosResult::list_errors() const {
  std::vector<std::string> messages = errors;
  if (report.commit_count == 0) messages.emplace_back("the history holds no commit");
  for (std::size_t index = 0; index < checker::kPromiseCount; ++index) {
    const checker::Verdict& verdict = report.verdicts[index];
    const bool is_skipped = skips_availability && index == std::to_underlying(checker::Promise::availability);
    if (is_skipped || verdict.check_count + verdict.violation_count > 0) continue;
    messages.push_back(fmt::format("the history holds no evidence for {}", checker::kPromiseNames[index]));
  }
  return messages;
}

ExitCode print_chaos_result(const ChaosResult& result, bool is_json) {
  const checker::Report& report = result.report;
  checker::Time max_outage = 0;
  std::uint64_t outage_snapshot_count = 0;
  for (const checker::Outage& outage : report.outages) {
    max_outage = std::max(max_outage, outage.duration);
    outage_snapshot_count += outage.snapshot_count;
  }
  Json summary = result.details;
  summary.update({{"commits", report.commit_count},
                  {"cached_calls", report.cached_call_count},
                  {"feed_changes", report.feed_change_count},
                  {"owner_leases", report.owner_lease_count},
                  {"hosted_commits", report.hosted_commit_count},
                  {"rejections", report.rejection_count},
                  {"unknown_outcomes", report.unknown_count},
                  {"operations", report.operation_count},
                  {"epochs", report.epoch_count},
                  {"max_outage_ms", convert_to_milliseconds(max_outage)},
                  {"snapshots_during_outages", outage_snapshot_count},
                  {"excluded_from_p5", describe_exclusions(report)}});
  const Json faults = describe_faults(result);

  std::string text;
  for (const auto& [name, value] : summary.items()) text += fmt::format("{:<26}{}\n", name, format_json(value));
  if (!faults.empty())
    text += fmt::format("\n{:<26}{:>6}{:>18}{:>15}\n", "fault", "count", "median outage", "max outage");
  for (const auto& [kind, fault] : faults.items()) {
    text += fmt::format("{:<26}{:>6}{:>15.1f} ms{:>12.1f} ms\n", kind, fault.at("count").get<std::size_t>(),
                        fault.at("median_outage_ms").get<double>(), fault.at("max_outage_ms").get<double>());
  }
  text += "\n" + checker::format_verdicts(report);
  for (const std::string& error : result.list_errors()) text += fmt::format("error: {}\n", escape_bytes(error));
  text += result.has_passed() ? "PASSED" : "FAILED";

  Json json = {
      {"passed", result.has_passed()}, {"promises", describe_promises(report)}, {"errors", result.list_errors()}};
  json.update(summary);
  json["faults"] = faults;
  print_result(is_json, json, text);
  return result.has_passed() ? ExitCode::success : ExitCode::failure;
}

}  // namespace tillerkv::cli
