
#include "tests/contract/store_contract.h"

namespace tillerkv::contract {
namespace {

using testing::ElementsAre;

class CommitLogContract : public StoreContract {
 protected:
  void follow_log(std::uint64_t next_index) {
    follower.execute_task([&] { follower.store->get_log_reader().follow_log(follower, next_index, /*tail_bytes=*/0); });
  }

  // Returns the written keys, once the follower has the consecutive records from `first_index` through `last_index`.
  std::vector<std::string> collect_keys(std::uint64_t first_index, std::uint64_t last_index) {
    wait_until([&] { return !follower.records.empty() && follower.records.back()->get_header().index >= last_index; });
    std::vector<std::string> keys;
    for (const LogRecordPtr& record : follower.records) {
      EXPECT_EQ(record->get_header().index, first_index++);
      record->visit_entries([&](Version /*version*/, std::string_view mutations) {
        visit_mutations(mutations, [&](const Mutation& mutation) { keys.emplace_back(mutation.key); });
      });
    }
    return keys;
  }
};

INSTANTIATE_TEST_SUITE_P(Backends, CommitLogContract, testing::ValuesIn(list_backend_names()),
                         [](const auto& info) { return info.param; });

TEST_P(CommitLogContract, FollowerReceivesStoredAndNewBatchesInOrder) {
  set_value("skipped", "");
  const CommitPoint first_point = set_value("c", "");
  follow_log(first_point.index);
  leader.execute_task([&] {
    for (const char* key : {"b", "d"}) append_batch(leader, {{MutationType::set, key, ""}});
  });
  const CommitPoint last_point = set_value("a", "");
  EXPECT_THAT(collect_keys(first_point.index, last_point.index), ElementsAre("c", "b", "d", "a"));
  EXPECT_TRUE(follower.gaps.empty());
}

TEST_P(CommitLogContract, FollowingWithoutIndexStartsWithGap) {
  set_value("old", "");
  follow_log(0);
  wait_until([&] { return !follower.gaps.empty(); });
  const CommitPoint point = set_value("new", "");
  EXPECT_THAT(collect_keys(follower.gaps.front().index + 1, point.index), testing::Contains("new"));
}

TEST_P(CommitLogContract, StoppedFollowerReceivesOnlyCommitPoint) {
  follow_log(set_value("old", "").index + 1);
  follower.execute_task([&] { follower.store->get_log_reader().stop_following(); });
  const CommitPoint point = set_value("new", "");
  run_for(2s);
  EXPECT_EQ(follower.store->get_log_reader().get_commit_point().version, point.version);
  EXPECT_TRUE(follower.records.empty());
}

TEST_P(CommitLogContract, SuccessorReplaysThroughItsEpochStart) {
  const CommitPoint point = set_value("a", "");
  follow_log(point.index);
  set_value("b", "");
  leader.crash();
  acquire_lease(follower);
  EXPECT_THAT(collect_keys(point.index, follower.log->get_epoch_start().index), ElementsAre("a", "b"));
}

TEST_P(CommitLogContract, PagesHoldTheRecordsOfTheirKeysAndVersions) {
  LogPageQuery query{.begin = "a", .end = "b", .after_version = set_value("a", "before").version};
  const Version expected_version = set_value("a", "inside").version;
  query.until_version = set_value("b", "outside").version;
  set_value("a", "after");
  std::vector<Version> versions;
  while (query.after_version < query.until_version) {
    std::optional<EncodedLogPage> page;
    follower.execute_task([&] {
      follower.store->get_log_reader().read_page(query, [&](Result<EncodedLogPage>& result) {
        follower.expect_no_reentry();
        page = result.value();
      });
    });
    wait_until([&] { return page.has_value(); });
    for (const std::string& bytes : page->records)
      versions.push_back(LogRecord::parse(bytes).value()->get_header().last_version);
    query.after_version = page->version;
  }
  EXPECT_THAT(versions, ElementsAre(expected_version));
}

TEST_P(CommitLogContract, CrashCommitsPrefixOfWholeBatches) {
  const Version first_version = leader.last_version;
  std::string one;
  append_fixed64(one, 1);
  leader.execute_task([&] {
    for (int count = 0; count < 20; ++count)
      append_batch(leader, {{MutationType::add, "gold", one}, {MutationType::add, "swords", one}});
  });
  wait_until([&] { return leader.commit_point.version > first_version; });
  leader.crash();
  acquire_lease(follower);
  const CommitPoint point = follower.log->get_epoch_start().get_point();
  EXPECT_GE(point.version, leader.commit_point.version);
  for (const char* key : {"gold", "swords"}) {
    EXPECT_EQ(ByteReader(get_value(key, point).value()).read_fixed64(), point.version - first_version);
  }
}

}  // namespace
}  // namespace tillerkv::contract
