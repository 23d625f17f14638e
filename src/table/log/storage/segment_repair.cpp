// The part of SegmentedLog that finds and replaces damaged segments while it runs.
#include <algorithm>

#include "table/log/storage/segmented_log.h"

namespace tillerkv {
namespace {

constexpr std::size_t kRewrittenFrameBytes = std::size_t{1} << 20;

bool are_blocks_valid(File& file, std::uint64_t first_block, std::uint64_t block_count, std::uint64_t min_generation) {
  const auto blocks = BlockBuffer::read_blocks(file, first_block, block_count);
  if (!blocks || blocks->get_block_count() != block_count) return false;
  for (std::uint64_t index = 0; index < block_count; ++index) {
    const auto header = decode_block(blocks->get_blocks(index, 1), first_block + index);
    if (!header || header->generation < min_generation) return false;
  }
  return true;
}

}  // namespace

LogStorage::Verification SegmentedLog::verify_records(std::uint64_t first_index, std::size_t max_bytes) {
  first_index = std::max(first_index, index_.get_first_index());
  const auto run = index_.find_records(first_index, max_bytes);
  const auto segment = index_.find_segment_records(first_index);
  if (!run || !segment) return {};
  // Recovery also reads the blocks between the records, which hold commit points and replaced records.
  const auto previous = first_index > segment->first ? index_.find_records(first_index - 1, 0) : std::nullopt;
  const bool has_previous = previous && previous->segment_generation == run->segment_generation;
  const std::uint64_t first_block = has_previous ? previous->locations.front().get_end_block() - 1 : 0;
  const std::uint64_t block_count = run->locations.back().get_end_block() - first_block;
  if (are_blocks_valid(*run->file, first_block, block_count, run->segment_generation)) {
    return {.last_index = run->get_end_index() - 1, .verified_bytes = block_count * kBlockBytes};
  }
  // A concurrent trim may have recycled the file during the read.
  const auto current_run = index_.find_records(first_index, 0);
  if (!current_run || current_run->file != run->file) return verify_records(first_index, max_bytes);
  return {.last_index = segment->last, .is_damaged = true};
}

Result<LogStorage::FileVerification> SegmentedLog::verify_files() {
  if (retained_manifest_) return make_error(ErrorCode::unavailable, "the log has an unreadable segment");
  if (is_manifest_uncertain_) RETURN_IF_ERROR(commit_manifest(manifest_));
  const Result<std::uint64_t> manifest_count = slots_.repair_slots();
  RETURN_IF_ERROR(manifest_count);
  FileVerification verification{.replaced_manifest_count = *manifest_count};
  const auto names = file_system_.list_directory(options_.directory);
  RETURN_IF_ERROR(names);
  for (std::size_t index = 0; index < files_.size(); ++index) {
    SegmentInfo& segment = manifest_.segments[index];
    const auto run = index_.find_last_record(segment.first_generation);
    const bool has_record = run && run->segment_generation == segment.first_generation;
    const std::uint64_t first_block = has_record ? run->locations.front().get_end_block() : 0;
    if (std::ranges::binary_search(*names, format_segment_name(segment.file_number)) &&
        (segment.is_faulty || files_[index]->get_size().value_or(0) >= segment.allocated_blocks * kBlockBytes) &&
        are_blocks_valid(*files_[index], first_block, segment.end_block - first_block, segment.first_generation)) {
      continue;
    }
    if (segment.end_block == 0 && index + 1 == files_.size()) {
      // The next segment replaces an empty one.
      segment.is_faulty = true;
      RETURN_IF_ERROR(start_segment());
    } else {
      verification.damaged_indexes.push_back(run ? run->first_index : index_.get_first_index());
    }
  }
  return verification;
}

Result<void> SegmentedLog::close_segment(std::uint64_t index) {
  if (retained_manifest_) return make_error(ErrorCode::unavailable, "the log has an unreadable segment");
  const auto range = index_.find_rewrite_range(index);
  return range && is_in_last_segment(range->last) ? start_segment() : Result<void>();
}

bool SegmentedLog::is_in_last_segment(std::uint64_t index) const {
  return index_.find_segment_after(index - 1) == manifest_.segments.back().first_generation;
}

Result<void> SegmentedLog::rewrite_segment(const IndexRange& range, std::span<const LogRecordPtr> records,
                                           std::uint64_t trimmed_index) {
  RETURN_IF_ERROR(trim_records(trimmed_index));
  const auto run = index_.find_records(range.first, 0);
  if (!run && range.last <= trimmed_index) return {};
  if (!run || index_.find_rewrite_range(range.first) != range || records.empty() || retained_manifest_ ||
      is_in_last_segment(range.last) ||
      records.front()->get_header().index > std::max(range.first, trimmed_index + 1)) {
    return make_error(ErrorCode::unavailable, "the segment with records {} to {} has changed", range.first, range.last);
  }
  Result<SegmentFile> file = pool_.acquire_file();
  RETURN_IF_ERROR(file);
  // A faulty segment has no summary and is never recycled, so the copies of retired records end with it.
  SegmentInfo info{.file_number = file->number, .first_generation = run->segment_generation, .is_faulty = true};
  RecordIndex::Run new_run{info.first_generation, file->file, records.front()->get_header().index};
  Result<void> result;
  while (result && !records.empty()) {
    std::size_t count = 0;
    for (std::size_t bytes = 0; count < records.size() && bytes < kRewrittenFrameBytes; ++count) {
      bytes += records[count]->get_bytes().size();
    }
    const EncodedFrame frame = encode_frame(records.first(count), records[count - 1]->get_header().get_point(),
                                            info.end_block, info.first_generation, manifest_.write_count);
    result = file->file->write_at(info.end_block * kBlockBytes, frame.blocks.get_bytes());
    info.end_block += frame.blocks.get_block_count();
    new_run.locations.insert(new_run.locations.end(), frame.locations.begin(), frame.locations.end());
    records = records.subspan(count);
  }
  if (result) result = file->file->sync_data();
  if (!result) {
    pool_.release_file(std::move(*file), /*is_reusable=*/false);
    return result;
  }
  info.allocated_blocks = std::max(info.end_block, file->allocated_blocks);

  // This includes the segments before the next record whose records have all been replaced.
  const std::uint64_t end_generation =
      index_.find_segment_after(range.last).value_or(index_.find_segment_after(range.last - 1).value_or(0) + 1);
  Manifest manifest = manifest_;
  const auto entry = std::ranges::find(manifest.segments, info.first_generation, &SegmentInfo::first_generation);
  const auto end = std::ranges::lower_bound(manifest.segments, end_generation, {}, &SegmentInfo::first_generation);
  const std::ptrdiff_t segment_index = entry - manifest.segments.begin();
  std::vector<SegmentInfo> replaced_segments(entry, end);
  *entry = info;
  manifest.segments.erase(entry + 1, end);
  if (result = commit_manifest(std::move(manifest)); !result) {
    uncertain_files_.push_back(std::move(*file));
    return result;
  }
  index_.replace_segment(std::move(new_run));
  for (SegmentInfo& segment : replaced_segments) {
    segment.is_faulty = true;
    release_segment(segment, std::move(files_[segment_index]));
    files_.erase(files_.begin() + segment_index);
  }
  file->file->close_descriptor();
  files_.insert(files_.begin() + segment_index, std::move(file->file));
  shrink_faulty_segments();
  return {};
}

}  // namespace tillerkv
