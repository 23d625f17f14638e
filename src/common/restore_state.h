#pragma once

#include <cstdint>

#include "common/result.h"

namespace tillerkv {

// The progress of `tillerkv restore` into an empty cluster.
struct RestoreState {
  std::uint64_t backup_id = 0;  // 0: no restore has begun.
  Version backup_version = 0;
  bool is_complete = false;
  Version first_version = 0;                 // Once complete: the versions below it hold only a part of the backup.
  std::uint64_t session_sequence_floor = 0;  // Once complete: new sessions start above this sequence.

  bool is_in_progress() const { return backup_id != 0 && !is_complete; }
  bool is_partial_at(Version version) const { return is_in_progress() || version < first_version; }
  // The refusal of every read and commit while is_in_progress().
  Error make_refusal() const {
    return format_error(ErrorCode::unavailable,
                        "the restore of backup {:016x} is incomplete; if it is not running, repeat `tillerkv restore`",
                        backup_id);
  }
};

}  // namespace tillerkv
