#include "leader/pipeline/restore.h"

namespace tillerkv {

Result<void> execute_restore_step(const RequestView& request, const RestoreState& state, bool is_loading_clients,
                                  Resolver& resolver,
                                  const std::function<Result<void>(const RestoreState&)>& append_state) {
  using Restore = proto::AdminRequest::Restore;
  const Restore& restore = request.admin->restore();
  if (restore.step() == Restore::ADVANCE_VERSION) {
    if (state.is_in_progress()) return std::unexpected(state.make_refusal());
    resolver.advance_version(restore.backup_version());
    return {};
  }
  if (resolver.has_replaced_system_rows())
    return make_error(ErrorCode::overloaded, "the leader has not yet loaded the restored rows");
  const bool is_same_backup =
      state.backup_id == restore.backup_id() && state.backup_version == restore.backup_version();
  if (state.is_complete) {
    if (is_same_backup && restore.step() == Restore::FINISH) return {};
    return make_error(ErrorCode::invalid_argument,
                      "the cluster is not empty: the restore of backup {:016x} is complete", state.backup_id);
  }
  if (state.backup_id != 0 && !is_same_backup) {
    return make_error(ErrorCode::invalid_argument,
                      "the cluster is not empty: it holds a part of backup {:016x}, not of backup {:016x}",
                      state.backup_id, restore.backup_id());
  }
  if (!is_same_backup) {
    if (restore.step() != Restore::BEGIN) return make_error(ErrorCode::invalid_argument, "no restore has begun");
    if (restore.empty_version() == 0 || resolver.has_writes_after(restore.empty_version()) || is_loading_clients) {
      return make_error(ErrorCode::conflict, "the cluster has been used after version {}", restore.empty_version());
    }
  }
  if (!is_same_backup || restore.step() == Restore::FINISH) {
    RETURN_IF_ERROR(append_state({.backup_id = restore.backup_id(),
                                  .backup_version = restore.backup_version(),
                                  .is_complete = restore.step() == Restore::FINISH,
                                  .session_sequence_floor = restore.session_sequence_floor()}));
  }
  resolver.advance_version(restore.backup_version());
  return {};
}

}  // namespace tillerkv
