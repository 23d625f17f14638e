#include "archive/writer/row_copier.h"

#include <random>
#include <set>

#include "archive/writer/version_pin.h"
#include "protocol/lost_ranges.h"
#include "runtime/blocking.h"

namespace tillerkv {
namespace {

// A file ends with the first page that takes it past this size. Larger files bound the manifest of a large cluster.
std::size_t choose_file_bytes(const proto::Topology& topology) {
  return std::size_t{1 << 20} * std::clamp(topology.shards_size() / 32, 8, 64);
}

std::vector<KeyRange> split_at_shards(std::span<const KeyRange> ranges, const proto::Topology& topology) {
  std::set<std::string> boundaries{std::string(kSystemKeyBegin)};
  for (const proto::Shard& shard : topology.shards()) boundaries.insert(shard.begin());
  std::vector<KeyRange> parts;
  for (const KeyRange& range : ranges) {
    parts.push_back(range);
    for (auto key = boundaries.upper_bound(range.begin); key != boundaries.end() && *key < range.end; ++key) {
      parts.back().end = *key;
      parts.push_back({*key, range.end});
    }
  }
  return parts;
}

// Appends the rows at the start of `range` to `rows`, and returns the end of that part.
Result<std::string> read_file_rows(const client::RawClient& client, Version version, const KeyRange& range,
                                   std::size_t file_bytes, Transfer& transfer, std::string& rows) {
  for (Future<proto::RangeReply> next_page = client.read_page(version, range);;) {
    Result<proto::RangeReply> page = blocking::wait_for(next_page);
    RETURN_IF_ERROR(page);
    const std::string& page_end = page->has_resume_key() ? page->resume_key() : range.end;
    const bool is_last = page_end == range.end || rows.size() + page->rows().size() >= file_bytes;
    if (!is_last) next_page = client.read_page(version, {page_end, range.end});
    rows += page->rows();
    RETURN_IF_ERROR(transfer.add_progress({page->row_count(), page->rows().size()}));
    if (is_last) return page_end;
  }
}

}  // namespace

Result<void> check_backup_role(const client::RawClient& client, Version version) {
  const KeyRange system_range{std::string(kSystemKeyBegin), std::string(kKeySpaceEnd)};
  const Result<proto::RangeReply> page = blocking::wait_for(client.read_page(version, system_range, /*limit=*/1));
  if (page || page.error().code == ErrorCode::range_lost) return {};
  if (page.error().code != ErrorCode::invalid_argument) return std::unexpected(page.error());
  return make_error(ErrorCode::permission_denied, "a backup needs the admin role, to read outcomes and sessions");
}

Result<void> copy_rows(const BackupSource& source, HistoryGuard& guard, std::span<const KeyRange> ranges,
                       std::optional<Version> version, const TransferOptions& options, const RowFileSink& sink) {
  const proto::Topology topology = source.fetch_topology();
  const std::vector<KeyRange> lost_ranges = list_lost_ranges(topology);
  const auto is_lost = [&](const KeyRange& range) {
    return std::ranges::any_of(
        lost_ranges, [&](const KeyRange& lost) { return lost.begin <= range.begin && range.end <= lost.end; });
  };
  std::vector<KeyRange> parts = split_at_shards(ranges, topology);
  // Adjacent shards are often on the same servers.
  std::ranges::shuffle(parts, std::mt19937_64(blocking::get_runtime().draw_random()));
  const auto databases = std::span(source.databases).first(std::min(parts.size(), source.databases.size()));
  Transfer transfer(options, "copied", /*expected_bytes=*/0);
  return transfer.run_tasks(parts.size(), [&](std::size_t index) -> Result<void> {
    const Database& database = databases[index % databases.size()];
    const client::RawClient client(database, options.request_timeout);
    std::string rows;
    for (KeyRange range = parts[index]; range.begin != range.end; rows.clear()) {
      // A node serves `version` only to a client that can prove that it is committed.
      const Result<ClusterHistory> history = guard.confirm_history(client);
      RETURN_IF_ERROR(history);
      proto::BackupFile file;
      file.set_version(version.value_or(history->version));
      file.set_time_ms(std::max(history->get_clock_time_ms(), history->description.commit_time_ms()));
      const VersionPin pin(client, file.version(), /*is_urgent=*/false);
      Result<std::string> end =
          read_file_rows(client, file.version(), range, choose_file_bytes(topology), transfer, rows);
      if (!end && end.error().code == ErrorCode::range_lost && rows.empty() && is_lost(range)) {
        file.set_is_lost(true);
        end = range.end;
      }
      RETURN_IF_ERROR(end);
      // The client may have reconnected during the read.
      RETURN_IF_ERROR(guard.confirm_history(client));
      file.set_begin(std::exchange(range.begin, *end));
      file.set_end(*end);
      RETURN_IF_ERROR(sink(std::move(file), rows));
    }
    return {};
  });
}

}  // namespace tillerkv
