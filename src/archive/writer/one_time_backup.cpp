#include "archive/writer/one_time_backup.h"

#include <random>

#include "archive/format/row_file.h"
#include "archive/manifest_store.h"
#include "archive/writer/target_claim.h"
#include "archive/writer/version_pin.h"

namespace tillerkv {

Result<TransferTotals> write_one_time_backup(const BackupSource& source, Target& target,
                                             const TransferOptions& options) {
  std::random_device random;
  const std::uint64_t backup_id = std::uniform_int_distribution<std::uint64_t>(1)(random);
  TargetClaim claim(target, backup_id);
  RETURN_IF_ERROR(claim.acquire_target());
  const client::RawClient client(source.databases.front(), options.request_timeout);
  const Result<ClusterHistory> history = confirm_history(client).wait();
  RETURN_IF_ERROR(history);
  const Version version = history->version;
  const VersionPin pin(client, version);
  // Without this check, a missing role would be reported only after many user rows have been copied.
  RETURN_IF_ERROR(check_backup_role(client, version));

  proto::BackupManifest manifest;
  manifest.set_backup_id(backup_id);
  manifest.set_version(version);
  manifest.set_start_time_seconds(std::chrono::system_clock::to_time_t(std::chrono::system_clock::now()));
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
