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

// The rows of `range` at `version`, read from another replica.
struct Chunk {
  struct PastVersion {
    Version version = 0;
    std::string mutations;
  };

  KeyRange range;
  Version version = 0;
  std::string mutations;                    // Yield the rows when applied after those of `past_versions`.
  std::vector<LogRecordPtr> later_records;  // All that were applied after `version`.
  std::uint32_t row_count = 0;
  std::vector<PastVersion> past_versions;  // Of open snapshots: ascending, and below `version`.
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

  const ShardPosition& get_position() const { return position_; }
  const ShardLayout& get_layout() const { return view_.layout; }
  // The whole key space at index 0.
  const std::vector<KeyRange>& get_assigned() const { return assigned_; }
  bool has_missing_ranges() const { return available_ranges_ != assigned_; }
  // The total size of the mutations that this writer has written.
  std::uint64_t get_written_bytes() const { return written_bytes_; }

  // `records` follow the position and are filtered for the assigned ranges. Those without an effect may be missing.
  // Only the last may change the topology, and the publication of an import comes alone.
  Result<void> apply_records(std::span<const LogRecordPtr> records);
  // Discards all rows and continues after `base`, which is ahead of the position.
  Result<void> skip_to_base(const proto::LogBase& base);
  // The lowest version that a chunk of the missing `range` may hold.
  Version get_min_copy_version(const KeyRange& range) const;
  // `chunk.range` is missing and has been assigned since `chunk.version`. No version is below get_min_copy_version.
  Result<void> install_chunk(const Chunk& chunk);
  // Also shortens the list of available ranges, whose history below the GC watermark no longer matters.
  Result<void> raise_gc_watermark(Version gc_watermark, const ShardPosition& durable_position);

 private:
  ShardWriter(EventLoop& loop, ShardState& state, std::string server_name, std::function<void()> notify_readers);

  void add_entries(const LogRecord& record, ClearRangeClipper& clipper, bool should_filter);
  // Adopts `topology`, clears what is outside `kept` at `drop_version`, and writes both after entries_.
  Result<void> change_layout(TopologyPtr topology, std::span<const KeyRange> kept, Version drop_version);
  Result<void> apply_publication(const LogRecord& record, TopologyPtr topology);
  // Makes `range` missing from `version` on.
  void discard_range(const KeyRange& range, Version version);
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
  // The row of the newest PinRevocation joins the next write. A write of its own could wait for the space that the
  // revocation frees.
  std::string revocation_mutations_;
  Version revoked_version_ = 0;
  std::uint64_t written_bytes_ = 0;
};

}  // namespace tillerkv
