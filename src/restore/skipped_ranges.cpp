#include "restore/skipped_ranges.h"

#include <algorithm>

#include "protocol/operations.h"

namespace tillerkv {
namespace {

// The cursor is part of an administrative request, whose limit is 16 KiB.
constexpr std::size_t kMaxCursorBytes = 15'000;

bool is_key_skipped(std::string_view key, const proto::StandbyCursor& cursor) {
  const auto range = std::ranges::partition_point(cursor.skipped_ranges(),
                                                  [&](const proto::KeyRange& other) { return other.end() <= key; });
  return range != cursor.skipped_ranges().end() && range->begin() <= key;
}

}  // namespace

bool add_skipped_range(KeyRange range, proto::StandbyCursor& cursor) {
  if (range.end > kSystemKeyBegin) return false;
  for (const proto::KeyRange& other : cursor.skipped_ranges()) {
    if (other.end() <= range.begin || range.end <= other.begin()) continue;
    range = {std::min(range.begin, other.begin()), std::max(range.end, other.end())};
  }
  proto::StandbyCursor next = cursor;
  remove_skipped_ranges(range, next);
  next.set_has_skipped_restore(true);
  proto::KeyRange& added = *next.add_skipped_ranges();
  added.set_begin(range.begin);
  added.set_end(range.end);
  if (next.ByteSizeLong() > kMaxCursorBytes) return false;
  std::sort(next.mutable_skipped_ranges()->begin(), next.mutable_skipped_ranges()->end(),
            [](const proto::KeyRange& first, const proto::KeyRange& second) { return first.begin() < second.begin(); });
  cursor = std::move(next);
  return true;
}

void remove_skipped_ranges(const KeyRange& loaded_range, proto::StandbyCursor& cursor) {
  auto& ranges = *cursor.mutable_skipped_ranges();
  const auto is_loaded = [&](const proto::KeyRange& range) {
    return loaded_range.begin <= range.begin() && range.end() <= loaded_range.end;
  };
  ranges.erase(std::remove_if(ranges.begin(), ranges.end(), is_loaded), ranges.end());
  if (ranges.empty()) cursor.clear_has_skipped_restore();
}

bool has_skipped_write(std::string_view mutations, const proto::StandbyCursor& cursor) {
  bool has_write = false;
  visit_mutations(mutations, [&](const Mutation& mutation) {
    const auto is_cleared = [&](const proto::KeyRange& range) {
      return mutation.key < range.end() && range.begin() < mutation.operand;
    };
    has_write |= mutation.type == MutationType::clear_range ? std::ranges::any_of(cursor.skipped_ranges(), is_cleared)
                                                            : is_key_skipped(mutation.key, cursor);
  });
  return has_write;
}

}  // namespace tillerkv
