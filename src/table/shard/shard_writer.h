#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "log.pb.h"
#include "protocol/channel.h"
#include "protocol/log_record.h"
#include "table/shard/clear_range_clipper.h"
#include "table/shard/shard_state.h"

namespace tillerkv {

// The last part of a copy of `range`, whose rows at `base_version` are stored already.
struct CopiedRange {
  KeyRange range;
  Version base_version = 0;
  std::vector<VersionedMutations> changes;
  std::span<const LogRecordPtr> later_records;  // All that were applied after `changes`.
  std::string_view merge_begin;                 // As in AvailableRanges::add_range.
  bool needs_flush = false;                     // Before any reader sees the range.
};

// Makes every change to one open store, and publishes it to the readers. Runs on the apply loop.
// After an error, no further change is allowed, and what was published stays readable.
class ShardWriter {
 public:
  // Reads the position and the layout from `store`, and publishes them. `notify_readers` follows each publication.
  static Result<std::unique_ptr<ShardWriter>> open(EventLoop& loop, ShardState& state, const Identity& identity,
                                                   std::shared_ptr<RowStore> store, std::uint64_t store_generation,
                                                   std::function<void()> notify_readers);
  // Withdraws the store from the readers.
  void close_view();

  const std::string& get_server_name() const { return server_name_; }
  const ShardPosition& get_position() const { return position_; }
  const ShardLayout& get_layout() const { return view_.layout; }
  // The whole key space at index 0.
  const std::vector<KeyRange>& get_assigned() const { return assigned_; }
  bool has_missing_ranges() const { return available_ranges_ != assigned_; }
  // The total size of the mutations that this writer has written.
  std::uint64_t get_written_bytes() const { return written_bytes_; }
  // Rises with each write that changes the lists of ranges, which every write to a missing range does.
  std::uint64_t get_copy_write_count() const { return copy_write_count_; }

  // `records` follow the position and are filtered for the assigned ranges. Those without an effect may be missing.
  // Only the last may change the topology, and the publication of an import comes alone.
  Result<void> apply_records(std::span<const LogRecordPtr> records);
  // Continues after `base`, which is ahead of the position. All ranges are then missing, and keep their outdated rows.
  Result<void> skip_to_base(const proto::LogBase& base);
  // Makes `range` missing from `version` on, which is above every write to it. The next write stores that.
  void discard_range(const KeyRange& range, Version version);
  // Makes `range` missing at every version, because its rows may be wrong.
  Result<void> distrust_range(const KeyRange& range);
  // The same, and deletes its rows whatever the files hold, so that none of them is used again.
  Result<void> erase_range(const KeyRange& range);
  // The next write has rows from a replica that needs a scrub.
  void require_scrub();
  // A scrub has confirmed all rows.
  Result<void> record_scrub();

  Version get_oldest_version() const { return view_.store->get_gc_watermark(); }
  // The lowest version at which a copy of the missing `range` may start. That of a distrusted range starts with an
  // unconditional clear, which undoes the later writes.
  Version get_min_copy_version(const KeyRange& range) const;
  // Writes to `range`, which stays missing. The versions ascend from get_min_copy_version to at most the applied one.
  Result<void> write_missing_rows(const KeyRange& range, std::vector<VersionedMutations> entries);
  // The same for the rows of staged files, which replace those of the one range of `ingestion`.
  Result<void> ingest_missing_rows(const Ingestion& ingestion);
  // Writes `mutations` to the missing replay.range at the applied version, and stores `replay` in the position. Any
  // other change of that range removes it from there.
  Result<void> write_replayed_rows(RefillReplay replay, std::string_view mutations);
  // Makes a range available that has been assigned and missing since the start of its copy.
  Result<void> install_range(CopiedRange copy);
  // Also shortens the list of available ranges, whose history below the GC watermark no longer matters.
  Result<void> raise_gc_watermark(Version gc_watermark, const ShardPosition& durable_position);

 private:
  ShardWriter(EventLoop& loop, ShardState& state, std::string server_name, std::function<void()> notify_readers);

  bool can_rewrite_history() const;
  // The lowest version that no write to the missing `range` exceeds.
  Version get_min_write_version(const KeyRange& range) const;
  void add_entries(const LogRecord& record, ClearRangeClipper& clipper, bool should_filter);
  // Adopts `topology`, clears the ranges that it takes from this server, and writes both after entries_.
  Result<void> change_layout(TopologyPtr topology);
  // Ends the availability of `range` before `version`, in view_ only.
  void revoke_range(const KeyRange& range, Version version);
  void invalidate_refill_replay(const KeyRange& changed_range);
  // Makes `range` missing at every version, and writes that after entries_.
  Result<void> withdraw_range(const KeyRange& range);
  // No copy rewrites the distrusted ranges that are not assigned.
  Result<void> erase_unassigned_distrusted_ranges();
  Result<void> apply_publication(const LogRecord& record, TopologyPtr topology);
  // `ingestion`, if any, precedes entries_ in the same write.
  Result<void> write_entries(const Ingestion* ingestion = nullptr);
  void publish_view();

  EventLoop& loop_;
  ShardState& state_;
  std::string server_name_;
  std::function<void()> notify_readers_;
  LoadSampler::Selector load_selector_;
  ShardView view_;
  ShardPosition position_;
  std::vector<KeyRange> assigned_;
  std::vector<KeyRange> available_ranges_;
  std::vector<VersionedMutations> entries_;  // Of the next write.
  bool has_unwritten_ranges_ = false;        // The lists of available and past ranges must join the next write.
  std::uint64_t written_bytes_ = 0;
  std::uint64_t copy_write_count_ = 0;
};

}  // namespace tillerkv
