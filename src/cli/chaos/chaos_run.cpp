#include "cli/chaos/chaos_run.h"

#include <filesystem>

#include "cli/support/process.h"
#include "protocol/topology.h"

namespace tillerkv::cli {
namespace {

namespace fs = std::filesystem;

constexpr Duration kStartTimeout = 60s;
constexpr Duration kProgressInterval = 10s;
constexpr std::size_t kEngineGroupCount = 4;
constexpr std::size_t kActorSetCount = 1;

Result<std::vector<std::string>> select_fault_kinds(const LocalRunArguments& arguments) {
  std::vector<std::string> kinds = arguments.fault_kinds.empty() ? FaultInjector::list_kinds() : arguments.fault_kinds;
  if (arguments.cluster.table_count <= std::max(kShardReplicaCount, arguments.cluster.log_replica_count)) {
    for (const std::string_view kind : {"drain-table", "lose-table"}) {
      if (std::erase(kinds, kind) == 0 || arguments.fault_kinds.empty()) continue;
      return make_error(ErrorCode::invalid_argument, "{} needs a spare table server: raise --tables", kind);
    }
  }
  const int zone_count = arguments.cluster.zone_count.value_or(0);
  const auto is_zone_fault = [](const std::string& kind) { return kind.ends_with("-zone"); };
  if (zone_count == 0 && std::erase_if(kinds, is_zone_fault) > 0 && !arguments.fault_kinds.empty()) {
    return make_error(ErrorCode::invalid_argument, "a zone fault in --faults needs --zones");
  }
  const auto causes_failover = [](const std::string& kind) { return kind.contains("leader"); };
  if (arguments.failover_count > 0 && std::ranges::none_of(kinds, causes_failover)) {
    return make_error(ErrorCode::invalid_argument, "--failovers needs a leader fault in --faults");
  }
  return kinds;
}

Result<void> inject_faults(const LocalRunArguments& arguments, FaultInjector& injector) {
  const Instant start_time = std::chrono::steady_clock::now();
  Duration duration = arguments.duration;
  if (duration == Duration::zero()) duration = arguments.failover_count > 0 ? Duration::max() : kDefaultChaosDuration;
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
Result<void> record_local_run(const LocalRunArguments& arguments, checker::History& history, ChaosResult& result) {
  Result<ClusterRecord> record = load_cluster_record(arguments.cluster.directory);
  RETURN_IF_ERROR(record);
  record->table_count = arguments.cluster.table_count;
  LocalCluster local_cluster(arguments.cluster, std::move(*record));
  RETURN_IF_ERROR(local_cluster.start_cluster(std::chrono::steady_clock::now() + kStartTimeout));
  if (local_cluster.is_terminating()) return make_error(ErrorCode::closed, "interrupted before the load started");
  auto load =
      RecordedLoad::start_load(arguments.load, local_cluster.get_node_addresses(), local_cluster.get_table_addresses());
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
  if (result.errors.empty()) note_error(cluster.scrub_replicas());
  note_error((*load)->finish_load(history));
  note_error(cluster.sleep_for(0s));
  result.faults = injector.get_faults();
  result.details["failovers"] = injector.get_failover_count();
  result.details["completed_drains"] = injector.get_completed_drain_count();
  result.details["shards"] = cluster.collect_state().topology.shards_size();
  return {};
}

}  // namespace

Result<ChaosResult> run_local_chaos(LocalRunArguments arguments) {
  Result<std::vector<std::string>> kinds = select_fault_kinds(arguments);
  RETURN_IF_ERROR(kinds);
  arguments.fault_kinds = std::move(*kinds);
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
  // `chaos record` opens no owner lease, because the engines of its cluster would adopt the actors of ended ones.
  arguments.load.workload.engine_group_count = kEngineGroupCount;
  arguments.load.workload.actor_set_count = kActorSetCount;
  print_diagnostic(fmt::format("--seed {}; data and logs are in {}", arguments.seed, directory));

  checker::History history;
  ChaosResult result{.details = {{"seed", arguments.seed}}};
  if (const Result<void> run = record_local_run(arguments, history, result); !run) {
    // Without a server's log there is nothing to examine.
    if (!fs::exists(directory + "/table-0.log")) fs::remove_all(directory);
    return std::unexpected(run.error());
  }
  print_diagnostic(fmt::format("checking {} events", history.events.size()));
  unblock_termination_signals();
  const Instant check_start_time = std::chrono::steady_clock::now();
  // A --node-arg can shorten the conflict history, also through a configuration file.
  const checker::Time min_conflict_history =
      arguments.cluster.node_arguments.empty() ? checker::kDefaultMinConflictHistory : 0;
  result.report = checker::check_history(
      history,
      {.checks_availability = true, .min_outage = kMinOutage.count(), .min_conflict_history = min_conflict_history});
  result.details["check_ms"] = to_milliseconds(std::chrono::steady_clock::now() - check_start_time);
  if (result.has_passed()) {
    fs::remove_all(directory);
  } else {
    result.details["kept_directory"] = directory;
    history.errors = result.errors;
    if (const auto saved = save_history(history, directory + "/history"); !saved)
      print_diagnostic(saved.error().message);
  }
  return result;
}

}  // namespace tillerkv::cli
