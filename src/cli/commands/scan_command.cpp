#include "cli/commands/commands.h"
#include "cli/support/client_options.h"
#include "cli/support/text.h"
#include "cli/support/tuple_json.h"
#include "common/keys.h"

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
};

void print_row(const KeyValue& row, bool has_tuple_keys, bool is_json) {
  const Json elements = has_tuple_keys ? format_tuple_json(row.key) : Json();
  if (is_json) {
    Json fields = {{"key", encode_text(row.key)}, {"value", encode_text(row.value)}};
    if (has_tuple_keys) fields["tuple"] = elements;
    return fmt::print("{}\n", format_json(fields));
  }
  std::string key = encode_text(row.key);
  if (has_tuple_keys) key = (elements.is_null() ? Json(key) : elements).dump(-1, ' ', /*ensure_ascii=*/true);
  fmt::print("{}\t{}\n", key, encode_text(row.value));
}

Result<ExitCode> print_rows(const ScanArguments& arguments, bool is_json, const Snapshot& snapshot) {
  KeyRange range = arguments.prefix.empty() ? arguments.range : get_prefix_range(arguments.prefix);
  const bool has_tuple_keys = arguments.read.client.has_tuple_keys;
  if (has_tuple_keys && !arguments.prefix.empty()) range.end = arguments.prefix + '\xff';
  for (std::uint64_t remaining_count = arguments.limit == 0 ? UINT64_MAX : arguments.limit; remaining_count > 0;) {
    const std::uint64_t page_limit = std::min(remaining_count, kPageRowCount);
    auto rows = snapshot.get_range(range.begin, range.end, page_limit, arguments.is_reverse).wait();
    RETURN_IF_ERROR(rows);
    for (const KeyValue& row : *rows) print_row(row, has_tuple_keys, is_json);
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
  set_action(command, [arguments](bool is_json) {
    return read_snapshot(arguments->read, std::bind_front(print_rows, *arguments, is_json));
  });
}

}  // namespace tillerkv::cli
