#include "cli/admin/topology_change.h"

#include "cli/admin/query_set.h"
#include "protocol/conversions.h"

namespace tillerkv::cli {
namespace {

constexpr Duration kPollInterval = 500ms;
constexpr Duration kAttemptTimeout = 2s;

// Returns the index of a committed record at which the request has taken effect.
Result<std::uint64_t> submit_request(const ChangeArguments& arguments, const proto::AdminRequest& admin) {
  proto::Message message;
  proto::CommitRequest& request = *message.mutable_commit_request();
  request.set_id(1);
  request.set_kind(proto::CommitRequest::ADMIN);
  request.set_timeout_ms(to_milliseconds(kAttemptTimeout));
  *request.mutable_admin() = admin;
  const Instant deadline = std::chrono::steady_clock::now() + arguments.timeout;
  for (std::size_t attempt = 0;; ++attempt) {
    const std::string& address = arguments.node_addresses[attempt % arguments.node_addresses.size()];
    const auto reply = run_query("", {address, Service::admin, message, proto::Message::kCommitReply}, kAttemptTimeout);
    if (reply && !reply->message.commit_reply().has_error()) return reply->message.commit_reply().known_point().index();
    const Error error = reply ? decode_error(reply->message.commit_reply().error()) : reply.error();
    const bool is_transient = error.code == ErrorCode::no_leader || error.code == ErrorCode::overloaded ||
                              error.code == ErrorCode::unavailable || error.code == ErrorCode::timeout;
    if (!is_transient || std::chrono::steady_clock::now() >= deadline) return std::unexpected(error);
    std::this_thread::sleep_for(100ms);
  }
}

}  // namespace

void add_change_options(CLI::App& command, ChangeArguments& arguments) {
  add_node_addresses_option(command, arguments.node_addresses);
  add_duration_option(command, "--timeout", arguments.timeout, 1s, "How long to wait for the request to be accepted");
  command.add_flag("--no-wait", arguments.skips_waiting, "Exit once the request is accepted");
}

Result<bool> change_topology(const ChangeArguments& arguments, const proto::AdminRequest& request,
                             const ProgressFunction& describe_progress) {
  const Result<std::uint64_t> request_index = submit_request(arguments, request);
  if (!request_index) return std::unexpected(request_index.error());
  if (arguments.skips_waiting) return false;
  for (std::string last_progress;; std::this_thread::sleep_for(kPollInterval)) {
    const ClusterState state = collect_cluster_state(arguments.node_addresses, {}, kPollInterval);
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
