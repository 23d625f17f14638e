#pragma once

#include "cli/admin/cluster_state.h"
#include "common/keys.h"

namespace tillerkv::cli {

struct ScrubResult {
  bool is_complete() const { return errors.empty() && counts.skipped_range_count() == 0; }

  proto::ScrubCounts counts;
  std::map<std::string, std::string> errors;  // Printable messages, by server name.
};

// Lets all table servers of `state` scrub `range` at once, and waits at most `timeout` for them.
ScrubResult scrub_cluster(const ClusterState& state, const KeyRange& range, Duration timeout);

}  // namespace tillerkv::cli
