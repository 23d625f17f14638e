#pragma once

#include <functional>

#include "table/client/lease/append_backlog.h"
#include "table/client/lease/log_replicator.h"
#include "table/client/log_control.h"
#include "table/client/store_options.h"

namespace tillerkv {

// The winner of one epoch. It appends `epoch_start` and later records, passes replies and ticks to its parts, and
// decides when the epoch has failed. Handlers run from a timer, and may destroy the writer.
class LogWriter : public LogControl {
 public:
  struct Handlers {
    // The commit point or the confirmed round advanced, after `epoch_start` was committed.
    std::function<void()> handle_progress;
    // The writer can no longer hold the lease.
    std::function<void(const std::string& reason)> handle_failure;
  };

  // `adopted_tail` is empty, or ends with the last record of the adopted log. It spares a lagging voter a fetch.
  LogWriter(EventLoop& loop, EventLoop& compression_loop, ReplicaDiscovery& discovery, proto::Holder holder,
            const StoreOptions& options, const ElectionResult& election, std::span<const LogRecordPtr> adopted_tail,
            Handlers handlers);

  void handle_append_reply(const std::string& name, const proto::AppendReply& reply);
  Result<void> handle_fetch_reply(proto::FetchReply& reply) { return replicator_.handle_fetch_reply(reply); }
  void handle_link_reset(const std::string& name);

  void append_batch(std::string_view entries, Version last_version, std::uint64_t history_time_ms);
  // Returns the number of a round that starts after this call.
  std::uint64_t request_round();
  void set_standbys(std::vector<std::string> addresses) { renewer_.set_standbys(std::move(addresses)); }
  void set_scheduling_delay(Duration delay) { renewer_.set_scheduling_delay(delay); }

  const RecordHeader& get_epoch_start() const { return log_.get_epoch_start(); }
  std::uint64_t get_last_commit_time_ms() const { return log_.get_last().commit_time_ms; }
  std::uint64_t get_confirmed_round() const { return renewer_.get_confirmed_round(); }
  // True if a later epoch has deposed this writer before its lease could have expired.
  bool is_wrongly_suspected() const { return is_wrongly_suspected_; }
  std::uint64_t get_uncommitted_bytes() const { return log_.get_uncommitted_bytes(); }
  bool is_backlog_full() const { return backlog_.is_full(); }
  const CommitPacer& get_pacer() const { return pacer_.get_commit_pacer(); }

  const TopologyPtr& get_topology() const override { return membership_.get_topology(); }
  bool can_change_topology() const override { return membership_.can_change_topology(); }
  void append_topology(proto::Topology topology) override;
  void append_publication(proto::Topology topology, std::uint64_t job_id, const PublicationBatch& batch) override;
  bool is_replica_current(std::string_view name) const override { return membership_.is_replica_current(name); }
  std::optional<std::uint64_t> find_durable_index(std::string_view name) const override {
    return membership_.find_durable_index(name);
  }
  std::optional<Error> find_write_error() const override { return membership_.find_write_error(); }
  std::uint64_t estimate_median_time_ms() const override;
  CommitPoint get_commit_point() const override { return log_.get_commit_point(); }
  std::uint64_t get_committed_bytes() const override { return log_.get_committed_bytes(); }
  void set_trim_index(std::uint64_t index) override { log_.advance_trim_index(index); }
  void set_gc_state(const GcState& state) override { gc_state_ = state; }

 private:
  RecordHeader create_batch_header(Version last_version, std::uint64_t history_time_ms);
  void append_topology_record(proto::Topology topology, RecordHeader header, std::string_view entries);
  void append_record(const LogRecordPtr& record);
  void schedule_flush();
  void flush_messages();
  void start_verifications();
  void update_backlog();
  void update_commit();
  bool is_epoch_start_overdue() const;
  void handle_tick();
  void report_failure(std::string reason);
  void report_events();

  EventLoop& loop_;
  ReplicaDiscovery& discovery_;
  Handlers handlers_;
  std::uint64_t fetch_id_base_ = loop_.draw_random() >> 1;
  EpochLog log_;
  LogMembership membership_;
  LeaseRenewer renewer_;
  ReplicationPacer pacer_;
  LogReplicator replicator_;
  AppendBacklog backlog_;

  GcState gc_state_;
  Duration disk_timeout_;
  Instant recovery_progress_time_;  // When a replica last acknowledged a further record.
  Instant next_flush_time_ = loop_.get_time();
  std::string failure_reason_;
  bool is_wrongly_suspected_ = false;
  std::unique_ptr<Timer> flush_timer_;
  std::unique_ptr<Timer> event_timer_;
  std::unique_ptr<Timer> tick_timer_;
};

}  // namespace tillerkv
