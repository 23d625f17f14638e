#pragma once

#include "protocol/topology.h"
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {

class IdentityTest : public Scenario {
 protected:
  void start_idle_cluster(int table_count, int spare_table_count) {
    ClusterOptions options = get_default_options();
    options.table_count = table_count;
    options.spare_table_count = spare_table_count;
    options.table.shard.version_retention = 2s;
    options.table.shard.pin_duration = 1s;
    start_cluster(options, /*has_workload=*/false);
  }

  Machine& get_node(int index = 0) { return get_cluster().get_nodes().at(index); }

  void start_tables(std::initializer_list<int> indexes) {
    for (const int index : indexes) get_cluster().start_process(get_table(index));
  }
  void kill_tables(std::initializer_list<int> indexes) {
    for (const int index : indexes) get_cluster().kill_process(get_table(index));
  }
  // Returns a stopped machine with the name of table `index` and a copy of its disk.
  Machine& copy_table(int index) {
    Machine& copy = get_cluster().add_duplicate(get_table(index));
    get_cluster().replace_disk(copy, SimulatedCluster::copy_disk(get_table(index)));
    return copy;
  }
  void trust_table(const Machine& table) {
    run_for(200ms);
    proto::Message request;
    request.mutable_trust_request();
    ASSERT_TRUE(require_value(wait_for(send_request(table, request))).log_status().is_verified());
  }
  // Requires that the election finds a quorum of intact disks, and waits only because another member is empty.
  void trust_intact_tables(std::initializer_list<int> indexes) {
    run_for(4s);
    ASSERT_THAT(get_node_status(get_node()).election_failure_reason(),
                testing::HasSubstr("cannot prove that the log has not moved"));
    for (const int index : indexes) trust_table(get_table(index));
  }
  void drain_table(int index) {
    proto::AdminRequest request;
    request.set_drain_server(get_table(index).name);
    get_monitor().send_admin_request(get_leader(), request,
                                     [](const auto& result) { EXPECT_TRUE(is_success(result)); });
    wait_until([&] { return contains_name(get_monitor().get_topology().retired_names(), get_table(index).name); }, 30s);
    run_for(500ms);
    get_cluster().kill_process(get_table(index));
  }
  void drop_records_to(const Machine& table) {
    intercept_frames(FrameAction::drop, [&table](const SimulatedFrame& frame) {
      return frame.target_address == table.address && has_records(frame);
    });
  }
  void kill_nodes() {
    for (Machine& node : get_cluster().get_nodes()) get_cluster().kill_process(node);
  }
  void start_nodes() {
    for (Machine& node : get_cluster().get_nodes()) get_cluster().start_process(node);
  }
  void cut_all_power() {
    for (Machine* machine : get_cluster().get_machines()) get_cluster().cut_power(*machine);
  }

  // These two use a client that has seen nothing before.
  void write_item(std::string_view value) {
    const Database database = connect_client(get_node());
    require_value(wait_for(set_value(database, "item", value)));
    database.close();
  }
  std::string read_item() {
    const Database database = connect_client(get_node());
    std::string value = read_item(database);
    database.close();
    return value;
  }

  // Returns the value, "absent", or the name of the error.
  std::string read_item(const Database& database) {
    const Result<Snapshot> snapshot = wait_for(database.snapshot({.timeout = 4s}));
    if (!snapshot) return std::string(get_result_name(snapshot));
    const Result<std::optional<std::string>> value = wait_for(snapshot->get("item"));
    return value ? value->value_or("absent") : std::string(get_result_name(value));
  }
};

}  // namespace tillerkv::simulation
