#pragma once

#include <absl/container/inlined_vector.h>

#include <functional>

#include "table/client/lease/lease_renewer.h"
#include "table/client/lease/record_compressor.h"
#include "table/client/lease/relay_planner.h"
#include "table/client/lease/replication_pacer.h"

namespace tillerkv {

// Sends each replica the records that it lacks: from memory, through relaying members, or read from another replica.
class LogReplicator {
 public:
  // `schedule_flush` must lead to a later call of flush_records. Fetches have IDs above `last_fetch_id`.
  LogReplicator(EventLoop& loop, EventLoop& compression_loop, const ReplicaDiscovery& discovery,
                const StoreOptions& options, const EpochLog& log, LogMembership& membership, LeaseRenewer& renewer,
                ReplicationPacer& pacer, std::uint64_t last_fetch_id, std::function<void()> schedule_flush)
      : loop_(loop),
        discovery_(discovery),
        options_(options),
        log_(log),
        membership_(membership),
        renewer_(renewer),
        pacer_(pacer),
        last_fetch_id_(last_fetch_id),
        schedule_flush_(std::move(schedule_flush)),
        compressor_(loop, compression_loop, options.min_compressed_record_bytes, schedule_flush_) {}

  // Call it when `record` is in the log.
  void record_append(const LogRecordPtr& record);
  // Sends the new records and the commit index, within each replica's window.
  void flush_records();
  Result<void> handle_fetch_reply(proto::FetchReply& reply);
  void handle_tick();
  // The replica has reported that the record after its received_index is overdue.
  void handle_gap(ReplicaProgress& progress);
  // Advances the sent position over the records that the replica has received from other replicas.
  void skip_relayed_records(ReplicaProgress& progress) const;
  // The next flush repeats every relayed record that is not known to have arrived.
  void rewind_relayed_records();
  void cancel_fetches();

 private:
  using Member = std::pair<const std::string, ReplicaProgress>;
  using Members = absl::InlinedVector<Member*, 8>;

  // Returns true if it stopped after a very large record.
  bool send_records(const std::string& name, ReplicaProgress& progress);
  // Sends the next records and the commit index once for all members that have been sent every earlier record.
  // Returns whether it has sent a request, and further records remain.
  bool relay_records();
  Members list_relay_members() const;
  const Member* select_source(const Members& members);
  // Whether the committed records from `next_index` on exceed `bytes`, or have left the memory.
  bool lacks_committed_bytes(std::uint64_t next_index, std::size_t bytes) const;
  void update_feed(const std::string& name, ReplicaProgress& progress);
  void handle_feed_reply(ReplicaProgress& progress, const proto::FetchReply& reply);
  void compress_record(const LogRecordPtr& record);
  void send_positions();
  void record_transfers(const std::string& name, ReplicaProgress& progress);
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
  LeaseRenewer& renewer_;
  ReplicationPacer& pacer_;
  std::uint64_t last_fetch_id_;
  std::function<void()> schedule_flush_;
  RecordCompressor compressor_;
  RelayPlanner relay_{options_.min_relay_bytes_per_second};
  std::size_t relay_count_ = 0;      // Of requests with records. It rotates the source.
  std::uint64_t flushed_index_ = 0;  // The last record of the previous flush or relayed request.
  std::unique_ptr<Timer> position_timer_ = loop_.create_timer([this] { send_positions(); });
  bool has_new_large_record_ = false;
};

}  // namespace tillerkv
