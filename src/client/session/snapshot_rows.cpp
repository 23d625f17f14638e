#include "client/session/snapshot_rows.h"

#include <bit>

#include "protocol/validation.h"

namespace tillerkv {
namespace client {

std::size_t SnapshotRows::find_range(std::string_view key) const {
  return std::ranges::partition_point(ranges, [&](const Range& range) { return range.bounds.end <= key; }) -
         ranges.begin();
}

void SnapshotRows::apply_mutation(Version commit_version, const Mutation& mutation) {
  if (mutation.type == MutationType::set_versionstamped_key) {
    std::uint32_t offset = 0;
    std::string key(mutation.key.substr(0, mutation.key.size() - sizeof(offset)));
    mutation.key.copy(reinterpret_cast<char*>(&offset), sizeof(offset), key.size());
    const Version stamp = std::byteswap(commit_version);
    key.replace(offset, sizeof(stamp), reinterpret_cast<const char*>(&stamp), sizeof(stamp));
    return apply_mutation(commit_version, {MutationType::set, key, mutation.operand});
  }
  for (Range& range : std::span(ranges).subspan(find_range(mutation.key))) {
    if (mutation.type != MutationType::clear_range) {
      if (range.bounds.begin <= mutation.key) range.rows.apply_mutation(mutation);
      return;
    }
    const auto begin = std::max<std::string_view>(mutation.key, range.bounds.begin);
    const auto end = std::min<std::string_view>(mutation.operand, range.bounds.end);
    if (begin >= end) return;
    range.rows.apply_mutation({MutationType::clear_range, begin, end});
  }
}

}  // namespace client

namespace {

Result<const client::SnapshotRows::Range*> get_containing_range(const client::SnapshotRows& rows,
                                                                std::string_view key) {
  const std::size_t index = rows.find_range(key);
  if (index < rows.ranges.size() && rows.ranges[index].bounds.begin <= key) return &rows.ranges[index];
  return make_error(ErrorCode::invalid_argument, "key {} is outside the session's cache_ranges", quote_key(key));
}

}  // namespace

Version CachedSnapshot::get_version() const { return rows_->version; }

Result<std::optional<std::string>> CachedSnapshot::get(std::string_view key) const {
  RETURN_IF_ERROR(validate_key(key));
  auto range = get_containing_range(*rows_, key);
  RETURN_IF_ERROR(range);
  return std::optional<std::string>((*range)->rows.find_value(key));
}

Result<std::vector<std::optional<std::string>>> CachedSnapshot::get_many(std::span<const std::string> keys) const {
  std::vector<std::optional<std::string>> values;
  values.reserve(keys.size());
  for (const std::string& key : keys) {
    Result<std::optional<std::string>> value = get(key);
    RETURN_IF_ERROR(value);
    values.push_back(std::move(*value));
  }
  return values;
}

Result<std::vector<KeyValue>> CachedSnapshot::get_range(std::string_view begin, std::string_view end,
                                                        std::uint32_t limit, bool reverse) const {
  RETURN_IF_ERROR(validate_range(begin, end));
  std::vector<const client::SnapshotRows::Range*> parts;
  for (std::string_view key = begin; key < end; key = parts.back()->bounds.end) {
    auto range = get_containing_range(*rows_, key);
    RETURN_IF_ERROR(range);
    parts.push_back(*range);
  }
  if (reverse) std::ranges::reverse(parts);
  std::vector<KeyValue> rows;
  const auto needs_rows = [&] { return limit == 0 || rows.size() < limit; };
  const auto add_row = [&](std::string_view key, std::string_view value) {
    rows.push_back({std::string(key), std::string(value)});
    return needs_rows();
  };
  for (const client::SnapshotRows::Range* part : parts) {
    if (!needs_rows()) break;
    part->rows.scan_rows(std::max<std::string_view>(begin, part->bounds.begin),
                         std::min<std::string_view>(end, part->bounds.end), reverse, add_row);
  }
  return rows;
}

}  // namespace tillerkv
