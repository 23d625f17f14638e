// A log replica keeps these files in one directory. manifest.h, frame_format.h and segment_summary.h have their
// layouts.
//
//   File                      Content
//   ----                      -------
//   manifest-0, manifest-1    Two copies of the manifest, which lists the segments and holds the replica's state
//   segment-<number>          Records if the manifest lists the file; otherwise a spare
//   summary-<generation>      The summary of an old segment. It can be deleted
//   damaged-segment-<number>  A segment that recovery discarded after it found damage. At most 8 are kept; they can be
//                             deleted
//   manifest.tmp              A manifest copy that is being created
//
// Recovery reads the newer valid manifest, each listed segment up to its end block or else its summary, and then the
// frames of the manifest's own generation that follow in the last segment.
//
//   Finding                                     Result
//   -------                                     ------
//   The last frame is incomplete, and no block  Torn write: the frame is discarded
//   of a later frame exists
//   One manifest copy is invalid or missing     It is rewritten from the other
//   An invalid frame before an end block, or    Damage
//   before a block of a later frame
//   A listed segment is missing or truncated    Damage
//   A block is unreadable in five attempts,     It counts as invalid, and as damage if it may be part of the last
//   and the first such block in 20 more,        frame. Its file is not reused
//   between which every read of another block,
//   if there is one, succeeds
//   Over 64 blocks of a file are unreadable,    An I/O error; the server does not start
//   or those further reads have another result
//   No valid manifest in a directory that has   Damage; an I/O error if a copy has an unreadable block
//   log files
//
// After damage the replica keeps the valid prefix, and is repaired from its peers before it counts in a quorum again.
// Damage that is found while the replica runs costs no record: the segment is replaced by a rewritten one.
//
// Corruption of the very last frame looks like a torn write. It lowers the write count, and a restarted replica is
// unverified until its restart marker or its peers show that it lost nothing.
//
// Recovery assumes that an interrupted write leaves each sector with its old or its new content.
//
// An unreadable block may recover. If the damaged segment has one, the manifest keeps its segments and write count
// until the replica is verified, by a leader or by `tillerkv trust`. Until then the replica reports lost state, trims
// nothing on its disk, and writes the leader's records to new segments, which the manifest does not list. The disk
// needs space for both.
//
// After a failed write or sync, the segment is marked as faulty in the manifest, with an end block that excludes the
// failed frame. It is never written or reused again, and the next append starts another segment. No append succeeds
// until such a manifest is durable, so a failed frame that reaches the disk later cannot supersede a successful one.
// The file is then truncated to that end block, and is open only while it is read.
#pragma once

#include <atomic>
#include <deque>
#include <set>

#include "table/log/storage/log_storage.h"
#include "table/log/storage/manifest.h"
#include "table/log/storage/record_index.h"
#include "table/log/storage/segment_pool.h"
#include "table/log/storage/summary_files.h"

namespace tillerkv {

// The implementation of LogStorage. The manifest alone decides which bytes belong to the log, so that starting a
// segment, abandoning a failed write and trimming are each one atomic manifest write.
class SegmentedLog final : public LogStorage {
 public:
  SegmentedLog(FileSystem& file_system, const LogStorageOptions& options);

  // Must succeed before any other call. Defined in recovery.cpp.
  Result<Recovery> recover_directory(const RecordVisitor& visit_record);

  Result<void> append_records(std::span<const LogRecordPtr> records, const CommitPoint& commit_point) override;
  Result<void> save_state(std::string_view state) override;
  Result<void> commit_truncation() override;
  Result<void> trim_records(std::uint64_t index) override;
  Result<RetiredSegments> retire_segments() override;
  Result<void> remove_retired_segments(const RetiredSegments& segments) override;
  std::uint64_t get_write_count() const override { return write_count_; }
  std::optional<IndexRange> find_segment_records(std::uint64_t index) const override {
    return index_.find_segment_records(index);
  }
  std::optional<IndexRange> find_rewrite_range(std::uint64_t index) const override {
    return index_.find_rewrite_range(index);
  }
  Result<std::vector<LogRecordPtr>> read_records(std::uint64_t first_index, std::size_t max_bytes) override;
  Result<void> prepare_segment() override;

  // Defined in segment_repair.cpp.
  Verification verify_records(std::uint64_t first_index, std::size_t max_bytes) override;
  Result<FileVerification> verify_files() override;
  Result<void> close_segment(std::uint64_t index) override;
  Result<void> rewrite_segment(const IndexRange& range, std::span<const LogRecordPtr> records,
                               std::uint64_t trimmed_index) override;

 private:
  enum class SegmentCondition { intact, damaged, unreadable };

  // Adds the valid frames of one segment to the log. `tail_generation` is as for scan_segment.
  Result<SegmentCondition> recover_segment(SegmentInfo info, std::optional<std::uint64_t> tail_generation,
                                           const RecordVisitor& visit_record);
  // Adds the records of a closed segment to the log, unless it has no usable summary.
  bool try_recover_from_summary(const SegmentInfo& info, const RecordVisitor& visit_record);
  Result<void> quarantine_files(const std::set<std::uint64_t>& file_numbers, const std::vector<std::string>& names);
  Result<void> recover_spare(std::uint64_t file_number);

  // Returns how many of the first `segments` precede the scanned tail.
  std::size_t count_old_segments(std::span<const SegmentInfo> segments) const;
  void summarize_old_segments(std::uint64_t commit_index);
  bool is_retained(const SegmentInfo& segment) const;
  // Record `index` must be stored.
  bool is_in_last_segment(std::uint64_t index) const;
  bool needs_new_segment(std::uint64_t frame_blocks) const;
  Result<void> start_segment();
  // Frees the blocks after their end blocks. Call it only after a successful commit_manifest.
  void shrink_faulty_segments();
  // Makes `manifest` durable under a new generation, and then current.
  Result<void> commit_manifest(Manifest manifest);
  void release_segment(const SegmentInfo& info, std::shared_ptr<SegmentHandle> file);

  FileSystem& file_system_;
  const LogStorageOptions options_;
  ManifestSlots slots_;
  SegmentPool pool_;
  RecordIndex index_;
  SummaryFiles summary_files_{file_system_, options_.directory};
  std::atomic<std::uint64_t> write_count_ = 0;

  // The rest belongs to the writing thread. The last segment's entry is ahead of the stored manifest.
  Manifest manifest_;
  // While the truncation is provisional, this is stored instead of manifest_, with the latter's generation and state.
  std::optional<Manifest> retained_manifest_;
  CommitPoint recovered_commit_point_;
  std::deque<std::shared_ptr<SegmentHandle>> files_;  // Parallel to manifest_.segments.
  // By first_generation, for the segments whose summary has not been written.
  std::map<std::uint64_t, SummaryBuilder> summary_builders_;
  // After a failed manifest write, recovery may find either generation, so no frame can be written until one succeeds.
  bool is_manifest_uncertain_ = false;
  std::vector<SegmentFile> uncertain_files_;  // Only a manifest whose write has failed lists them.
};

}  // namespace tillerkv
