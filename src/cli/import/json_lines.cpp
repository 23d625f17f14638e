#include "cli/import/json_lines.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "cli/support/text.h"
#include "protocol/rows.h"
#include "protocol/validation.h"

namespace tillerkv::cli {
namespace {

constexpr std::string_view kUtf8ByteOrderMark = "\xef\xbb\xbf";

struct RowReference {
  std::uint32_t offset = 0;
  std::uint32_t size = 0;
  std::uint32_t block_index = 0;
  std::uint32_t line_index = 0;
};

Result<std::string> read_field(const nlohmann::json& object, const char* name) {
  const auto field = object.find(name);
  if (field == object.end() || !field->is_string()) {
    return make_error(ErrorCode::invalid_argument, "expected an object with the string field \"{}\"", name);
  }
  return decode_text(field->get_ref<const std::string&>());
}

Result<void> append_parsed_row(std::string_view line, const KeyRange& range, std::string& rows) {
  // The parser takes a zero byte for the end of its input.
  if (line.contains('\0')) {
    return make_error(ErrorCode::invalid_argument,
                      "the line has a zero byte; the file must be UTF-8, not UTF-16 or binary");
  }
  nlohmann::json object;
  try {
    object = nlohmann::json::parse(line);
  } catch (const nlohmann::json::exception& error) {
    const std::string_view message = error.what();
    return make_error(
        ErrorCode::invalid_argument, "{} is not one JSON object: {:.200}", quote_key(line),
        escape_bytes(message.substr(message.find(' ', message.find_first_of(":]", message.find("column") + 1)) + 1)));
  }
  Result<std::string> key = read_field(object, "key");
  RETURN_IF_ERROR(key);
  Result<std::string> value = read_field(object, "value");
  RETURN_IF_ERROR(value);
  if (*key < range.begin || *key >= range.end) {
    return make_error(ErrorCode::invalid_argument, "the key {} is outside the prefix {}", quote_key(*key),
                      quote_key(range.begin));
  }
  RETURN_IF_ERROR(validate_restored_row(*key, *value));
  append_row(rows, *key, *value);
  return {};
}

}  // namespace

Result<std::string> parse_sorted_run(std::vector<LineBlock> blocks, const KeyRange& range) {
  const auto locate_row = [&](const RowReference& row) {
    return fmt::format("{}, line {}", blocks[row.block_index].path,
                       blocks[row.block_index].first_line_number + row.line_index);
  };
  std::string rows;
  std::vector<RowReference> references;
  for (RowReference row; row.block_index < blocks.size(); ++row.block_index) {
    const std::string text = std::move(blocks[row.block_index].text);
    rows.reserve(rows.size() + text.size());
    row.line_index = 0;
    for (std::string_view rest = text; !rest.empty(); ++row.line_index) {
      std::string_view line = rest.substr(0, rest.find('\n'));
      rest.remove_prefix(std::min(line.size() + 1, rest.size()));
      if (line.starts_with(kUtf8ByteOrderMark)) line.remove_prefix(kUtf8ByteOrderMark.size());
      if (line.find_first_not_of(" \t\r") == std::string_view::npos) continue;
      row.offset = rows.size();
      if (const Result<void> result = append_parsed_row(line, range, rows); !result) {
        return make_error(ErrorCode::invalid_argument, "{}: {}", locate_row(row), result.error().message);
      }
      row.size = rows.size() - row.offset;
      references.push_back(row);
    }
  }
  const auto get_key = [&](const RowReference& row) { return ByteReader({&rows[row.offset], row.size}).read_string(); };
  if (std::ranges::adjacent_find(references, std::greater_equal(), get_key) == references.end()) return rows;
  std::ranges::sort(references, {}, get_key);
  if (const auto row = std::ranges::adjacent_find(references, {}, get_key); row != references.end()) {
    const auto [first, second] = std::ranges::minmax(row[0], row[1], {}, &RowReference::offset);
    return make_error(ErrorCode::invalid_argument, "{}: duplicate key {}, which is also in {}", locate_row(second),
                      quote_key(get_key(first)), locate_row(first));
  }
  std::string sorted_rows;
  sorted_rows.reserve(rows.size());
  for (const RowReference& row : references) sorted_rows.append(rows, row.offset, row.size);
  return sorted_rows;
}

}  // namespace tillerkv::cli
