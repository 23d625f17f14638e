// What a shard replica stores beside the rows. The position is the store's metadata, which every write replaces.
// The topology and the lists of ranges can be large and change rarely, so each is a row beyond the key space.
//
// The shard's metadata is eight varints: format version; version, epoch and index of the last applied record; its
// history time in ms; the number of ranges copied from other replicas; the GC watermark, which releases before 0.3.0
// omit; and 1, which is omitted while needs_scrub is set. During the replay of a refill, 0 takes its place, followed by
// the strings begin and end and the varint index of RefillReplay. Four rows are local to the server:
//
//   Key                  Value
//   ---                  -----
//   \xff\xff/topology    The Topology message at that record
//   \xff\xff/available   For each range that the server holds: string begin, string end, varint lowest readable
//                        version, varint number of its newest copied chunk
//   \xff\xff/past        The ranges that are readable below their lowest readable version. A varint version below which
//                        no range may be copied; then for each interval of versions: varint first, varint end, and a
//                        string with ranges in the format of available. If the row is absent, there are none, and the
//                        first varint is the applied version
//   \xff\xff/distrusted  The ranges that a repair must rewrite, in the format of available. It may be absent
#pragma once

#include <string>
#include <string_view>

#include "protocol/conversions.h"
#include "table/rows/row_store.h"
#include "table/shard/past_ranges.h"

namespace tillerkv {

// The missing `range` holds exactly its rows as of log index `index`.
struct RefillReplay {
  bool operator==(const RefillReplay&) const = default;

  KeyRange range;
  std::uint64_t index = 0;
};

struct ShardPosition {
  CommitPoint point;  // Of the last applied record.
  std::uint64_t history_time_ms = 0;
  std::uint64_t copy_sequence = 0;      // The number of chunks that were copied into this store.
  std::optional<Version> gc_watermark;  // The highest in the log. Releases before 0.3.0 stored none.
  // A release before 0.4.0, whose repairs could leave wrong rows, has written the store or the source of a copy since
  // the last complete scrub.
  bool needs_scrub = false;
  // Stored only with needs_scrub. It is no local row, because release 0.3.0 would keep that while it changes the range.
  std::optional<RefillReplay> refill_replay;
};

struct ShardLayout {
  TopologyPtr topology;  // At the position; null at index 0.
  AvailableRanges available = AvailableRanges::create_whole();
  PastRanges past;
  // Missing ranges whose tiers of the store may disagree, so that a copy must rewrite even their equal rows.
  AvailableRanges distrusted;
};

std::string encode_position(const ShardPosition& position);
// Empty `metadata` is index 0. An unknown format version is not `corruption`, so that the store is not erased.
Result<ShardPosition> decode_position(std::string_view metadata);

void append_topology_row(std::string& mutations, const proto::Topology& topology);
void append_range_rows(std::string& mutations, const ShardLayout& layout);
Result<ShardLayout> read_layout(RowStore& store, const ShardPosition& position);

}  // namespace tillerkv
