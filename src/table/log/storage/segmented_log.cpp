#include "table/log/storage/segmented_log.h"

#include <algorithm>
#include <limits>

#include "common/logging.h"
#include "common/test_hooks.h"

namespace tillerkv {

SegmentedLog::SegmentedLog(FileSystem& file_system, const LogStorageOptions& options)
    : file_system_(file_system),
      options_(options),
      slots_(file_system, options.directory, options.is_direct),
      pool_(file_system, options) {}

Result<void> SegmentedLog::append_records(std::span<const LogRecordPtr> records, const CommitPoint& commit_point) {
  if (records.empty()) return {};
  const std::uint64_t first_index = records.front()->get_header().index;
  CHECK_EQ(records.back()->get_header().index, first_index + records.size() - 1);
  for (const LogRecordPtr& record : records) {
    if (record->get_header().cluster_version <= manifest_.cluster_version) continue;
    manifest_.cluster_version = record->get_header().cluster_version;
    is_manifest_uncertain_ = true;
  }
  if (needs_new_segment(count_frame_blocks(records, commit_point))) {
    RETURN_IF_ERROR(start_segment());
    summarize_old_segments(commit_point.index);
  }
  if (is_manifest_uncertain_) RETURN_IF_ERROR(commit_manifest(manifest_));

  SegmentInfo& segment = manifest_.segments.back();
  EncodedFrame frame =
      encode_frame(records, commit_point, segment.end_block, manifest_.generation, manifest_.write_count + 1);
  Result<void> result = files_.back()->write_at(segment.end_block * kBlockBytes, frame.blocks.get_bytes());
  if (result) result = files_.back()->sync_data();
  if (!result) {
    count_probe("log_append_failed");
    segment.is_faulty = true;
    files_.back()->close_descriptor();
    // If this fails too, the manifest of the next segment excludes the failed frame.
    std::ignore = commit_manifest(manifest_);
    return result;
  }
  segment.end_block += frame.blocks.get_block_count();
  segment.allocated_blocks = std::max(segment.allocated_blocks, segment.end_block);
  write_count_ = ++manifest_.write_count;
  summary_builders_[segment.first_generation].add_frame(frame.blocks.get_bytes(), records, frame.locations,
                                                        commit_point);
  index_.add_records({segment.first_generation, files_.back(), first_index, std::move(frame.locations)});
  return {};
}

std::size_t SegmentedLog::count_old_segments(std::span<const SegmentInfo> segments) const {
  std::size_t count = segments.size();
  for (std::uint64_t tail_bytes = 0; count > 0 && tail_bytes <= options_.scanned_tail_bytes;) {
    tail_bytes += segments[--count].end_block * kBlockBytes;
  }
  return count;
}

// An election may need any uncommitted record, so recovery must verify those.
void SegmentedLog::summarize_old_segments(std::uint64_t commit_index) {
  if (retained_manifest_) return;
  const std::uint64_t end_generation = manifest_.segments[count_old_segments(manifest_.segments)].first_generation;
  for (auto entry = summary_builders_.begin(); entry != summary_builders_.end() && entry->first < end_generation &&
                                               entry->second.get_highest_index() <= commit_index;
       entry = summary_builders_.erase(entry)) {
    summary_files_.schedule_write(entry->first, std::move(entry->second));
  }
}

bool SegmentedLog::needs_new_segment(std::uint64_t frame_blocks) const {
  if (manifest_.segments.empty() || manifest_.segments.back().is_faulty) return true;
  const SegmentInfo& segment = manifest_.segments.back();
  if (segment.end_block == 0 || segment.end_block + frame_blocks <= segment.allocated_blocks) return false;
  // Extending the file costs less than waiting for a spare.
  return pool_.has_spare() || segment.end_block + frame_blocks > count_blocks(options_.segment_bytes);
}

bool SegmentedLog::is_retained(const SegmentInfo& segment) const {
  return retained_manifest_ &&
         std::ranges::count(retained_manifest_->segments, segment.file_number, &SegmentInfo::file_number) != 0;
}

Result<void> SegmentedLog::start_segment() {
  // A failure may be due to a full disk, or may repeat; neither must accumulate files.
  if (!manifest_.segments.empty() && manifest_.segments.back().end_block == 0 &&
      !is_retained(manifest_.segments.back())) {
    Manifest manifest = manifest_;
    const SegmentInfo empty_segment = manifest.segments.back();
    manifest.segments.pop_back();
    RETURN_IF_ERROR(commit_manifest(std::move(manifest)));
    release_segment(empty_segment, std::move(files_.back()));
    files_.pop_back();
    RETURN_IF_ERROR(pool_.remove_obsolete_files());
  }
  // The new file may need the space of trimmed segments that are not recycled.
  if (!pool_.has_spare()) std::ignore = pool_.remove_obsolete_files();
  auto segment = pool_.acquire_file();
  RETURN_IF_ERROR(segment);
  // The segment stays listed after a failure, because the failed manifest may be the one that recovery finds.
  manifest_.segments.push_back({.file_number = segment->number,
                                .first_generation = manifest_.generation + 1,
                                .allocated_blocks = segment->allocated_blocks});
  files_.push_back(std::move(segment->file));
  RETURN_IF_ERROR(commit_manifest(manifest_));
  shrink_faulty_segments();
  return {};
}

// The retention counts only records, and each failed append would otherwise keep a whole preallocated file. The next
// call repeats a failed attempt.
void SegmentedLog::shrink_faulty_segments() {
  // The stored manifest then has higher end blocks.
  if (retained_manifest_) return;
  for (std::size_t index = 0; index < files_.size(); ++index) {
    SegmentInfo& segment = manifest_.segments[index];
    if (segment.is_faulty && segment.allocated_blocks > segment.end_block &&
        files_[index]->set_size(segment.end_block * kBlockBytes)) {
      segment.allocated_blocks = segment.end_block;
    }
  }
}

Result<void> SegmentedLog::commit_manifest(Manifest manifest) {
  manifest.generation = ++manifest_.generation;
  if (retained_manifest_) {
    retained_manifest_->generation = manifest.generation;
    retained_manifest_->state = manifest.state;
  }
  Result<void> result = slots_.write_manifest(retained_manifest_ ? *retained_manifest_ : manifest);
  is_manifest_uncertain_ = !result;
  if (!result) {
    count_probe("log_manifest_write_failed");
    return result;
  }
  manifest_ = std::move(manifest);
  write_count_ = manifest_.write_count;
  for (SegmentFile& file : std::exchange(uncertain_files_, {}))
    pool_.release_file(std::move(file), /*is_reusable=*/false);
  return {};
}

Result<void> SegmentedLog::save_state(std::string_view state) {
  return commit_manifest({.write_count = manifest_.write_count + 1,
                          .is_damaged = false,
                          .segments = manifest_.segments,
                          .state = std::string(state),
                          .cluster_version = manifest_.cluster_version});
}

Result<void> SegmentedLog::trim_records(std::uint64_t index) {
  if (manifest_.segments.empty() || retained_manifest_) return {};
  const SegmentInfo& last = manifest_.segments.back();
  const std::uint64_t retained_generation = index_.find_segment_after(index).value_or(
      last.is_faulty ? std::numeric_limits<std::uint64_t>::max() : last.first_generation);
  const auto retained_begin =
      std::ranges::lower_bound(manifest_.segments, retained_generation, std::less<>(), &SegmentInfo::first_generation);
  const std::vector<SegmentInfo> released(manifest_.segments.begin(), retained_begin);
  if (released.empty()) return {};

  Manifest manifest = manifest_;
  manifest.segments.assign(retained_begin, manifest_.segments.end());
  RETURN_IF_ERROR(commit_manifest(std::move(manifest)));
  index_.remove_segments_before(retained_generation);
  for (const SegmentInfo& segment : released) {
    release_segment(segment, std::move(files_.front()));
    files_.pop_front();
  }
  return {};
}

Result<RetiredSegments> SegmentedLog::retire_segments() {
  if (retained_manifest_) return make_error(ErrorCode::unavailable, "the log has an unreadable segment");
  const RetiredSegments segments{pool_.retire_files(), manifest_.generation};
  if (!manifest_.segments.empty()) RETURN_IF_ERROR(start_segment());
  return segments;
}

Result<void> SegmentedLog::remove_retired_segments(const RetiredSegments& segments) {
  RETURN_IF_ERROR(pool_.remove_obsolete_files());
  const auto names = file_system_.list_directory(options_.directory);
  RETURN_IF_ERROR(names);
  const auto is_retired_file = [&](const std::string& name) {
    const auto number = parse_segment_name(name);
    return number && *number < segments.end_file_number;
  };
  if (std::ranges::any_of(*names, is_retired_file) ||
      (!manifest_.segments.empty() && manifest_.segments.front().first_generation <= segments.last_generation)) {
    return make_error(ErrorCode::unavailable, "the log is not trimmed yet");
  }
  for (const std::string& name : *names) {
    if (name.starts_with(kQuarantinePrefix)) RETURN_IF_ERROR(file_system_.remove_file(options_.directory + "/" + name));
  }
  return file_system_.sync_directory(options_.directory);
}

void SegmentedLog::release_segment(const SegmentInfo& info, std::shared_ptr<SegmentHandle> file) {
  if (summary_builders_.erase(info.first_generation) == 0) summary_files_.schedule_removal(info.first_generation);
  pool_.release_file({info.file_number, info.allocated_blocks, std::move(file)}, /*is_reusable=*/!info.is_faulty);
}

Result<std::vector<LogRecordPtr>> SegmentedLog::read_records(std::uint64_t first_index, std::size_t max_bytes) {
  const auto make_unavailable = [&] {
    return make_error(ErrorCode::unavailable, "log record {} is not stored in {}", first_index, options_.directory);
  };
  const auto run = index_.find_records(first_index, max_bytes);
  if (!run) return make_unavailable();
  const std::uint64_t first_block = run->locations.front().get_first_block();
  auto blocks = BlockBuffer::read_blocks(*run->file, first_block, run->locations.back().get_end_block() - first_block);
  // A concurrent trim may have recycled the file during the read.
  const auto current_run = index_.find_records(first_index, 0);
  if (!current_run) return make_unavailable();
  if (current_run->segment_generation != run->segment_generation || current_run->file != run->file)
    return read_records(first_index, max_bytes);
  RETURN_IF_ERROR(blocks);

  std::vector<LogRecordPtr> records;
  records.reserve(run->locations.size());
  for (const RecordLocation& location : run->locations) {
    const std::uint64_t index = first_index + records.size();
    auto record = decode_record(*blocks, first_block, location);
    if (!record || (*record)->get_header().index != index) {
      count_probe("log_read_corruption");
      // No other replica may be able to serve the preceding records.
      if (!records.empty()) break;
      return make_error(ErrorCode::corruption, "log record {} in {} is invalid: {}", index, options_.directory,
                        record ? "another record is stored at its offset" : record.error().message);
    }
    records.push_back(std::move(*record));
  }
  return records;
}

Result<void> SegmentedLog::prepare_segment() {
  summary_files_.apply_changes();
  Result<void> removal = pool_.remove_obsolete_files();
  RETURN_IF_ERROR(pool_.prepare_spare());
  return removal;
}

}  // namespace tillerkv
