#include "restore/restore.h"

#include <xxhash.h>

#include "archive/manifest.h"
#include "common/bytes.h"
#include "common/test_hooks.h"
#include "protocol/published_parts.h"
#include "protocol/restore_state.h"
#include "restore/system_rows.h"
#include "runtime/blocking.h"

namespace tillerkv {
namespace {

using Restore = proto::AdminRequest::Restore;

constexpr Duration kBeginRetryDelay = 50ms;
constexpr Duration kEmptinessReadTimeout = 2s;

struct VersionChoice {
  Version version = 0;
  Version replaced_version = 0;  // Of an incomplete restore, or 0.
  bool is_default = false;       // See RestoreState::is_default_version.
};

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

Result<RestoreState> begin_restore(const Database& database, std::uint64_t backup_id, const VersionChoice& choice,
                                   Duration timeout) {
  const Instant deadline = blocking::get_time() + timeout;
  proto::CommitRequest request = create_restore_request(Restore::BEGIN, backup_id, choice.version);
  Restore& step = *request.mutable_admin()->mutable_restore();
  step.set_is_default_version(choice.is_default);
  step.set_replaced_version(choice.replaced_version);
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

// Returns the version that a restore of `version` ends at. It is earlier if the restore leaves out the range of an
// uncopied import, to which a commit has written.
Result<Version> find_end_version(const ArchiveReader& archive, Version version, const ClusterRestoreOptions& restore) {
  if (restore.lost_user_ranges != LostRanges::skip || !is_safeguard_enabled("whole_commits")) return version;
  Result<Version> end_version = archive.find_whole_commit_version(version);
  if (!end_version || *end_version == version || !restore.version) return end_version;
  return make_error(ErrorCode::range_lost,
                    "version {0} would hold only a part of a commit that wrote to the range of an import, which the "
                    "writer has not copied. The newest version with whole commits is {1}: pass --version {1}",
                    version, *end_version);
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

// Whether an earlier command has published the rows of `plan`. A single part may have left out a range that the archive
// has now. The version of several parts is outside every gap, so any partitions yield the same rows.
bool has_published_plan(const proto::ImportJob& job, const ImportPlan& plan) {
  return job.state() == proto::ImportJob::PUBLISHED && plan.has_source_of(job) &&
         (job.part_count() > 1 || job.parts(0).fingerprint() == plan.fingerprint);
}

Result<RestoreResult> restore_version(const Database& database, const ArchiveReader& archive,
                                      const VersionChoice& choice, const ClusterRestoreOptions& restore,
                                      const TransferOptions& options) {
  const Version backup_version = choice.version;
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

  Result<RestoreState> state = begin_restore(database, backup_id, choice, options.request_timeout);
  RETURN_IF_ERROR(state);
  const auto load_rows = [&] -> Result<Version> {
    const client::RawClient client(database, options.request_timeout);
    ImportPlan plan{.job_name = derive_job_name(proto::ImportJob::CLUSTER_RESTORE),
                    .part_count = restore.part.count,
                    .fingerprint = compute_fingerprint(summary, *partitions),
                    .kind = proto::ImportJob::CLUSTER_RESTORE,
                    .backup_id = backup_id,
                    .backup_version = backup_version};
    const Result<proto::ImportJob> job = query_restore_job(client, plan);
    RETURN_IF_ERROR(job);
    // The leader refuses the replacement once the restore is complete.
    plan.replaces_rows = job->replaces_rows() || job->state() == proto::ImportJob::PUBLISHED;
    // Of two parts that begin concurrently, the later one finds the other here.
    const auto check_other_parts = [&] -> Result<void> {
      RETURN_IF_ERROR(query_restore_job(client, plan));
      return {};
    };
    Result<Version> version = has_published_plan(*job, plan)
                                  ? job->version()
                                  : import_rows(database, plan, convert_system_rows(read_range, state->skipped_count),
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

// Whether a restore without a requested version continues the incomplete one of `state`, whose newest job is `job`.
// Only its repetition or another of its parts does, or a follower, which replays the later commits.
bool continues_begun_version(const ArchiveReader& archive, const RestoreState& state, const proto::ImportJob& job,
                             const ClusterRestoreOptions& restore) {
  const Version version = state.backup_version;
  const ArchiveSummary summary = archive.get_summary();
  const bool is_intact = std::ranges::any_of(summary.intervals, [&](const RestorableInterval& interval) {
    return interval.min_version <= version && version <= interval.max_version;
  });
  const bool is_aborted = job.state() == proto::ImportJob::ABORTED &&
                          (job.kind() == proto::ImportJob::UNTYPED || job.source_version() == version);
  return is_intact && (restore.is_standby || (state.is_default_version && !is_aborted));
}

// An incomplete cluster has served nothing, so another version may replace the one that it has begun to load.
Result<VersionChoice> choose_version(const client::RawClient& client, const ArchiveReader& archive,
                                     const ClusterRestoreOptions& restore) {
  const Result<RestoreState> state = read_restore_state(client);
  RETURN_IF_ERROR(state);
  VersionChoice choice;
  if (state->is_in_progress() && state->backup_id == archive.get_summary().backup_id && state->backup_version != 0) {
    RETURN_IF_ERROR(archive.refresh_summary());
    const Result<proto::ImportReply> imports =
        blocking::wait_for(query_imports(client, derive_job_name(proto::ImportJob::CLUSTER_RESTORE)));
    RETURN_IF_ERROR(imports);
    const proto::ImportJob& job = imports->job();
    if (!restore.version && continues_begun_version(archive, *state, job, restore)) {
      return VersionChoice{.version = state->backup_version, .is_default = !restore.is_standby};
    }
    // The other parts would never learn that their rows were discarded.
    if (!is_job_active(job) || job.part_count() <= 1) choice.replaced_version = state->backup_version;
  }
  const Result<Version> version =
      restore.version ? archive.find_batch_end(*restore.version)
                      : find_newest_version(archive.get_summary(), /*allows_partial=*/!restore.is_standby);
  RETURN_IF_ERROR(version);
  const Result<Version> end_version = find_end_version(archive, *version, restore);
  RETURN_IF_ERROR(end_version);
  choice.version = *end_version;
  choice.is_default = !restore.version && !restore.is_standby && *end_version == *version;
  return choice;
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
  RETURN_IF_ERROR(begin_restore(database, backup_id, {}, timeout));
  return {};
}

Result<RestoreResult> restore_cluster(const Database& database, const ArchiveReader& archive,
                                      const ClusterRestoreOptions& restore, const TransferOptions& options) {
  const client::RawClient client(database, options.request_timeout);
  const Result<VersionChoice> choice = choose_version(client, archive, restore);
  RETURN_IF_ERROR(choice);
  Result<RestoreResult> result = restore_version(database, archive, *choice, restore, options);
  if (result || result.error().code != ErrorCode::invalid_argument) return result;
  // Another part may have begun the restore meanwhile, with the version that was the newest at its own start.
  const Result<VersionChoice> begun = choose_version(client, archive, restore);
  const bool can_join = begun && begun->version != choice->version && begun->replaced_version == 0;
  return can_join ? restore_version(database, archive, *begun, restore, options) : result;
}

}  // namespace tillerkv
