// The commits that a prefix restore would undo only in part, such as trades.
#pragma once

#include "restore/later_commits.h"

namespace tillerkv {

// Wrote both inside and outside a range. The key of a clear_range or an import is the first that it covers.
struct CrossingCommit {
  Version version = 0;
  std::uint64_t commit_time_ms = 0;
  std::string client_id;
  std::string annotation;
  std::string inside_key;   // Of its first write inside.
  std::string outside_key;  // Of its first write outside.
};

struct CrossingCommits {
  static constexpr std::size_t kMaxListedCount = 1000;

  Version last_version = 0;  // The search has reached this version.
  std::uint64_t commit_count = 0;
  std::vector<CrossingCommit> first_commits;
  // Why there may be further ones; empty if there are none.
  std::string uncertainty;

  bool is_known_empty() const { return commit_count == 0 && uncertainty.empty(); }
};

// Continues the search for the crossing commits of `range` through the cluster's current version.
Result<void> find_crossing_commits(const client::RawClient& client, const ArchiveReader& archive, const KeyRange& range,
                                   CrossingCommits& commits);

}  // namespace tillerkv
