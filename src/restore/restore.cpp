#include "restore/restore.h"

#include <xxhash.h>

#include "archive/history.h"
#include "archive/manifest.h"
#include "common/bytes.h"
#include "protocol/published_parts.h"
#include "protocol/restore_state.h"
#include "restore/system_rows.h"
#include "runtime/blocking.h"

namespace tillerkv {
namespace {

using Restore = proto::AdminRequest::Restore;

constexpr Duration kBeginRetryDelay = 50ms;
constexpr Duration kEmptinessReadTimeout = 2s;

// Returns a current version, if the cluster has no row at it but the records of imports that were never published.
Result<Version> find_empty_version(const client::RawClient& client) {
  Result<Version> version = blocking::wait_for(client.confirm_version());
  RETURN_IF_ERROR(version);
  for (std::string begin;;) {
    Result<proto::RangeReply> page =
        blocking::wait_for(client.read_page(*version, {begin, std::string(kKeySpaceEnd)}, 1));
    RETURN_IF_ERROR(page);
    if (page->row_count() > 0) {
      const std::string_view key = ByteReader(page->rows()).read_string();
      if (key.starts_with(kStagedPartPrefix)) {
        begin = get_successor_key(key);
        continue;
      }
      return make_error(ErrorCode::invalid_argument,
                        "the cluster is not empty: it holds {}; restore into a new cluster",
                        key < kSystemKeyBegin ? "the key " + quote_key(key) : "outcomes or sessions of clients");
    }
    if (!page->has_resume_key()) return version;
    begin = page->resume_key();
  }
}

Result<RestoreState> begin_restore(const Database& database, std::uint64_t backup_id, Version backup_version,
                                   bool is_default_version, Duration timeout) {
  const Instant deadline = blocking::get_time() + timeout;
  proto::CommitRequest request = create_restore_request(Restore::BEGIN, backup_id, backup_version);
  Restore& step = *request.mutable_admin()->mutable_restore();
  step.set_is_default_version(is_default_version);
  step.set_skipped_count(blocking::draw_integer(kMinSkippedCount, kMaxSkippedCount));
  while (true) {
    Result<proto::CommitReply> reply = blocking::wait_for(client::RawClient(database, timeout).send_commit(request));
    if (reply) return decode_restore_state(reply->restore_state());
    if (reply.error().code != ErrorCode::conflict || blocking::get_time() >= deadline) {
      return std::unexpected(std::move(reply.error()));
    }
    blocking::sleep_for(kBeginRetryDelay);
    Result<Version> version = find_empty_version({database, std::min(timeout, kEmptinessReadTimeout)});
    // Reads are refused if another part has just begun the restore.
    if (!version && version.error().code == ErrorCode::invalid_argument) return std::unexpected(version.error());
    step.set_empty_version(version.value_or(0));
  }
}

Result<void> check_lost_ranges(const ArchiveReader& archive, Version version, const ClusterRestoreOptions& restore) {
  const auto check_range = [&](std::string_view begin, std::string_view advice) -> Result<void> {
    auto partitions = list_intact_partitions(archive, {std::string(begin), std::string(kKeySpaceEnd)}, version);
    if (!partitions && partitions.error().code == ErrorCode::range_lost) {
      partitions.error().message += restore.is_standby ? ". The standby cluster waits for the refill" : advice;
    }
    RETURN_IF_ERROR(partitions);
    return {};
  };
  RETURN_IF_ERROR(check_range(kSystemKeyBegin,
                              ". It held outcomes and sessions, so a commit could apply twice: restore an intact "
                              "version or backup, or load the other rows with --prefix"));
  if (restore.lost_user_ranges == LostRanges::skip) return {};
  return check_range("", ". To restore this version without the lost rows, add --force");
}

// Parts and sorted runs are selected by the indexes of partitions. Those of one version of an archive change when its
// writer copies rows again, also outside a gap.
std::uint64_t compute_fingerprint(const ArchiveSummary& summary, std::span<const ArchivePartition> partitions) {
  if (!summary.is_continuous) return summary.backup_id;
  std::string input;
  for (const ArchivePartition& partition : partitions) {
    append_string(input, partition.range.end);
    append_varint(input, partition.is_lost);
  }
  return XXH3_64bits_withSeed(input.data(), input.size(), summary.backup_id);
}

// Returns the newest job of the restore. Fails if `plan` is one of several parts, and that job is active with other
// partitions, since the parts would then omit rows.
Result<proto::ImportJob> query_restore_job(const client::RawClient& client, const ImportPlan& plan) {
  const Result<proto::ImportReply> imports = blocking::wait_for(query_imports(client, plan.job_name));
  RETURN_IF_ERROR(imports);
  const proto::ImportJob& job = imports->job();
  for (const proto::ImportPart& part : job.parts()) {
    if (plan.part_count == 1 || !is_job_active(job) || part.fingerprint() == plan.fingerprint) continue;
    return make_error(ErrorCode::invalid_argument,
                      "part {} has begun with other row files of the archive, or with another release; run "
                      "`restore --abort`, and then every part again",
                      part.index());
  }
  return job;
}

// Adapts `plan` to the `job` of an earlier command of the incomplete restore.
void continue_restore_job(const proto::ImportJob& job, ImportPlan& plan) {
  if (job.state() != proto::ImportJob::PUBLISHED) {
    plan.replaces_rows = job.replaces_rows();
  } else if (job.part_count() > 1) {
    // Its version is outside every gap, so any partitions yield the same rows.
    plan.fingerprint = job.parts(0).fingerprint();
  } else {
    // It may lack a range that the archive has now. The leader refuses the replacement once the restore is complete.
    plan.replaces_rows = job.parts(0).fingerprint() != plan.fingerprint;
  }
}

Result<RestoreResult> restore_version(const Database& database, const ArchiveReader& archive, Version backup_version,
                                      const ClusterRestoreOptions& restore, const TransferOptions& options) {
  const ArchiveSummary summary = archive.get_summary();
  const std::uint64_t backup_id = summary.backup_id;
  RETURN_IF_ERROR(check_lost_ranges(archive, backup_version, restore));
  Result<std::vector<ArchivePartition>> partitions = archive.list_partitions(get_whole_key_space(), backup_version);
  RETURN_IF_ERROR(partitions);
  // The partitions of such a version can differ between two processes.
  if (restore.part.count > 1 && std::ranges::none_of(summary.intervals, [&](const RestorableInterval& interval) {
        return interval.min_version <= backup_version && backup_version <= interval.max_version;
      })) {
    return make_error(ErrorCode::invalid_argument,
                      "version {} is inside a gap of the archive, so --part cannot restore it", backup_version);
  }
  const RangeReader read_range = create_range_reader(archive, backup_version);
  SessionEndTracker sessions;
  const RangeReader observe_range = sessions.observe_rows(read_range);
  Result<RowLayout> layout =
      scan_partitions(observe_range, *partitions, options, restore.part, restore.lost_user_ranges);
  RETURN_IF_ERROR(layout);
  if (restore.part.count > 1) {
    // Any part may be the last, which needs the sessions of all.
    RETURN_IF_ERROR(observe_range({std::string(kSystemKeyBegin), std::string(kKeySpaceEnd)},
                                  [](std::string_view, std::string_view) { return Result<void>(); }));
  }

  Result<RestoreState> state = begin_restore(database, backup_id, backup_version,
                                             !restore.version && !restore.is_standby, options.request_timeout);
  RETURN_IF_ERROR(state);
  const auto load_rows = [&] -> Result<Version> {
    const client::RawClient client(database, options.request_timeout);
    ImportPlan plan{.job_name = derive_job_name("restore", get_whole_key_space()),
                    .part_count = restore.part.count,
                    .fingerprint = compute_fingerprint(summary, *partitions)};
    const Result<proto::ImportJob> job = query_restore_job(client, plan);
    RETURN_IF_ERROR(job);
    continue_restore_job(*job, plan);
    // Of two parts that begin concurrently, the later one finds the other here.
    const auto check_other_parts = [&] -> Result<void> {
      RETURN_IF_ERROR(query_restore_job(client, plan));
      return {};
    };
    Result<Version> version = import_rows(database, plan, convert_system_rows(read_range, state->skipped_count),
                                          *layout, options, check_other_parts);
    if (!version || *version == 0) return version;
    proto::CommitRequest request = create_restore_request(Restore::FINISH, backup_id, backup_version);
    request.mutable_admin()->mutable_restore()->set_session_sequence_floor(sessions.draw_sequence_floor());
    request.mutable_admin()->mutable_restore()->set_is_standby(restore.is_standby);
    Result<proto::CommitReply> reply = blocking::wait_for(client.send_commit(std::move(request)));
    RETURN_IF_ERROR(reply);
    return reply->known_point().version();
  };
  const Result<Version> version = load_rows();
  if (version) return RestoreResult{backup_version, layout->sum_totals(), *version, list_lost_partitions(*partitions)};
  return make_error(version.error().code, "{}; the restore may be incomplete: repeat this command",
                    version.error().message);
}

// Fails unless a restore without a requested version may continue the incomplete one of `state`. Only its repetition or
// another of its parts may, or a follower, which replays the later commits.
Result<void> check_begun_version(const client::RawClient& client, const ArchiveSummary& summary,
                                 const RestoreState& state, bool is_standby) {
  const Version version = state.backup_version;
  const Version newest_version = find_newest_version(summary, /*allows_partial=*/!is_standby).value_or(0);
  if (newest_version <= version) return {};
  if (is_standby) {
    const auto interval = std::ranges::lower_bound(summary.intervals, version, {}, &RestorableInterval::max_version);
    if (interval->min_version <= version) return {};
    return make_error(ErrorCode::invalid_argument,
                      "the cluster holds a part of version {}, which the archive can no longer restore; create the "
                      "cluster again",
                      version);
  }
  if (state.is_default_version) {
    const Result<proto::ImportReply> imports =
        blocking::wait_for(query_imports(client, derive_job_name("restore", get_whole_key_space())));
    RETURN_IF_ERROR(imports);
    if (imports->job().state() != proto::ImportJob::ABORTED) return {};
  }
  return make_error(ErrorCode::invalid_argument,
                    "the cluster has begun to load version {0}, and the archive's newest is {1}. Nothing was changed. "
                    "For the newest, run this command with --follow and then `tillerkv promote`, or use a new cluster; "
                    "to give up the later commits, add --version {0}",
                    version, newest_version);
}

}  // namespace

Result<Version> find_newest_version(const ArchiveSummary& summary, bool allows_partial) {
  const std::vector<RestorableInterval>& intervals = allows_partial ? summary.partial_intervals : summary.intervals;
  if (!intervals.empty()) return intervals.back().max_version;
  return make_error(ErrorCode::invalid_argument,
                    "no version of backup {:016x} is restorable: it has no complete copy of the rows",
                    summary.backup_id);
}

proto::CommitRequest create_restore_request(Restore::Step step, std::uint64_t backup_id, Version backup_version) {
  proto::CommitRequest request;
  request.set_kind(proto::CommitRequest::ADMIN);
  Restore& restore = *request.mutable_admin()->mutable_restore();
  restore.set_step(step);
  restore.set_backup_id(backup_id);
  restore.set_backup_version(backup_version);
  return request;
}

Result<RestoreState> read_restore_state(const client::RawClient& client) {
  Result<proto::CommitReply> reply = blocking::wait_for(client.send_commit(create_restore_request(Restore::QUERY)));
  RETURN_IF_ERROR(reply);
  return decode_restore_state(reply->restore_state());
}

Result<void> reserve_cluster(const Database& database, std::uint64_t backup_id, Duration timeout) {
  // This is refused if a restore has just begun.
  const Result<ClusterHistory> history =
      blocking::wait_for(confirm_history({database, std::min(timeout, kEmptinessReadTimeout)}));
  RETURN_IF_ERROR(history);
  // A leader of release 0.3.0 would accept no other version afterwards.
  if (history->description.epoch() != 0)
    RETURN_IF_ERROR(begin_restore(database, backup_id, 0, /*is_default_version=*/false, timeout));
  return {};
}

Result<RestoreResult> restore_cluster(const Database& database, const ArchiveReader& archive,
                                      const ClusterRestoreOptions& restore, const TransferOptions& options) {
  const auto select_version = [&] -> Result<Version> {
    if (restore.version) return archive.find_batch_end(*restore.version);
    Result<RestoreState> state = read_restore_state({database, options.request_timeout});
    RETURN_IF_ERROR(state);
    if (!state->is_in_progress() || state->backup_id != archive.get_summary().backup_id || state->backup_version == 0) {
      return find_newest_version(archive.get_summary(), /*allows_partial=*/!restore.is_standby);
    }
    const Result<ArchiveSummary> summary = archive.refresh_summary();
    RETURN_IF_ERROR(summary);
    RETURN_IF_ERROR(check_begun_version({database, options.request_timeout}, *summary, *state, restore.is_standby));
    return state->backup_version;
  };
  const Result<Version> version = select_version();
  RETURN_IF_ERROR(version);
  Result<RestoreResult> result = restore_version(database, archive, *version, restore, options);
  if (result || result.error().code != ErrorCode::invalid_argument) return result;
  // Another part may have begun the restore meanwhile, with the version that was the newest at its own start.
  const Version begun_version = select_version().value_or(*version);
  return begun_version == *version ? result : restore_version(database, archive, begun_version, restore, options);
}

}  // namespace tillerkv
