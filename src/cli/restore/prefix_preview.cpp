#include "cli/restore/prefix_preview.h"

#include <unistd.h>

#include <iostream>
#include <ranges>

#include "archive/timestamps.h"
#include "cli/support/text.h"

namespace tillerkv::cli {
namespace {

std::string describe_plan(const PrefixRestorePlan& plan) {
  const bool has_backup_rows = plan.overwritten.key_count + plan.created.key_count + plan.unchanged.key_count > 0;
  return fmt::format(
      "{}restoring prefix {} overwrites {}, deletes {} and creates {} key(s), and leaves {} unchanged, in {} "
      "transaction(s)",
      has_backup_rows ? "" : "the backup has no key with this prefix: ", quote_key(plan.range.begin),
      plan.overwritten.key_count, plan.deleted.key_count, plan.created.key_count, plan.unchanged.key_count,
      plan.has_changes() ? 1 : 0);
}

void print_keys(std::string_view verb, const KeySummary& summary) {
  for (const std::string& key : summary.first_keys) print_diagnostic(fmt::format("  {} {}", verb, quote_key(key)));
  if (summary.key_count > summary.first_keys.size()) {
    print_diagnostic(fmt::format("  {} {} more", verb, summary.key_count - summary.first_keys.size()));
  }
}

}  // namespace

void print_preview(const PrefixRestorePlan& plan) {
  print_diagnostic(describe_plan(plan));
  print_keys("overwrite", plan.overwritten);
  print_keys("delete", plan.deleted);
  print_keys("create", plan.created);
}

Result<void> ask_for_confirmation(const PrefixRestorePlan& plan) {
  if (::isatty(STDIN_FILENO) == 1 && ::isatty(STDERR_FILENO) == 1) {
    print_diagnostic("type yes to proceed");
    if (std::string answer; std::getline(std::cin, answer) && answer == "yes") return {};
  }
  return make_error(ErrorCode::invalid_argument, "{}. Nothing was changed; to proceed, add --yes", describe_plan(plan));
}

void print_crossing_commits(const CrossingCommits& commits, std::uint64_t printed_count) {
  if (commits.commit_count == printed_count) return;
  print_diagnostic(fmt::format("{} later commit(s) wrote both inside and outside the prefix:", commits.commit_count));
  for (const CrossingCommit& commit : commits.first_commits | std::views::drop(printed_count)) {
    print_diagnostic(fmt::format("  version {} at {}, client {}, annotation {}: {} and {}", commit.version,
                                 format_time(commit.commit_time_ms), quote_key(commit.client_id),
                                 quote_key(commit.annotation), quote_key(commit.inside_key),
                                 quote_key(commit.outside_key)));
  }
  if (commits.commit_count > commits.first_commits.size()) {
    print_diagnostic(
        fmt::format("  {} more; see `tillerkv history`", commits.commit_count - commits.first_commits.size()));
  }
}

Json describe_changes(const PrefixRestorePlan& plan) {
  Json commits = Json::array();
  for (const CrossingCommit& commit : plan.crossing_commits.first_commits) {
    commits.push_back({{"version", commit.version},
                       {"commit_time", static_cast<double>(commit.commit_time_ms) / 1000},
                       {"client_id", encode_text(commit.client_id)},
                       {"annotation", encode_text(commit.annotation)},
                       {"inside_key", encode_text(commit.inside_key)},
                       {"outside_key", encode_text(commit.outside_key)}});
  }
  return {{"transactions", plan.has_changes() ? 1 : 0},
          {"overwritten_rows", plan.overwritten.key_count},
          {"deleted_rows", plan.deleted.key_count},
          {"created_rows", plan.created.key_count},
          {"crossing_commit_count", plan.crossing_commits.commit_count},
          {"crossing_commits", commits},
          {"are_crossing_commits_known", plan.crossing_commits.uncertainty.empty()}};
}

}  // namespace tillerkv::cli
