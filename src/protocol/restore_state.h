#pragma once

#include "common.pb.h"
#include "common/result.h"

namespace tillerkv {

inline bool is_restore_incomplete(const proto::RestoreState& state) {
  return state.backup_id() != 0 && !state.is_complete();
}

inline bool is_partially_restored(const proto::RestoreState& state, Version version) {
  return is_restore_incomplete(state) || version < state.first_version();
}

// The refusal of every read and commit while is_restore_incomplete(state).
inline Error make_restore_refusal(const proto::RestoreState& state) {
  return format_error(ErrorCode::unavailable,
                      "the restore of backup {:016x} is incomplete; if it is not running, repeat `tillerkv restore`",
                      state.backup_id());
}

}  // namespace tillerkv
