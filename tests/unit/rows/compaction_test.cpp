#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <rocksdb/merge_operator.h>

#include <csignal>
#include <cstdio>
#include <deque>
#include <fstream>
#include <thread>

#include "row_database_fixture.h"
#include "table/rows/compaction/compaction_planner.h"
#include "table/rows/compaction/compactor.h"
#include "table/rows/rocksdb/table_sizes.h"

namespace tillerkv {
namespace {

constexpr int kRowCount = 4000;
constexpr std::size_t kValueBytes = 4096;
constexpr std::uint64_t kRowsBytes = kRowCount * kValueBytes;

std::string make_row_key(int index) { return fmt::format("key/{:06}", index); }

class CompactionTest : public RowStoreTest {
 protected:
  CompactionTest() { options_.write_buffer_bytes = std::size_t{1} << 20; }

  // Writes every `stride`-th row, in a scattered order.
  void write_rows(int stride, char filler) {
    const int count = kRowCount / stride;
    for (int index = 0; index < count; ++index) {
      const std::string key = make_row_key(index * 1009 % count * stride);
      write_version(++version_, pack_mutations({{MutationType::set, key, make_random_value(kValueBytes, filler)}}));
    }
    flush_and_expire_history();
  }

  void flush_and_expire_history() {
    require_success(store_->flush_writes());
    require_success(store_->raise_gc_watermark(version_));
  }

  std::uint64_t estimate_total_size() { return store_->estimate_size({"", "z"}); }

  Version version_ = 0;
};

TEST_F(CompactionTest, FreesClearedRangeAndKeepsHistoryAndLaterWrites) {
  reopen_store();
  write_rows(/*stride=*/1, 'a');
  // This many deletions cause a full compaction, after which all rows are in files of disjoint ranges.
  for (int index = kRowCount * 6 / 10; index < kRowCount; ++index) {
    write_version(++version_, pack_mutations({{MutationType::clear, make_row_key(index), ""}}));
  }
  flush_and_expire_history();
  ASSERT_TRUE(wait_until([&] { return store_->get_statistics().disk_bytes < kRowsBytes * 63 / 100; }));
  const std::uint64_t written_bytes = store_->get_statistics().written_bytes;

  // The range is a fifth of the rows, which is too little for another full compaction.
  const KeyRange range{make_row_key(1000), make_row_key(1480)};
  write_version(++version_, pack_mutations({{MutationType::clear_range, range.begin, range.end},
                                            {MutationType::set, make_row_key(1200), "later"}}));
  require_success(store_->flush_writes());
  ASSERT_TRUE(wait_until([&] { return estimate_total_size() < kRowsBytes * 56 / 100; }));
  EXPECT_LT(store_->get_statistics().written_bytes - written_bytes, kRowsBytes / 100);

  reopen_store();
  EXPECT_EQ(scan_range(*store_, range, version_ - 1).rows.size(), 480);
  EXPECT_EQ(scan_range(*store_, range, version_).rows, (Rows{{make_row_key(1200), "later"}}));
  EXPECT_EQ(scan_range(*store_, {"", "z"}, version_).rows.size(), kRowCount * 6 / 10 - 479);
  require_success(store_->raise_gc_watermark(version_));
  EXPECT_TRUE(wait_until([&] { return store_->get_statistics().disk_bytes < kRowsBytes * 56 / 100; }));
}

// The store is on a tmpfs in the mount namespace of another process. The rows take 55% of it.
class SmallDiskTest : public CompactionTest {
 protected:
  void SetUp() override {
    const std::string command = fmt::format(
        "exec unshare --map-root-user --mount sh -c 'mount -t tmpfs -o size={} none {} && echo $$ && exec sleep 600'",
        disk_bytes_, directory_);
    holder_.reset(popen(command.c_str(), "r"));
    std::array<char, 32> line{};
    if (std::fgets(line.data(), line.size(), holder_.get()) == nullptr) {
      ASSERT_STRNE(std::getenv("CI"), "true") << "cannot mount a tmpfs, and CI=true permits no skip";
      GTEST_SKIP() << "cannot mount a tmpfs";
    }
    holder_pid_ = std::stoi(line.data());
    options_.directory = fmt::format("/proc/{}/root{}/rows", holder_pid_, directory_);
    reopen_store();
  }

  void TearDown() override {
    store_.reset();
    if (holder_pid_ != 0) kill(holder_pid_, SIGKILL);
  }

  // Writes every kPartCount-th row, once the disk has room for them.
  void write_part(int part, char filler) {
    ASSERT_TRUE(wait_until([&] { return store_->get_statistics().free_disk_bytes > kRowsBytes / 8; }));
    const std::string value = make_random_value(kValueBytes, filler);
    for (int index = part; index < kRowCount; index += kPartCount) {
      write_version(++version_, pack_mutations({{MutationType::set, make_row_key(index), value}}));
    }
    const Result<void> result = store_->flush_writes();
    ASSERT_TRUE(result) << result.error().message;
    require_success(store_->raise_gc_watermark(version_));
  }

  void expect_deletion_frees_space(std::uint64_t min_free_bytes) {
    write_version(++version_, pack_mutations({{MutationType::clear_range, "", "z"}}));
    ASSERT_TRUE(wait_until([&] { return store_->flush_writes().has_value(); }));
    require_success(store_->raise_gc_watermark(version_));
    EXPECT_TRUE(wait_until([&] {
      const RowStoreStatistics statistics = store_->get_statistics();
      return statistics.disk_bytes < kRowsBytes / 64 && statistics.free_disk_bytes > min_free_bytes;
    }));
  }

  // Opens a store with all rows in one file of level 0, which is larger than the remaining free space.
  void open_store_with_large_file() {
    const std::string tmpfs_directory = std::exchange(options_.directory, directory_ + "/source");
    options_.write_buffer_bytes = std::size_t{64} << 20;
    reopen_store();
    write_rows(/*stride=*/1, 'a');
    store_.reset();
    std::filesystem::remove_all(tmpfs_directory);
    std::filesystem::create_directory(tmpfs_directory);
    std::filesystem::copy(options_.directory + "/newest", tmpfs_directory + "/newest");
    options_.directory = tmpfs_directory;
    reopen_store();
  }

  void clear_first_rows(int row_count) {
    write_version(++version_, pack_mutations({{MutationType::clear_range, "", make_row_key(row_count)}}));
    flush_and_expire_history();
  }

  // Takes all free space but `free_bytes`.
  void fill_disk(std::uint64_t free_bytes) const {
    const std::string path = options_.directory + "/../filler";
    for (std::ofstream filler(path, std::ios::app); filler;) filler << std::string(kValueBytes, 'f');
    std::filesystem::resize_file(path, std::filesystem::file_size(path) - free_bytes);
  }

  // Closes the store, and flushes a clear_range of the first `row_count` rows without starting a compaction.
  void flush_clear_offline(int row_count) {
    store_.reset();
    RowDatabase database(options_);
    const Result<FlushedState> state = database.recover_state(/*is_read_only=*/false);
    require_success(state);
    MappingPool pool(0);
    WriteBuffer buffer(pool, kValueBytes);
    buffer.clear_range("", make_row_key(row_count), ++version_);
    require_success(database.flush_buffer(*state, buffer, "", version_));
  }

  static constexpr int kPartCount = 20;
  std::unique_ptr<FILE, int (*)(FILE*)> holder_{nullptr, pclose};
  pid_t holder_pid_ = 0;
  std::uint64_t disk_bytes_ = kRowsBytes * 100 / 55;
};

class OverwrittenDiskTest : public SmallDiskTest {
 protected:
  OverwrittenDiskTest() {
    disk_bytes_ = 6 * kRowsBytes;
    options_.write_buffer_bytes = std::size_t{64} << 20;
  }
};

TEST_F(OverwrittenDiskTest, FlushesResumeWhenHistoryHasExpired) {
  // Two thirds of the disk.
  constexpr int kLiveRowCount = 4 * kRowCount;
  for (int index = 0; index < 2 * kLiveRowCount; ++index) {
    const std::string key = make_row_key(index * 1009 % kLiveRowCount);
    write_version(++version_, pack_mutations({{MutationType::set, key, make_random_value(kValueBytes)}}));
    if (index % 500 != 0 || store_->flush_writes()) continue;
    require_success(store_->raise_gc_watermark(version_));
    ASSERT_TRUE(wait_until([&] { return store_->flush_writes().has_value(); })) << index;
  }
}

TEST_F(OverwrittenDiskTest, ResumesOverwritesWithoutDelay) {
  write_rows(/*stride=*/3, 'a');
  store_.reset();
  RowsDirectory(options_.directory).resize_reserve(std::uint64_t{31} << 20);
  reopen_store();
  fill_disk(/*free_bytes=*/estimate_total_size() + (512 << 10));
  const auto start_time = std::chrono::steady_clock::now();
  write_rows(/*stride=*/3, 'b');
  write_version(++version_, pack_mutations({{MutationType::set, make_row_key(0), make_random_value(1 << 20, 'c')}}));
  ASSERT_TRUE(wait_until([&] { return store_->flush_writes().has_value(); }));
  const auto flush_delay = std::chrono::steady_clock::now() - start_time;
  EXPECT_LT(flush_delay, 10s);
}

TEST_F(SmallDiskTest, OverwritesAllRowsAndFreesClearedRange) {
  for (const char filler : {'a', 'b'}) {
    for (int part = 0; part < kPartCount; ++part) ASSERT_NO_FATAL_FAILURE(write_part(part, filler));
  }
  const Rows rows = scan_range(*store_, {"", "z"}, version_).rows;
  EXPECT_EQ(std::ranges::count(rows, make_random_value(kValueBytes, 'b'), &Rows::value_type::second), kRowCount);

  // The number of overwritten values that remain depends on timing, and a disk with ample space may keep them.
  ASSERT_TRUE(wait_until([&] { return store_->purge_rows({"", "z"}, version_).has_value(); }));
  write_version(++version_, pack_mutations({{MutationType::clear_range, "", make_row_key(kRowCount / 2)}}));
  flush_and_expire_history();
  EXPECT_TRUE(wait_until([&] { return store_->get_statistics().free_disk_bytes > kRowsBytes; }));
}

TEST_F(SmallDiskTest, FreesAllRowsBesideOverwrittenValues) {
  for (const char filler : {'a', 'b'}) {
    for (int part = 0; part < kPartCount; ++part) ASSERT_NO_FATAL_FAILURE(write_part(part, filler));
  }
  write_version(++version_, pack_mutations({{MutationType::clear_range, "", "z"}}));
  flush_and_expire_history();
  EXPECT_TRUE(wait_until([&] { return store_->get_statistics().free_disk_bytes > kRowsBytes * 3 / 2; }));
}

TEST_F(SmallDiskTest, DeletesExpiredHistoryAfterDiskIsFull) {
  // With a GC watermark of 0, every version stays in the history.
  const std::string mutations = pack_mutations({{MutationType::set, "key", make_random_value(kValueBytes * 8)}});
  Result<void> result;
  while (result) {
    for (int count = 0; count < 25; ++count) write_version(++version_, mutations);
    result = store_->flush_writes();
  }
  ASSERT_EQ(result.error().code, ErrorCode::out_of_space);
  require_success(store_->raise_gc_watermark(version_));
  EXPECT_TRUE(wait_until([&] { return store_->get_statistics().free_disk_bytes > kRowsBytes; }));
}

TEST_F(SmallDiskTest, DeletionFreesDiskThatIsSmallerThanWriteBuffer) {
  options_.write_buffer_bytes = std::size_t{64} << 20;
  reopen_store();
  for (int index = 0; !store_->get_statistics().is_out_of_space; ++index) {
    ASSERT_LT(index, 3 * kRowCount) << "the unflushed rows exceed the size of the disk";
    write_version(++version_,
                  pack_mutations({{MutationType::set, make_row_key(index), make_random_value(kValueBytes)}}));
  }
  expect_deletion_frees_space(kRowsBytes);
}

TEST_F(SmallDiskTest, HoldsCompressibleRowsBeyondDiskSizeAndFreesThem) {
  int row_count = 0;
  for (; !store_->get_statistics().is_out_of_space; ++row_count) {
    const std::string value = make_random_value(kValueBytes / 4) + std::string(kValueBytes * 3 / 4, 'v');
    write_version(++version_, pack_mutations({{MutationType::set, make_row_key(row_count), value}}));
    if (row_count % 100 == 0 && store_->flush_writes()) require_success(store_->raise_gc_watermark(version_));
  }
  EXPECT_GT(row_count * kValueBytes, disk_bytes_);
  require_success(store_->raise_gc_watermark(version_));
  expect_deletion_frees_space(kRowsBytes);
}

// The deleted bytes decide when a full compaction is due, by comparison with the sizes of the files.
TEST_F(RowDatabaseTest, CountsDeletedRowsInFileBytes) {
  open_row_database();
  for (int index = 0; index < kRowCount; ++index) {
    set_row(make_row_key(index), make_random_value(100, index) + std::string(900, 'v'));
  }
  flush_buffer();
  const double tenth_bytes = static_cast<double>(database_->estimate_size("", "z")) / 10;
  for (int index = 0; index < kRowCount / 10; ++index) clear_row(make_row_key(index));
  flush_buffer();
  EXPECT_NEAR(database_->get_compactor().get_deleted_bytes(), tenth_bytes, tenth_bytes / 4);
  clear_range({make_row_key(kRowCount * 9 / 10), "z"});
  flush_buffer();
  EXPECT_NEAR(database_->get_compactor().get_deleted_bytes(), 2 * tenth_bytes, tenth_bytes / 2);
  EXPECT_NEAR(estimate_content_sizes(database_->get_tables()).value().row_bytes, kRowCount * 1000, kRowCount * 150);
}

TEST_F(SmallDiskTest, DeletionFreesDiskThatAnotherFileHasFilled) {
  options_.write_buffer_bytes = std::size_t{64} << 20;
  reopen_store();
  write_rows(/*stride=*/32, 'a');
  write_version(++version_, pack_mutations({{MutationType::set, "key", make_random_value(std::size_t{1} << 20)}}));
  ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(options_.directory + "/reserve/1"); }));
  for (std::ofstream filler(options_.directory + "/../filler"); filler;) filler << std::string(kValueBytes, 'f');
  expect_deletion_frees_space(kRowsBytes / 16);
}

TEST_F(SmallDiskTest, BurstDetectsDiskThatAnotherFileHasJustFilled) {
  options_.write_buffer_bytes = std::size_t{64} << 20;
  reopen_store();
  // The background thread has measured the empty disk, and waits for a second.
  std::this_thread::sleep_for(std::chrono::milliseconds(200));
  for (std::ofstream filler(options_.directory + "/../filler"); filler;) filler << std::string(kValueBytes, 'f');
  for (int index = 0; index < kRowCount / 8; ++index) {
    write_version(++version_,
                  pack_mutations({{MutationType::set, make_row_key(index), make_random_value(kValueBytes)}}));
  }
  EXPECT_TRUE(wait_until([&] { return store_->get_space_error().has_value(); }));
}

TEST_F(SmallDiskTest, ClearOfAllRowsFreesFileLargerThanFreeSpace) {
  open_store_with_large_file();
  expect_deletion_frees_space(kRowsBytes);
}

TEST_F(SmallDiskTest, ClearOfMostRowsFreesFileLargerThanFreeSpace) {
  open_store_with_large_file();
  clear_first_rows(kRowCount * 3 / 4);
  EXPECT_TRUE(wait_until([&] { return store_->get_statistics().free_disk_bytes > kRowsBytes; }));
  reopen_store();
  const Rows rows = scan_range(*store_, {"", "z"}, version_).rows;
  ASSERT_EQ(rows.size(), kRowCount / 4);
  EXPECT_EQ(rows.begin()->first, make_row_key(kRowCount * 3 / 4));
  EXPECT_EQ(std::ranges::count(rows, make_random_value(kValueBytes, 'a'), &Rows::value_type::second), kRowCount / 4);
}

TEST_F(SmallDiskTest, ClearOfLessThanHalfOfRowsFreesFileLargerThanFreeSpace) {
  open_store_with_large_file();
  clear_first_rows(kRowCount * 45 / 100);
  ASSERT_TRUE(wait_until([&] { return store_->get_statistics().disk_bytes < kRowsBytes * 60 / 100; }));
  EXPECT_EQ(scan_range(*store_, {"", "z"}, version_).rows.size(), kRowCount * 55 / 100);
}

TEST_F(SmallDiskTest, CompactionOfFlushedDeletionBorrowsReserve) {
  open_store_with_large_file();
  flush_clear_offline(kRowCount * 87 / 100);
  RowsDirectory(options_.directory).resize_reserve(std::uint64_t{3} << 20);
  fill_disk(/*free_bytes=*/256 << 10);
  reopen_store();
  require_success(store_->raise_gc_watermark(version_));
  ASSERT_TRUE(wait_until([&] { return store_->get_statistics().free_disk_bytes > kRowsBytes / 2; }));
  EXPECT_EQ(scan_range(*store_, {"", "z"}, version_).rows.size(), kRowCount * 13 / 100);
}

TEST_F(SmallDiskTest, CompactsFlushedDeletionWhileLaterFlushFails) {
  open_store_with_large_file();
  flush_clear_offline(kRowCount * 87 / 100);
  fill_disk(/*free_bytes=*/256 << 10);
  reopen_store();
  require_success(store_->raise_gc_watermark(version_));
  write_version(++version_, pack_mutations({{MutationType::set, "key", make_random_value(std::size_t{1} << 20)}}));
  ASSERT_FALSE(store_->flush_writes());
  // The compaction fits, and the test write that precedes the next flush does not.
  fill_disk(/*free_bytes=*/3 << 20);
  EXPECT_TRUE(wait_until([&] { return store_->flush_writes().has_value(); }));
}

TEST_F(SmallDiskTest, LentReserveIsRestoredFromAnyFreeSpace) {
  constexpr std::uint64_t kReserveBytes = std::uint64_t{4} << 20;
  store_.reset();
  RowsDirectory directory(options_.directory);
  directory.resize_reserve(kReserveBytes);
  fill_disk(/*free_bytes=*/0);
  directory.lend_reserve(kReserveBytes / 4 + 1);
  EXPECT_EQ(directory.get_reserve_bytes(), kReserveBytes / 2);
  directory.resize_reserve(2 * kReserveBytes);
  EXPECT_EQ(directory.get_reserve_bytes(), kReserveBytes);
}

TEST_F(SmallDiskTest, ReserveThatDoesNotFitTakesHalfOfFreeSpace) {
  store_.reset();
  RowsDirectory directory(options_.directory);
  directory.resize_reserve(0);
  fill_disk(/*free_bytes=*/9 << 20);
  for (int count = 0; count < 2; ++count) {
    directory.resize_reserve(kRowsBytes);
    EXPECT_EQ(directory.get_reserve_bytes(), 4 << 20);
  }
}

TEST_F(SmallDiskTest, FlushesDeletionWithReserveSmallerThanTestWrite) {
  write_rows(/*stride=*/32, 'a');
  write_version(++version_, pack_mutations({{MutationType::set, "key", make_random_value(std::size_t{1} << 20)}}));
  ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(options_.directory + "/reserve/1"); }));
  fill_disk(/*free_bytes=*/0);
  expect_deletion_frees_space(/*min_free_bytes=*/0);
}

TEST_F(SmallDiskTest, RestartKeepsReserveForUnflushedWrites) {
  write_version(++version_, pack_mutations({{MutationType::set, "key", make_random_value(std::size_t{2} << 20)}}));
  const auto has_reserve = [&] { return std::filesystem::exists(options_.directory + "/reserve/3"); };
  ASSERT_TRUE(wait_until(has_reserve));
  store_.reset();
  fill_disk(/*free_bytes=*/256 << 10);
  reopen_store();
  write_version(version_, pack_mutations({{MutationType::set, "key", make_random_value(std::size_t{1} << 19)}}));
  EXPECT_FALSE(store_->flush_writes());
  EXPECT_TRUE(has_reserve());
}

TEST_F(SmallDiskTest, SavedRecordsLeaveSpaceForRebuild) {
  open_store_with_large_file();
  reopen_store(/*should_erase=*/true);
  EXPECT_FALSE(store_->save_records(1, "record"));
  EXPECT_EQ(store_->get_saved_index(), 0);
  write_rows(/*stride=*/32, 'a');
}

TEST_F(SmallDiskTest, RepairOfMetadataBorrowsReserve) {
  write_version(++version_, pack_mutations({{MutationType::set, "key", "value"}}));
  require_success(store_->flush_writes());
  for (const std::string_view name : {"MANIFEST-", "CURRENT", ".sst"}) {
    store_.reset();
    for (const auto& entry : std::filesystem::directory_iterator(options_.directory + "/newest")) {
      if (entry.path().filename().string().contains(name)) std::filesystem::resize_file(entry.path(), 0);
    }
    std::filesystem::remove(options_.directory + "/../filler");
    RowsDirectory(options_.directory).resize_reserve(std::uint64_t{3} << 20);
    fill_disk(/*free_bytes=*/0);
    auto store = make_rocks_row_store_factory(options_)(/*should_erase=*/false);
    ASSERT_TRUE(store) << name << ": " << store.error().message;
    EXPECT_EQ(read_value(**store, "key", version_), "value") << name;
  }
}

// The hash table of an empty buffer of this size exceeds the bytes at which this disk requires a flush.
TEST_F(SmallDiskTest, SmallWritesShareOneFlush) {
  options_.write_buffer_bytes = std::size_t{512} << 20;
  reopen_store();
  while (version_ < 5) write_version(++version_, pack_mutations({{MutationType::set, "key", "value"}}));
  EXPECT_EQ(store_->get_durable_metadata(), "");
}

TEST_F(RowDatabaseTest, FreesClearedRowsThatCompactionKeptForOpenRead) {
  options_.write_buffer_bytes = std::size_t{1} << 20;
  open_row_database();
  for (int index = 0; index < 400; ++index) set_row(make_row_key(index), make_random_value(kValueBytes));
  flush_buffer();
  const std::vector<std::string> keys = {make_row_key(0), make_row_key(399)};
  {
    const OpenRead read = newest_;
    clear_range({"", make_row_key(390)});
    flush_buffer();
    run_due_compactions();
    check_read(read, keys);
  }
  require_success(retired_states_.release_states());
  run_due_compactions();
  EXPECT_LT(database_->estimate_size("", "z"), 20 * kValueBytes);
  check_read(newest_, keys);
}

// Calls `handle_compaction` inside the first lookup of a merge operand.
struct InterceptingMergeOperator final : rocksdb::MergeOperator {
  const char* Name() const override { return "InterceptingMergeOperator"; }
  bool FullMergeV2(const MergeOperationInput& /*input*/, MergeOperationOutput* /*output*/) const override {
    if (handle_compaction) std::exchange(handle_compaction, nullptr)();
    return true;
  }

  mutable std::function<void()> handle_compaction;
};

TEST_F(CompactionTest, DeletesInputsOfCompactionThatEndsDuringLookup) {
  rocksdb::Options options = make_rows_options(options_.cache_bytes, options_.write_buffer_bytes);
  const auto merge_operator = std::make_shared<InterceptingMergeOperator>();
  options.merge_operator = merge_operator;
  const auto database = open_database(options, options_.directory, /*is_read_only=*/false).value();
  ASSERT_TRUE(database->Merge({}, "key", "operand").ok() && database->Flush({}).ok());
  std::vector<rocksdb::LiveFileMetaData> inputs;
  database->GetLiveFilesMetaData(&inputs);
  Compactor compactor(*database, options_.write_buffer_bytes, /*deleted_bytes=*/kRowsBytes);
  const auto finish_compactions = [&] {
    require_success(compactor.advance_compactions({.free_bytes = kRowsBytes}));
    return !compactor.has_running_step();
  };
  merge_operator->handle_compaction = [&] {
    EXPECT_TRUE(std::async(std::launch::async, wait_until, finish_compactions).get());
  };
  std::string value;
  ASSERT_TRUE(database->Get({}, "key", &value).ok());
  ASSERT_EQ(compactor.get_deleted_bytes(), 0);
  ASSERT_TRUE(finish_compactions());
  EXPECT_FALSE(std::filesystem::exists(options_.directory + inputs.at(0).name));
}

// Like the listener of RowDatabase, keeps the database writable after a failed compaction.
struct BackgroundErrorSuppressor final : rocksdb::EventListener {
  void OnBackgroundError(rocksdb::BackgroundErrorReason /*reason*/, rocksdb::Status* status) override {
    *status = rocksdb::Status::OK();
  }
};

TEST_F(SmallDiskTest, CompactionRetriesEndIfDeletedBytesAreOverestimated) {
  open_store_with_large_file();
  store_.reset();
  {
    rocksdb::Options options = make_rows_options(options_.cache_bytes, options_.write_buffer_bytes);
    options.listeners.push_back(std::make_shared<BackgroundErrorSuppressor>());
    const auto database = open_database(options, options_.directory + "/newest", /*is_read_only=*/false);
    require_success(database);
    Compactor compactor(**database, options_.write_buffer_bytes, /*deleted_bytes=*/kRowsBytes * 3 / 2);
    int failure_count = 0;
    ASSERT_TRUE(wait_until([&] {
      const Result<void> result =
          compactor.advance_compactions({.free_bytes = kRowsBytes * 3 / 4, .wait_for_old_reads = [] { return true; }});
      EXPECT_TRUE(result || result.error().code == ErrorCode::out_of_space) << result.error().message;
      return result ? !compactor.has_running_step() : ++failure_count > 2;
    }));
    EXPECT_EQ(failure_count, 2);
  }
  reopen_store();
  EXPECT_EQ(scan_range(*store_, {"", "z"}, version_).rows.size(), kRowCount);
}

// Known issue: no compaction starts if the remaining rows of its input exceed the free space.
TEST_F(SmallDiskTest, ExpectedFailureClearOfFewRowsShrinksFileLargerThanFreeSpace) {
  open_store_with_large_file();
  clear_first_rows(kRowCount / 4);
  std::this_thread::sleep_for(std::chrono::seconds(3));
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(estimate_total_size(), kRowsBytes * 7 / 8), "estimate_total_size");
}

TEST_F(SmallDiskTest, FlushesDeletionOfExpiredWritesBeyondReserve) {
  const std::string value = make_random_value(std::size_t{1} << 20);
  write_rows(/*stride=*/32, 'a');
  // The reserve of 6 MiB holds the two sealed buffers, but not the active one.
  write_version(++version_, pack_mutations({{MutationType::set, "key", make_random_value(3 * value.size())}}));
  ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(options_.directory + "/reserve/5"); }));
  fill_disk(/*free_bytes=*/0);
  for (int index = 0; index < 16; ++index) {
    write_version(++version_, pack_mutations({{MutationType::set, make_row_key(index), value}}));
  }
  write_version(++version_, pack_mutations({{MutationType::clear_range, "", "z"}, {MutationType::set, "kept", "1"}}));
  require_success(store_->raise_gc_watermark(version_));
  ASSERT_TRUE(wait_until([&] { return store_->flush_writes().has_value(); }));
  ASSERT_TRUE(wait_until([&] { return estimate_total_size() < value.size(); }));
  reopen_store();
  EXPECT_EQ(store_->get_gc_watermark(), version_);
  EXPECT_EQ(scan_range(*store_, {"", "z"}, version_).rows.size(), 1);
}

// Known issue: the writes before a deletion are flushed first, and the reserve of a full disk cannot grow with them.
TEST_F(SmallDiskTest, ExpectedFailureFlushesDeletionAfterWritesThatExceedReserve) {
  const std::string value = make_random_value(std::size_t{1} << 20);
  write_rows(/*stride=*/32, 'a');
  write_version(++version_, pack_mutations({{MutationType::set, "key", value}}));
  ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(options_.directory + "/reserve/1"); }));
  fill_disk(/*free_bytes=*/0);
  for (int index = 0; index < 16; ++index) {
    write_version(++version_, pack_mutations({{MutationType::set, make_row_key(index), value}}));
  }
  write_version(++version_, pack_mutations({{MutationType::clear_range, "", "z"}}));
  std::this_thread::sleep_for(std::chrono::seconds(3));
  const bool is_flushed = store_->flush_writes().has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_flushed), "is_flushed");
}

TEST_F(SmallDiskTest, FlushesDeletionAfterPartialDeletionOnFullDisk) {
  open_store_with_large_file();
  store_.reset();
  RowsDirectory(options_.directory).resize_reserve(std::uint64_t{4} << 20);
  fill_disk(/*free_bytes=*/256 << 10);
  reopen_store();
  // The compaction of this deletion does not fit.
  write_version(++version_, pack_mutations({{MutationType::set, "new", make_random_value(3500 << 10)},
                                            {MutationType::clear_range, "", make_row_key(kRowCount / 10)}}));
  EXPECT_FALSE(store_->flush_writes());
  std::this_thread::sleep_for(std::chrono::seconds(3));
  EXPECT_EQ(store_->get_space_credit(), 0);
  EXPECT_TRUE(store_->get_space_error());
  require_success(store_->raise_gc_watermark(version_ + 1));
  expect_deletion_frees_space(kRowsBytes / 2);
}

// The writer obeys the credit as a leader does. It alternates between filling the disk and deleting a part of the rows.
TEST_F(OverwrittenDiskTest, FlushesAllWritesWithinCredit) {
  int first_index = 0;
  int end_index = 0;
  for (int round = 0; round < 4; ++round) {
    while (store_->get_space_credit() > 0) {
      write_version(++version_,
                    pack_mutations({{MutationType::set, make_row_key(end_index++), make_random_value(kValueBytes)}}));
      require_success(store_->raise_gc_watermark(version_));
    }
    require_success(store_->raise_gc_watermark(version_));
    ASSERT_TRUE(wait_until([&] { return store_->flush_writes().has_value(); }));
    EXPECT_GT((end_index - first_index) * kValueBytes, disk_bytes_ / 2);
    first_index += (end_index - first_index) / 5;
    clear_first_rows(first_index);
    ASSERT_TRUE(wait_until([&] { return store_->get_space_credit() > 0 && !store_->get_space_error(); }));
  }
  EXPECT_EQ(scan_range(*store_, {"", "z"}, version_).rows.size(), end_index - first_index);
}

TEST_F(SmallDiskTest, AsksToRevokePinWhileFlushesStillSucceed) {
  const std::string mutations = pack_mutations({{MutationType::set, "key", make_random_value(kValueBytes * 8)}});
  write_version(++version_, mutations);
  const Version pinned_version = version_;
  // The history of the pin then takes about two thirds of the disk.
  for (std::uint64_t bytes = 0; bytes < kRowsBytes * 5 / 4; bytes += 25 * mutations.size()) {
    EXPECT_TRUE(bytes > kRowsBytes * 2 / 3 || store_->get_statistics().pins.min_version == 0) << bytes;
    for (int count = 0; count < 25; ++count) write_version(++version_, mutations);
    store_->set_retained_versions({version_, {pinned_version}});
    require_success(store_->flush_writes());
  }
  ASSERT_TRUE(wait_until([&] { return store_->get_statistics().pins.min_version > pinned_version; }));
  const PinUsage usage = store_->get_statistics().pins;
  EXPECT_GT(usage.bytes, usage.max_bytes);
  EXPECT_TRUE(read_value(*store_, "key", pinned_version).has_value());

  require_success(store_->raise_gc_watermark(version_));
  EXPECT_TRUE(wait_until([&] { return store_->get_statistics().pins.bytes == 0; }));
}

class CompactionPlannerTest : public testing::Test {
 protected:
  CompactionPlannerTest() { clear_levels(); }

  void clear_levels() {
    levels_.clear();
    for (int level = 0; level < 32; ++level) levels_.emplace_back(level, 0, std::vector<rocksdb::SstFileMetaData>());
  }

  // Adds a run of `file_count` files that together span all keys.
  void add_run(int level, std::uint64_t bytes, int file_count = 1) {
    std::vector<rocksdb::SstFileMetaData> files = levels_[level].files;
    for (int index = 0; index < file_count; ++index) {
      rocksdb::SstFileMetaData& file = files.emplace_back();
      file.name = fmt::format("{}/{}", level, files.size() - 1);
      file.size = bytes / file_count;
      file.smallestkey = make_row_key(kRowCount / file_count * index);
      file.largestkey = make_row_key(kRowCount / file_count * (index + 1) - 1);
    }
    Levels levels;
    for (const rocksdb::LevelMetaData& old : levels_) {
      levels.push_back(old.level == level ? rocksdb::LevelMetaData(level, old.size + bytes, std::vector(files)) : old);
    }
    levels_ = std::move(levels);
  }

  CompactionLimits compute_limits(std::uint64_t spare_bytes) const {
    return compute_compaction_limits(levels_, /*write_buffer_bytes=*/100, spare_bytes);
  }

  Levels levels_;
};

TEST_F(CompactionPlannerTest, DividesFullCompactionIntoBoundedSteps) {
  add_run(31, 100'000, 200);
  add_run(30, 50'000, 200);
  const CompactionLimits limits = compute_limits(/*spare_bytes=*/10'000);
  const Compaction compaction =
      pick_compaction(levels_, {}, limits, /*is_full_compaction_due=*/false).value_or(Compaction{});
  EXPECT_TRUE(compaction.is_full);
  const CompactionStep step = plan_step(levels_, compaction, limits).value_or(CompactionStep{});
  EXPECT_THAT(step.input_files, testing::ElementsAre("30/0", "30/1", "30/2", "31/0", "31/1", "31/2"));
  EXPECT_LE(step.input_bytes, limits.spare_bytes / 4);
}

TEST_F(CompactionPlannerTest, FileSizeIsSmallFractionOfDisk) {
  EXPECT_EQ(compute_compaction_limits(levels_, /*write_buffer_bytes=*/512 << 20, /*spare_bytes=*/128 << 20).file_bytes,
            1 << 20);
}

TEST_F(CompactionPlannerTest, CompactsOverwritesWithoutOldestRun) {
  add_run(31, 100'000, 200);
  for (const int level : {30, 29, 28, 27, 26}) add_run(level, 4000, 200);
  EXPECT_FALSE(
      pick_compaction(levels_, {}, compute_limits(/*spare_bytes=*/1'000'000), /*is_full_compaction_due=*/false));
  const CompactionLimits limits = compute_limits(/*spare_bytes=*/30'000);
  const Compaction compaction =
      pick_compaction(levels_, {}, limits, /*is_full_compaction_due=*/false).value_or(Compaction{});
  EXPECT_EQ(compaction.first_level, 26);
  EXPECT_EQ(compaction.output_level, 30);
  EXPECT_EQ(plan_step(levels_, compaction, limits).value_or(CompactionStep{}).boundary_keys.size(), 100'000 / 512);
}

// A store whose flushes overwrite the same rows, above cold rows that nothing overwrites.
class OverwritePlannerTest : public CompactionPlannerTest {
 protected:
  static constexpr double kHotBytes = 20'000;
  static constexpr double kFlushBytes = 1000;

  struct Run {
    int level = 0;
    double cold_bytes = 0;
    double hot_bytes = 0;
  };

  // Returns the bytes that compactions write for each flushed byte, in the second half of the flushes.
  double measure_amplification(const std::vector<double>& cold_run_bytes) {
    constexpr int kFlushCount = 2000;
    for (const double bytes : cold_run_bytes) runs_.push_front({31 - static_cast<int>(runs_.size()), bytes});
    double written_bytes = 0;
    for (int count = 0; count < 2 * kFlushCount; ++count) {
      if (count == kFlushCount) written_bytes = 0;
      runs_.push_front({.hot_bytes = kFlushBytes});
      while (const std::optional<Compaction> compaction = pick_next_compaction())
        written_bytes += merge_runs(*compaction);
    }
    runs_.clear();
    return written_bytes / (kFlushCount * kFlushBytes);
  }

 private:
  std::optional<Compaction> pick_next_compaction() {
    clear_levels();
    for (const Run& run : runs_) add_run(run.level, static_cast<std::uint64_t>(run.cold_bytes + run.hot_bytes));
    const CompactionLimits limits = compute_compaction_limits(levels_, kFlushBytes, /*spare_bytes=*/1'000'000'000);
    return pick_compaction(levels_, {}, limits, /*is_full_compaction_due=*/false);
  }

  // Returns the size of the output.
  double merge_runs(const Compaction& compaction) {
    const auto begin =
        compaction.level0_file_count > 0
            ? runs_.begin() + std::ssize(levels_[0].files) - static_cast<int>(compaction.level0_file_count)
            : std::ranges::lower_bound(runs_, compaction.first_level, {}, &Run::level);
    const auto end = std::ranges::upper_bound(runs_, compaction.output_level, {}, &Run::level);
    Run output{.level = compaction.output_level};
    for (const Run& run : std::ranges::subrange(begin, end)) {
      output.cold_bytes += run.cold_bytes;
      output.hot_bytes += run.hot_bytes * (1 - output.hot_bytes / kHotBytes);
    }
    runs_.insert(runs_.erase(begin, end), output);
    return output.cold_bytes + output.hot_bytes;
  }

  std::deque<Run> runs_;  // Newest first.
};

TEST_F(OverwritePlannerTest, ColdRunsOfDissimilarSizesDoNotMultiplyCompaction) {
  for (std::vector<double> sizes = {2 * kHotBytes}; sizes.size() <= 10; sizes.insert(sizes.begin(), 2.3 * sizes[0])) {
    EXPECT_LT(measure_amplification(sizes), 2.5) << sizes.size() << " cold runs";
  }
}

TEST_F(CompactionPlannerTest, CompactsLevel0AboveActiveCompaction) {
  add_run(31, 100'000, 200);
  for (int count = 0; count < 8; ++count) add_run(0, 100);
  const std::vector<Compaction> active_compactions = {{.first_level = 25, .output_level = 31}};
  const Compaction compaction =
      pick_compaction(levels_, active_compactions, compute_limits(1'000'000), /*is_full_compaction_due=*/true)
          .value_or(Compaction{});
  EXPECT_EQ(compaction.level0_file_count, 8);
  EXPECT_EQ(compaction.output_level, 24);
}

TEST_F(CompactionPlannerTest, FreesLevel1BeforeCompactingLevel0) {
  add_run(31, 100'000, 200);
  add_run(1, 5000, 200);
  for (int count = 0; count < 8; ++count) add_run(0, 100);
  const Compaction compaction =
      pick_compaction(levels_, {}, compute_limits(1'000'000), /*is_full_compaction_due=*/false).value_or(Compaction{});
  EXPECT_EQ(compaction.level0_file_count, 0);
  EXPECT_EQ(compaction.first_level, 1);
  EXPECT_EQ(compaction.output_level, 30);
}

}  // namespace
}  // namespace tillerkv
