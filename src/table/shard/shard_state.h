// What the loops of a shard replica share. The read path loads atomics only.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "common/guarded.h"
#include "shard.pb.h"
#include "table/shard/load_sampler.h"
#include "table/shard/shard_format.h"
#include "table/shard/version_retention.h"

namespace tillerkv {

// A commit point that one thread stores and others load without a lock.
class AtomicPoint {
 public:
  void store_point(const CommitPoint& point) {
    ++sequence_;
    version_ = point.version;
    epoch_ = point.epoch;
    index_ = point.index;
    ++sequence_;
  }

  CommitPoint load_point() const {
    while (true) {
      const std::uint64_t sequence = sequence_;
      const CommitPoint point{version_, epoch_, index_};
      if (sequence % 2 == 0 && sequence == sequence_) return point;
    }
  }

 private:
  std::atomic<std::uint64_t> sequence_ = 0;  // Odd during a store.
  std::atomic<Version> version_ = 0;
  std::atomic<std::uint64_t> epoch_ = 0;
  std::atomic<std::uint64_t> index_ = 0;
};

// An immutable description of what is readable. Whoever holds it keeps the store open.
struct ShardView {
  std::shared_ptr<RowStore> store;  // Null while the store is closed.
  ShardLayout layout;
  std::uint64_t store_generation = 0;  // Counts the times that a store was opened.
  std::uint64_t revocation_count = 0;
};
using ShardViewPtr = std::shared_ptr<const ShardView>;

// Reports by `begin`, with `end` and the size and load fields.
using ShardMeasurements = std::map<std::string, proto::ShardReport>;

// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): fields are grouped in cache lines by rate of change.
struct ShardState {
  static constexpr std::size_t kCacheLineBytes = 64;

  explicit ShardState(const ShardOptions& options = {}) : retention(options) {
    view.set_value(std::make_shared<ShardView>());
    shard_measurements.set_value(std::make_shared<ShardMeasurements>());
  }

  // Whether a purge has sent a request recently. No whole file is then copied: it may hold the purged values.
  bool is_purging(Instant now) const { return now < purge_expiry_time.load(); }

  // Written by the apply loop. A range enters the view after its rows are written and applied_point is stored.
  alignas(kCacheLineBytes) AtomicPoint applied_point;
  // Incremented after `view` is replaced.
  alignas(kCacheLineBytes) std::atomic<std::uint64_t> view_generation = 0;
  // Raised before the rows of an available range are cleared or stop following applied_point. A read is valid only if
  // this still equals its view's count after the read.
  std::atomic<std::uint64_t> revocation_count = 0;
  Guarded<ShardViewPtr> view;

  // The newest commit point that a log replica has announced.
  alignas(kCacheLineBytes) AtomicPoint announced_point;
  std::atomic<std::uint64_t> trim_index = 0;  // As in ShardStatus.
  // Readers pass on only a commit hint above this index. It is reset periodically, so that a wrong hint does not last.
  std::atomic<std::uint64_t> hinted_index = 0;
  // The leader asks that the rows become durable through this index, so that it can trim the log.
  std::atomic<std::uint64_t> requested_flush_index = 0;
  std::atomic<Instant> write_start_time = Instant::max();   // Of the write in progress.
  std::atomic<Instant> flush_start_time = Instant::max();   // Of the flush in progress.
  std::atomic<Instant> purge_expiry_time = Instant::min();  // Until then, the status has is_purging.
  std::atomic<std::uint64_t> copied_bytes = 0;
  std::atomic<Instant> copy_resume_time = Instant();  // RangeCopier::get_resume_time.
  // The index after which the erased rows need the log, while the server may still return to them; otherwise 0.
  std::atomic<std::uint64_t> erased_index = 0;
  std::atomic<bool> is_claiming_repair = false;  // As in ShardStatus.
  std::atomic<bool> needs_scrub = false;         // As in ShardPosition.
  // Of the replies that were copied from replicas that needed a scrub. Only the apply loop uses it.
  std::uint64_t unconfirmed_copy_count = 0;
  std::atomic<bool> is_copying_staged_files = false;  // As in ShardStatus.
  Guarded<std::optional<Error>> store_error;
  Guarded<RowStoreStatistics> statistics;
  Guarded<std::shared_ptr<const ShardMeasurements>> shard_measurements;
  Guarded<std::vector<KeyRange>> damaged_ranges;  // Those that a repair may erase without further probes.
  Guarded<proto::ScrubCounts> scrub_counts;       // Only the apply loop sets it.
  VersionRetention retention;
  LoadSampler load_sampler;
  // The time spent in the row store since StoreMonitor last took it: by the apply loop, and by the mean read loop.
  std::atomic<Duration::rep> write_busy_time = 0;
  std::atomic<Duration::rep> read_busy_time = 0;
  std::atomic<float> utilization = 0;  // See proto::ShardStatus.
};

// Reports an error of the store with that generation. Callable from any loop.
using StoreErrorHandler = std::function<void(std::uint64_t store_generation, const Error& error)>;

}  // namespace tillerkv
