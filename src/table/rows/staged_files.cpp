#include "table/rows/staged_files.h"

#include <algorithm>

#include "common/bytes.h"

namespace tillerkv {
namespace {

constexpr std::size_t kMaxNameBytes = 200;
constexpr std::string_view kNameCharacters = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789._-";

}  // namespace

Result<void> validate_staged_name(std::string_view name) {
  if (!name.empty() && name.size() <= kMaxNameBytes &&
      name.find_first_not_of(kNameCharacters) == std::string_view::npos)
    return {};
  return make_error(ErrorCode::invalid_argument, "staged file name {} must have 1 to {} characters of [A-Za-z0-9._-]",
                    quote_key(name), kMaxNameBytes);
}

Result<StagedFile> describe_staged_rows(std::string_view name, std::string_view rows) {
  RETURN_IF_ERROR(validate_staged_name(name));
  StagedFile file{.name = std::string(name), .first_key = std::string(ByteReader(rows).read_string())};
  std::string_view last_key;
  for (ByteReader reader(rows); file.row_count == 0 || !reader.is_at_end(); ++file.row_count) {
    const std::string_view key = reader.read_string();
    reader.read_string();
    if (!reader.is_valid() || (file.row_count > 0 && key <= last_key)) {
      return make_error(ErrorCode::invalid_argument, "row {} of staged file {} is missing, malformed or out of order",
                        file.row_count, name);
    }
    last_key = key;
  }
  file.last_key = last_key;
  return file;
}

Result<std::vector<KeyRange>> join_ingested_ranges(std::span<const KeyRange> ranges,
                                                   std::span<const StagedFile> files) {
  std::vector<KeyRange> joined;
  for (const KeyRange& range : ranges) {
    if (range.begin >= range.end || range.end > kKeySpaceEnd || (!joined.empty() && range.begin < joined.back().end)) {
      return make_error(ErrorCode::invalid_argument, "ingested range [{}, {}) is empty, reserved or out of order",
                        quote_key(range.begin), quote_key(range.end));
    }
    if (joined.empty() || joined.back().end != range.begin) joined.push_back(range);
    joined.back().end = range.end;
  }
  const StagedFile* previous = nullptr;
  for (const StagedFile& file : files) {
    const auto range = std::ranges::upper_bound(joined, file.last_key, {}, &KeyRange::end);
    if (range == joined.end() || file.first_key < range->begin ||
        (previous != nullptr && file.first_key <= previous->last_key)) {
      return make_error(ErrorCode::invalid_argument, "staged file {} is out of order or outside the ingested ranges",
                        file.name);
    }
    previous = &file;
  }
  return joined;
}

}  // namespace tillerkv
