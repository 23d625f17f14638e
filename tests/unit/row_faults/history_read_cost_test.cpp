#include <random>
#include <set>

#include "tests/unit/row_faults/modelled_store.h"

namespace tillerkv {
namespace {

using HistoryReadCostTest = ModelledStoreTest;

// See journal/bugs/history-reads-saturate-readers.md. As in a copy with an open snapshot, each flush holds a row at
// version 1.
TEST_F(HistoryReadCostTest, ReadsSkipFlushesOfUnrelatedCopy) {
  constexpr std::size_t kFlushCount = 40;
  reopen_store();
  write_version(1, pack_mutations({{MutationType::set, "a", "old"}}));
  for (Version index = 0; index < kFlushCount; ++index) {
    write_version(1, pack_mutations({{MutationType::set, fmt::format("copied/{}", index), "old"}}));
    write_version(2 + index, pack_mutations({{MutationType::set, "a", "new"}}));
    require_success(store_->flush_writes());
  }
  std::set<std::string> read_paths;
  {
    const ScopedFileFaults recorder(options_.directory, [&](const FileCall& call) {
      if (call.function == "pread" && call.path.ends_with(".rows")) read_paths.insert(call.path);
      return 0;
    });
    ASSERT_EQ(scan_range(*store_, {"a", "b"}, 1).rows, (Rows{{"a", "old"}}));
    ASSERT_EQ(read_value(*store_, "a", 1), "old");
  }
  EXPECT_LE(read_paths.size(), 1);
}

// As after a log gap, a range is cleared below the highest flushed version.
TEST_F(HistoryReadCostTest, BackdatedClearRangeHidesRows) {
  reopen_store();
  write_version(1, pack_mutations({{MutationType::set, "a", "old"}}));
  write_version(9, pack_mutations({{MutationType::set, "z", "newest"}}));
  require_success(store_->flush_writes());
  write_version(5, pack_mutations({{MutationType::clear_range, "a", "b"}}));
  require_success(store_->flush_writes());
  // A flushed buffer serves reads until the next flush starts.
  write_version(10, pack_mutations({{MutationType::set, "z", "later"}}));
  require_success(store_->flush_writes());
  EXPECT_EQ(scan_range(*store_, {"a", "b"}, 4).rows, (Rows{{"a", "old"}}));
  EXPECT_EQ(scan_range(*store_, {"a", "b"}, 5).rows, Rows());
  EXPECT_EQ(read_value(*store_, "a", 5), std::nullopt);
}

// Each shard has its own version, which advances at its own rate, so most flushes hold writes below earlier flushes.
TEST_F(HistoryReadCostTest, ReadsOfBackdatedWritesMatchModel) {
  constexpr std::size_t kShardCount = 12;
  constexpr std::size_t kRowsPerShard = 200;
  reopen_store();
  std::mt19937 random(1);
  // The keys of the last shards differ only after 300 bytes.
  const auto make_row_key = [](std::size_t shard, std::size_t row) {
    return fmt::format("{}{:02}/{:03}", std::string(shard < 9 ? 0 : 300, 'p'), shard, row);
  };
  // By shard and version.
  std::vector<std::vector<Model>> models(kShardCount, std::vector<Model>(1));
  for (int step = 1; step <= 300; ++step) {
    const std::size_t shard = std::min(random() % kShardCount, random() % (2 * kShardCount));
    Model model = models[shard].back();
    std::string mutations;
    if (step % 47 == 0) {
      const KeyRange range{make_row_key(shard, 20), make_row_key(shard, 150)};
      append_mutation(mutations, {MutationType::clear_range, range.begin, range.end});
      model.erase(model.lower_bound(range.begin), model.lower_bound(range.end));
    }
    for (std::size_t count = step % 2 == 0 ? 2 : 100; count > 0; --count) {
      const std::string key = make_row_key(shard, random() % kRowsPerShard);
      const MutationType type = std::array{MutationType::set, MutationType::add, MutationType::clear}[random() % 3];
      const std::string operand = type == MutationType::clear ? "" : encode_number(step);
      append_mutation(mutations, {type, key, operand});
      model[key] = type == MutationType::add ? apply_add(model[key], operand) : operand;
      if (type == MutationType::clear) model.erase(key);
    }
    write_version(models[shard].size(), mutations);
    models[shard].push_back(std::move(model));
    if (step % 20 == 0 || step % 20 == 2) require_success(store_->flush_writes());
  }
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    for (Version version = 1; version < models[shard].size(); ++version) {
      const Model& model = models[shard][version];
      for (std::size_t row = random() % 10; row < kRowsPerShard; row += 10) {
        const KeyRange range{make_row_key(shard, row), make_row_key(shard, row + 10)};
        SCOPED_TRACE(fmt::format("shard {}, row {}, version {}", shard, row, version));
        ASSERT_EQ(scan_range(*store_, range, version).rows,
                  Rows(model.lower_bound(range.begin), model.lower_bound(range.end)));
        ASSERT_EQ(read_value(*store_, range.begin, version),
                  model.contains(range.begin) ? std::optional(model.at(range.begin)) : std::nullopt);
      }
    }
  }
}

}  // namespace
}  // namespace tillerkv
