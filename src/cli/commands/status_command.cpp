#include "cli/admin/diagnosis.h"
#include "cli/admin/zone_health.h"
#include "cli/commands/commands.h"
#include "cli/support/columns.h"
#include "cli/support/options.h"
#include "cli/support/text.h"
#include "protocol/cluster_version.h"
#include "protocol/import_jobs.h"
#include "protocol/topology.h"

namespace tillerkv::cli {
namespace {

struct StatusArguments {
  std::vector<std::string> node_addresses;
  std::vector<std::string> table_addresses;
  Duration timeout = 500ms;
  bool shows_hot_keys = false;
};

Json describe_zone_name(const std::string& zone) { return zone.empty() ? Json() : Json(zone); }

// Rounded up, and by this machine's clock.
std::int64_t compute_maintenance_seconds(const proto::Server& server) {
  if (server.maintenance_end_ms() == 0) return 0;
  const auto remaining =
      std::chrono::milliseconds(server.maintenance_end_ms()) - std::chrono::system_clock::now().time_since_epoch();
  return std::max<std::int64_t>(1, std::chrono::ceil<std::chrono::seconds>(remaining).count());
}

Json describe_node(const std::string& address, const Result<proto::NodeStatus>& node) {
  if (!node) {
    const bool is_refused = is_refusal(node.error());
    return {{"address", address},
            {"is_reachable", is_refused},
            {"zone", nullptr},
            {"role", is_refused ? "unknown" : "unreachable"}};
  }
  return {{"address", address},
          {"is_reachable", true},
          {"zone", describe_zone_name(node->zone())},
          {"role", node->role()},
          {"epoch", node->epoch()},
          {"committed_version", node->known_point().version()},
          {"leader_address", node->leader_address()},
          {"is_relayed", node->is_relayed()},
          {"counters", std::map(node->counters().begin(), node->counters().end())}};
}

std::string_view get_table_state_name(const std::string& name, const std::vector<Problem>& problems, bool is_draining) {
  std::optional<ProblemKind> kind;
  for (const Problem& problem : problems) {
    if (problem.server == name) kind = std::min(kind.value_or(problem.kind), problem.kind);
  }
  if (is_draining && (!kind || *kind > ProblemKind::lagging)) return "draining";
  return kind ? get_kind_name(*kind) : "serving";
}

Json describe_table(const std::string& name, const TableState& table, const proto::Topology& topology,
                    const std::vector<Problem>& problems) {
  const proto::Server* server = find_server(topology, name);
  const bool is_log_member = contains_name(topology.log_members(), name);
  const auto& shards = topology.shards();
  const bool is_refused = !table.log && is_refusal(table.log.error());
  Json json{
      {"name", name},
      {"address", table.address},
      {"zone", describe_zone_name(server ? server->zone() : "")},
      {"is_log_only", server && server->is_log_only()},
      {"maintenance_seconds", server ? compute_maintenance_seconds(*server) : 0},
      {"is_reachable", table.log || is_refused},
      {"state", is_refused ? "unknown" : get_table_state_name(name, problems, server && server->is_draining())},
      {"log_role", is_log_member ? "member" : (contains_name(topology.log_learners(), name) ? "learner" : "none")},
      {"shard_count",
       std::ranges::count_if(shards, [&](auto& shard) { return contains_name(shard.replicas(), name); })},
      {"incoming_shard_count",
       std::ranges::count_if(shards, [&](auto& shard) { return contains_name(shard.incoming(), name); })}};
  if (table.log) {
    json.update({{"is_verified", table.log->is_verified()},
                 {"has_lost_state", table.log->has_lost_state()},
                 {"promised_epoch", table.log->promised_epoch()},
                 {"base_index", table.log->base_index()},
                 {"last_index", table.log->last_index()},
                 {"commit_index", table.log->commit_index()},
                 {"lag_ms", table.log->lag_ms()},
                 {"sync_pending_ms", table.log->sync_pending_ms()}});
  }
  if (table.shard) {
    json.update(
        {{"applied_version", table.shard->applied_point().version()},
         {"flushed_index", table.shard->flushed_index()},
         {"horizon", table.shard->gc_watermark()},
         {"copying_shard_count", std::ranges::count(table.shard->shards(), 0U, &proto::ShardReport::readable_from)},
         {"copied_bytes", table.shard->copied_bytes()},
         {"disk_bytes", table.shard->disk_bytes()},
         {"free_disk_bytes", table.shard->free_disk_bytes()},
         {"pinned_bytes", table.shard->pinned_bytes()},
         {"max_pinned_bytes", table.shard->max_pinned_bytes()},
         {"revoked_pin_count", table.shard->revoked_pin_count()}});
  }
  return json;
}

Json describe_imports(const proto::Topology& topology) {
  Json jobs = Json::array();
  for (const proto::ImportJob& job : topology.imports()) {
    if (!is_job_active(job)) continue;
    Json staged_parts = Json::array();
    for (const proto::ImportPart& part : job.parts()) {
      if (part.is_staged()) staged_parts.push_back(part.index());
    }
    jobs.push_back({{"import_job", job.name()},
                    {"begin", encode_text(job.begin())},
                    {"end", encode_text(job.end())},
                    {"part_count", job.part_count()},
                    {"staged_parts", staged_parts}});
  }
  return jobs;
}

// Lists the open snapshots, oldest first.
Json describe_pins(const ClusterState& state) {
  std::map<Version, proto::PinReport> pins;
  for (const auto& [name, table] : state.tables) {
    if (!table.shard) continue;
    for (const proto::PinReport& pin : table.shard->pins()) {
      if (proto::PinReport& known = pins[pin.version()]; pin.age_ms() >= known.age_ms()) known = pin;
    }
  }
  Json json = Json::array();
  for (const auto& [version, pin] : pins) {
    json.push_back({{"pinned_version", version},
                    {"age_seconds", pin.age_ms() / 1000},
                    {"node_address", encode_text(pin.node_address())}});
  }
  return json;
}

Json describe_cluster(const ClusterState& state, bool shows_hot_keys) {
  const FailureTolerance tolerance = get_failure_tolerance(state);
  const std::vector<Problem> problems = find_problems(state);
  const bool are_replicas_known = !find_table_refusal(state);
  const std::vector<ZoneHealth> zones = assess_zones(state);
  Json json{{"cluster_id", state.cluster_id},
            {"cluster_version", state.topology.index() == 0 ? Json() : Json(get_cluster_version(state.topology))},
            {"is_healthy", problems.empty()},
            {"is_standby_cluster", state.topology.restore().is_standby()},
            {"leader", nullptr},
            {"standbys", Json::array()},
            {"committed_version", 0},
            {"shard_count", state.topology.shards_size()},
            {"tolerated_failures",
             {{"nodes", tolerance.node_count},
              {"log_replicas", are_replicas_known ? Json(tolerance.log_replica_count) : Json()},
              {"shard_replicas", are_replicas_known ? Json(tolerance.shard_replica_count) : Json()}}},
            {"tolerates_zone_loss", are_replicas_known ? Json(tolerates_zone_loss(state, zones)) : Json()},
            {"zone_tolerance", are_replicas_known ? Json(describe_zone_tolerance(state, zones)) : Json()},
            {"problems", Json::array()},
            {"nodes", Json::array()},
            {"tables", Json::array()},
            {"imports", describe_imports(state.topology)},
            {"pins", describe_pins(state)}};
  for (const Problem& problem : problems) json["problems"].push_back(problem.description);
  Version version = 0;
  for (const auto& [address, node] : state.nodes) {
    json["nodes"].push_back(describe_node(address, node));
    if (!node) continue;
    version = std::max(version, node->known_point().version());
    // A leader that refuses this caller is known from the nodes that reach it.
    const auto leader = state.nodes.find(node->leader_address());
    if (leader != state.nodes.end() && !leader->second && is_refusal(leader->second.error())) {
      json["leader"] = {{"address", leader->first}, {"epoch", node->epoch()}};
    }
  }
  for (const auto& [name, table] : state.tables) {
    // Scripts take an entry as the sign that a new server has joined.
    if (state.topology.index() != 0 && !find_server(state.topology, name) && !table.is_requested) continue;
    json["tables"].push_back(describe_table(name, table, state.topology, problems));
    if (table.shard) version = std::max(version, table.shard->applied_point().version());
  }
  for (const auto& [list, key] : {std::pair("nodes", "address"), std::pair("tables", "name")}) {
    for (Json& server : json[list]) {
      const auto entry = state.max_cluster_versions.find(server[key].get<std::string>());
      if (entry != state.max_cluster_versions.end()) server["max_cluster_version"] = entry->second;
    }
  }
  json["committed_version"] = version;
  if (shows_hot_keys) json["hot_keys"] = Json::array();
  if (const std::optional<std::string> address = find_leader(state)) {
    const proto::NodeStatus& leader = *state.nodes.at(*address);
    json["leader"] = {{"address", *address}, {"epoch", leader.epoch()}};
    for (const std::string& standby : leader.standbys()) json["standbys"].push_back(standby);
    if (const auto lag = leader.counters().find("leader_standby_lag_ms");
        lag != leader.counters().end() && state.topology.restore().is_standby()) {
      json["standby_lag_seconds"] = static_cast<double>(lag->second) / 1000;
    }
    if (!shows_hot_keys) return json;
    for (const proto::HotKey& key : leader.hot_keys()) {
      json["hot_keys"].push_back({{"begin", encode_text(key.range().begin())},
                                  {"end", encode_text(key.range().end())},
                                  {"conflict_count", key.conflict_count()}});
    }
  }
  return json;
}

std::string format_section(const Json& rows, std::initializer_list<std::string> fields) {
  return rows.empty() ? "" : "\n\n" + format_columns(rows, fields);
}

std::string format_status(const Json& status) {
  const Json& leader = status["leader"];
  const Json& tolerance = status["tolerated_failures"];
  std::string text = fmt::format(
      "cluster:            {}\ncluster version:    {}\n"
      "leader:             {}\ncommitted version:  {}\nshards:             {}\n"
      "tolerated failures: nodes {}, log replicas {}, replicas of any shard {}\nzones:              {}",
      format_cell(status["cluster_id"]), format_cell(status["cluster_version"]),
      leader.is_null() ? "none" : fmt::format("{} (epoch {})", format_cell(leader["address"]), leader["epoch"].dump()),
      status["committed_version"].dump(), status["shard_count"].dump(), tolerance["nodes"].dump(),
      format_cell(tolerance["log_replicas"]), format_cell(tolerance["shard_replicas"]),
      format_cell(status["zone_tolerance"]));
  if (status["is_standby_cluster"]) {
    text += "\nstandby cluster:    lag in seconds " + format_cell(status.value("standby_lag_seconds", Json()));
  }
  text += format_section(status["nodes"], {"address", "zone", "role", "epoch", "committed_version"});
  text +=
      format_section(status["tables"], {"name", "address", "zone", "state", "log_role", "last_index", "applied_version",
                                        "shard_count", "copying_shard_count", "copied_bytes", "disk_bytes"});
  Json maintained_tables = Json::array();
  for (const Json& table : status["tables"]) {
    if (table["maintenance_seconds"] != 0) maintained_tables.push_back(table);
  }
  text += format_section(maintained_tables, {"name", "maintenance_seconds"});
  text += format_section(status["imports"], {"import_job", "begin", "end", "part_count", "staged_parts"});
  if (!status["pins"].empty()) {
    text += "\n\nopen snapshots and backups, and the disk space that their pins retain:";
    text += format_section(status["pins"], {"pinned_version", "age_seconds", "node_address"});
    text += format_section(status["tables"], {"name", "pinned_bytes", "max_pinned_bytes", "revoked_pin_count"});
  }
  text += format_section(status.value("hot_keys", Json::array()), {"conflict_count", "begin", "end"});
  if (!status["problems"].empty()) text += "\n\nproblems:";
  for (const Json& problem : status["problems"]) text += "\n- " + format_cell(problem);
  return text;
}

Result<ExitCode> run_status(const StatusArguments& arguments, bool is_json) {
  const ClusterState state =
      collect_cluster_state(arguments.node_addresses, arguments.table_addresses, arguments.timeout);
  const Json status = describe_cluster(state, arguments.shows_hot_keys);
  print_result(is_json, status, format_status(status));
  return state.cluster_id.empty() ? ExitCode::unavailable : ExitCode::success;
}

}  // namespace

void add_status_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("status", "Show the state of every server; needs no leader or quorum");
  const auto arguments = std::make_shared<StatusArguments>();
  add_node_addresses_option(command, arguments->node_addresses);
  add_addresses_option(command, "--tables", arguments->table_addresses, "Table servers to ask even if no node replies");
  add_duration_option(command, "--timeout", arguments->timeout, 1s, "How long to wait for each server");
  command.add_flag("--hot-keys", arguments->shows_hot_keys, "List the key ranges with the most conflicts");
  set_action(command, [arguments](bool is_json) { return run_status(*arguments, is_json); });
}

}  // namespace tillerkv::cli
