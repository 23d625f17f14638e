#include <fmt/ranges.h>

#include <filesystem>
#include <fstream>
#include <set>

#include "checker/history/history_file.h"
#include "cli/chaos/chaos_run.h"
#include "cli/commands/commands.h"
#include "cli/support/options.h"
#include "cli/support/process.h"
#include "common/keys.h"
#include "protocol/topology.h"

namespace tillerkv::cli {
namespace {

namespace fs = std::filesystem;

struct RecordArguments {
  LoadArguments load;
  std::vector<std::string> node_addresses;
  std::vector<std::string> observed_tables;  // Names, or only "none". Empty: all.
  std::string output_path;
  Duration duration = kDefaultChaosDuration;
};

struct CheckArguments {
  std::vector<std::string> paths;
  Duration clock_uncertainty{};
  Duration min_conflict_history{checker::kDefaultMinConflictHistory};
  std::vector<std::pair<double, double>> downtimes;  // Unix times in seconds.
  bool skips_availability = false;
};

std::uint32_t draw_random_number() { return std::random_device()() | 1; }

void add_load_options(CLI::App& command, LoadArguments& arguments) {
  checker::WorkloadOptions& workload = arguments.workload;
  workload = {.name = fmt::format("{:08x}", draw_random_number()),
              .player_count = 1000,
              .actions_per_second = 5000,
              .actor_percent = 2,
              .watch_percent = 1,
              .imports_per_second = 1,
              .leaderless_snapshots_per_second = 500,
              .max_value_padding_bytes = 64};
  command.add_option("--rate", workload.actions_per_second, "Actions per second")->check(CLI::Range(100, 1'000'000));
  command.add_option("--players", workload.player_count, "Size of the key space; fewer players cause more conflicts")
      ->check(CLI::Range(1, 1 << 24));
  command
      .add_option("--actor-percent", workload.actor_percent,
                  "Share of the actions that run an actor in cached sessions, with about 20 calls")
      ->check(CLI::Range(0, 100));
  command
      .add_option("--import-rate", workload.imports_per_second,
                  "Imports per second and client thread; they must reach the table servers")
      ->check(CLI::Range(0, 100));
  command.add_option("--threads", arguments.thread_count, "Client threads; by default one per 10,000 actions/s")
      ->check(CLI::Range(1, 256))
      ->default_str("");
}

Result<std::vector<std::string>> select_observed_addresses(const ClusterState& state,
                                                           const std::vector<std::string>& names) {
  if (names == std::vector<std::string>{"none"}) return {};
  std::vector<std::string> known_names;
  std::vector<std::string> addresses;
  for (const auto& [name, table] : state.tables) {
    if (table.address.empty()) continue;
    known_names.push_back(name);
    if (names.empty() || contains_name(names, name)) addresses.push_back(table.address);
  }
  for (const std::string& name : names) {
    if (contains_name(known_names, name)) continue;
    return make_error(ErrorCode::invalid_argument,
                      "--observe-tables {} is not a table server with a known address; expected none, or some of {}",
                      quote_key(name), fmt::join(known_names, ","));
  }
  return addresses;
}

Result<ExitCode> run_record(const RecordArguments& arguments, bool is_json) {
  prepare_process();
  const ClusterState state = collect_cluster_state(arguments.node_addresses, {}, 5s);
  if (state.cluster_id.empty()) return make_error(ErrorCode::unavailable, "no node in --addresses replied");
  const Result<std::vector<std::string>> table_addresses = select_observed_addresses(state, arguments.observed_tables);
  RETURN_IF_ERROR(table_addresses);
  if (fs::exists(arguments.output_path)) {
    return make_error(ErrorCode::invalid_argument, "--output {} exists", arguments.output_path);
  }
  checker::History history;
  // An unwritable path fails now, and not after the run.
  RETURN_IF_ERROR(save_history(history, arguments.output_path));
  auto load = RecordedLoad::start_load(arguments.load, arguments.node_addresses, *table_addresses);
  RETURN_IF_ERROR(load);
  wait_for_termination_signal(arguments.duration);
  const Result<void> finished = (*load)->finish_load(history);
  if (!finished) history.errors.push_back(finished.error().message);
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
  for (const auto& [begin, end] : arguments.downtimes) {
    if (!(begin < end))
      return make_error(ErrorCode::invalid_argument, "--downtime {} {} does not end after it begins", begin, end);
    history.events.push_back({.kind = checker::EventKind::excess_fault,
                              .invocation = static_cast<checker::Time>(begin * 1e9),
                              .completion = static_cast<checker::Time>(end * 1e9),
                              .label = "downtime"});
  }
  for (const std::string& path : arguments.paths) {
    try {
      std::ifstream file(path, std::ios::binary);
      if (!file) return make_error(ErrorCode::io_error, "cannot open {}: {}", path, describe_errno());
      const std::size_t event_count = history.events.size();
      checker::merge_history(file, history);
      if (history.events.size() == event_count)
        history.errors.push_back(path + " holds no event: its recorder did not finish");
    } catch (const std::runtime_error& error) {
      return make_error(ErrorCode::invalid_argument, "cannot read {}: {}", path, error.what());
    }
  }
  const checker::CheckOptions options{.checks_availability = !arguments.skips_availability,
                                      .min_outage = kMinOutage.count(),
                                      .min_conflict_history = arguments.min_conflict_history.count()};
  std::set<std::string> observed_tables;
  for (const checker::CommittedRecord& record : history.records) observed_tables.insert(record.replica);
  return print_chaos_result({.report = checker::check_history(history, options),
                             .errors = history.errors,
                             .details = {{"clock_uncertainty_ms", to_milliseconds(arguments.clock_uncertainty)},
                                         {"observed_tables", observed_tables}},
                             .skips_availability = arguments.skips_availability},
                            is_json);
}

void add_record_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand("record", "Run the load against a running cluster and write its history");
  const auto arguments = std::make_shared<RecordArguments>();
  // It writes rows, so it has no default cluster.
  add_addresses_option(command, "--addresses", arguments->node_addresses, "Nodes")->required();
  command.add_option("--output", arguments->output_path, "The history file to create")->required();
  add_duration_option(command, "--duration", arguments->duration, 1s, "How long the load runs");
  command
      .add_option(
          "--observe-tables", arguments->observed_tables,
          "Names of the table servers whose logs are recorded for P3, separated by commas, or none; by default all")
      ->delimiter(',')
      ->take_all()
      ->default_str("");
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
  add_duration_option(command, "--min-conflict-history", arguments->min_conflict_history, 1s,
                      "The time that the nodes' --conflict-retention and --conflict-memory-mib cover at least");
  command
      .add_option("--downtime", arguments->downtimes,
                  "Two Unix times between which P5 does not apply, as in a power loss of all servers; repeatable")
      ->check(CLI::Range(0.0, 4e9))
      ->allow_extra_args(false)
      ->take_all()
      ->default_str("");
  command.add_flag("--skip-availability", arguments->skips_availability,
                   "Do not check P5, because the faults exceeded what the cluster tolerates");
  set_action(command, [arguments](bool is_json) { return run_check(*arguments, is_json); });
}

}  // namespace

void add_chaos_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("chaos", "Run a new local cluster under load and faults, and check its promises");
  const auto arguments = std::make_shared<LocalRunArguments>();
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
  command.add_option("--zones", cluster.zone_count, "Zone count, which the zone faults need; by default none")
      ->check(CLI::Range(3, 100))
      ->default_str("");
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
    prepare_process();
    if (arguments->seed == 0) arguments->seed = draw_random_number();
    const Result<ChaosResult> result = run_local_chaos(*arguments);
    RETURN_IF_ERROR(result);
    return print_chaos_result(*result, is_json);
  });
}

}  // namespace tillerkv::cli
