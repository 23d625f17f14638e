#include "cli/launcher/local_cluster.h"

#include <fmt/ranges.h>

#include <filesystem>

#include "cli/admin/certificate_authority.h"
#include "cli/admin/diagnosis.h"
#include "cli/admin/initialization.h"
#include "cli/support/client_options.h"
#include "cli/support/process.h"
#include "runtime/memory_limit.h"
#include "table/shard/shard_options.h"

namespace tillerkv::cli {
namespace {

constexpr Duration kPollInterval = 50ms;
// How long a cluster that works with some servers waits for the others before it is declared ready.
constexpr Duration kDegradedStartDelay = 10s;

// See journal/read-path.md and journal/aging.md.
constexpr std::size_t kMaxRowCacheBytes = std::size_t{8} << 30;
constexpr std::size_t kMaxWriteBufferBytes = std::size_t{1} << 30;

// Divides the machine among `table_count` table servers, and leaves most of its memory to nodes and the page cache.
std::vector<std::string> get_table_resource_arguments(int table_count) {
  const std::int64_t memory_mib = read_memory_limit_bytes() >> 20;
  const int core_count = static_cast<int>(std::thread::hardware_concurrency());
  const auto get_share_mib = [&](int divisor, std::size_t max_bytes) {
    return std::clamp<std::int64_t>(memory_mib / divisor / table_count, 16, max_bytes >> 20);
  };
  return {
      // The default is for a disk that holds one log.
      "--log-retention-mib=256", fmt::format("--row-cache-mib={}", get_share_mib(8, kMaxRowCacheBytes)),
      fmt::format("--write-buffer-mib={}", get_share_mib(32, kMaxWriteBufferBytes)),
      fmt::format("--read-threads={}", std::clamp(core_count / 2 / table_count, 2, ShardOptions().read_thread_count))};
}

// The snapshot passes through the leader and a log quorum, and the read through a shard, without writing a row.
Result<void> probe_commit_path(const std::string& address) {
  RETURN_IF_ERROR(read_snapshot({.client = {{address}, 2s}}, [](const Snapshot& snapshot) -> Result<ExitCode> {
    RETURN_IF_ERROR(snapshot.get("").wait());
    return ExitCode::success;
  }));
  return {};
}

}  // namespace

LocalCluster::LocalCluster(const ClusterArguments& arguments, ClusterRecord record)
    : arguments_(arguments), record_(std::move(record)) {
  record_.zone_count = arguments.zone_count.value_or(record_.zone_count);
  auto get_next_address = [&, index = 0] mutable {
    const int port = arguments.ports.empty() ? arguments.base_port + index : arguments.ports.at(index);
    ++index;
    return fmt::format("127.0.0.1:{}", port);
  };
  while (std::ssize(node_addresses_) < arguments.node_count) node_addresses_.push_back(get_next_address());
  while (std::ssize(table_addresses_) < record_.table_count) table_addresses_.push_back(get_next_address());
  while (arguments.has_metrics && std::ssize(metrics_addresses_) < arguments.node_count + record_.table_count)
    metrics_addresses_.push_back(get_next_address());
}

Result<void> LocalCluster::start_cluster(Instant deadline) {
  ::unsetenv(kTlsDirectoryVariable);
  for (const auto& addresses : {node_addresses_, table_addresses_, metrics_addresses_}) {
    for (const std::string& address : addresses) {
      if (const auto host = create_listening_host({.listen_address = address}); !host) {
        return make_error(host.error().code, "{}; choose another --base-port", host.error().message);
      }
    }
  }
  RETURN_IF_ERROR(save_cluster_record(arguments_.directory, record_));
  if (arguments_.uses_tls) {
    RETURN_IF_ERROR(create_default_credentials(arguments_.get_tls_directory(), kDefaultValidityDays));
    ::setenv(kTlsDirectoryVariable, (arguments_.get_tls_directory() + "/admin").c_str(), 1);
  }
  for (int index = 0; index < record_.table_count; ++index) RETURN_IF_ERROR(start_server("table", index));
  if (!record_.is_initialized) RETURN_IF_ERROR(initialize_tables(deadline));
  if (is_terminating_) return {};
  for (int index = 0; index < arguments_.node_count; ++index) RETURN_IF_ERROR(start_server("node", index));
  RETURN_IF_ERROR(save_process_list(arguments_.directory, children_.get_children()));
  return wait_until_ready(deadline);
}

Result<void> LocalCluster::start_server(const std::string& role, int index) {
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
  if (record_.zone_count > 0) {
    child.zone = fmt::format("zone-{}", index % record_.zone_count);
    argv.insert(argv.end(), {"--zone", child.zone});
  }
  if (arguments_.uses_tls) argv.insert(argv.end(), {"--tls-dir", arguments_.get_tls_directory() + "/server"});
  if (arguments_.has_metrics) {
    child.metrics_address = metrics_addresses_[(is_table ? arguments_.node_count : 0) + index];
    argv.insert(argv.end(), {"--metrics-listen", child.metrics_address});
  }
  if (is_table) {
    child.data_directory = arguments_.directory + "/" + child.name;
    argv.insert(argv.end(), {"--name", child.name, "--data-dir", child.data_directory});
    std::ranges::copy(get_table_resource_arguments(record_.table_count), std::back_inserter(argv));
  }
  std::ranges::copy(is_table ? arguments_.table_arguments : arguments_.node_arguments, std::back_inserter(argv));
  return children_.start_child(std::move(child));
}

Result<void> LocalCluster::initialize_tables(Instant deadline) {
  for (; !is_terminating_; wait_for_next_poll()) {
    if (children_.count_running("table") < record_.table_count)
      return make_error(ErrorCode::io_error, "a table server failed to start");
    auto topology = initialize_cluster(record_.cluster_id, table_addresses_, arguments_.log_replica_count, 5s);
    if (topology) {
      record_.is_initialized = true;
      return save_cluster_record(arguments_.directory, record_);
    }
    const ErrorCode code = topology.error().code;
    const bool is_transient = code == ErrorCode::unavailable || code == ErrorCode::timeout;
    if (!is_transient || std::chrono::steady_clock::now() >= deadline) return std::unexpected(topology.error());
  }
  return {};
}

Result<void> LocalCluster::wait_until_ready(Instant deadline) {
  const Instant start_time = std::chrono::steady_clock::now();
  for (WaitReporter reporter; !is_terminating_; wait_for_next_poll()) {
    for (const std::string_view role : {"node", "table"}) {
      if (children_.count_running(role) == 0) return make_error(ErrorCode::io_error, "every {} failed to start", role);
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
    if (now >= deadline)
      return make_error(ErrorCode::timeout, "the cluster is not ready: {}", fmt::join(problems, "; "));
    reporter.report_problems(problems);
  }
  return {};
}

void LocalCluster::wait_for_next_poll() {
  is_terminating_ = wait_for_termination_signal(kPollInterval);
  for (const std::string& description : children_.reap_children()) print_diagnostic(description);
}

}  // namespace tillerkv::cli
