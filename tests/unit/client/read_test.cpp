#include <set>

#include "protocol/operations.h"
#include "tests/unit/client/client_fixture.h"

namespace tillerkv {
namespace {

using ReadTest = ClientFixture;

TEST_F(ReadTest, ConcurrentReadsShareOneSnapshotAndSeeOnlyEarlierWrites) {
  first.rows = {{"a", "stored"}};
  const Transaction transaction = database.begin({.allow_stale = true});
  auto before_write = transaction.get_range("a", "z");
  auto other_key = transaction.get("b");
  ASSERT_TRUE(transaction.set("a", "written"));
  auto after_write = transaction.get_range("a", "z");
  ASSERT_TRUE(wait_for(transaction.commit()));

  EXPECT_EQ(wait_for(std::move(before_write))->at(0).value, "stored");
  EXPECT_EQ(wait_for(std::move(after_write))->at(0).value, "written");
  ASSERT_EQ(first.reads.size(), 3);
  EXPECT_TRUE(first.reads[0].starts_transaction());
  EXPECT_EQ(first.reads[0].version(), 0);
  EXPECT_EQ(first.reads[1].version(), transaction.get_snapshot_version());
  EXPECT_EQ(first.reads[2].version(), transaction.get_snapshot_version());
}

TEST_F(ReadTest, SendsKnownPointOfLastCommit) {
  const Result<Version> version = commit_write(database);
  ASSERT_TRUE(wait_for(database.begin({.allow_stale = true}).get("key")));
  EXPECT_EQ(first.reads.at(0).known_point().version(), version);
}

TEST_F(ReadTest, PoppingRowsTakesLinearWork) {
  constexpr int kRowCount = 500;
  for (int index = 0; index < kRowCount; ++index) first.rows[fmt::format("queue/{:04}", index)] = "";
  for (const bool reverse : {false, true}) {
    first.returned_row_count = 0;
    const Transaction transaction = database.begin({.allow_stale = true});
    for (int index = 0; index < kRowCount; ++index) {
      ASSERT_TRUE(transaction.clear(wait_for(transaction.get_range("q", "r", 1, reverse))->at(0).key));
    }
    // The first read precedes all writes and masks nothing, so the second needs one more request, of two rows.
    EXPECT_EQ(first.returned_row_count, kRowCount + 2);
  }
}

TEST_F(ReadTest, RepeatedReadsDoNotReachSizeLimit) {
  const Transaction transaction = database.begin({.allow_stale = true});
  ASSERT_TRUE(wait_for(transaction.get_many(std::vector<std::string>(2000, std::string(kMaxKeyBytes, 'k')))));
  EXPECT_TRUE(wait_for(transaction.commit()));
}

// The model also tracks the keys whose stored value can affect a result: these and no others must be read ranges.
TEST_F(ReadTest, MatchesModelInResultsAndReadRangesWithPartialReplies) {
  SimulatedRandom random(7);
  std::vector<std::string> keys;
  for (char letter = 'a'; letter <= 'h'; ++letter) {
    for (int zero_count = 0; zero_count < 3; ++zero_count) keys.push_back(letter + std::string(zero_count, '\0'));
  }
  for (int iteration = 0; iteration < 2000; ++iteration) {
    SCOPED_TRACE(iteration);
    first.rows.clear();
    for (int count = 0; count < 12; ++count) first.rows[random.draw_element(keys)] = std::to_string(count);
    first.max_reply_entries = 1 + random.draw_index(5);
    std::map<std::string, std::string> model = first.rows;
    std::set<std::string> overwritten_keys;
    std::set<std::string> expected_read_keys;
    const auto read_model = [&](const std::string& key) -> std::optional<std::string> {
      if (!overwritten_keys.contains(key)) expected_read_keys.insert(key);
      return model.contains(key) ? std::optional(model[key]) : std::nullopt;
    };

    const Transaction transaction = database.begin({.allow_stale = true});
    for (int step = 0; step < 12; ++step) {
      const std::string key = random.draw_element(keys);
      const std::size_t low = random.draw_index(keys.size());
      const std::size_t high = low + random.draw_index(keys.size() - low);
      const std::uint64_t operation = random.draw_index(9);
      if (operation < 2) {
        ASSERT_TRUE(transaction.set(key, model[key] = "new"));
        overwritten_keys.insert(key);
      } else if (operation == 2) {
        ASSERT_TRUE(transaction.add(key, 1));
        model[key] = apply_add(model[key], std::string("\1\0\0\0\0\0\0\0", 8));
      } else if (operation >= 7) {
        const bool is_max = operation == 7;
        const std::int64_t number = static_cast<std::int64_t>(random.draw_index(120)) - 60;
        ASSERT_TRUE(is_max ? transaction.set_max(key, number) : transaction.set_min(key, number));
        const auto [row, is_new] = model.try_emplace(key);
        row->second.resize(sizeof(number));
        const auto old_number = static_cast<std::int64_t>(ByteReader(row->second).read_fixed64());
        if (is_new || (number > old_number) == is_max) std::memcpy(row->second.data(), &number, sizeof(number));
      } else if (operation == 3) {
        ASSERT_TRUE(transaction.clear_range(keys[low], keys[high]));
        model.erase(model.lower_bound(keys[low]), model.lower_bound(keys[high]));
        overwritten_keys.insert(&keys[low], &keys[high]);
      } else if (operation == 4) {
        ASSERT_TRUE(transaction.clear(key));
        model.erase(key);
        overwritten_keys.insert(key);
      } else {
        const std::uint32_t limit = random.draw_index(4);
        const bool reverse = random.draw_bool(0.5);
        std::vector<KeyValue> expected_rows;
        for (std::size_t offset = 0; offset < high - low && (limit == 0 || expected_rows.size() < limit); ++offset) {
          const std::string& row_key = keys[reverse ? high - 1 - offset : low + offset];
          if (const auto value = read_model(row_key)) expected_rows.push_back({row_key, *value});
        }
        const Result<ReadResult> result =
            wait_for(transaction.read(ReadSet().add_key(key).add_range(keys[low], keys[high], limit, reverse)));
        ASSERT_TRUE(result);
        ASSERT_EQ(result->values.at(0), read_model(key));
        ASSERT_EQ(result->ranges.at(0), expected_rows);
      }
    }
    ASSERT_TRUE(wait_for(transaction.commit()));
    std::set<std::string> read_keys;
    visit_read_ranges(first.commits.back().reads(), [&](const ReadRange& range) {
      for (const std::string& key : keys) {
        if (key == range.begin || (key > range.begin && key < range.end)) read_keys.insert(key);
      }
    });
    ASSERT_EQ(read_keys, expected_read_keys);
  }
}

}  // namespace
}  // namespace tillerkv
