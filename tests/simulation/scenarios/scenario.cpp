#include "tests/simulation/scenarios/scenario.h"

#include <cstdlib>

#include "common/bytes.h"
#include "common/test_hooks.h"
#include "protocol/topology.h"

namespace tillerkv::simulation {
namespace {

std::string read_environment(const char* name, const char* default_value) {
  const char* value = std::getenv(name);
  return value ? value : default_value;
}

}  // namespace

void Scenario::start_cluster(ClusterOptions options, bool has_workload) {
  disabled_safeguard = read_environment("TILLERKV_DISABLED_SAFEGUARD", "");
  enable_logging(std::stoi(read_environment("TILLERKV_VERBOSE", "0")));
  probe_counts.clear();
  simulation_.emplace(std::stoull(read_environment("TILLERKV_SEED", "1")), std::move(options));
  require_value(simulation_->start_cluster());
  has_workload_ = has_workload;
  if (has_workload) simulation_->start_workload();
  expect_commit();
  require_value(simulation_->wait_for_replicas());
  run_for(500ms);
}

void Scenario::TearDown() {
  if (!simulation_ || !needs_final_checks_) return;
  release_frames();
  get_network().heal_partitions();
  for (Machine* machine : get_cluster().get_machines()) {
    machine->disk.get_faults() = {};
    machine->row_faults = {};
    get_cluster().start_process(*machine);
    machine->host->set_paused(false);
  }
  if (!has_workload_) simulation_->start_workload();
  EXPECT_TRUE(is_success(simulation_->finish_run()));
}

Machine& Scenario::get_follower(int index) {
  auto& nodes = get_cluster().get_nodes();
  const auto leader = std::ranges::find(nodes, get_leader().name, &Machine::name);
  return nodes.at((leader - nodes.begin() + 1 + index) % nodes.size());
}

void Scenario::wait_until(absl::FunctionRef<bool()> condition, Duration timeout) {
  if (simulation_->get_scheduler().run_until(condition, timeout)) return;
  throw std::runtime_error(fmt::format("no progress: a condition did not hold by {} ms\n{}",
                                       to_milliseconds(get_time()), get_monitor().describe_tables()));
}

void Scenario::partition_machines(const std::vector<Machine*>& machines) {
  for (Machine* other : get_cluster().get_machines()) {
    if (std::ranges::count(machines, other) > 0) continue;
    for (const Machine* machine : machines) get_network().set_partitioned(machine->address, other->address, true);
  }
}

void Scenario::intercept_frames(FrameAction action, FramePredicate predicate) {
  rules_.emplace_back(action, std::move(predicate));
  simulation_->set_filter([this](const SimulatedFrame& frame) {
    for (const auto& [rule_action, is_match] : rules_) {
      if (is_match(frame)) return rule_action;
    }
    return FrameAction::deliver;
  });
}

void Scenario::release_frames() {
  rules_.clear();
  get_network().retry_held_frames();
}

Future<proto::Message> Scenario::send_request(const Machine& node, proto::Message request) {
  const Promise<proto::Message> promise;
  get_monitor().send_request(node, std::move(request),
                             [promise](Result<proto::Message> reply) { promise.set_result(std::move(reply)); });
  return promise.get_future();
}

Future<proto::Message> Scenario::request_confirmation(const Machine& node) {
  proto::Message request;
  request.mutable_commit_request()->set_kind(proto::CommitRequest::VALIDATE);
  return send_request(node, std::move(request));
}

void Scenario::expect_no_older_confirmation(Future<proto::Message> confirmation, Version acknowledged_version) {
  const proto::CommitReply reply = require_value(wait_for(std::move(confirmation))).commit_reply();
  if (!reply.has_error()) EXPECT_GE(reply.version(), acknowledged_version);
}

proto::NodeStatus Scenario::get_node_status(const Machine& node) {
  proto::Message request;
  request.mutable_node_status_request();
  return require_value(wait_for(send_request(node, std::move(request)))).node_status();
}

Result<void> Scenario::execute_admin(const proto::AdminRequest& request) {
  for (const Duration deadline = get_time() + 10s;; run_for(100ms)) {
    const Promise<void> promise;
    get_monitor().send_admin_request(get_leader(), request,
                                     [promise](Result<void> result) { promise.set_result(std::move(result)); });
    Result<void> result = wait_for(promise.get_future());
    if (result || result.error().code != ErrorCode::overloaded || get_time() >= deadline) return result;
  }
}

void Scenario::start_log_replacement(const Machine& old_table, const Machine& new_table) {
  proto::AdminRequest request;
  request.mutable_replace_log()->set_old_name(old_table.name);
  request.mutable_replace_log()->set_new_name(new_table.name);
  get_monitor().send_admin_request(get_leader(), request, [](const auto& result) { EXPECT_TRUE(is_success(result)); });
}

void Scenario::replace_log_member(const Machine& old_table, const Machine& new_table) {
  start_log_replacement(old_table, new_table);
  wait_until([&] { return !contains_name(get_monitor().get_topology().log_members(), old_table.name); });
}

Future<Version> Scenario::set_value(const Database& database, std::string_view key, std::string_view value) {
  const Transaction transaction = database.begin(10s);
  require_value(transaction.set(key, value));
  return transaction.commit();
}

std::optional<std::string> Scenario::get_value(const Database& database, std::string_view key) {
  const Snapshot snapshot = require_value(wait_for(database.snapshot()));
  return require_value(wait_for(snapshot.get(key)));
}

std::int64_t Scenario::get_counter(const Database& database, std::string_view key) {
  return static_cast<std::int64_t>(ByteReader(get_value(database, key).value_or("")).read_fixed64());
}

Version Scenario::expect_commit() {
  const Database database = connect_client(get_cluster().get_nodes().front());
  const Version version = require_value(wait_for(set_value(database, "progress", "")));
  database.close();
  return version;
}

bool is_commit_of(const SimulatedFrame& frame, std::string_view client_id) {
  if (frame.get_type() != proto::Message::kCommitRequest) return false;
  const proto::Message message = frame.decode_message();
  return message.commit_request().kind() == proto::CommitRequest::COMMIT &&
         message.commit_request().client_id() == client_id;
}

bool has_records(const SimulatedFrame& frame) {
  return frame.get_type() == proto::Message::kAppendRequest &&
         !frame.decode_message().append_request().records().empty();
}

}  // namespace tillerkv::simulation
