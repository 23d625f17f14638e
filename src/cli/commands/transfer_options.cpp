#include "cli/commands/transfer_options.h"

#include <fmt/chrono.h>

#include "archive/manifest.h"
#include "archive/timestamps.h"
#include "cli/support/text.h"
#include "common/keys.h"
#include "import/import.h"
#include "restore/row_import.h"

namespace tillerkv::cli {
namespace {

Json describe_backup_time(const ArchiveReader& archive, Version backup_version) {
  const ArchiveSummary summary = archive.get_summary();
  if (!summary.is_continuous) return fmt::format("{:%FT%TZ}", fmt::gmtime(summary.start_time_seconds));
  const Result<std::uint64_t> time_ms = archive.find_version_time(backup_version);
  return time_ms ? Json(format_time(*time_ms)) : Json();
}

}  // namespace

void add_transfer_options(CLI::App& command, TransferArguments& arguments) {
  add_client_options(command, arguments.client);
  command.add_option("--threads", arguments.thread_count, "Shards, files or blocks of lines to transfer in parallel")
      ->check(CLI::Range(1, 256));
  command.add_option("--max-mib-per-second", arguments.max_mib_per_second, "Rate limit; 0 is no limit");
}

TransferOptions get_transfer_options(const TransferArguments& arguments) {
  return {.thread_count = arguments.thread_count,
          .max_bytes_per_second = std::uint64_t{arguments.max_mib_per_second} << 20,
          .request_timeout = arguments.client.timeout,
          .report_progress = print_diagnostic};
}

Result<ExitCode> run_abort(const ClientArguments& client, const std::string& job_name, const KeyRange& range,
                           bool is_json) {
  Result<Database> database = connect_client(client);
  RETURN_IF_ERROR(database);
  Result<proto::ImportJob> job = abort_import(*database, job_name, range, client.timeout);
  RETURN_IF_ERROR(job);
  if (job->state() == proto::ImportJob::PUBLISHED) {
    return make_error(ErrorCode::invalid_argument, "import job {} cannot be aborted: it was published at version {}",
                      quote_key(job->name()), job->version());
  }
  print_result(is_json, {{"job", job->id() != 0 ? Json(job->name()) : Json()}},
               job->id() != 0 ? fmt::format("import job {} is aborted", quote_key(job->name()))
                              : "no such import job has reserved the prefix");
  return ExitCode::success;
}

Json describe_transfer(const ArchiveReader& archive, Version backup_version, const TransferTotals& totals,
                       Instant start_time, std::optional<std::vector<ArchivePartition>> partitions) {
  const ArchiveSummary summary = archive.get_summary();
  if (!partitions) {
    partitions =
        archive.list_partitions(get_whole_key_space(), backup_version).value_or(std::vector<ArchivePartition>());
  }
  Json lost_ranges = Json::array();
  for (const ArchivePartition& partition : list_lost_partitions(*partitions)) {
    const KeyRange& range = partition.range;
    print_diagnostic(fmt::format(
        "the backup lacks the rows in {}, which {}", quote_range(range),
        partition.is_uncopied_import ? "were imported, and which the writer had not copied" : "its cluster had lost"));
    lost_ranges.push_back({{"begin", encode_text(range.begin)}, {"end", encode_text(range.end)}});
  }
  return {{"backup_id", fmt::format("{:016x}", summary.backup_id)},
          {"backup_cluster_id", summary.cluster_id},
          {"backup_version", backup_version},
          {"backup_time", describe_backup_time(archive, backup_version)},
          {"lost_ranges", lost_ranges},
          {"rows", totals.row_count},
          {"bytes", totals.byte_count},
          {"fetched_bytes", archive.get_fetched_bytes()},
          {"stored_bytes", archive.get_stored_bytes()},
          {"seconds", to_seconds(std::chrono::steady_clock::now() - start_time)}};
}

void describe_coverage(const ArchiveCoverage& coverage, Json& json, std::string& text) {
  json["is_archived"] = coverage.is_archived;
  json["archives"] = Json::array();
  for (const std::uint64_t id : coverage.archive_ids) json["archives"].push_back(fmt::format("{:016x}", id));
  if (coverage.is_archived) return;
  text += coverage.archive_ids.empty() ? "\nthe rows are not archived, because no writer is archiving this cluster"
                                       : "\nthe rows are not in every archive, because a writer has stopped";
}

}  // namespace tillerkv::cli
