// The part of SegmentedLog that opens a directory. A crash at any step leaves the same result for the next attempt.
#include <algorithm>

#include "common/logging.h"
#include "common/test_hooks.h"
#include "table/log/storage/segment_scan.h"
#include "table/log/storage/segmented_log.h"

namespace tillerkv {
namespace {

constexpr std::size_t kMaxQuarantinedFiles = 8;

bool is_quarantine_name(std::string_view file_name) { return file_name.starts_with(kQuarantinePrefix); }

}  // namespace

Result<LogStorage::Recovery> SegmentedLog::recover_directory(const RecordVisitor& visit_record) {
  RETURN_IF_ERROR(file_system_.create_directories(options_.directory));
  // The previous process may have ended before it synced a new file's entry.
  RETURN_IF_ERROR(file_system_.sync_directory(options_.directory));
  auto names = file_system_.list_directory(options_.directory);
  RETURN_IF_ERROR(names);
  std::set<std::uint64_t> unused_files;
  for (const std::string& name : *names) {
    if (const auto number = parse_segment_name(name)) unused_files.insert(*number);
  }
  if (!unused_files.empty()) pool_.reserve_number(*unused_files.rbegin());

  auto stored = slots_.read_manifest(*names);
  RETURN_IF_ERROR(stored);
  bool has_new_damage = !*stored && (!unused_files.empty() || std::ranges::any_of(*names, is_manifest_name) ||
                                     std::ranges::any_of(*names, is_quarantine_name));
  if (has_new_damage) LOG_ERROR("{} has no valid log manifest", options_.directory);
  if (*stored) manifest_ = **stored;

  const std::uint64_t tail_generation = std::exchange(manifest_.tail_generation, {}).value_or(manifest_.generation);
  const std::vector<SegmentInfo> segments = std::exchange(manifest_.segments, {});
  std::set<std::uint64_t> discarded_files = *stored ? std::set<std::uint64_t>() : std::exchange(unused_files, {});
  const std::size_t old_count = count_old_segments(segments);
  std::set<std::uint64_t> summarized_generations;
  for (const SegmentInfo& segment : segments) {
    pool_.reserve_number(segment.file_number);
    const bool is_present = unused_files.erase(segment.file_number) != 0;
    if (has_new_damage) {
      if (is_present) discarded_files.insert(segment.file_number);
    } else if (!is_present) {
      LOG_ERROR("log segment {} is missing", pool_.get_path(segment.file_number));
      has_new_damage = true;
    } else if (manifest_.segments.size() < old_count && try_recover_from_summary(segment, visit_record)) {
      summarized_generations.insert(segment.first_generation);
    } else {
      const bool has_tail = &segment == &segments.back() && !segment.is_faulty;
      auto condition = recover_segment(segment, has_tail ? std::optional(tail_generation) : std::nullopt, visit_record);
      RETURN_IF_ERROR(condition);
      has_new_damage = *condition != SegmentCondition::intact;
      if (*condition == SegmentCondition::unreadable) {
        retained_manifest_ = **stored;
        retained_manifest_->tail_generation = tail_generation;
      }
    }
  }

  summary_files_.remove_other_files(summarized_generations);
  if (has_new_damage) {
    count_probe("log_damage_found");
    manifest_.is_damaged = true;
    // If the manifest is outdated, other files may hold blocks of the generations that will be assigned next.
    if (!manifest_.segments.empty()) manifest_.segments.back().is_faulty = true;
    for (const std::uint64_t number : std::exchange(unused_files, {})) {
      RETURN_IF_ERROR(file_system_.remove_file(pool_.get_path(number)));
    }
    if (!retained_manifest_) RETURN_IF_ERROR(quarantine_files(discarded_files, *names));
  }
  // The new generation invalidates the blocks of a torn frame, so that appends can overwrite them.
  RETURN_IF_ERROR(commit_manifest(manifest_));
  for (const std::uint64_t number : unused_files) RETURN_IF_ERROR(recover_spare(number));
  if (!manifest_.segments.empty()) summarize_old_segments(recovered_commit_point_.index);
  return Recovery{.state = manifest_.state,
                  .is_damaged = manifest_.is_damaged,
                  .is_truncation_provisional = retained_manifest_.has_value(),
                  .commit_point = recovered_commit_point_};
}

Result<void> SegmentedLog::commit_truncation() {
  if (!retained_manifest_) return {};
  auto names = file_system_.list_directory(options_.directory);
  RETURN_IF_ERROR(names);
  std::set<std::uint64_t> discarded_files;
  for (const SegmentInfo& segment : retained_manifest_->segments) discarded_files.insert(segment.file_number);
  for (const SegmentInfo& segment : manifest_.segments) discarded_files.erase(segment.file_number);
  manifest_.is_damaged = true;
  std::optional<Manifest> retained_manifest = std::exchange(retained_manifest_, {});
  if (Result<void> result = commit_manifest(manifest_); !result) {
    retained_manifest_ = std::move(retained_manifest);
    return result;
  }
  return quarantine_files(discarded_files, *names);
}

bool SegmentedLog::try_recover_from_summary(const SegmentInfo& info, const RecordVisitor& visit_record) {
  auto opened_file = pool_.open_file(info.file_number);
  if (!opened_file) return false;
  const std::shared_ptr<SegmentHandle> file = std::move(*opened_file);
  const std::optional<SegmentSummary> summary = summary_files_.read_summary(info, *file);
  if (!summary) return false;
  count_probe("log_segment_recovered_from_summary");
  recovered_commit_point_.advance_to(summary->commit_point);
  for (std::size_t index = 0; index < summary->records.size(); ++index) {
    const LogRecordPtr& record = summary->records[index];
    index_.add_records({info.first_generation, file, record->get_header().index, {summary->locations[index]}});
    visit_record(record, summary->locations[index].size);
  }
  manifest_.segments.push_back(info);
  files_.push_back(file);
  return true;
}

Result<SegmentedLog::SegmentCondition> SegmentedLog::recover_segment(SegmentInfo info,
                                                                     std::optional<std::uint64_t> tail_generation,
                                                                     const RecordVisitor& visit_record) {
  const std::string path = pool_.get_path(info.file_number);
  auto opened_file = pool_.open_file(info.file_number);
  RETURN_IF_ERROR(opened_file);
  const std::shared_ptr<SegmentHandle> file = std::move(*opened_file);
  auto content = BlockBuffer::read_file(*file);
  RETURN_IF_ERROR(content);

  const SegmentScan scan = scan_segment(*content, info, tail_generation, [&](DecodedFrame& frame) {
    manifest_.write_count = std::max(manifest_.write_count, frame.header.write_count);
    recovered_commit_point_.advance_to(frame.commit_point);
    summary_builders_[info.first_generation].add_frame(
        content->get_blocks(frame.locations.front().get_first_block(), frame.header.frame_block_count), frame.records,
        frame.locations, frame.commit_point);
    index_.add_records(
        {info.first_generation, file, frame.records.front()->get_header().index, std::move(frame.locations)});
    for (const LogRecordPtr& record : frame.records) visit_record(record, std::nullopt);
  });
  if (scan.is_damaged) {
    LOG_ERROR("log segment {} is damaged or truncated after offset {}", path, scan.end_block * kBlockBytes);
  } else if (scan.end_block > info.end_block) {
    // If the sync of the last frame failed, the frame can be readable although no later sync makes it durable.
    // Writing identical bytes cannot harm it.
    RETURN_IF_ERROR(file->write_at(scan.last_frame_block * kBlockBytes,
                                   content->get_blocks(scan.last_frame_block, scan.end_block - scan.last_frame_block)));
    RETURN_IF_ERROR(file->sync_data());
  }
  // Its file is neither appended to nor recycled.
  if (!content->get_unreadable_blocks().empty()) info.is_faulty = true;
  if (info.is_faulty) file->close_descriptor();
  info.end_block = scan.end_block;
  info.allocated_blocks = std::clamp<std::uint64_t>(info.allocated_blocks, info.end_block, content->get_block_count());
  manifest_.segments.push_back(info);
  files_.push_back(file);
  if (!scan.is_damaged) return SegmentCondition::intact;
  return content->get_unreadable_blocks().empty() ? SegmentCondition::damaged : SegmentCondition::unreadable;
}

// Keeps the newest discarded segments for inspection, in preference to those from earlier damage.
Result<void> SegmentedLog::quarantine_files(const std::set<std::uint64_t>& file_numbers,
                                            const std::vector<std::string>& names) {
  std::vector<std::string> quarantined;
  std::ranges::copy_if(names, std::back_inserter(quarantined), is_quarantine_name);
  for (const std::uint64_t number : file_numbers) {
    const std::string name = std::string(kQuarantinePrefix) + format_segment_name(number);
    RETURN_IF_ERROR(file_system_.rename_file(pool_.get_path(number), options_.directory + "/" + name));
    std::erase(quarantined, name);
    quarantined.push_back(name);
  }
  for (std::size_t index = 0; index + kMaxQuarantinedFiles < quarantined.size(); ++index) {
    RETURN_IF_ERROR(file_system_.remove_file(options_.directory + "/" + quarantined[index]));
  }
  return file_system_.sync_directory(options_.directory);
}

Result<void> SegmentedLog::recover_spare(std::uint64_t file_number) {
  auto file = pool_.open_file(file_number);
  RETURN_IF_ERROR(file);
  const auto file_bytes = (*file)->get_size();
  const bool is_reusable = file_bytes && (*file)->sync_data();
  pool_.release_file({file_number, file_bytes.value_or(0) / kBlockBytes, std::move(*file)}, is_reusable);
  return {};
}

}  // namespace tillerkv
