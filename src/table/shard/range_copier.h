#pragma once

#include <functional>
#include <memory>
#include <set>

#include "table/client/reads/read_router.h"
#include "table/shard/copy_starts.h"
#include "table/shard/shard_options.h"
#include "table/shard/shard_writer.h"

namespace tillerkv {

// Converts the rows of `reply` to mutations, and shortens the range of `chunk` to the part that they cover.
Result<void> fill_chunk(const proto::ReadReply& reply, Chunk& chunk);

// Copies the assigned ranges that are missing from other replicas, in chunks; see journal/checkpoints.md.
// Each chunk is also read at the versions of the open snapshots that precede the start of its copy. That set only
// shrinks, so short snapshots cannot slow a copy down; see journal/pins.md. Runs on the apply loop.
class RangeCopier {
 public:
  struct Handlers {
    // A missing range, which ends at or before the end of its shard, is now available.
    std::function<void()> handle_range_copied;
    std::function<void(const Error&)> handle_write_error;
    std::function<RowStoreStatistics()> get_store_statistics;
    // Returns PinSet::list_copied_versions of this server.
    std::function<std::vector<Version>()> list_pinned_versions;
  };

  RangeCopier(EventLoop& loop, const ReplicaDiscovery& directory, const ShardOptions& options, Handlers handlers);

  // Discards the transfers whose range is no longer assigned, and copies what `writer` is missing. Must follow each
  // change of the assigned ranges. A null `writer` discards all transfers and the CopyStarts, and must precede a gap
  // or another writer. Allowed inside a handler.
  void restart_copying(ShardWriter* writer);
  // Must follow each ShardWriter::apply_records.
  void keep_records(std::span<const LogRecordPtr> records);
  // Returns the lower of `gc_watermark` and the versions of each chunk in flight.
  Version limit_gc_watermark(Version gc_watermark) const;
  // Returns the end of the rate limits' delay after the last copied chunk. Failed requests do not extend it.
  Instant get_resume_time() const { return resume_time_; }

 private:
  // The copying of one missing range.
  struct Transfer {
    const std::string& get_end() const { return std::max(chunk.range.end, end); }
    const Chunk& get_last_chunk() const { return past_chunks.empty() ? chunk : past_chunks.back(); }

    Chunk chunk;  // `range` is all that remains, until a reply shortens it. `version` is 0 unless a read is in flight.
    std::uint64_t read_id = 0;  // Shared by the reads that were sent together.
    std::size_t retained_bytes = 0;
    Duration charged_cost{};  // What the request added to next_request_time_.
    // Set after a failure. Until then the transfer occupies its slot; then another range may take it.
    std::optional<Instant> release_time;

    // The open snapshots that remain to be read for `chunk`, ascending. Unless it is empty, `chunk` has its rows.
    std::vector<Version> snapshot_versions;
    std::vector<Chunk> past_chunks;   // Of those that have been read, descending.
    proto::CopyOptions copy_options;  // With the digest of the last rows that were read.
    std::string end;                  // Of all that remains.
    std::size_t received_bytes = 0;
    // The last `snapshot_read_count` of snapshot_versions were requested together. These are their replies so far.
    std::map<Version, proto::ReadReply, std::greater<>> snapshot_replies;
    std::size_t snapshot_read_count = 0;
    bool has_concurrent_read_failed = false;  // For this chunk.
    // The snapshots whose read has failed once for this chunk.
    std::set<Version> failed_versions;
    // The snapshots that no replica could serve. The rest of the range is copied without them.
    std::set<Version> omitted_versions;
  };

  void advance_transfers();
  bool should_pause_requests() const;
  std::optional<KeyRange> find_next_range();
  void request_chunk(Transfer& transfer);
  void send_read(Transfer& transfer, const KeyRange& range, Version version, Duration timeout);
  void request_snapshots(Transfer& transfer);
  void handle_reply(std::uint64_t read_id, Version version, proto::ReadReply& reply);
  Result<void> add_newest_rows(Transfer& transfer, const proto::ReadReply& reply);
  // Consumes snapshot_replies. Returns false if the chunk must be read again.
  bool add_snapshot_rows(Transfer& transfer);
  void finish_chunk(std::vector<Transfer>::iterator transfer);
  void abandon_transfer(Transfer& transfer);

  EventLoop& loop_;
  const ReplicaDiscovery& directory_;
  ShardOptions options_;
  Handlers handlers_;
  ShardWriter* writer_ = nullptr;
  std::unique_ptr<ReadRouter> router_;  // Null while nothing is missing.
  std::vector<Transfer> transfers_;
  CopyStarts starts_;
  int shard_cursor_ = 0;
  std::uint64_t last_read_id_ = 0;
  Instant next_request_time_;
  Instant resume_time_;
  Duration last_chunk_cost_{};  // The time that the rate limits allot to the last chunk.
  // The value of ShardWriter::get_written_bytes at which the log has written as many bytes as the chunks that were
  // installed while flushes were behind.
  std::uint64_t resume_written_bytes_ = 0;
  std::unique_ptr<Timer> timer_;
};

}  // namespace tillerkv
