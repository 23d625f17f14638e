#include "backup/backup.h"

#include <atomic>
#include <numeric>
#include <random>
#include <set>

#include "client/raw_client.h"
#include "common/keys.h"
#include "protocol/lost_ranges.h"

namespace tillerkv {
namespace {

// Returns one range for each shard, with the system rows apart from the user rows.
std::vector<KeyRange> split_key_space(const proto::Topology& topology) {
  std::set<std::string> boundaries{"", std::string(kSystemKeyBegin), std::string(kKeySpaceEnd)};
  for (const proto::Shard& shard : topology.shards()) boundaries.insert(shard.begin());
  std::vector<KeyRange> ranges;
  for (auto end = std::next(boundaries.begin()); end != boundaries.end(); ++end) {
    ranges.push_back({*std::prev(end), *end});
  }
  return ranges;
}

class BackupWriter {
 public:
  BackupWriter(Version version, const BackupDirectory& directory, Transfer& transfer)
      : version_(version), directory_(directory), transfer_(transfer) {}

  // Appends the files that cover `range` to `files`. Thread-safe.
  Result<void> copy_range(const client::RawClient& client, const KeyRange& range,
                          std::vector<proto::BackupFile>& files) {
    std::string rows;
    proto::BackupFile file;
    file.set_begin(range.begin);
    Future<proto::RangeReply> next_page = client.read_page(version_, range);
    while (file.begin() != range.end) {
      Result<proto::RangeReply> page = next_page.wait();
      RETURN_IF_ERROR(page);
      const std::string& page_end = page->has_resume_key() ? page->resume_key() : range.end;
      if (page_end != range.end) next_page = client.read_page(version_, {page_end, range.end});
      rows += page->rows();
      file.set_row_count(file.row_count() + page->row_count());
      RETURN_IF_ERROR(transfer_.add_progress({page->row_count(), page->rows().size()}));
      if (page_end != range.end && rows.size() < BackupDirectory::kTargetFileBytes) continue;
      file.set_number(++file_count_);
      file.set_end(page_end);
      RETURN_IF_ERROR(directory_.write_rows(rows, file));
      files.push_back(std::exchange(file, {}));
      file.set_begin(page_end);
      rows.clear();
    }
    return {};
  }

  // The same with one empty file.
  Result<void> skip_range(const KeyRange& range, std::vector<proto::BackupFile>& files) {
    proto::BackupFile& file = files.emplace_back();
    file.set_number(++file_count_);
    file.set_begin(range.begin);
    file.set_end(range.end);
    return directory_.write_rows("", file);
  }

 private:
  Version version_;
  const BackupDirectory& directory_;
  Transfer& transfer_;
  std::atomic<std::uint64_t> file_count_ = 0;
};

}  // namespace

Result<proto::BackupManifest> write_backup(std::span<const Database> databases, const std::string& cluster_id,
                                           const proto::Topology& topology, const BackupDirectory& directory,
                                           const TransferOptions& options) {
  RETURN_IF_ERROR(directory.create_directory());
  const client::RawClient client(databases.front(), options.request_timeout);
  Result<Version> version = client.confirm_version().wait();
  RETURN_IF_ERROR(version);
  RETURN_IF_ERROR(client.pin_version(*version).wait());

  // Without this check, a missing role would be reported only after all user rows have been copied.
  const KeyRange system_range{std::string(kSystemKeyBegin), std::string(kKeySpaceEnd)};
  const Result<proto::RangeReply> system_page = client.read_page(*version, system_range, /*limit=*/1).wait();
  if (!system_page && system_page.error().code == ErrorCode::invalid_argument) {
    return make_error(ErrorCode::permission_denied, "a backup needs the admin role, to read outcomes and sessions");
  }
  if (!system_page && system_page.error().code != ErrorCode::range_lost) return std::unexpected(system_page.error());

  proto::BackupManifest manifest;
  std::random_device random;
  manifest.set_backup_id(std::uniform_int_distribution<std::uint64_t>(1)(random));
  manifest.set_cluster_id(cluster_id);
  manifest.set_version(*version);
  manifest.set_start_time_seconds(std::chrono::system_clock::to_time_t(std::chrono::system_clock::now()));
  for (const KeyRange& range : list_lost_ranges(topology)) {
    proto::KeyRange& lost_range = *manifest.add_lost_ranges();
    lost_range.set_begin(range.begin);
    lost_range.set_end(range.end);
  }

  const std::vector<KeyRange> ranges = split_key_space(topology);
  std::vector<std::vector<proto::BackupFile>> files_by_range(ranges.size());
  Transfer transfer(options, "copied", /*expected_bytes=*/0);
  std::vector<client::RawClient> clients;
  for (const Database& database : databases) {
    // A node serves `version` only to a client that can prove that it is committed.
    RETURN_IF_ERROR(clients.emplace_back(database, options.request_timeout).confirm_version().wait());
  }
  // Adjacent shards are often on the same servers.
  std::vector<std::size_t> order(ranges.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::shuffle(order, random);
  BackupWriter writer(*version, directory, transfer);
  RETURN_IF_ERROR(transfer.run_tasks(ranges.size(), [&](std::size_t task_index) {
    const std::size_t index = order[task_index];
    const KeyRange& range = ranges[index];
    return find_lost_range(manifest, range)
               ? writer.skip_range(range, files_by_range[index])
               : writer.copy_range(clients[task_index % clients.size()], range, files_by_range[index]);
  }));
  for (const auto& files : files_by_range) manifest.mutable_files()->Add(files.begin(), files.end());
  RETURN_IF_ERROR(directory.write_manifest(manifest));
  return manifest;
}

std::optional<KeyRange> find_lost_range(const proto::BackupManifest& manifest, const KeyRange& range) {
  for (const proto::KeyRange& lost : manifest.lost_ranges()) {
    if (lost.begin() < range.end && range.begin < lost.end()) return KeyRange{lost.begin(), lost.end()};
  }
  return std::nullopt;
}

TransferTotals get_manifest_totals(const proto::BackupManifest& manifest) {
  TransferTotals totals;
  for (const proto::BackupFile& file : manifest.files()) {
    totals.row_count += file.row_count();
    totals.byte_count += file.payload_bytes();
  }
  return totals;
}

}  // namespace tillerkv
