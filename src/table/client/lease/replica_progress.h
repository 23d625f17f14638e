#pragma once

#include <deque>
#include <optional>
#include <span>

#include "common/time.h"
#include "log.pb.h"
#include "protocol/log_record.h"
#include "table/client/lease/peer_feed.h"
#include "table/client/lease/replica_catch_up.h"
#include "table/client/lease/replica_clock.h"
#include "table/client/store_options.h"

namespace tillerkv {

// What the lease holder knows of one log replica, on the present connection and therefore of one incarnation.
struct ReplicaProgress {
  struct SentRecord {
    std::uint64_t index;
    std::size_t bytes;
    std::string source_name;  // Of the replica that relays it; empty if it was sent directly.
  };

  // Sets the sent position to the end of the prefix that the replica's log shares with the log of `epochs`.
  void match_log(const proto::LogStatus& status, std::span<const proto::EpochSpan> epochs);
  // Counts `record`, which follows the sent position, as sent.
  void record_send(const LogRecord& record, std::string_view source_name = {});
  bool awaits_relayed_records() const { return received_index < relayed_index; }
  // Returns the source_name of the record after received_index.
  std::string get_awaited_source() const;
  // Moves the sent position back to before the first relayed record that the replica has not received.
  void rewind_relayed_records();
  // `tick_count` is the writer's.
  void record_reply(const proto::AppendReply& reply, Instant now, std::uint64_t tick_count);

  // Returns whether another record may be sent. The window is `uncommitted_bytes` plus a catch-up window.
  bool check_window(std::size_t uncommitted_bytes, const StoreOptions& options);
  // Call once per tick. Grows the catch-up window if check_window has failed since the last call, or else shrinks it.
  void resize_window(const StoreOptions& options, Instant now);

  bool is_responsive(const StoreOptions& options, Instant now) const {
    return now - reply_time < options.lease_duration;
  }
  // Whether its replies keep the lease. Commits and confirmations require is_counted.
  bool is_voter() const { return is_counted() || (is_bound && is_verified_by_election); }
  bool is_counted() const { return is_verified && is_bound; }
  // The replica's log is known to match through this index.
  std::uint64_t get_held_index() const { return std::max(matched_index, durable_index); }

  bool is_matched = false;
  std::uint64_t matched_index = 0;
  // The replica's log matches through this position once it has received what was sent.
  std::uint64_t sent_index = 0;
  std::uint64_t sent_epoch = 0;
  std::uint64_t sent_commit_index = 0;
  std::uint64_t durable_index = 0;
  std::uint64_t received_index = 0;
  std::uint64_t relayed_index = 0;  // The last record that was sent through another replica.
  bool can_relay = false;           // As in AppendReply. After a failure to relay, false until the next reply.
  Instant gap_time{};               // When it last lacked a relayed record.
  std::deque<SentRecord> unacknowledged;
  std::size_t unacknowledged_bytes = 0;
  double catch_up_window_factor = 1;
  bool was_window_full = false;          // Since the last tick.
  std::uint64_t acknowledged_bytes = 0;  // In the present period of the CommitPacer.
  std::uint64_t acknowledged_round = 0;
  ReplicaClock clock;
  Instant reply_time;
  std::uint64_t reply_tick = 0;    // The writer's tick count at reply_time.
  std::uint64_t renewal_tick = 0;  // The same at the last reply on the RenewalLinks.
  // When a part of a long message last arrived from the replica, or left the queue of its connection.
  Instant transfer_time;
  std::size_t queued_bytes = 0;  // On its connection, at the last tick.
  std::optional<Error> disk_error;

  // The newest topology binds the newest ID of the replica's disk.
  bool is_bound = false;
  bool needs_verification = false;  // As in AppendReply.
  bool is_verified = false;
  bool is_verified_by_election = false;
  std::uint64_t verify_index = 0;

  // Until `epoch_start` is committed, the records that this replica lacks may be uncommitted, and are fetched from a
  // matched replica. After that, they are streamed.
  std::unique_ptr<ReplicaCatchUp> catch_up;
  // Under a high load, the other members send those records instead. The sent position then follows durable_index.
  std::optional<PeerFeed> feed;
  Instant next_feed_time;  // After a feed has failed.
  // 0 if no fetch is outstanding.
  std::uint64_t fetch_id = 0;
  std::uint64_t fetch_last_index = 0;
  std::string fetch_source_name;
  Instant fetch_time;  // Of the request, or of the source's last progress.
};

}  // namespace tillerkv
