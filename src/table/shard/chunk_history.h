#pragma once

#include "table/shard/shard_writer.h"

namespace tillerkv {

// The oldest this many open snapshots are copied with a range. Each costs its source one more read of every chunk.
inline constexpr std::size_t kMaxCopiedSnapshotCount = 16;

// The value of CopyOptions.rows_digest for the rows of `reply`.
std::uint64_t compute_rows_digest(const proto::RangeReply& reply, const proto::CopyOptions& options);

// Stores `past_chunks` in `chunk` as differences. Each is the result of fill_chunk for the same first key at a lower
// version than its predecessor, the first of which is `chunk`. The range of `chunk` shrinks to what all cover.
void add_past_chunks(std::span<const Chunk> past_chunks, Chunk& chunk);

}  // namespace tillerkv
