// I20: between two cursors, a feed yields exactly the commits that wrote in its range, whole and in order.
#include <algorithm>

#include "checker/history/findings.h"
#include "checker/history/model_store.h"
#include "checker/history/stages.h"

namespace tillerkv::checker {
namespace {

bool is_import(const Commit& commit) { return commit.first_copy->label == kImportLabel; }

OperationList clip_writes(const Commit& commit, const FeedBatch& batch) {
  OperationList writes;
  for (Operation& write : commit.first_copy->operations.parse_operations()) {
    if (!write.is_write() || (is_import(commit) && write.kind != OperationKind::clear_range)) continue;
    const auto [begin, end] = get_key_range(write, commit.version);
    write.key = std::max(begin, batch.begin);
    write.end = std::min(end, batch.end);
    if (write.kind == OperationKind::set_versionstamped_key) write.kind = OperationKind::set;
    if (write.key < write.end) writes.append_operation(write);
  }
  return writes;
}

bool has_metadata_of(const FeedChange& change, const Commit& commit) {
  return change.is_import == is_import(commit) && change.client_id.empty() == change.is_import &&
         std::ranges::any_of(commit.copies, [&](const Event* copy) {
           return copy->annotation == change.annotation &&
                  (copy->client_id.empty() || copy->client_id == change.client_id);
         });
}

void check_batch(const FeedBatch& batch, const std::vector<Commit>& commits, Report& report) {
  const auto report_mismatch = [&](const auto&... parts) {
    add_violation(report, Promise::durability, "the feed of [", quote_bytes(batch.begin), ", ", quote_bytes(batch.end),
                  "), between the cursors ", batch.after_version, " and ", batch.version, ", ", parts...);
  };
  if (batch.version < batch.after_version) return report_mismatch("has moved back");
  auto change = batch.changes.begin();
  for (auto commit = std::ranges::upper_bound(commits, batch.after_version, {}, &Commit::version);
       commit != commits.end() && commit->version <= batch.version; ++commit) {
    count_check(report, Promise::durability);
    const OperationList expected = clip_writes(*commit, batch);
    if (expected.bytes.empty()) continue;
    if (change == batch.changes.end() || change->version > commit->version) {
      return report_mismatch("omits ", *commit->first_copy);
    }
    if (change->version < commit->version) break;
    if (change->writes.bytes != expected.bytes)
      return report_mismatch("has other mutations than ", *commit->first_copy);
    if (!has_metadata_of(*change, *commit)) return report_mismatch("has other metadata than ", *commit->first_copy);
    ++change;
    ++report.feed_change_count;
  }
  if (change != batch.changes.end()) report_mismatch("has an unexpected change at version ", change->version);
}

}  // namespace

void check_change_feeds(const History& history, const Decisions& decisions, Report& report) {
  // An unresolved transaction may be in a feed, and is a violation already.
  if (!decisions.unresolved_transactions.empty()) return;
  std::vector<std::pair<std::uint64_t, std::uint64_t>> times_by_version;
  for (const FeedBatch& batch : history.feed_batches) {
    check_batch(batch, decisions.commits, report);
    for (const FeedChange& change : batch.changes) times_by_version.emplace_back(change.version, change.commit_time_ms);
  }
  std::ranges::sort(times_by_version);
  const auto decrease =
      std::ranges::is_sorted_until(times_by_version, {}, [](const auto& pair) { return pair.second; });
  if (decrease != times_by_version.end()) {
    add_violation(report, Promise::durability, "the commit time of the feeds decreases at version ", decrease->first);
  }
}

}  // namespace tillerkv::checker
