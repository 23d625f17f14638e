#pragma once

#include "common.pb.h"
#include "common/restore_state.h"

namespace tillerkv {

inline RestoreState decode_restore_state(const proto::RestoreState& state) {
  return {state.backup_id(), state.backup_version(), state.is_complete(), state.first_version(),
          state.session_sequence_floor()};
}

}  // namespace tillerkv
