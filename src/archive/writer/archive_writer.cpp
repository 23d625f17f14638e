#include "archive/writer/archive_writer.h"

#include <regex>
#include <set>

#include "archive/format/row_file.h"
#include "common/test_hooks.h"

namespace tillerkv {
namespace {

constexpr std::uint64_t kDefaultRetentionMs = std::uint64_t{30} * 86'400'000;
// The running writer can take each number first.
constexpr int kMaxClaimAttempts = 100;
// File numbers start at a multiple of kMaxFilesPerEpoch that follows from the random writer_id. A writer therefore
// creates and removes no name of another archive, which a mount can put at its location.
constexpr std::uint64_t kFileNumberBaseCount = 1'000'000'000;
constexpr std::uint64_t kMaxFilesPerEpoch = 10'000'000'000;

void add_log_gap(proto::ArchiveState& state, Version version) {
  proto::ArchiveGap& gap = *state.add_gaps();
  gap.set_first_version(state.last_version() + 1);
  gap.set_previous_time_ms(state.last_time_ms());
  gap.mutable_range()->set_end(std::string(kKeySpaceEnd));
  gap.set_copy_version(version);
  state.set_last_version(version);
}

}  // namespace

bool ArchiveWriter::is_fenced(const WriterIdentity& identity) const {
  return identity.is_resuming && store_.get_manifest().get_state().writer_id() != identity.writer_id;
}

Result<void> ArchiveWriter::claim_archive(const WriterIdentity& identity, const HistorySource& confirm_history) {
  RETURN_IF_ERROR(store_.load_updates());
  update_ = store_.get_manifest().get_header();
  if ((identity.is_resuming || identity.expects_archive) && update_.backup_id() == 0) {
    return make_error(ErrorCode::unavailable,
                      "{} has no manifest: it is not mounted, or the archive was removed. To begin another one there, "
                      "run the command with --new-archive",
                      target_.get_location());
  }
  if (is_fenced(identity)) {
    return make_error(ErrorCode::session_fenced, "this writer is fenced: another one has opened the archive in {}",
                      target_.get_location());
  }
  const Result<ClusterHistory> history = confirm_history();
  RETURN_IF_ERROR(history);
  if (update_.has_state()) {
    if (update_.cluster_id() != history->cluster_id) {
      return make_error(ErrorCode::wrong_cluster, "{} is the archive of another cluster, {}; choose a new location",
                        target_.get_location(), quote_key(update_.cluster_id()));
    }
    history_guard_.reset_point(update_.instance_id(), store_.get_manifest().get_history_point());
    RETURN_IF_ERROR(history_guard_.accept_history(history_guard_.get_point(), *history));
  } else {
    auto names = target_.list_objects("", "");
    RETURN_IF_ERROR(names);
    // An interrupted creation leaves this directory.
    std::erase(*names, "manifests");
    if (!names->empty()) {
      return make_error(ErrorCode::invalid_argument, "{} is not empty, and is not a continuous archive",
                        target_.get_location());
    }
    update_.set_backup_id(identity.writer_id);
    update_.set_cluster_id(history->cluster_id);
    history_guard_.reset_point(history->instance_id, history->get_point());
    update_.set_start_time_seconds(identity.start_time_seconds);
    update_.mutable_state()->set_retention_ms(kDefaultRetentionMs);
    update_.mutable_state()->set_min_version(history->version);
    update_.mutable_state()->set_log_after_version(history->version);
    add_log_gap(*update_.mutable_state(), history->version);
  }
  // A writer of release 0.3.0 ignores the marks, so it ends the gap of a damaged row file with that file itself.
  std::vector<BackupFilePtr> damaged_files = store_.get_manifest().list_row_files(get_whole_key_space());
  std::erase_if(damaged_files, [](const BackupFilePtr& file) { return !file->is_damaged(); });
  if (!damaged_files.empty()) plan_damage_marks(store_.get_manifest(), damaged_files, update_);
  proto::ArchiveState& state = *update_.mutable_state();
  epoch_ = state.epoch() + 1;
  file_count_ = (identity.writer_id % kFileNumberBaseCount) * kMaxFilesPerEpoch;
  state.set_epoch(epoch_);
  if (state.expiry_time_ms() == 0) state.set_expiry_time_ms(state.last_time_ms());
  const bool has_shorter_retention = policy_.retention_ms != 0 && policy_.retention_ms < state.retention_ms();
  if (policy_.retention_ms != 0) state.set_retention_ms(policy_.retention_ms);
  policy_.retention_ms = state.retention_ms();
  update_.set_instance_id(history->instance_id);
  state.set_writer_id(identity.writer_id);
  encode_history_point(history_guard_.get_point(), update_);
  return store_claim(has_shorter_retention);
}

Result<void> ArchiveWriter::store_claim(bool has_shorter_retention) {
  if (has_shorter_retention) RETURN_IF_ERROR(target_.release_reserve());
  Result<void> result = store_.append_update(update_);
  if (result || result.error().code != ErrorCode::out_of_space) return result;
  // A full disk has no room for the manifest that unlists the expired files, so they are removed first.
  proto::ArchiveState state = update_.state();
  const std::vector<BackupFilePtr> files = plan_expiry(store_.get_manifest(), policy_, state.last_time_ms(), state);
  if (files.empty()) return result;
  *update_.mutable_state() = state;
  for (const BackupFilePtr& file : files) {
    RETURN_IF_ERROR(target_.remove_object(get_file_name(*file)));
    *update_.add_removed_files() = *file;
  }
  return store_.append_update(update_);
}

Result<void> ArchiveWriter::open_archive(const WriterIdentity& identity, const HistorySource& confirm_history) {
  const std::lock_guard lock(mutex_);
  for (int attempt = 1;; ++attempt) {
    Result<void> result = claim_archive(identity, confirm_history);
    update_.clear_files();
    update_.clear_removed_files();
    if (result) return identity.is_resuming ? result : store_.check_fencing(identity.writer_id);
    // The number may have been taken by a delayed write of this writer, so only the loaded manifest shows a fence.
    if (result.error().code != ErrorCode::session_fenced || is_fenced(identity) || attempt == kMaxClaimAttempts)
      return result;
  }
}

Result<void> ArchiveWriter::check_target() const {
  ManifestStore store = [&] {
    const std::lock_guard lock(mutex_);
    return store_;
  }();
  return store.load_updates();
}

Result<void> ArchiveWriter::remove_orphaned_files() {
  auto names = target_.list_objects("", "");
  RETURN_IF_ERROR(names);
  RETURN_IF_ERROR(check_target());
  std::set<std::string> listed_names;
  inspect_manifest([&](const ArchiveManifest& manifest) {
    for (const BackupFilePtr& file : manifest.list_files()) listed_names.insert(get_file_name(*file));
    for (const std::uint64_t job_id : manifest.list_staged_job_ids()) {
      for (const BackupFilePtr& file : manifest.list_staged_files(job_id)) listed_names.insert(get_file_name(*file));
    }
  });
  const std::regex pattern(R"((\d{6,18})-\d{8,}\.(log|rows)(\.\w+\.tmp)?)");
  for (const std::string& name : *names) {
    std::smatch match;
    if (listed_names.contains(name) || !std::regex_match(name, match, pattern)) continue;
    if (std::stoull(match[1]) < epoch_) RETURN_IF_ERROR(target_.remove_object(name));
  }
  return {};
}

Result<std::vector<std::string>> ArchiveWriter::mark_missing_files() {
  std::vector<BackupFilePtr> files = inspect_manifest(&ArchiveManifest::list_files);
  auto names = target_.list_objects("", "");
  RETURN_IF_ERROR(names);
  std::erase_if(files, [&](const BackupFilePtr& file) {
    return file->is_damaged() || std::ranges::binary_search(*names, get_file_name(*file));
  });
  RETURN_IF_ERROR(confirm_damage(files, [&](const proto::BackupFile& file) {
    const Result<std::string> content = target_.read_object(get_file_name(file), 0, 1);
    return !content && content.error().code == ErrorCode::corruption;
  }));
  RETURN_IF_ERROR(mark_damaged_files(files));
  names->clear();
  for (const BackupFilePtr& file : files) names->push_back(get_file_name(*file));
  return names;
}

// Every file is absent while the target is unmounted, so a failure counts only between two reads of the manifest.
Result<void> ArchiveWriter::confirm_damage(std::vector<BackupFilePtr>& files,
                                           const std::function<bool(const proto::BackupFile&)>& is_damaged) const {
  if (files.empty()) return {};
  RETURN_IF_ERROR(check_target());
  std::erase_if(files, [&](const BackupFilePtr& file) { return !is_damaged(*file); });
  return check_target();
}

Result<void> ArchiveWriter::mark_unreadable_files(std::vector<BackupFilePtr>& files) {
  RETURN_IF_ERROR(confirm_damage(files, [&](const proto::BackupFile& file) {
    const Result<void> result = verify_file(target_, file);
    return !result && result.error().code != ErrorCode::unavailable;
  }));
  return mark_damaged_files(files);
}

Result<BackupFilePtr> ArchiveWriter::scrub_file() {
  std::unique_lock lock(mutex_);
  const BackupFilePtr file = plan_scrub(store_.get_manifest(), update_.state().scrubbed_file_name());
  lock.unlock();
  if (!file) return nullptr;
  auto scrubbed = std::make_shared<proto::BackupFile>(*file);
  if (const Result<void> result = verify_file(target_, *file); !result) {
    std::vector files{file};
    RETURN_IF_ERROR(mark_unreadable_files(files));
    if (files.empty()) return std::unexpected(result.error());
    scrubbed->set_is_damaged(true);
  }
  lock.lock();
  update_.mutable_state()->set_scrubbed_file_name(get_file_name(*file));
  return scrubbed;
}

Result<void> ArchiveWriter::mark_damaged_files(std::span<const BackupFilePtr> files) {
  if (files.empty()) return {};
  const std::lock_guard lock(mutex_);
  plan_damage_marks(store_.get_manifest(), files, update_);
  return commit_update();
}

Result<void> ArchiveWriter::write_file(proto::BackupFile& file, std::string_view content) {
  file.set_epoch(epoch_);
  file.set_number(++file_count_);
  return target_.write_object(get_file_name(file), content);
}

Result<void> ArchiveWriter::commit_update() {
  if (!commit_result_) return commit_result_;
  const std::vector<RestorableInterval> intervals = store_.get_manifest().list_intervals();
  for (proto::BackupFile& file : *update_.mutable_files()) {
    if (file.is_damaged()) continue;
    file.set_min_version(std::max(file.version(), intervals.empty() ? 0 : intervals.back().max_version + 1));
  }
  encode_history_point(history_guard_.get_point(), update_);
  commit_result_ = store_.append_update(std::move(update_));
  update_ = store_.get_manifest().get_header();
  return commit_result_;
}

// One manifest adds both the publication and its rows, so no version lacks them.
void ArchiveWriter::add_import(const LoggedImport& import) {
  const ArchiveManifest& manifest = store_.get_manifest();
  const KeyRange range{import.gap.range().begin(), import.gap.range().end()};
  if (!manifest.has_staged_rows(import.job_id, range, import.totals)) {
    count_probe("archive_import_gap");
    *update_.mutable_state()->add_gaps() = import.gap;
    return;
  }
  count_probe("archive_import_staged");
  for (const BackupFilePtr& staged : manifest.list_staged_files(import.job_id)) {
    *update_.add_removed_files() = *staged;
    proto::BackupFile& file = *update_.add_files() = *staged;
    file.clear_job_id();
    file.clear_row_checksum();
    file.set_version(import.gap.copy_version());
    file.set_time_ms(import.time_ms);
  }
}

Result<void> ArchiveWriter::append_log(LogFileBuilder log, Version last_version, const proto::ArchiveState& times) {
  EncodedLogFile encoded;
  if (log.get_byte_count() > 0) {
    encoded = std::move(log).finish_file();
    RETURN_IF_ERROR(write_file(encoded.file, encoded.content));
  }
  const std::lock_guard lock(mutex_);
  proto::ArchiveState& state = *update_.mutable_state();
  encoded.file.set_after_version(state.last_version());
  if (!encoded.content.empty()) *update_.add_log_files() = encoded.file;
  for (const LoggedImport& import : encoded.imports) add_import(import);
  state.set_last_version(last_version);
  state.set_last_time_ms(times.last_time_ms());
  state.set_expiry_time_ms(times.expiry_time_ms());
  state.set_history_time_ms(times.history_time_ms());
  state.clear_ambiguous_times();
  for (const proto::TimeInterval& interval : times.ambiguous_times()) {
    if (interval.max_time_ms() >= state.min_time_ms()) *state.add_ambiguous_times() = interval;
  }
  return commit_update();
}

Result<void> ArchiveWriter::skip_log(Version version) {
  const std::lock_guard lock(mutex_);
  if (version > update_.state().last_version()) add_log_gap(*update_.mutable_state(), version);
  return commit_update();
}

Result<void> ArchiveWriter::add_row_file(proto::BackupFile file, std::string_view rows) {
  RETURN_IF_ERROR(write_file(file, encode_row_file(rows, file)));
  const std::lock_guard lock(mutex_);
  *update_.add_files() = std::move(file);
  return {};
}

Result<void> ArchiveWriter::publish_row_files(Version unreadable_version) {
  const std::lock_guard lock(mutex_);
  if (!update_.files().empty()) RETURN_IF_ERROR(commit_update());
  close_covered_gaps(store_.get_manifest(), unreadable_version, *update_.mutable_state());
  return commit_update();
}

Result<void> ArchiveWriter::add_staged_file(std::uint64_t job_id, const KeyRange& range, std::string_view rows) {
  proto::BackupFile file;
  file.set_begin(range.begin);
  file.set_end(range.end);
  file.set_job_id(job_id);
  file.set_row_checksum(compute_totals(rows).checksum);
  RETURN_IF_ERROR(write_file(file, encode_row_file(rows, file)));
  const std::lock_guard lock(mutex_);
  *update_.add_staged_files() = std::move(file);
  return {};
}

Result<void> ArchiveWriter::publish_staged_files() {
  const std::lock_guard lock(mutex_);
  return update_.staged_files().empty() ? commit_result_ : commit_update();
}

Result<void> ArchiveWriter::remove_staged_files(std::uint64_t job_id) {
  std::unique_lock lock(mutex_);
  const std::vector<BackupFilePtr> files = store_.get_manifest().list_staged_files(job_id);
  for (const BackupFilePtr& file : files) *update_.add_removed_files() = *file;
  RETURN_IF_ERROR(commit_update());
  lock.unlock();
  for (const BackupFilePtr& file : files) RETURN_IF_ERROR(target_.remove_object(get_file_name(*file)));
  return {};
}

Result<bool> ArchiveWriter::commit_removal(std::span<const BackupFilePtr> files, std::unique_lock<std::mutex>& lock) {
  for (const BackupFilePtr& file : files) *update_.add_removed_files() = *file;
  RETURN_IF_ERROR(commit_update());
  lock.unlock();
  unlisted_files_.insert(unlisted_files_.end(), files.begin(), files.end());
  RETURN_IF_ERROR(remove_unlisted_files());
  return true;
}

Result<void> ArchiveWriter::remove_unlisted_files() {
  Result<void> result;
  std::erase_if(unlisted_files_, [&](const BackupFilePtr& file) {
    if (result) result = target_.remove_object(get_file_name(*file));
    return result.has_value();
  });
  return result;
}

Result<bool> ArchiveWriter::merge_log() {
  auto files = inspect_manifest([&](const ArchiveManifest& manifest) { return plan_log_merge(manifest, policy_); });
  if (files.empty()) return false;
  Result<EncodedLogFile> merged = merge_log_files(target_, files);
  if (!merged) RETURN_IF_ERROR(mark_unreadable_files(files));
  RETURN_IF_ERROR(merged);
  RETURN_IF_ERROR(write_file(merged->file, merged->content));
  std::unique_lock lock(mutex_);
  *update_.add_log_files() = merged->file;
  return commit_removal(files, lock);
}

Result<void> ArchiveWriter::create_reserve() {
  RETURN_IF_ERROR(check_target());
  return target_.create_reserve();
}

Result<bool> ArchiveWriter::expire_files(std::uint64_t now_ms) {
  RETURN_IF_ERROR(remove_unlisted_files());
  std::unique_lock lock(mutex_);
  const auto files = plan_expiry(store_.get_manifest(), policy_, now_ms, *update_.mutable_state());
  return files.empty() ? false : commit_removal(files, lock);
}

}  // namespace tillerkv
