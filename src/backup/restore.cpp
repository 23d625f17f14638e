#include "backup/restore.h"

#include <mutex>
#include <random>
#include <thread>

#include "backup/backup.h"
#include "client/raw_client.h"
#include "common/keys.h"
#include "leader/outcomes/client_record.h"
#include "protocol/operations.h"

namespace tillerkv {
namespace {

using Restore = proto::AdminRequest::Restore;

constexpr std::size_t kRequestBytes = std::size_t{256} << 10;
constexpr Duration kBeginRetryDelay = 50ms;

class ClusterLoader {
 public:
  ClusterLoader(const Database& database, const proto::BackupManifest& manifest, Duration timeout)
      : client_(database, timeout), manifest_(manifest), timeout_(timeout) {}

  Result<void> begin_restore() const {
    const Instant deadline = std::chrono::steady_clock::now() + timeout_;
    proto::CommitRequest request = create_restore_request(Restore::BEGIN, manifest_);
    while (true) {
      Result<proto::CommitReply> reply = client_.send_commit(request).wait();
      if (reply) return {};
      if (reply.error().code != ErrorCode::conflict || std::chrono::steady_clock::now() >= deadline) {
        return std::unexpected(std::move(reply.error()));
      }
      if (request.admin().restore().empty_version() != 0) std::this_thread::sleep_for(kBeginRetryDelay);
      Result<Version> version = find_empty_version();
      RETURN_IF_ERROR(version);
      request.mutable_admin()->mutable_restore()->set_empty_version(*version);
    }
  }

  // Thread-safe.
  Result<void> load_file(const BackupDirectory& directory, const proto::BackupFile& file, Transfer& transfer) {
    std::string mutations;
    std::uint64_t row_count = 0;
    const auto send_rows = [&]() -> Result<void> {
      // A mutation is a row and one byte for its type.
      const TransferTotals totals{row_count, mutations.size() - row_count};
      row_count = 0;
      proto::CommitRequest request = create_restore_request(Restore::WRITE, manifest_);
      request.set_mutations(std::exchange(mutations, {}));
      RETURN_IF_ERROR(client_.send_commit(std::move(request)).wait());
      return transfer.add_progress(totals);
    };
    RETURN_IF_ERROR(directory.read_rows(file, [&](std::string_view key, std::string_view value) {
      append_mutation(mutations, {MutationType::set, key, value});
      if (key.starts_with(kClientRecordPrefix)) record_session_end(value);
      ++row_count;
      return mutations.size() >= kRequestBytes ? send_rows() : Result<void>();
    }));
    return mutations.empty() ? Result<void>() : send_rows();
  }

  Result<Version> finish_restore() const {
    proto::CommitRequest request = create_restore_request(Restore::FINISH, manifest_);
    request.mutable_admin()->mutable_restore()->set_session_sequence_floor(draw_session_sequence_floor());
    Result<proto::CommitReply> reply = client_.send_commit(std::move(request)).wait();
    RETURN_IF_ERROR(reply);
    return reply->known_point().version();
  }

 private:
  // A row that cannot be decoded opens no session.
  void record_session_end(std::string_view client_row) {
    const Result<ClientRecord> record = ClientRecord::decode_row(client_row);
    const std::lock_guard lock(mutex_);
    if (record) max_session_end_ = std::max(max_session_end_, record->get_session_end());
  }

  // Skips the sequences that the backup's cluster can have assigned since the backup. The count is random, so that two
  // restores of one backup differ too.
  std::uint64_t draw_session_sequence_floor() const {
    const std::uint64_t remaining_count = kMaxSessionSequence - max_session_end_;
    std::random_device random;
    return max_session_end_ + std::uniform_int_distribution(remaining_count / 1024, remaining_count / 64)(random);
  }

  // Returns a current version, if the cluster has no row at it.
  Result<Version> find_empty_version() const {
    Result<Version> version = client_.confirm_version().wait();
    RETURN_IF_ERROR(version);
    for (std::string begin;;) {
      Result<proto::RangeReply> page = client_.read_page(*version, {begin, std::string(kKeySpaceEnd)}, 1).wait();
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
  const proto::BackupManifest& manifest_;
  Duration timeout_;
  std::mutex mutex_;
  std::uint64_t max_session_end_ = kSessionSequenceBase;  // Of the loaded client rows.
};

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
  // The rate limit protects the cluster, which this phase does not use.
  TransferOptions unlimited_options = options;
  unlimited_options.max_bytes_per_second = 0;
  Transfer transfer(unlimited_options, "verified", get_manifest_totals(manifest).byte_count);
  return transfer.run_tasks(manifest.files_size(), [&](std::size_t index) -> Result<void> {
    const proto::BackupFile& file = manifest.files(static_cast<int>(index));
    RETURN_IF_ERROR(directory.read_rows(file, [](std::string_view, std::string_view) { return Result<void>(); }));
    return transfer.add_progress({file.row_count(), file.payload_bytes()});
  });
}

Result<RestoreResult> restore_cluster(const Database& database, const BackupDirectory& directory,
                                      const proto::BackupManifest& manifest, const TransferOptions& options) {
  RETURN_IF_ERROR(verify_backup(directory, manifest, options));
  ClusterLoader loader(database, manifest, options.request_timeout);
  RETURN_IF_ERROR(loader.begin_restore());
  Transfer transfer(options, "restored", get_manifest_totals(manifest).byte_count);
  const Result<void> loaded = transfer.run_tasks(manifest.files_size(), [&](std::size_t index) {
    return loader.load_file(directory, manifest.files(static_cast<int>(index)), transfer);
  });
  const Result<Version> version = loaded ? loader.finish_restore() : std::unexpected(loaded.error());
  if (version) return RestoreResult{transfer.get_totals(), *version};
  return make_error(version.error().code, "{}; the restore may be incomplete: repeat this command",
                    version.error().message);
}

}  // namespace tillerkv
