#include "archive/writer/planning.h"

#include <set>

namespace tillerkv {
namespace {

// A log file expires whole, so it spans at most this fraction of the retention period.
constexpr std::uint64_t kLogFilesPerRetention = 16;
constexpr std::uint64_t kRefreshesPerRetention = 4;
constexpr std::uint64_t kLogBytesPerRowByte = 2;

void append_range(std::vector<KeyRange>& ranges, const KeyRange& range) {
  if (ranges.empty() || ranges.back().end != range.begin) ranges.push_back(range);
  ranges.back().end = range.end;
}

// Returns the oldest files that can end `gap`.
std::vector<FileSlice> select_gap_slices(const ArchiveManifest& manifest, const proto::ArchiveGap& gap) {
  const KeyRange range{gap.range().begin(), gap.range().end()};
  std::vector<BackupFilePtr> files = manifest.list_row_files(range);
  std::erase_if(files, [&](const BackupFilePtr& file) {
    // An idle cluster never reaches such a min_version.
    const bool needs_later_commit =
        file->min_version() > std::max({file->version(), gap.first_version(), manifest.get_state().last_version()});
    return file->version() < gap.copy_version() || file->is_damaged() || needs_later_commit;
  });
  std::ranges::reverse(files);
  return assign_slices(range, files);
}

template <typename Predicate>
void erase_gaps(proto::ArchiveState& state, const Predicate& is_obsolete) {
  auto& gaps = *state.mutable_gaps();
  gaps.erase(std::remove_if(gaps.begin(), gaps.end(), is_obsolete), gaps.end());
}

// Adds the open gap of the versions that need the damaged `file`, in place of an earlier one.
void set_damage_gap(const proto::BackupFile& file, proto::ArchiveState& state) {
  const bool is_log = is_log_file(file);
  const Version first_version = is_log ? file.after_version() + 1 : std::max(file.version(), file.min_version());
  const std::uint64_t first_time_ms = is_log ? file.first_time_ms() : file.time_ms();
  proto::ArchiveGap gap;
  gap.set_is_import(true);
  gap.set_is_damage(true);
  gap.set_first_version(std::min(first_version, state.last_version() + 1));
  gap.set_previous_time_ms(std::min(std::max<std::uint64_t>(first_time_ms, 1) - 1, state.last_time_ms()));
  gap.mutable_range()->set_begin(file.begin());
  gap.mutable_range()->set_end(is_log ? std::string(kKeySpaceEnd) : file.end());
  gap.set_copy_version(file.version());
  erase_gaps(state, [&](const proto::ArchiveGap& other) {
    if (!other.is_damage() || other.copy_version() != gap.copy_version() ||
        other.range().begin() != gap.range().begin() || other.range().end() != gap.range().end()) {
      return false;
    }
    gap.set_first_version(std::min(gap.first_version(), other.first_version()));
    gap.set_previous_time_ms(std::min(gap.previous_time_ms(), other.previous_time_ms()));
    return true;
  });
  *state.add_gaps() = gap;
  std::stable_sort(
      state.mutable_gaps()->begin(), state.mutable_gaps()->end(),
      [](const auto& first, const auto& second) { return first.first_version() < second.first_version(); });
}

}  // namespace

std::vector<KeyRange> list_missing_ranges(const ArchiveManifest& manifest, const proto::ArchiveGap& gap,
                                          Version max_version) {
  std::vector<KeyRange> ranges;
  for (const FileSlice& slice : select_gap_slices(manifest, gap)) {
    if (!slice.file || slice.file->version() > max_version) append_range(ranges, slice.range);
  }
  return ranges;
}

void close_covered_gaps(const ArchiveManifest& manifest, Version unreadable_version, proto::ArchiveState& state) {
  for (proto::ArchiveGap& gap : *state.mutable_gaps()) {
    const Version max_version =
        is_import_gap(gap) && gap.copy_version() != unreadable_version ? gap.copy_version() : UINT64_MAX;
    if (gap.end_version() != 0 || !list_missing_ranges(manifest, gap, max_version).empty()) continue;
    for (const FileSlice& slice : select_gap_slices(manifest, gap)) {
      gap.set_end_version(std::max({gap.end_version(), slice.file->version(), slice.file->min_version()}));
      gap.set_end_time_ms(std::max(gap.end_time_ms(), slice.file->time_ms()));
    }
  }
  erase_gaps(state, [](const proto::ArchiveGap& gap) {
    return gap.is_import() && gap.end_version() != 0 && gap.end_version() <= gap.first_version();
  });
}

void plan_damage_marks(const ArchiveManifest& manifest, std::span<const BackupFilePtr> files,
                       proto::BackupManifest& update) {
  proto::BackupManifest marks = manifest.get_header();
  marks.set_previous_checksum(0);
  for (const BackupFilePtr& file : files) {
    proto::BackupFile marked = *file;
    marked.set_is_damaged(true);
    for (proto::BackupManifest* difference : {&marks, &update}) {
      *(is_log_file(marked) ? difference->add_log_files() : difference->add_files()) = marked;
    }
    set_damage_gap(marked, *update.mutable_state());
  }
  // A follower must not see an open gap that later files already cover.
  ArchiveManifest marked_manifest = manifest;
  marked_manifest.apply_update(std::move(marks));
  close_covered_gaps(marked_manifest, /*unreadable_version=*/0, *update.mutable_state());
}

std::vector<KeyRange> list_stale_ranges(const ArchiveManifest& manifest, const ArchivePolicy& policy) {
  const std::vector<FileSlice> slices = manifest.select_slices(get_whole_key_space(), UINT64_MAX);
  const ArchiveManifest::LogFiles& log_files = manifest.get_log_files();
  if (log_files.empty()) return {};
  std::uint64_t row_bytes = 0;
  for (const FileSlice& slice : slices) {
    if (!slice.file) return {};
    if (slice.range.begin == slice.file->begin()) row_bytes += slice.file->payload_bytes();
  }
  std::map<Version, std::uint64_t> bytes_from_file;
  std::uint64_t log_bytes = 0;
  for (auto entry = log_files.rbegin(); entry != log_files.rend(); ++entry) {
    bytes_from_file[entry->first] = log_bytes += entry->second->payload_bytes();
  }
  const std::uint64_t max_log_bytes = std::max(policy.min_refresh_log_bytes, kLogBytesPerRowByte * row_bytes);
  const auto list_ranges = [&](std::uint64_t limit_divisor) {
    const std::uint64_t max_age_ms = policy.retention_ms / kRefreshesPerRetention / limit_divisor;
    std::vector<KeyRange> ranges;
    for (const auto& [range, file] : slices) {
      const auto later_log = bytes_from_file.upper_bound(file->version());
      if (later_log == bytes_from_file.end()) continue;
      const bool is_old = log_files.rbegin()->second->time_ms() > file->time_ms() + max_age_ms;
      if (is_old || later_log->second > max_log_bytes / limit_divisor) append_range(ranges, range);
    }
    return ranges;
  };
  // Copying the nearly stale neighbors too keeps the files from fragmenting.
  return list_ranges(1).empty() ? std::vector<KeyRange>() : list_ranges(2);
}

BackupFilePtr plan_scrub(const ArchiveManifest& manifest, std::string_view previous_name) {
  BackupFilePtr next;
  std::pair<bool, std::string> next_priority;
  for (const BackupFilePtr& file : manifest.list_files()) {
    std::string name = get_file_name(*file);
    const bool is_in_pass = name < previous_name;
    std::pair priority(is_in_pass, std::move(name));
    if (file->is_damaged() || priority < next_priority) continue;
    next = file;
    next_priority = std::move(priority);
  }
  return next;
}

std::vector<BackupFilePtr> plan_log_merge(const ArchiveManifest& manifest, const ArchivePolicy& policy) {
  std::vector<BackupFilePtr> group;
  std::uint64_t group_bytes = 0;
  std::size_t remaining_count = manifest.get_log_files().size();
  for (const auto& [version, file] : manifest.get_log_files()) {
    if (remaining_count-- <= policy.unmerged_file_count) break;
    const bool is_final = 2 * file->payload_bytes() >= policy.merged_log_bytes || file->is_damaged();
    if (!group.empty() && (is_final || file->merge_level() != group.front()->merge_level())) group.clear();
    if (!group.empty() &&
        file->time_ms() > group.front()->first_time_ms() + policy.retention_ms / kLogFilesPerRetention) {
      if (group.size() > 1) return group;
      group.clear();
    }
    if (is_final) continue;
    group_bytes = (group.empty() ? 0 : group_bytes) + file->payload_bytes();
    group.push_back(file);
    if (group.size() >= policy.merge_file_count || group_bytes >= policy.merged_log_bytes) return group;
  }
  return {};
}

std::vector<BackupFilePtr> plan_expiry(const ArchiveManifest& manifest, const ArchivePolicy& policy,
                                       std::uint64_t now_ms, proto::ArchiveState& state) {
  const std::vector<RestorableInterval> intervals = manifest.list_intervals();
  const ArchiveManifest::LogFiles& log_files = manifest.get_log_files();
  if (intervals.empty() || log_files.empty()) return {};
  // One clock that is ahead, the writer's or the cluster's, expires nothing early.
  // Nor do both, since expiry_time_ms advances by a monotonic clock.
  now_ms = std::min({now_ms, log_files.rbegin()->second->time_ms(), state.expiry_time_ms()});
  BackupFilePtr newest_expired;
  for (const auto& [version, file] : log_files) {
    if (file->time_ms() + policy.retention_ms > now_ms || version > intervals.back().max_version) break;
    newest_expired = file;
  }
  if (!newest_expired || newest_expired->version() <= state.min_version()) return {};
  state.set_min_version(newest_expired->version());
  state.set_min_time_ms(newest_expired->time_ms());

  const std::vector<RestorableInterval> partial_intervals = manifest.list_partial_intervals();
  const auto interval =
      std::ranges::lower_bound(partial_intervals, state.min_version(), {}, &RestorableInterval::max_version);
  const Version oldest_version = std::max(interval->min_version, state.min_version());
  std::set<BackupFilePtr> needed_files;
  Version log_after_version = state.min_version();
  for (const FileSlice& slice : manifest.select_slices(get_whole_key_space(), oldest_version)) {
    if (!slice.file) return {};
    needed_files.insert(slice.file);
    log_after_version = std::min(log_after_version, slice.file->version());
  }
  state.set_log_after_version(std::max(state.log_after_version(), log_after_version));
  erase_gaps(state, [&](const proto::ArchiveGap& gap) {
    return gap.end_version() != 0 && gap.end_version() <= log_after_version;
  });
  std::vector<BackupFilePtr> files = manifest.list_files();
  std::erase_if(files, [&](const BackupFilePtr& file) {
    if (is_log_file(*file)) return file->version() > log_after_version;
    return file->min_version() > oldest_version || needed_files.contains(file);
  });
  return files;
}

}  // namespace tillerkv
