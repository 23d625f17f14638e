#include "cli/commands/continuous_backup_command.h"

#include <random>

#include "archive/timestamps.h"
#include "archive/writer/continuous_backup.h"
#include "cli/commands/metrics_endpoint.h"
#include "cli/support/process.h"
#include "monitoring/metric_writer.h"

namespace tillerkv::cli {
namespace {

constexpr Duration kPollInterval = 50ms;
constexpr Duration kReopenDelay = 1s;
constexpr Duration kLeaderProbeTimeout = 2s;
// After a signal, the command waits this long for the archive to reach the cluster's version.
constexpr Duration kShutdownTimeout = 10s;

// Returns the cluster's version. Fails with `cancelled` after a signal.
Result<Version> wait_for_leader(const Database& database, Duration timeout) {
  for (const Instant deadline = std::chrono::steady_clock::now() + timeout;;) {
    Result<Version> version = client::RawClient(database, kLeaderProbeTimeout).confirm_version().wait();
    if (version || version.error().code == ErrorCode::permission_denied || std::chrono::steady_clock::now() >= deadline)
      return version;
    if (wait_for_termination_signal(kPollInterval))
      return make_error(ErrorCode::cancelled, "{}", version.error().message);
  }
}

class ArchiveCommand {
 public:
  ArchiveCommand(Target& target, const ContinuousBackupArguments& arguments, bool is_json)
      : target_(target), arguments_(arguments), is_json_(is_json) {
    std::random_device random;
    identity_.writer_id = std::uniform_int_distribution<std::uint64_t>(1)(random);
    identity_.start_time_seconds = static_cast<std::int64_t>(get_unix_time_ms() / 1000);
  }

  // After a failed write, the content of the target is unknown, so the command starts again as it does after a crash.
  Result<void> run_until_signal() {
    while (true) {
      is_open_ = false;
      Result<void> result = run_writer();
      if (result || !identity_.is_resuming) return result;
      const Error& error = result.error();
      if ((error.code == ErrorCode::session_fenced && !is_open_) || error.code == ErrorCode::wrong_cluster ||
          error.code == ErrorCode::cancelled)
        return result;
      print_diagnostic(error.message + "; retrying");
      if (wait_for_termination_signal(kReopenDelay)) return result;
    }
  }

  // Thread-safe.
  HttpResponse handle_request(std::string_view path) const {
    if (path != "/metrics") return {404, "not found\n"};
    const auto get_age_seconds = [now_ms = get_unix_time_ms()](std::uint64_t time_ms) {
      return static_cast<double>(now_ms - std::min(now_ms, time_ms)) / 1000;
    };
    MetricWriter writer;
    writer.add_value("archive_lag_seconds",
                     "Age of the newest restorable state; without one, the time since the start.",
                     get_age_seconds(max_time_ms_));
    writer.add_value("archive_max_version", "The newest restorable version, or 0.", max_version_.load());
    if (gap_end_time_ms_ != 0) {
      writer.add_value("archive_gap_age_seconds", "Time since the end of the newest gap.",
                       get_age_seconds(gap_end_time_ms_));
    }
    return {200, writer.get_text()};
  }

 private:
  Result<void> open_archive(ArchiveWriter& writer, const BackupSource& source) {
    const client::RawClient client(source.databases.front(), arguments_.transfer.request_timeout);
    Result<Version> version = wait_for_leader(source.databases.front(), arguments_.transfer.request_timeout);
    RETURN_IF_ERROR(version);
    RETURN_IF_ERROR(check_backup_role(client, *version));
    const ClusterDescription cluster = source.describe_cluster();
    if (cluster.topology.shards().empty())
      return make_error(ErrorCode::unavailable, "no server has reported the cluster's ID");
    identity_.cluster_id = cluster.cluster_id;
    identity_.instance_id = get_instance_id(cluster.topology);
    RETURN_IF_ERROR(writer.open_archive(identity_, [&] { return client.confirm_version().wait(); }));
    identity_.is_resuming = is_open_ = true;
    return {};
  }

  Result<void> run_writer() {
    Result<BackupSource> source = arguments_.connect_source();
    RETURN_IF_ERROR(source);
    ArchiveWriter writer(target_, arguments_.policy);
    RETURN_IF_ERROR(open_archive(writer, *source));
    const std::uint64_t start_time_ms = get_unix_time_ms();
    const ContinuousBackup backup(*source, writer, arguments_.transfer);
    while (!wait_for_termination_signal(kPollInterval)) {
      RETURN_IF_ERROR(backup.get_result());
      update_status(writer);
      if (max_version_ != 0 && max_time_ms_ >= start_time_ms && !std::exchange(is_ready_, true)) print_status("ready");
    }
    const Instant deadline = std::chrono::steady_clock::now() + kShutdownTimeout;
    const Version version =
        client::RawClient(source->databases.front(), kShutdownTimeout).confirm_version().wait().value_or(0);
    for (update_status(writer); max_version_ < version && backup.get_result(); update_status(writer)) {
      if (std::chrono::steady_clock::now() >= deadline || wait_for_termination_signal(kPollInterval)) break;
    }
    print_status("stopped");
    return {};
  }

  void update_status(const ArchiveWriter& writer) {
    const std::vector<RestorableInterval> intervals = writer.inspect_manifest(&ArchiveManifest::list_intervals);
    if (intervals.size() > 1) gap_end_time_ms_ = intervals.back().min_time_ms;
    if (intervals.empty()) return;
    max_version_ = intervals.back().max_version;
    max_time_ms_ = intervals.back().max_time_ms;
  }

  void print_status(std::string_view state) const {
    print_result(is_json_, {{"state", state}, {"max_version", max_version_.load()}},
                 fmt::format("{}: the archive is restorable through version {}", state, max_version_.load()));
  }

  Target& target_;
  const ContinuousBackupArguments& arguments_;
  bool is_json_;
  WriterIdentity identity_;
  bool is_open_ = false;
  bool is_ready_ = false;
  std::atomic<Version> max_version_ = 0;
  std::atomic<std::uint64_t> max_time_ms_ = get_unix_time_ms();
  std::atomic<std::uint64_t> gap_end_time_ms_ = 0;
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
