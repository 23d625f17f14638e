#pragma once

#include "table/shard/repair/range_copier.h"

namespace tillerkv {

// Turns damaged blocks into missing ranges, which the RangeCopier then fills. Runs on the apply loop.
// It locates their key ranges, checks that other replicas can read those, makes them missing durably, removes the
// blocks, and has the store reopened, because its caches still hold what the blocks contained.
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

 private:
  void handle_location(Result<FileDamage>& damage);
  void start_probing();
  void probe_next_range();
  void distrust_ranges();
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
