#include "archive/manifest_store.h"

#include <charconv>

#include "archive/format/framed_file.h"

namespace tillerkv {
namespace {

constexpr const char* kBackupManifestName = "manifest";
constexpr const char* kDirectory = "manifests/";
constexpr const char* kCopySuffix = ".copy";
// A whole manifest follows this many differences, and one more for each kFilesPerDifference of its files.
constexpr std::uint64_t kMinDifferenceCount = 16;
constexpr std::uint64_t kFilesPerDifference = 512;
// Bounds the delay that removals add to one update.
constexpr int kMaxRemovalsPerUpdate = 2;

std::string format_number(std::uint64_t number) { return fmt::format("{:016}", number); }

struct StoredManifest {
  proto::BackupManifest content;
  std::uint64_t checksum = 0;
};

void upgrade_manifest(proto::BackupManifest& manifest) {
  for (proto::BackupFile& file : *manifest.mutable_files()) {
    file.set_version(manifest.version());
    file.set_file_bytes(file.payload_bytes());
    file.set_is_lost(std::ranges::any_of(manifest.lost_ranges(), [&](const proto::KeyRange& lost) {
      return lost.begin() < file.end() && file.begin() < lost.end();
    }));
  }
}

Result<StoredManifest> read_manifest(Target& target, const std::string& name) {
  Result<FramedFile> file = read_framed_file(target, name);
  RETURN_IF_ERROR(file);
  proto::BackupManifest manifest;
  const auto has_range = [](const proto::BackupFile& rows) { return rows.begin() < rows.end(); };
  if (!manifest.ParseFromString(file->payload) || manifest.backup_id() == 0 ||
      !std::ranges::all_of(manifest.files(), has_range) || !std::ranges::all_of(manifest.log_files(), is_log_file)) {
    return make_error(ErrorCode::corruption, "{} is malformed", target.get_path(name));
  }
  if (file->format_version == 1) upgrade_manifest(manifest);
  return StoredManifest{std::move(manifest), file->checksum};
}

Result<StoredManifest> read_manifest_or_copy(Target& target, const std::string& name) {
  Result<StoredManifest> stored = read_manifest(target, name);
  if (stored || stored.error().code == ErrorCode::unavailable) return stored;
  Result<StoredManifest> copy = read_manifest(target, name + kCopySuffix);
  return copy || copy.error().code != ErrorCode::corruption ? copy : stored;
}

}  // namespace

Result<void> write_backup_manifest(Target& target, const proto::BackupManifest& manifest) {
  std::uint64_t checksum = 0;
  Result<std::string> content = encode_framed_file(manifest.SerializeAsString(), checksum);
  RETURN_IF_ERROR(content);
  return target.write_object(kBackupManifestName, *content);
}

Result<std::vector<std::uint64_t>> ManifestStore::list_numbers(std::uint64_t after_number) const {
  auto names = target_.list_objects(kDirectory, format_number(after_number));
  RETURN_IF_ERROR(names);
  std::vector<std::uint64_t> numbers;
  for (const std::string& name : *names) {
    std::uint64_t number = 0;
    std::from_chars(name.data(), name.data() + name.size(), number);
    const bool is_manifest = name == format_number(number) || name == format_number(number) + kCopySuffix;
    if (is_manifest && number > (numbers.empty() ? after_number : numbers.back())) numbers.push_back(number);
  }
  return numbers;
}

Result<void> ManifestStore::load_backup_manifest() {
  auto names = target_.list_objects("", /*after_name=*/"m");
  RETURN_IF_ERROR(names);
  if (!std::ranges::binary_search(*names, kBackupManifestName)) return {};
  Result<StoredManifest> stored = read_manifest(target_, kBackupManifestName);
  RETURN_IF_ERROR(stored);
  manifest_.apply_update(std::move(stored->content));
  return {};
}

Result<void> ManifestStore::check_loaded_manifest() const {
  for (const char* suffix : {"", kCopySuffix}) {
    Result<std::uint64_t> checksum = read_framed_checksum(target_, kDirectory + format_number(number_) + suffix);
    if (checksum == checksum_) return {};
    if (!checksum && checksum.error().code != ErrorCode::corruption) return std::unexpected(checksum.error());
  }
  return make_error(ErrorCode::corruption, "{} lacks manifest {}", target_.get_location(), number_);
}

std::unexpected<Error> ManifestStore::make_removal_error() const {
  return make_error(ErrorCode::unavailable,
                    "{} no longer holds manifest {} of archive {:016x}: it is not mounted, or the manifests have been "
                    "removed or replaced",
                    target_.get_location(), number_, manifest_.get_header().backup_id());
}

Result<void> ManifestStore::load_through(std::uint64_t last_number) {
  if (last_number == number_ && check_loaded_manifest()) return {};
  std::vector<StoredManifest> updates;
  for (std::uint64_t number = last_number;; --number) {
    const std::string name = kDirectory + format_number(number);
    Result<StoredManifest> stored = read_manifest_or_copy(target_, name);
    RETURN_IF_ERROR(stored);
    if (!updates.empty() && updates.back().content.previous_checksum() != stored->checksum) {
      return make_error(ErrorCode::corruption, "{} is not the predecessor of the next manifest",
                        target_.get_path(name));
    }
    const proto::BackupManifest& update = updates.emplace_back(std::move(*stored)).content;
    if (!update.has_previous_checksum() || (number == number_ + 1 && update.previous_checksum() == checksum_)) break;
  }
  if (number_ != 0 && updates.front().content.backup_id() != manifest_.get_header().backup_id()) {
    return make_error(ErrorCode::wrong_cluster, "another archive has replaced the one in {}", target_.get_location());
  }
  if (last_number < number_ || (last_number == number_ && updates.front().checksum != checksum_)) {
    return make_removal_error();
  }
  number_ = last_number;
  checksum_ = updates.front().checksum;
  for (; !updates.empty(); updates.pop_back()) manifest_.apply_update(std::move(updates.back().content));
  return {};
}

Result<void> ManifestStore::load_updates() {
  Result<void> result;
  // The writer removes old manifests after it has added a whole one, so a failure is final only without a newer number.
  for (std::uint64_t tried_number = 0;;) {
    auto numbers = list_numbers(std::max<std::uint64_t>(number_, 1) - 1);
    if (numbers && numbers->empty() && number_ > 1) numbers = list_numbers(0);
    RETURN_IF_ERROR(numbers);
    if (numbers->empty() && number_ != 0) return make_removal_error();
    if (numbers->empty() || numbers->back() == tried_number) break;
    tried_number = numbers->back();
    result = load_through(tried_number);
    if (result) break;
  }
  return result && manifest_.get_header().backup_id() == 0 ? load_backup_manifest() : result;
}

Result<void> ManifestStore::check_fencing(std::uint64_t writer_id) {
  const std::string name = fmt::format("{}{:016x}.probe", kDirectory, writer_id);
  // A failed attempt of this writer can have left it.
  RETURN_IF_ERROR(target_.remove_object(name));
  RETURN_IF_ERROR(target_.create_object(name, "first"));
  Result<void> repetition = target_.create_object(name, "second");
  RETURN_IF_ERROR(target_.remove_object(name));
  if (!repetition) return repetition.error().code == ErrorCode::conflict ? Result<void>() : repetition;
  return make_error(ErrorCode::invalid_argument,
                    "{} ignores conditional writes (If-None-Match), which an archive needs", target_.get_location());
}

Result<void> ManifestStore::append_update(proto::BackupManifest update) {
  const std::uint64_t number = number_ + 1;
  update.set_previous_checksum(checksum_);
  std::optional<proto::BackupManifest> whole;
  if (number >= next_whole_number_) whole = manifest_.expand_update(update);
  std::uint64_t checksum = 0;
  Result<std::string> content = encode_framed_file((whole ? *whole : update).SerializeAsString(), checksum);
  RETURN_IF_ERROR(content);
  // Another volume may have been mounted at the target's path, so no manifest is written without its predecessor.
  const Result<void> predecessor = number_ == 0 ? Result<void>() : check_loaded_manifest();
  if (!predecessor && predecessor.error().code != ErrorCode::corruption) return predecessor;
  const std::string name = kDirectory + format_number(number);
  const Result<void> creation = predecessor ? target_.create_object(name, *content) : Result<void>();
  if (!creation && creation.error().code != ErrorCode::conflict) return creation;
  // Creation also succeeds if another writer has used and removed `number`. A higher one exists then.
  auto numbers = list_numbers(whole ? 0 : number_ - 1);
  RETURN_IF_ERROR(numbers);
  if (!creation || (!numbers->empty() && numbers->back() > (predecessor ? number : number_))) {
    return make_error(ErrorCode::session_fenced, "another write has preceded that of manifest {} in {}", number,
                      target_.get_location());
  }
  if (!predecessor || !std::ranges::binary_search(*numbers, number) ||
      (number_ != 0 && !std::ranges::binary_search(*numbers, number_))) {
    return make_removal_error();
  }
  RETURN_IF_ERROR(target_.write_object(name + kCopySuffix, *content));
  if (whole) {
    next_whole_number_ =
        number + kMinDifferenceCount + (whole->files_size() + whole->log_files_size()) / kFilesPerDifference;
    std::erase(*numbers, number);
    obsolete_numbers_.assign(numbers->rbegin(), numbers->rend());
  }
  number_ = number;
  checksum_ = checksum;
  manifest_.apply_update(std::move(update));
  remove_obsolete_manifests();
  return {};
}

void ManifestStore::remove_obsolete_manifests() {
  for (int count = 0; count < kMaxRemovalsPerUpdate && !obsolete_numbers_.empty(); ++count) {
    // After a failure, the next whole manifest lists the number again.
    for (const char* suffix : {kCopySuffix, ""}) {
      std::ignore = target_.remove_object(kDirectory + format_number(obsolete_numbers_.back()) + suffix);
    }
    obsolete_numbers_.pop_back();
  }
}

}  // namespace tillerkv
