#include "archive/writer/one_time_backup.h"

#include "archive/format/row_file.h"
#include "archive/manifest_store.h"
#include "archive/writer/target_claim.h"
#include "archive/writer/version_pin.h"
#include "import/archive_wait.h"
#include "runtime/blocking.h"

namespace tillerkv {
namespace {

constexpr Duration kReportInterval = 1s;

// Keeps a purge from revoking the backup's pin, until its destruction.
class PinReporter {
 public:
  PinReporter(const Database& database, std::uint64_t backup_id)
      : thread_(blocking::start_thread([this, &database, backup_id] { send_reports(database, backup_id); })) {}
  ~PinReporter() { stop_source_.request_stop(); }

 private:
  void send_reports(const Database& database, std::uint64_t backup_id) const {
    proto::ArchiveReport report;
    report.set_archive_id(backup_id);
    report.set_is_pinning(true);
    report.set_is_one_time(true);
    while (!stop_source_.stop_requested()) {
      std::ignore = send_archive_report({database, /*timeout=*/2 * kReportInterval}, report);
      blocking::sleep_until(blocking::get_time() + kReportInterval, stop_source_.get_token());
    }
  }

  std::stop_source stop_source_;
  std::unique_ptr<blocking::Thread> thread_;
};

}  // namespace

Result<TransferTotals> write_one_time_backup(const BackupSource& source, Target& target,
                                             const TransferOptions& options) {
  const std::uint64_t backup_id = blocking::draw_integer(1, UINT64_MAX);
  TargetClaim claim(target, backup_id);
  RETURN_IF_ERROR(claim.acquire_target());
  const client::RawClient client(source.databases.front(), options.request_timeout);
  const Result<ClusterHistory> history = blocking::wait_for(confirm_history(client));
  RETURN_IF_ERROR(history);
  const Version version = history->version;
  const VersionPin pin(client, version);
  // Without this check, a missing role would be reported only after many user rows have been copied.
  RETURN_IF_ERROR(check_backup_role(client, version));
  const PinReporter reporter(source.databases.front(), backup_id);

  proto::BackupManifest manifest;
  manifest.set_backup_id(backup_id);
  manifest.set_version(version);
  manifest.set_start_time_seconds(static_cast<std::int64_t>(blocking::get_unix_time_ms() / 1000));
  manifest.set_cluster_id(history->cluster_id);
  manifest.set_instance_id(history->instance_id);
  encode_history_point(history->get_point(), manifest);
  HistoryGuard guard(target.get_location());
  guard.reset_point(history->instance_id, history->get_point());
  std::mutex mutex;
  TransferTotals totals;
  const auto write_file = [&](proto::BackupFile file, std::string_view rows) {
    const std::string content = encode_row_file(rows, file);
    std::unique_lock lock(mutex);
    file.set_number(manifest.files_size() + 1);
    *manifest.add_files() = file;
    totals = {totals.row_count + file.row_count(), totals.byte_count + rows.size()};
    lock.unlock();
    return target.write_object(get_file_name(file), content);
  };
  RETURN_IF_ERROR(copy_rows(source, guard, {{get_whole_key_space()}}, version, options, write_file));
  std::vector<std::string> names;
  for (const proto::BackupFile& file : manifest.files()) names.push_back(get_file_name(file));
  RETURN_IF_ERROR(claim.check_files(std::move(names)));
  RETURN_IF_ERROR(write_backup_manifest(target, manifest));
  return totals;
}

}  // namespace tillerkv
