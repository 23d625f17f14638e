#include <future>

#include "cli/admin/certificate_authority.h"
#include "cli/commands/commands.h"
#include "cli/commands/metrics_endpoint.h"
#include "cli/commands/server.h"
#include "cli/support/config_file.h"
#include "cli/support/process.h"
#include "leader/outcomes/client_cache.h"
#include "node/node_server.h"
#include "runtime/keyed_hash.h"
#include "runtime/memory_limit.h"
#include "runtime/small_file.h"
#include "table/client/quorum_store.h"

namespace tillerkv::cli {
namespace {

// By default, the cache holds up to 14.5 million client IDs. It grows as they are used.
constexpr std::size_t kMaxClientCacheBytes = std::size_t{2} << 30;
constexpr std::uint64_t kMaxCachedClientCount = 1'000'000'000;

struct NodeArguments {
  ServerArguments server{.listen_address = "127.0.0.1:7100"};
  NodeOptions options;
  StoreOptions store;
};

Result<KeyedHash> load_commit_point_hash(const std::string& cluster_id) {
  constexpr std::size_t kMinSecretBytes = 32;
  const std::string directory = get_default_tls_directory();
  if (directory.empty()) return KeyedHash();
  const std::string path = fmt::format("{}/{}", directory, kCommitPointKeyFileName);
  const Result<std::string> secret = read_small_file(path);
  RETURN_IF_ERROR(secret);
  if (secret->size() < kMinSecretBytes) {
    return make_error(ErrorCode::invalid_argument, "{} has {} bytes, expected at least {}", path, secret->size(),
                      kMinSecretBytes);
  }
  // Clusters may share an authority, and a point of one proves nothing about another.
  return create_keyed_hash(cluster_id + ":" + *secret);
}

Result<ExitCode> run_node(const CLI::App& command, NodeArguments arguments, bool is_json) {
  const Result<std::string> address = prepare_server(arguments.server);
  if (!address) return std::unexpected(address.error());
  Result<KeyedHash> commit_point_hash = load_commit_point_hash(arguments.server.cluster_id);
  RETURN_IF_ERROR(commit_point_hash);
  arguments.options.commit_point_hash = std::move(*commit_point_hash);
  if (print_config_if_requested(command, is_json)) return ExitCode::success;
  RETURN_IF_ERROR(check_rolling_upgrade(arguments.server));
  const auto host = create_server_host(arguments.server);
  if (!host) return std::unexpected(host.error());
  arguments.options.cluster_id = arguments.server.cluster_id;
  arguments.options.address = *address;
  arguments.options.zone = arguments.server.zone;
  NodeServer server(**host, arguments.options,
                    std::bind_front(create_quorum_store, arguments.server.table_addresses, arguments.store));
  MetricsEndpoint metrics;
  RETURN_IF_ERROR(metrics.serve_node(arguments.server, server));

  serve_until_signal(**host, "node", *address, is_json);
  std::promise<void> completion;
  server.shut_down([&] { completion.set_value(); });
  completion.get_future().wait();
  (*host)->stop();
  return ExitCode::success;
}

}  // namespace

void add_node_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("node", "Run one engine node, which has no durable state");
  const auto arguments = std::make_shared<NodeArguments>();
  LeaderOptions& leader = arguments->options.leader;
  add_server_options(command, arguments->server, arguments->store.lease_duration);
  add_duration_option(command, "--conflict-retention", leader.conflict_retention, 1s,
                      "Age of the oldest snapshot from which a transaction can commit");
  leader.conflict_memory_bytes = std::min(leader.conflict_memory_bytes, read_memory_limit_bytes() / 4);
  add_mebibytes_option(command, "--conflict-memory-mib", leader.conflict_memory_bytes,
                       "Memory limit of the conflict index on a leader or standby");
  leader.max_cached_clients =
      std::min(kMaxClientCacheBytes, read_memory_limit_bytes() / 4) / ClientCache::kBytesPerEntry;
  add_positive_option(command, "--max-cached-clients", leader.max_cached_clients,
                      "Client IDs whose outcomes and sessions a leader or standby keeps in memory",
                      kMaxCachedClientCount);
  ManagementOptions& management = arguments->store.management;
  add_duration_option(command, "--dead-server-timeout", management.dead_server_timeout, 1s,
                      "Outage of a table server after which others take over its data");
  add_mebibytes_option(command, "--max-shard-mib", management.max_shard_bytes, "Size above which a shard is split");
  set_action(command, [&command, arguments](bool is_json) { return run_node(command, *arguments, is_json); });
}

}  // namespace tillerkv::cli
