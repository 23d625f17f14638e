#pragma once

#include <functional>
#include <map>
#include <set>

#include "table/client/lease/commit_pacer.h"
#include "table/client/lease/election.h"
#include "table/client/lease/learner_pacer.h"
#include "table/client/lease/log_tail.h"
#include "table/client/lease/relay_planner.h"
#include "table/client/lease/replica_progress.h"
#include "table/client/log_control.h"
#include "table/client/store_options.h"

namespace tillerkv {

// The winner of one epoch: aligns the replicas, appends `epoch_start` and later records, renews the lease, and
// verifies restarted replicas. Handlers run from a timer, and may destroy the writer.
class LogWriter : public LogControl {
 public:
  struct Handlers {
    // The commit point or the confirmed round advanced, after `epoch_start` was committed.
    std::function<void()> handle_progress;
    // The writer can no longer hold the lease.
    std::function<void(const std::string& reason)> handle_failure;
  };

  // `adopted_tail` is empty, or ends with the last record of the adopted log. It spares a lagging voter a fetch.
  LogWriter(EventLoop& loop, ReplicaDiscovery& directory, proto::Holder holder, const StoreOptions& options,
            const ElectionResult& election, std::span<const LogRecordPtr> adopted_tail, Handlers handlers);

  void handle_append_reply(const std::string& name, const proto::AppendReply& reply);
  Result<void> handle_fetch_reply(proto::FetchReply& reply);
  void handle_link_reset(const std::string& name);

  void append_batch(std::string_view entries, Version last_version, std::uint64_t history_time_ms);
  // Returns the number of a round that starts after this call.
  std::uint64_t request_round();
  void set_standbys(std::vector<std::string> addresses) { standbys_ = std::move(addresses); }
  void set_scheduling_delay(Duration delay) { scheduling_delay_ = delay; }

  const RecordHeader& get_epoch_start() const { return epoch_start_; }
  std::uint64_t get_confirmed_round() const { return confirmed_round_; }
  // True if a later epoch has deposed this writer before its lease could have expired.
  bool is_wrongly_suspected() const { return is_wrongly_suspected_; }
  std::uint64_t get_uncommitted_bytes() const { return appended_bytes_ - committed_bytes_; }
  const CommitPacer& get_pacer() const { return pacer_; }

  const TopologyPtr& get_topology() const override { return topology_; }
  bool can_change_topology() const override;
  void append_topology(proto::Topology topology) override;
  bool is_replica_current(std::string_view name) const override;
  std::optional<std::uint64_t> find_durable_index(std::string_view name) const override;
  std::optional<Error> find_write_error() const override;
  CommitPoint get_commit_point() const override { return commit_point_; }
  std::uint64_t get_committed_bytes() const override { return committed_bytes_; }
  void set_trim_index(std::uint64_t index) override { trim_index_ = std::max(trim_index_, index); }

 private:
  bool is_serving() const { return commit_index_ >= epoch_start_.index; }
  Duration get_tick_interval() const;
  // Returns the highest value that `get_value` reaches on a quorum of the log members.
  template <typename Function>
  std::uint64_t find_quorum_value(Function get_value) const;

  void append_record(LogRecordPtr record);
  void update_replica_set();
  bool has_bound_disk(const proto::Topology& topology, const std::string& name) const;
  void update_disk_bindings();
  void start_verifications();
  void schedule_flush();
  void flush_messages();
  proto::AppendRequest& start_request(const ReplicaProgress& progress, proto::Message& message) const;
  // Returns true if it stopped after a very large record.
  bool send_records(const std::string& name, ReplicaProgress& progress);
  void send_commit_index(const std::string& name, ReplicaProgress& progress);
  void update_relay();
  void update_catch_up(const std::string& name, ReplicaProgress& progress);
  void send_base(const std::string& name, ReplicaProgress& progress, proto::LogBase base);
  // Returns null unless the record after the replica's sent position is in memory and fits into its window.
  const LogRecord* find_next_record(ReplicaProgress& progress) const;
  bool is_needed_for_epoch_start(const ReplicaProgress& lagging) const;
  void request_fetch(const std::string& name, ReplicaProgress& progress);
  void send_heartbeat(const std::string& name, ReplicaProgress& progress);
  void start_round();
  void update_commit();
  void update_confirmation();
  bool is_lagging(const ReplicaProgress& progress) const;
  void update_pacer();
  void handle_tick();
  void report_failure(std::string reason);
  void report_events();

  EventLoop& loop_;
  ReplicaDiscovery& directory_;
  proto::Holder holder_;
  const StoreOptions& options_;
  Handlers handlers_;
  std::vector<proto::EpochSpan> epochs_;
  RecordHeader epoch_start_;
  // The voters of a recovery that can count in the adopted topology, and have not yet stored `epoch_start`.
  std::set<std::string> awaited_names_;
  TopologyPtr topology_;
  std::vector<std::string> standbys_;
  Duration scheduling_delay_{};
  std::map<std::string, ReplicaProgress, std::less<>> replicas_;  // The members and the learner.

  LogTail tail_;  // Never empty. Holds every uncommitted record of this epoch.
  std::uint64_t commit_index_ = 0;
  CommitPoint commit_point_;
  std::uint64_t appended_bytes_ = 0;
  std::uint64_t committed_bytes_ = 0;
  std::uint64_t trim_index_ = 0;
  std::uint64_t learner_change_index_ = 0;  // 0 if the learner has not changed in this epoch.
  std::uint64_t binding_index_ = 0;         // No later record changes the disk of a member.
  std::uint64_t last_fetch_id_;
  CommitPacer pacer_;
  LearnerPacer learner_pacer_;
  RelayPlanner relay_{options_.min_relay_bytes_per_second};

  std::uint64_t started_round_ = 0;
  std::uint64_t requested_round_ = 0;
  std::uint64_t answered_round_ = 0;  // Also counts voters whose verification is pending.
  std::uint64_t confirmed_round_ = 0;
  // Ticks and not the clock, so that a pause of this process is not attributed to the replicas.
  std::uint64_t tick_count_ = 0;
  std::uint64_t contact_tick_ = 0;  // Since this tick, a quorum has replied.
  std::uint64_t timed_round_ = 0;
  Instant timed_round_start_ = loop_.get_time();
  Instant renewal_time_ = loop_.get_time();  // The start of a recent round that a quorum has answered.
  bool is_wrongly_suspected_ = false;
  Duration disk_timeout_;
  Instant recovery_progress_time_;
  Instant use_time_;  // Of the last batch or requested round.
  std::string failure_reason_;

  bool has_new_large_record_ = false;
  std::unique_ptr<Timer> flush_timer_;
  std::unique_ptr<Timer> event_timer_;
  std::unique_ptr<Timer> tick_timer_;
};

}  // namespace tillerkv
