#include <gmock/gmock.h>
#include <sys/wait.h>

#include <atomic>
#include <csignal>
#include <fstream>

#include "tests/support/memory_row_store.h"
#include "tests/unit/rows/row_store_fixture.h"
#include "tillerkv/limits.h"

namespace tillerkv {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

std::string make_key(int index) { return fmt::format("key/{:08}", index); }

std::string pack_rows(int first_index, int end_index, MutationType type, std::string_view operand = {}) {
  std::string mutations;
  for (int index = first_index; index < end_index; ++index)
    append_mutation(mutations, {type, make_key(index), operand});
  return mutations;
}

TEST_F(RowStoreTest, KeepsFlushedHistoryAndLosesUnflushedWrites) {
  reopen_store();
  write_version(1, pack_mutations({{MutationType::set, "a", "1"}}));
  write_version(2, pack_mutations({{MutationType::set, "a", "2"}}));
  require_success(store_->flush_writes());
  write_version(3, pack_mutations({{MutationType::set, "a", "3"}}));
  reopen_store();
  EXPECT_EQ(store_->get_durable_metadata(), "2");
  EXPECT_EQ(store_->get_gc_watermark(), 0);
  EXPECT_EQ(read_value(*store_, "a", 1), "1");
  EXPECT_EQ(read_value(*store_, "a", 3), "2");

  reopen_store(/*should_erase=*/true);
  EXPECT_EQ(store_->get_durable_metadata(), "");
  EXPECT_EQ(read_value(*store_, "a", 3), std::nullopt);
  EXPECT_TRUE(fs::is_empty(options_.directory + "/history"));
}

TEST_F(RowStoreTest, RefusesVersionBelowGcWatermark) {
  reopen_store();
  require_success(store_->raise_gc_watermark(5));
  require_success(store_->raise_gc_watermark(3));
  proto::ReadReply reply;
  EXPECT_EQ(store_->read_rows({}, 4, reply).error().code, ErrorCode::transaction_too_old);
  EXPECT_TRUE(store_->read_rows({}, 5, reply));
}

TEST_F(RowStoreTest, NeverFlushesPartOfFailedWrite) {
  reopen_store();
  const std::string mutations = pack_mutations({{MutationType::set, "a", "1"}, {MutationType::set, kRowKeyLimit, ""}});
  const VersionedMutations entry{1, mutations};
  EXPECT_EQ(store_->write_mutations({&entry, 1}, "1").error().code, ErrorCode::invalid_argument);
  EXPECT_FALSE(store_->flush_writes());
  reopen_store();
  EXPECT_EQ(read_value(*store_, "a", 1), std::nullopt);
}

TEST_F(RowStoreTest, ReadsEveryVersionOfHotKey) {
  constexpr Version kVersionCount = 5000;
  reopen_store();
  for (Version version = 1; version <= kVersionCount; ++version) {
    write_version(version, pack_mutations({{MutationType::add, "counter", encode_number(1)}}));
  }
  for (int pass = 0; pass < 2; ++pass) {
    for (Version version = 1; version <= kVersionCount; ++version) {
      ASSERT_EQ(read_value(*store_, "counter", version), encode_number(version));
    }
    require_success(store_->flush_writes());
    reopen_store();
  }
}

TEST_F(RowStoreTest, EndsReplyAtSizeLimit) {
  reopen_store();
  write_version(1, pack_rows(0, 3, MutationType::set, std::string(600'000, 'v')));
  proto::ReadRequest request;
  for (int index = 0; index < 3; ++index) append_string(*request.mutable_keys(), make_key(index));
  request.add_ranges()->set_end("z");
  proto::ReadReply reply;
  require_success(store_->read_rows(request, 1, reply));
  EXPECT_EQ(reply.values().size() / 600'000, 2);
  EXPECT_TRUE(reply.ranges(0).has_resume_key());
  EXPECT_EQ(reply.ranges(0).row_count(), 0);
  EXPECT_EQ(scan_range(*store_, {"", "z"}, 1).request_count, 2);
}

TEST_F(RowStoreTest, BoundsScanOverTombstones) {
  // Every scan must meet the tombstones, not only the first. A store that ran for 30 s would preload the range.
  options_.cache_bytes = 0;
  options_.min_empty_range_cost = std::numeric_limits<std::int64_t>::max();
  constexpr int kRowCount = 150'000;
  reopen_store();
  // The large rows keep the tombstones below the threshold of a full compaction.
  write_version(1, pack_rows(kRowCount + 1, kRowCount + 31, MutationType::set, make_random_value(1 << 20)));
  write_version(2, pack_rows(0, kRowCount + 1, MutationType::set));
  // Scans skip tombstones that hide no flushed row.
  require_success(store_->flush_writes());
  write_version(3, pack_rows(1, kRowCount, MutationType::clear));
  for (int pass = 0; pass < 2; ++pass) {
    for (const bool is_reverse : {false, true}) {
      auto result = scan_range(*store_, {"", make_key(kRowCount + 1)}, 3, is_reverse);
      std::ranges::sort(result.rows);
      EXPECT_THAT(result.rows, ElementsAre(Pair(make_key(0), ""), Pair(make_key(kRowCount), "")));
      EXPECT_GT(result.request_count, 1);
    }
    require_success(store_->flush_writes());
    reopen_store();
  }
  EXPECT_EQ(scan_range(*store_, {"", make_key(kRowCount + 1)}, 2).rows.size(), kRowCount + 1);
}

TEST_F(RowStoreTest, HidesCachedRowsAfterLargeClearRange) {
  constexpr int kRowCount = 520'000;
  options_.cache_bytes = std::size_t{128} << 20;
  reopen_store();
  write_version(1, pack_rows(0, kRowCount, MutationType::set));
  require_success(store_->flush_writes());
  write_version(2, pack_mutations({{MutationType::clear_range, make_key(1), make_key(kRowCount - 1)}}));
  // The later flushes remove the buffer with the clear_range from the read path.
  for (Version version = 2; version <= 4; ++version) {
    const auto result = scan_range(*store_, {"", "z"}, version, version == 3);
    EXPECT_EQ(result.rows.size(), 2);
    EXPECT_EQ(result.request_count, 1);
    write_version(version + 1, "");
    require_success(store_->flush_writes());
  }
  for (int index = kRowCount - 100; index < kRowCount - 1; ++index) {
    EXPECT_EQ(read_value(*store_, make_key(index), 5), std::nullopt);
    EXPECT_EQ(read_value(*store_, make_key(index), 1), "");
  }
}

TEST_F(RowStoreTest, ReclaimsSpaceOfClearedRows) {
  reopen_store();
  Version version = 0;
  for (const std::string& mutations :
       {pack_rows(0, 2000, MutationType::clear), pack_mutations({{MutationType::clear_range, "", "z"}})}) {
    write_version(++version, pack_rows(0, 2000, MutationType::set, make_compressible_value(4096, 0)));
    require_success(store_->flush_writes());
    ASSERT_TRUE(wait_until([&] { return store_->get_statistics().disk_bytes > 8'000'000; }));
    write_version(++version, mutations);
    require_success(store_->flush_writes());
    require_success(store_->raise_gc_watermark(version));
    ASSERT_TRUE(wait_until([&] { return store_->get_statistics().disk_bytes < 500'000; }));
    EXPECT_THAT(scan_range(*store_, {"", "z"}, version).rows, IsEmpty());
  }
}

TEST_F(RowStoreTest, ReclaimsSpaceOfOverwrittenRows) {
  constexpr int kRowCount = 100;
  constexpr std::size_t kValueBytes = 4096;
  reopen_store();
  for (Version version = 1; version <= 60; ++version) {
    write_version(version, pack_rows(0, kRowCount, MutationType::set, make_compressible_value(kValueBytes, 0)));
    require_success(store_->flush_writes());
    require_success(store_->raise_gc_watermark(version - 1));
  }
  EXPECT_TRUE(wait_until([&] { return store_->get_statistics().disk_bytes < 20 * kRowCount * kValueBytes; }));
}

TEST_F(RowStoreTest, CountsReadsThatRowCacheCannotServe) {
  for (const bool has_cache : {true, false}) {
    if (!has_cache) options_.cache_bytes = 0;
    reopen_store(/*should_erase=*/true);
    write_version(1, pack_rows(0, 1000, MutationType::set, std::string(1000, 'v')));
    require_success(store_->flush_writes());
    reopen_store();
    ASSERT_TRUE(wait_until([&] { return !store_->get_statistics().is_preloading_cache; }));
    read_value(*store_, make_key(1), 1);
    scan_range(*store_, {make_key(2), make_key(5)}, 1);
    EXPECT_EQ(store_->get_statistics().cache_miss_count, has_cache ? 0 : 2);
  }
}

TEST_F(RowStoreTest, ResumesCompressionSoonAfterIncompressibleRows) {
  constexpr std::size_t kValueBytes = 4096;
  reopen_store();
  write_version(1, pack_rows(0, 100, MutationType::set, make_random_value(kValueBytes)));
  write_version(1, pack_rows(100, 200, MutationType::set, std::string(kValueBytes, 'v')));
  require_success(store_->flush_writes());
  const std::uint64_t bytes = store_->estimate_size({make_key(100), "z"});
  EXPECT_GT(bytes, 4 * kValueBytes) << "no block was skipped";
  EXPECT_LT(bytes, 20 * kValueBytes);
}

TEST_F(RowStoreTest, SplitsRangeNearMiddle) {
  reopen_store();
  EXPECT_EQ(store_->find_split_key({"", "z"}), "");
  for (int index = 0; index < 10'000; ++index) {
    write_version(1, pack_rows(index, index + 1, MutationType::set, make_compressible_value(90, index)));
  }
  require_success(store_->flush_writes());
  const KeyRange range{make_key(4000), "z"};
  EXPECT_NEAR(store_->estimate_size(range), 6000 * 110, 100'000);
  EXPECT_GT(store_->find_split_key(range), make_key(6500));
  EXPECT_LT(store_->find_split_key(range), make_key(7500));
}

TEST_F(RowStoreTest, SplitsRangeWhoseKeysShareLongPrefix) {
  for (const std::size_t prefix_size : {30, 300, 9900}) {
    reopen_store(/*should_erase=*/true);
    const std::string prefix = "p" + std::string(prefix_size / 2, '\xff') + std::string(prefix_size / 2, '\0');
    const std::string value(2000, 'v');
    // The first rows share only a part of the prefix.
    std::string mutations = pack_mutations({{MutationType::set, "a", value},
                                            {MutationType::set, prefix.substr(0, prefix_size - 3), value},
                                            {MutationType::set, prefix, value}});
    for (int index = 0; index < 1000; ++index) {
      mutations += pack_mutations({{MutationType::set, prefix + make_key(index), value}});
    }
    write_version(1, mutations);
    require_success(store_->flush_writes());
    for (const int first_index : {0, 600}) {
      const std::string key = store_->find_split_key({first_index == 0 ? "" : prefix + make_key(first_index), "z"});
      const int middle_index = (first_index + 1000) / 2;
      EXPECT_TRUE(key > prefix + make_key(middle_index - 100) && key < prefix + make_key(middle_index + 100))
          << "prefix_size=" << prefix_size << " first_index=" << first_index << " key_size=" << key.size();
    }
  }
}

// Each cleared range leaves a segment in the row cache, and a scan suspends at a segment's bound.
TEST_F(RowStoreTest, ResumeKeyIsValidBoundAfterClearsWithLongestBounds) {
  options_.cache_bytes = std::size_t{256} << 20;
  reopen_store();
  std::string mutations = pack_mutations({{MutationType::set, "a", "value"}});
  const auto make_bound = [](int index) {
    return get_successor_key(fmt::format("{:x<{}}", make_key(index), kMaxKeyBytes));
  };
  for (int index = 0; index < 1200; index += 2) {
    append_mutation(mutations, {MutationType::clear_range, make_bound(index), make_bound(index + 1)});
  }
  write_version(1, mutations);
  require_success(store_->flush_writes());
  // The second flush ends the reads of the first buffer.
  write_version(2, pack_mutations({{MutationType::set, "a", "value"}}));
  require_success(store_->flush_writes());
  proto::ReadRequest request;
  request.add_ranges()->set_end("z");
  request.mutable_ranges(0)->set_is_reverse(true);
  proto::ReadReply reply;
  require_success(store_->read_rows(request, 2, reply));
  ASSERT_TRUE(reply.ranges(0).has_resume_key());
  EXPECT_LE(reply.ranges(0).resume_key().size(), kMaxKeyBytes + 1);
  EXPECT_EQ(scan_range(*store_, {"", reply.ranges(0).resume_key()}, 2, /*is_reverse=*/true).rows,
            (Rows{{"a", "value"}}));
}

TEST_F(RowStoreTest, ReportsCorruptionOfRowsFile) {
  reopen_store();
  write_version(1, pack_rows(0, 1000, MutationType::set, std::string(100, 'v')));
  require_success(store_->flush_writes());
  store_.reset();
  std::fstream(options_.directory + "/history/1-1.rows").seekp(50).put('x');
  reopen_store();
  proto::ReadRequest request;
  append_string(*request.mutable_keys(), make_key(0));
  proto::ReadReply reply;
  EXPECT_EQ(store_->read_rows(request, 1, reply).error().code, ErrorCode::corruption);
}

TEST_F(RowStoreTest, KeepsFirstErasedDatabaseUntilReleased) {
  reopen_store();
  for (const char* value : {"original", "partial rebuild"}) {
    write_version(1, pack_mutations({{MutationType::set, "a", value}}));
    require_success(store_->flush_writes());
    reopen_store(/*should_erase=*/true);
    EXPECT_EQ(read_value(*store_, "a", 1), std::nullopt);
  }
  const fs::path damaged_path = options_.directory + "/damaged";
  fs::create_directory(directory_ + "/copy");
  fs::copy(damaged_path, directory_ + "/copy/newest");
  store_->release_erased_rows();
  wait_until([&] { return !fs::exists(damaged_path); });

  options_.directory = directory_ + "/copy";
  reopen_store();
  EXPECT_EQ(read_value(*store_, "a", 1), "original");
}

TEST_F(RowStoreTest, AlternatesBetweenErasedRowsAndTheirRebuild) {
  for (const Version version : {4, 6}) {
    reopen_store(/*should_erase=*/version == 6);
    write_version(version, pack_mutations({{MutationType::set, "a", std::to_string(version)}}));
    require_success(store_->flush_writes());
  }
  for (const bool is_interrupted : {false, true}) {
    EXPECT_EQ(store_->get_erased_metadata(), "4");
    require_success(store_->restore_erased_rows());
    store_.reset();
    if (is_interrupted) fs::rename(options_.directory + "/newest", options_.directory + "/suspended");
    for (int count = 0; count < 2; ++count) {
      reopen_store();
      store_->release_erased_rows();
      EXPECT_EQ(read_value(*store_, "a", 6), "4");
      // Both databases are at generation 1, but neither may use the history of the other.
      EXPECT_EQ(store_->get_gc_watermark(), 4);
      EXPECT_TRUE(store_->get_damage());
    }

    store_.reset();
    if (is_interrupted) fs::rename(options_.directory + "/newest", options_.directory + "/damaged");
    reopen_store(/*should_erase=*/!is_interrupted);
    EXPECT_EQ(read_value(*store_, "a", 6), "6");
    EXPECT_FALSE(store_->get_damage());
  }
  store_->release_erased_rows();
  EXPECT_EQ(store_->get_erased_metadata(), "");
}

TEST_F(RowStoreTest, RestoresSavedRecordsWithErasedRows) {
  reopen_store();
  write_version(4, pack_mutations({{MutationType::set, "a", "4"}}));
  require_success(store_->flush_writes());
  reopen_store(/*should_erase=*/true);
  EXPECT_EQ(store_->get_saved_index(), 0);
  require_success(store_->save_records(9, "5 to 9"));
  require_success(store_->save_records(12, "10 to 12"));
  reopen_store();
  EXPECT_EQ(store_->get_saved_index(), 12);
  EXPECT_EQ(store_->read_saved_records(5).value(), "");
  require_success(store_->restore_erased_rows());
  reopen_store();
  EXPECT_EQ(store_->read_saved_records(9).value(), "5 to 9");
  EXPECT_EQ(store_->read_saved_records(10).value(), "10 to 12");
  EXPECT_EQ(store_->read_saved_records(13).value(), "");
  reopen_store(/*should_erase=*/true);
  EXPECT_EQ(store_->get_saved_index(), 12);
}

TEST_F(RowStoreTest, RaisesGcWatermarkWhenHistoryIsIncomplete) {
  reopen_store();
  write_version(1, pack_mutations({{MutationType::set, "a", "1"}}));
  write_version(2, pack_mutations({{MutationType::set, "a", "2"}}));
  require_success(store_->flush_writes());
  store_.reset();
  ASSERT_TRUE(fs::remove(options_.directory + "/history/1-1.versions"));
  reopen_store();
  EXPECT_EQ(store_->get_gc_watermark(), 2);
  EXPECT_EQ(read_value(*store_, "a", 2), "2");
}

// Version V writes V to one of kWindowSize keys, after clearing all of them if V is a multiple of kClearInterval.
class WindowWorkloadTest : public RowStoreTest {
 protected:
  static constexpr int kWindowSize = 50;
  static constexpr Version kClearInterval = 170;

  void write_window_version(Version version) {
    std::string mutations;
    if (version % kClearInterval == 0) append_mutation(mutations, {MutationType::clear_range, "", "z"});
    append_mutation(mutations, {MutationType::set, make_key(version % kWindowSize), encode_number(version)});
    write_version(version, mutations);
  }

  // Returns false if the version is below the GC watermark.
  bool check_window_version(Version version) {
    std::map<std::string, std::string> expected;
    for (Version written = version; written > 0; --written) {
      expected.emplace(make_key(written % kWindowSize), encode_number(written));
      if (written % kClearInterval == 0) break;
    }
    proto::ReadRequest request;
    request.add_ranges()->set_begin("key/");
    request.mutable_ranges(0)->set_end("key0");
    std::string expected_values;
    std::string expected_rows;
    for (int index = 0; index < kWindowSize; ++index) {
      append_string(*request.mutable_keys(), make_key(index));
      const auto row = expected.find(make_key(index));
      append_optional_value(expected_values, row == expected.end() ? std::optional<std::string_view>() : row->second);
      if (row != expected.end()) append_row(expected_rows, row->first, row->second);
    }
    proto::ReadReply reply;
    const auto result = read_all_keys(*store_, request, version, reply);
    if (!result && result.error().code == ErrorCode::transaction_too_old) {
      EXPECT_LT(version, store_->get_gc_watermark());
      return false;
    }
    require_success(result);
    EXPECT_EQ(reply.values(), expected_values) << version;
    EXPECT_EQ(reply.ranges(0).rows(), expected_rows) << version;
    return true;
  }
};

TEST_F(WindowWorkloadTest, ServesExactReadsDuringWritesAndFlushes) {
  options_.write_buffer_bytes = 16'000;
  options_.cache_bytes = 7000;
  reopen_store();
  std::atomic<Version> written_version = 0;
  std::vector<std::jthread> threads;
  for (const Version lag : {0, 300, 990}) {
    threads.emplace_back([&, lag](const std::stop_token& stop) {
      while (!stop.stop_requested() && !HasFailure()) {
        const Version newest = written_version;
        check_window_version(newest - std::min(newest, lag));
      }
    });
  }
  threads.emplace_back([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(20ms)) require_success(store_->flush_writes());
  });
  for (Version version = 1; version <= 8000; ++version) {
    write_window_version(version);
    written_version = version;
    if (version > 1000) require_success(store_->raise_gc_watermark(version - 1000));
  }
  EXPECT_TRUE(check_window_version(7000));
}

TEST_F(WindowWorkloadTest, RecoversExactHistoryAfterProcessIsKilled) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  // The child process runs this test again from the start, and must use the parent's directory.
  constexpr const char* kVariable = "TILLERKV_KILLED_STORE_DIRECTORY";
  if (std::getenv(kVariable) != nullptr) fs::remove(directory_);
  const bool is_parent = std::getenv(kVariable) == nullptr;
  setenv(kVariable, options_.directory.c_str(), /*replace=*/0);
  options_.directory = std::getenv(kVariable);
  options_.write_buffer_bytes = 16'000;
  const auto get_durable_version = [&] { return std::stoull("0" + store_->get_durable_metadata()); };
  const auto write_until_killed = [&](Duration delay) {
    reopen_store();
    const Version first_version = get_durable_version() + 1;
    const std::jthread kill_thread([&] {
      wait_until([&] { return get_durable_version() >= first_version; });
      std::this_thread::sleep_for(delay);
      raise(SIGKILL);
    });
    for (Version version = first_version;; ++version) {
      write_window_version(version);
      if (version > 1000) require_success(store_->raise_gc_watermark(version - 1000));
    }
  };
  for (int round = 0; round < 8; ++round) {
    EXPECT_EXIT(write_until_killed(round * 23ms), testing::KilledBySignal(SIGKILL), "");
    if (!is_parent) continue;
    reopen_store();
    const Version durable_version = get_durable_version();
    ASSERT_LT(store_->get_gc_watermark(), durable_version);
    for (Version version = store_->get_gc_watermark(); version <= durable_version; version += 37) {
      ASSERT_TRUE(check_window_version(version));
    }
    store_.reset();
  }
  unsetenv(kVariable);
}

TEST(MemoryRowStoreTest, DiscardsVersionsBelowGcWatermarkAndLosesUnflushedWrites) {
  MemoryRowState state;
  auto store = std::move(*make_memory_row_store_factory(state)(false));
  const std::string first = pack_mutations({{MutationType::set, "a", "1"}, {MutationType::set, "b", "1"}});
  const std::string second = pack_mutations({{MutationType::set, "a", "2"}, {MutationType::clear, "b", ""}});
  require_success(store->write_mutations(std::vector<VersionedMutations>{{1, first}, {2, second}}, "flushed"));
  require_success(store->raise_gc_watermark(2));
  require_success(store->flush_writes());
  require_success(store->write_mutations(std::vector<VersionedMutations>{{3, first}}, "unflushed"));
  EXPECT_THAT(state.rows, ElementsAre(Pair("a", ElementsAre(Pair(2, "2")))));
  EXPECT_EQ(state.metadata, "flushed");
}

}  // namespace
}  // namespace tillerkv

// Debian's RocksDB is not instrumented, so ThreadSanitizer sees its calls to memcmp but not its reference counts.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" [[gnu::visibility("default")]] const char* __tsan_default_suppressions() {
  return "race:BytewiseComparatorImpl\n";
}
