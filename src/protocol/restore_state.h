#pragma once

#include "common.pb.h"
#include "common/restore_state.h"

namespace tillerkv {

inline RestoreState decode_restore_state(const proto::RestoreState& state) {
  return {state.backup_id(),
          state.backup_version(),
          state.is_complete(),
          state.first_version(),
          state.session_sequence_floor(),
          state.skipped_count(),
          state.generation_floor(),
          state.is_standby(),
          state.is_default_version(),
          {state.skipped_version_bounds().begin(), state.skipped_version_bounds().end()}};
}

inline proto::RestoreState encode_restore_state(const RestoreState& state) {
  proto::RestoreState message;
  message.set_backup_id(state.backup_id);
  message.set_backup_version(state.backup_version);
  message.set_is_complete(state.is_complete);
  message.set_first_version(state.first_version);
  message.set_session_sequence_floor(state.session_sequence_floor);
  message.set_skipped_count(state.skipped_count);
  message.set_generation_floor(state.generation_floor);
  message.set_is_standby(state.is_standby);
  message.set_is_default_version(state.is_default_version);
  message.mutable_skipped_version_bounds()->Assign(state.skipped_version_bounds.begin(),
                                                   state.skipped_version_bounds.end());
  return message;
}

}  // namespace tillerkv
