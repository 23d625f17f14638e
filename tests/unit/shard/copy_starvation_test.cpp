// The progress of a copy whose target cannot flush faster than the log arrives.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/unit/shard/shard_cluster.h"

namespace tillerkv {
namespace {

// Reports `is_flush_behind`, which must outlive it, in its statistics. Forwards all other calls to `store`.
class FlushBacklogRowStore final : public RowStore {
 public:
  FlushBacklogRowStore(std::unique_ptr<RowStore> store, const bool& is_flush_behind)
      : store_(std::move(store)), is_flush_behind_(is_flush_behind) {}

  RowStoreStatistics get_statistics() override {
    RowStoreStatistics statistics = store_->get_statistics();
    statistics.is_flush_behind = is_flush_behind_;
    return statistics;
  }

  Result<void> write_mutations(std::span<const VersionedMutations> entries, std::string_view metadata) override {
    return store_->write_mutations(entries, metadata);
  }
  Result<void> read_rows(const proto::ReadRequest& request, Version version, proto::ReadReply& reply) override {
    return store_->read_rows(request, version, reply);
  }
  Result<void> flush_writes() override { return store_->flush_writes(); }
  std::string get_durable_metadata() const override { return store_->get_durable_metadata(); }
  Result<void> raise_horizon(Version horizon) override { return store_->raise_horizon(horizon); }
  void set_retained_versions(const RetainedVersions& versions) override { store_->set_retained_versions(versions); }
  Version get_horizon() const override { return store_->get_horizon(); }
  std::optional<Error> get_damage() const override { return store_->get_damage(); }
  std::uint64_t estimate_size(const KeyRange& range) override { return store_->estimate_size(range); }
  std::string find_split_key(const KeyRange& range) override { return store_->find_split_key(range); }
  bool can_reopen_files() const override { return store_->can_reopen_files(); }
  void release_erased_rows() override { store_->release_erased_rows(); }
  std::string get_erased_metadata() const override { return store_->get_erased_metadata(); }
  Result<void> restore_erased_rows() override { return store_->restore_erased_rows(); }

 private:
  const std::unique_ptr<RowStore> store_;
  const bool& is_flush_behind_;
};

// Server "d" has a FlushBacklogRowStore.
class CopyStarvationTest : public testing::Test {
 protected:
  CopyStarvationTest() {
    cluster.stop_server('d');
    TestServer& server = cluster.get_server('d');
    const auto open_store = [this, &server](bool should_erase) -> Result<std::unique_ptr<RowStore>> {
      auto store = make_memory_row_store_factory(server.disk)(should_erase);
      RETURN_IF_ERROR(store);
      return std::make_unique<FlushBacklogRowStore>(std::move(*store), is_flush_behind);
    };
    const Identity identity{.name = "d", .address = ShardCluster::get_address('d')};
    server.host = std::make_unique<SimulatedHost>(cluster.network, identity.address);
    server.replica =
        std::make_unique<ShardReplica>(*server.host, identity, std::vector<std::string>{ScriptedLog::kAddress},
                                       get_test_options(), open_store, [](const TopologyPtr&, const CommitPoint&) {});
  }

  bool is_flush_behind = false;
  ShardCluster cluster{{{"", "abc"}}};
};

// Expected to fail; see journal/bug-history-growth-stalls-copies.md.
TEST_F(CopyStarvationTest, CopyCompletesWhileFlushesStayBehind) {
  constexpr int kRowCount = 10;
  ASSERT_TRUE(cluster.wait_until_durable('d'));
  cluster.commit_rows(kRowCount, "value");
  is_flush_behind = true;
  cluster.run_commits(1s);

  cluster.change_shards({{"", "abc", "d"}});
  cluster.run_commits(8s);
  const std::uint64_t log_index = cluster.log.get_point().index;
  cluster.run_commits(2s);
  // The store accepts and flushes the log's writes meanwhile.
  ASSERT_GE(cluster.get_server('d').status.flushed_index(), log_index);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(cluster.is_durable('d')), "is_durable");

  // Control: only is_flush_behind blocks the copy.
  is_flush_behind = false;
  cluster.run_commits(2s);
  ASSERT_TRUE(cluster.is_durable('d'));
  EXPECT_EQ(cluster.scan_server('d'), kRowCount);
}

}  // namespace
}  // namespace tillerkv
