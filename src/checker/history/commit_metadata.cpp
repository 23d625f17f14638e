// Commit times never decrease (I20), and the log holds each commit's annotation and client ID.
#include <algorithm>
#include <map>

#include "checker/history/findings.h"
#include "checker/history/stages.h"

namespace tillerkv::checker {
namespace {

void check_annotation(const Commit& commit, const CommittedRecord& record, Report& report) {
  const auto logged = std::ranges::find(record.annotated_commits, commit.version, &AnnotatedCommit::version);
  const auto matches_log = [&](const Event* copy) {
    if (logged == record.annotated_commits.end()) return copy->annotation.empty();
    return copy->annotation == logged->annotation && (copy->client_id.empty() || copy->client_id == logged->client_id);
  };
  if (std::ranges::none_of(commit.copies, matches_log)) {
    add_violation(report, Promise::durability, "the record ", record, " has another annotation or client ID than ",
                  *commit.first_copy);
  }
}

}  // namespace

void check_commit_metadata(const History& history, const Decisions& decisions, Report& report) {
  std::map<std::uint64_t, const CommittedRecord*> records;
  for (const CommittedRecord& record : history.records) records.emplace(record.index, &record);
  const CommittedRecord* previous = nullptr;
  for (const auto& [index, record] : records) {
    if (previous && record->commit_time_ms < previous->commit_time_ms) {
      add_violation(report, Promise::fencing, "the record ", *record, " has an earlier commit time than ", *previous);
    }
    if (previous && previous->index + 1 == index) {
      for (auto commit = std::ranges::upper_bound(decisions.commits, previous->last_version, {}, &Commit::version);
           commit != decisions.commits.end() && commit->version <= record->last_version; ++commit) {
        check_annotation(*commit, *record, report);
      }
    }
    previous = record;
  }
}

}  // namespace tillerkv::checker
