// Replicas whose damaged blocks span the same keys can together scan every row that one of them holds.
#include <gtest/gtest-spi.h>
#include <rocksdb/env.h>
#include <rocksdb/sst_file_reader.h>

#include <fstream>
#include <map>
#include <random>

#include "table/rows/rocksdb/key_parity.h"
#include "table/rows/rocksdb/rocks_errors.h"
#include "tests/unit/rows/row_store_fixture.h"
#include "tillerkv/limits.h"

namespace tillerkv {
namespace {

namespace fs = std::filesystem;

constexpr int kKeyCount = 1800;
constexpr int kReplicaCount = 3;

// The parameter is the seed.
class DamageScannerTest : public RowStoreTest, public testing::WithParamInterface<int> {
 protected:
  static std::string format_key(int index) { return fmt::format("player/{:05}", index); }
  static std::string format_value(int index) { return make_compressible_value(90, index); }

  void write_mutation(MutationType type, const std::string& key, const std::string& operand = "") {
    write_version(++version_, pack_mutations({{type, key, operand}}));
    if (type == MutationType::clear_range) {
      expected_rows_.erase(expected_rows_.lower_bound(key), expected_rows_.lower_bound(operand));
    } else if (type == MutationType::clear) {
      expected_rows_.erase(key);
    } else {
      expected_rows_[key] = type == MutationType::set ? operand : apply_add(expected_rows_[key], operand);
    }
  }

  // Each table has an interleaved third of the keys. It also changes some of the earlier table's, whose blocks thus
  // hold rows that no replica returns. The last writes stay in the buffer.
  void write_replica(int replica_index, int seed) {
    options_.directory = fmt::format("{}/{}", directory_, replica_index);
    reopen_store();
    version_ = 0;
    expected_rows_.clear();
    std::mt19937 random(seed);
    for (int table_index = 0; table_index < kReplicaCount; ++table_index) {
      for (int index = table_index; index < kKeyCount; index += kReplicaCount) {
        write_mutation(MutationType::set, format_key(index), format_value(index));
        if (random() % 8 == 0) write_mutation(MutationType::add, format_key(index) + "+", encode_number(index));
        if (table_index == 0 || random() % 4 != 0 || index / 30 == kDamagedIndex / 30) continue;
        write_mutation(random() % 2 == 0 ? MutationType::clear : MutationType::set, format_key(index - 1), "new");
      }
      require_success(store_->flush_writes());
    }
    store_.reset();
  }

  // Overwrites `byte_count` bytes from the value of row `index` on.
  void damage_row(int index, std::size_t byte_count) const {
    for (const fs::directory_entry& entry : fs::directory_iterator(options_.directory + "/newest")) {
      if (entry.path().extension() != ".sst") continue;
      std::string content;
      require_success(convert_status(rocksdb::ReadFileToString(rocksdb::Env::Default(), entry.path(), &content)));
      const std::size_t offset = content.find(get_literal_part(format_value(index)));
      if (offset == std::string::npos) continue;
      std::fstream(entry.path()).seekp(static_cast<std::streamoff>(offset)) << std::string(byte_count, 'x');
      return;
    }
    FAIL() << "no table has row " << index;
  }

  void open_replica() {
    reopen_store();
    write_mutation(MutationType::clear_range, format_key(kDamagedIndex + 40), format_key(kDamagedIndex + 45));
    write_mutation(MutationType::set, format_key(kDamagedIndex + 42), "buffered");
    replicas_.push_back(std::move(store_));
  }

  // Follows the resume keys of the first replica that replies. Returns nullopt if none does.
  std::optional<Rows> scan_replicas(bool is_reverse, bool is_bulk, std::uint32_t limit) {
    proto::ReadRequest request;
    proto::RangeRequest& remaining = *request.add_ranges();
    remaining.set_end("z");
    remaining.set_is_reverse(is_reverse);
    remaining.set_limit(limit);
    for (Rows rows;;) {
      proto::ReadReply reply;
      const auto read_rows = [&](const std::unique_ptr<RowStore>& store) {
        return (is_bulk ? store->read_bulk_rows(request, version_, reply) : store->read_rows(request, version_, reply))
            .has_value();
      };
      if (std::ranges::none_of(replicas_, read_rows)) return std::nullopt;
      const proto::RangeReply& part = reply.ranges(0);
      for (ByteReader reader(part.rows()); !reader.is_at_end();) {
        const std::string_view key = reader.read_string();
        rows.emplace_back(key, reader.read_string());
      }
      const bool is_at_limit = limit != 0 && part.row_count() == limit;
      CHECK(limit == 0 || part.row_count() <= limit);
      if (!is_at_limit && !part.has_resume_key()) {
        if (is_reverse) std::ranges::reverse(rows);
        return rows;
      }
      std::string bound = part.resume_key();
      if (is_at_limit) bound = is_reverse ? rows.back().first : get_successor_key(rows.back().first);
      CHECK(is_reverse ? bound < remaining.end() : bound > remaining.begin());
      is_reverse ? remaining.set_end(bound) : remaining.set_begin(bound);
    }
  }

  // One table sets a row to 1 and `suffix`, and the next adds 1. Each replica has a damaged block with one of the two.
  // Returns nullopt if no replica can read the row.
  std::optional<std::string> read_added_row_from_damaged_replicas(const std::string& suffix) {
    const std::string key = format_key(kDamagedIndex) + "+";
    proto::ReadRequest request;
    append_string(*request.mutable_keys(), key);
    std::optional<std::string> value;
    for (int replica_index = 0; replica_index < kReplicaCount; ++replica_index) {
      options_.directory = fmt::format("{}/{}", directory_, replica_index);
      version_ = 0;
      for (int table_index = 0; table_index < 2; ++table_index) {
        // A new store has not cached the base value.
        reopen_store();
        if (table_index == 0) write_mutation(MutationType::set, key, encode_number(1) + suffix);
        if (table_index == 1) write_mutation(MutationType::add, key, encode_number(1));
        for (int index = table_index; index < kKeyCount; index += 2) {
          write_mutation(MutationType::set, format_key(index), format_value(index));
        }
        require_success(store_->flush_writes());
      }
      EXPECT_EQ(read_value(*store_, key, version_), encode_number(2) + suffix);
      store_.reset();
      damage_row(kDamagedIndex + replica_index % 2, 1);
      reopen_store();
      proto::ReadReply reply;
      if (store_->read_rows(request, version_, reply)) value = read_value(*store_, key, version_);
    }
    return value;
  }

  static constexpr int kDamagedIndex = 900;

  Version version_ = 0;
  std::map<std::string, std::string> expected_rows_;
  std::vector<std::unique_ptr<RowStore>> replicas_;
};

TEST_P(DamageScannerTest, ScansAllRowsAlthoughDamagedBlocksOfAllReplicasOverlap) {
  for (int index = 0; index < kReplicaCount; ++index) {
    write_replica(index, GetParam());
    ASSERT_NO_FATAL_FAILURE(damage_row(kDamagedIndex + index, GetParam() % 2 == 0 ? 1 : 4096));
    open_replica();
  }
  const Rows expected_rows(expected_rows_.begin(), expected_rows_.end());
  for (const bool is_reverse : {false, true}) {
    EXPECT_EQ(scan_replicas(is_reverse, /*is_bulk=*/true, /*limit=*/0), expected_rows);
    EXPECT_EQ(scan_replicas(is_reverse, /*is_bulk=*/false, /*limit=*/2), expected_rows);
  }
  EXPECT_TRUE(replicas_.front()->get_damage());
}

INSTANTIATE_TEST_SUITE_P(Seeds, DamageScannerTest, testing::Range(0, 4));

TEST_F(DamageScannerTest, NeverOmitsRowOfBlockThatAllReplicasHaveLost) {
  write_replica(0, /*seed=*/0);
  ASSERT_NO_FATAL_FAILURE(damage_row(kDamagedIndex, 1));
  open_replica();
  for (const bool is_reverse : {false, true}) EXPECT_FALSE(scan_replicas(is_reverse, /*is_bulk=*/false, /*limit=*/0));
}

TEST_F(DamageScannerTest, ScansUpToDamagedRowAmongLongestKeys) {
  std::mt19937 random(1);
  reopen_store();
  for (int index = 0; index < 40; ++index) {
    std::string key = format_key(index);
    while (key.size() < kMaxKeyBytes) key += static_cast<char>(random());
    write_mutation(MutationType::set, key, format_value(index));
  }
  require_success(store_->flush_writes());
  store_.reset();
  ASSERT_NO_FATAL_FAILURE(damage_row(20, 1));
  reopen_store();
  proto::ReadRequest request;
  request.add_ranges()->set_begin(format_key(20));
  request.mutable_ranges(0)->set_end("z");
  proto::ReadReply reply;
  ASSERT_TRUE(store_->read_rows(request, version_, reply));
  EXPECT_TRUE(reply.ranges(0).resume_key() == expected_rows_.lower_bound(format_key(20))->first);
}

TEST_F(DamageScannerTest, RecoversKeysOfSectorThatSpansManyCompressedBlocks) {
  reopen_store();
  for (int index = 0; index < 20'000; ++index)
    write_mutation(MutationType::set, format_key(index), std::string(200, 'v'));
  require_success(store_->flush_writes());
  const std::string path = options_.directory + "/newest" + store_->list_files({"", "z"}).at(0).name;
  store_.reset();
  std::fstream(path).seekp(8 * 4096) << std::string(4096, 'x');
  rocksdb::SstFileReader reader(make_rows_options(options_.cache_bytes, options_.write_buffer_bytes));
  require_success(convert_status(reader.Open(path)));
  const RocksLayer rows([&](rocksdb::ReadOptions& options) { return reader.NewIterator(options); });
  const Result<RecoveredKeys> recovered = recover_table_keys(rows, *reader.GetTableProperties());
  ASSERT_TRUE(recovered) << recovered.error().message;
  EXPECT_EQ(std::ssize(recovered->keys), std::distance(expected_rows_.lower_bound(recovered->range.begin),
                                                       expected_rows_.lower_bound(recovered->range.end)));
}

// Known issue: the history has no point reads, so only the newest flushed state is scanned across a damaged block.
TEST_F(DamageScannerTest, ExpectedFailureScansOldVersionAcrossOverlappingDamage) {
  for (int index = 0; index < kReplicaCount; ++index) {
    write_replica(index, /*seed=*/0);
    ASSERT_NO_FATAL_FAILURE(damage_row(kDamagedIndex + index, 1));
    reopen_store();
    replicas_.push_back(std::move(store_));
  }
  --version_;
  const bool has_scan_succeeded = scan_replicas(/*is_reverse=*/false, /*is_bulk=*/true, /*limit=*/0).has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_scan_succeeded), "has_scan_succeeded");
}

// Known issue: the parity of a table covers only the blocks of about one sector.
TEST_F(DamageScannerTest, ExpectedFailureScansRowsBetweenDamagedBlocksBeyondKeyParity) {
  for (int index = 0; index < kReplicaCount; ++index) {
    write_replica(index, /*seed=*/0);
    ASSERT_NO_FATAL_FAILURE(damage_row(kDamagedIndex + index, 1));
    ASSERT_NO_FATAL_FAILURE(damage_row(index, 1));
    open_replica();
  }
  const bool has_scan_succeeded = scan_replicas(/*is_reverse=*/false, /*is_bulk=*/true, /*limit=*/0).has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_scan_succeeded), "has_scan_succeeded");
}

TEST_F(DamageScannerTest, ReadsCounterWithDamagedBaseOrSumOnEachReplica) {
  EXPECT_EQ(read_added_row_from_damaged_replicas(/*suffix=*/""), encode_number(2));
}

// Known issue: a flushed `add` to a longer value is a delta, so a read needs its block and that of the base value on
// one replica.
TEST_F(DamageScannerTest, ExpectedFailureReadsRowWithDamagedBaseOrDeltaOnEachReplica) {
  const bool has_read_succeeded = read_added_row_from_damaged_replicas("suffix").has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_read_succeeded), "has_read_succeeded");
}

}  // namespace
}  // namespace tillerkv
