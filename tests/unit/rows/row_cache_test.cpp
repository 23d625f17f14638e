// Compares the row cache and the write buffer's index with ordered maps, and checks cached reads during flushes.
#include "table/rows/cache/row_cache.h"

#include <map>
#include <random>
#include <set>

#include "table/rows/cache/cache_preloader.h"
#include "tests/unit/rows/row_store_fixture.h"

namespace tillerkv {
namespace {

class RandomKeyTest : public testing::TestWithParam<int> {
 protected:
  std::uint64_t draw_below(std::uint64_t limit) { return random_() % limit; }

  // Many keys are prefixes of others, or differ only after the bytes that the indexes compare first.
  std::string draw_key() {
    constexpr std::string_view kAlphabet("\0ab\xfe", 4);
    std::string key;
    for (auto size = draw_below(9); size > 0; --size) key += kAlphabet[draw_below(kAlphabet.size())];
    if (key.size() > 2 && key[0] == 'a') key.insert(2, key[1] == 'a' ? 30 : 14, '\0');
    if (draw_below(3000) == 0) key.append(3000, 'k');
    return key;
  }

  std::mt19937_64 random_{static_cast<std::uint64_t>(GetParam())};
  MappingPool pool_{std::size_t{64} << 20};
};

using KeyIndexTest = RandomKeyTest;

TEST_P(KeyIndexTest, VisitsSameKeysAsOrderedSet) {
  WriteBuffer buffer(pool_, 1 << 16);
  std::set<std::string> expected_keys;
  for (int step = 0; step < 400; ++step) {
    for (auto count = draw_below(100); count > 0; --count) {
      // Ascending and descending runs split one leaf repeatedly within a batch.
      const std::size_t number = step % 2 == 0 ? expected_keys.size() : 999'999 - expected_keys.size();
      const std::string key = step % 5 < 2 ? fmt::format("c{:06}", number) : draw_key();
      buffer.write_row(HashedKey(key), {1, ""});
      expected_keys.insert(key);
    }
    buffer.update_index();
    const std::string begin = draw_key();
    const std::string end = begin + 'b';
    std::vector<std::string> expected(expected_keys.lower_bound(begin), expected_keys.lower_bound(end));
    ASSERT_EQ(buffer.may_affect_range(begin, end), !expected.empty());
    const bool is_reverse = draw_below(2) == 0;
    if (is_reverse) std::ranges::reverse(expected);
    const auto cursor = buffer.create_cursor({begin, end, is_reverse, 1});
    std::vector<std::string> keys;
    require_success(cursor->seek_key(is_reverse ? end : begin));
    for (; !cursor->get_position().is_at_end; require_success(cursor->advance_key())) {
      keys.emplace_back(cursor->get_position().key);
    }
    ASSERT_EQ(keys, expected);
  }
  EXPECT_TRUE(std::ranges::equal(buffer.list_keys(), expected_keys, {}, &WriteBuffer::KeyNode::get_key));
}

TEST_P(KeyIndexTest, FindsSameNodesAsOrderedMapWhileGrowingAndShrinking) {
  struct Node {
    std::string_view get_key() const { return key; }

    std::string key;
  };
  Arena arena(pool_);
  KeyIndex<Node> index(arena);
  std::map<std::string, Node> nodes{{"", {}}};
  index.insert_node(&nodes.begin()->second);
  for (int step = 0; step < 80'000; ++step) {
    const std::string key = draw_key();
    if (const bool is_growing = step / 20'000 % 2 == 0; is_growing == (draw_below(8) != 0)) {
      if (const auto [node, is_new] = nodes.emplace(key, Node{key}); is_new) index.insert_node(&node->second);
    } else if (const auto node = nodes.upper_bound(key); node != nodes.end()) {
      index.erase_node(node->second);
      nodes.erase(node);
    }
    const std::string bound = draw_key();
    const bool is_inclusive = bound.empty() || draw_below(2) == 0;
    const Node* expected = &std::prev(is_inclusive ? nodes.upper_bound(bound) : nodes.lower_bound(bound))->second;
    ASSERT_EQ(index.find_last_node(PrefixedKey(bound), is_inclusive), expected);
  }
  for (const bool is_reverse : {false, true}) {
    std::vector<std::string_view> keys;
    index.visit_entries(PrefixedKey(is_reverse ? kRowKeyLimit : ""), is_reverse, [&](const auto& entry) {
      keys.push_back(entry.get_key());
      return true;
    });
    if (is_reverse) std::ranges::reverse(keys);
    EXPECT_TRUE(std::ranges::equal(keys, nodes, {}, {}, [](const auto& node) { return node.second.get_key(); }));
  }
}

class RowCacheTest : public RandomKeyTest {
 protected:
  KeyRange draw_range() {
    const std::string begin = draw_key();
    return {begin, begin + (draw_below(2) == 0 ? '\0' : 'b')};
  }

  void flush_random_writes(std::size_t max_value_bytes) {
    WriteBuffer buffer(pool_, 1 << 12);
    ++version_;
    for (auto count = draw_below(600); count > 0; --count) {
      const KeyRange range = draw_range();
      if (const auto choice = draw_below(1000); choice < 800) {
        const std::string value(draw_below(choice < 8 ? max_value_bytes : 200), static_cast<char>(random_()));
        buffer.write_row(HashedKey(range.begin), {version_, value});
        rows_[range.begin] = value;
      } else if (choice < 997) {
        buffer.write_row(HashedKey(range.begin), {version_, std::nullopt});
        rows_.erase(range.begin);
      } else {
        buffer.clear_range(range.begin, range.end, version_);
        rows_.erase(rows_.lower_bound(range.begin), rows_.lower_bound(range.end));
      }
      last_written_key_ = range.begin;
    }
    buffer.update_index();
    cache_->apply_flush(version_, buffer, buffer.list_keys());
    if (const RowSegment segment = cache_->find_segment({last_written_key_}); segment && !buffer.is_empty()) {
      EXPECT_EQ(segment.get_version(), version_);
    }
  }

  void fill_random_range() {
    const KeyRange range = draw_range();
    std::vector<SegmentRow> rows;
    for (auto row = rows_.lower_bound(range.begin); row != rows_.lower_bound(range.end); ++row) {
      rows.push_back({row->first, row->second});
    }
    cache_->fill_segment({range.begin, range.end, version_, 0, rows}, version_);
  }

  // Returns whether the key is cached.
  bool check_random_segment() {
    const std::string key = draw_key();
    const bool is_below_key = !key.empty() && draw_below(2) == 0;
    const RowSegment segment = cache_->find_segment({key, is_below_key});
    if (!segment) return false;
    EXPECT_TRUE(is_below_key ? segment.get_begin() < key && key <= segment.get_end() : segment.contains_key(key));
    std::vector<SegmentRow> segment_rows;
    Rows rows;
    for (const SegmentRow& row : segment.decode_content(segment_rows).rows) {
      rows.emplace_back(std::string(segment.get_prefix()).append(row.key_suffix), row.value);
      EXPECT_EQ(segment.find_row(rows.back().first).value, row.value);
    }
    EXPECT_EQ(rows, Rows(rows_.lower_bound(segment.get_begin()), rows_.lower_bound(segment.get_end())));
    return true;
  }

  void create_cache(std::size_t capacity_bytes) { cache_.emplace(capacity_bytes).fill_segment({"", kRowKeyLimit}, 0); }

  std::optional<RowCache> cache_;
  std::map<std::string, std::string, std::less<>> rows_;
  Version version_ = 0;
  std::string last_written_key_;
};

TEST_P(RowCacheTest, HoldsEveryKeyWhileRowsFit) {
  create_cache(std::size_t{64} << 20);
  for (int step = 0; step < 40 && !HasFailure(); ++step) {
    flush_random_writes(/*max_value_bytes=*/1000);
    // Only the rare long keys are too large, and a range without rows before such a key is not kept.
    int hit_count = 0;
    for (int count = 0; count < 200; ++count) hit_count += check_random_segment() ? 1 : 0;
    EXPECT_GT(hit_count, 190);
  }
}

TEST_P(RowCacheTest, MatchesModelWithinCapacity) {
  const std::size_t capacity_bytes = std::size_t{20'000} << (GetParam() % 3 * 2);
  create_cache(capacity_bytes);
  int hit_count = 0;
  for (int step = 0; step < 60 && !HasFailure(); ++step) {
    flush_random_writes(/*max_value_bytes=*/4000);
    ASSERT_LE(cache_->get_used_bytes(), capacity_bytes);
    for (int count = 0; count < 200; ++count) {
      if (count % 4 == 0) fill_random_range();
      hit_count += check_random_segment() ? 1 : 0;
    }
  }
  EXPECT_GT(hit_count, 200);
}

TEST_P(RowCacheTest, RefusesFillThatLaterFlushMayHaveChanged) {
  cache_.emplace(std::size_t{1} << 20);
  flush_random_writes(/*max_value_bytes=*/100);
  cache_->fill_segment({"x", "y"}, /*last_flush=*/0);
  EXPECT_FALSE(cache_->find_segment({"x"}));
  cache_->fill_segment({"x", "y"}, /*last_flush=*/1);
  EXPECT_TRUE(cache_->find_segment({"x"}));
}

TEST(RowCacheEvictionTest, KeepsUsedSegmentWhileOthersAreEvicted) {
  RowCache cache(200'000);
  cache.fill_segment({"key/5", "key/5/"}, 0);
  for (int index = 0; index < 20'000; ++index) {
    const std::string key = fmt::format("key/{:06}", index * 7919 % 1'000'000);
    cache.fill_segment({key, get_successor_key(key)}, 0);
    ASSERT_TRUE(cache.find_segment({"key/5"})) << index;
  }
  EXPECT_FALSE(cache.find_segment({"key/007919"}));
  EXPECT_LT(cache.get_used_bytes(), 201'000);
}

INSTANTIATE_TEST_SUITE_P(Seeds, KeyIndexTest, testing::Range(0, get_seed_count()));
INSTANTIATE_TEST_SUITE_P(Seeds, RowCacheTest, testing::Range(0, get_seed_count()));

// Version V replaces all rows of the entity V % kEntityCount, so the rows at any version can be computed.
class EntityWorkloadTest : public RowStoreTest, public testing::WithParamInterface<std::size_t> {
 protected:
  static constexpr Version kEntityCount = 400;
  static constexpr Version kFieldCount = 10;

  static std::string make_prefix(Version entity) { return fmt::format("entity/{:03}/", entity); }
  static std::string make_key(Version entity, Version field) { return make_prefix(entity) + std::to_string(field); }

  static std::optional<std::string> compute_value(Version entity, Version field, Version version) {
    if (version < entity) return std::nullopt;
    const Version written = version - (version - entity) % kEntityCount;
    const std::uint64_t hash = HashedKey(encode_number(written * kFieldCount + field)).hash;
    if (written == 0 || hash % 3 == 0) return std::nullopt;
    return encode_number(written) + std::string(hash % 211 == 0 ? 3000 : hash % 200, 'v');
  }

  void write_entity(Version version) {
    const Version entity = version % kEntityCount;
    const bool uses_clear_range = version % 97 == 0;
    std::string mutations;
    if (uses_clear_range)
      append_mutation(mutations, {MutationType::clear_range, make_prefix(entity), make_prefix(entity + 1)});
    for (Version field = 0; field < kFieldCount; ++field) {
      const auto value = compute_value(entity, field, version);
      if (!value && uses_clear_range) continue;
      append_mutation(mutations,
                      {value ? MutationType::set : MutationType::clear, make_key(entity, field), value.value_or("")});
    }
    write_version(version, mutations);
  }

  void check_random_reads(Version version, std::mt19937_64& random) {
    const Version first_entity = random() % kEntityCount;
    std::vector<std::string> keys;
    std::vector<std::optional<std::string>> expected_values;
    for (auto count = 1 + random() % 3; count > 0; --count) {
      const Version field = random() % kFieldCount;
      keys.push_back(make_key(first_entity, field));
      expected_values.push_back(compute_value(first_entity, field, version));
    }
    EXPECT_EQ(read_values(*store_, keys, version), expected_values) << version;

    const Version begin_entity = random() % kEntityCount;
    const Version end_entity = std::min(kEntityCount, begin_entity + 1 + random() % 2 * (random() % 30));
    Rows expected_rows;
    for (Version entity = begin_entity; entity < end_entity; ++entity) {
      for (Version field = 0; field < kFieldCount; ++field) {
        if (auto value = compute_value(entity, field, version))
          expected_rows.emplace_back(make_key(entity, field), *value);
      }
    }
    const bool is_reverse = random() % 2 == 0;
    if (is_reverse) std::ranges::reverse(expected_rows);
    const KeyRange range{make_prefix(begin_entity), make_prefix(end_entity)};
    EXPECT_TRUE(scan_range(*store_, range, version, is_reverse).rows == expected_rows) << range.begin << version;
  }
};

TEST_P(EntityWorkloadTest, ServesExactReadsDuringFlushesFillsAndEvictions) {
  options_.write_buffer_bytes = 160'000;
  options_.cache_bytes = GetParam();
  reopen_store();
  for (Version version = 1; version <= kEntityCount; ++version) write_entity(version);
  require_success(store_->flush_writes());
  // The larger cache is preloaded during the reads and writes.
  reopen_store();
  std::atomic<Version> written_version = kEntityCount;
  std::atomic<Version> read_count = 0;
  std::vector<std::jthread> threads;
  for (const Version lag : {0, 1, 150}) {
    threads.emplace_back([&, lag](const std::stop_token& stop) {
      for (std::mt19937_64 random(lag); !stop.stop_requested() && !HasFailure(); ++read_count) {
        const Version newest = written_version;
        check_random_reads(newest - std::min(newest, lag), random);
      }
    });
  }
  for (Version version = kEntityCount + 1; version <= 3000 && !HasFailure(); ++version) {
    write_entity(version);
    written_version = version;
    while (read_count + kEntityCount < version && !HasFailure()) std::this_thread::yield();
  }
}

INSTANTIATE_TEST_SUITE_P(CacheBytes, EntityWorkloadTest, testing::Values(200'000, 4'000'000));

TEST_F(RowStoreTest, PreloadsRowsThatFitInCache) {
  reopen_store();
  std::string mutations;
  for (int index = 0; index < 3000; ++index) {
    append_mutation(mutations, {MutationType::set, fmt::format("key/{:04}", index), std::string(100, 'v')});
  }
  write_version(1, mutations);
  require_success(store_->flush_writes());
  store_.reset();
  for (const bool do_rows_fit : {false, true}) {
    options_.cache_bytes = do_rows_fit ? 4'000'000 : 100'000;
    RowDatabase database(options_);
    const auto state = database.recover_state(/*is_read_only=*/false);
    require_success(state);
    for (CachePreloader preloader(database); !preloader.is_finished();) preloader.load_rows(*state);
    for (const std::string_view key : {"", "key/0000", "key/1500/absent", "key/2999", "z"}) {
      const RowSegment segment = database.get_cache().find_segment({key});
      ASSERT_EQ(static_cast<bool>(segment), do_rows_fit) << key;
      if (segment) EXPECT_EQ(segment.find_row(key).value.has_value(), key.size() == 8) << key;
    }
  }
}

TEST_F(RowStoreTest, PreloadsCurrentRowsOfSavedRangesInLargeStore) {
  options_.cache_bytes = 400'000;
  const auto make_key = [](int index) { return fmt::format("key/{:05}", index); };
  const auto write_rows = [&](Version version) {
    reopen_store();
    std::string mutations;
    for (int index = 0; index < 20'000; ++index) {
      append_mutation(mutations, {MutationType::set, make_key(index), fmt::format("{:100}", version)});
    }
    write_version(version, mutations);
    require_success(store_->flush_writes());
    store_.reset();
  };
  write_rows(1);
  {
    RowDatabase database(options_);
    const ReadView view{.flushed =
                            std::make_shared<FlushedState>(database.recover_state(/*is_read_only=*/false).value())};
    for (int index = 0; index < 20'000; index += 40) {
      RowSegment segment;
      std::string values;
      require_success(database.append_value(view, HashedKey(make_key(index)), 1, segment, values));
    }
    save_cached_ranges(database);
  }
  write_rows(2);
  for (const bool is_list_damaged : {false, true}) {
    if (is_list_damaged) std::filesystem::resize_file(options_.directory + "/cached-ranges", 1000);
    RowDatabase database(options_);
    const FlushedState state = database.recover_state(/*is_read_only=*/false).value();
    for (CachePreloader preloader(database); !preloader.is_finished();) preloader.load_rows(state);
    for (int index = 0; index < 20'000; ++index) {
      const RowSegment segment = database.get_cache().find_segment({make_key(index)});
      ASSERT_EQ(static_cast<bool>(segment), index % 40 == 0 && !is_list_damaged) << index;
      if (segment) ASSERT_EQ(segment.find_row(make_key(index)).value, fmt::format("{:100}", 2));
    }
  }
}

TEST_F(RowStoreTest, PreloadsEveryRangeInSeveralSteps) {
  constexpr int kRowCount = 100'000;
  options_.cache_bytes = std::size_t{1} << 30;
  options_.write_buffer_bytes = std::size_t{256} << 20;
  reopen_store();
  std::string mutations;
  for (int index = 0; index < kRowCount; ++index) {
    append_mutation(mutations, {MutationType::set, fmt::format("key/{:06}", index), fmt::format("{:700}", index)});
  }
  write_version(1, mutations);
  require_success(store_->flush_writes());
  store_.reset();
  RowDatabase database(options_);
  const auto state = database.recover_state(/*is_read_only=*/false);
  require_success(state);

  int step_count = 0;
  for (CachePreloader preloader(database); !preloader.is_finished(); ++step_count) preloader.load_rows(*state);

  EXPECT_EQ(step_count, 2);
  for (int index = 0; index < kRowCount; ++index) {
    const std::string key = fmt::format("key/{:06}", index);
    const RowSegment segment = database.get_cache().find_segment({key});
    ASSERT_TRUE(segment) << key;
    ASSERT_EQ(segment.find_row(key).value, fmt::format("{:700}", index));
  }
}

TEST_F(RowStoreTest, BoundsScanOverCachedSegmentsWithoutRows) {
  options_.min_empty_range_cost = std::numeric_limits<std::int64_t>::max();
  reopen_store();
  Version version = 0;
  for (const MutationType type : {MutationType::set, MutationType::clear}) {
    std::string mutations = pack_mutations({{MutationType::set, "a", ""}, {MutationType::set, "z", ""}});
    const std::string value(type == MutationType::set ? 1000 : 0, 'v');
    for (int index = 0; index < 3000; ++index)
      append_mutation(mutations, {type, fmt::format("key/{:04}", index), value});
    write_version(++version, mutations);
    require_success(store_->flush_writes());
  }
  // These flushes remove the buffer with the tombstones from the read path.
  for (int count = 0; count < 2; ++count) {
    write_version(++version, "");
    require_success(store_->flush_writes());
  }
  for (const bool is_reverse : {false, true}) {
    const ScanResult result = scan_range(*store_, {"", "zz"}, version, is_reverse);
    EXPECT_EQ(result.rows.size(), 2);
    EXPECT_GT(result.request_count, 1);
  }
}

}  // namespace
}  // namespace tillerkv
