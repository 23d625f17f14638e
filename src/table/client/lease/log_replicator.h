#pragma once

#include <functional>

#include "table/client/lease/lease_renewer.h"
#include "table/client/lease/relay_planner.h"
#include "table/client/lease/replication_pacer.h"

namespace tillerkv {

// Sends each replica the records that it lacks: from memory, through relaying members, or read from another replica.
class LogReplicator {
 public:
  // `schedule_flush` must lead to a later call of flush_records. Fetches have IDs above `last_fetch_id`.
  LogReplicator(EventLoop& loop, const ReplicaDiscovery& discovery, const StoreOptions& options, const EpochLog& log,
                LogMembership& membership, const LeaseRenewer& renewer, ReplicationPacer& pacer,
                std::uint64_t last_fetch_id, std::function<void()> schedule_flush)
      : loop_(loop),
        discovery_(discovery),
        options_(options),
        log_(log),
        membership_(membership),
        renewer_(renewer),
        pacer_(pacer),
        last_fetch_id_(last_fetch_id),
        schedule_flush_(std::move(schedule_flush)) {}

  void record_append(std::size_t bytes);
  // Sends the new records and the commit index, within each replica's window.
  void flush_records();
  Result<void> handle_fetch_reply(proto::FetchReply& reply);
  void handle_tick();
  // Advances the sent position over the records that the replica has received from other replicas.
  void skip_relayed_records(ReplicaProgress& progress) const;
  // Sends to every member directly again.
  void stop_relay() { relay_.stop_relay(); }
  void cancel_fetches();

 private:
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

  EventLoop& loop_;
  const ReplicaDiscovery& discovery_;
  const StoreOptions& options_;
  const EpochLog& log_;
  LogMembership& membership_;
  const LeaseRenewer& renewer_;
  ReplicationPacer& pacer_;
  std::uint64_t last_fetch_id_;
  std::function<void()> schedule_flush_;
  RelayPlanner relay_{options_.min_relay_bytes_per_second};
  bool has_new_large_record_ = false;
};

}  // namespace tillerkv
