#pragma once

#include <gmock/gmock.h>

#include <functional>
#include <optional>

#include "tests/simulation/harness/simulation.h"

namespace tillerkv::simulation {

template <typename T>
testing::AssertionResult is_success(const Result<T>& result) {
  if (result) return testing::AssertionSuccess();
  return testing::AssertionFailure() << get_error_name(result.error().code) << ": " << result.error().message;
}

// Returns "success", or the name of the error.
template <typename T>
std::string_view get_result_name(const Result<T>& result) {
  return result ? "success" : get_error_name(result.error().code);
}

// Returns the value of a step that the scenario depends on, or ends the test.
template <typename T>
T require_value(Result<T> result) {
  if (!result) throw std::runtime_error(is_success(result).message());
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

// A scripted schedule of faults, with the recording workload in the background. At the end of every test all faults
// are removed, and the run must pass the same checks as a random one.
class Scenario : public testing::Test {
 protected:
  using FramePredicate = std::function<bool(const SimulatedFrame&)>;

  // Returns once every replica is verified and the standbys follow the log.
  void start_cluster(ClusterOptions options = get_default_options(), bool has_workload = true);
  void TearDown() override;
  // For a scenario that ends the cluster's history, by a fork or by creating the cluster again.
  void skip_final_checks() { needs_final_checks_ = false; }

  SimulatedCluster& get_cluster() { return simulation_->get_cluster(); }
  SimulatedNetwork& get_network() { return simulation_->get_network(); }
  ClusterMonitor& get_monitor() { return simulation_->get_monitor(); }
  Machine& get_table(int index) { return get_cluster().get_tables().at(index); }
  Machine& get_leader() { return *get_monitor().get_leader(); }
  // Returns one of the nodes other than the leader.
  Machine& get_follower(int index = 0);
  Database connect_client(const Machine& node, bool has_one_address = false) {
    return simulation_->connect_client(node, has_one_address);
  }
  Duration get_time() { return simulation_->get_scheduler().get_time(); }

  void run_for(Duration duration) { simulation_->get_scheduler().run_for(duration); }
  // Ends the test if `condition` does not hold within `timeout`.
  void wait_until(absl::FunctionRef<bool()> condition, Duration timeout = 10s);
  template <typename T>
  Result<T> wait_for(Future<T> future) {
    wait_until([&] { return future.await_ready(); }, 120s);
    return future.await_resume();
  }

  // Cuts the links between `machines` and all other servers. Clients still reach both sides.
  void partition_machines(const std::vector<Machine*>& machines);
  // Applies `action` to the frames that `predicate` accepts. The first matching rule decides.
  void intercept_frames(FrameAction action, FramePredicate predicate);
  void release_frames();
  // Sends one message to `node`, without the client library's retries.
  Future<proto::Message> send_request(const Machine& node, proto::Message request);
  // Asks `node` for the newest version, as a strict snapshot does.
  Future<proto::Message> request_confirmation(const Machine& node);
  void expect_no_older_confirmation(Future<proto::Message> confirmation, Version acknowledged_version);
  proto::NodeStatus get_node_status(const Machine& node);
  // Sends `request` to the leader, and repeats it while the reply is `overloaded`.
  Result<void> execute_admin(const proto::AdminRequest& request);
  // Asks the leader to move the log from `old_table` to `new_table`, and expects a success when the reply arrives.
  void start_log_replacement(const Machine& old_table, const Machine& new_table);
  // The same, and returns when `old_table` is no longer a log member.
  void replace_log_member(const Machine& old_table, const Machine& new_table);

  Future<Version> set_value(const Database& database, std::string_view key, std::string_view value);
  // Reads from a strict snapshot.
  std::optional<std::string> get_value(const Database& database, std::string_view key);
  std::int64_t get_counter(const Database& database, std::string_view key);
  // Requires that a commit which starts now succeeds within 10 s. Returns its version.
  Version expect_commit();

 private:
  std::optional<Simulation> simulation_;
  std::vector<std::pair<FrameAction, FramePredicate>> rules_;
  bool has_workload_ = false;
  bool needs_final_checks_ = true;
};

// True for a CommitRequest of kind COMMIT from `client_id`.
bool is_commit_of(const SimulatedFrame& frame, std::string_view client_id);
// True for an AppendRequest that is no mere heartbeat.
bool has_records(const SimulatedFrame& frame);

}  // namespace tillerkv::simulation
