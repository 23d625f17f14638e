#include "restore/lost_shard_restore.h"

#include <xxhash.h>

#include "client/feed/log_page.h"
#include "restore/later_commits.h"
#include "restore/mutation_overlay.h"
#include "restore/prefix_restore.h"
#include "runtime/blocking.h"

namespace tillerkv {
namespace {

proto::ImportJob::Kind get_refill_kind(bool is_exact) {
  return is_exact ? proto::ImportJob::EXACT_REFILL : proto::ImportJob::FORCED_REFILL;
}

struct RangePlan {
  RestoredRange restored;
  MutationOverlay overlay;  // The commits after the backup_version.
  RowLayout layout;
  Version live_version = 0;  // The rows have the records of the imports through this version.

  RangeReader create_reader(const ArchiveReader& archive) const {
    return std::bind_front(&MutationOverlay::read_rows, &overlay,
                           create_range_reader(archive, restored.result.backup_version));
  }
};

// A lost range rejects writes, so its rows at `live_version` are those at its loss.
Result<void> read_later_mutations(const client::RawClient& client, const ArchiveReader& archive, Version live_version,
                                  RangePlan& plan) {
  const KeyRange& range = plan.restored.range;
  std::vector<LogInterval>& missing_versions = plan.restored.missing_versions;
  const auto add_mutations = [&](std::string_view mutations) {
    visit_mutations(mutations, std::bind_front(&MutationOverlay::add_mutation, &plan.overlay));
  };
  // The log lacks the rows of an import. Unless the archive has them, the range keeps those that preceded it.
  const auto add_import = [&](Version version, std::string_view job_name, const proto::ImportJob& job) {
    // An exact refill recreates the rows that the earlier commits yield.
    if (job_name == get_lost_shard_job_name(/*is_exact=*/true)) return;
    const std::optional<Version> source_version =
        job.version() == version ? find_restored_version(job, archive) : std::nullopt;
    if (source_version) {
      plan.overlay.replace_range(get_job_range(job), create_range_reader(archive, *source_version));
    } else {
      missing_versions.push_back({version - 1, version});
    }
  };
  const auto add_archived_import = [&](const ArchivedCommit& commit) -> Result<void> {
    const Result<proto::ImportReply> imports =
        blocking::wait_for(query_imports(client, std::string(commit.annotation)));
    RETURN_IF_ERROR(imports);
    add_import(commit.version, commit.annotation, imports->job());
    return {};
  };
  const auto read_archive = [&](const LogInterval& versions) {
    return archive.read_commits(
        range, versions.after_version, versions.last_version, OutsideMutations::none,
        [&](const ArchivedCommit& commit) {
          add_mutations(commit.mutations);
          return Result<void>();
        },
        add_archived_import);
  };
  const auto read_live_log = [&](const LogInterval& versions) -> Result<Version> {
    Result<client::LogPage> page =
        blocking::wait_for(client::read_log_page(client, {range, versions.after_version, versions.last_version}));
    RETURN_IF_ERROR(page);
    for (const LogRecordPtr& record : page->records) {
      record->visit_entries([&](Version version, std::string_view mutations) {
        if (version <= versions.after_version) return;
        const proto::ImportJob* job = record->find_publication();
        job != nullptr ? add_import(version, job->name(), *job) : add_mutations(mutations);
      });
    }
    return page->version;
  };
  Result<std::vector<LogInterval>> gaps = read_later_commits(
      client, archive, {plan.restored.result.backup_version, live_version}, {read_archive, read_live_log});
  RETURN_IF_ERROR(gaps);
  // The leader could not log these records. Without them, the refill's own version would lack them.
  const Result<proto::ImportReply> imports = blocking::wait_for(query_imports(client));
  RETURN_IF_ERROR(imports);
  add_mutations(imports->published_part_mutations());
  missing_versions.insert(missing_versions.end(), gaps->begin(), gaps->end());
  std::ranges::sort(missing_versions, {}, &LogInterval::after_version);
  return {};
}

Result<void> check_missing_versions(const RestoredRange& restored, bool allows_gaps) {
  const bool has_system_rows = restored.range.end > kSystemKeyBegin;
  if (restored.missing_versions.empty() || (allows_gaps && !has_system_rows)) return {};
  return make_error(ErrorCode::invalid_argument,
                    "neither the backup nor the live log holds the writes of {} to the lost range {}. Nothing was "
                    "changed; {}",
                    describe_versions(restored.missing_versions), quote_range(restored.range),
                    has_system_rows ? "the range holds outcomes and sessions, so a commit could apply twice: do a full "
                                      "restore into a new cluster"
                                    : "to restore the range without them, add --force");
}

// With HistoryRelation::unknown, every later version counts as missing.
Result<HistoryRelation> check_backup_history(const client::RawClient& client, const ArchiveSummary& summary) {
  Result<HistoryRelation> relation = compare_backup(client, summary);
  if (!relation || *relation == HistoryRelation::own || *relation == HistoryRelation::unknown) return relation;
  return make_error(ErrorCode::invalid_argument, "backup {:016x} of {} is {}; to load its rows, use --prefix",
                    summary.backup_id, quote_key(summary.cluster_id), describe_relation(*relation));
}

Result<void> plan_range(const client::RawClient& client, const ArchiveReader& archive, bool allows_gaps,
                        const TransferOptions& options, RangePlan& plan) {
  const Version backup_version = plan.restored.result.backup_version;
  const Result<Version> live_version = blocking::wait_for(client.confirm_version());
  RETURN_IF_ERROR(live_version);
  plan.live_version = *live_version;
  const Result<HistoryRelation> relation = check_backup_history(client, archive.get_summary());
  RETURN_IF_ERROR(relation);
  if (*relation == HistoryRelation::own) {
    RETURN_IF_ERROR(read_later_mutations(client, archive, *live_version, plan));
  } else {
    plan.restored.missing_versions = {{backup_version, *live_version}};
  }
  RETURN_IF_ERROR(check_missing_versions(plan.restored, allows_gaps));
  Result<std::vector<ArchivePartition>> partitions = archive.list_partitions(plan.restored.range, backup_version);
  RETURN_IF_ERROR(partitions);
  Result<RowLayout> layout = scan_partitions(plan.create_reader(archive), *partitions, options);
  RETURN_IF_ERROR(layout);
  plan.layout = std::move(*layout);
  plan.restored.result.totals = plan.layout.sum_totals();
  return {};
}

// Equal for two plans with the same sorted runs. Their backup_versions may differ, since both replay to the loss.
std::uint64_t compute_fingerprint(const RangePlan& plan) {
  std::string input = describe_versions(plan.restored.missing_versions);
  append_string(input, plan.restored.range.begin);
  for (const RowLayout::Block& block : plan.layout.blocks) {
    append_string(input, block.range.end);
    append_fixed64(input, block.totals.byte_count);
  }
  return XXH3_64bits(input.data(), input.size());
}

Result<Version> import_range(const Database& database, const ArchiveReader& archive, const RangePlan& plan,
                             const TransferOptions& options) {
  const client::RawClient client(database, options.request_timeout);
  const KeyRange& range = plan.restored.range;
  const bool is_exact = plan.restored.missing_versions.empty();
  RETURN_IF_ERROR(
      abort_outdated_job(database, {.job_name = get_lost_shard_job_name(!is_exact)}, options.request_timeout));
  const ImportPlan import{.job_name = get_lost_shard_job_name(is_exact),
                          .replaces_rows = true,
                          .fingerprint = compute_fingerprint(plan),
                          .kind = get_refill_kind(is_exact),
                          .backup_version = plan.live_version};
  // Another command may have refilled the range, and clients may have written to it since.
  const auto check_range_is_lost = [&] -> Result<void> {
    Result<std::vector<KeyRange>> readable_ranges = blocking::wait_for(list_readable_ranges(client, range));
    RETURN_IF_ERROR(readable_ranges);
    if (readable_ranges->empty()) return {};
    return make_error(ErrorCode::invalid_argument, "the range {} is no longer lost",
                      quote_range(readable_ranges->front()));
  };
  return import_rows(database, import, plan.create_reader(archive), plan.layout, options, check_range_is_lost);
}

}  // namespace

std::string get_lost_shard_job_name(bool is_exact) { return derive_job_name(get_refill_kind(is_exact)); }

Result<std::string> find_lost_shard_job_name(const client::RawClient& client) {
  const Result<proto::ImportReply> exact =
      blocking::wait_for(query_imports(client, get_lost_shard_job_name(/*is_exact=*/true)));
  RETURN_IF_ERROR(exact);
  const Result<proto::ImportReply> other =
      blocking::wait_for(query_imports(client, get_lost_shard_job_name(/*is_exact=*/false)));
  RETURN_IF_ERROR(other);
  return get_lost_shard_job_name(exact->job().id() > other->job().id());
}

Result<std::vector<RestoredRange>> restore_lost_shards(const Database& database, const ArchiveReader& archive,
                                                       bool allows_gaps, const TransferOptions& options) {
  const client::RawClient client(database, options.request_timeout);
  // This query needs the admin role, unlike the import of a range without system rows.
  const Result<RestoreState> state = read_restore_state(client);
  RETURN_IF_ERROR(state);
  if (state->is_standby) {
    return make_error(ErrorCode::invalid_argument,
                      "this is a standby cluster, whose lost ranges only `restore --follow` refills");
  }
  const Result<proto::ImportReply> imports = blocking::wait_for(query_imports(client));
  RETURN_IF_ERROR(imports);
  RETURN_IF_ERROR(check_backup_history(client, archive.get_summary()));
  std::vector<RangePlan> plans;
  std::vector<KeyRange> lacked_ranges;
  RETURN_IF_ERROR(retry_without_missing_files(archive, [&] -> Result<void> {
    plans.clear();
    lacked_ranges.clear();
    for (const proto::KeyRange& range : imports->lost_ranges()) {
      const Result<std::vector<IntactRange>> parts = divide_by_intact_version(archive, {range.begin(), range.end()});
      RETURN_IF_ERROR(parts);
      for (const IntactRange& part : *parts) {
        if (!part.version) {
          lacked_ranges.push_back(part.range);
          continue;
        }
        plans.push_back({.restored = {.range = part.range, .result = {.backup_version = *part.version}}});
        RETURN_IF_ERROR(plan_range(client, archive, allows_gaps, options, plans.back()));
      }
    }
    return {};
  }));
  std::vector<RestoredRange> restored_ranges;
  for (const RangePlan& plan : plans) {
    const Result<Version> version = import_range(database, archive, plan, options);
    RETURN_IF_ERROR(version);
    restored_ranges.emplace_back(plan.restored).result.version = *version;
  }
  if (lacked_ranges.empty()) return restored_ranges;
  return make_error(ErrorCode::range_lost,
                    "no restorable version of backup {:016x} holds {} lost range(s), the first of which is {}; {} "
                    "other range(s) were restored",
                    archive.get_summary().backup_id, lacked_ranges.size(), quote_range(lacked_ranges.front()),
                    restored_ranges.size());
}

}  // namespace tillerkv
