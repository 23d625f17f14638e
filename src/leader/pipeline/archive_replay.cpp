#include "leader/pipeline/archive_replay.h"

#include "protocol/import_jobs.h"
#include "protocol/validation.h"

namespace tillerkv {

Result<void> ArchiveReplay::check_condition(const proto::CursorCondition& condition, const RestoreState& state) const {
  if (!state.is_standby) return make_error(ErrorCode::invalid_argument, "the cluster is not a standby cluster");
  const bool is_current = (cursor_ && cursor_->version() == condition.cursor_version()) ||
                          !resolver_.has_writes_after(condition.read_version());
  if (is_current) return {};
  return make_error(ErrorCode::aborted, "the standby cluster's cursor may have moved from version {}",
                    condition.cursor_version());
}

Result<void> ArchiveReplay::replay_mutations(const RequestView& request, const RestoreState& state) {
  RETURN_IF_ERROR(check_condition(request.admin->cursor_condition(), state));
  const proto::StandbyCursor& cursor = cursor_.emplace(request.admin->restore().cursor());
  std::string user_mutations;
  user_mutations.reserve(request.mutations.size());
  std::string system_mutations;
  visit_mutations(request.mutations, [&](const Mutation& mutation) {
    append_mutation(mutation.key < kSystemKeyBegin ? user_mutations : system_mutations, mutation);
  });
  append_mutation(system_mutations, {MutationType::set, kStandbyCursorKey, cursor.SerializeAsString()});
  resolver_.advance_version(cursor.version() + state.skipped_count);
  resolver_.commit_archived_mutations(user_mutations, system_mutations);
  return {};
}

Result<void> ArchiveReplay::check_import_step(const proto::AdminRequest& request, const RestoreState& state) const {
  const proto::ImportRequest::Step step = request.import_step().step();
  if (step == proto::ImportRequest::QUERY) return {};
  if (request.has_cursor_condition()) return check_condition(request.cursor_condition(), state);
  if (!state.is_standby || step == proto::ImportRequest::ABORT) return {};
  return make_error(ErrorCode::invalid_argument, "{}", state.make_refusal().message);
}

void ArchiveReplay::handle_import_job(const proto::ImportJob& job, const RestoreState& state) {
  if (!state.is_standby || !is_job_active(job) || job.parts().empty()) return;
  resolver_.advance_version(std::min(get_source_version(job, state.backup_id), kMaxBackupVersion) +
                            state.skipped_count);
}

}  // namespace tillerkv
