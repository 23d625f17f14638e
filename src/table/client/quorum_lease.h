#pragma once

#include <memory>
#include <optional>

#include "store/lease.h"
#include "table/client/lease/link_tester.h"
#include "table/client/quorum_log.h"
#include "table/client/quorum_log_reader.h"

namespace tillerkv {

// What the holder of the lease runs beside its own loop.
struct HolderThreads {
  explicit HolderThreads(Host& host) : placement(host), compression_loop(host.create_loop("log-compress")) {}

  PlacementThreads placement;
  EventLoop& compression_loop;
};

// The lease as a quorum of log replicas grants it. An attempt is an Election, and its success a QuorumLog.
class QuorumLease : public Lease {
 public:
  // Without `threads`, the lease can only be watched.
  QuorumLease(EventLoop& loop, HolderThreads* threads, ReplicaDiscovery& discovery, QuorumLogReader& reader,
              const StoreOptions& options);

  const LeaseView& get_view() const override { return view_; }
  void watch_view(std::function<void()> handle_change) override { handle_view_change_ = std::move(handle_change); }
  StoreAccess measure_access() const override;
  void test_link(std::uint64_t bytes_per_second) override { link_tester_.request_test(bytes_per_second); }
  std::uint64_t acquire_lease(Holder& holder, bool is_successor) override;
  void release_lease(const std::string& successor) override;
  void forward_release(std::uint64_t epoch, const std::string& address, std::uint64_t incarnation) override;

  // The events of ReplicaDiscovery.
  void update_view();
  void handle_link_reset(const std::string& name);
  Result<void> handle_message(const std::string& name, proto::Message& message);
  // Call when the reader starts or stops following.
  void update_probe();

  // Null unless an epoch is won.
  const QuorumLog* get_log() const { return log_.get(); }
  // Whether this node reaches a quorum of log replicas whose disks work.
  bool has_writable_quorum() const { return access_.can_write; }
  // Why the last attempt or lease failed, while the lease is vacant.
  const std::string& get_failure_reason() const { return failure_reason_; }
  std::uint64_t get_wrong_suspicion_count() const { return wrong_suspicion_count_; }

 private:
  LatencyProbe& start_probe();
  void send_release(std::uint64_t epoch, const proto::Holder& process, const std::string& successor) const;
  void handle_election_result(const Result<ElectionResult>& result);
  void deliver_tail();
  void handle_writer_progress();
  void handle_writer_failure(const std::string& reason);
  void fail_lease(std::string reason);

  EventLoop& loop_;
  HolderThreads* threads_;
  ReplicaDiscovery& discovery_;
  QuorumLogReader& reader_;
  const StoreOptions& options_;
  proto::Holder process_;
  LeaseView view_;
  StoreAccess access_;  // Without the latencies.
  std::function<void()> handle_view_change_ = [] {};
  ShardAgeTracker shard_ages_;
  std::string failure_reason_;
  std::uint64_t wrong_suspicion_count_ = 0;
  // Doubles with each election that has timed out, until some leader commits.
  Duration reply_timeout_ = options_.lease_duration;
  std::uint64_t election_commit_index_ = 0;  // At the start of the last election.
  std::optional<LatencyProbe> probe_;
  LinkTester link_tester_{loop_, discovery_};
  Holder* holder_ = nullptr;
  // At most one of these two exists.
  std::unique_ptr<Election> election_;
  std::unique_ptr<QuorumLog> log_;
};

}  // namespace tillerkv
