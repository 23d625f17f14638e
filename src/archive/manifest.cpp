#include "archive/manifest.h"

namespace tillerkv {
namespace {

bool is_in_import_gap(const proto::ArchiveGap& gap, Version version) {
  return is_import_gap(gap) && version >= gap.first_version() &&
         (gap.end_version() == 0 || version < gap.end_version());
}

// Whether the files and the log from before the refill of `gap` yield its rows at `version`.
bool can_ignore_refill(const ArchiveManifest& manifest, const proto::ArchiveGap& gap, Version version) {
  // A refill of system rows also holds records of imports, which the log has only from the next batch on.
  if (!gap.is_exact_refill() || (gap.range().end() > kSystemKeyBegin && version == gap.first_version())) return false;
  return std::ranges::none_of(manifest.select_slices({gap.range().begin(), gap.range().end()}, version),
                              [](const FileSlice& slice) { return slice.file && slice.file->is_lost(); });
}

}  // namespace

void encode_history_point(const HistoryPoint& point, proto::BackupManifest& manifest) {
  manifest.mutable_history_point()->set_version(point.version);
  manifest.mutable_history_point()->set_epoch(point.epoch);
  manifest.mutable_history_point()->set_recovery_tag(point.recovery_tag);
}

std::vector<FileSlice> assign_slices(const KeyRange& range, std::span<const BackupFilePtr> files) {
  std::vector<FileSlice> slices;
  std::map<std::string_view, std::string_view> uncovered;  // From the end of each range to its begin.
  if (range.begin < range.end) uncovered.emplace(range.end, range.begin);
  for (const BackupFilePtr& file : files) {
    const std::string_view file_begin = file->begin();
    const std::string_view file_end = file->end();
    for (auto next = uncovered.upper_bound(file_begin); next != uncovered.end() && next->second < file_end;) {
      const auto [end, begin] = *next;
      next = uncovered.erase(next);
      slices.push_back({{std::string(std::max(begin, file_begin)), std::string(std::min(end, file_end))}, file});
      if (begin < file_begin) uncovered.emplace(file_begin, begin);
      if (file_end < end) uncovered.emplace(end, file_end);
    }
  }
  for (const auto& [end, begin] : uncovered) slices.push_back({{std::string(begin), std::string(end)}, nullptr});
  std::ranges::sort(slices, {}, [](const FileSlice& slice) { return std::string_view(slice.range.begin); });
  return slices;
}

void ArchiveManifest::apply_update(proto::BackupManifest update) {
  if (!update.has_previous_checksum()) {
    row_files_.clear();
    staged_files_.clear();
    log_files_.clear();
    ++removal_count_;
  }
  for (const proto::BackupFile& file : update.removed_files()) {
    if (file.job_id() != 0) {
      staged_files_[file.job_id()].erase({file.epoch(), file.number()});
      if (staged_files_[file.job_id()].empty()) staged_files_.erase(file.job_id());
      continue;
    }
    removal_count_ +=
        is_log_file(file) ? log_files_.erase(file.version()) : row_files_.erase({file.epoch(), file.number()});
  }
  for (const proto::BackupFile& file : update.files()) {
    row_files_[{file.epoch(), file.number()}] = std::make_shared<proto::BackupFile>(file);
  }
  for (const proto::BackupFile& file : update.log_files()) {
    log_files_[file.version()] = std::make_shared<proto::BackupFile>(file);
  }
  for (const proto::BackupFile& file : update.staged_files()) {
    staged_files_[file.job_id()][{file.epoch(), file.number()}] = std::make_shared<proto::BackupFile>(file);
  }
  update.clear_staged_files();
  update.clear_files();
  update.clear_log_files();
  update.clear_removed_files();
  update.clear_previous_checksum();
  header_ = update;  // A move would keep the memory of the cleared lists.
}

proto::BackupManifest ArchiveManifest::expand_update(proto::BackupManifest update) const {
  ArchiveManifest next = *this;
  next.apply_update(std::move(update));
  proto::BackupManifest whole = next.header_;
  for (const BackupFilePtr& file : next.list_files())
    *(is_log_file(*file) ? whole.add_log_files() : whole.add_files()) = *file;
  for (const auto& [job_id, files] : next.staged_files_) {
    for (const auto& [id, file] : files) *whole.add_staged_files() = *file;
  }
  return whole;
}

bool ArchiveManifest::contains_file(const proto::BackupFile& file) const {
  if (!is_log_file(file)) return row_files_.contains({file.epoch(), file.number()});
  const auto entry = log_files_.find(file.version());
  return entry != log_files_.end() && get_file_name(*entry->second) == get_file_name(file);
}

std::vector<BackupFilePtr> ArchiveManifest::list_files() const {
  std::vector<BackupFilePtr> files;
  files.reserve(row_files_.size() + log_files_.size());
  for (const auto& [id, file] : row_files_) files.push_back(file);
  for (const auto& [version, file] : log_files_) files.push_back(file);
  return files;
}

std::vector<std::uint64_t> ArchiveManifest::list_staged_job_ids() const {
  std::vector<std::uint64_t> job_ids;
  job_ids.reserve(staged_files_.size());
  for (const auto& [job_id, files] : staged_files_) job_ids.push_back(job_id);
  return job_ids;
}

std::vector<BackupFilePtr> ArchiveManifest::list_staged_files(std::uint64_t job_id) const {
  std::vector<BackupFilePtr> files;
  if (!staged_files_.contains(job_id)) return files;
  for (const auto& [id, file] : staged_files_.at(job_id)) files.push_back(file);
  std::ranges::sort(files, {}, [](const BackupFilePtr& file) { return std::string_view(file->begin()); });
  return files;
}

bool ArchiveManifest::has_staged_rows(std::uint64_t job_id, const KeyRange& range, const RowTotals& totals) const {
  std::string_view end = range.begin;
  RowTotals file_totals;
  for (const BackupFilePtr& file : list_staged_files(job_id)) {
    if (std::exchange(end, file->end()) != file->begin()) return false;
    file_totals += {file->row_count(), file->row_checksum()};
  }
  return end == range.end && file_totals == totals;
}

std::vector<BackupFilePtr> ArchiveManifest::list_row_files(const KeyRange& range) const {
  std::vector<BackupFilePtr> files;
  for (const auto& [id, file] : row_files_) {
    if (file->begin() < range.end && range.begin < file->end()) files.push_back(file);
  }
  std::ranges::stable_sort(files, std::greater(),
                           [](const BackupFilePtr& file) { return std::pair(file->version(), !file->is_damaged()); });
  return files;
}

std::vector<BackupFilePtr> ArchiveManifest::list_log_files(const LogInterval& versions) const {
  std::vector<BackupFilePtr> files;
  for (auto next = log_files_.upper_bound(versions.after_version); next != log_files_.end(); ++next) {
    if (std::max(next->second->after_version(), versions.after_version) >= versions.last_version) break;
    files.push_back(next->second);
  }
  return files;
}

std::vector<FileSlice> ArchiveManifest::select_slices(const KeyRange& range, Version version) const {
  std::vector<BackupFilePtr> files = list_row_files(range);
  std::erase_if(files,
                [&](const BackupFilePtr& file) { return std::max(file->version(), file->min_version()) > version; });
  return assign_slices(range, files);
}

std::vector<FileSlice> ArchiveManifest::select_readable_slices(const KeyRange& range, Version version) const {
  std::vector<BackupFilePtr> lost_files;
  for (const proto::ArchiveGap& gap : list_uncopied_imports(version)) {
    const auto file = std::make_shared<proto::BackupFile>();
    file->set_begin(gap.range().begin());
    file->set_end(gap.range().end());
    file->set_version(gap.first_version());
    file->set_is_lost(true);
    lost_files.push_back(file);
  }
  std::vector<FileSlice> slices;
  for (FileSlice& slice : assign_slices(range, lost_files)) {
    if (slice.file) {
      slices.push_back(std::move(slice));
    } else {
      std::ranges::move(select_slices(slice.range, version), std::back_inserter(slices));
    }
  }
  return slices;
}

std::vector<Version> ArchiveManifest::list_ignored_refills(Version version) const {
  std::vector<Version> versions;
  for (const proto::ArchiveGap& gap : get_state().gaps()) {
    if (is_in_import_gap(gap, version) && can_ignore_refill(*this, gap, version))
      versions.push_back(gap.first_version());
  }
  return versions;
}

std::vector<proto::ArchiveGap> ArchiveManifest::list_uncopied_imports(Version version) const {
  std::vector<proto::ArchiveGap> gaps;
  for (const proto::ArchiveGap& gap : get_state().gaps()) {
    if (is_in_import_gap(gap, version) && !can_ignore_refill(*this, gap, version)) gaps.push_back(gap);
  }
  return gaps;
}

HistoryPoint ArchiveManifest::get_history_point() const {
  const Version last_version = header_.has_state() ? get_state().last_version() : header_.version();
  const proto::BackupHistoryPoint& point = header_.history_point();
  // A writer of release 0.3.0 keeps the field, and does not advance it.
  if (point.version() < last_version) return {.version = last_version};
  return {point.version(), point.epoch(), point.recovery_tag()};
}

std::vector<RestorableInterval> ArchiveManifest::list_intervals() const {
  return list_intervals_between_gaps(/*allows_partial=*/false);
}

std::vector<RestorableInterval> ArchiveManifest::list_partial_intervals() const {
  return list_intervals_between_gaps(/*allows_partial=*/true);
}

std::vector<RestorableInterval> ArchiveManifest::list_intervals_between_gaps(bool allows_partial) const {
  if (!header_.has_state()) {
    const std::uint64_t time_ms = static_cast<std::uint64_t>(header_.start_time_seconds()) * 1000;
    return {{header_.version(), header_.version(), time_ms, time_ms}};
  }
  const proto::ArchiveState& state = get_state();
  std::vector<RestorableInterval> intervals;
  RestorableInterval last{state.min_version(), state.last_version(), state.min_time_ms(), state.last_time_ms()};
  const auto add_interval = [&](Version max_version, std::uint64_t max_time_ms) {
    if (last.min_version > max_version) return;
    intervals.push_back({last.min_version, max_version, std::min(last.min_time_ms, max_time_ms), max_time_ms});
  };
  for (const proto::ArchiveGap& gap : state.gaps()) {
    if (allows_partial && gap.is_import()) continue;
    add_interval(gap.first_version() - 1, gap.previous_time_ms());
    if (gap.end_version() == 0) return intervals;
    last.min_version = std::max(last.min_version, gap.end_version());
    last.min_time_ms = std::max(last.min_time_ms, gap.end_time_ms());
  }
  add_interval(last.max_version, last.max_time_ms);
  return intervals;
}

std::vector<std::pair<Version, Version>> ArchiveManifest::list_lost_versions() const {
  const auto get_first_version = [](const BackupFilePtr& file) {
    return std::max(file->version(), file->min_version());
  };
  std::vector<std::pair<Version, Version>> spans;
  for (const auto& [id, file] : row_files_) {
    if (!file->is_lost()) continue;
    const KeyRange range{file->begin(), file->end()};
    // Other files replace it at these versions.
    std::vector<Version> end_versions;
    for (const BackupFilePtr& other : list_row_files(range)) {
      end_versions.push_back(std::max(get_first_version(other), get_first_version(file)));
    }
    std::ranges::sort(end_versions);
    const auto end_version = std::ranges::partition_point(end_versions, [&](Version version) {
      return std::ranges::count(select_slices(range, version), file, &FileSlice::file) > 0;
    });
    for (const RestorableInterval& interval : list_intervals()) {
      const Version first_version = std::max(get_first_version(file), interval.min_version);
      const Version last_version =
          end_version == end_versions.end() ? interval.max_version : std::min(*end_version - 1, interval.max_version);
      if (first_version <= last_version) spans.emplace_back(first_version, last_version);
    }
  }
  std::ranges::sort(spans);
  std::vector<std::pair<Version, Version>> merged;
  for (const auto& span : spans) {
    if (merged.empty() || merged.back().second + 1 < span.first) merged.push_back(span);
    merged.back().second = std::max(merged.back().second, span.second);
  }
  return merged;
}

std::vector<LogInterval> ArchiveManifest::list_log_intervals() const {
  if (!header_.has_state()) return {{header_.version(), header_.version()}};
  std::vector<LogInterval> missing_intervals;
  for (const proto::ArchiveGap& gap : get_state().gaps()) {
    if (!gap.is_import()) missing_intervals.push_back({gap.first_version() - 1, gap.copy_version()});
  }
  for (const auto& [version, file] : log_files_) {
    if (file->is_damaged()) missing_intervals.push_back({file->after_version(), version});
  }
  std::ranges::sort(missing_intervals, {}, &LogInterval::after_version);
  std::vector<LogInterval> intervals;
  Version after_version = get_state().log_after_version();
  for (const LogInterval& missing : missing_intervals) {
    if (after_version <= missing.after_version) intervals.push_back({after_version, missing.after_version});
    after_version = std::max(after_version, missing.last_version);
  }
  intervals.push_back({after_version, get_state().last_version()});
  return intervals;
}

Version ArchiveManifest::find_last_damaged_version() const {
  Version version = 0;
  for (const proto::ArchiveGap& gap : get_state().gaps()) {
    if (gap.is_damage()) version = std::max(version, gap.end_version() == 0 ? UINT64_MAX : gap.end_version() - 1);
  }
  return std::min(version, get_state().last_version());
}

}  // namespace tillerkv
