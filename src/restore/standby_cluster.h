// The position of a standby cluster in its archive, and its promotion. Both need the admin role.
#pragma once

#include "restore/restore.h"

namespace tillerkv {

struct StandbyPosition {
  RestoreState state;
  proto::StandbyCursor cursor;        // Requires state.is_complete.
  Version read_version = 0;           // As in proto::CursorCondition.
  std::vector<KeyRange> lost_ranges;  // Of the cluster itself. If they include system rows, `cursor` is empty.

  bool has_lost_system_rows() const { return !lost_ranges.empty() && lost_ranges.back().end > kSystemKeyBegin; }
};

// The name of each import by a follower.
std::string get_standby_job_name();

proto::CursorCondition create_condition(const StandbyPosition& position);

Result<StandbyPosition> read_standby_position(const client::RawClient& client);

// Waits for the follower to catch up and to refill lost ranges, or if `is_forced` only to cross a gap at which it is
// waiting. Then fences it, and lets the cluster serve clients. Returns the final position. Repeating it changes
// nothing.
Result<StandbyPosition> promote_standby(const Database& database, bool is_forced, const TransferOptions& options);

}  // namespace tillerkv
