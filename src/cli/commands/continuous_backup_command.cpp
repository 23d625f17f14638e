#include "cli/commands/continuous_backup_command.h"

#include <future>
#include <random>

#include "archive/timestamps.h"
#include "archive/writer/continuous_backup.h"
#include "cli/commands/metrics_endpoint.h"
#include "cli/support/process.h"
#include "client/error_classes.h"
#include "monitoring/metric_writer.h"

namespace tillerkv::cli {
namespace {

constexpr Duration kPollInterval = 50ms;
constexpr Duration kReopenDelay = 1s;
// After a signal, the command waits this long for the archive to reach the cluster's version.
constexpr Duration kShutdownTimeout = 10s;

// The writer runs on a thread of its own, so that no request to the cluster or the target delays a signal or a metric.
class ArchiveCommand {
 public:
  ArchiveCommand(Target& target, const ContinuousBackupArguments& arguments, bool is_json)
      : target_(target), arguments_(arguments), is_json_(is_json) {
    std::random_device random;
    identity_.writer_id = std::uniform_int_distribution<std::uint64_t>(1)(random);
    identity_.start_time_seconds = static_cast<std::int64_t>(blocking::get_unix_time_ms() / 1000);
  }

  Result<void> run_until_signal() {
    std::future<Result<void>> writer = std::async(std::launch::async, [this] { return run_writers(); });
    const auto has_writer_ended = [&] { return writer.wait_for(0s) == std::future_status::ready; };
    for (bool is_ready = false; !wait_for_termination_signal(kPollInterval);) {
      if (has_writer_ended()) return writer.get();
      if (!is_ready && is_complete_through(start_time_)) {
        is_ready = true;
        print_status("ready");
      }
    }
    const Instant signal_time = std::chrono::steady_clock::now();
    std::optional<Version> final_version;
    while (has_opened_archive_ && !has_writer_ended() && !wait_for_termination_signal(kPollInterval) &&
           std::chrono::steady_clock::now() < signal_time + kShutdownTimeout) {
      if (!final_version && is_complete_through(signal_time)) final_version = get_progress().max_version;
      // An import that waits for this writer learns of the copy only from the leader.
      if (final_version && get_progress().reported_version >= *final_version) is_stopping_ = true;
    }
    Result<void> result = is_stopping_ || !has_writer_ended() ? report_stop(signal_time) : writer.get();
    if (!writer.valid() || has_writer_ended()) return result;
    // A blocked request cannot be interrupted, and the archive survives the end of its writer at any point.
    const ExitCode exit_code = result ? ExitCode::success : report_error(result.error(), is_json_, "");
    std::ignore = std::fflush(stdout);
    std::_Exit(static_cast<int>(exit_code));
  }

  // Thread-safe.
  HttpResponse handle_request(std::string_view path) const {
    if (path != "/metrics") return {404, "not found\n"};
    const ArchiveProgress progress = get_progress();
    MetricWriter writer;
    writer.add_value("archive_lag_seconds",
                     "Age of the newest restorable state; without one, the time since the start.",
                     to_seconds(std::chrono::steady_clock::now() - progress.completion_time.value_or(start_time_)));
    writer.add_value("archive_max_version", "The newest restorable version, or 0.", progress.max_version);
    if (progress.gap_end_time_ms != 0) {
      writer.add_value("archive_gap_age_seconds", "Time since the end of the newest gap.",
                       to_seconds(measure_age(progress.gap_end_time_ms)));
    }
    return {200, writer.get_text()};
  }

 private:
  static Duration measure_age(std::uint64_t time_ms) {
    const std::uint64_t now_ms = blocking::get_unix_time_ms();
    return std::chrono::milliseconds(now_ms - std::min(now_ms, time_ms));
  }

  // After a failed write, the content of the target is unknown, so the command starts again as it does after a crash.
  Result<void> run_writers() {
    while (!is_stopping_) {
      ArchiveWriter writer(target_, arguments_.policy);
      const Result<BackupSource> source = open_archive(writer);
      const Result<void> result = source ? run_tasks(*source, writer) : std::unexpected(source.error());
      if (result) break;
      const ErrorCode code = result.error().code;
      // Only the manifest that open_archive loads shows whether another writer has caused a failed write.
      if (code == ErrorCode::wrong_cluster || (code == ErrorCode::session_fenced && !source)) return result;
      if (!has_opened_archive_ && !client::is_refusal(code)) return result;
      print_diagnostic(result.error().message + "; retrying");
      std::this_thread::sleep_for(kReopenDelay);
    }
    return {};
  }

  Result<BackupSource> open_archive(ArchiveWriter& writer) {
    Result<BackupSource> source = arguments_.connect_source();
    RETURN_IF_ERROR(source);
    const client::RawClient client(source->databases.front(), arguments_.transfer.request_timeout);
    const Result<Version> version = client.confirm_version().wait();
    RETURN_IF_ERROR(version);
    RETURN_IF_ERROR(check_backup_role(client, *version));
    const Result<bool> is_known = has_known_archive(client, target_);
    RETURN_IF_ERROR(is_known);
    identity_.expects_archive = *is_known && !arguments_.allows_new_archive;
    RETURN_IF_ERROR(writer.open_archive(identity_, [&] { return confirm_history(client).wait(); }));
    identity_.is_resuming = true;
    // Only the stored time tells how far an earlier writer was behind.
    const std::vector<RestorableInterval> intervals = writer.inspect_manifest(&ArchiveManifest::list_intervals);
    if (!has_opened_archive_.exchange(true) && !intervals.empty()) {
      const Instant time = std::chrono::steady_clock::now() - measure_age(intervals.back().max_time_ms);
      set_progress({intervals.back().max_version, std::min(time, start_time_ - 1ms), *version});
    }
    return source;
  }

  Result<void> run_tasks(const BackupSource& source, ArchiveWriter& writer) {
    const ContinuousBackup backup(source, writer, arguments_.transfer);
    for (; !is_stopping_; std::this_thread::sleep_for(kPollInterval)) {
      if (const std::optional<ArchiveProgress> progress = backup.get_progress()) set_progress(*progress);
      RETURN_IF_ERROR(backup.get_result());
    }
    return {};
  }

  ArchiveProgress get_progress() const {
    const std::lock_guard lock(mutex_);
    return progress_;
  }

  void set_progress(ArchiveProgress progress) {
    const std::lock_guard lock(mutex_);
    if (!progress.completion_time) progress.completion_time = progress_.completion_time;
    progress_ = progress;
  }

  bool is_complete_through(Instant time) const { return get_progress().completion_time >= time; }

  Result<void> report_stop(Instant signal_time) const {
    if (!has_opened_archive_) return make_error(ErrorCode::cancelled, "the writer has not opened the archive");
    if (is_complete_through(signal_time)) {
      print_status("stopped");
      return {};
    }
    const ArchiveProgress progress = get_progress();
    return make_error(ErrorCode::unavailable,
                      "the writer has stopped, and the archive may lack acknowledged commits: it is restorable through "
                      "version {}, and the cluster was last seen at version {}",
                      progress.max_version, progress.cluster_version);
  }

  void print_status(std::string_view state) const {
    const Version version = get_progress().max_version;
    print_result(is_json_, {{"state", state}, {"max_version", version}},
                 fmt::format("{}: the archive is restorable through version {}", state, version));
  }

  Target& target_;
  const ContinuousBackupArguments& arguments_;
  bool is_json_;
  Instant start_time_ = std::chrono::steady_clock::now();
  WriterIdentity identity_;
  std::atomic<bool> has_opened_archive_ = false;
  std::atomic<bool> is_stopping_ = false;
  mutable std::mutex mutex_;
  ArchiveProgress progress_;
};

}  // namespace

Result<ExitCode> run_continuous_backup(Target& target, const ContinuousBackupArguments& arguments, bool is_json) {
  prepare_process();
  ArchiveCommand command(target, arguments, is_json);
  Result<std::unique_ptr<HttpServer>> server;
  if (!arguments.metrics_address.empty()) {
    server =
        HttpServer::start_server(MetricsEndpoint::get_listen_address(arguments.metrics_address), /*tick_interval=*/1h,
                                 {std::bind_front(&ArchiveCommand::handle_request, &command), [] {}});
  }
  RETURN_IF_ERROR(server);
  RETURN_IF_ERROR(command.run_until_signal());
  return ExitCode::success;
}

}  // namespace tillerkv::cli
