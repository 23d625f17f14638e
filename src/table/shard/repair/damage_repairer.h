// A read, a compaction or a scrub can find a failed checksum. The server keeps serving its other rows, and repairs the
// block in four steps.
//
// 1. It scans the file for the readable keys on both sides of the block.
// 2. It checks that other replicas together can read all rows between them from durable files, and are not about to
//    erase them. Until then it changes nothing, and `status` shows `corruption`.
// 3. It stops serving that range at every version, and flushes a range tombstone over it. No row of the block is
//    visible any more, in the newest files, in the history or after a replay of the flushes. Only then it overwrites
//    the block with an empty one, which therefore changes no readable row, and reopens its store.
// 4. It copies the range from another replica.
//
// Damage without a key range, such as a missing file, needs a rebuild of the whole store:
//
//   Step                                        Condition
//   ----                                        ---------
//   Rename newest/ to damaged/, and rebuild     Each of the server's shards has another replica that is durable,
//   from the log and the other replicas         current and reports no damage, or has been on this server since the
//                                               first record of an untrimmed log. Replicas of one shard that can serve
//                                               reads take turns: each publishes a claim in its status, and then
//                                               requests the statuses of the others. One whose files could not be
//                                               opened again also needs two other durable replicas of each shard that
//                                               the log cannot rebuild
//   Rename newest/ to suspended/, and damaged/  The rebuild has not advanced for 10 s, a shard has no intact replica,
//   back                                        damaged/ opens, and the log or its saved records cover all later
//                                               commits. The store reports corruption until the first step applies
//                                               again, which resumes the rebuild
//   Delete damaged/                             The rebuilt rows are durable. If the disk is nearly full, already when
//                                               each shard has two other durable replicas, one without damage
#pragma once

#include "table/shard/repair/range_copier.h"

namespace tillerkv {

// Turns damaged blocks into missing ranges, which the RangeCopier then fills. Runs on the apply loop.
// It locates their key ranges, checks that other replicas can read those, erases them durably, removes the
// blocks, and has the store reopened.
class DamageRepairer {
 public:
  enum class Phase {
    idle,
    locating,
    probing,
    lacks_source,  // No other replica can read some of the ranges. It probes again periodically.
    probed,
    flushing,
    removing,
    reopening,
    unconfined,  // Only an erasure of the store removes the damage.
  };
  struct Handlers {
    std::function<void()> request_flush;
    std::function<void()> reopen_store;
    std::function<void(const Error&)> handle_write_error;
  };

  DamageRepairer(EventLoop& loop, StoreWorker& worker, ShardState& state, const ReplicaDiscovery& directory,
                 PeerClient& peers, RangeCopier& copier, Handlers handlers);

  Phase get_phase() const { return phase_; }
  // The store reports damage. Does nothing during a repair.
  void start_repair();
  // `writer` is that of a newly opened store, or null when the store stops accepting writes. A repair outlasts that,
  // because the store fails at each atomic mutation of a damaged row.
  void set_writer(ShardWriter* writer);
  // Executes the step that is due, if any.
  void advance_repair();
  bool is_awaiting_flush() const { return phase_ == Phase::flushing; }

 private:
  void handle_location(Result<FileDamage>& damage);
  void start_probing();
  void probe_next_range();
  // Tries `sources` in order for a prefix of the last unprobed range.
  void probe_sources(std::vector<std::string> sources, const Error& last_error);
  void erase_ranges();
  void remove_damage();
  void finish_repair();

  EventLoop& loop_;
  StoreWorker& worker_;
  ShardState& state_;
  const ReplicaDiscovery& directory_;
  PeerClient& peers_;
  RangeCopier& copier_;
  Handlers handlers_;
  ShardWriter* writer_ = nullptr;
  Phase phase_ = Phase::idle;
  FileDamage damage_;
  int repetition_count_ = 0;  // Of damage_, in consecutive repairs.
  std::vector<KeyRange> unprobed_ranges_;
  std::uint64_t copy_sequence_ = 0;  // Of the write that made the ranges missing.
  std::unique_ptr<Timer> timer_;
  std::unique_ptr<Timer> probe_timer_;
};

}  // namespace tillerkv
