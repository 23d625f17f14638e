// The feeds of the background workload are compared with the history at the end of each test.
#include "client/feed/log_page.h"
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

using testing::ElementsAre;

class ChangeFeedTest : public Scenario {
 protected:
  void start_feed_cluster(std::size_t retention_bytes = std::size_t{1} << 30) {
    ClusterOptions options = get_default_options();
    options.spare_table_count = 1;
    options.table.log.cache_bytes = 1;
    options.table.log.retention_bytes = retention_bytes;
    options.workload.feed_count = 2;
    start_cluster(options);
  }

  // Returns the versions of the changes that `feed` yields until its cursor has reached `version`.
  std::vector<Version> read_versions(const ChangeFeed& feed, Version version) {
    std::vector<Version> versions;
    for (ChangeBatch batch; batch.version < version;) {
      batch = require_value(wait_for(feed.read_batch({.timeout = 5s})));
      for (const Change& change : batch.changes) versions.push_back(change.version);
    }
    return versions;
  }

  Version commit_key(const Database& database, std::string_view key = "feed/key") {
    return require_value(wait_for(set_value(database, key, "value")));
  }

  // Returns the log member from which `node` reads the pages of `feed`.
  Machine& find_source(const Machine& node, const ChangeFeed& feed) {
    Machine* source = nullptr;
    intercept_frames(FrameAction::drop, [&](const SimulatedFrame& frame) {
      if (frame.service == Service::feed && frame.source_address == node.address &&
          frame.decode_message().has_log_page_request()) {
        source = get_cluster().find_machine(frame.target_address);
      }
      return false;
    });
    while (source == nullptr) std::ignore = wait_for(feed.read_batch({.timeout = 100ms}));
    release_frames();
    return *source;
  }
};

TEST_F(ChangeFeedTest, ContinuesAfterItsNodeTheLeaderAndItsSourceFail) {
  start_feed_cluster();
  const Database writer = connect_client(get_follower());
  const ChangeFeed feed = connect_client(get_leader()).read_changes("feed/", "feed0", expect_commit());
  Machine& source = find_source(get_leader(), feed);
  const Version first_version = commit_key(writer);

  get_cluster().cut_power(get_leader());
  get_cluster().cut_power(source);

  const Version second_version = commit_key(writer);
  EXPECT_THAT(read_versions(feed, second_version), ElementsAre(first_version, second_version));
}

TEST_F(ChangeFeedTest, LeavesSourceThatReceivesNoRecords) {
  start_feed_cluster();
  const Database database = connect_client(get_follower(), /*has_one_address=*/true);
  const ChangeFeed feed = database.read_changes("feed/", "feed0", expect_commit());
  const Machine& source = find_source(get_follower(), feed);

  intercept_frames(FrameAction::hold, [&source](const SimulatedFrame& frame) {
    return frame.target_address == source.address && has_records(frame);
  });

  const Version version = commit_key(database);
  EXPECT_THAT(read_versions(feed, version), ElementsAre(version));
}

TEST_F(ChangeFeedTest, LeavesNodeThatIsCutOffWithOneLogMember) {
  start_feed_cluster();
  const Machine& node = get_follower();
  const Database writer = connect_client(get_leader());
  const ChangeFeed feed = connect_client(node).read_changes("feed/", "feed0", expect_commit());
  const Machine& source = find_source(node, feed);

  intercept_frames(FrameAction::hold, [&node, &source](const SimulatedFrame& frame) {
    const auto is_isolated = [&](std::string_view address) {
      return address == node.address || address == source.address;
    };
    return frame.source_address != kClientAddress && frame.target_address != kClientAddress &&
           is_isolated(frame.source_address) != is_isolated(frame.target_address);
  });

  const Version version = commit_key(writer);
  EXPECT_THAT(read_versions(feed, version), ElementsAre(version));
}

TEST_F(ChangeFeedTest, OldCursorSurvivesReplacementOfLogMember) {
  start_feed_cluster();
  const Version after_version = expect_commit();
  const Version version = commit_key(connect_client(get_leader()));
  get_cluster().start_process(get_table(3));
  run_for(2s);

  replace_log_member(get_table(0), get_table(3));

  for (const Machine& node : get_cluster().get_nodes()) {
    EXPECT_THAT(read_versions(connect_client(node).read_changes("feed/", "feed0", after_version), version),
                ElementsAre(version));
  }
}

TEST_F(ChangeFeedTest, StoppedConsumerDoesNotRetainTheLogAndGetsTooOld) {
  start_feed_cluster(/*retention_bytes=*/16 * kBlockBytes);
  const Database database = connect_client(get_follower());
  const ChangeFeed feed = database.read_changes("", "\xff", expect_commit());
  read_versions(feed, commit_key(database));

  run_for(5s);

  EXPECT_TRUE(is_success(wait_for(feed.read_batch()))) << "the batch that the feed has read ahead";
  EXPECT_EQ(get_result_name(wait_for(feed.read_batch())), "transaction_too_old");
  EXPECT_EQ(get_result_name(wait_for(feed.read_batch())), "transaction_too_old");
}

Future<Change> read_next_change(ChangeFeed feed) {
  while (true) {
    Result<ChangeBatch> batch = co_await feed.read_batch();
    if (!batch) co_return std::unexpected(std::move(batch.error()));
    if (!batch->changes.empty()) co_return std::move(batch->changes.front());
  }
}

TEST_F(ChangeFeedTest, EachOfManyIdleFeedsSoonReceivesOnlyItsOwnRange) {
  constexpr int kFeedCount = 3000;  // More than a node passes on at a time.
  start_feed_cluster();
  const Database database = connect_client(get_follower());
  const Version after_version = expect_commit();
  const Transaction transaction = database.begin();
  std::deque<Future<Change>> reads;
  for (int index = 0; index < kFeedCount; ++index) {
    const std::string key = fmt::format("feed/{}", index);
    if (index % 10 == 0) require_value(transaction.add(key, index));
    reads.push_back(read_next_change(database.read_changes(key, get_successor_key(key), after_version)));
  }
  run_for(200ms);

  require_value(wait_for(transaction.commit()));
  run_for(500ms);

  for (int index = 0; index < kFeedCount; index += 10) {
    ASSERT_TRUE(reads[index].await_ready()) << index;
    EXPECT_THAT(require_value(reads[index].await_resume()).mutations,
                ElementsAre(testing::Field(&ChangeMutation::delta, index)));
  }
  database.close();
  EXPECT_EQ(get_result_name(wait_for(std::move(reads[1]))), "closed");
}

TEST_F(ChangeFeedTest, ManyCurrentFeedsKeepUpWithLargeCommits) {
  constexpr int kFeedCount = 1000;
  ClusterOptions options = get_default_options();
  options.table.log.cache_bytes = std::size_t{64} << 20;
  options.table.log.storage.segment_bytes = 16 << 20;
  start_cluster(options, /*has_workload=*/false);
  const Database database = connect_client(get_follower());
  const Version after_version = expect_commit();
  const Transaction transaction = database.begin();
  for (int index = 0; index < 8; ++index) {
    require_value(transaction.set(fmt::format("large/{}", index), std::string(1 << 20, 'v')));
  }
  std::deque<Future<Change>> reads;
  for (int index = 0; index < kFeedCount; ++index) {
    const std::string key = fmt::format("feed/{}", index);
    require_value(transaction.add(key, index));
    reads.push_back(read_next_change(database.read_changes(key, get_successor_key(key), after_version)));
  }
  run_for(200ms);

  const Version version = require_value(wait_for(transaction.commit()));

  // One load of this record serves 4 requests.
  const Duration start_time = get_time();
  for (Future<Change>& read : reads) EXPECT_EQ(require_value(wait_for(std::move(read))).version, version);
  EXPECT_LT((get_time() - start_time) / 1ms, 100);
}

TEST_F(ChangeFeedTest, ManyOldCursorsDelayNeitherArchiveNorCurrentFeed) {
  ClusterOptions options = get_default_options();
  options.table.log.cache_bytes = 1;
  options.table.log.retention_bytes = std::size_t{1} << 30;
  options.table.log.storage.segment_bytes = 4 << 20;
  start_cluster(options, /*has_workload=*/false);
  const Database database = connect_client(get_follower());
  std::vector<Version> versions(40);
  for (Version& version : versions) {
    version = require_value(wait_for(set_value(database, "large", std::string(600'000, 'v'))));
  }
  const client::RawClient client(database, kDefaultTimeout);
  const auto read_page = [&](KeyRange range, Version after_version) {
    return client::read_log_page(client, {std::move(range), after_version});
  };
  for (int count = 0; count < 25; ++count) require_value(wait_for(read_page({"idle", "idlf"}, versions.back())));
  std::deque<Future<client::LogPage>> old_pages;
  const auto start_old_pages = [&](std::size_t count) {
    for (std::size_t index = 0; index < count; ++index) {
      old_pages.push_back(read_page({"idle", "idlf"}, versions[index % (versions.size() - 1)]));
    }
  };
  const auto measure_page = [&](KeyRange range) {
    const Version version = commit_key(database);
    const Duration start_time = get_time();
    EXPECT_FALSE(require_value(wait_for(read_page(std::move(range), version - 1))).records.empty());
    return get_time() - start_time;
  };

  start_old_pages(2000);
  EXPECT_LT(measure_page({"feed/", "feed0"}) / 1ms, 10);
  start_old_pages(2000);
  EXPECT_LT(measure_page(client::LogQuery().range) / 1ms, 10);

  for (Future<client::LogPage>& page : old_pages) require_value(wait_for(std::move(page)));
}

TEST_F(ChangeFeedTest, LogPageHasTheClientRowInTheBatchOfItsCommit) {
  start_feed_cluster();
  const Database database = connect_client(get_follower());
  const Transaction transaction = database.begin();
  require_value(transaction.set("feed/key", "value"));
  const Version version = require_value(wait_for(transaction.commit({.client_id = "trader", .sequence = 1})));
  run_for(200ms);

  const client::LogPage page = require_value(wait_for(
      client::read_log_page({database, kDefaultTimeout}, {.after_version = version - 1, .until_version = version})));

  ASSERT_EQ(page.records.size(), 1U);
  EXPECT_EQ(page.version, page.records[0]->get_header().last_version);
  std::vector<std::string> system_keys;
  decode_entries(
      page.records[0]->get_entries(), [](const CommitEntry& /*commit*/) {},
      [&](const Mutation& mutation) { system_keys.emplace_back(mutation.key); });
  EXPECT_THAT(system_keys, testing::Contains(std::string(kClientRecordPrefix) + "trader"));
}

}  // namespace
}  // namespace tillerkv::simulation
