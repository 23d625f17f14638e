
#include "tests/contract/store_contract.h"

namespace tillerkv::contract {
namespace {

using testing::ElementsAre;

class RowReaderContract : public StoreContract {
 protected:
  // Follows the resume keys.
  std::vector<std::string> scan_keys(RowScan scan, const CommitPoint& point) {
    for (std::vector<std::string> keys;;) {
      const ScannedRows result =
          read_rows({.scans = {scan}, .version = point.version, .known_point = point}).value().scans.at(0);
      EXPECT_LT(result.rows.size(), 2 * kReadReplyBytes);
      for (ByteReader rows(result.rows); !rows.is_at_end(); rows.read_string()) keys.emplace_back(rows.read_string());
      if (!result.resume_key) return keys;
      (scan.is_reverse ? scan.end : scan.begin) = *result.resume_key;
      if (scan.limit != 0) scan.limit -= result.row_count;
    }
  }
};

INSTANTIATE_TEST_SUITE_P(Backends, RowReaderContract, testing::ValuesIn(list_backend_names()),
                         [](const auto& info) { return info.param; });

TEST_P(RowReaderContract, EachVersionKeepsItsState) {
  const CommitPoint empty_point = set_value("other", "");
  const CommitPoint first_point = set_value("item", "sword");
  const CommitPoint second_point = set_value("item", "");
  const CommitPoint cleared_point = commit_batch(leader, {{MutationType::clear, "item", ""}});
  EXPECT_EQ(get_value("item", empty_point), std::nullopt);
  EXPECT_EQ(get_value("item", first_point), "sword");
  EXPECT_EQ(get_value("item", second_point), "");
  EXPECT_EQ(get_value("item", cleared_point), std::nullopt);
}

TEST_P(RowReaderContract, KnownPointIsReadableAfterLeaderDies) {
  const CommitPoint point = set_value("item", "sword");
  leader.crash();
  const RowSet rows = read_rows({.scans = {{"a", "z"}}, .known_point = point}).value();
  EXPECT_EQ(rows.version, point.version);
  EXPECT_GE(rows.known_point.index, point.index);
  EXPECT_EQ(rows.scans.at(0).row_count, 1);
}

TEST_P(RowReaderContract, UncommittedVersionIsRefused) {
  const CommitPoint point = set_value("item", "sword");
  const Result<RowSet> rows = read_rows({.scans = {{"a", "z"}}, .version = point.version + 1, .known_point = point});
  ASSERT_FALSE(rows);
  EXPECT_EQ(rows.error().code, ErrorCode::future_version);
}

TEST_P(RowReaderContract, ScanObeysBoundsLimitAndDirection) {
  for (const char* key : {"a", "b", "c", "d", "e"}) set_value(key, "");
  const CommitPoint point = leader.commit_point;
  const CommitPoint cleared_point = commit_batch(leader, {{MutationType::clear_range, "b", "d"}});
  EXPECT_THAT(scan_keys({"b", "e"}, point), ElementsAre("b", "c", "d"));
  EXPECT_THAT(scan_keys({"b", "e", /*limit=*/2, /*is_reverse=*/true}, point), ElementsAre("d", "c"));
  EXPECT_THAT(scan_keys({"a", "z", /*limit=*/2}, cleared_point), ElementsAre("a", "d"));
}

TEST_P(RowReaderContract, LargeScanContinuesAtResumeKey) {
  for (const char* key : {"a", "b", "c", "d", "e"}) set_value(key, std::string(kReadReplyBytes / 2, 'v'));
  EXPECT_THAT(scan_keys({"a", "z"}, leader.commit_point), ElementsAre("a", "b", "c", "d", "e"));
  EXPECT_THAT(scan_keys({"a", "z", /*limit=*/0, /*is_reverse=*/true}, leader.commit_point),
              ElementsAre("e", "d", "c", "b", "a"));
}

TEST_P(RowReaderContract, RenewedPinOutlastsRetention) {
  const CommitPoint point = set_value("item", "sword");
  for (int count = 0; count < 90; ++count, run_for(1s)) {
    follower.execute_task([&] { follower.store->get_row_reader().pin_version(point.version); });
    set_value("item", "shield");
  }
  EXPECT_EQ(get_value("item", point), "sword");
}

}  // namespace
}  // namespace tillerkv::contract
