#include "leader/pipeline/restore.h"

namespace tillerkv {
namespace {

// Versions that are derived from an issued one, such as its successor, stay valid.
constexpr Version kSkippedVersionMargin = Version{1} << 20;
constexpr std::size_t kMaxSkippedIntervalCount = 16;

RestoreState add_skipped_versions(RestoreState state, Version assigned_version, Version next_version) {
  std::vector<Version>& bounds = state.skipped_version_bounds;
  if (bounds.size() >= 2 * kMaxSkippedIntervalCount) bounds.erase(bounds.begin(), bounds.begin() + 2);
  bounds.push_back(assigned_version + kSkippedVersionMargin);
  bounds.push_back(next_version - kSkippedVersionMargin);
  return state;
}

}  // namespace

void complete_version_advance(const RestoreState& state, Resolver& resolver) {
  if (state.skipped_version_bounds.empty()) return;
  resolver.advance_version(state.skipped_version_bounds.back() + kSkippedVersionMargin);
}

Result<void> execute_restore_step(const RequestView& request, const RestoreState& state, bool is_loading_clients,
                                  Resolver& resolver, ArchiveReplay& replay,
                                  const std::function<Result<void>(const RestoreState&)>& append_state) {
  using Restore = proto::AdminRequest::Restore;
  const Restore& restore = request.admin->restore();
  if (restore.step() == Restore::QUERY) return {};
  if (restore.step() == Restore::ADVANCE_VERSION) {
    if (state.refuses_commits()) return std::unexpected(state.make_refusal());
    // A shorter advance passes no restored copy of this cluster.
    if (restore.backup_version() > resolver.get_assigned_version() + kMaxUnrestoredVersion) {
      RETURN_IF_ERROR(
          append_state(add_skipped_versions(state, resolver.get_assigned_version(), restore.backup_version())));
    }
    resolver.advance_version(restore.backup_version());
    return {};
  }
  if (resolver.has_replaced_system_rows())
    return make_error(ErrorCode::overloaded, "the leader has not yet loaded the restored rows");
  if (restore.step() == Restore::REPLAY) return replay.replay_mutations(request, state);
  const auto complete_restore = [&](bool is_standby) {
    RestoreState next = state;
    next.is_complete = true;
    next.is_standby = is_standby;
    // A replayed commit merges many of the archive's, so no feed may yield it.
    if (state.is_standby) next.first_version = resolver.get_sealed_version();
    next.session_sequence_floor = restore.session_sequence_floor();
    // Versions have skipped ahead, and a cluster's generations exceed its version by far less than that distance.
    next.generation_floor = resolver.get_committed_version();
    return append_state(next);
  };
  if (restore.step() == Restore::PROMOTE) {
    if (!state.is_standby) return {};
    // The leader does not know the cursor after an election or a publication.
    if (!restore.has_cursor() && (!replay.get_cursor() || !replay.get_cursor()->skipped_ranges().empty())) {
      return make_error(
          ErrorCode::invalid_argument,
          "the standby cluster may lack imported ranges, which release 0.3.0 can neither load nor report; "
          "run `restore --follow` and `promote` of a later release");
    }
    return complete_restore(/*is_standby=*/false);
  }
  const bool is_same_backup =
      state.backup_id == restore.backup_id() && state.backup_version == restore.backup_version();
  if (state.is_complete) {
    if (is_same_backup && restore.step() == Restore::FINISH) return {};
    return make_error(ErrorCode::invalid_argument,
                      "the cluster is not empty: the restore of backup {:016x} is complete", state.backup_id);
  }
  const bool is_begin = restore.step() == Restore::BEGIN;
  if (is_begin && restore.backup_version() == 0 && state.backup_id == restore.backup_id()) return {};
  const bool replaces_version =
      is_begin && state.backup_id == restore.backup_id() && state.backup_version == restore.replaced_version();
  if (state.backup_version != 0 && !is_same_backup && !replaces_version) {
    return make_error(ErrorCode::invalid_argument,
                      "the cluster is not empty: it holds a part of backup {:016x} at version {}, not of backup "
                      "{:016x} at version {}",
                      state.backup_id, state.backup_version, restore.backup_id(), restore.backup_version());
  }
  // Release 0.2.0 began its restores without a skipped_count.
  const bool lacks_skipped_count = state.skipped_count == 0 && restore.skipped_count() != 0;
  if (is_same_backup && state.backup_version != 0 && !lacks_skipped_count) {
    // A leader may have failed between the record of the state and the batch that moves the version.
    resolver.advance_version(state.backup_version + state.skipped_count);
    if (is_begin && state.is_default_version && !restore.is_default_version()) {
      // A follower or a restore with a requested version takes over the load.
      RestoreState next = state;
      next.is_default_version = false;
      return append_state(next);
    }
    return restore.step() == Restore::FINISH ? complete_restore(restore.is_standby()) : Result<void>();
  }
  if (!is_begin) return make_error(ErrorCode::invalid_argument, "no restore has begun");
  if (!state.is_in_progress() &&
      (restore.empty_version() == 0 || resolver.has_writes_after(restore.empty_version()) || is_loading_clients)) {
    return make_error(ErrorCode::conflict, "the cluster has been used after version {}", restore.empty_version());
  }
  RETURN_IF_ERROR(append_state({.backup_id = restore.backup_id(),
                                .backup_version = restore.backup_version(),
                                .skipped_count = restore.skipped_count(),
                                .is_default_version = restore.is_default_version()}));
  resolver.advance_version(restore.backup_version() + restore.skipped_count());
  return {};
}

}  // namespace tillerkv
