#include "cli/admin/query_set.h"
#include "cli/commands/commands.h"
#include "cli/support/options.h"

namespace tillerkv::cli {
namespace {

constexpr std::string_view kRisk =
    "If its disk is older than what it acknowledged, for example a restored backup, trusting it can lose acknowledged "
    "commits. Prefer to start the missing log replicas, which needs no trust.";

struct TrustArguments {
  std::string address;
  bool accepts_risk = false;
  Duration timeout = 10s;
};

Result<ExitCode> run_trust(const TrustArguments& arguments, bool is_json) {
  Query query = make_log_status_query(arguments.address);
  if (arguments.accepts_risk) query.request.mutable_trust_request();
  const Result<QueryReply> reply = run_query("", query, arguments.timeout);
  if (!reply) return std::unexpected(reply.error());
  const std::string& name = reply->peer.name();
  const proto::LogStatus& status = reply->message.log_status();
  if (status.is_verified()) {
    print_result(is_json, {{"name", name}, {"is_verified", true}, {"last_index", status.last_index()}},
                 fmt::format("{} is verified, with the log through index {}", name, status.last_index()));
    return ExitCode::success;
  }
  if (arguments.accepts_risk && reply->peer.instance_id() == 0) {
    return make_error(ErrorCode::unavailable,
                      "{} has joined no cluster, so it cannot vote. If that persists, restart it with a running log "
                      "member in --tables.",
                      name);
  }
  if (arguments.accepts_risk) {
    return make_error(ErrorCode::io_error, "{} is still unverified, with the log through index {}. {}", name,
                      status.last_index(), status.disk_error().message());
  }
  return make_error(ErrorCode::invalid_argument,
                    "{} holds the log through index {}{}. {} To proceed, add --accept-risk.", name, status.last_index(),
                    status.has_lost_state() ? " and is known to have lost state" : "", kRisk);
}

}  // namespace

void add_trust_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("trust", "Let an unverified table server vote without catching up");
  const auto arguments = std::make_shared<TrustArguments>();
  command.add_option("address", arguments->address, "The table server")->type_name("HOST:PORT")->required();
  command.add_flag("--accept-risk", arguments->accepts_risk, "Without it, nothing is changed");
  add_duration_option(command, "--timeout", arguments->timeout, 1s, "How long to wait for the reply");
  command.footer(std::string(kRisk));
  set_action(command, [arguments](bool is_json) { return run_trust(*arguments, is_json); });
}

}  // namespace tillerkv::cli
