#include <filesystem>
#include <fstream>

#include "checker/history/history_file.h"
#include "cli/chaos/chaos_report.h"
#include "cli/commands/commands.h"
#include "cli/support/options.h"
#include "cli/support/process.h"
#include "protocol/topology.h"

namespace tillerkv::cli {
namespace {

namespace fs = std::filesystem;

constexpr Duration kDefaultDuration = 30s;
constexpr Duration kStartTimeout = 60s;
constexpr Duration kProgressInterval = 10s;
constexpr Duration kMinOutage = 5ms;
// An action that is in progress for this long still does not reduce the rate.
constexpr Duration kActionDurationAllowance = 200ms;

struct RunArguments {
  LoadArguments load;
  ClusterArguments cluster{.node_count = 5, .table_count = 3, .base_port = 7200};
  std::string parent_directory;  // Empty: the temporary directory.
  std::vector<std::string> fault_kinds;
  std::uint64_t seed = 0;
  std::uint64_t failover_count = 0;
  Duration duration{};
};

struct RecordArguments {
  LoadArguments load;
  std::vector<std::string> node_addresses;
  std::string output_path;
  Duration duration = kDefaultDuration;
};

struct CheckArguments {
  std::vector<std::string> paths;
  Duration clock_uncertainty{};
  bool skips_availability = false;
};

std::uint32_t draw_random_number() { return std::random_device()() | 1; }

void add_load_options(CLI::App& command, LoadArguments& arguments) {
  checker::WorkloadOptions& workload = arguments.workload;
  workload = {.name = fmt::format("{:08x}", draw_random_number()),
              .player_count = 1000,
              .actions_per_second = 5000,
              .leaderless_snapshots_per_second = 500,
              .max_value_padding_bytes = 64};
  command.add_option("--rate", workload.actions_per_second, "Actions per second")->check(CLI::Range(100, 1'000'000));
  command.add_option("--players", workload.player_count, "Size of the key space; fewer players cause more conflicts")
      ->check(CLI::Range(1, 1 << 24));
  command.add_option("--threads", arguments.thread_count, "Client threads; by default one per 10,000 actions/s")
      ->check(CLI::Range(1, 256))
      ->default_str("");
}

Result<std::unique_ptr<RecordedLoad>> start_load(LoadArguments arguments,
                                                 const std::vector<std::string>& node_addresses,
                                                 const std::vector<std::string>& table_addresses) {
  checker::WorkloadOptions& workload = arguments.workload;
  const double concurrency = workload.actions_per_second * to_seconds(kActionDurationAllowance);
  workload.max_concurrency = static_cast<std::size_t>(std::clamp(concurrency, 64.0, 2000.0));
  return RecordedLoad::start_load(arguments, node_addresses, table_addresses);
}

Result<void> save_history(const checker::History& history, const std::string& path) {
  std::ofstream file(path, std::ios::binary);
  checker::write_history(history, file);
  file.close();
  if (!file) return make_error(ErrorCode::io_error, "cannot write {}: {}", path, describe_errno());
  return {};
}

Result<std::vector<std::string>> select_fault_kinds(const RunArguments& arguments) {
  std::vector<std::string> kinds = arguments.fault_kinds.empty() ? FaultInjector::list_kinds() : arguments.fault_kinds;
  if (arguments.cluster.table_count <= std::max(kShardReplicaCount, arguments.cluster.log_replica_count)) {
    for (const std::string_view kind : {"drain-table", "lose-table"}) {
      if (std::erase(kinds, kind) == 0 || arguments.fault_kinds.empty()) continue;
      return make_error(ErrorCode::invalid_argument, "{} needs a spare table server: raise --tables", kind);
    }
  }
  const auto causes_failover = [](const std::string& kind) { return kind.contains("leader"); };
  if (arguments.failover_count > 0 && std::ranges::none_of(kinds, causes_failover)) {
    return make_error(ErrorCode::invalid_argument, "--failovers needs a leader fault in --faults");
  }
  return kinds;
}

Result<void> inject_faults(const RunArguments& arguments, FaultInjector& injector) {
  const Instant start_time = std::chrono::steady_clock::now();
  Duration duration = arguments.duration;
  if (duration == Duration::zero()) duration = arguments.failover_count > 0 ? Duration::max() : kDefaultDuration;
  for (Duration progress_time = kProgressInterval; !wait_for_termination_signal(0s);) {
    const Duration elapsed = std::chrono::steady_clock::now() - start_time;
    if (elapsed >= duration) break;
    if (arguments.failover_count > 0 && injector.get_failover_count() >= arguments.failover_count) break;
    if (elapsed >= progress_time) {
      progress_time = elapsed + kProgressInterval;
      print_diagnostic(fmt::format("{} s: {} faults, {} failovers", elapsed / 1s, injector.get_faults().size(),
                                   injector.get_failover_count()));
    }
    RETURN_IF_ERROR(injector.inject_fault());
  }
  return {};
}

// The servers have stopped when it returns.
Result<void> record_local_run(const RunArguments& arguments, checker::History& history, ChaosResult& result) {
  Result<ClusterRecord> record = load_cluster_record(arguments.cluster.directory);
  RETURN_IF_ERROR(record);
  record->table_count = arguments.cluster.table_count;
  LocalCluster local_cluster(arguments.cluster, std::move(*record));
  RETURN_IF_ERROR(local_cluster.start_cluster(std::chrono::steady_clock::now() + kStartTimeout));
  if (local_cluster.is_terminating()) return make_error(ErrorCode::closed, "interrupted before the load started");
  auto load = start_load(arguments.load, local_cluster.get_node_addresses(), local_cluster.get_table_addresses());
  RETURN_IF_ERROR(load);
  ChaosCluster cluster(local_cluster, **load);
  FaultInjector injector(cluster,
                         {.kinds = arguments.fault_kinds,
                          .seed = arguments.seed,
                          .prefers_failovers = arguments.failover_count > 0,
                          .directory = arguments.cluster.directory},
                         history);
  const auto note_error = [&](const Result<void>& step) {
    if (!step) result.errors.push_back(step.error().message);
  };
  note_error(inject_faults(arguments, injector));
  note_error(cluster.resume_all_servers());
  if (result.errors.empty()) note_error(cluster.wait_for_redundancy());
  note_error((*load)->finish_load(history));
  note_error(cluster.sleep_for(0s));
  result.faults = injector.get_faults();
  result.details["failovers"] = injector.get_failover_count();
  result.details["completed_drains"] = injector.get_completed_drain_count();
  result.details["shards"] = cluster.collect_state().topology.shards_size();
  return {};
}

Result<ExitCode> run_chaos(RunArguments arguments, bool is_json) {
  prepare_process();
  Result<std::vector<std::string>> kinds = select_fault_kinds(arguments);
  RETURN_IF_ERROR(kinds);
  arguments.fault_kinds = std::move(*kinds);
  if (arguments.seed == 0) arguments.seed = draw_random_number();
  const fs::path parent =
      arguments.parent_directory.empty() ? fs::temp_directory_path() : fs::path(arguments.parent_directory);
  fs::create_directories(parent);
  std::string& directory = arguments.cluster.directory = fs::canonical(parent) / "tillerkv-chaos-XXXXXX";
  if (::mkdtemp(directory.data()) == nullptr) {
    return make_error(ErrorCode::io_error, "cannot create {}: {}", directory, describe_errno());
  }
  // The short retention makes garbage collection run within a short run.
  std::vector<std::string>& table_arguments = arguments.cluster.table_arguments;
  table_arguments.insert(table_arguments.begin(), {"--marker-dir", directory, "--version-retention", "20"});
  print_diagnostic(fmt::format("--seed {}; data and logs are in {}", arguments.seed, directory));

  checker::History history;
  ChaosResult result{.details = {{"seed", arguments.seed}}};
  if (const Result<void> run = record_local_run(arguments, history, result); !run) {
    // Without a server's log there is nothing to examine.
    if (!fs::exists(directory + "/table-0.log")) fs::remove_all(directory);
    return std::unexpected(run.error());
  }
  result.report = checker::check_history(history, {.checks_availability = true, .min_outage = kMinOutage.count()});
  if (result.has_passed()) {
    fs::remove_all(directory);
  } else {
    result.details["kept_directory"] = directory;
    if (const auto saved = save_history(history, directory + "/history"); !saved)
      print_diagnostic(saved.error().message);
  }
  return print_chaos_result(result, is_json);
}

Result<ExitCode> run_record(const RecordArguments& arguments, bool is_json) {
  prepare_process();
  const ClusterState state = collect_cluster_state(arguments.node_addresses, {}, 5s);
  if (state.cluster_id.empty()) return make_error(ErrorCode::unavailable, "no node in --addresses replied");
  if (fs::exists(arguments.output_path)) {
    return make_error(ErrorCode::invalid_argument, "--output {} exists", arguments.output_path);
  }
  checker::History history;
  // An unwritable path fails now, and not after the run.
  RETURN_IF_ERROR(save_history(history, arguments.output_path));
  std::vector<std::string> table_addresses;
  for (const auto& [name, table] : state.tables) {
    if (!table.address.empty()) table_addresses.push_back(table.address);
  }
  auto load = start_load(arguments.load, arguments.node_addresses, table_addresses);
  RETURN_IF_ERROR(load);
  wait_for_termination_signal(arguments.duration);
  const Result<void> finished = (*load)->finish_load(history);
  RETURN_IF_ERROR(save_history(history, arguments.output_path));
  RETURN_IF_ERROR(finished);
  const std::string& key_prefix = arguments.load.workload.key_prefix;
  print_result(is_json,
               {{"events", history.events.size()}, {"records", history.records.size()}, {"key_prefix", key_prefix}},
               fmt::format("recorded {} events and {} log records; the rows remain below {}", history.events.size(),
                           history.records.size(), key_prefix));
  return ExitCode::success;
}

Result<ExitCode> run_check(const CheckArguments& arguments, bool is_json) {
  checker::History history{.clock_uncertainty = arguments.clock_uncertainty.count()};
  for (const std::string& path : arguments.paths) {
    try {
      std::ifstream file(path, std::ios::binary);
      if (!file) return make_error(ErrorCode::io_error, "cannot open {}: {}", path, describe_errno());
      checker::merge_history(file, history);
    } catch (const std::runtime_error& error) {
      return make_error(ErrorCode::invalid_argument, "cannot read {}: {}", path, error.what());
    }
  }
  const checker::CheckOptions options{.checks_availability = !arguments.skips_availability,
                                      .min_outage = kMinOutage.count()};
  return print_chaos_result({.report = checker::check_history(history, options),
                             .details = {{"clock_uncertainty_ms", to_milliseconds(arguments.clock_uncertainty)}}},
                            is_json);
}

void add_record_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand("record", "Run the load against a running cluster and write its history");
  const auto arguments = std::make_shared<RecordArguments>();
  // It writes rows, so it has no default cluster.
  add_addresses_option(command, "--addresses", arguments->node_addresses, "Nodes")->required();
  command.add_option("--output", arguments->output_path, "The history file to create")->required();
  add_duration_option(command, "--duration", arguments->duration, 1s, "How long the load runs");
  add_load_options(command, arguments->load);
  const auto run_name = std::make_shared<std::string>(arguments->load.workload.name);
  add_identifier_option(command, "--run", *run_name,
                        "A name that was not used before, shared by the recorders of one run; by default random");
  set_action(command, [arguments, run_name](bool is_json) {
    arguments->load.workload.key_prefix = fmt::format("chaos/{}/", *run_name);
    return run_record(*arguments, is_json);
  });
}

void add_check_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand("check", "Merge the history files of one run and check the promises");
  const auto arguments = std::make_shared<CheckArguments>();
  command.add_option("files", arguments->paths, "History files")->required()->take_all()->default_str("");
  add_duration_option(command, "--clock-uncertainty-ms", arguments->clock_uncertainty, 1ms,
                      "The largest difference between the clocks of two recorders");
  command.add_flag("--skip-availability", arguments->skips_availability,
                   "Do not check P5, because the faults exceeded what the cluster tolerates");
  set_action(command, [arguments](bool is_json) { return run_check(*arguments, is_json); });
}

}  // namespace

void add_chaos_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("chaos", "Run a new local cluster under load and faults, and check its promises");
  const auto arguments = std::make_shared<RunArguments>();
  ClusterArguments& cluster = arguments->cluster;
  add_duration_option(command, "--duration", arguments->duration, 1s, "Stop after this long; 30 without --failovers")
      ->default_str("");
  add_positive_option(command, "--failovers", arguments->failover_count,
                      "Stop after this many leader failovers, and cause them in quick succession");
  add_positive_option(command, "--seed", arguments->seed, "Selects the faults; by default random");
  std::vector<std::string> kinds = FaultInjector::list_kinds();
  kinds.emplace_back("none");
  command.add_option("--faults", arguments->fault_kinds, "Kinds of fault, separated by commas; by default all")
      ->delimiter(',')
      ->take_all()
      ->check(CLI::IsMember(kinds))
      ->default_str("");
  add_load_options(command, arguments->load);
  command.add_option("--nodes", cluster.node_count, "Node count")->check(CLI::Range(2, 100));
  command.add_option("--tables", cluster.table_count, "Table server count; shards split and move with more than 3")
      ->check(CLI::Range(3, 100));
  command.add_option("--log-replicas", cluster.log_replica_count, "Table servers that hold the log; by default 3")
      ->check(CLI::IsMember({3, 5}))
      ->default_str("");
  command.add_option("--base-port", cluster.base_port, "The first port of the servers")->check(CLI::Range(1, 65'000));
  command.add_option("--data-dir", arguments->parent_directory,
                     "Where to create the directory of the run; by default the temporary directory");
  add_duration_option(command, "--lease-ms", cluster.lease_duration, 1ms, "Lease duration");
  command.add_flag("--tls", cluster.uses_tls, "Use TLS, with new certificates");
  command.add_option("--node-arg", cluster.node_arguments, "An argument for every node")->default_str("")->take_all();
  command.add_option("--table-arg", cluster.table_arguments, "An argument for every table server")
      ->default_str("")
      ->take_all();
  add_record_command(command);
  add_check_command(command);
  set_action(command, [arguments, &command](bool is_json) -> Result<ExitCode> {
    if (!command.get_subcommands().empty()) return ExitCode::success;
    return run_chaos(*arguments, is_json);
  });
}

}  // namespace tillerkv::cli
