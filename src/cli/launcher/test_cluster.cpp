#include "cli/launcher/test_cluster.h"

#include <fmt/ranges.h>
#include <netinet/in.h>
#include <poll.h>

#include <csignal>
#include <filesystem>

#include "cli/admin/diagnosis.h"
#include "cli/launcher/local_cluster.h"
#include "cli/support/process.h"

namespace tillerkv::cli {
namespace {

constexpr Duration kReadyTimeout = 60s;

// Ports that the kernel assigns to no other socket. A server with SO_REUSEADDR can still listen on them.
struct PortReservation {
  std::vector<int> ports;
  std::vector<Descriptor> sockets;
};

// The ports are not consecutive, because outgoing connections in TIME_WAIT can hold every even ephemeral port.
Result<PortReservation> reserve_ports(int port_count) {
  PortReservation reservation;
  while (std::ssize(reservation.ports) < port_count) {
    Descriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof(address);
    const int is_enabled = 1;
    // The option follows the bind, which therefore avoids the ports of other reservations.
    if (::bind(socket.get_number(), reinterpret_cast<sockaddr*>(&address), size) != 0 ||
        ::getsockname(socket.get_number(), reinterpret_cast<sockaddr*>(&address), &size) != 0 ||
        ::setsockopt(socket.get_number(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled)) != 0) {
      return make_error(ErrorCode::io_error, "cannot reserve {} ports: {}", port_count, describe_errno());
    }
    reservation.ports.push_back(ntohs(address.sin_port));
    reservation.sockets.push_back(std::move(socket));
  }
  return reservation;
}

// Restarts the nodes that have exited, and kills the leader. Returns its address once it has exited.
Result<std::string> kill_leader(LocalCluster& cluster) {
  ChildProcesses& processes = cluster.get_processes();
  const std::vector<ChildProcess>& children = processes.get_children();
  for (std::size_t index = 0; index < children.size(); ++index) {
    if (children[index].role == "node" && !children[index].is_running) RETURN_IF_ERROR(processes.restart_child(index));
  }
  const Instant deadline = std::chrono::steady_clock::now() + kReadyTimeout;
  for (; !cluster.is_terminating() && std::chrono::steady_clock::now() < deadline; cluster.wait_for_next_poll()) {
    const auto leader =
        find_leader(collect_cluster_state(cluster.get_node_addresses(), cluster.get_table_addresses(), 1s));
    const auto child = std::ranges::find(children, leader.value_or(""), &ChildProcess::address);
    if (child == children.end() || !child->is_running) continue;
    ::kill(child->pid, SIGKILL);
    for (; child->is_running; processes.reap_children()) ::usleep(1000);
    return child->address;
  }
  return make_error(ErrorCode::no_leader, "the cluster has no leader");
}

Result<ExitCode> serve_cluster(const std::string& directory) {
  Result<ClusterRecord> record = load_cluster_record(directory);
  RETURN_IF_ERROR(record);
  ClusterArguments arguments{.directory = directory, .table_arguments = {"--marker-dir", directory}};
  Result<PortReservation> reservation = reserve_ports(arguments.node_count + record->table_count);
  RETURN_IF_ERROR(reservation);
  arguments.ports = reservation->ports;
  LocalCluster cluster(arguments, std::move(*record));
  RETURN_IF_ERROR(cluster.start_cluster(std::chrono::steady_clock::now() + kReadyTimeout));
  if (cluster.is_terminating()) return ExitCode::success;
  print_result(
      true, {{"addresses", fmt::format("{}", fmt::join(cluster.get_node_addresses(), ","))}, {"data_dir", directory}},
      "");
  for (pollfd input{.fd = STDIN_FILENO, .events = POLLIN}; !cluster.is_terminating(); cluster.wait_for_next_poll()) {
    if (::poll(&input, 1, 0) <= 0) continue;
    char byte = 0;
    if (::read(STDIN_FILENO, &byte, 1) <= 0) break;
    if (byte != '\n') continue;
    Result<std::string> address = kill_leader(cluster);
    RETURN_IF_ERROR(address);
    RETURN_IF_ERROR(save_process_list(directory, cluster.get_processes().get_children()));
    print_result(true, {{"killed", *address}}, "");
  }
  return ExitCode::success;
}

}  // namespace

Result<ExitCode> run_test_cluster() {
  prepare_process();
  std::error_code error;
  std::string directory = std::filesystem::temp_directory_path(error) / "tillerkv-XXXXXX";
  if (error || ::mkdtemp(directory.data()) == nullptr) {
    return make_error(ErrorCode::io_error, "cannot create a directory in TMPDIR: {}",
                      error ? error.message() : describe_errno());
  }
  Result<ExitCode> result = serve_cluster(directory);
  std::filesystem::remove_all(directory, error);
  return result;
}

}  // namespace tillerkv::cli
