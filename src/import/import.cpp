#include "import/import.h"

#include "import/version_advance.h"
#include "runtime/blocking.h"

namespace tillerkv {
namespace {

Result<RowTotals> stage_part(PartImporter& importer, const ImportSource& source, const TransferOptions& options) {
  Transfer transfer(options, "staged", source.expected_bytes);
  std::mutex mutex;
  RowTotals part_totals;
  RETURN_IF_ERROR(source.produce_sorted_runs(transfer, [&](std::uint64_t run_number, std::string rows) -> Result<void> {
    Future<RowTotals> staged = importer.stage_sorted_run(run_number, rows);
    const std::size_t byte_count = std::exchange(rows, {}).size();
    Result<RowTotals> totals = blocking::wait_for(staged);
    RETURN_IF_ERROR(totals);
    RETURN_IF_ERROR(transfer.add_progress({totals->row_count, byte_count}));
    const std::lock_guard lock(mutex);
    part_totals += *totals;
    return {};
  }));
  return part_totals;
}

Result<ImportResult> complete_part(PartImporter& importer, Result<PartImporter::Status> status,
                                   const ImportSource& source, const TransferOptions& options) {
  // A part that is staged already sends only the files that its servers have lost.
  if (status->version == 0 && !status->are_all_parts_staged) {
    Result<RowTotals> totals = stage_part(importer, source, options);
    RETURN_IF_ERROR(totals);
    status = blocking::wait_for(importer.finish_part(*totals));
    RETURN_IF_ERROR(status);
  }
  const std::uint64_t row_count = status->staged_totals.value_or(RowTotals()).row_count;
  if (status->version != 0 || !status->are_all_parts_staged) return ImportResult{row_count, status->version};
  Result<Version> version = blocking::wait_for(importer.publish_job(options.report_progress));
  if (!version && version.error().code == ErrorCode::range_lost) {
    options.report_progress(version.error().message + "; sending the missing files of this part");
    RETURN_IF_ERROR(stage_part(importer, source, options));
    version = blocking::wait_for(importer.publish_job(options.report_progress));
  }
  RETURN_IF_ERROR(version);
  return ImportResult{row_count, *version};
}

Result<ImportResult> run_importer(PartImporter& importer, const ImportSource& source, const TransferOptions& options) {
  Result<PartImporter::Status> status = blocking::wait_for(importer.begin_part());
  RETURN_IF_ERROR(status);
  if (status->version != 0) {
    options.report_progress(
        fmt::format("this input was published at version {} already; nothing changes", status->version));
  }
  Result<ImportResult> result = complete_part(importer, status, source, options);
  if (result || result.error().code == ErrorCode::aborted) return result;
  Error& error = result.error();
  if (error.code == ErrorCode::invalid_argument) {
    const Result<proto::ImportJob> job = blocking::wait_for(importer.abort_job(error.message));
    if (job && job->state() == proto::ImportJob::ABORTED)
      return make_error(error.code, "{}; nothing was imported", error.message);
  }
  return make_error(error.code,
                    "{}; the range may stay reserved until you repeat the command{}, or end the job with --abort",
                    error.message, error.code == ErrorCode::range_lost ? " for every part" : "");
}

}  // namespace

Result<ImportResult> import_part(const Database& database, const ImportPlan& plan, const ImportSource& source,
                                 const TransferOptions& options) {
  const client::RawClient client(database, options.request_timeout);
  const Result<proto::ImportReply> imports = blocking::wait_for(query_imports(client));
  RETURN_IF_ERROR(imports);
  if (!imports->records_published_parts()) {
    return make_error(ErrorCode::invalid_argument,
                      "the cluster runs an earlier release below cluster version 4; use the commands of that release");
  }
  if (plan.source_version != 0) RETURN_IF_ERROR(advance_version(client, plan.source_version));
  PartImporter importer(database, plan, options.request_timeout);
  Result<ImportResult> result = run_importer(importer, source, options);
  std::ignore = blocking::wait_for(importer.close_importer());
  return result;
}

Result<proto::ImportJob> abort_import(const Database& database, const std::string& job_name, const KeyRange& range,
                                      Duration timeout) {
  if (range == KeyRange()) {
    const Result<proto::ImportReply> imports = blocking::wait_for(query_imports({database, timeout}, job_name));
    RETURN_IF_ERROR(imports);
    return imports->has_job() ? abort_import(database, job_name, get_job_range(imports->job()), timeout)
                              : imports->job();
  }
  PartImporter importer(database, {.job_name = job_name, .range = range, .kind = proto::ImportJob::UNTYPED}, timeout);
  Result<proto::ImportJob> job = blocking::wait_for(importer.abort_job("an operator has ended it with --abort"));
  std::ignore = blocking::wait_for(importer.close_importer());
  return job;
}

}  // namespace tillerkv
