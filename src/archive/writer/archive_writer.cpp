#include "archive/writer/archive_writer.h"

#include <regex>
#include <set>

#include "archive/format/row_file.h"
#include "protocol/instance_id.h"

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

Result<void> check_existing_archive(const proto::BackupManifest& header, const WriterIdentity& identity,
                                    Version cluster_version, const std::string& location) {
  if (header.cluster_id() != identity.cluster_id ||
      !are_instances_compatible(header.instance_id(), identity.instance_id)) {
    return make_error(ErrorCode::wrong_cluster, "{} is the archive of another cluster, {}; choose a new location",
                      location, quote_key(header.cluster_id()));
  }
  if (header.state().last_version() <= cluster_version) return {};
  return make_error(ErrorCode::wrong_cluster,
                    "{} holds version {}, and the cluster has returned to version {}; choose a new location", location,
                    header.state().last_version(), cluster_version);
}

}  // namespace

bool ArchiveWriter::is_fenced(const WriterIdentity& identity) const {
  return identity.is_resuming && store_.get_manifest().get_state().writer_id() != identity.writer_id;
}

Result<void> ArchiveWriter::claim_archive(const WriterIdentity& identity,
                                          const std::function<Result<Version>()>& confirm_version) {
  RETURN_IF_ERROR(store_.load_updates());
  update_ = store_.get_manifest().get_header();
  if (identity.is_resuming && update_.backup_id() == 0) {
    return make_error(ErrorCode::unavailable, "{} has no manifest: it is not mounted, or the archive was removed",
                      target_.get_location());
  }
  if (is_fenced(identity)) {
    return make_error(ErrorCode::session_fenced, "this writer is fenced: another one has opened the archive in {}",
                      target_.get_location());
  }
  Result<Version> version = confirm_version();
  RETURN_IF_ERROR(version);
  if (update_.has_state()) {
    RETURN_IF_ERROR(check_existing_archive(update_, identity, *version, target_.get_location()));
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
    update_.set_cluster_id(identity.cluster_id);
    update_.set_start_time_seconds(identity.start_time_seconds);
    update_.mutable_state()->set_retention_ms(kDefaultRetentionMs);
    update_.mutable_state()->set_min_version(*version);
    update_.mutable_state()->set_log_after_version(*version);
    add_log_gap(*update_.mutable_state(), *version);
  }
  proto::ArchiveState& state = *update_.mutable_state();
  epoch_ = state.epoch() + 1;
  file_count_ = (identity.writer_id % kFileNumberBaseCount) * kMaxFilesPerEpoch;
  state.set_epoch(epoch_);
  if (policy_.retention_ms != 0) state.set_retention_ms(policy_.retention_ms);
  policy_.retention_ms = state.retention_ms();
  update_.set_instance_id(identity.instance_id);
  state.set_writer_id(identity.writer_id);
  return store_.append_update(update_);
}

Result<void> ArchiveWriter::open_archive(const WriterIdentity& identity,
                                         const std::function<Result<Version>()>& confirm_version) {
  const std::lock_guard lock(mutex_);
  for (int attempt = 1;; ++attempt) {
    Result<void> result = claim_archive(identity, confirm_version);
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
  for (const BackupFilePtr& file : inspect_manifest(&ArchiveManifest::list_files))
    listed_names.insert(get_file_name(*file));
  const std::regex pattern(R"((\d{6,18})-\d{8,}\.(log|rows)(\.\w+\.tmp)?)");
  for (const std::string& name : *names) {
    std::smatch match;
    if (listed_names.contains(name) || !std::regex_match(name, match, pattern)) continue;
    if (std::stoull(match[1]) < epoch_) RETURN_IF_ERROR(target_.remove_object(name));
  }
  return {};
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
    file.set_min_version(std::max(file.version(), intervals.empty() ? 0 : intervals.back().max_version + 1));
  }
  commit_result_ = store_.append_update(std::move(update_));
  update_ = store_.get_manifest().get_header();
  return commit_result_;
}

Result<void> ArchiveWriter::append_log(LogFileBuilder log, Version last_version, std::uint64_t last_time_ms) {
  EncodedLogFile encoded;
  if (log.get_byte_count() > 0) {
    encoded = std::move(log).finish_file();
    RETURN_IF_ERROR(write_file(encoded.file, encoded.content));
  }
  const std::lock_guard lock(mutex_);
  proto::ArchiveState& state = *update_.mutable_state();
  encoded.file.set_after_version(state.last_version());
  if (!encoded.content.empty()) *update_.add_log_files() = encoded.file;
  state.mutable_gaps()->Add(encoded.imports.begin(), encoded.imports.end());
  state.set_last_version(last_version);
  state.set_last_time_ms(last_time_ms);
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

Result<bool> ArchiveWriter::commit_removal(std::span<const BackupFilePtr> files, std::unique_lock<std::mutex>& lock) {
  for (const BackupFilePtr& file : files) *update_.add_removed_files() = *file;
  RETURN_IF_ERROR(commit_update());
  lock.unlock();
  for (const BackupFilePtr& file : files) RETURN_IF_ERROR(target_.remove_object(get_file_name(*file)));
  return true;
}

Result<bool> ArchiveWriter::merge_log() {
  const auto files =
      inspect_manifest([&](const ArchiveManifest& manifest) { return plan_log_merge(manifest, policy_); });
  if (files.empty()) return false;
  Result<EncodedLogFile> merged = merge_log_files(target_, files);
  RETURN_IF_ERROR(merged);
  RETURN_IF_ERROR(write_file(merged->file, merged->content));
  std::unique_lock lock(mutex_);
  *update_.add_log_files() = merged->file;
  return commit_removal(files, lock);
}

Result<bool> ArchiveWriter::expire_files(std::uint64_t now_ms) {
  std::unique_lock lock(mutex_);
  const auto files = plan_expiry(store_.get_manifest(), policy_, now_ms, *update_.mutable_state());
  return files.empty() ? false : commit_removal(files, lock);
}

}  // namespace tillerkv
