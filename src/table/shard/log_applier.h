#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "protocol/release.h"
#include "runtime/host.h"
#include "table/client/log_follower.h"
#include "table/shard/repair/damage_repairer.h"
#include "table/shard/repair/record_saver.h"
#include "table/shard/repair/refill_recovery.h"
#include "table/shard/repair/repair_sources.h"
#include "table/shard/repair/scrubber.h"

namespace tillerkv {

class WatchNotifier;

// Owns the store: opens it, feeds it the committed log and copied rows, decides when to flush it and how far to raise
// its GC watermark, and reopens it after an error. After damage that is not confined to key ranges, it erases the store
// if other servers hold its rows. If they turn out not to, it returns to the erased rows.
// Its methods run on `loop`, which blocks while the store does.
class LogApplier {
 public:
  LogApplier(Host& host, EventLoop& loop, ShardState& state, const Identity& identity,
             const std::vector<std::string>& table_addresses, const ShardOptions& options, RowStoreFactory open_store,
             std::function<void()> notify_readers, WatchNotifier& watches,
             std::function<void(TopologyPtr, const CommitPoint&)> handle_notice);

  void add_commit_hint(const CommitPoint& point);
  void handle_store_error(std::uint64_t store_generation, const Error& error);
  // The loop for calls that wait for a flush. Thread-safe.
  EventLoop& get_flush_loop() const { return flush_loop_; }
  Scrubber& get_scrubber() { return scrubber_; }

 private:
  void handle_directory_change();
  void open_store();
  void close_store();
  void record_error(const Error& error);
  void stop_store();
  void record_damage(const Error& error);
  void check_damage();
  void replace_range(const KeyRange& range);
  void record_scrub();
  bool request_erasure();
  void advance_repair();
  void record_full_disk(const Error& error);
  void clear_error();
  void follow_log();
  void handle_gap(const proto::LogBase& base);
  void cross_gap();
  void apply_saved_records(std::span<const LogRecordPtr> records);
  void handle_records(std::span<const LogRecordPtr> records);
  void run_maintenance();
  void advance_gc_watermark(const ShardPosition& durable_position);
  void flush_if_due(const std::string& durable_metadata, std::uint64_t durable_index);
  void track_erased_rows();
  void track_rebuild_progress();
  bool is_refill_check_pending(const KeyRange& shard) const;
  void recover_refills();
  bool is_rebuild_stalled() const;
  void release_if_rebuilt(const ShardPosition& durable_position);

  EventLoop& loop_;
  EventLoop& flush_loop_;
  ShardState& state_;
  ShardOptions options_;
  RowStoreFactory open_store_;
  std::function<void()> notify_readers_;
  WatchNotifier& watches_;
  std::function<void(TopologyPtr, const CommitPoint&)> handle_notice_;
  ReplicaDiscovery directory_;
  std::shared_ptr<RowStore> store_;
  std::uint64_t store_generation_ = 0;
  std::unique_ptr<ShardWriter> writer_;    // Non-null while the store serves reads.
  std::unique_ptr<LogFollower> follower_;  // Non-null while the store accepts writes.
  CommitPoint commit_hint_;                // Each is reported once, so a new follower gets the newest.
  PeerClient peers_{loop_, directory_};
  RangeCopier copier_;
  StoreWorker scrub_worker_;
  DamageRepairer repairer_;
  Scrubber scrubber_;
  Instant gc_watermark_time_;

  // An error stays in the status until the reopened store has flushed: opening it does not show that the disk works.
  bool has_reported_error_ = false;
  std::optional<Error> damage_;
  // Non-null while the store waits to be erased, needs the space of its erased rows, or is_rebuild_stalled.
  std::unique_ptr<RepairSources> repair_sources_;
  std::optional<proto::LogBase> gap_base_;     // While it is set, only saved records are applied.
  std::unique_ptr<RecordSaver> record_saver_;  // Null unless the server may return to erased rows.
  std::shared_ptr<RefillRecovery> refill_recovery_;
  std::string next_refill_key_;                // The shards below it were examined since the store was opened.
  ClusterVersion refill_cluster_version_ = 0;  // At which they were examined.
  bool should_erase_ = false;
  bool has_open_failed_ = false;
  Duration reopen_delay_{};
  Instant open_time_;
  // The first commit index that was announced after the store opened. The erased rows are not newer.
  std::uint64_t rebuild_index_ = 0;
  // The highest index through which a log replica is known to have discarded records.
  std::uint64_t trimmed_index_ = 0;
  // A number that changes while a rebuild advances, and the time of its last change.
  std::uint64_t rebuild_progress_ = 0;
  Instant rebuild_progress_time_;

  bool needs_prompt_flush_ = false;
  // When the last flush started, and the writer's byte count at that time.
  Instant flush_time_;
  std::uint64_t flushed_bytes_ = 0;
  // When the durable position was last seen to advance, and the writer's byte count at that time.
  struct {
    std::uint64_t index = 0;
    Instant time;
    std::uint64_t written_bytes = 0;
  } durable_progress_;

  std::unique_ptr<Timer> open_timer_;
  std::unique_ptr<Timer> maintenance_timer_;
  std::unique_ptr<Timer> repair_timer_;
  std::unique_ptr<Timer> gap_timer_;
};

}  // namespace tillerkv
