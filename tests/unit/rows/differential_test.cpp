// Compares the RocksDB store with the in-memory store on random operations.
#include <deque>
#include <random>

#include "tests/support/memory_row_store.h"
#include "tests/unit/rows/row_database_fixture.h"

namespace tillerkv {
namespace {

// The two halves of the key space advance through versions independently, as during the copy of a range.
const std::array<KeyRange, 2> kPartitions = {KeyRange{"", "b"}, KeyRange{"b", std::string(kKeySpaceEnd)}};

class DifferentialTest : public RowStoreTest, public testing::WithParamInterface<int> {
 protected:
  struct Write {
    std::vector<std::pair<Version, std::string>> entries;
    std::array<Version, 2> versions;
    std::optional<Ingestion> ingestion;
    std::vector<std::string> file_rows;
    bool is_rewrite = false;  // The clear of the first entry is unconditional.
  };

  std::uint64_t draw_below(std::uint64_t limit) { return random_() % limit; }

  std::string draw_key(const KeyRange& range) {
    constexpr std::string_view kAlphabet("\0ab\xff", 4);
    for (;;) {
      std::string key;
      for (auto size = draw_below(5); size > 0; --size) key += kAlphabet[draw_below(kAlphabet.size())];
      // Longer than the prefix that the buffer's index compares first.
      if (key.size() == 4) key.insert(1, 30, '\0');
      if (key >= range.begin && key < range.end) return key;
    }
  }

  KeyRange draw_range(const KeyRange& bounds) {
    KeyRange range{draw_key(bounds), draw_below(8) == 0 ? bounds.end : draw_key(bounds)};
    // The cache loads a short range whole.
    if (draw_below(2) == 0 && range.begin + 'b' < bounds.end) range.end = range.begin + 'b';
    if (range.begin > range.end) std::swap(range.begin, range.end);
    return range;
  }

  std::string draw_mutations(const KeyRange& partition) {
    std::string mutations;
    for (auto count = has_clear_bursts_ && draw_below(8) == 0 ? draw_below(400) : 0; count > 0; --count) {
      append_mutation(mutations, {MutationType::clear, draw_key(partition), ""});
    }
    for (auto count = draw_below(8); count > 0; --count) {
      const std::string key = draw_key(partition);
      if (const auto choice = draw_below(100); choice < 54) {
        const std::size_t size = draw_below(2000) == 0 ? 1 << 20 : draw_below(40) == 0 ? 3000 : draw_below(60);
        append_mutation(mutations, {MutationType::set, key, std::string(size, static_cast<char>(random_()))});
      } else if (choice < 60) {
        const MutationType type = choice % 2 == 0 ? MutationType::set_max : MutationType::set_min;
        append_mutation(mutations, {type, key, encode_number(random_())});
      } else if (choice < 80) {
        append_mutation(mutations, {MutationType::add, key, encode_number(random_())});
      } else if (choice < 97) {
        append_mutation(mutations, {MutationType::clear, key, ""});
      } else {
        const KeyRange range = draw_range(partition);
        append_mutation(mutations, {MutationType::clear_range, range.begin, range.end});
      }
    }
    return mutations;
  }

  static void apply_write(RowStore& store, const Write& write, std::size_t write_count) {
    std::vector<VersionedMutations> entries;
    entries.reserve(write.entries.size());
    for (const auto& [version, mutations] : write.entries) entries.push_back({version, mutations});
    if (write.is_rewrite) entries.front().has_unconditional_clears = true;
    if (!write.ingestion) return require_success(store.write_mutations(entries, std::to_string(write_count)));
    const std::vector<std::string>& names = write.ingestion->file_names;
    for (std::size_t index = 0; index < names.size(); ++index) {
      require_success(store.get_staged_files().write_file(names[index], write.file_rows[index]));
    }
    require_success(store.ingest_files(*write.ingestion, entries, std::to_string(write_count)));
    for (const std::string& name : names) require_success(store.get_staged_files().remove_file(name));
  }

  void draw_ingestion(Write& write) {
    const std::size_t index = draw_below(2);
    const KeyRange range = draw_range(kPartitions[index]);
    if (range.begin == range.end) return;
    write.versions[index] = std::max(store_->get_gc_watermark(), write.versions[index] + draw_below(3));
    Ingestion& ingestion = write.ingestion.emplace(write.versions[index], std::vector{range});
    if (const KeyRange next = draw_range(kPartitions[index]); range.end <= next.begin && next.begin < next.end) {
      ingestion.ranges.push_back(next);
    }
    std::set<std::string> keys;
    for (auto count = draw_below(200); count > 0; --count) keys.insert(draw_key(kPartitions[index]));
    for (const auto& [begin, end] : ingestion.ranges) {
      for (auto key = keys.lower_bound(begin); key != keys.lower_bound(end); ++key) {
        if (key == keys.lower_bound(begin) || draw_below(12) == 0) {
          ingestion.file_names.push_back(std::to_string(write.file_rows.size()));
          write.file_rows.emplace_back();
        }
        append_row(write.file_rows.back(), *key, std::string(draw_below(60), static_cast<char>(random_())));
      }
    }
  }

  // Replaces the writes to a range from an earlier version on.
  void draw_rewrite(Write& write) {
    const std::size_t index = draw_below(2);
    const Version min_version = std::max<Version>(1, store_->get_gc_watermark());
    const Version last_version = write.versions[index] = std::max(min_version, write.versions[index]);
    KeyRange range{draw_key(kPartitions[index]), draw_key(kPartitions[index])};
    if (range.begin >= range.end) range = kPartitions[index];
    Version version = min_version + draw_below(last_version - min_version + 1);
    write.is_rewrite = true;
    write.entries.emplace_back(version, pack_mutations({{MutationType::clear_range, range.begin, range.end}}));
    for (auto count = draw_below(6); count > 0; --count) {
      version += draw_below((last_version - version) / 2 + 1);
      write.entries.emplace_back(version, draw_mutations(range));
    }
  }

  void write_random_entries() {
    Write write{.versions = get_versions()};
    if (has_ingestions_ && draw_below(8) == 0) draw_ingestion(write);
    if (has_rewrites_ && !write.ingestion && draw_below(16) == 0) draw_rewrite(write);
    for (auto count = draw_below(6); count > 0; --count) {
      const std::size_t index = draw_below(2);
      write.versions[index] = std::max(store_->get_gc_watermark(), write.versions[index] + draw_below(3));
      write.entries.emplace_back(write.versions[index], draw_mutations(kPartitions[index]));
    }
    writes_.push_back(std::move(write));
    apply_write(*store_, writes_.back(), writes_.size());
    apply_write(*reference_, writes_.back(), writes_.size());
  }

  std::array<Version, 2> get_versions() const {
    return writes_.empty() ? std::array<Version, 2>{1, 1} : writes_.back().versions;
  }

  // The reference keeps every version.
  void rebuild_reference() {
    reference_ = std::move(*make_memory_row_store_factory(reference_state_)(true));
    for (const Write& write : writes_) apply_write(*reference_, write, 0);
  }

  std::size_t get_durable_write_count() const { return std::stoul("0" + store_->get_durable_metadata()); }

  void crash_store() {
    const std::size_t durable_count = get_durable_write_count();
    const Version gc_watermark = store_->get_gc_watermark();
    reopen_store();
    ASSERT_GE(get_durable_write_count(), durable_count);
    ASSERT_LE(get_durable_write_count(), writes_.size());
    ASSERT_LE(store_->get_gc_watermark(), gc_watermark);
    writes_.resize(get_durable_write_count());
    rebuild_reference();
  }

  void compare_reads() {
    const Version gc_watermark = store_->get_gc_watermark();
    const Version newest = std::max(gc_watermark, std::ranges::max(get_versions()));
    const Version version = draw_below(3) == 0 ? newest : gc_watermark + draw_below(newest - gc_watermark + 1);
    const KeyRange all_keys{"", std::string(kKeySpaceEnd)};
    std::vector<std::string> keys(1 + draw_below(40));
    // Keys with a common prefix often share a cached segment.
    const KeyRange key_bounds = draw_below(2) == 0 ? all_keys : get_prefix_range(draw_key({"", "c"}).substr(0, 2));
    for (std::string& key : keys) key = draw_key(key_bounds);
    ASSERT_TRUE(read_values(*store_, keys, version) == read_values(*reference_, keys, version)) << version;

    const KeyRange range = draw_range(all_keys);
    const bool is_reverse = draw_below(2) == 0;
    const std::uint32_t limit = draw_below(2) * draw_below(10);
    ASSERT_TRUE(scan_range(*store_, range, version, is_reverse, limit).rows ==
                scan_range(*reference_, range, version, is_reverse, limit).rows)
        << quote_key(range.begin) << " to " << quote_key(range.end) << " at " << version;
  }

  // Rebuilds a range from its rows at one version and the later changes.
  void compare_changes() {
    const Version gc_watermark = store_->get_gc_watermark();
    const Version newest = std::max(gc_watermark, std::ranges::max(get_versions()));
    const Version base_version = gc_watermark + draw_below(newest - gc_watermark + 1);
    const Version last_version = base_version + draw_below(newest - base_version + 1);
    const KeyRange range = draw_range({"", std::string(kKeySpaceEnd)});
    MemoryRowState state;
    const auto copy = std::move(*make_memory_row_store_factory(state)(false));
    for (const auto& [key, value] : scan_range(*store_, range, base_version).rows) {
      apply_write(*copy, {{{base_version, pack_mutations({{MutationType::set, key, value}})}}}, 0);
    }
    Version key_version = base_version;
    for (std::string key = range.begin; key < range.end;) {
      const std::string end = key_version == base_version ? range.end : get_successor_key(key);
      const RowChanges changes = store_->read_changes({key, end}, key_version, last_version).value();
      for (ByteReader reader(changes.entries); !reader.is_at_end();) {
        apply_write(*copy, {{{reader.read_varint(), std::string(reader.read_string())}}}, 0);
      }
      key_version = changes.last_version == last_version ? base_version : changes.last_version;
      if (changes.last_version == last_version) key = changes.end;
    }
    for (const Version version : {last_version, base_version + draw_below(last_version - base_version + 1)}) {
      ASSERT_TRUE(scan_range(*copy, range, version).rows == scan_range(*reference_, range, version).rows) << version;
    }
  }

  void run_random_steps() {
    options_.write_buffer_bytes = std::size_t{8} << (10 + GetParam() % 4);
    options_.cache_bytes = GetParam() % 3 == 0 ? 8'000 : 4'000'000;
    options_.min_empty_range_cost = GetParam() % 5 == 3 ? options_.min_empty_range_cost : 2;
    // A long retention accumulates more checkpoints than the history keeps.
    const Version retention = GetParam() % 4 == 0 ? 1'000'000 : 600;
    reopen_store();
    rebuild_reference();
    for (int step = 0; step < 1500 && !HasFailure(); ++step) {
      if (const auto choice = draw_below(1000); choice < 500) {
        write_random_entries();
      } else if (choice < 560) {
        compare_changes();
      } else if (choice < 970) {
        compare_reads();
      } else if (choice < 987) {
        const Version version = std::ranges::min(get_versions());
        require_success(
            store_->raise_gc_watermark(version - std::min(version, draw_below(retention) + retention / 100)));
      } else if (choice < 996) {
        require_success(store_->flush_writes());
        ASSERT_EQ(get_durable_write_count(), writes_.size());
      } else {
        crash_store();
      }
    }
  }

  bool has_clear_bursts_ = false;
  bool has_ingestions_ = false;
  bool has_rewrites_ = false;
  std::mt19937_64 random_{static_cast<std::uint64_t>(GetParam())};
  std::deque<Write> writes_;
  MemoryRowState reference_state_;
  std::unique_ptr<RowStore> reference_;
};

TEST_P(DifferentialTest, MatchesReferenceAcrossFlushesCompactionsAndCrashes) { run_random_steps(); }

// Whole pages of the buffer's index are deleted, and flushes and compactions drop tombstones.
TEST_P(DifferentialTest, MatchesReferenceWhenMostRowsAreDeleted) {
  has_clear_bursts_ = true;
  run_random_steps();
}

TEST_P(DifferentialTest, MatchesReferenceWithIngestedFiles) {
  has_ingestions_ = true;
  has_clear_bursts_ = GetParam() % 3 == 1;
  run_random_steps();
}

TEST_P(DifferentialTest, MatchesReferenceWithRewrittenHistory) {
  has_rewrites_ = true;
  has_ingestions_ = GetParam() % 2 == 1;
  run_random_steps();
}

INSTANTIATE_TEST_SUITE_P(Seeds, DifferentialTest, testing::Range(0, get_seed_count()));

class OpenReadsDifferentialTest : public RowDatabaseTest, public testing::WithParamInterface<int> {};

// Each open read holds a RocksDB snapshot, so compactions keep several entries of a key, and range tombstones.
TEST_P(OpenReadsDifferentialTest, MatchesModelWhileReadsSpanFlushesAndCompactions) {
  std::mt19937_64 random(GetParam());
  options_.write_buffer_bytes = std::size_t{8} << (10 + GetParam() % 4);
  open_row_database();
  std::vector<std::string> keys;
  for (int index = 100; index < 400; ++index) keys.push_back(fmt::format("key/{}", index));
  std::vector<OpenRead> open_reads;
  for (int flush_count = 0; flush_count < 60 && !HasFailure(); ++flush_count) {
    // A range of over 64 rows gets a range tombstone.
    if (random() % 5 == 0) clear_range({keys[random() % 140], keys[150 + random() % 150]});
    // Weights of: no write, set, add, clear.
    std::discrete_distribution<int> draw_operation(
        {10, random() % 2 == 0 ? 30.0 : 1, random() % 2 == 0 ? 30.0 : 1, random() % 8 == 0 ? 200.0 : 1});
    for (const std::string& key : keys) {
      const int operation = draw_operation(random);
      if (operation == 1)
        set_row(key, std::string(random() % 8 == 0 ? 3000 : random() % 20, static_cast<char>(random())));
      if (operation == 2) add_to_row(key, random());
      if (operation == 3) clear_row(key);
    }
    flush_buffer();
    random() % 3 == 0 ? require_success(database_->advance_compaction({}, retired_states_)) : run_due_compactions();
    open_reads.push_back(newest_);
    for (const OpenRead& read : open_reads) check_read(read, keys);
    std::erase_if(open_reads, [&](const OpenRead& /*read*/) { return random() % 3 == 0; });
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, OpenReadsDifferentialTest, testing::Range(0, get_seed_count()));

}  // namespace
}  // namespace tillerkv
