#include "cli/support/columns.h"

#include <fmt/ranges.h>

#include "common/keys.h"

namespace tillerkv::cli {
namespace {

std::string format_scalar(const Json& value) {
  if (value.is_null()) return "unknown";
  return escape_bytes(value.is_string() ? value.get<std::string>() : value.dump());
}

}  // namespace

std::string format_cell(const Json& value) {
  if (!value.is_array()) return format_scalar(value);
  std::vector<std::string> elements;
  for (const Json& element : value) elements.push_back(format_scalar(element));
  return elements.empty() ? "-" : fmt::format("{}", fmt::join(elements, ","));
}

std::string format_columns(const Json& rows, std::initializer_list<std::string> fields) {
  if (rows.empty()) return "";
  std::vector<std::string> lines(rows.size() + 1);
  for (const std::string& field : fields) {
    const std::size_t width = std::ranges::max(lines, {}, &std::string::size).size();
    for (std::size_t index = 0; index < lines.size(); ++index) {
      if (width > 0) lines[index].resize(width + 2, ' ');
      const Json value = index == 0 ? Json(field) : rows[index - 1].value(field, Json());
      lines[index] += value.is_null() ? "-" : format_cell(value);
    }
  }
  return fmt::format("{}", fmt::join(lines, "\n"));
}

}  // namespace tillerkv::cli
