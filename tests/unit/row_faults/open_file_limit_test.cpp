#include <sys/resource.h>

#include <thread>

#include "common/logging.h"
#include "tests/unit/row_faults/modelled_store.h"

namespace tillerkv {
namespace {

class OpenFileLimitTest : public ModelledStoreTest {
 protected:
  OpenFileLimitTest() { CHECK_EQ(::getrlimit(RLIMIT_NOFILE, &original_limit_), 0); }
  ~OpenFileLimitTest() override { ::setrlimit(RLIMIT_NOFILE, &original_limit_); }

  void set_open_file_limit(rlim_t max_count) const {
    const rlimit limit{.rlim_cur = max_count, .rlim_max = original_limit_.rlim_max};
    CHECK_EQ(::setrlimit(RLIMIT_NOFILE, &limit), 0);
  }

  // As in a copy with an open snapshot, each flush holds a row at version 1, so a scan at that version needs more files
  // than the limit. Returns its rows.
  Rows write_history_beyond_limit() {
    set_open_file_limit(128);
    options_.cache_bytes = 0;
    reopen_store();
    Rows rows;
    for (Version index = 0; index < 80; ++index) {
      const std::string key = fmt::format("key{:03}", index);
      write_version(1, pack_mutations({{MutationType::set, key, "old"}}));
      write_version(2 + index, pack_mutations({{MutationType::set, key, "new"}}));
      require_success(store_->flush_writes());
      rows.emplace_back(key, "old");
    }
    reopen_store();
    return rows;
  }

 private:
  rlimit original_limit_{};
};

// A server leaves half of the limit to its connections.
TEST_F(OpenFileLimitTest, StoreUsesAtMostHalfOfLimit) {
  constexpr int kMaxOpenFileCount = 512;
  constexpr Version kFlushCount = 140;
  set_open_file_limit(kMaxOpenFileCount);
  options_.write_buffer_bytes = 4096;
  reopen_store();
  for (Version version = 1; version <= kFlushCount; ++version) require_success(apply_version(version));
  require_success(store_->flush_writes());
  for (Version version = 1; version <= kFlushCount; ++version) EXPECT_TRUE(check_version(version));
  EXPECT_LE(std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd")), kMaxOpenFileCount / 2);
}

TEST_F(OpenFileLimitTest, ConcurrentScansEachNeedMoreFilesThanLimit) {
  const Rows expected_rows = write_history_beyond_limit();
  std::vector<std::jthread> threads(4);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] { EXPECT_EQ(scan_range(*store_, {"", "z"}, 1).rows, expected_rows); });
  }
  threads.clear();
  write_version(100, pack_mutations({{MutationType::set, "last", "new"}}));
  require_success(store_->flush_writes());
}

TEST_F(OpenFileLimitTest, FailureToReopenFileLosesNoHistory) {
  const Rows expected_rows = write_history_beyond_limit();
  ASSERT_EQ(scan_range(*store_, {"", "z"}, 1).rows, expected_rows);
  {
    const ScopedFileFaults faults(std::filesystem::path(options_.directory) / "history",
                                  [](const FileCall& call) { return call.function == "open" ? EMFILE : 0; });
    proto::ReadRequest request;
    request.add_ranges()->set_end("z");
    proto::ReadReply reply;
    const Result<void> result = store_->read_rows(request, 1, reply);
    ASSERT_FALSE(result);
    EXPECT_EQ(result.error().code, ErrorCode::io_error);
  }
  EXPECT_FALSE(store_->get_damage());
  EXPECT_EQ(scan_range(*store_, {"", "z"}, 1).rows, expected_rows);
}

}  // namespace
}  // namespace tillerkv
