#pragma once

#include <memory>
#include <set>

#include "protocol/channel_server.h"
#include "table/log/append_relay.h"
#include "table/log/follower_hub.h"
#include "table/log/health_cache.h"
#include "table/log/leader_tunnels.h"
#include "table/log/lease_state.h"
#include "table/log/log_disk.h"
#include "table/log/log_page_server.h"
#include "table/log/log_publisher.h"
#include "table/log/log_recovery.h"
#include "table/log/log_scrubber.h"
#include "table/log/notice_broadcaster.h"
#include "table/log/reorder_buffer.h"
#include "table/log/replication_lag.h"

namespace tillerkv {

// One replica of the lease and the commit log. It starts nothing itself: it grants epochs, refuses lower ones, and
// stores what the holder of its promised epoch sends.
class LogReplica {
 public:
  LogReplica(Host& host, EventLoop& loop, const Identity& identity, const LogOptions& options, RecoveredLog log);

  // Calls `handle_status` on the replica's loop. Thread-safe.
  void collect_status(std::function<void(proto::LogStatus)> handle_status);
  // The replica passes it on to the servers that request it. Thread-safe.
  void set_health_summary(proto::HealthSummary summary);
  // Passes what other log replicas announce, so that a replica that receives no appends detects that its log lags,
  // and witnesses changes of the members. `topology` may be null. Thread-safe.
  void report_committed_state(TopologyPtr topology, const CommitPoint& point);

 private:
  // What the replica knows of the log of its promised epoch's holder.
  struct MatchState {
    std::uint64_t matched_index = 0;
    std::uint64_t durable_index = 0;
    std::uint64_t verify_index = 0;
    std::uint64_t commit_index = 0;  // May exceed matched_index.
  };

  Result<void> handle_message(ChannelId id, Channel& channel, proto::Message& message);
  void handle_close(ChannelId id);
  void handle_tick();

  void handle_vote(ChannelId id, const proto::VoteRequest& request);
  void handle_grant(ChannelId id, const proto::VoteRequest& request);
  void record_bindings(const proto::VoteRequest& request);
  void renew_grant(ChannelId id, const proto::VoteRequest& request);
  bool is_granted_to(std::uint64_t epoch, const proto::Holder& holder) const;
  void promise_epoch(std::uint64_t epoch, const proto::Holder& holder);

  Result<void> handle_append(ChannelId id, proto::AppendRequest& request);
  void handle_renewal(ChannelId id, Channel& channel, const proto::AppendRequest& request);
  void handle_relayed_append(proto::AppendRequest& request);
  void advance_match();
  void report_gap();
  Result<void> install_base(const proto::LogBase& base);
  Result<bool> store_records(proto::AppendRequest& request);
  void record_match(std::uint64_t index);
  void handle_commit_hint(const proto::CommitPoint& hint);
  void advance_commit(std::uint64_t index);
  proto::Message create_append_reply(std::uint64_t epoch) const;
  void handle_fetch(ChannelId id, const proto::FetchRequest& request);
  void relay_stored_records(ChannelId id, const proto::FetchRequest& request);
  void trim_log();
  void release_oldest_segment(std::uint64_t max_index);
  void trim_through(std::uint64_t index);

  // Defined in log_replica_purge.cpp.
  Result<void> handle_purge(ChannelId id, const proto::PurgeRequest& request);
  Result<void> adopt_base_as_former_member(const proto::LogBase& base);
  void advance_purge(ChannelId id, const proto::PurgeRequest& request, const CommitPoint& durable_point);

  Result<void> handle_initialize(ChannelId id, const proto::Topology& topology);
  void handle_trust(ChannelId id);
  // Until a leader verifies it, a trusted replica counts only in a recovery election.
  bool is_trusted() const { return state_.trusted_topology_index() != 0; }
  void verify_if_caught_up();
  void mark_verified();
  void witness_log_generation(std::uint64_t generation, std::uint64_t epoch);
  // Until `init` or the ReplicaDiscovery has chosen a cluster, any candidate or leader may belong to another one.
  bool has_joined() const { return identity_.context->get_instance_id() != 0; }
  void handle_history_report(const proto::HistoryReport& report);
  void detect_fork(const CommitPoint& point);
  void save_cluster_context();
  bool has_fork() const { return identity_.context->has_fork(); }
  bool is_stopped() const { return has_fork() || identity_.context->has_diverged(); }
  // Fails if `topology` shows that the records after commit_index_ must not be replaced.
  Result<void> check_divergence(const proto::Topology& topology);
  void report_undecided_records() const;
  TopologyPtr find_member_topology() const;
  void update_lag();

  void describe_replica(proto::LogStatus& status) const;
  void send_full_status(ChannelId id, std::uint64_t request_id, const proto::LogScrubCounts& scrub_counts);
  void send_status(ChannelId id, std::uint64_t request_id, bool is_granted, bool needs_shards);
  TopologyPtr describe_notice(proto::LogNotice& notice) const;
  void load_chunk(Version after_version, LogPageServer::ChunkCallback callback);
  void save_state();
  void save_commit_point();

  EventLoop& loop_;
  Identity identity_;
  std::size_t cache_bytes_;
  std::size_t retention_bytes_;
  std::size_t relayed_chunk_bytes_;
  proto::LogState state_;
  LogIndex index_;
  std::uint64_t commit_index_;
  std::uint64_t durable_commit_index_;  // The records through it are committed and on this disk, in every epoch.
  std::uint64_t saved_commit_index_;    // Passed to disk_ with the state or with records.
  Instant save_time_;
  Instant append_time_;
  std::uint64_t trim_index_ = 0;
  std::uint32_t failed_epoch_count_ = 0;
  bool is_verified_;
  bool is_verifying_ = false;
  bool has_saved_fork_;
  bool has_saved_divergence_;
  CommitPoint reported_point_;                     // The newest in a HistoryReport.
  std::set<std::string> reported_seed_addresses_;  // Since the last periodic notice.
  MatchState match_;
  TopologyPtr announced_topology_;
  CommitPoint announced_point_;  // Its epoch is 0 if only its index is known.
  ReplicationLag lag_;
  HealthCache health_;
  struct Retirement {
    RetiredSegments segments;
    CommitPoint last_point;  // They hold no later record.
  };
  // By a version through which only those segments hold commits. A purge waits for no segment of a later one.
  std::map<Version, Retirement> retirements_;

  LogDisk disk_;
  ChannelServer channels_;
  FollowerHub follower_hub_;
  LogPublisher publisher_;
  LogPageServer page_server_;
  LogScrubber scrubber_;
  RelaySender relay_sender_{loop_, identity_};
  ReorderBuffer reorder_buffer_{loop_, [this] { report_gap(); }};
  LeaderTunnels tunnels_{loop_, identity_, channels_};
  std::unique_ptr<Timer> tick_timer_;
  LeaseState lease_;
  NoticeBroadcaster broadcaster_;
  std::unique_ptr<Timer> save_timer_;
  std::unique_ptr<Timer> reply_timer_;
};

}  // namespace tillerkv
