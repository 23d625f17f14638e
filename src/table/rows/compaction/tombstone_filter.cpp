#include "table/rows/compaction/tombstone_filter.h"

#include "table/rows/row_store.h"

namespace tillerkv {
namespace {

constexpr int kMinSearchDensity = 8;
constexpr int kMaxDensity = 64;
// A search costs about as much as writing this many tombstones.
constexpr int kSearchCost = 128;
// Searches continue without a pause while each drops 8 tombstones.
constexpr int kCreditPerDrop = kSearchCost / 8;

}  // namespace

bool TombstoneFilter::can_drop_tombstone(std::string_view key) {
  density_ = std::min(density_ + 1, kMaxDensity);
  if (key > older_key_ && density_ >= kMinSearchDensity && credit_ >= kSearchCost) {
    credit_ -= kSearchCost;
    older_key_ = find_older_row_(key);
  }
  const bool can_drop = key < older_key_;
  credit_ = std::min(credit_ + (can_drop ? kCreditPerDrop : 1), kMaxCredit);
  return can_drop;
}

std::string find_next_row(LayerCursor& cursor, std::string_view key) {
  if (!cursor.seek_key(key)) return std::string(key);
  return std::string(cursor.get_position().is_at_end ? kRowKeyLimit : cursor.get_position().key);
}

}  // namespace tillerkv
