#include <gmock/gmock.h>

#include <random>

#include "common/restore_state.h"
#include "protocol/ownership_rows.h"
#include "restore/mutation_overlay.h"
#include "restore/system_rows.h"

namespace tillerkv {
namespace {

using Rows = std::map<std::string, std::string>;

RangeReader create_map_reader(Rows rows) {
  return [rows = std::move(rows)](const KeyRange& range, const ArchiveReader::RowVisitor& visit_row) -> Result<void> {
    for (auto row = rows.lower_bound(range.begin); row != rows.lower_bound(range.end); ++row) {
      RETURN_IF_ERROR(visit_row(row->first, row->second));
    }
    return {};
  };
}

// Reads the keys below `split_key`, and then the others.
Rows read_in_two_ranges(const RangeReader& read_range, const std::string& split_key) {
  Rows rows;
  for (const KeyRange& range : {KeyRange{"", split_key}, KeyRange{split_key, std::string(kKeySpaceEnd)}}) {
    EXPECT_TRUE(read_range(range, [&](std::string_view key, std::string_view value) {
      EXPECT_TRUE(range.begin <= key && key < range.end && (rows.empty() || rows.rbegin()->first < key));
      rows.emplace(key, value);
      return Result<void>();
    }));
  }
  return rows;
}

TEST(MutationOverlayTest, EqualsSequentialApplication) {
  using enum MutationType;
  for (unsigned seed = 0; seed < 1500; ++seed) {
    std::mt19937 random(seed);
    const auto draw_key = [&] { return std::to_string(random() % 30); };
    Rows rows;
    for (int index = 0; index < 15; ++index) rows[draw_key()] = std::string(random() % 12, 'b');
    const RangeReader read_base = create_map_reader(rows);
    MutationOverlay overlay;
    for (unsigned index = 0; index < seed % 40; ++index) {
      const MutationType type = std::array{set, set, add, add, set_max, set_min, clear, clear_range}[random() % 8];
      const std::string key = draw_key();
      const std::string operand =
          type == clear_range ? std::max(key, draw_key()) : fmt::format("{:08}", random() % 999);
      if (type == clear_range && key < operand && seed % 2 == 1 && random() % 2 == 0) {
        Rows imported_rows;
        for (int count = 0; count < 15; ++count) imported_rows[draw_key()] = fmt::format("import {}", index);
        overlay.replace_range({key, operand}, create_map_reader(imported_rows));
        rows.erase(rows.lower_bound(key), rows.lower_bound(operand));
        rows.insert(imported_rows.lower_bound(key), imported_rows.lower_bound(operand));
        continue;
      }
      overlay.add_mutation({type, key, operand});
      if (type == clear || type == clear_range) {
        rows.erase(rows.lower_bound(key), rows.lower_bound(type == clear ? get_successor_key(key) : operand));
      } else {
        rows[key] = type == set || !rows.contains(key) ? operand : apply_atomic(rows.at(key), type, operand);
      }
    }
    ASSERT_EQ(read_in_two_ranges(std::bind_front(&MutationOverlay::read_rows, &overlay, read_base), draw_key()), rows)
        << "seed " << seed;
  }
}

TEST(SystemRowsTest, LeaseHeadAndCursorAppearOnceWhereverRangesEnd) {
  const std::string head_key(kLeaseHeadKey);
  const std::string cursor_key(kStandbyCursorKey);
  const auto encode_head = [](std::uint64_t event_number) {
    proto::OwnerLeaseHead head;
    head.set_last_event_number(event_number);
    return head.SerializeAsString();
  };
  proto::StandbyCursor cursor;
  cursor.set_version(9);
  const Rows backup_rows = {
      {make_numbered_key(kLeaseEventPrefix, 5), "event"}, {head_key, encode_head(5)}, {cursor_key, "obsolete"}};
  for (const std::string& key : {std::string(), head_key, head_key + '\0', cursor_key, cursor_key + '\0'}) {
    EXPECT_EQ(read_in_two_ranges(convert_system_rows(create_map_reader({}), 100), key),
              (Rows{{head_key, encode_head(100)}}));
    EXPECT_EQ(read_in_two_ranges(convert_system_rows(create_map_reader(backup_rows), 100, cursor), key),
              (Rows{{head_key, encode_head(105)}, {cursor_key, cursor.SerializeAsString()}}));
  }
}

}  // namespace
}  // namespace tillerkv
