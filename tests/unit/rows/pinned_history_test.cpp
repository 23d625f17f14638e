#include <gmock/gmock.h>

#include <fstream>

#include "row_store_fixture.h"
#include "table/rows/history/history_usage.h"
#include "table/rows/history/retired_states.h"

namespace tillerkv {
namespace {

namespace fs = std::filesystem;
using Type = HistoryFile::Type;
using testing::ElementsAre;

// Flush N holds version 10 * N and takes 100 bytes. Each checkpoint links to 1,000 bytes that compactions have
// replaced.
class PinnedHistoryTest : public RowStoreTest {
 protected:
  PinnedHistoryTest() {
    fs::create_directory(database_path_);
    write_file(database_path_ / "shared.sst", 4000);
  }

  static void write_file(const fs::path& path, std::size_t bytes) { std::ofstream(path) << std::string(bytes, 'x'); }

  void add_checkpoint_and_flushes(int flush_count) {
    const auto checkpoint = std::make_shared<HistoryFile>(directory_, Type::checkpoint, generation_, get_version());
    fs::create_directory(checkpoint->path);
    fs::create_hard_link(database_path_ / "shared.sst", checkpoint->path / "shared.sst");
    write_file(checkpoint->path / "replaced.sst", 1000);
    history_.add_file(checkpoint);
    for (int count = 0; count < flush_count; ++count) {
      ++generation_;
      for (const Type type : {Type::versions, Type::rows}) {
        const auto file = std::make_shared<HistoryFile>(directory_, type, generation_, get_version());
        write_file(file->path, 50);
        history_.add_file(file);
      }
    }
  }

  Version get_version() const { return 10 * generation_; }

  HistoryUsage measure_usage(Version retention_version, const HistoryLimits& limits) {
    return measure_history(history_, get_version(), retention_version, database_path_, limits);
  }

  std::vector<Version> list_checkpoint_versions() const {
    std::vector<Version> versions;
    for (const auto& file : history_.get_files()) {
      if (file->is_checkpoint()) versions.push_back(file->version);
    }
    return versions;
  }

  const fs::path database_path_ = fs::path(directory_) / "newest";
  std::uint64_t generation_ = 0;
  RowHistory history_;
};

TEST_F(PinnedHistoryTest, KeepsCheckpointsOfPinsAndOfRetentionPeriod) {
  for (int count = 0; count < 20; ++count) {
    add_checkpoint_and_flushes(10);
    const Version retention_version = get_version() - std::min<Version>(get_version(), 250);
    history_.extract_obsolete_files(0, {retention_version, {5, 750, 1200}}, get_version());
  }
  EXPECT_THAT(list_checkpoint_versions(), ElementsAre(0, 700, 1200, 1700, 1800, 1900));
}

TEST_F(PinnedHistoryTest, SeparatesPinnedFromExpiringBytes) {
  for (int count = 0; count < 5; ++count) add_checkpoint_and_flushes(10);
  const HistoryUsage usage = measure_usage(/*retention_version=*/350, {.free_bytes = 10'000});
  EXPECT_EQ(usage.expiring_bytes, 2000);
  EXPECT_EQ(usage.total_bytes, 14'000);
  EXPECT_EQ(usage.pins.bytes, 6000);
  EXPECT_EQ(usage.pins.max_bytes, 8000);
  EXPECT_EQ(usage.pins.min_version, 0);
}

TEST_F(PinnedHistoryTest, GivesUpOnlyAsMuchHistoryAsTheLimitsRequire) {
  for (int count = 0; count < 5; ++count) add_checkpoint_and_flushes(10);
  EXPECT_EQ(measure_usage(350, {.free_bytes = 3000}).pins.min_version, 100);
  EXPECT_EQ(measure_usage(350, {.free_bytes = 3000, .write_buffer_bytes = 2500}).pins.min_version, 200);
  EXPECT_EQ(measure_usage(350, {.free_bytes = 1'000'000, .max_pinned_flush_count = 15}).pins.min_version, 200);
  EXPECT_EQ(measure_usage(500, {.free_bytes = 1'000'000, .max_pinned_flush_count = 5}).pins.min_version, 500);
  EXPECT_EQ(measure_usage(0, {.free_bytes = 0}).pins.min_version, 0);
}

TEST_F(PinnedHistoryTest, KeepsObsoleteFilesWhileAnEarlierStateIsRead) {
  add_checkpoint_and_flushes(1);
  const RowHistory::Files files = history_.get_files();
  auto read_state = std::make_shared<const FlushedState>();
  RetiredStates states;
  states.add_state(read_state, {});
  states.add_state(std::make_shared<FlushedState>(), files);
  EXPECT_FALSE(states.wait_for_reads(1ms));
  require_success(states.release_states());
  EXPECT_TRUE(fs::exists(files.front()->path));

  read_state.reset();
  EXPECT_TRUE(states.wait_for_reads(1ms));
  require_success(states.release_states());
  for (const auto& file : files) EXPECT_FALSE(fs::exists(file->path));
}

}  // namespace
}  // namespace tillerkv
