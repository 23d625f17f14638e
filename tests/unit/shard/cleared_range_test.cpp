// A clear_range that spans many of a server's ranges.
#include <gtest/gtest.h>

#include <random>

#include "table/shard/shard_writer.h"
#include "tests/unit/shard/shard_cluster.h"
#include "tillerkv/limits.h"

namespace tillerkv {
namespace {

constexpr int kShardCount = 40;
constexpr int kRowCount = 3 * kShardCount;

std::string make_key(std::size_t index) { return fmt::format("k{:03}", index); }

// Server "a" holds every second shard.
std::vector<ShardSpec> make_alternating_shards() {
  std::vector<ShardSpec> shards{{"", "abc"}};
  for (std::size_t index = 1; index < kShardCount; ++index) {
    shards.push_back({make_key(3 * index) + std::string(200, '/'), index % 2 == 0 ? "abc" : "bcd"});
  }
  return shards;
}

// The writer of server "a", on a store that already holds every key.
class ClearedRangeTest : public testing::Test {
 protected:
  ClearedRangeTest() {
    proto::Topology topology;
    for (const ShardSpec& spec : make_alternating_shards()) {
      proto::Shard& shard = *topology.add_shards();
      shard.set_begin(spec.begin);
      for (const char name : spec.replicas) shard.add_replicas(std::string(1, name));
    }
    const LogRecordPtr record = LogRecord::create({1, 1, 1}, "", &topology);
    EXPECT_TRUE(writer->apply_records({&record, 1}));
    std::string mutations;
    for (int index = 0; index < kRowCount; ++index) {
      append_mutation(mutations, {MutationType::set, make_key(index), expected_rows[make_key(index)] = "initial"});
    }
    const VersionedMutations entry{1, mutations};
    EXPECT_TRUE(store->write_mutations({&entry, 1}, ""));
  }

  // Applies one record for each transaction, in one call. Returns the size of the records before filtering.
  std::size_t apply_transactions(const std::vector<std::string>& transactions) {
    std::vector<LogRecordPtr> records;
    std::size_t record_bytes = 0;
    for (const std::string& mutations : transactions) {
      std::string entries;
      append_entry(entries, ++version, mutations);
      const LogRecordPtr record = LogRecord::create({1, version, version}, entries, nullptr);
      record_bytes += record->get_bytes().size();
      records.push_back(record->filter_mutations(writer->get_assigned()));
    }
    EXPECT_TRUE(writer->apply_records(records));
    return record_bytes;
  }

  void update_expected_rows(const Mutation& mutation) {
    const auto is_assigned = [&](std::string_view key) {
      return std::ranges::any_of(writer->get_assigned(),
                                 [&](const KeyRange& range) { return range.begin <= key && key < range.end; });
    };
    if (mutation.type == MutationType::clear_range) {
      std::erase_if(expected_rows, [&](const auto& row) {
        return mutation.key <= row.first && row.first < mutation.operand && is_assigned(row.first);
      });
    } else if (is_assigned(mutation.key)) {
      expected_rows[std::string(mutation.key)] = mutation.operand;
    }
  }

  std::map<std::string, std::string> read_all_rows() const {
    proto::ReadReply reply;
    EXPECT_TRUE(store->read_rows(request_range("", "z"), version, reply));
    std::map<std::string, std::string> rows;
    for (ByteReader reader(reply.ranges(0).rows()); !reader.is_at_end();) {
      const std::string_view key = reader.read_string();
      rows.emplace(key, reader.read_string());
    }
    return rows;
  }

  SimulatedScheduler scheduler{1};
  SimulatedNetwork network{scheduler};
  SimulatedHost host{network, "a:1"};
  MemoryRowState disk;
  std::shared_ptr<RowStore> store = make_memory_row_store_factory(disk)(false).value();
  ShardState state;
  std::unique_ptr<ShardWriter> writer =
      ShardWriter::open(host.create_loop("apply"), state, {.name = "a"}, store, 1, [] {}).value();
  Version version = 1;
  std::map<std::string, std::string> expected_rows;
};

TEST_F(ClearedRangeTest, TransactionWithManyClearsIsNotMultiplied) {
  std::string mutations;
  for (std::size_t index = 0; index < kMaxClearRangeCount; ++index) {
    append_mutation(mutations, {MutationType::set, make_key(index % kRowCount), ""});
    append_mutation(mutations, {MutationType::clear_range, make_key(index % 7), "z"});
  }
  const std::size_t record_bytes = apply_transactions({mutations});
  EXPECT_LT(writer->get_written_bytes(), 3 * record_bytes);
}

TEST_F(ClearedRangeTest, BacklogOfRecordsWithOneClearIsNotMultiplied) {
  std::string mutations;
  append_mutation(mutations, {MutationType::clear_range, "k", "l"});
  const std::size_t record_bytes = apply_transactions(std::vector(5000, mutations));
  EXPECT_LT(writer->get_written_bytes(), record_bytes);
}

TEST_F(ClearedRangeTest, RandomMutationsChangeExactlyTheAssignedKeys) {
  std::mt19937 random(1);
  for (int round = 0; round < 300; ++round) {
    std::vector<std::string> transactions(1 + random() % 4);
    for (std::string& mutations : transactions) {
      for (std::size_t count = random() % 40; count > 0; --count) {
        const std::size_t index = random() % kRowCount;
        const bool is_clear = random() % 6 == 0;
        append_mutation(mutations, {is_clear ? MutationType::clear_range : MutationType::set, make_key(index),
                                    make_key(index + random() % (round % 2 == 0 ? 6 : 60))});
      }
      visit_mutations(mutations, [&](const Mutation& mutation) { update_expected_rows(mutation); });
    }
    apply_transactions(transactions);
    ASSERT_EQ(read_all_rows(), expected_rows) << "round " << round;
  }
}

TEST(ClearedRangeReplicationTest, FollowerReceivesNoMoreThanTheRecord) {
  ShardCluster cluster(make_alternating_shards());
  cluster.commit_rows(kRowCount, "value");
  std::size_t max_frame_bytes = 0;
  cluster.network.set_filter([&](const SimulatedFrame& frame) {
    max_frame_bytes = std::max(max_frame_bytes, frame.payload.size());
    return FrameAction::deliver;
  });
  cluster.commit_mutations(std::vector<Mutation>(kMaxClearRangeCount, {MutationType::clear_range, "k", "l"}));
  EXPECT_FALSE(cluster.read_direct('a', request_keys({"k000", "k007"})).has_error());
  // Each mutation takes 6 bytes in the record.
  EXPECT_LT(max_frame_bytes, 7 * kMaxClearRangeCount);
  cluster.network.set_filter(nullptr);
}

}  // namespace
}  // namespace tillerkv
