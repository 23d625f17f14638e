// Scans over many tombstones.
#include <gmock/gmock.h>

#include "tests/unit/rows/row_store_fixture.h"

namespace tillerkv {
namespace {

using testing::ElementsAre;
using testing::Pair;

std::string make_key(int index) { return fmt::format("queue/{:07}", index); }

// The parameters are is_reverse and is_flushed.
class DeletedRowsTest : public RowStoreTest, public testing::WithParamInterface<std::tuple<bool, bool>> {
 protected:
  static constexpr int kRowCount = 150'000;

  // Version 1 sets the rows, and version 2 clears all but the last in scan order.
  DeletedRowsTest() {
    reopen_store();
    std::string sets;
    std::string clears;
    for (int index = 0; index < kRowCount; ++index) {
      append_mutation(sets, {MutationType::set, make_key(index), "old"});
      if (make_key(index) != last_key_) append_mutation(clears, {MutationType::clear, make_key(index), ""});
    }
    write_version(1, sets);
    // Enough live data that no full compaction removes the tombstones.
    for (int index = 0; index < 48; ++index) {
      write_version(1, pack_mutations({{MutationType::set, fmt::format("z{}", index), make_random_value(1 << 20)}}));
    }
    // Tombstones that hide no flushed row would cost the first scan nothing.
    require_success(store_->flush_writes());
    write_version(2, clears);
    if (std::get<1>(GetParam())) {
      require_success(store_->flush_writes());
      reopen_store();
    }
  }

  ScanResult scan_queue(Version version, std::uint32_t limit) {
    return scan_range(*store_, {"queue/", "queue0"}, version, is_reverse_, limit);
  }

  const bool is_reverse_ = std::get<0>(GetParam());
  const std::string last_key_ = make_key(is_reverse_ ? 0 : kRowCount - 1);
};

TEST_P(DeletedRowsTest, SkipsTombstonesFromSecondScanAndStillSeesOtherVersions) {
  EXPECT_GT(scan_queue(2, 1).request_count, 1);
  const ScanResult second = scan_queue(2, 1);
  EXPECT_EQ(second.request_count, 1);
  EXPECT_THAT(second.rows, ElementsAre(Pair(last_key_, "old")));

  write_version(3, pack_mutations({{MutationType::set, make_key(70'000), "new"}}));
  const ScanResult after_insertion = scan_queue(3, 0);
  EXPECT_EQ(after_insertion.request_count, 1);
  EXPECT_THAT(after_insertion.rows, ElementsAre(Pair(make_key(70'000), "new"), Pair(last_key_, "old")));
  EXPECT_THAT(scan_queue(2, 0).rows, ElementsAre(Pair(last_key_, "old")));
  EXPECT_EQ(scan_queue(1, 0).rows.size(), kRowCount);
}

INSTANTIATE_TEST_SUITE_P(Layers, DeletedRowsTest, testing::Combine(testing::Bool(), testing::Bool()));

TEST_F(RowStoreTest, RepeatedTrimsClearReinsertedRowAndCauseNoFlush) {
  reopen_store();
  constexpr int kTrimCount = 5000;
  for (int index = 1; index <= kTrimCount; ++index) {
    write_version(index, pack_mutations({{MutationType::set, make_key(index), ""},
                                         {MutationType::clear_range, "queue/", make_key(index)}}));
    if (index % 2000 == 0) write_version(index, pack_mutations({{MutationType::set, make_key(index - 5), ""}}));
  }
  EXPECT_EQ(read_value(*store_, make_key(1995), 2000), "");
  EXPECT_EQ(read_value(*store_, make_key(1995), 2001), std::nullopt);
  EXPECT_THAT(scan_range(*store_, {"queue/", "queue0"}, kTrimCount).rows, ElementsAre(Pair(make_key(kTrimCount), "")));
  EXPECT_EQ(store_->get_statistics().written_bytes, 0);
}

TEST_F(RowStoreTest, FindsRowThatMovesThroughEmptyRangesDuringScans) {
  options_.min_empty_range_cost = 2;
  reopen_store();
  const auto get_row_key = [](Version version) { return make_key(static_cast<int>(version * 37 % 500)); };
  write_version(1, pack_mutations({{MutationType::set, get_row_key(1), ""}}));
  std::atomic<Version> written_version = 1;
  std::atomic<int> scan_count = 0;
  std::vector<std::jthread> readers;
  for (const bool is_reverse : {false, true}) {
    readers.emplace_back([&, is_reverse](const std::stop_token& stop_token) {
      for (; !stop_token.stop_requested(); ++scan_count) {
        const Version version = written_version;
        EXPECT_THAT(scan_range(*store_, {"queue/", "queue0"}, version, is_reverse).rows,
                    ElementsAre(Pair(get_row_key(version), "")));
      }
    });
  }
  for (Version version = 2; scan_count < 5000 && !HasFailure(); ++version) {
    write_version(version, pack_mutations({{MutationType::clear, get_row_key(version - 1), ""},
                                           {MutationType::set, get_row_key(version), ""}}));
    written_version = version;
    std::this_thread::sleep_for(10us);
  }
}

}  // namespace
}  // namespace tillerkv
