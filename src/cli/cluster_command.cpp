#include <fmt/ranges.h>

#include <filesystem>

#include "cli/client_options.h"
#include "cli/cluster_directory.h"
#include "cli/commands.h"
#include "cli/diagnosis.h"
#include "cli/initialization.h"
#include "cli/process.h"
#include "store/store_options.h"
#include "table/rows/rocks_row_store.h"
#include "table/shard/shard_options.h"

namespace tillerkv::cli {
namespace {

constexpr Duration kPollInterval = 50ms;
constexpr Duration kReportInterval = 5s;
// How long a cluster that works with some servers waits for the others before it is declared ready.
constexpr Duration kDegradedStartDelay = 10s;

struct ClusterArguments {
  int node_count = 3;
  int table_count = 0;  // 0: as in the last run.
  int log_replica_count = 0;
  int base_port = 7100;
  std::string directory = "data";
  Duration lease_duration = StoreOptions().lease_duration;
  std::vector<std::string> node_arguments;
  std::vector<std::string> table_arguments;
};

// Divides the machine among `table_count` table servers, and leaves most of its memory to nodes and the page cache.
std::vector<std::string> get_table_resource_arguments(int table_count) {
  const std::int64_t memory_mib = ::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE) >> 20;
  const int core_count = static_cast<int>(std::thread::hardware_concurrency());
  const RocksRowStoreOptions defaults;
  const auto get_share_mib = [&](int divisor, std::size_t default_bytes) {
    return std::clamp<std::int64_t>(memory_mib / divisor / table_count, 16, default_bytes >> 20);
  };
  return {
      fmt::format("--row-cache-mib={}", get_share_mib(8, defaults.cache_bytes)),
      fmt::format("--write-buffer-mib={}", get_share_mib(32, defaults.write_buffer_bytes)),
      fmt::format("--read-threads={}", std::clamp(core_count / 2 / table_count, 2, ShardOptions().read_thread_count))};
}

class LocalCluster {
 public:
  LocalCluster(const ClusterArguments& arguments, ClusterRecord record)
      : arguments_(arguments), record_(std::move(record)) {
    int port = arguments.base_port;
    while (std::ssize(node_addresses_) < arguments.node_count)
      node_addresses_.push_back(fmt::format("127.0.0.1:{}", port++));
    while (std::ssize(table_addresses_) < record_.table_count)
      table_addresses_.push_back(fmt::format("127.0.0.1:{}", port++));
  }

  // Returns after SIGINT or SIGTERM, or if the cluster cannot start.
  Result<void> run_cluster(bool is_json) {
    for (const auto& addresses : {node_addresses_, table_addresses_}) {
      for (const std::string& address : addresses) {
        if (const auto host = create_listening_host(address); !host) {
          return make_error(host.error().code, "{}; choose another --base-port", host.error().message);
        }
      }
    }
    RETURN_IF_ERROR(save_cluster_record(arguments_.directory, record_));
    for (int index = 0; index < record_.table_count; ++index) RETURN_IF_ERROR(start_server("table", index));
    if (!record_.is_initialized) RETURN_IF_ERROR(initialize_tables());
    if (is_terminating_) return {};
    for (int index = 0; index < arguments_.node_count; ++index) RETURN_IF_ERROR(start_server("node", index));
    RETURN_IF_ERROR(save_process_list(arguments_.directory, children_.get_children()));
    RETURN_IF_ERROR(wait_until_ready());
    if (is_terminating_) return {};

    const std::string addresses = fmt::format("{}", fmt::join(node_addresses_, ","));
    print_result(is_json, {{"state", "ready"}, {"addresses", addresses}, {"data_dir", arguments_.directory}},
                 fmt::format("ready: --addresses {} ({} table servers, data in {})", addresses, record_.table_count,
                             arguments_.directory));
    while (!is_terminating_) wait_for_next_poll();
    return {};
  }

 private:
  Result<void> start_server(const std::string& role, int index) {
    const bool is_table = role == "table";
    ChildProcess child{.role = role,
                       .name = fmt::format("{}-{}", role, index),
                       .address = (is_table ? table_addresses_ : node_addresses_)[index]};
    child.log_path = fmt::format("{}/{}.log", arguments_.directory, child.name);
    std::vector<std::string>& argv = child.arguments;
    argv = {std::filesystem::read_symlink("/proc/self/exe"),
            role,
            "--listen",
            child.address,
            "--cluster-id",
            record_.cluster_id,
            "--tables",
            fmt::format("{}", fmt::join(table_addresses_, ",")),
            "--lease-ms",
            std::to_string(to_milliseconds(arguments_.lease_duration))};
    if (is_table) {
      child.data_directory = arguments_.directory + "/" + child.name;
      argv.insert(argv.end(), {"--name", child.name, "--data-dir", child.data_directory});
      std::ranges::copy(get_table_resource_arguments(record_.table_count), std::back_inserter(argv));
    }
    std::ranges::copy(is_table ? arguments_.table_arguments : arguments_.node_arguments, std::back_inserter(argv));
    return children_.start_child(std::move(child));
  }

  Result<void> initialize_tables() {
    for (; !is_terminating_; wait_for_next_poll()) {
      if (children_.count_running("table") < record_.table_count)
        return make_error(ErrorCode::io_error, "a table server failed to start");
      auto topology = initialize_cluster(record_.cluster_id, table_addresses_, arguments_.log_replica_count, 5s);
      if (topology) {
        record_.is_initialized = true;
        return save_cluster_record(arguments_.directory, record_);
      }
      const ErrorCode code = topology.error().code;
      if (code != ErrorCode::unavailable && code != ErrorCode::timeout) return std::unexpected(topology.error());
    }
    return {};
  }

  // Does not time out: an operator may have to act on the problems that it prints.
  Result<void> wait_until_ready() {
    const Instant start_time = std::chrono::steady_clock::now();
    for (Instant report_time = start_time + kReportInterval; !is_terminating_; wait_for_next_poll()) {
      for (const std::string_view role : {"node", "table"}) {
        if (children_.count_running(role) == 0)
          return make_error(ErrorCode::io_error, "every {} failed to start", role);
      }
      const ClusterState state = collect_cluster_state(node_addresses_, table_addresses_, 1s);
      std::vector<std::string> problems = list_problems(state);
      const Instant now = std::chrono::steady_clock::now();
      if (const auto leader = find_leader(state);
          leader && (problems.empty() || now >= start_time + kDegradedStartDelay)) {
        const Result<void> result = probe_commit_path(*leader);
        if (result) return {};
        problems.push_back(result.error().message);
      }
      if (now < report_time) continue;
      report_time = now + kReportInterval;
      for (const std::string& problem : problems) print_diagnostic("waiting: " + problem);
    }
    return {};
  }

  // The snapshot passes through the leader and a log quorum, and the read through a shard, without writing a row.
  static Result<void> probe_commit_path(const std::string& address) {
    RETURN_IF_ERROR(read_snapshot({.client = {{address}, 2s}}, [](const Snapshot& snapshot) -> Result<ExitCode> {
      RETURN_IF_ERROR(snapshot.get("").wait());
      return ExitCode::success;
    }));
    return {};
  }

  void wait_for_next_poll() {
    is_terminating_ = wait_for_termination_signal(kPollInterval);
    for (const std::string& description : children_.reap_children()) print_diagnostic(description);
  }

  const ClusterArguments& arguments_;
  ClusterRecord record_;
  std::vector<std::string> node_addresses_;
  std::vector<std::string> table_addresses_;
  ChildProcesses children_;
  bool is_terminating_ = false;
};

Result<ExitCode> run_cluster(ClusterArguments arguments, bool is_json) {
  prepare_process();
  arguments.directory = std::filesystem::weakly_canonical(std::filesystem::absolute(arguments.directory));
  Result<Descriptor> lock = lock_directory(arguments.directory);
  RETURN_IF_ERROR(lock);
  Result<ClusterRecord> record = load_cluster_record(arguments.directory);
  RETURN_IF_ERROR(record);
  if (arguments.table_count != 0) {
    if (record->is_initialized && arguments.table_count < record->table_count) {
      print_diagnostic(fmt::format("--tables {} omits servers of the last run, which had {}", arguments.table_count,
                                   record->table_count));
    }
    record->table_count = arguments.table_count;
  }
  if (const int last_port = arguments.base_port + arguments.node_count + record->table_count - 1;
      last_port > UINT16_MAX) {
    return make_error(ErrorCode::invalid_argument, "--base-port {} needs ports through {}", arguments.base_port,
                      last_port);
  }
  RETURN_IF_ERROR(LocalCluster(arguments, std::move(*record)).run_cluster(is_json));
  return ExitCode::success;
}

}  // namespace

void add_cluster_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("cluster", "Run a whole cluster on this machine, one process per server");
  const auto arguments = std::make_shared<ClusterArguments>();
  command.add_option("--nodes", arguments->node_count, "Node count")->check(CLI::Range(1, 1000));
  command.add_option("--tables", arguments->table_count, "Table server count; by default 3, or as in the last run")
      ->check(CLI::Range(1, 1000))
      ->default_str("");
  add_log_replicas_option(command, arguments->log_replica_count);
  command.add_option("--data-dir", arguments->directory, "Directory for data and logs; existing data is reused");
  command.add_option("--base-port", arguments->base_port, "Node i listens on this port + i; the table servers follow")
      ->check(CLI::Range(1, UINT16_MAX));
  add_duration_option(command, "--lease-ms", arguments->lease_duration, 1ms, "Lease duration");
  command.add_option("--node-arg", arguments->node_arguments, "An argument for every node, as --node-arg=--verbose")
      ->default_str("")
      ->take_all();
  command.add_option("--table-arg", arguments->table_arguments, "An argument for every table server")
      ->default_str("")
      ->take_all();
  set_action(command, [arguments](bool is_json) { return run_cluster(*arguments, is_json); });
}

}  // namespace tillerkv::cli
