
#include "archive/writer/one_time_backup.h"
#include "cli/admin/cluster_state.h"
#include "cli/admin/query_set.h"
#include "cli/commands/commands.h"
#include "cli/commands/continuous_backup_command.h"
#include "cli/commands/transfer_options.h"
#include "cli/support/local_path.h"
#include "cli/support/process.h"

namespace tillerkv::cli {
namespace {

constexpr Duration kStatusTimeout = 2s;
constexpr double kMaxRetentionDays = 36'500;

struct BackupArguments {
  TransferArguments transfer;
  std::string location;
  bool is_continuous = false;
  bool allows_new_archive = false;
  std::optional<double> retention_days;
  std::string metrics_address;
};

// An empty `cluster_id` becomes that of the first node that answers. All connections then reach only that cluster.
Result<BackupSource> connect_source(const TransferArguments& arguments, std::string& cluster_id) {
  BackupSource source;
  for (auto addresses = arguments.client.node_addresses; std::ssize(source.databases) < arguments.thread_count;) {
    Result<Database> database = connect(fmt::format("{}", fmt::join(addresses, ",")), {.cluster_id = cluster_id});
    RETURN_IF_ERROR(database);
    if (source.databases.empty()) {
      const Result<ClusterHistory> history = confirm_history({*database, arguments.client.timeout}).wait();
      RETURN_IF_ERROR(history);
      cluster_id = history->cluster_id;
    }
    source.databases.push_back(*database);
    std::ranges::rotate(addresses, addresses.begin() + 1);
  }
  source.fetch_topology = [cluster_id, addresses = arguments.client.node_addresses] {
    QuerySet queries(cluster_id, kStatusTimeout);
    return collect_cluster_state(queries, {.node_addresses = addresses}).topology;
  };
  return source;
}

Result<ExitCode> run_one_time_backup(const std::shared_ptr<Target>& target, const TransferArguments& arguments,
                                     bool is_json) {
  const Instant start_time = std::chrono::steady_clock::now();
  std::string cluster_id;
  Result<BackupSource> source = connect_source(arguments, cluster_id);
  RETURN_IF_ERROR(source);
  const std::string& path = target->get_location();
  Result<Descriptor> lock = is_s3_location(path) ? Result<Descriptor>() : lock_directory(path);
  RETURN_IF_ERROR(lock);
  Result<TransferTotals> totals = write_one_time_backup(*source, *target, get_transfer_options(arguments));
  RETURN_IF_ERROR(totals);
  auto reader = ArchiveReader::open_archive(target);
  RETURN_IF_ERROR(reader);
  const ArchiveSummary summary = (*reader)->get_summary();
  const Version version = summary.log_intervals.back().last_version;
  print_result(is_json, describe_transfer(**reader, version, *totals, start_time),
               fmt::format("wrote backup {:016x} at version {}: {} rows, {} bytes", summary.backup_id, version,
                           totals->row_count, totals->byte_count));
  return ExitCode::success;
}

Result<ExitCode> run_backup(const BackupArguments& arguments, bool is_json) {
  Result<std::shared_ptr<Target>> target = open_target(arguments.location);
  RETURN_IF_ERROR(target);
  if (!arguments.is_continuous) return run_one_time_backup(*target, arguments.transfer, is_json);
  const double days = arguments.retention_days.value_or(0);
  if (arguments.retention_days && (std::isnan(days) || days <= 0 || days > kMaxRetentionDays)) {
    return make_error(ErrorCode::invalid_argument, "--retention-days {} must be above 0 and at most {}", days,
                      kMaxRetentionDays);
  }
  std::string cluster_id;
  return run_continuous_backup(**target,
                               {.policy = {.retention_ms = static_cast<std::uint64_t>(std::ceil(days * 24h / 1ms))},
                                .allows_new_archive = arguments.allows_new_archive,
                                .metrics_address = arguments.metrics_address,
                                .transfer = get_transfer_options(arguments.transfer),
                                .connect_source = [&] { return connect_source(arguments.transfer, cluster_id); }},
                               is_json);
}

}  // namespace

void add_backup_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("backup", "Write a snapshot of a running cluster, or archive all its commits");
  const auto arguments = std::make_shared<BackupArguments>();
  command.add_option("target", arguments->location, "A directory or s3://BUCKET/PREFIX")
      ->required()
      ->check(check_target_location);
  add_transfer_options(command, arguments->transfer);
  CLI::Option* continuous =
      command.add_flag("--continuous", arguments->is_continuous, "Start or resume an archive, and run until stopped");
  command
      .add_option("--retention-days", arguments->retention_days,
                  "Remove older versions; by default the archive's previous value, or 30")
      ->needs(continuous);
  command
      .add_flag("--new-archive", arguments->allows_new_archive,
                "Begin an archive in an empty target although the cluster has had one there")
      ->needs(continuous);
  command
      .add_option("--metrics-listen", arguments->metrics_address,
                  "Serve /metrics over plain HTTP; HOST is 127.0.0.1 if omitted")
      ->type_name("[HOST:]PORT")
      ->needs(continuous);
  set_action(command, [arguments](bool is_json) { return run_backup(*arguments, is_json); });
}

}  // namespace tillerkv::cli
