#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <string>
#include <vector>

#include "common/result.h"
#include "protocol/instance_id.h"

namespace tillerkv {

namespace proto {
class Topology;
}

// The records of a log member that it does not know to be committed.
struct UndecidedRecords {
  std::uint64_t commit_index = 0;
  std::uint64_t last_index = 0;
  std::uint64_t last_epoch = 0;
  std::uint64_t voted_epoch = 0;  // Of the last recovery election in which this disk has voted.
};

// What message_intervals.h depends on. All are 0 until the first notice.
struct ClusterSize {
  std::uint16_t node_count = 0;
  std::uint16_t server_count = 0;  // Of table servers.
  std::uint32_t cluster_version = 0;
};

// What all loops and channels of one process know about their cluster. Thread-safe.
class ClusterContext {
 public:
  // 0 until bind_instance. After that, only kProvisionalInstanceId can change.
  std::uint64_t get_instance_id() const { return instance_id_.load(std::memory_order_acquire); }
  // Binds the process to one cluster for the rest of its lifetime. Returns false if it is bound to another one.
  bool bind_instance(std::uint64_t instance_id);
  // Returns whether this process cannot yet tell that it belongs to the cluster with `peer_instance_id`.
  bool is_instance_pending(std::uint64_t peer_instance_id) const {
    const std::uint64_t instance_id = get_instance_id();
    return instance_id <= kProvisionalInstanceId && peer_instance_id > instance_id;
  }

  // Whether servers of another cluster now answer at the addresses of a quorum of the log members.
  bool is_superseded() const { return is_superseded_.load(std::memory_order_relaxed); }
  void set_superseded(bool is_superseded) { is_superseded_ = is_superseded; }

  // Returns wrong_cluster if is_superseded(). `address` names this process in the message.
  Result<void> check_membership(const std::string& address) const;

  bool has_fork() const { return has_fork_.load(std::memory_order_acquire); }
  // Empty unless has_fork().
  std::string get_fork_reason() const;
  // Records that the cluster has committed two different histories, which ends the service of this process.
  // Returns false if a fork was recorded before.
  bool record_fork(const std::string& reason);

  // Whether the cluster's history lacks records of this table server that may have been acknowledged. It then takes no
  // further record, into its log or its rows. Unlike a fork, that stops no other process.
  bool has_diverged() const { return has_diverged_.load(std::memory_order_acquire); }
  // Empty unless has_diverged().
  std::string get_divergence_reason() const;
  void record_divergence(const std::string& reason);
  void set_undecided_records(const UndecidedRecords& records);
  // Compares those records with the recoveries in `topology`. Returns has_diverged().
  bool detect_divergence(const proto::Topology& topology);

  // The addresses of the log members, which each channel passes to its peer.
  std::vector<std::string> get_log_addresses() const;
  void set_log_addresses(std::vector<std::string> addresses);
  // The addresses that peers have passed most recently.
  std::vector<std::string> get_received_log_addresses() const;
  void add_received_log_address(const std::string& address);

  // The highest index of a topology, committed or not, that a log replica has announced.
  std::uint64_t get_topology_index() const;
  void advance_topology_index(std::uint64_t index);

  ClusterSize get_size() const { return size_.load(std::memory_order_relaxed); }
  void set_size(ClusterSize size) { size_.store(size, std::memory_order_relaxed); }

 private:
  alignas(sizeof(ClusterSize)) std::atomic<ClusterSize> size_;
  std::atomic<std::uint64_t> instance_id_ = 0;
  std::atomic<bool> is_superseded_ = false;
  std::atomic<bool> has_fork_ = false;
  std::atomic<bool> has_diverged_ = false;
  mutable std::mutex mutex_;
  std::string fork_reason_;
  std::string divergence_reason_;
  UndecidedRecords undecided_records_;
  std::uint64_t topology_index_ = 0;
  std::vector<std::string> log_addresses_;
  std::vector<std::string> received_log_addresses_;
};

}  // namespace tillerkv
