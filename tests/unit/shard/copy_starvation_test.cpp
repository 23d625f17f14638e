// The progress of a copy whose target cannot flush faster than the log arrives.
#include <gtest/gtest.h>

#include "tests/unit/shard/shard_cluster.h"

namespace tillerkv {
namespace {

// Reports is_flush_behind and is_out_of_space of `backlog`, which must outlive it. Forwards all other calls to `store`.
class FlushBacklogRowStore final : public RowStore {
 public:
  FlushBacklogRowStore(std::unique_ptr<RowStore> store, const RowStoreStatistics& backlog)
      : store_(std::move(store)), backlog_(backlog) {}

  RowStoreStatistics get_statistics() override {
    RowStoreStatistics statistics = store_->get_statistics();
    statistics.is_flush_behind = backlog_.is_flush_behind;
    statistics.is_out_of_space = backlog_.is_out_of_space;
    return statistics;
  }

  Result<void> write_mutations(std::span<const VersionedMutations> entries, std::string_view metadata) override {
    return store_->write_mutations(entries, metadata);
  }
  Result<void> read_rows(const proto::ReadRequest& request, Version version, proto::ReadReply& reply) override {
    return store_->read_rows(request, version, reply);
  }
  Result<void> ingest_files(const Ingestion& ingestion, std::span<const VersionedMutations> entries,
                            std::string_view metadata) override {
    return store_->ingest_files(ingestion, entries, metadata);
  }
  StagedFiles& get_staged_files() override { return store_->get_staged_files(); }
  CopyableFiles& get_copyable_files() override { return store_->get_copyable_files(); }
  Result<void> flush_writes() override { return store_->flush_writes(); }
  std::string get_durable_metadata() const override { return store_->get_durable_metadata(); }
  Result<void> raise_gc_watermark(Version gc_watermark) override { return store_->raise_gc_watermark(gc_watermark); }
  void set_retained_versions(const RetainedVersions& versions) override { store_->set_retained_versions(versions); }
  Version get_gc_watermark() const override { return store_->get_gc_watermark(); }
  Result<RowChanges> read_changes(const KeyRange& range, Version base_version, Version last_version) override {
    return store_->read_changes(range, base_version, last_version);
  }
  std::vector<RowFile> list_files(const KeyRange& range) override { return store_->list_files(range); }
  Result<void> verify_file(const std::string& name) override { return store_->verify_file(name); }
  Result<FileDamage> locate_damage() override { return store_->locate_damage(); }
  Result<void> remove_damage(const FileDamage& damage) override { return store_->remove_damage(damage); }
  std::optional<Error> get_damage() const override { return store_->get_damage(); }
  Result<void> purge_rows(const KeyRange& range, Version version) override {
    return store_->purge_rows(range, version);
  }
  std::uint64_t estimate_size(const KeyRange& range) override { return store_->estimate_size(range); }
  std::string find_split_key(const KeyRange& range) override { return store_->find_split_key(range); }
  bool can_reopen_files() const override { return store_->can_reopen_files(); }
  void release_erased_rows() override { store_->release_erased_rows(); }
  std::string get_erased_metadata() const override { return store_->get_erased_metadata(); }
  Result<void> restore_erased_rows() override { return store_->restore_erased_rows(); }
  Result<void> save_records(std::uint64_t last_index, std::string_view records) override {
    return store_->save_records(last_index, records);
  }
  std::uint64_t get_saved_index() const override { return store_->get_saved_index(); }
  Result<std::string> read_saved_records(std::uint64_t index) const override {
    return store_->read_saved_records(index);
  }

 private:
  const std::unique_ptr<RowStore> store_;
  const RowStoreStatistics& backlog_;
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
      return std::make_unique<FlushBacklogRowStore>(std::move(*store), backlog);
    };
    const Identity identity{.name = "d", .address = ShardCluster::get_address('d')};
    server.host = std::make_unique<SimulatedHost>(cluster.network, identity.address);
    server.replica =
        std::make_unique<ShardReplica>(*server.host, identity, std::vector<std::string>{ScriptedLog::kAddress},
                                       get_test_options(), open_store, [](const TopologyPtr&, const CommitPoint&) {});
  }

  RowStoreStatistics backlog;
  ShardCluster cluster{{{"", "abc"}}};
};

TEST_F(CopyStarvationTest, CopyCompletesWhileFlushesStayBehind) {
  constexpr int kRowCount = 10;
  ASSERT_TRUE(cluster.wait_until_durable('d'));
  cluster.commit_rows(kRowCount, "value");
  backlog.is_flush_behind = true;
  cluster.run_commits(1s);

  cluster.change_shards({{"", "abc", "d"}});
  cluster.run_commits(8s);
  const std::uint64_t log_index = cluster.log.get_point().index;
  cluster.run_commits(2s);
  // The store accepts and flushes the log's writes meanwhile.
  ASSERT_GE(cluster.get_server('d').status.flushed_index(), log_index);
  ASSERT_TRUE(cluster.is_durable('d'));
  EXPECT_EQ(cluster.scan_server('d'), kRowCount);
}

TEST_F(CopyStarvationTest, CopyWritesAsManyBytesAsLogWhileFlushesAreBehind) {
  constexpr std::uint64_t kMebibyte = 1 << 20;
  const std::string value(kMebibyte / 16, 'v');
  for (int index = 0; index < 16 * 16; ++index) {
    cluster.commit_mutations({{MutationType::set, fmt::format("k{:03}", index), value}});
  }
  backlog.is_flush_behind = true;
  cluster.run_commits(1s);
  cluster.change_shards({{"", "abc", "d"}});
  cluster.run_commits(2s);
  const proto::ShardStatus& status = cluster.get_server('d').status;
  EXPECT_LT(status.copied_bytes(), 2 * kMebibyte);

  for (int count = 0; count < 4 * 16; ++count) {
    cluster.commit_rows(1, value);
    cluster.run_commits(200ms);
  }
  EXPECT_GT(status.copied_bytes(), 3 * kMebibyte);
  EXPECT_LT(status.copied_bytes(), 6 * kMebibyte);

  backlog.is_flush_behind = false;
  EXPECT_TRUE(cluster.wait_until_durable('d'));
}

TEST_F(CopyStarvationTest, CopyLeavesLastBufferToLogOnFullDisk) {
  cluster.commit_rows(10, "value");
  backlog = {.is_flush_behind = true, .is_out_of_space = true};
  cluster.run_commits(1s);
  cluster.change_shards({{"", "abc", "d"}});
  cluster.run_commits(2s);
  EXPECT_EQ(cluster.get_server('d').status.copied_bytes(), 0);

  backlog = {};
  EXPECT_TRUE(cluster.wait_until_durable('d'));
}

}  // namespace
}  // namespace tillerkv
