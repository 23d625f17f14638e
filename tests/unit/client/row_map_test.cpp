#include "client/subscription/row_map.h"

#include <gmock/gmock.h>

#include <map>
#include <random>

#include "common/keys.h"
#include "protocol/rows.h"

namespace tillerkv::client {
namespace {

using Rows = std::vector<std::pair<std::string, std::string>>;

Rows scan_rows(const RowMap& map, const KeyRange& range, bool is_reverse, std::size_t limit) {
  Rows rows;
  map.scan_rows(range.begin, range.end, is_reverse, [&](std::string_view key, std::string_view value) {
    rows.emplace_back(key, value);
    return rows.size() < limit;
  });
  return rows;
}

TEST(RowMapTest, AgreesWithAnOrderedMap) {
  std::mt19937 random(1);
  // Some suffixes differ only after their first 8 bytes, or in trailing zero bytes.
  const auto draw_key = [&] {
    std::string key = "prefix/" + std::string(random() % 2 * 7, '5');
    key += std::to_string(random() % 700).substr(random() % 100 == 0);
    return key.append(random() % 2, '\0');
  };
  const auto draw_value = [&] { return std::string(random() % (1 << random() % 16), static_cast<char>(random())); };
  std::map<std::string, std::string> model;
  for (int count = 0; count < 1000; ++count) model[draw_key()] = draw_value();
  std::string packed_rows;
  for (const auto& [key, value] : model) append_row(packed_rows, key, value);
  RowMap map(std::string_view("prefix/").size());
  map.append_rows(packed_rows);

  RowMap copy = map;
  Rows copied_rows(model.begin(), model.end());
  for (int step = 0; step < 20'000; ++step) {
    if (step % 500 == 0) {
      ASSERT_TRUE(scan_rows(copy, {"prefix/", "prefix/~"}, false, SIZE_MAX) == copied_rows) << "step " << step;
      copy = map;
      copied_rows.assign(model.begin(), model.end());
    }
    const std::string key = draw_key();
    if (const unsigned choice = random() % 100; choice < 70) {
      map.apply_mutation({MutationType::set, key, model[key] = draw_value()});
    } else if (choice < 80) {
      model[key] = apply_add(model[key], "12345678");
      map.apply_mutation({MutationType::add, key, "12345678"});
    } else if (choice < 98) {
      model.erase(key);
      map.apply_mutation({MutationType::clear, key, ""});
    } else {
      const std::string end = step % 20 == 0 ? std::max(key, draw_key()) + "0" : key + "~";
      model.erase(model.lower_bound(key), model.lower_bound(end));
      map.apply_mutation({MutationType::clear_range, key, end});
    }
    const std::string read_key = draw_key();
    ASSERT_EQ(map.find_value(read_key), model.contains(read_key) ? std::optional(model[read_key]) : std::nullopt);
    if (step % 49 != 0) continue;
    const KeyRange range{std::min(key, read_key), std::max(key, read_key)};
    Rows expected(model.lower_bound(range.begin), model.lower_bound(range.end));
    const bool is_reverse = step % 2 == 0;
    const std::size_t limit = 1 + random() % 1000;
    if (is_reverse) std::ranges::reverse(expected);
    expected.resize(std::min(expected.size(), limit));
    ASSERT_TRUE(scan_rows(map, range, is_reverse, limit) == expected) << "step " << step;
  }
  map.apply_mutation({MutationType::clear_range, "prefix/", "prefix/~"});
  EXPECT_EQ(map.get_allocated_bytes(), 0);
}

TEST(RowMapTest, StoresLittleBesidesTheValues) {
  RowMap map(std::string_view("actor/00000001").size());
  for (int index = 0; index < 25; ++index) {
    map.apply_mutation({MutationType::set, fmt::format("actor/00000001/state/{:02}", index), std::string(160, 'v')});
  }
  EXPECT_LT(map.get_allocated_bytes(), 25 * (160 + 20) * 9 / 8) << "a written block has an eighth of spare bytes";
  std::string packed_rows;
  for (const auto& [key, value] : scan_rows(map, get_prefix_range("actor/00000001/"), false, SIZE_MAX)) {
    append_row(packed_rows, key, value);
  }
  map.clear_rows();
  map.append_rows(packed_rows);
  EXPECT_THAT(map.get_allocated_bytes(), testing::AllOf(testing::Gt(25 * 160), testing::Lt(25 * (160 + 20))));
}

}  // namespace
}  // namespace tillerkv::client
