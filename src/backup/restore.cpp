#include "backup/restore.h"

#include <mutex>
#include <random>
#include <thread>

#include "backup/backup.h"
#include "client/raw_client.h"
#include "common/keys.h"
#include "leader/outcomes/client_record.h"
#include "leader/ownership/lease_table.h"
#include "protocol/rows.h"

namespace tillerkv {
namespace {

using Restore = proto::AdminRequest::Restore;

constexpr std::uint64_t kSampleKeyCount = 30'000;
constexpr Duration kBeginRetryDelay = 50ms;
constexpr Duration kEmptinessReadTimeout = 2s;

class ClusterLoader {
 public:
  ClusterLoader(const Database& database, const proto::BackupManifest& manifest, Duration timeout)
      : client_(database, timeout),
        reader_(database, std::min(timeout, kEmptinessReadTimeout)),
        manifest_(manifest),
        timeout_(timeout) {}

  Result<void> begin_restore() const {
    const Instant deadline = std::chrono::steady_clock::now() + timeout_;
    proto::CommitRequest request = create_restore_request(Restore::BEGIN, manifest_);
    while (true) {
      Result<proto::CommitReply> reply = client_.send_commit(request).wait();
      if (reply) return {};
      if (reply.error().code != ErrorCode::conflict || std::chrono::steady_clock::now() >= deadline) {
        return std::unexpected(std::move(reply.error()));
      }
      std::this_thread::sleep_for(kBeginRetryDelay);
      Result<Version> version = find_empty_version();
      // Reads are refused if another part has just begun the restore.
      if (!version && version.error().code == ErrorCode::invalid_argument) return std::unexpected(version.error());
      request.mutable_admin()->mutable_restore()->set_empty_version(version.value_or(0));
    }
  }

  // Thread-safe. A client row that cannot be decoded opens no session.
  Result<void> record_session_end(std::string_view key, std::string_view value) {
    if (!key.starts_with(kClientRecordPrefix)) return {};
    const Result<ClientRecord> record = ClientRecord::decode_row(value);
    const std::lock_guard lock(mutex_);
    if (record) max_session_end_ = std::max(max_session_end_, record->get_session_end());
    return {};
  }

  Result<Version> finish_restore() const {
    proto::CommitRequest request = create_restore_request(Restore::FINISH, manifest_);
    request.mutable_admin()->mutable_restore()->set_session_sequence_floor(draw_session_sequence_floor());
    Result<proto::CommitReply> reply = client_.send_commit(std::move(request)).wait();
    RETURN_IF_ERROR(reply);
    return reply->known_point().version();
  }

 private:
  // Skips the sequences that the backup's cluster can have assigned since the backup. The count is random, so that two
  // restores of one backup differ too.
  std::uint64_t draw_session_sequence_floor() const {
    const std::uint64_t remaining_count = kMaxSessionSequence - max_session_end_;
    std::random_device random;
    return max_session_end_ + std::uniform_int_distribution(remaining_count / 1024, remaining_count / 64)(random);
  }

  // Returns a current version, if the cluster has no row at it.
  Result<Version> find_empty_version() const {
    Result<Version> version = reader_.confirm_version().wait();
    RETURN_IF_ERROR(version);
    for (std::string begin;;) {
      Result<proto::RangeReply> page = reader_.read_page(*version, {begin, std::string(kKeySpaceEnd)}, 1).wait();
      RETURN_IF_ERROR(page);
      if (page->row_count() > 0) {
        const std::string_view key = ByteReader(page->rows()).read_string();
        return make_error(ErrorCode::invalid_argument,
                          "the cluster is not empty: it holds {}; restore into a new cluster",
                          key < kSystemKeyBegin ? "the key " + quote_key(key) : "outcomes or sessions of clients");
      }
      if (!page->has_resume_key()) return version;
      begin = page->resume_key();
    }
  }

  client::RawClient client_;
  client::RawClient reader_;
  const proto::BackupManifest& manifest_;
  Duration timeout_;
  std::mutex mutex_;
  std::uint64_t max_session_end_ = kSessionSequenceBase;  // Of the backup's client rows.
};

// Visits the rows of `part` and all system rows, from several threads.
Result<void> verify_part(const BackupDirectory& directory, const proto::BackupManifest& manifest,
                         TransferOptions options, const RestorePart& part,
                         const BackupDirectory::RowVisitor& visit_row) {
  // The rate limit protects the cluster, which this phase does not use.
  options.max_bytes_per_second = 0;
  Transfer transfer(options, "verified", get_manifest_totals(manifest).byte_count / part.count);
  return transfer.run_tasks(manifest.files_size(), [&](std::size_t index) -> Result<void> {
    const proto::BackupFile& file = manifest.files(static_cast<int>(index));
    const bool is_in_part = index % part.count == part.index;
    if (is_in_part || file.end() > kSystemKeyBegin) RETURN_IF_ERROR(directory.read_rows(file, visit_row));
    return is_in_part ? transfer.add_progress({file.row_count(), file.payload_bytes()}) : Result<void>();
  });
}

// Returns the packed rows that a restore of `range` takes from `file`.
Result<std::string> read_restored_rows(const BackupDirectory& directory, const proto::BackupFile& file,
                                       const KeyRange& range) {
  std::string rows;
  RETURN_IF_ERROR(directory.read_rows(file, [&](std::string_view key, std::string_view value) {
    if (rows.empty()) rows.reserve(file.payload_bytes());
    if (range.begin <= key && key < range.end) append_restored_row(rows, key, value);
    return Result<void>();
  }));
  return rows;
}

// `files` are the ascending ones that overlap `range`.
ImportPlan plan_import(const proto::BackupManifest& manifest, std::span<const proto::BackupFile* const> files,
                       const KeyRange& range) {
  ImportPlan plan{.job_name = derive_job_name("restore", range),
                  .range = range,
                  .replaces_rows = range.end <= kSystemKeyBegin,
                  .fingerprint = manifest.backup_id(),
                  .first_key = range.begin,
                  .last_key = range.end,
                  .sampled_bytes = 1};
  const auto count_bytes = [&](const proto::BackupFile* file) {
    return range.begin <= file->begin() && file->end() <= range.end ? file->payload_bytes() : 0;
  };
  for (const proto::BackupFile* file : files) plan.sampled_bytes += count_bytes(file);
  const std::uint64_t bytes_per_key = plan.sampled_bytes / std::min(kSampleKeyCount, 16 * files.size()) + 1;
  std::uint64_t end_offset = 0;
  for (const proto::BackupFile* file : files) {
    end_offset += count_bytes(file);
    plan.sample_keys.resize(end_offset / bytes_per_key, file->begin());
  }
  return plan;
}

}  // namespace

proto::CommitRequest create_restore_request(Restore::Step step, const proto::BackupManifest& manifest) {
  proto::CommitRequest request;
  request.set_kind(proto::CommitRequest::ADMIN);
  Restore& restore = *request.mutable_admin()->mutable_restore();
  restore.set_step(step);
  restore.set_backup_id(manifest.backup_id());
  restore.set_backup_version(manifest.version());
  return request;
}

Result<void> verify_backup(const BackupDirectory& directory, const proto::BackupManifest& manifest,
                           const TransferOptions& options) {
  return verify_part(directory, manifest, options, {},
                     [](std::string_view, std::string_view) { return Result<void>(); });
}

Result<Version> import_backup_range(const Database& database, const KeyRange& range, const BackupDirectory& directory,
                                    const proto::BackupManifest& manifest, const TransferOptions& options,
                                    const RestorePart& part) {
  std::vector<const proto::BackupFile*> files;
  std::uint64_t file_bytes = 0;
  for (const proto::BackupFile& file : manifest.files()) {
    if (file.begin() < range.end && range.begin < file.end()) file_bytes += files.emplace_back(&file)->payload_bytes();
  }
  ImportPlan plan = plan_import(manifest, files, range);
  plan.part_index = part.index;
  plan.part_count = part.count;
  for (std::size_t index = 0; index < files.size(); ++index) {
    if (index % part.count != part.index) files[index] = nullptr;
  }
  std::erase(files, nullptr);
  // In key order, all threads would write to the same three servers.
  std::ranges::stable_sort(files, {}, &proto::BackupFile::checksum);
  const auto produce_sorted_runs = [&](Transfer& transfer, const SortedRunSink& sink) {
    return transfer.run_tasks(files.size(), [&](std::size_t index) -> Result<void> {
      Result<std::string> rows = read_restored_rows(directory, *files[index], range);
      RETURN_IF_ERROR(rows);
      return sink(index, std::move(*rows));
    });
  };
  Result<ImportResult> result = import_part(database, plan, {file_bytes / part.count, produce_sorted_runs}, options);
  RETURN_IF_ERROR(result);
  return result->version;
}

Result<RestoreResult> restore_cluster(const Database& database, const BackupDirectory& directory,
                                      const proto::BackupManifest& manifest, const TransferOptions& options,
                                      const RestorePart& part) {
  ClusterLoader loader(database, manifest, options.request_timeout);
  RETURN_IF_ERROR(
      verify_part(directory, manifest, options, part, std::bind_front(&ClusterLoader::record_session_end, &loader)));
  RETURN_IF_ERROR(loader.begin_restore());
  Result<Version> version =
      import_backup_range(database, {"", std::string(kKeySpaceEnd)}, directory, manifest, options, part);
  if (version && *version != 0) version = loader.finish_restore();
  if (version) return RestoreResult{get_manifest_totals(manifest), *version};
  return make_error(version.error().code, "{}; the restore may be incomplete: repeat this command",
                    version.error().message);
}

}  // namespace tillerkv
