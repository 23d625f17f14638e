#include "archive/archive_reader.h"

#include <atomic>
#include <mutex>

#include "archive/format/log_file_reader.h"
#include "archive/format/row_file.h"
#include "archive/log_replay.h"
#include "archive/manifest_store.h"
#include "archive/timestamps.h"
#include "archive/writer/planning.h"
#include "import/transfer.h"
#include "protocol/validation.h"

namespace tillerkv {
namespace {

// Each partition searches every log file, so adjacent row files of a large archive share a partition.
constexpr std::uint64_t kMaxPartitionCount = 4096;

class CountingTarget final : public Target {
 public:
  explicit CountingTarget(std::shared_ptr<Target> target) : target_(std::move(target)) {}

  std::uint64_t get_fetched_bytes() const { return fetched_bytes_; }
  const std::string& get_location() const override { return target_->get_location(); }
  Result<std::string> read_object(const std::string& name, std::uint64_t offset, std::uint64_t max_bytes) override {
    Result<std::string> bytes = target_->read_object(name, offset, max_bytes);
    if (bytes) fetched_bytes_ += bytes->size();
    return bytes;
  }
  Result<std::vector<std::string>> list_objects(const std::string& directory, const std::string& after_name) override {
    return target_->list_objects(directory, after_name);
  }
  Result<void> create_object(const std::string& name, std::string_view bytes) override {
    return target_->create_object(name, bytes);
  }
  Result<void> remove_object(const std::string& name) override { return target_->remove_object(name); }

 private:
  std::shared_ptr<Target> target_;
  std::atomic<std::uint64_t> fetched_bytes_ = 0;
};

KeyRange clip_to_key_space(const KeyRange& range) {
  return {range.begin, std::min(range.end, std::string(kKeySpaceEnd))};
}

// See ArchiveManifest::select_readable_slices.
bool is_uncopied_import(const proto::BackupFile& file) { return file.is_lost() && file.number() == 0; }

// Returns a version from which every one through `version` needs `file` and a lost or damaged file, or 0 if `version`
// does not. `damaged_log` is the newest damaged log file that begins at or before `version`, if there is one.
Version find_lost_version(const proto::BackupFile& file, const proto::BackupFile* damaged_log, Version version) {
  const Version first_version = std::max(file.version(), file.min_version());
  if (file.is_lost() || file.is_damaged()) return first_version;
  if (damaged_log == nullptr || file.version() >= std::min(damaged_log->version(), version)) return 0;
  return std::max({first_version, file.version() + 1, damaged_log->after_version() + 1});
}

class ManifestReader final : public ArchiveReader {
 public:
  explicit ManifestReader(std::shared_ptr<Target> target) : target_(std::move(target)) {}

  ArchiveSummary get_summary() const override {
    const std::lock_guard lock(mutex_);
    const proto::BackupManifest& header = get_manifest().get_header();
    return {header.backup_id(),
            header.cluster_id(),
            header.start_time_seconds(),
            header.has_state(),
            get_manifest().list_intervals(),
            get_manifest().list_log_intervals(),
            header.instance_id(),
            get_manifest().get_history_point(),
            get_manifest().list_partial_intervals(),
            get_manifest().find_last_damaged_version()};
  }

  Result<ArchiveSummary> refresh_summary() const override {
    std::unique_lock lock(mutex_);
    RETURN_IF_ERROR(load_updates());
    lock.unlock();
    return get_summary();
  }

  Result<bool> exclude_missing_log_files() const override {
    const std::lock_guard lock(mutex_);
    const Result<std::vector<std::string>> names = target_.list_objects("", "");
    RETURN_IF_ERROR(names);
    std::vector<BackupFilePtr> files;
    for (const auto& [version, file] : store_.get_manifest().get_log_files()) {
      if (!file->is_damaged() && !std::ranges::binary_search(*names, get_file_name(*file))) files.push_back(file);
    }
    // An unmounted target lacks the manifests too.
    RETURN_IF_ERROR(store_.load_updates());
    missing_files_ = std::move(files);
    RETURN_IF_ERROR(load_updates());
    return !missing_files_.empty();
  }

  std::vector<std::pair<Version, Version>> list_lost_versions() const override {
    const std::lock_guard lock(mutex_);
    return get_manifest().list_lost_versions();
  }

  Result<Version> find_version_at_time(std::uint64_t time_ms) const override {
    RETURN_IF_ERROR(check_time_is_unambiguous(time_ms));
    const std::vector<RestorableInterval> intervals = get_summary().partial_intervals;
    for (auto interval = intervals.rbegin(); interval != intervals.rend(); ++interval) {
      if (time_ms < interval->min_time_ms || time_ms > interval->max_time_ms) continue;
      Result<Version> version = search_cursor(time_ms + 1);
      RETURN_IF_ERROR(version);
      // A gap can end after the time of its row files.
      if (*version < interval->min_version) break;
      return std::min(*version, interval->max_version);
    }
    return make_interval_error("the time " + format_time(time_ms), intervals);
  }

  Result<Version> find_cursor_before_time(std::uint64_t time_ms) const override {
    RETURN_IF_ERROR(check_time_is_unambiguous(time_ms));
    return search_cursor(time_ms);
  }

  Result<std::uint64_t> find_version_time(Version version) const override {
    const std::vector<RestorableInterval> intervals = get_summary().partial_intervals;
    const auto interval = std::ranges::lower_bound(intervals, version, {}, &RestorableInterval::max_version);
    if (interval == intervals.end()) return make_interval_error(fmt::format("version {}", version), intervals);
    return retry_after_removals<std::uint64_t>([&](Lock& lock) -> Result<std::uint64_t> {
      const std::vector<BackupFilePtr> files = get_manifest().list_log_files({version - 1, interval->max_version});
      lock.unlock();
      return files.empty() ? interval->max_time_ms : find_version_time_in_file(target_, *files.front(), version);
    });
  }

  Result<Version> find_batch_end(Version version) const override {
    return retry_after_removals<Version>([&](Lock& lock) -> Result<Version> {
      RETURN_IF_ERROR(check_is_restorable(version));
      const std::vector<BackupFilePtr> files = get_manifest().list_log_files({version, version + 1});
      lock.unlock();
      // Each file begins with a batch, so the last version before a damaged file needs no read of it.
      if (files.empty() || files.front()->after_version() == version) return version;
      return find_batch_end_in_file(target_, *files.front(), version);
    });
  }

  Result<Version> find_whole_commit_version(Version version) const override {
    Lock lock(mutex_);
    RETURN_IF_ERROR(check_is_restorable(version));
    const std::vector<proto::ArchiveGap> gaps = get_manifest().list_uncopied_imports(version);
    lock.unlock();
    for (const proto::ArchiveGap& gap : gaps) {
      Version write_version = 0;
      const CommitVisitor stop_at_write = [&](const ArchivedCommit& commit) -> Result<void> {
        write_version = commit.version;
        return make_error(ErrorCode::cancelled, "version {} writes to the range", commit.version);
      };
      const Result<void> result =
          read_commits({gap.range().begin(), gap.range().end()}, gap.first_version(), version, OutsideMutations::none,
                       stop_at_write, [](const ArchivedCommit& /*import*/) { return Result<void>(); });
      if (write_version == 0) {
        RETURN_IF_ERROR(result);
        continue;
      }
      // The earlier version can lie in other gaps.
      const Result<Version> earlier_version = find_batch_end(write_version - 1);
      return earlier_version ? find_whole_commit_version(*earlier_version) : earlier_version;
    }
    return version;
  }

  Result<std::vector<ArchivePartition>> list_partitions(const KeyRange& range, Version version) const override {
    const std::lock_guard lock(mutex_);
    Result<std::vector<FileSlice>> slices = select_slices(range, version);
    RETURN_IF_ERROR(slices);
    const std::size_t group_size =
        get_manifest().get_header().has_state() ? slices->size() / kMaxPartitionCount + 1 : 1;
    std::map<BackupFilePtr, std::uint64_t> slice_counts;
    for (const FileSlice& slice : *slices) ++slice_counts[slice.file];
    const proto::BackupFile* damaged_log = nullptr;
    for (const auto& [last_version, file] : get_manifest().get_log_files()) {
      if (file->is_damaged() && file->after_version() < version) damaged_log = file.get();
    }
    std::vector<ArchivePartition> partitions;
    for (std::size_t index = 0; const auto& [slice_range, file] : *slices) {
      const bool is_import = is_uncopied_import(*file);
      if (index++ % group_size == 0 || partitions.back().is_lost != file->is_lost() ||
          partitions.back().is_uncopied_import != is_import || slice_range.begin == kSystemKeyBegin) {
        partitions.push_back({.range = slice_range, .is_lost = file->is_lost(), .is_uncopied_import = is_import});
      }
      partitions.back().range.end = slice_range.end;
      partitions.back().lost_version =
          std::max(partitions.back().lost_version, find_lost_version(*file, damaged_log, version));
      partitions.back().row_count += file->row_count() / slice_counts[file];
      partitions.back().byte_count += file->payload_bytes() / slice_counts[file];
    }
    return partitions;
  }

  Result<void> read_rows(const KeyRange& range, Version version, const RowVisitor& visit_row) const override {
    KeyRange remaining = range;
    bool has_visitor_failed = false;
    const RowVisitor check_row = [&](std::string_view key, std::string_view value) -> Result<void> {
      if (key < remaining.begin || !validate_restored_row(key, value)) {
        return make_error(ErrorCode::corruption, "{} has the invalid row {}", target_.get_location(), quote_key(key));
      }
      remaining.begin.assign(key).push_back('\0');
      Result<void> result = visit_row(key, value);
      has_visitor_failed = !result;
      return result;
    };
    const auto read_remaining_rows = [&](Lock& lock) -> Result<void> {
      Result<std::vector<FileSlice>> slices = select_slices(remaining, version);
      RETURN_IF_ERROR(slices);
      Version oldest_version = version;
      for (const FileSlice& slice : *slices) {
        if (is_uncopied_import(*slice.file)) {
          return make_error(
              ErrorCode::range_lost,
              "version {} of {} is not restorable in {}: the rows that version {} imported are not archived", version,
              target_.get_location(), quote_range(slice.range), slice.file->version());
        }
        if (slice.file->is_lost()) {
          return make_error(ErrorCode::range_lost, "version {} of {} lacks the rows in the lost range {}", version,
                            target_.get_location(), quote_range(slice.range));
        }
        oldest_version = std::min(oldest_version, slice.file->version());
      }
      const std::vector<BackupFilePtr> log_files = get_manifest().list_log_files({oldest_version, version});
      const std::vector<Version> ignored_versions = get_manifest().list_ignored_refills(version);
      lock.unlock();
      return replay_log(target_, *slices, log_files, version, ignored_versions, check_row);
    };
    return retry_after_removals<void>(read_remaining_rows, has_visitor_failed);
  }

  Result<void> read_commits(const KeyRange& range, Version after_version, Version until_version,
                            OutsideMutations outside, const CommitVisitor& visit_commit,
                            const CommitVisitor& visit_import) const override {
    bool has_visitor_failed = false;
    const CommitVisitor advance_cursor = [&](const ArchivedCommit& commit) -> Result<void> {
      if (commit.is_import && !visit_import) {
        return make_error(ErrorCode::invalid_argument, "version {} is an import, whose rows are not in the log",
                          commit.version);
      }
      after_version = commit.version;
      Result<void> result = commit.is_import ? visit_import(commit) : visit_commit(commit);
      has_visitor_failed = !result;
      return result;
    };
    const auto read_remaining_commits = [&](Lock& lock) -> Result<void> {
      const LogInterval versions{after_version, until_version};
      RETURN_IF_ERROR(check_log_is_complete(versions));
      const std::vector<BackupFilePtr> files = get_manifest().list_log_files(versions);
      lock.unlock();
      for (const BackupFilePtr& file : files) {
        RETURN_IF_ERROR(
            read_commits_of_file(target_, *file, clip_to_key_space(range), versions, outside, advance_cursor));
        after_version = file->version();
      }
      return {};
    };
    return retry_after_removals<void>(read_remaining_commits, has_visitor_failed);
  }

  Result<void> verify_files(int thread_count) const override {
    Lock lock(mutex_);
    std::vector<BackupFilePtr> files = get_manifest().list_files();
    const bool is_repairing = std::ranges::any_of(get_manifest().get_state().gaps(), [](const proto::ArchiveGap& gap) {
      return gap.is_damage() && gap.end_version() == 0;
    });
    if (!is_repairing) std::erase_if(files, [](const BackupFilePtr& file) { return file->is_damaged(); });
    lock.unlock();
    const TransferOptions options{.thread_count = thread_count};
    return Transfer(options, "verified", 0).run_tasks(files.size(), [&](std::size_t index) -> Result<void> {
      Result<void> result = verify_file(target_, *files[index]);
      if (result) return {};
      RETURN_IF_ERROR(refresh_summary());
      const std::lock_guard task_lock(mutex_);
      return get_manifest().contains_file(*files[index]) ? result : Result<void>();
    });
  }

  std::uint64_t get_fetched_bytes() const override { return target_.get_fetched_bytes(); }

  std::uint64_t get_stored_bytes() const override {
    const std::lock_guard lock(mutex_);
    std::uint64_t byte_count = 0;
    for (const BackupFilePtr& file : get_manifest().list_files()) byte_count += file->file_bytes();
    return byte_count;
  }

 private:
  using Lock = std::unique_lock<std::mutex>;

  // The writer removes files that it has merged, so `read_files` runs again with the new manifest after a failure.
  // It releases its lock before any I/O.
  template <typename T>
  Result<T> retry_after_removals(const std::function<Result<T>(Lock&)>& read_files,
                                 const bool& is_final = false) const {
    while (true) {
      Lock lock(mutex_);
      const std::uint64_t removal_count = get_manifest().get_removal_count();
      Result<T> result = read_files(lock);
      if (result || is_final) return result;
      // On NFS, a file that is removed during a read gives ESTALE.
      if (result.error().code != ErrorCode::corruption && result.error().code != ErrorCode::io_error) return result;
      if (!lock) lock.lock();
      RETURN_IF_ERROR(load_updates());
      if (get_manifest().get_removal_count() == removal_count) return result;
    }
  }

  std::unexpected<Error> make_interval_error(std::string_view subject,
                                             std::span<const RestorableInterval> intervals) const {
    std::string text;
    for (const RestorableInterval& interval : intervals) {
      text += fmt::format("{} versions {} to {} ({} to {})", text.empty() ? "it holds" : ", and", interval.min_version,
                          interval.max_version, format_time(interval.min_time_ms), format_time(interval.max_time_ms));
    }
    return make_error(ErrorCode::invalid_argument, "{} is not restorable from {}: {}", subject, target_.get_location(),
                      text.empty() ? "its first copy of the rows is incomplete" : text);
  }

  Result<Version> search_cursor(std::uint64_t time_ms) const {
    return retry_after_removals<Version>([&](Lock& lock) -> Result<Version> {
      for (const auto& entry : get_manifest().get_log_files()) {
        if (entry.second->time_ms() < time_ms) continue;
        const proto::BackupFile file = *entry.second;
        lock.unlock();
        Result<Version> version = find_first_version_since(target_, file, time_ms);
        // A time before the first commit of a damaged file needs no read of it.
        if (!version && time_ms <= file.first_time_ms()) return file.after_version();
        RETURN_IF_ERROR(version);
        return *version - 1;
      }
      return get_manifest().list_log_intervals().back().last_version;
    });
  }

  Result<void> check_time_is_unambiguous(std::uint64_t time_ms) const {
    const std::lock_guard lock(mutex_);
    for (const proto::TimeInterval& interval : get_manifest().get_state().ambiguous_times()) {
      if (time_ms < interval.min_time_ms() || time_ms > interval.max_time_ms()) continue;
      return make_error(
          ErrorCode::invalid_argument,
          "the time {} identifies no version of {}: a clock was wrong for the times from {} to {}; select "
          "a version instead",
          format_time(time_ms), target_.get_location(), format_time(interval.min_time_ms()),
          format_time(interval.max_time_ms()));
    }
    return {};
  }

  // The remaining methods require the lock.
  const ArchiveManifest& get_manifest() const { return marked_manifest_ ? *marked_manifest_ : store_.get_manifest(); }

  Result<void> load_updates() const {
    RETURN_IF_ERROR(store_.load_updates());
    const ArchiveManifest& stored = store_.get_manifest();
    std::erase_if(missing_files_, [&](const BackupFilePtr& file) {
      return !stored.contains_file(*file) || stored.get_log_files().at(file->version())->is_damaged();
    });
    marked_manifest_.reset();
    if (missing_files_.empty()) return {};
    proto::BackupManifest update = stored.get_header();
    update.set_previous_checksum(0);
    plan_damage_marks(stored, missing_files_, update);
    marked_manifest_.emplace(stored).apply_update(std::move(update));
    return {};
  }

  Result<void> check_is_restorable(Version version) const {
    const std::vector<RestorableInterval> intervals = get_manifest().list_partial_intervals();
    for (const RestorableInterval& interval : intervals) {
      if (interval.min_version <= version && version <= interval.max_version) return {};
    }
    return make_interval_error(fmt::format("version {}", version), intervals);
  }

  Result<void> check_log_is_complete(const LogInterval& versions) const {
    for (const LogInterval& interval : get_manifest().list_log_intervals()) {
      if (interval.after_version <= versions.after_version && versions.last_version <= interval.last_version) return {};
    }
    return make_error(ErrorCode::invalid_argument, "{} lacks commits between versions {} and {}",
                      target_.get_location(), versions.after_version, versions.last_version);
  }

  Result<std::vector<FileSlice>> select_slices(const KeyRange& range, Version version) const {
    RETURN_IF_ERROR(check_is_restorable(version));
    std::vector<FileSlice> slices = get_manifest().select_readable_slices(clip_to_key_space(range), version);
    for (const FileSlice& slice : slices) {
      if (slice.file) continue;
      return make_error(ErrorCode::corruption, "the manifest of {} has no file for {}", target_.get_location(),
                        quote_range(slice.range));
    }
    return slices;
  }

  mutable CountingTarget target_;
  mutable std::mutex mutex_;
  mutable ManifestStore store_{target_};
  mutable std::vector<BackupFilePtr> missing_files_;        // Listed, and not marked by a writer.
  mutable std::optional<ArchiveManifest> marked_manifest_;  // With missing_files_ marked, if there are any.
};

}  // namespace

Result<std::unique_ptr<ArchiveReader>> ArchiveReader::open_archive(std::shared_ptr<Target> target) {
  const std::string location = target->get_location();
  auto reader = std::make_unique<ManifestReader>(std::move(target));
  Result<ArchiveSummary> summary = reader->refresh_summary();
  RETURN_IF_ERROR(summary);
  if (summary->backup_id != 0) return reader;
  return make_error(ErrorCode::corruption, "{} has no manifest: it is not a backup, or an incomplete one", location);
}

Result<std::unique_ptr<ArchiveReader>> ArchiveReader::open_archive(const std::string& location) {
  Result<std::shared_ptr<Target>> target = open_target(location);
  RETURN_IF_ERROR(target);
  return open_archive(std::move(*target));
}

}  // namespace tillerkv
