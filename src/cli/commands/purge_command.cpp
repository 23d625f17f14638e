#include <fmt/ranges.h>

#include <ranges>
#include <thread>

#include "cli/admin/cluster_state.h"
#include "cli/admin/query_set.h"
#include "cli/commands/commands.h"
#include "cli/support/client_options.h"
#include "client/raw_client.h"
#include "import/job_client.h"
#include "table/client/purge_progress.h"

namespace tillerkv::cli {
namespace {

constexpr Duration kQueryTimeout = 10s;
constexpr Duration kStatusTimeout = 2s;
constexpr Duration kPollInterval = 500ms;
constexpr Duration kBackupReportTimeout = 10s;
constexpr std::size_t kMaxListedServerCount = 5;

struct PurgeArguments {
  std::vector<std::string> node_addresses;
  std::string prefix;
  Duration timeout = 1h;
  bool ends_snapshots = false;
};

// Delays --end-snapshots until no backup has reported a pin for kBackupReportTimeout.
class RevocationPolicy {
 public:
  explicit RevocationPolicy(const Database& database) : client_(database, kStatusTimeout) {}

  bool check_revocation() {
    const Result<proto::ImportReply> reply = query_imports(client_).wait();
    const Instant now = std::chrono::steady_clock::now();
    // A new leader has not received the reports at once.
    if (!reply || std::ranges::any_of(reply->archive_reports(), &proto::ArchiveReport::is_pinning)) {
      start_time_ = now + kBackupReportTimeout;
    }
    return now >= start_time_;
  }

 private:
  client::RawClient client_;
  Instant start_time_ = std::chrono::steady_clock::now() + kBackupReportTimeout;
};

bool has_lost_log_server(const proto::Topology& previous, const proto::Topology& next) {
  return next.index() > previous.index() && std::ranges::any_of(previous.servers(), [&](const proto::Server& server) {
           return is_log_assigned(previous, server.name()) && !is_log_assigned(next, server.name());
         });
}

// Returns what remains to be done, or an empty string.
Result<std::string> run_round(const ClusterState& state, PurgeProgress& progress) {
  if (state.topology.servers().empty()) return "no node that replied knows the table servers";
  QuerySet queries(state.cluster_id, kQueryTimeout);
  std::optional<Error> refusal;
  proto::Message message;
  *message.mutable_purge_request() = progress.get_request();
  for (const proto::Server& server : state.topology.servers()) {
    for (const Service service : {Service::repair, Service::log}) {
      const auto handle_reply = [&progress, &refusal, &name = server.name(),
                                 service](const Result<QueryReply>& result) {
        if (!result && result.error().code == ErrorCode::permission_denied) refusal = result.error();
        Result<proto::PurgeReply> reply = make_error(ErrorCode::unavailable, "another server has its address");
        if (!result) reply = std::unexpected(result.error());
        if (result && result->peer.name() == name) reply = result->message.purge_reply();
        service == Service::log ? progress.add_log_reply(name, reply) : progress.add_rows_reply(name, reply);
      };
      queries.add_query({state.tables.at(server.name()).address, service, message, proto::Message::kPurgeReply},
                        handle_reply);
    }
  }
  queries.run_queries();
  if (refusal) return make_error(ErrorCode::permission_denied, "a purge needs the admin role: {}", refusal->message);
  std::vector<std::string> causes;
  for (const auto& [cause, names] : progress.finish_round()) {
    causes.push_back(names.size() > kMaxListedServerCount
                         ? fmt::format("{} and {} others: {}", *names.begin(), names.size() - 1, escape_bytes(cause))
                         : fmt::format("{}: {}", fmt::join(names, ", "), escape_bytes(cause)));
  }
  return fmt::format("{}", fmt::join(causes, "; "));
}

// Returns a suffix for an error message, or an empty string if no snapshot is open.
std::string describe_oldest_snapshot(const ClusterState& state, bool ends_snapshots) {
  std::vector<proto::PinReport> pins;
  for (const auto& [name, table] : state.tables) {
    if (table.shard) pins.insert(pins.end(), table.shard->pins().begin(), table.shard->pins().end());
  }
  if (pins.empty()) return "";
  const proto::PinReport& pin = *std::ranges::min_element(pins, {}, &proto::PinReport::version);
  return fmt::format("; the oldest open snapshot or backup reads version {} through node {}, and is {} s old{}",
                     pin.version(), escape_bytes(pin.node_address()), pin.age_ms() / 1000,
                     ends_snapshots ? "" : ": close it, or pass --end-snapshots");
}

Result<ExitCode> run_purge(const PurgeArguments& arguments, bool is_json) {
  if (arguments.prefix >= kSystemKeyBegin) {
    return make_error(ErrorCode::invalid_argument, "--prefix {} names system keys; an empty prefix includes them",
                      quote_key(arguments.prefix));
  }
  const Instant deadline = std::chrono::steady_clock::now() + arguments.timeout;
  const Result<Database> database = connect_client({.node_addresses = arguments.node_addresses});
  RETURN_IF_ERROR(database);
  RevocationPolicy revocation(*database);
  const client::RawClient client(*database, std::min<Duration>(arguments.timeout, 30s));
  const Result<Version> version = client.confirm_version().wait();
  RETURN_IF_ERROR(version);
  const KeyRange range =
      arguments.prefix.empty() ? KeyRange{"", std::string(kKeySpaceEnd)} : get_prefix_range(arguments.prefix);
  PurgeProgress progress(range, *version);
  std::optional<proto::Topology> known_topology;
  for (std::string last_causes;; std::this_thread::sleep_for(kPollInterval)) {
    const ClusterState state = collect_cluster_state(arguments.node_addresses, {}, kStatusTimeout);
    // A former member's log is replaced only by a base from after its removal, so the purge starts again there.
    if (!known_topology || has_lost_log_server(*known_topology, state.topology)) {
      if (const Result<Version> current_version = client.confirm_version().wait()) {
        progress = PurgeProgress(range, *current_version);
        known_topology = state.topology;
      }
    } else if (state.topology.index() > known_topology->index()) {
      known_topology = state.topology;
    }
    progress.allow_revocation(arguments.ends_snapshots && revocation.check_revocation());
    const Result<std::string> round = run_round(state, progress);
    RETURN_IF_ERROR(round);
    const std::string& causes = *round;
    if (causes.empty()) break;
    if (std::chrono::steady_clock::now() >= deadline) {
      return make_error(ErrorCode::timeout, "the purge is incomplete after {} s: {}{}", to_seconds(arguments.timeout),
                        causes, describe_oldest_snapshot(state, arguments.ends_snapshots));
    }
    if (std::exchange(last_causes, causes) != causes) print_diagnostic("waiting for " + causes);
  }
  print_result(is_json, {{"version", *version}},
               fmt::format("no table server's files hold a value with the prefix {} that was cleared or overwritten "
                           "through version {}",
                           quote_key(arguments.prefix), *version));
  return ExitCode::success;
}

}  // namespace

void add_purge_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "purge", "Remove the cleared and overwritten values of a prefix from the table servers' files, and trim the log");
  const auto arguments = std::make_shared<PurgeArguments>();
  add_node_addresses_option(command, arguments->node_addresses);
  add_bytes_option(command, "--prefix", arguments->prefix, "The keys that start with this")->required();
  add_duration_option(command, "--timeout", arguments->timeout, 1s,
                      "How long to wait for all table servers and open snapshots");
  command.add_flag("--end-snapshots", arguments->ends_snapshots, "End the open snapshots that delay the purge");
  set_action(command, [arguments](bool is_json) { return run_purge(*arguments, is_json); });
}

}  // namespace tillerkv::cli
