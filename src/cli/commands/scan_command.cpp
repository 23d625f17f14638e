#include <deque>

#include "archive/archive_reader.h"
#include "archive/timestamps.h"
#include "cli/commands/commands.h"
#include "cli/support/client_options.h"
#include "cli/support/local_path.h"
#include "cli/support/text.h"
#include "cli/support/tuple_json.h"
#include "common/keys.h"
#include "protocol/lost_ranges.h"
#include "protocol/validation.h"

namespace tillerkv::cli {
namespace {

// Bounds the memory of a scan to this many values.
constexpr std::uint64_t kPageRowCount = 512;

struct ScanArguments {
  ReadArguments read;
  KeyRange range{.end = std::string(kSystemKeyBegin)};
  std::string prefix;
  std::uint32_t limit = 0;
  bool is_reverse = false;
  std::string backup_location;
  std::optional<std::string> time;

  KeyRange get_range() const {
    if (prefix.empty()) return range;
    return read.client.has_tuple_keys ? KeyRange{prefix, prefix + '\xff'} : get_prefix_range(prefix);
  }
};

void print_row(const KeyValue& row, Version snapshot_version, bool has_tuple_keys, bool is_json) {
  const Json elements = has_tuple_keys ? format_tuple_json(row.key) : Json();
  if (is_json) {
    Json fields = {
        {"key", encode_text(row.key)}, {"value", encode_text(row.value)}, {"snapshot_version", snapshot_version}};
    if (has_tuple_keys) fields["tuple"] = elements;
    return fmt::print("{}\n", format_json(fields));
  }
  std::string key = encode_text(row.key);
  if (has_tuple_keys) key = (elements.is_null() ? Json(key) : elements).dump(-1, ' ', /*ensure_ascii=*/true);
  fmt::print("{}\t{}\n", key, encode_text(row.value));
}

Result<ExitCode> print_rows(const ScanArguments& arguments, bool is_json, const Snapshot& snapshot) {
  KeyRange range = arguments.get_range();
  const bool has_tuple_keys = arguments.read.client.has_tuple_keys;
  for (std::uint64_t remaining_count = arguments.limit == 0 ? UINT64_MAX : arguments.limit; remaining_count > 0;) {
    const std::uint64_t page_limit = std::min(remaining_count, kPageRowCount);
    auto rows = snapshot.get_range(range.begin, range.end, page_limit, arguments.is_reverse).wait();
    RETURN_IF_ERROR(rows);
    for (const KeyValue& row : *rows) print_row(row, snapshot.get_version(), has_tuple_keys, is_json);
    if (rows->size() < page_limit) break;
    remaining_count -= page_limit;
    if (arguments.is_reverse) {
      range.end = rows->back().key;
    } else {
      range.begin = get_successor_key(rows->back().key);
    }
  }
  return ExitCode::success;
}

Result<Version> choose_backup_version(const ScanArguments& arguments, const ArchiveReader& reader) {
  if (arguments.time) {
    Result<std::uint64_t> time_ms = parse_time(*arguments.time);
    RETURN_IF_ERROR(time_ms);
    return reader.find_version_at_time(*time_ms);
  }
  if (arguments.read.version != 0) return arguments.read.version;
  const ArchiveSummary summary = reader.get_summary();
  return summary.partial_intervals.empty() ? summary.log_intervals.back().last_version
                                           : summary.partial_intervals.back().max_version;
}

Result<ExitCode> print_backup_rows(const ScanArguments& arguments, bool is_json) {
  const KeyRange range = arguments.get_range();
  RETURN_IF_ERROR(validate_range(range.begin, range.end));
  auto reader = ArchiveReader::open_archive(arguments.backup_location);
  RETURN_IF_ERROR(reader);
  Result<Version> version = choose_backup_version(arguments, **reader);
  RETURN_IF_ERROR(version);
  Result<std::vector<ArchivePartition>> partitions = (*reader)->list_partitions(range, *version);
  RETURN_IF_ERROR(partitions);
  if (arguments.is_reverse) std::ranges::reverse(*partitions);
  std::uint64_t remaining_count = arguments.limit == 0 ? UINT64_MAX : arguments.limit;
  // Files are readable only in ascending order, so a reverse scan buffers a partition.
  std::deque<KeyValue> rows;
  const auto print_buffered_rows = [&] {
    for (const KeyValue& row : rows) print_row(row, *version, arguments.read.client.has_tuple_keys, is_json);
    remaining_count -= rows.size();
    rows.clear();
  };
  const auto add_row = [&](std::string_view key, std::string_view value) -> Result<void> {
    rows.push_front({std::string(key), std::string(value)});
    if (rows.size() > remaining_count) rows.pop_back();
    if (!arguments.is_reverse) print_buffered_rows();
    if (remaining_count == 0) return make_error(ErrorCode::cancelled, "the scan has reached its limit");
    return {};
  };
  for (const ArchivePartition& partition : *partitions) {
    Result<void> result = (*reader)->read_rows(partition.range, *version, add_row);
    if (result) print_buffered_rows();
    if (remaining_count == 0) break;
    RETURN_IF_ERROR(result);
  }
  return ExitCode::success;
}

}  // namespace

void add_scan_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("scan", "Print the rows of a key range at one version, one per line");
  const auto arguments = std::make_shared<ScanArguments>();
  CLI::Option* begin =
      add_bytes_option(command, "begin", arguments->range.begin, "The first key; by default the lowest");
  CLI::Option* end = add_bytes_option(command, "end", arguments->range.end,
                                      "The key after the range; by default the end of the key space");
  CLI::Option* prefix =
      add_bytes_option(command, "--prefix", arguments->prefix, "Scan the keys that start with this")->excludes(begin);
  add_tuple_flag(command, arguments->read.client, {begin, end, prefix});
  command.add_option("--limit", arguments->limit, "Maximum row count; 0 is no limit");
  command.add_flag("--reverse", arguments->is_reverse, "Scan in descending order");
  add_read_options(command, arguments->read);
  CLI::Option* backup =
      command.add_option("--backup", arguments->backup_location, "Read a backup or an archive instead of a cluster")
          ->type_name("TARGET")
          ->check(check_target_location)
          ->excludes("--allow-stale");
  command.add_option("--time", arguments->time, "Read the archive at this time, in RFC 3339")
      ->type_name("TIME")
      ->needs(backup)
      ->excludes("--version");
  set_action(command, [arguments](bool is_json) {
    if (!arguments->backup_location.empty()) return print_backup_rows(*arguments, is_json);
    return read_snapshot(arguments->read, std::bind_front(print_rows, *arguments, is_json));
  });
}

}  // namespace tillerkv::cli
