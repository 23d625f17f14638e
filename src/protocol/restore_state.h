#pragma once

#include "common.pb.h"
#include "common/result.h"

namespace tillerkv {

inline bool is_restore_incomplete(const proto::RestoreState& state) {
  return state.backup_id() != 0 && !state.is_complete();
}

// The refusal of every read and commit while is_restore_incomplete(state).
inline Error make_restore_refusal(const proto::RestoreState& state) {
  return format_error(ErrorCode::unavailable,
                      "the restore of backup {:016x} is incomplete; if it is not running, repeat `tillerkv restore`",
                      state.backup_id());
}

}  // namespace tillerkv
