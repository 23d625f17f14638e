// A cached snapshot shows the rows of its version, followed by its session's later commits (R5).
#include <algorithm>
#include <bit>
#include <map>

#include "checker/history/stages.h"

namespace tillerkv::checker {

std::vector<Event> expand_cached_snapshots(const History& history, const Decisions& decisions) {
  std::map<std::pair<std::string_view, std::uint64_t>, std::vector<const Commit*>> commits_by_session;
  std::vector<Event> snapshots;
  for (const Event& event : history.events) {
    if (event.kind != EventKind::cached_snapshot) continue;
    snapshots.push_back(event);
    commits_by_session[{event.client_id, event.session_id}];
  }
  for (const Commit& commit : decisions.commits) {
    const auto entry = commits_by_session.find({commit.first_copy->client_id, commit.first_copy->session_id});
    if (entry != commits_by_session.end()) entry->second.push_back(&commit);
  }
  for (Event& snapshot : snapshots) {
    const std::vector<const Commit*>& commits = commits_by_session.at({snapshot.client_id, snapshot.session_id});
    OperationList writes;
    for (auto commit = std::ranges::upper_bound(commits, snapshot.snapshot_version, {}, &Commit::version);
         commit != commits.end() && (*commit)->first_copy->sequence <= snapshot.sequence; ++commit) {
      for (Operation& operation : (*commit)->first_copy->operations.parse_operations()) {
        if (operation.kind == OperationKind::set_versionstamped_key) {
          const std::uint64_t stamp = std::byteswap((*commit)->version);
          operation.key.replace(operation.offset, sizeof(stamp), reinterpret_cast<const char*>(&stamp), sizeof(stamp));
          operation.kind = OperationKind::set;
        }
        if (operation.is_write()) writes.append_operation(operation);
      }
    }
    snapshot.operations.bytes.insert(0, writes.bytes);
  }
  return snapshots;
}

}  // namespace tillerkv::checker
