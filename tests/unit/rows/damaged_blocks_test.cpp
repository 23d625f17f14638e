// One flipped bit anywhere in a table costs only the rows of its block.
#include <gtest/gtest-spi.h>
#include <rocksdb/sst_file_reader.h>
#include <rocksdb/sst_file_writer.h>

#include <fstream>
#include <random>

#include "table/rows/rocksdb/rocks_support.h"
#include "tests/unit/rows/row_store_fixture.h"

namespace tillerkv {
namespace {

namespace fs = std::filesystem;

constexpr int kRowCount = 20'000;
// The footer, the properties and the top-level indexes of these tables.
constexpr std::uint64_t kMetadataBytes = 1500;
const KeyRange kAllKeys{"", std::string(kKeySpaceEnd)};

class DamagedBlocksTest : public RowStoreTest, public testing::WithParamInterface<int> {
 protected:
  // As release 0.4.0 wrote it, and as a compaction above older rows does.
  void write_staged_file_with_filter() const {
    fs::create_directory(options_.directory + "/staged");
    rocksdb::SstFileWriter writer({}, make_rows_options(options_.cache_bytes, options_.write_buffer_bytes));
    require_success(convert_status(writer.Open(options_.directory + "/staged/rows.staged")));
    std::string row;
    for (int index = 0; index < kRowCount; ++index) {
      encode_row({0, make_compressible_value(100, index)}, row);
      require_success(convert_status(writer.Put(fmt::format("key/{:06}", index), row)));
    }
    require_success(convert_status(writer.Finish()));
  }

  // Each flush has an interleaved part of the keys. With enough flushes, they are compacted. Without any, the rows
  // are ingested, and their table has no copy of its tail.
  void write_tables(int flush_count) {
    reopen_store();
    if (flush_count == 0) {
      write_staged_file_with_filter();
      require_success(store_->ingest_files({++version_, {{"key/", "key0"}}, {"rows"}}, {}, ""));
      require_success(store_->flush_writes());
    }
    for (int flush = 0; flush < flush_count; ++flush) {
      std::string mutations;
      for (int index = flush; index < kRowCount; index += flush_count) {
        append_mutation(mutations,
                        {MutationType::set, fmt::format("key/{:06}", index), make_compressible_value(100, index)});
      }
      write_version(++version_, mutations);
      require_success(store_->flush_writes());
    }
    ASSERT_TRUE(wait_until([&] { return std::ssize(store_->list_files(kAllKeys)) <= std::max(1, flush_count / 2); }));
    rows_ = scan_range(*store_, kAllKeys, version_).rows;
    file_ = std::ranges::max(store_->list_files(kAllKeys), {}, &RowFile::bytes);
    store_.reset();
    fs::copy(options_.directory, directory_ + "/image", fs::copy_options::recursive);
  }

  // Ingests a damaged file, and reads it before its flush.
  void read_damaged_ingestion() {
    reopen_store();
    std::string rows;
    for (int index = 0; index < kRowCount; ++index)
      append_row(rows, fmt::format("key/{:06}", index), make_compressible_value(100, index));
    require_success(store_->get_staged_files().write_file("rows", rows));
    for (const fs::directory_entry& entry : fs::recursive_directory_iterator(options_.directory)) {
      if (entry.path().extension() != ".staged") continue;
      std::fstream(entry.path(), std::ios::in | std::ios::out | std::ios::binary).seekp(20'000) << "damage";
    }
    require_success(store_->ingest_files({++version_, {{"key/", "key0"}}, {"rows"}}, {}, ""));
    proto::ReadRequest request;
    for (int index = 0; index < kRowCount; ++index)
      append_string(*request.mutable_keys(), fmt::format("key/{:06}", index));
    proto::ReadReply reply;
    std::ignore = store_->read_rows(request, version_, reply);
    ASSERT_TRUE(store_->get_damage());
  }

  void flip_bits(std::uint64_t offset, std::size_t byte_count) const {
    std::fstream file(options_.directory + "/newest" + file_.name, std::ios::in | std::ios::out | std::ios::binary);
    std::string bytes(byte_count, '\0');
    file.seekg(static_cast<std::streamoff>(offset)).read(bytes.data(), std::ssize(bytes));
    for (char& byte : bytes) byte ^= 1;
    file.seekp(static_cast<std::streamoff>(offset)) << bytes;
  }

  // Repairs the store as its owner does, and returns the number of rows that this needs.
  int damage_and_repair(std::uint64_t offset, std::size_t byte_count = 1) {
    SCOPED_TRACE(fmt::format("offset {} of {}", offset, file_.bytes));
    store_.reset();
    fs::remove_all(options_.directory);
    fs::copy(directory_ + "/image", options_.directory, fs::copy_options::recursive);
    const bool is_open_during_damage = offset % 2 == 0;
    if (is_open_during_damage) reopen_store();
    flip_bits(offset, byte_count);
    if (!is_open_during_damage) reopen_store();
    int row_count = 0;
    if (is_open_during_damage) EXPECT_FALSE(store_->verify_file(file_.name));
    // The open may have restored a tail.
    if (!store_->verify_file(file_.name)) {
      const Result<FileDamage> damage = store_->locate_damage();
      require_success(damage);
      std::string mutations;
      for (const KeyRange& range : damage->ranges) {
        append_mutation(mutations, {MutationType::clear_range, range.begin, range.end});
      }
      const VersionedMutations entry{version_, mutations, /*has_unconditional_clears=*/true};
      require_success(store_->write_mutations({&entry, 1}, "erased"));
      require_success(store_->flush_writes());
      require_success(store_->remove_damage(*damage));
      reopen_store();
      mutations.clear();
      for (const KeyRange& range : damage->ranges) {
        for (const auto& [key, value] : rows_) {
          if (key < range.begin || key >= range.end) continue;
          read_value(*store_, key, version_);
          append_mutation(mutations, {MutationType::set, key, value});
          ++row_count;
        }
        store_->find_split_key(range);
      }
      write_version(version_, mutations);
      require_success(store_->flush_writes());
    }
    require_success(store_->verify_file(file_.name));
    EXPECT_TRUE(scan_range(*store_, kAllKeys, version_).rows == rows_);
    EXPECT_EQ(scan_range(*store_, kAllKeys, version_, /*is_reverse=*/true).rows.size(), rows_.size());
    for (int index = 0; index < kRowCount; index += 37) {
      EXPECT_EQ(read_value(*store_, rows_[index].first, version_), rows_[index].second);
    }
    EXPECT_FALSE(store_->get_damage());
    return row_count;
  }

  void compact_table() {
    // The deletion makes a full compaction due.
    write_version(++version_, pack_mutations({{MutationType::clear_range, "", "key/008000"}}));
    require_success(store_->flush_writes());
    EXPECT_TRUE(
        wait_until([&] { return std::ranges::count(store_->list_files(kAllKeys), file_.name, &RowFile::name) == 0; }));
  }

  Version version_ = 0;
  Rows rows_;
  RowFile file_;
};

TEST_P(DamagedBlocksTest, ConfinesDamageOfDataBlock) {
  options_.cache_bytes = 8000;
  write_tables(GetParam());
  std::mt19937 random(1);
  EXPECT_LT(damage_and_repair(0), 400);
  for (int count = 0; count < 8; ++count) {
    const int row_count = damage_and_repair(random() % (file_.bytes * 9 / 10));
    EXPECT_GT(row_count, 0);
    EXPECT_LT(row_count, 400);
  }
  EXPECT_LT(damage_and_repair(file_.bytes / 2, 100'000), 1500);
}

TEST_P(DamagedBlocksTest, ConfinesDamageOfFilterOrIndex) {
  options_.cache_bytes = 8000;
  write_tables(GetParam());
  for (std::uint64_t offset = file_.bytes * 98 / 100; offset < file_.bytes - kMetadataBytes; offset += 2501) {
    EXPECT_LE(damage_and_repair(offset), kRowCount / 2);
  }
}

TEST_P(DamagedBlocksTest, CompactsTableWithEmptiedBlock) {
  write_tables(GetParam());
  ASSERT_GT(damage_and_repair(file_.bytes / 2), 0);
  compact_table();
  EXPECT_EQ(scan_range(*store_, kAllKeys, version_).rows.size(), kRowCount - 8000);
}

TEST_F(DamagedBlocksTest, LocatesNoRangeAfterCompactionOfTableWithDamagedFilter) {
  write_tables(0);
  flip_bits(file_.bytes * 99 / 100, 1);
  reopen_store();
  ASSERT_FALSE(store_->verify_file(file_.name));
  compact_table();
  EXPECT_TRUE(store_->locate_damage().value().ranges.empty());
}

TEST_F(DamagedBlocksTest, ConfinesDamageThatReadFindsInIngestedFileBeforeItsFlush) {
  ASSERT_NO_FATAL_FAILURE(read_damaged_ingestion());
  const Result<FileDamage> damage = store_->locate_damage();
  require_success(damage);
  ASSERT_EQ(damage->ranges.size(), 1);
  EXPECT_GT(damage->ranges.front().begin, "key/000000");
  EXPECT_LT(damage->ranges.front().end, "key/010000");
}

TEST_F(DamagedBlocksTest, ConfinesDamageThatAtomicMutationFindsInIngestedFileBeforeItsFlush) {
  ASSERT_NO_FATAL_FAILURE(read_damaged_ingestion());
  std::string mutations;
  for (int index = 0; index < kRowCount; ++index) {
    append_mutation(mutations, {MutationType::set_max, fmt::format("key/{:06}", index), encode_number(1)});
  }
  const VersionedMutations entry{version_ + 1, mutations};
  const Result<void> result = store_->write_mutations({&entry, 1}, "later");
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::corruption);
  const Result<FileDamage> damage = store_->locate_damage();
  ASSERT_TRUE(damage) << damage.error().message;
  EXPECT_EQ(damage->ranges.size(), 1);
  reopen_store();
  EXPECT_EQ(read_value(*store_, "key/000000", version_), make_compressible_value(100, 0));
}

TEST_F(DamagedBlocksTest, NeedsNoErasureIfLaterWritesHideDamageOfIngestedFile) {
  ASSERT_NO_FATAL_FAILURE(read_damaged_ingestion());
  std::string mutations;
  append_mutation(mutations, {MutationType::clear_range, "key/", "key0"});
  // Reads use the state of the first flush once the second has ended.
  for (int flush = 0; flush < 2; ++flush) {
    write_version(++version_, mutations);
    require_success(store_->flush_writes());
  }
  const Result<FileDamage> damage = store_->locate_damage();
  // The periodic recheck of the failed read may have reset the damage.
  ASSERT_TRUE(damage || !store_->get_damage()) << damage.error().message;
  if (damage) require_success(store_->remove_damage(*damage));
  reopen_store();
  EXPECT_FALSE(store_->get_damage());
  EXPECT_TRUE(scan_range(*store_, kAllKeys, version_).rows.empty());
}

TEST_F(DamagedBlocksTest, KeepsHistoryIfOnlyOldVersionReadsDamagedBlockOfLiveTable) {
  write_tables(1);
  flip_bits(file_.bytes / 2, 1);
  reopen_store();
  const Version old_version = version_;
  // Reads use the state of the first flush once the second has ended.
  for (int flush = 0; flush < 2; ++flush) {
    write_version(++version_, pack_mutations({{MutationType::clear_range, "key/009000", "key/011000"}}));
    require_success(store_->flush_writes());
  }
  proto::ReadRequest request;
  request.add_ranges()->set_begin("key/009500");
  request.mutable_ranges(0)->set_end("key/010500");
  proto::ReadReply reply;
  require_success(store_->read_rows(request, old_version, reply));
  EXPECT_TRUE(reply.ranges(0).has_resume_key());
  EXPECT_LE(store_->get_gc_watermark(), old_version);
  EXPECT_EQ(store_->locate_damage().value().ranges.size(), 1);
}

// An empty one would match no key.
TEST_F(DamagedBlocksTest, NeverEmptiesIndexOfFilterPartitions) {
  write_tables(0);
  reopen_store();
  rocksdb::SstFileReader reader({});
  ASSERT_TRUE(reader.Open(options_.directory + "/newest" + file_.name).ok());
  flip_bits(reader.GetTableProperties()->data_size + reader.GetTableProperties()->filter_size - 10, 1);
  ASSERT_FALSE(store_->verify_file(file_.name));
  EXPECT_FALSE(store_->locate_damage());
}

// Known issue: only the tables with local rows have a copy of their tail.
TEST_F(DamagedBlocksTest, ExpectedFailureConfinesDamageOfFooterWithoutCopy) {
  write_tables(1);
  reopen_store();
  for (const fs::directory_entry& entry : fs::directory_iterator(options_.directory + "/newest")) {
    if (entry.path().filename().string().starts_with("TAIL-")) fs::remove(entry.path());
  }
  flip_bits(file_.bytes - 1, 1);
  ASSERT_FALSE(store_->verify_file(file_.name));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(store_->locate_damage()), "locate_damage");
}

INSTANTIATE_TEST_SUITE_P(FlushCounts, DamagedBlocksTest, testing::Values(0, 1, 8));

}  // namespace
}  // namespace tillerkv
