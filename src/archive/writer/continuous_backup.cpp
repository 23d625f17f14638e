#include "archive/writer/continuous_backup.h"

#include <xxhash.h>

#include <filesystem>

#include "import/archive_wait.h"
#include "runtime/blocking.h"

namespace tillerkv {
namespace {

// With the time to write a file, this bounds the commits that are lost with the whole cluster.
constexpr Duration kFlushInterval = 500ms;
constexpr Duration kPollInterval = 100ms;
constexpr Duration kReportInterval = 250ms;
// A writer whose target hangs archives no commit, so it stops reporting, and imports do not wait for it. Unlike a
// duration, this count excludes a pause of the process.
constexpr std::int64_t kMaxReportsPerFlush = 20s / kReportInterval;
constexpr Duration kFullBufferDelay = 5ms;
constexpr Duration kRetryDelay = 1s;
// No later version is restorable while the writer waits for a version that no replica may hold.
constexpr Duration kImportReadTimeout = 10s;
// The writer reads every file this often in each retention period.
constexpr double kScrubsPerRetention = 4;

// Planning holds the manifest's lock for a time that grows with the retention period.
Duration choose_planning_interval(const ArchivePolicy& policy) {
  return std::clamp<Duration>(std::chrono::milliseconds(policy.retention_ms / 1000), kFlushInterval, 30s);
}

// A replica that lacks a version answers `unavailable` until the request times out.
bool is_version_unreadable(const Error& error) {
  return error.code == ErrorCode::transaction_too_old || error.code == ErrorCode::unavailable ||
         error.code == ErrorCode::timeout;
}

std::vector<proto::ArchiveGap> list_open_gaps(const ArchiveManifest& manifest) {
  std::vector<proto::ArchiveGap> gaps;
  for (const proto::ArchiveGap& gap : manifest.get_state().gaps()) {
    if (gap.end_version() == 0) gaps.push_back(gap);
  }
  return gaps;
}

}  // namespace

std::uint64_t compute_location_hash(const Target& target) {
  std::filesystem::path path = target.get_location();
  std::error_code error;
  // A symbolic link is not resolved, since it may lie on the volume that is unmounted.
  if (!is_s3_location(target.get_location())) path = std::filesystem::absolute(path, error);
  const std::string text = (path / "").lexically_normal();
  return XXH3_64bits(text.data(), text.size());
}

Result<bool> has_known_archive(const client::RawClient& client, const Target& target) {
  // Unlike a plain query, a report does not advance the version of an idle cluster.
  proto::ArchiveReport report;
  report.set_is_one_time(true);
  const Result<proto::ImportReply> reply = send_archive_report(client, report);
  RETURN_IF_ERROR(reply);
  return std::ranges::count(reply->archive_location_hashes(), compute_location_hash(target)) > 0;
}

ContinuousBackup::ContinuousBackup(BackupSource source, ArchiveWriter& writer, TransferOptions options)
    : source_(std::move(source)),
      writer_(writer),
      policy_(writer.get_policy()),
      archive_id_(writer.inspect_manifest(&ArchiveManifest::get_header).backup_id()),
      writer_id_(writer.inspect_manifest(&ArchiveManifest::get_state).writer_id()),
      options_(std::move(options)),
      client_(source_.databases.front(), options_.request_timeout),
      receiver_(source_.databases.front(), options_, writer),
      staged_row_copier_(source_.databases.back(), options_, writer) {
  start_task("read the log", kFullBufferDelay, [this] { return receiver_.receive_page(); });
  start_task("confirm the cluster's version", kPollInterval, [this]() -> Result<bool> {
    RETURN_IF_ERROR(receiver_.sample_version());
    return false;
  });
  start_task("write the log", kFlushInterval, [this] { return flush_log(); });
  start_task("report to the leader", kReportInterval, [this] { return report_to_leader(); });
  start_task("copy the staged rows of an import", kPollInterval, [this]() -> Result<bool> {
    RETURN_IF_ERROR(staged_row_copier_.run_step());
    return false;
  });
  start_task("copy missing rows", kPollInterval, [this] {
    Result<bool> result = copy_gap_rows();
    set_copy_error(result ? "" : result.error().message);
    return result;
  });
  start_task("copy stale rows", choose_planning_interval(policy_), [this] { return copy_stale_rows(); });
  start_task("merge or remove files", kFlushInterval, [this] { return maintain_files(); });
}

ContinuousBackup::~ContinuousBackup() {
  stop_tasks({.code = ErrorCode::closed});
  staged_row_copier_.close_copier();
  for (const Database& database : source_.databases) database.close();
}

Result<void> ContinuousBackup::get_result() const {
  const std::lock_guard lock(mutex_);
  return result_;
}

std::optional<ArchiveProgress> ContinuousBackup::get_progress() const {
  const std::lock_guard lock(mutex_);
  if (!reported_version_ || !progress_) return std::nullopt;
  ArchiveProgress progress = *progress_;
  progress.reported_version = *reported_version_;
  return progress;
}

void ContinuousBackup::stop_tasks(const Error& error) {
  const std::lock_guard lock(mutex_);
  if (result_) result_ = std::unexpected(error);
  stop_source_.request_stop();
}

void ContinuousBackup::start_task(std::string_view action, Duration interval, std::function<Result<bool>()> run_step) {
  threads_.push_back(blocking::start_thread([this, action, interval, run_step = std::move(run_step)] {
    while (get_result()) {
      Instant next_time = blocking::get_time() + interval;
      const Result<bool> has_more_work = run_step();
      if (has_more_work && *has_more_work) continue;
      if (!has_more_work) {
        if (has_more_work.error().code == ErrorCode::wrong_cluster) stop_tasks(has_more_work.error());
        if (get_result())
          options_.report_progress(fmt::format("cannot {}: {}; retrying", action, has_more_work.error().message));
        next_time = blocking::get_time() + std::max(interval, kRetryDelay);
      }
      blocking::sleep_until(next_time, stop_source_.get_token());
    }
  }));
}

Result<bool> ContinuousBackup::flush_log() {
  Result<std::optional<LogInterval>> skipped = receiver_.flush_buffer();
  if (!skipped) stop_tasks(skipped.error());
  RETURN_IF_ERROR(skipped);
  reports_since_flush_ = 0;
  if (const std::optional<LogInterval>& versions = *skipped) {
    options_.report_progress(fmt::format(
        "the archive has a gap: the cluster's log no longer holds versions {} to {}; copying all rows again",
        versions->after_version + 1, versions->last_version));
  }
  pin_imports();
  if (has_checked_files_) update_progress();
  return receiver_.needs_flush();
}

void ContinuousBackup::update_progress() {
  const std::vector<RestorableInterval> intervals = writer_.inspect_manifest(&ArchiveManifest::list_intervals);
  ArchiveProgress progress{.max_version = intervals.empty() ? 0 : intervals.back().max_version,
                           .cluster_version = writer_.get_history_guard().get_point().version,
                           .gap_end_time_ms = intervals.size() > 1 ? intervals.back().min_time_ms : 0};
  progress.completion_time = receiver_.take_completion_time(progress.max_version);
  const std::lock_guard lock(mutex_);
  if (!progress.completion_time && progress_) progress.completion_time = progress_->completion_time;
  progress_ = progress;
}

Result<bool> ContinuousBackup::report_to_leader() {
  if (++reports_since_flush_ > kMaxReportsPerFlush) return false;
  const Result<ClusterHistory> history = writer_.get_history_guard().confirm_history(client_);
  RETURN_IF_ERROR(history);
  proto::ArchiveReport report;
  report.set_archive_id(archive_id_);
  report.set_writer_id(writer_id_);
  report.set_location_hash(compute_location_hash(writer_.get_target()));
  report.set_cluster_version(history->version);
  staged_row_copier_.describe_copies(report);
  std::unique_lock lock(mutex_);
  report.set_max_version(progress_ ? progress_->max_version : 0);
  report.set_copy_error(copy_error_);
  report.set_is_pinning(is_pinning_);
  lock.unlock();
  const Result<proto::ImportReply> reply = send_archive_report(client_, report);
  RETURN_IF_ERROR(reply);
  staged_row_copier_.set_awaited_jobs(*reply);
  lock.lock();
  reported_version_ = report.max_version();
  return false;
}

void ContinuousBackup::set_copy_error(std::string message) {
  const std::lock_guard lock(mutex_);
  copy_error_ = std::move(message);
}

Result<bool> ContinuousBackup::maintain_files() {
  if (const Instant now = blocking::get_time(); now >= next_planning_time_) {
    const Result<std::vector<std::string>> missing_names = writer_.mark_missing_files();
    RETURN_IF_ERROR(missing_names);
    has_checked_files_ = true;
    for (const std::string& name : *missing_names) {
      options_.report_progress(fmt::format("the archive has a gap: its file {} is missing", name));
    }
    next_planning_time_ = now + choose_planning_interval(policy_);
    RETURN_IF_ERROR(writer_.expire_files(blocking::get_unix_time_ms()));
    RETURN_IF_ERROR(writer_.create_reserve());
    add_scrub_budget(now);
  }
  if (may_have_orphans_) RETURN_IF_ERROR(writer_.remove_orphaned_files());
  may_have_orphans_ = false;
  const Result<bool> has_merged = writer_.merge_log();
  return has_merged && !*has_merged ? scrub_next_file() : has_merged;
}

void ContinuousBackup::add_scrub_budget(Instant now) {
  double stored_bytes = 0;
  for (const BackupFilePtr& file : writer_.inspect_manifest(&ArchiveManifest::list_files)) {
    stored_bytes += static_cast<double>(file->file_bytes());
  }
  const double pass_seconds = static_cast<double>(policy_.retention_ms) / 1000 / kScrubsPerRetention;
  const double elapsed_seconds = to_seconds(now - std::exchange(scrub_time_, now).value_or(now));
  scrub_budget_bytes_ = std::min(stored_bytes, scrub_budget_bytes_ + stored_bytes * elapsed_seconds / pass_seconds);
}

Result<bool> ContinuousBackup::scrub_next_file() {
  if (scrub_budget_bytes_ <= 0) return false;
  const Result<BackupFilePtr> file = writer_.scrub_file();
  RETURN_IF_ERROR(file);
  if (!*file) return false;
  scrub_budget_bytes_ -= static_cast<double>(std::max<std::uint64_t>((*file)->file_bytes(), 1));
  if ((*file)->is_damaged()) {
    options_.report_progress(fmt::format("the archive has a gap: its file {} is damaged", get_file_name(**file)));
  }
  return true;
}

// A pin also keeps all later versions.
void ContinuousBackup::pin_imports() {
  const std::vector<proto::ArchiveGap> gaps = writer_.inspect_manifest(list_open_gaps);
  const auto oldest = std::ranges::find_if(gaps, is_import_gap);
  import_pin_ = oldest == gaps.end() ? nullptr : std::make_unique<VersionPin>(client_, oldest->copy_version());
  is_pinning_ = import_pin_ != nullptr;
}

Result<bool> ContinuousBackup::copy_gap_rows() {
  const std::vector<proto::ArchiveGap> gaps = writer_.inspect_manifest(list_open_gaps);
  if (gaps.empty()) return false;
  const proto::ArchiveGap& gap = gaps.front();
  TransferOptions options = options_;
  const bool is_import = is_import_gap(gap);
  if (is_import) options.request_timeout = std::min(options.request_timeout, kImportReadTimeout);
  const auto copy_missing_rows = [&](std::optional<Version> version) {
    const std::vector<KeyRange> ranges = writer_.inspect_manifest([&](const ArchiveManifest& manifest) {
      return list_missing_ranges(manifest, gap, version.value_or(UINT64_MAX));
    });
    return copy_rows(source_, writer_.get_history_guard(), ranges, version, options,
                     [this](proto::BackupFile file, std::string_view rows) {
                       Result<void> result = writer_.add_row_file(std::move(file), rows);
                       if (result) set_copy_error("");
                       return result;
                     });
  };
  Result<void> result = copy_missing_rows(is_import ? std::optional(gap.copy_version()) : std::nullopt);
  const auto is_unreadable = [&] { return !result && is_import && is_version_unreadable(result.error()); };
  if (is_unreadable()) {
    // An outage gives the same errors, so only a failure after a successful read of the same rows is final.
    RETURN_IF_ERROR(copy_missing_rows(std::nullopt));
    result = copy_missing_rows(gap.copy_version());
  }
  if (is_unreadable()) {
    options_.report_progress(fmt::format("the archive has a gap: cannot read the rows that version {} imported: {}",
                                         gap.copy_version(), result.error().message));
  } else {
    RETURN_IF_ERROR(result);
  }
  RETURN_IF_ERROR(writer_.publish_row_files(result ? 0 : gap.copy_version()));
  return true;
}

Result<bool> ContinuousBackup::copy_stale_rows() {
  const std::vector<KeyRange> ranges = writer_.inspect_manifest([&](const ArchiveManifest& manifest) {
    return list_open_gaps(manifest).empty() ? list_stale_ranges(manifest, policy_) : std::vector<KeyRange>();
  });
  if (ranges.empty()) return false;
  // Nothing waits for this copy, so one thread spares the cluster.
  const TransferOptions options{1, options_.max_bytes_per_second, options_.request_timeout};
  RETURN_IF_ERROR(copy_rows(source_, writer_.get_history_guard(), ranges, std::nullopt, options,
                            [&](proto::BackupFile file, std::string_view rows) {
                              // The older files of a lost shard are its only copy.
                              return file.is_lost() ? Result<void>() : writer_.add_row_file(std::move(file), rows);
                            }));
  RETURN_IF_ERROR(writer_.publish_row_files());
  return false;
}

}  // namespace tillerkv
