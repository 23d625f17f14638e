#include "cli/admin/topology_change.h"

#include <limits>

#include "cli/admin/query_set.h"
#include "protocol/conversions.h"
#include "protocol/topology.h"

namespace tillerkv::cli {
namespace {

constexpr Duration kPollInterval = 500ms;
constexpr Duration kAttemptTimeout = 2s;

// What the earlier attempts of one request have learned.
struct Attempts {
  // Every request that was accepted before this one began is in the log through this index. 0 until that is known.
  std::uint64_t start_index = 0;
  // The last admin_sequence under which the request may have taken effect without a reply, or 0.
  std::uint64_t unresolved_sequence = 0;
};

Result<proto::CommitReply> send_admin_request(const std::string& cluster_id, const std::string& address,
                                              proto::AdminRequest admin, std::uint64_t sequence) {
  proto::Message message;
  proto::CommitRequest& request = *message.mutable_commit_request();
  request.set_id(1);
  request.set_kind(proto::CommitRequest::ADMIN);
  request.set_timeout_ms(to_milliseconds(kAttemptTimeout));
  admin.set_admin_sequence(sequence);
  *request.mutable_admin() = std::move(admin);
  const auto reply =
      run_query(cluster_id, {address, Service::admin, message, proto::Message::kCommitReply}, kAttemptTimeout);
  RETURN_IF_ERROR(reply);
  return reply->message.commit_reply();
}

// Returns the leader's commit index, from its refusal of a request whose admin_sequence follows no other.
Result<std::uint64_t> query_commit_index(const std::string& cluster_id, const std::string& address) {
  proto::AdminRequest admin;
  admin.set_resize_log(0);
  const auto reply = send_admin_request(cluster_id, address, admin, std::numeric_limits<std::uint64_t>::max());
  RETURN_IF_ERROR(reply);
  const Error error = decode_error(reply->error());
  if (error.code != ErrorCode::conflict) return std::unexpected(error);
  return reply->known_point().index();
}

// Returns the index of a committed record at which the request has taken effect. Fails with `aborted` if another
// request has followed an unresolved attempt, because a repetition could undo it.
Result<std::uint64_t> send_request(const std::string& address, const proto::AdminRequest& admin,
                                   const std::string& server_name, Attempts& attempts) {
  proto::Message message;
  message.mutable_node_status_request();
  const auto status = run_query("", {address, Service::admin, message, proto::Message::kNodeStatus}, kAttemptTimeout);
  RETURN_IF_ERROR(status);
  const proto::NodeStatus& node = status->message.node_status();
  // After a fork, the node answers the request with wrong_cluster and the cause.
  if (node.leader_address().empty() && node.fork_reason().empty()) {
    return make_error(ErrorCode::no_leader, "node {} reaches no leader", address);
  }
  const std::string& cluster_id = status->peer.cluster_id();
  // With an older topology, earlier requests would later pass for ones that have superseded this one.
  if (attempts.start_index == 0) {
    const Result<std::uint64_t> index = query_commit_index(cluster_id, address);
    RETURN_IF_ERROR(index);
    attempts.start_index = *index;
  }
  if (node.topology_commit_index() < attempts.start_index) {
    return make_error(ErrorCode::unavailable, "node {} knows the topology at log index {}, expected at least {}",
                      address, node.topology_commit_index(), attempts.start_index);
  }
  const proto::Server* server = find_server(
      node.topology(), admin.has_maintenance() ? find_first_named_server(node.topology(), server_name) : server_name);
  const bool has_sequence = server || server_name.empty();
  const std::uint64_t sequence = (server         ? server->admin_sequence()
                                  : has_sequence ? node.topology().admin_sequence()
                                                 : 0) +
                                 1;
  if (attempts.unresolved_sequence != 0 && sequence > attempts.unresolved_sequence + 1) {
    return make_error(ErrorCode::aborted, "a later request for {} has superseded this one", server_name);
  }
  const Result<proto::CommitReply> reply = send_admin_request(cluster_id, address, admin, sequence);
  if (!reply || decode_error(reply->error()).code != ErrorCode::conflict) {
    attempts.unresolved_sequence = std::max(attempts.unresolved_sequence, has_sequence ? sequence : 0);
  }
  RETURN_IF_ERROR(reply);
  if (reply->has_error()) return std::unexpected(decode_error(reply->error()));
  return reply->known_point().index();
}

Result<std::uint64_t> submit_request(const ChangeArguments& arguments, const proto::AdminRequest& admin,
                                     const std::string& server_name) {
  const Instant deadline = std::chrono::steady_clock::now() + arguments.timeout;
  Attempts attempts;
  std::size_t refusal_count = 0;  // Of consecutive nodes, each of which may have outlived its cluster.
  for (std::size_t attempt = 0;; ++attempt) {
    const std::string& address = arguments.node_addresses[attempt % arguments.node_addresses.size()];
    Result<std::uint64_t> index = send_request(address, admin, server_name, attempts);
    if (index) return index;
    const ErrorCode code = index.error().code;
    refusal_count = code == ErrorCode::wrong_cluster ? refusal_count + 1 : 0;
    const bool is_transient = code == ErrorCode::no_leader || code == ErrorCode::overloaded ||
                              code == ErrorCode::unavailable || code == ErrorCode::timeout ||
                              code == ErrorCode::conflict ||
                              (refusal_count > 0 && refusal_count < arguments.node_addresses.size());
    if (!is_transient || std::chrono::steady_clock::now() >= deadline) return index;
    std::this_thread::sleep_for(100ms);
  }
}

}  // namespace

void add_request_options(CLI::App& command, ChangeArguments& arguments) {
  add_node_addresses_option(command, arguments.node_addresses);
  add_duration_option(command, "--timeout", arguments.timeout, 1s, "How long to wait for the request to be accepted");
}

void add_change_options(CLI::App& command, ChangeArguments& arguments) {
  add_request_options(command, arguments);
  command.add_flag("--no-wait", arguments.skips_waiting, "Exit once the request is accepted");
}

Result<bool> change_topology(const ChangeArguments& arguments, const proto::AdminRequest& request,
                             const std::string& server_name, const ProgressFunction& describe_progress) {
  const Result<std::uint64_t> request_index = submit_request(arguments, request, server_name);
  if (!request_index) return std::unexpected(request_index.error());
  if (arguments.skips_waiting) return false;
  for (std::string last_progress;; std::this_thread::sleep_for(kPollInterval)) {
    const ClusterState state = collect_cluster_state(arguments.node_addresses, {}, kAttemptTimeout);
    // Only a node's topology is known to be committed.
    const bool is_current = std::ranges::any_of(state.nodes, [&](const auto& entry) {
      const auto& node = entry.second;
      return node && node->topology().index() != 0 && node->known_point().index() >= *request_index;
    });
    const Progress progress = is_current ? describe_progress(state, *request_index) : "waiting for a node";
    RETURN_IF_ERROR(progress);
    if (!*progress) return true;
    if (std::exchange(last_progress, **progress) != **progress) print_diagnostic(**progress);
  }
}

}  // namespace tillerkv::cli
